//! A walk in which every master, and every message slot that remembers, has a row with a place for each lane.

use std::sync::Arc;

use phantom_runtime::prefetch;

use super::amounts::Amounts;
use super::code::{Code, Double, Format, Narrow, for_format};
use super::degrees::Degrees;
use super::edges::Edges;
use super::kernel::Kernel;
use super::needs::PLAIN;
use super::saved::Saved;
use super::{Arrival, Lanes, MOST_LANES, Reading, Settling};
use crate::cells::{AHEAD, Cells};
use crate::checkpoint::Owner;
use crate::engine::Tally;
use crate::error::{Error, Result};
use crate::footprint::{Cost, slots_can_remember, slots_remember};
use crate::graph::Graph;
use crate::lanes::ones;
use crate::merge::Sum;
use crate::state::{Field, Vertices};
use crate::vertex::Vertex;

pub(super) struct Rows {
    amounts: Arc<Amounts>,
    /// Absent in a replay.
    derived: Option<Box<Derived>>,
}

/// What checkpoints do not hold.
struct Derived {
    /// For each master, the lanes that it is in, and those that it is a source of.
    lanes: Field<u16>,
    sources: Field<u16>,
    kernel: Kernel,
}

impl Rows {
    pub async fn new(graph: &mut Graph, lanes: &Lanes) -> Result<Self> {
        // An inbox adds values up as they arrive, before their edges have had any effect.
        let has_edge_values = lanes.jobs.iter().any(|&job| graph.edges_of_graph(job).is_some());
        if has_edge_values && !slots_can_remember(&graph.budget.census) {
            return Err(Error::Failed(
                "a node has too many vertices and message slots for `edge_where` or `weight`; add nodes"
                    .into(),
            ));
        }
        let remembers = has_edge_values || slots_remember(&graph.budget.census, graph.engine.copies);
        // Arrays cannot reuse what an earlier walk's compact copies have left on the heap.
        graph.engine.context.workers.release_memory_if_much();
        let saved = Saved::new(graph, &lanes.jobs);
        let amounts = Amounts::new(&graph.engine.context, saved, Format::for_steps(lanes.steps), remembers);
        let mut rows = Self { amounts: graph.engine.containers.track(amounts), derived: None };
        if !graph.engine.is_replaying() {
            rows.prepare(graph, lanes).await?;
        }
        Ok(rows)
    }

    async fn prepare(&mut self, graph: &mut Graph, walk: &Lanes) -> Result<()> {
        let vertices: Vec<Vertices> = walk.jobs.iter().map(|&job| graph.vertices_of(job)).collect();
        let sources: Vec<Vertices> = walk.jobs.iter().map(|&job| graph.sources_of(job).clone()).collect();
        let masks = [vertices, sources].map(|sets| graph.lane_masks(&sets));
        masks.iter().for_each(|mask| mask.assign(&graph.engine, Owner::NOBODY));
        let [lanes, sources] = masks;

        let hubs = Cost { edge_bits: Degrees::hub_bits(self.amounts.width as u64), ..Cost::NOTHING };
        let here = graph.engine.context.census();
        let room = graph.spare_bytes() + (PLAIN + hubs).on(&here, graph.engine.copies);
        let edges = Arc::new(Edges::of(graph, walk));
        // What it took to number the edges is free again. Without plain rows, weights would be gathered in every step.
        let numbering = |census| Cost::OF_EDGE_NUMBERS.on(census, graph.engine.copies);
        let numbering = numbering(&here).min(numbering(&graph.budget.census));
        let numbers = (!matches!(*edges, Edges::All)).then(|| graph.edge_numbers()).flatten();
        let room = room + numbers.map_or(0, |numbers| numbering.saturating_sub(numbers.size() as u64));
        let is_filtered = walk.jobs.iter().any(|&job| graph.is_filtered(job));
        let kernel = Kernel::prepare(
            &mut graph.engine,
            walk,
            &self.amounts,
            is_filtered,
            &lanes,
            edges,
            room as usize,
        )
        .await?;
        self.derived = Some(Box::new(Derived { lanes, sources, kernel }));
        Ok(())
    }

    /// A lane's greatest degree on this node, or 0 in a replay.
    pub fn greatest_degree(&self, lane: usize) -> f64 {
        self.derived.as_ref().map_or(0.0, |derived| derived.kernel.greatest_degrees[lane])
    }

    /// Sends the shares down the message slots, and adds up the dangling amounts at the barrier.
    pub async fn send(
        &mut self,
        graph: &mut Graph,
        lanes: &Lanes,
        readings: &[Reading],
    ) -> Result<Tally<[Sum<f64>; MOST_LANES]>> {
        if self.derived.is_none() {
            self.prepare(graph, lanes).await?;
        }
        let kernel = &mut self.derived.as_mut().expect("it has been prepared").kernel;
        let tally = graph.engine.tally(self.amounts.saved.dangling.lock().map(Sum));
        kernel.send(&mut graph.engine, &self.amounts, readings, tally).await
    }

    /// Gives every master its next amount. No vertex may be lent.
    pub fn settle(&self, settling: &Settling<impl Fn(Arrival) -> f64 + Sync>) {
        let Some(Derived { sources, kernel, .. }) = self.derived.as_deref() else { return };
        let amounts = &*self.amounts;
        for_format!(amounts: amounts.format, amounts.width, kernel.settle(amounts, sources, settling));
    }

    /// The amount of a vertex in a lane, or the one that it had before.
    #[inline(always)]
    pub fn amount(&self, v: Vertex, lane: usize, is_last: bool) -> f64 {
        let Some(derived) = self.derived.as_ref().filter(|it| it.lanes.get(v) >> lane & 1 == 1) else {
            return 0.0;
        };
        let amounts = &*self.amounts;
        let half = if is_last { amounts.half().other() } else { amounts.half() };
        let place = (amounts.rows_of(half).start + v.master) * amounts.width + lane;
        // SAFETY: amounts are written only while the walk is borrowed exclusively.
        let share = unsafe {
            // Vertices are visited in order, but too few of a subgraph's for the processor to see that.
            prefetch(amounts.rows::<u32>(), place * amounts.format.words() + AHEAD * amounts.words);
            match amounts.format {
                Format::Double => amounts.rows::<Double>()[place].get().term(),
                _ => amounts.rows::<Narrow>()[place].get().term() * Narrow::SCALE,
            }
        };
        let degree = derived.kernel.degrees.in_lane(v.master, lane);
        if degree > 0.0 { share * degree } else { share }
    }

    /// Rows of just the lanes that are `kept`, with the same amounts.
    pub async fn narrow(self, graph: &mut Graph, kept: u16, narrower: &Lanes) -> Result<Self> {
        let context = graph.engine.context.clone();
        let dangling: Vec<f64> = ones(kept).map(|lane| self.amounts.saved.dangling.lock()[lane]).collect();
        let words_a_lane = self.amounts.format.words();
        let kept: Vec<usize> =
            ones(kept).flat_map(|lane| lane * words_a_lane..(lane + 1) * words_a_lane).collect();
        let len = context.masters() * kept.len();
        let aside = Cells::<u32>::new(len, len, &context.workers);
        self.amounts.for_each_row(&mut graph.engine, |master, row| {
            // SAFETY: the master is lent to this thread.
            let aside = unsafe { &aside.share()[master * kept.len()..] };
            kept.iter().zip(aside).for_each(|(&word, aside)| aside.set(row[word].get()));
        });
        drop(self);

        let narrower = Self::new(graph, narrower).await?;
        narrower.amounts.for_each_row(&mut graph.engine, |master, row| {
            // SAFETY: as above.
            let aside = unsafe { &aside.share()[master * kept.len()..][..kept.len()] };
            aside.iter().zip(row).for_each(|(aside, word)| word.set(aside.get()));
        });
        narrower.amounts.saved.dangling.lock()[..dangling.len()].copy_from_slice(&dangling);
        Ok(narrower)
    }
}

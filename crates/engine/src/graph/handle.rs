//! A program's handle on its pass, and the making of containers.

use std::sync::Arc;

use bytemuck::Pod;
use phantom_layout::Beside;

use super::answers::Answers;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::footprint::{Cost, Footprint, Needs};
use crate::merge::Merge;
use crate::meter::Meter;
use crate::pass::{Budget, Keeper};
use crate::run::{JobGraph, MOST_JOBS};
use crate::state::{Aggregator, Field, Mailbox, Table, VertexSet, Vertices};
use crate::vertex::Vertex;

/// A job's graph: the vertices that pass its filter, and the edges between them.
///
/// The same program runs on every node, on that node's vertices, and makes the same calls in the same order. One that
/// answers several jobs can [ask for](Self::vertices_of) the graph of each, or [enter](Self::enter) one at a time.
pub struct Graph {
    pub(crate) engine: Engine,
    pub(crate) meter: Meter,
    pub(crate) budget: Budget,
    /// The part of that which its program has declared.
    pub(super) footprint: Footprint,
    pub(super) spare_bytes: u64,
    pub(crate) jobs: Vec<JobGraph>,
    pub(super) answers: Answers,
    /// The job that it has entered.
    pub(crate) job: usize,
    /// That job's vertices, or those to which the program has restricted them.
    pub(crate) subgraph: Subgraph,
    /// Whether its supersteps gain enough from knowing where the subgraph ends.
    pub(super) confines: bool,
    /// The set to which it is restricted, kept so that the meter counts it.
    restriction: Option<VertexSet>,
    /// Present once a program has needed them.
    pub(crate) edge_numbers: Option<Arc<Beside<u32>>>,
}

impl Graph {
    /// A graph that has entered its first job. A rehearsal has no keeper.
    pub(crate) fn new(
        engine: Engine,
        jobs: Vec<JobGraph>,
        keeper: Option<Arc<dyn Keeper>>,
        budget: Budget,
        footprint: Footprint,
    ) -> Self {
        assert!((1..=MOST_JOBS).contains(&jobs.len()), "a pass has a bit for each of its jobs");
        Self {
            engine,
            meter: Meter::default(),
            budget,
            footprint,
            spare_bytes: budget.bytes.saturating_sub(footprint.total()),
            answers: Answers::new(keeper),
            job: 0,
            subgraph: jobs[0].selection.0.clone(),
            jobs,
            confines: false,
            restriction: None,
            edge_numbers: None,
        }
    }

    /// Makes this the graph of one job of the pass, with that job's vertices and sources.
    pub fn enter(&mut self, job: usize) {
        self.job = job;
        self.subgraph = self.jobs[job].selection.0.clone();
        self.confines = false;
        self.restriction = None;
    }

    /// All its vertices.
    pub fn vertices(&self) -> Vertices {
        Vertices { bits: self.subgraph.vertices.clone(), pass: self.engine.context.pass, _charge: None }
    }

    /// Shrinks the graph to the present members of a set, for the rest of the job. That saves sending to other
    /// vertices. Sets that were made earlier must not be used as targets if they hold any of those.
    pub fn restrict(&mut self, set: &Vertices) {
        let copy = self.copy(set);
        self.subgraph = Subgraph { vertices: copy.bits.clone(), is_whole: false };
        self.confines = true;
        self.restriction = Some(copy);
    }

    /// A new set, empty.
    pub fn set(&mut self) -> VertexSet {
        let bits = self.engine.containers.track(self.engine.context.new_set());
        let charge = Arc::new(self.meter.charge(Cost::bits(1)));
        VertexSet(Vertices { bits, pass: self.engine.context.pass, _charge: Some(charge) })
    }

    /// A new set, with the members of another.
    pub fn copy(&mut self, set: &Vertices) -> VertexSet {
        let copy = self.set();
        self.engine.copy_members(&set.bits, &[&copy.bits]);
        copy
    }

    /// A new field, all zero.
    pub fn field<T: Pod + Send + Sync>(&mut self) -> Field<T> {
        Field::new(&self.engine, self.meter.charge(Cost::bytes(size_of::<T>())))
    }

    /// A new mailbox, in which nothing has been sent.
    pub fn mailbox<M: Merge>(&mut self) -> Mailbox<M> {
        Mailbox::new(&self.engine, self.meter.charge(Cost::of_mailbox::<M>()))
    }

    /// A new aggregator, which holds `value` until the first [`aggregate`](Self::aggregate).
    pub fn aggregator<M: Merge>(&mut self, value: M) -> Aggregator<M> {
        let charge = self.meter.charge(Cost { node_bytes: size_of::<M>() as u64, ..Cost::default() });
        Aggregator::new(&self.engine, value, charge)
    }

    /// A new table, in which each vertex has as many items as `len` gives it, up to the limit of their kind.
    pub fn table<T: Pod + Send, I: Pod + Send + Sync>(
        &mut self,
        len: impl Fn(Vertex) -> u32 + Sync,
    ) -> Table<T, I> {
        let charge = self.meter.charge(Table::<T, I>::cost());
        Table::new(&mut self.engine, &self.subgraph.vertices, len, charge)
    }

    /// Notes that an operation holds so many bytes a vertex until it ends.
    pub(super) fn note_scratch(&self, scratch_bytes: usize) {
        self.meter.note(Needs { scratch_bytes, ..Needs::default() });
    }
}

impl Cost {
    /// What a [`Mailbox`] takes.
    pub fn of_mailbox<M: Merge>() -> Self {
        let bytes = size_of::<M>();
        // Each proxy has a bit among the senders, and each master and slot of both sides one among the reached.
        Self {
            vertex_bits: 2 * 8 * bytes as u64 + 2,
            mirror_bits: 2 * 8 * bytes as u64,
            slot_bits: 4,
            node_bytes: 2 * size_of::<u64>() as u64,
            ..Self::default()
        }
    }
}

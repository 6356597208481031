//! The first level, which has a block for each master. One that is not in the job's graph has no link.
//!
//! A level's weights are whole, so that they add up the same in any order. A job's own are therefore scaled until their sum is near
//! 2^60, and rounded. The scale comes from a greatest weight and a sum of integers, so it too is the same on any layout.

use phantom_layout::Address;

use super::level::{Head, Level, LinkArray, Span, order_if_long};
use crate::adjacency::{Listing, Names, Talk};
use crate::edge::EdgeInput;
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Max, Merge, Sum};
use crate::vertex::Context;

/// The units of the greatest weight, in the rough sum that finds the scale.
const ROUGH: f64 = (1u64 << 24) as f64;
const VOLUME: f64 = (1u64 << 60) as f64;

/// For each index of a shard, how many links it has, and then all the links.
type Rows = (Vec<u32>, LinkArray);

impl Graph {
    pub(super) async fn plain_level(&mut self) -> Result<Level> {
        let context = self.engine.context.clone();
        let Listing { names, ghosts, entries, rows, .. } =
            self.engine.list_neighbours(&self.subgraph.vertices, &[]).await?;
        let talk = &mut self.talk(&context);
        let rows =
            talk.map(rows.len(), move |it| Span { array: 0, len: rows[it].len, start: rows[it].start });
        let heads = heads(talk, &context, |master| rows[master].len.into());
        Level::new(talk, (names, ghosts), heads, rows, vec![LinkArray { to: entries, weights: Vec::new() }])
            .await
    }

    /// A link weighs what the edges both ways do, or 1 if they have no weights.
    pub(super) async fn weighted_level(&mut self) -> Result<Level> {
        let context = self.engine.context.clone();
        let numbering = &context.layout.numbering;
        let workers = &context.workers;
        let names =
            self.talk(&context).name(numbering.masters(), numbering.rank(), numbering.nodes()).await?;
        let mut shards = self.list_links(&names).await?;
        let talk = &mut self.talk(&context);

        // Until it is scaled, a link's weight is the bits of a float, which sort as the float does.
        let greatest = workers.map(&shards, |(_, links)| links.weights.iter().copied().max());
        let greatest = Max(greatest.into_iter().flatten().max().unwrap_or(0).max(1));
        let greatest = f64::from_bits(talk.merge(&names, greatest).await?.0);
        let share = |weight: u64| f64::from_bits(weight) / greatest;
        let rough = |(_, links): &Rows| {
            Sum(links.weights.iter().map(|&it| (share(it) * ROUGH).ceil() as u64).sum::<u64>())
        };
        let rough = workers.map(&shards, rough).into_iter().fold(Sum(0), Merge::merge);
        let scale = VOLUME * ROUGH / talk.merge(&names, rough).await?.0.max(1) as f64;
        workers.map(shards.iter_mut().filter(|(_, links)| !links.weights.is_empty()), |(lengths, links)| {
            links.weights.iter_mut().for_each(|weight| *weight = (share(*weight) * scale).round() as u64);
            let mut start = 0;
            for &len in lengths.iter() {
                let row = start..start + len as usize;
                start = row.end;
                order_if_long(&mut links.to[row.clone()], &mut links.weights[row]);
            }
        });

        let mut rows: Vec<Span> = bytemuck::zeroed_vec(numbering.masters());
        let mut arrays = Vec::new();
        for (local_shard, (lengths, links)) in shards.into_iter().enumerate() {
            let mut start = 0;
            for (master, len) in numbering.runs(local_shard).flat_map(|run| run.masters).zip(lengths) {
                rows[master] = Span { array: local_shard as u32, len, start };
                start += len as usize;
            }
            arrays.push(links);
        }
        let heads = heads(talk, &context, |master| rows[master].of(&arrays).weight_to(|_| true));
        Level::of_names(talk, names, heads, rows, arrays).await
    }

    /// The rows of each local shard.
    async fn list_links(&mut self, names: &Names) -> Result<Vec<Rows>> {
        let EdgeInput { values, order, .. } = self.edge_input().ok_or_else(crate::edge::not_asked_for)?;
        let leaving = match self.subgraph.is_whole {
            true => None,
            false => Some(self.engine.edges_leaving(&self.subgraph.vertices, &order).await?),
        };
        let counts = |edge: u32| values.has(edge) && leaving.as_ref().is_none_or(|it| !it.get(edge as usize));
        let has_weights = values.bits().is_none();
        let context = &self.engine.context;
        let numbering = &context.layout.numbering;
        Ok(context.workers.map(numbering.sizes().enumerate(), |(local_shard, size)| {
            // Twins come one after the other, and make one link.
            let mut lengths = vec![(0, Address(u64::MAX)); size];
            order.for_ends(local_shard, |index, _, far, edge| {
                if counts(edge) {
                    lengths[index] = (lengths[index].0 + u32::from(lengths[index].1 != far), far);
                }
            });
            let mut end = 0;
            let mut filled = Vec::from_iter(lengths.iter().map(|&(length, _)| {
                end += length as usize;
                end - length as usize..end - length as usize
            }));
            let mut links =
                LinkArray { to: vec![0; end], weights: vec![0; if has_weights { end } else { 0 }] };
            order.for_ends(local_shard, |index, _, far, edge| {
                if !counts(edge) {
                    return;
                }
                let to = names.name_at(numbering, far).0;
                let row = &mut filled[index];
                row.end += usize::from(links.to[row.clone()].last() != Some(&to));
                links.to[row.end - 1] = to;
                if let Some(weight) = links.weights.get_mut(row.end - 1) {
                    *weight = (f64::from_bits(*weight) + values.weight(edge)).min(f64::MAX).to_bits();
                }
            });
            (lengths.into_iter().map(|(length, _)| length).collect(), links)
        }))
    }
}

fn heads(talk: &Talk, context: &Context, volume: impl Fn(usize) -> u64 + Sync) -> Vec<Head> {
    talk.map(context.masters(), |master| Head {
        key: if context.vertices.contains(master) { context.layout.key(master) } else { 0 },
        volume: volume(master),
        leader: context.layout.numbering.address(master),
    })
}

//! The first level of a job that has values for its edges.
//!
//! A level's weights are whole, so that they add up the same in any order. The job's are therefore scaled until their sum is near
//! 2^60, and rounded. The scale comes from a greatest weight and a sum of integers, so it too is the same on any layout.

use std::cmp::Reverse;

use phantom_layout::Address;

use super::level::{Block, Head, LONG_ROW, Level, Link};
use crate::edge::EdgeInput;
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Max, Merge, Sum};
use crate::state::Field;

/// The units of the greatest weight, in the rough sum that finds the scale.
const ROUGH: f64 = (1u64 << 24) as f64;
const VOLUME: f64 = (1u64 << 60) as f64;

/// For each index of a shard, how many links it has, and then all the links.
type Rows = (Vec<u32>, Vec<Link>);

impl Graph {
    /// Makes a block of each master. A link weighs what the edges both ways do, or 1 if they have no weights.
    pub(super) async fn weighted_level(&mut self, leaders: &Field<Address>) -> Result<(Level, Vec<Block>)> {
        let context = self.engine.context.clone();
        let numbering = &context.layout.numbering;
        let workers = &context.workers;
        let mut shards = self.list_links().await?;

        // Until it is scaled, a link's weight is the bits of a float, which sort as the float does.
        let greatest = workers.map(&shards, |(_, links)| links.iter().map(|link| link.weight).max());
        let greatest = Max(greatest.into_iter().flatten().max().unwrap_or(0).max(1));
        let greatest = f64::from_bits(self.engine.channel.reduce(&[greatest]).await?[0].0);
        let share = |link: &Link| f64::from_bits(link.weight) / greatest;
        let rough =
            |(_, links): &Rows| Sum(links.iter().map(|it| (share(it) * ROUGH).ceil() as u64).sum::<u64>());
        let rough = workers.map(&shards, rough).into_iter().fold(Sum(0), Merge::merge);
        let scale = VOLUME * ROUGH / self.engine.channel.reduce(&[rough]).await?[0].0.max(1) as f64;
        workers.map(&mut shards, |(lengths, links)| {
            links.iter_mut().for_each(|link| link.weight = (share(link) * scale).round() as u64);
            let mut rest = &mut links[..];
            let rows = lengths.iter().flat_map(|&length| rest.split_off_mut(..length as usize));
            rows.filter(|row| row.len() > LONG_ROW)
                .for_each(|row| row.sort_unstable_by_key(|it| Reverse(it.weight)));
        });

        let mut level = Level::blank(numbering.rank(), numbering.masters());
        for (local_shard, (lengths, links)) in shards.into_iter().enumerate() {
            level.add_rows(links, numbering.runs(local_shard).flat_map(|run| run.masters).zip(lengths));
        }
        let heads = self.engine.fold(&self.vertices().bits.clone(), Vec::new, |heads, v| {
            let volume = level.links(v.master).iter().map(|link| link.weight).sum();
            heads.push((v.master, Head { key: v.key(), volume, leader: v.address() }, leaders.get(v)));
        });
        let mut groups = Vec::from_iter(level.indices().map(|index| level.block(index)));
        for (master, head, leader) in heads.into_iter().flatten() {
            level.heads[master] = head;
            groups[master] = Block::at(numbering, leader);
        }
        Ok((level, groups))
    }

    /// The rows of each local shard.
    async fn list_links(&mut self) -> Result<Vec<Rows>> {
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
            let mut links: Vec<Link> = bytemuck::zeroed_vec(end);
            order.for_ends(local_shard, |index, _, far, edge| {
                if !counts(edge) {
                    return;
                }
                let to = Block::at(numbering, far);
                let row = &mut filled[index];
                row.end += usize::from(links[row.clone()].last().is_none_or(|last| last.to != to));
                let link = &mut links[row.end - 1];
                let weight =
                    if has_weights { f64::from_bits(link.weight) + values.weight(edge) } else { 1.0 };
                *link = Link { to, weight: weight.min(f64::MAX).to_bits() };
            });
            (lengths.into_iter().map(|(length, _)| length).collect(), links)
        }))
    }
}

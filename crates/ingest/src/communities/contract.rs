//! Makes each community a member of the next level, and later shares its seats among its own members.
//!
//! A shard reports to a community's home once, for all its members together, so no home hears of more members
//! than there are shards.

use parking_lot::Mutex;

use super::level::{Label, Level, Members};
use super::scramble;
use crate::Sink;
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::kept::{End, Kept};
use crate::loader::{Loader, Share};
use crate::rounds::{Output, Rounds, Tally};
use crate::vertices::Vertices;
use crate::wire::{Fields, Frame};

/// About how many of the edges that leave a community the next level sees.
const EDGES: usize = 512;

/// The most of them that one member gives.
const MOST_FROM_ONE: u64 = 64;

/// What is needed to go back down a level. Its lists are by slot.
pub struct Contraction {
    /// A shard's members by their community's home, and there by community.
    below: Vec<Groups<Member>>,
    /// What a shard heard about the communities whose home it is.
    reports: Vec<Vec<Report>>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    label: Label,
    ordinal: u32,
    weight: u64,
}

/// The weight of one shard's members in each of some communities.
struct Report {
    from: usize,
    communities: Vec<(u32, u64)>,
}

#[derive(Default)]
struct Inbox {
    reports: Vec<Report>,
    /// From a community here to a label.
    edges: Vec<(End, i64)>,
}

fn communities(members: &[Member]) -> impl Iterator<Item = &[Member]> {
    members.chunk_by(|a, b| a.label == b.label)
}

/// Enters the communities of `level` in `homes`. Returns them as the members of the next level, with a sample
/// of the edges between them. A member gives an edge for each `unit` of its weight.
pub async fn up(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    level: Level,
    homes: &Vertices<'_>,
    unit: u64,
) -> Result<(Contraction, Vec<Members>, Kept)> {
    let below = loader.map_slots(|slot| {
        let Members { keys, weights } = &level.members[slot];
        let mut sorted = Vec::from_iter(
            level.labels[slot].iter().zip(keys).zip(0u32..).map(|((&label, &key), at)| (label, key, at)),
        );
        sorted.sort_unstable();
        let homes = Vec::from_iter(sorted.iter().map(|&(label, ..)| loader.home_of(label.into()) as u32));
        let member = |(label, _, ordinal)| Member { label, ordinal, weight: weights[ordinal as usize] };
        Groups::new(loader.shards(), &homes, sorted.into_iter().map(member))
    });

    let send = |slot: usize, out: &Output| {
        loader.shards_with(&below[slot]).try_for_each(|(home, members)| {
            let (mut labels, mut weights, mut ends, mut leaving) =
                (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for community in communities(members) {
                let enough = leaving.len() + EDGES.div_ceil(loader.shards());
                for member in community {
                    if leaving.len() < enough {
                        sample_leaving(&level, slot, member, unit, &mut leaving);
                    }
                }
                ends.resize(leaving.len(), labels.len() as u32);
                labels.push(community[0].label);
                weights.push(community.iter().map(|member| member.weight as i64).sum::<i64>());
            }
            let frame = Frame::new((home, loader.owned[slot].0))
                .numbers(labels.into_iter())
                .numbers(weights.into_iter());
            out.send(loader.owner(home), &frame.numbers(ends.into_iter()).numbers(leaving.into_iter()))
        })
    };
    let inboxes: Vec<Mutex<Inbox>> = loader.owned.iter().map(|_| Mutex::default()).collect();
    let receive = |_, message: &mut Fields| {
        let (home, from): (usize, usize) = message.value()?;
        let (slot, labels, weights) = (loader.slot(home)?, message.numbers()?, message.numbers()?);
        if labels.len() != weights.len() || from >= loader.shards() {
            return Err(Error::garbled());
        }
        let mut communities = Vec::with_capacity(labels.len());
        homes.add(slot, &labels, |at, seen| communities.push((seen.ordinal(), weights[at] as u64)))?;
        let Inbox { reports, edges } = &mut *inboxes[slot].lock();
        for (end, label) in message.numbers()?.into_iter().zip(message.numbers()?) {
            edges.push((2 * End::from(communities.get(end as usize).ok_or_else(Error::garbled)?.0), label));
        }
        reports.push(Report { from, communities });
        Ok(())
    };
    rounds.exchange(loader.owned.len(), Tally::default(), send, receive).await?;
    drop(level);

    let kept = Kept::new(loader, Share::Blocks);
    let above = loader.map_slots(|slot| {
        let Inbox { mut reports, edges } = std::mem::take(&mut *inboxes[slot].lock());
        kept.file(slot, &edges, |label| (loader.home_of(label), label))?;
        reports.sort_unstable_by_key(|report| report.from);
        let (keys, _) = homes.table(slot).by_ordinal();
        let mut weights = vec![0; keys.len()];
        reports
            .iter()
            .flat_map(|report| &report.communities)
            .for_each(|&(at, weight)| weights[at as usize] += weight);
        Ok((reports, Members { keys, weights }))
    });
    let (reports, members) = above.into_iter().collect::<Result<_>>()?;
    Ok((Contraction { below, reports }, members, kept))
}

/// Appends the labels of some of a member's neighbours in other communities.
fn sample_leaving(level: &Level, slot: usize, member: &Member, unit: u64, leaving: &mut Vec<Label>) {
    let neighbours = level.neighbours[slot].get(member.ordinal as usize).iter();
    let mut labels =
        Vec::from_iter(neighbours.map(|&at| level.heard[at as usize]).filter(|&label| label != member.label));
    // Even steps through the sorted labels keep their proportions, whatever order they came in.
    labels.sort_unstable();
    let step = labels.len().div_ceil((member.weight / unit.max(1)).clamp(2, MOST_FROM_ONE) as usize).max(1);
    let first = scramble(level.members[slot].keys[member.ordinal as usize] as u64, 1) as usize % step;
    leaving.extend(labels.into_iter().skip(first).step_by(step));
}

/// Seats the members of the last level, in an order that has nothing to do with their size.
pub async fn line_up(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    top: Vec<Members>,
) -> Result<Vec<Vec<u64>>> {
    let mut weights = vec![0; loader.shards()];
    loader.owned.iter().zip(&top).for_each(|(shard, members)| weights[shard.index()] = members.weight());
    let weights = rounds.barrier(Tally::of(weights)).await?.sums;
    Ok(loader.map_slots(|slot| {
        let Members { keys, weights: own } = &top[slot];
        let (mut order, mut seats) = (Vec::from_iter(0..keys.len()), vec![0; keys.len()]);
        order.sort_unstable_by_key(|&ordinal| (scramble(keys[ordinal] as u64, 2), keys[ordinal]));
        let mut next = weights.iter().take(loader.owned[slot].index()).sum();
        order.into_iter().for_each(|ordinal| seats[ordinal] = claim(&mut next, own[ordinal]));
        seats
    }))
}

fn claim(next: &mut u64, weight: u64) -> u64 {
    std::mem::replace(next, *next + weight)
}

impl Contraction {
    /// The seats of the level below, from those of its communities. Both are by slot and ordinal.
    pub async fn down(
        self,
        loader: &Loader,
        rounds: &mut Rounds<impl Sink>,
        above: Vec<Vec<u64>>,
    ) -> Result<Vec<Vec<u64>>> {
        let seats: Vec<_> =
            self.below.iter().map(|members| Mutex::new(vec![0; members.all().len()])).collect();
        let send = |slot: usize, out: &Output| {
            let mut next = above[slot].clone();
            self.reports[slot].iter().try_for_each(|Report { from, communities }| {
                let firsts =
                    communities.iter().map(|&(at, weight)| claim(&mut next[at as usize], weight) as i64);
                let frame =
                    Frame::new((from, loader.owned[slot].0)).numbers(Vec::from_iter(firsts).into_iter());
                out.send(loader.owner(*from), &frame)
            })
        };
        let receive = |_, message: &mut Fields| {
            let (shard, home): (usize, usize) = message.value()?;
            let (slot, firsts) = (loader.slot(shard)?, message.numbers()?);
            if home >= loader.shards() {
                return Err(Error::garbled());
            }
            let mut seats = seats[slot].lock();
            for (community, first) in communities(self.below[slot].get(home)).zip(firsts) {
                let mut next = first as u64;
                community
                    .iter()
                    .for_each(|member| seats[member.ordinal as usize] = claim(&mut next, member.weight));
            }
            Ok(())
        };
        rounds.exchange(loader.owned.len(), Tally::default(), send, receive).await?;
        Ok(seats.into_iter().map(Mutex::into_inner).collect())
    }
}

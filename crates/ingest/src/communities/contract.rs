//! Makes each community a member of the next level, and later shares its positions among its own members.
//!
//! A shard reports to a community's hash shard once, for all its members together, so no hash shard hears of more members
//! than there are shards.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, Sums};

use super::level::{Label, Level, Members};
use super::scramble;
use crate::budget::Portion;
use crate::edges::{EdgeStore, NearEnd};
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// About how many of the edges that leave a community the next level sees.
const EDGES: usize = 512;

/// The most of them that one member gives.
const MOST_FROM_ONE: u64 = 64;

/// What is needed to go back down a level. Its lists are by local shard.
pub struct Contraction {
    /// A shard's members by their community's hash shard, and there by community.
    below: Vec<Buckets<Member>>,
    /// What a shard heard about the communities whose hash shard it is.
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
    edges: Vec<(NearEnd, i64)>,
}

fn communities(members: &[Member]) -> impl Iterator<Item = &[Member]> {
    members.chunk_by(|a, b| a.label == b.label)
}

/// Enters the communities of `level` in `hashed`. Returns them as the members of the next level, with a sample
/// of the edges between them. A member gives an edge for each `unit` of its weight.
pub async fn up(
    loader: &Loader,
    rounds: &mut Rounds,
    level: Level,
    hashed: &Vertices<'_>,
    unit: u64,
) -> Result<(Contraction, Vec<Members>, EdgeStore)> {
    let below = loader.map_local(|local| {
        let Members { keys, weights } = &level.members[local];
        let mut sorted = Vec::from_iter(
            level.labels[local].iter().zip(keys).zip(0u32..).map(|((&label, &key), at)| (label, key, at)),
        );
        sorted.sort_unstable();
        let hashed = Vec::from_iter(sorted.iter().map(|&(label, ..)| loader.hash_shard(label.into()) as u32));
        let member = |(label, _, ordinal)| Member { label, ordinal, weight: weights[ordinal as usize] };
        Buckets::new(loader.shards.count(), &hashed, sorted.into_iter().map(member))
    });

    let send = |local: usize, out: &Outbox| {
        loader.shards.scatter(out, &below[local], |frame, members| {
            let mut labels = Vec::new();
            let mut weights = Vec::new();
            let mut ends = Vec::new();
            let mut leaving = Vec::new();
            for community in communities(members) {
                let enough = leaving.len() + EDGES.div_ceil(loader.shards.count());
                for member in community {
                    if leaving.len() < enough {
                        sample_leaving(&level, local, member, unit, &mut leaving);
                    }
                }
                ends.resize(leaving.len(), labels.len() as u32);
                labels.push(community[0].label);
                weights.push(community.iter().map(|member| member.weight as i64).sum::<i64>());
            }
            let frame = frame
                .value(loader.shards.local()[local])
                .numbers(labels.into_iter())
                .numbers(weights.into_iter());
            frame.numbers(ends.into_iter()).numbers(leaving.into_iter())
        })
    };
    let inboxes: Vec<Mutex<Inbox>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let from = loader.shards.read_shard(message)?;
        let labels = message.numbers()?;
        let weights = message.numbers()?;
        if labels.len() != weights.len() {
            return Err(Error::malformed());
        }
        let mut communities = Vec::with_capacity(labels.len());
        hashed.add(local, &labels, |at, seen| communities.push((seen.ordinal(), weights[at] as u64)))?;
        let Inbox { reports, edges } = &mut *inboxes[local].lock();
        for (end, label) in message.numbers()?.into_iter().zip(message.numbers()?) {
            let &(community, _) = communities.get(end as usize).ok_or_else(Error::malformed)?;
            edges.push((NearEnd::new(community, false), label));
        }
        reports.push(Report { from, communities });
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    drop(level);

    let kept = EdgeStore::new(loader, Portion::Blocks);
    let above = loader.map_local(|local| {
        let Inbox { mut reports, edges } = std::mem::take(&mut *inboxes[local].lock());
        kept.distribute(local, &edges, |label| (loader.hash_shard(label), label))?;
        reports.sort_unstable_by_key(|report| report.from);
        let (keys, _) = hashed.table(local).by_ordinal();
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
fn sample_leaving(level: &Level, local: usize, member: &Member, unit: u64, leaving: &mut Vec<Label>) {
    let neighbours = level.neighbours[local].get(member.ordinal as usize).iter();
    let mut labels = Vec::from_iter(
        neighbours.map(|&at| level.ghost_labels[at as usize]).filter(|&label| label != member.label),
    );
    // Even steps through the sorted labels keep their proportions, whatever order they came in.
    labels.sort_unstable();
    let step = labels.len().div_ceil((member.weight / unit.max(1)).clamp(2, MOST_FROM_ONE) as usize).max(1);
    let first = scramble(level.members[local].keys[member.ordinal as usize] as u64, 1) as usize % step;
    leaving.extend(labels.into_iter().skip(first).step_by(step));
}

/// Gives positions to the members of the last level, in an order that has nothing to do with their size.
pub async fn position_last_level(
    loader: &Loader,
    rounds: &mut Rounds,
    top: Vec<Members>,
) -> Result<Vec<Vec<u64>>> {
    let mut weights = vec![0; loader.shards.count()];
    loader.shards.local().iter().zip(&top).for_each(|(&shard, members)| weights[shard] = members.weight());
    let Sums(weights) = rounds.reduce(Sums(weights)).await?;
    Ok(loader.map_local(|local| {
        let Members { keys, weights: own } = &top[local];
        let mut order = Vec::from_iter(0..keys.len());
        let mut positions = vec![0; keys.len()];
        order.sort_unstable_by_key(|&ordinal| (scramble(keys[ordinal] as u64, 2), keys[ordinal]));
        let mut next = weights.iter().take(loader.shards.local()[local]).sum();
        order.into_iter().for_each(|ordinal| positions[ordinal] = claim(&mut next, own[ordinal]));
        positions
    }))
}

fn claim(next: &mut u64, weight: u64) -> u64 {
    std::mem::replace(next, *next + weight)
}

impl Contraction {
    /// The positions of the level below, from those of its communities. Both are by local shard and ordinal.
    pub async fn down(
        self,
        loader: &Loader,
        rounds: &mut Rounds,
        above: Vec<Vec<u64>>,
    ) -> Result<Vec<Vec<u64>>> {
        let positions: Vec<_> =
            self.below.iter().map(|members| Mutex::new(vec![0; members.all().len()])).collect();
        let send = |local: usize, out: &Outbox| {
            let mut next = above[local].clone();
            self.reports[local].iter().try_for_each(|Report { from, communities }| {
                let firsts =
                    communities.iter().map(|&(at, weight)| claim(&mut next[at as usize], weight) as i64);
                let frame = Frame::new((from, loader.shards.local()[local]))
                    .numbers(Vec::from_iter(firsts).into_iter());
                out.send(loader.shards.rank_of(*from), &frame)
            })
        };
        let receive = |_, message: &mut FrameReader| {
            let local = loader.shards.recipient(message)?;
            let hash_shard = loader.shards.read_shard(message)?;
            let firsts = message.numbers()?;
            let mut positions = positions[local].lock();
            for (community, first) in communities(self.below[local].get(hash_shard)).zip(firsts) {
                let mut next = first as u64;
                community
                    .iter()
                    .for_each(|member| positions[member.ordinal as usize] = claim(&mut next, member.weight));
            }
            Ok(())
        };
        rounds.exchange(loader.local_shards(), (), send, receive).await?;
        Ok(positions.into_iter().map(Mutex::into_inner).collect())
    }
}

//! Places vertices among those that keep their old places: each goes where most of its quietest neighbours are.
//!
//! A new account has had a day's payments, which is little to go by. So every night a different few of the old vertices
//! are *candidates* too, and move if their neighbours are elsewhere. Over the nights that is label propagation.
//!
//! A candidate keeps the ballots of the neighbours with the least degrees, so the outcome does not depend on the order
//! in which they arrive. An edge to a busy vertex says little, and costs little when it is cut.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, Turns};

use super::record::OldPlace;
use super::{HashedGraph, Placement};
use crate::edges::Ends;
use crate::edges::located::SectionValues;
use crate::loader::{Loader, Rounds};
use crate::records::placement::Record;

const PROGRESS: Range<f64> = 0.45..0.55;

/// How many ballots a candidate keeps.
const BALLOTS: usize = 16;
const NO_BALLOT: u32 = u32::MAX;

/// An old vertex is a candidate once in so many nights, unless it has more edges than its ballots could stand for.
const NIGHTS_A_TURN: u64 = 16;
const MOST_DEGREE: u32 = 16 * BALLOTS as u32;

/// A ballot says where in its shard the voter is in so many bits, and has so many for the logarithm of its degree.
const STRETCH_BITS: u32 = 10;
const DEGREE_BITS: u32 = 4;

/// The position of a vertex with no placed neighbour. Only those with no edge at all come after it.
const LAST_POSITION: u32 = u32::MAX - 1;

/// Packs a voter's degree, shard and stretch, in that order from the top. A search leaves few enough shards for that.
#[derive(Clone, Copy)]
struct Ballots {
    shard_bits: u32,
}

impl Ballots {
    fn pack(self, degree: u32, shard: u32, stretch: u32) -> u32 {
        let degree = degree.max(1).ilog2().min((1 << DEGREE_BITS) - 1);
        (degree << self.shard_bits | shard) << STRETCH_BITS | stretch
    }

    fn weight(self, ballot: u32) -> u32 {
        1 << ((1 << DEGREE_BITS) - (ballot >> (self.shard_bits + STRETCH_BITS)))
    }

    #[inline]
    fn shard(self, ballot: u32) -> u32 {
        ballot >> STRETCH_BITS & ((1 << self.shard_bits) - 1)
    }

    fn stretch(self, ballot: u32) -> u32 {
        ballot % (1 << STRETCH_BITS)
    }

    /// Reorders the ballots of one degree in a way of each candidate's own, so that ties favour no shard. It undoes itself.
    #[inline]
    fn shuffled(self, ballot: u32, candidate: usize) -> u32 {
        ballot ^ (candidate as u32).wrapping_mul(0x9e37_79b9) >> (u32::BITS - self.shard_bits - STRETCH_BITS)
    }
}

/// Places the linked vertices, whose old `places` are by local shard and rank. Also returns the share of the edges between
/// voters that lie within one shard.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    record: &Record,
    places: &[Vec<OldPlace>],
) -> Result<(Placement, f64)> {
    let shards = &loader.shards;
    let format = Ballots { shard_bits: shards.count().next_power_of_two().ilog2() };
    let stretch_of = |shard: u32, index: u32| {
        ((u64::from(index) << STRETCH_BITS) / u64::from(record.linked[shard as usize])) as u32
    };
    // By rank, twice a voter's ballot, or one more than twice a candidate's number in its hash shard.
    let roles = loader.map_local(|local| {
        let hashed = &graph.vertices.local[local];
        let mut candidates = 0;
        let role = |(rank, place): (usize, &OldPlace)| match *place {
            Some((shard, index, has_turn)) if !has_turn || hashed.degrees[rank] > MOST_DEGREE => {
                2 * format.pack(hashed.degrees[rank], shard, stretch_of(shard, index))
            }
            _ => {
                candidates += 1;
                2 * candidates - 1
            }
        };
        (Vec::from_iter(places[local].iter().enumerate().map(role)), candidates as usize)
    });

    let boxes = Vec::from_iter(
        roles.iter().map(|&(_, candidates)| Mutex::new(vec![[NO_BALLOT; BALLOTS]; candidates])),
    );
    let [between_voters, inside] = [0; 2].map(AtomicU64::new);
    let send = |_, mut ends: Ends, values: &SectionValues, outbox: &Outbox| {
        values.look_up(&mut ends);
        let mut hash_shards = Vec::new();
        let mut ballots = Vec::new();
        let mut counts = [0; 2];
        for [source, target] in ends.edges() {
            let ((hash_shard, candidate), (_, voter)) = match [source.1 % 2, target.1 % 2] {
                [0, 0] => {
                    counts[0] += 1;
                    counts[1] += u64::from(format.shard(source.1 / 2) == format.shard(target.1 / 2));
                    continue;
                }
                [1, 0] => (source, target),
                [0, 1] => (target, source),
                _ => continue,
            };
            hash_shards.push(hash_shard);
            ballots.push((candidate / 2, voter / 2));
        }
        between_voters.fetch_add(counts[0], Relaxed);
        inside.fetch_add(counts[1], Relaxed);
        shards.scatter(
            outbox,
            &Buckets::new(shards.count(), &hash_shards, ballots.into_iter()),
            |frame, ballots| {
                frame
                    .numbers(ballots.iter().map(|&(candidate, _)| candidate))
                    .numbers(ballots.iter().map(|&(_, ballot)| ballot))
            },
        )
    };
    let receive = |_, message: &mut FrameReader| {
        let mut boxes = boxes[shards.recipient(message)?].lock();
        for (candidate, ballot) in message.numbers()?.into_iter().zip(message.numbers()?) {
            let kept = boxes.get_mut(candidate as usize).ok_or_else(Error::malformed)?;
            keep_least(kept, format.shuffled(ballot as u32, candidate as usize));
        }
        Ok(())
    };
    let role = |local: usize, rank: usize| roles[local].0.get(rank).copied().unwrap_or(0);
    graph.end_values(loader, role).exchange(loader, rounds, PROGRESS, send, Turns::of(receive)).await?;
    let [between_voters, inside] = rounds.sum([between_voters, inside].map(AtomicU64::into_inner)).await?;

    let place_shard = |local: usize| -> (Vec<u32>, Vec<u32>) {
        let boxes = boxes[local].lock();
        let place = |(&role, &old): (&u32, &OldPlace)| {
            let candidate = role as usize / 2;
            let kept = if role % 2 == 1 { &boxes[candidate][..] } else { &[] };
            let cast = kept.iter().filter(|&&ballot| ballot != NO_BALLOT);
            let cast = Vec::from_iter(cast.map(|&ballot| format.shuffled(ballot, candidate)));
            let best = winner(loader, format, &cast, old);
            let may_go_by =
                |&ballot: &u32| old.is_none() || record.crowded.binary_search(&format.shard(ballot)).is_err();
            match best.filter(may_go_by) {
                Some(ballot) => {
                    let shard = format.shard(ballot);
                    let index = (u64::from(format.stretch(ballot))
                        * u64::from(record.linked[shard as usize]))
                        >> STRETCH_BITS;
                    (shard, index as u32)
                }
                None => old.map_or((shards.local()[local] as u32, LAST_POSITION), |(shard, index, _)| {
                    (shard, index)
                }),
            }
        };
        roles[local].0.iter().zip(&places[local]).map(place).unzip()
    };
    let (shards, positions) = loader.map_local(place_shard).into_iter().unzip();
    Ok((Placement { shards, positions, hub_degree: None }, inside as f64 / between_voters.max(1) as f64))
}

/// Whether it is the turn of an old vertex to be a candidate, on the night after a placement has reached this `age`. Turns go
/// round, since a new vertex would wait twice as long for one that was drawn anew each night.
pub fn has_turn(hash_key: i64, age: u32) -> bool {
    let hash = (hash_key as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
    hash / (u64::MAX / NIGHTS_A_TURN + 1) == u64::from(age) % NIGHTS_A_TURN
}

/// Adds a ballot to an ascending list, unless it is there already or all are less.
#[inline]
fn keep_least(kept: &mut [u32; BALLOTS], ballot: u32) {
    if ballot < kept[BALLOTS - 1]
        && let Err(place) = kept.binary_search(&ballot)
    {
        kept.copy_within(place..BALLOTS - 1, place + 1);
        kept[place] = ballot;
    }
}

/// The ballot to go by: the middle one from the best shard of the best node. There is none if the `old` place is as good.
fn winner(loader: &Loader, format: Ballots, cast: &[u32], old: OldPlace) -> Option<u32> {
    let support = |shard: u32| {
        let node = loader.shards.rank_of(shard as usize);
        cast.iter().fold((0, 0), |(for_node, for_shard), &ballot| {
            let theirs = format.shard(ballot);
            let weight_if = |agrees: bool| u32::from(agrees) * format.weight(ballot);
            (
                for_node + weight_if(loader.shards.rank_of(theirs as usize) == node),
                for_shard + weight_if(theirs == shard),
            )
        })
    };
    // Of several that are equal, this takes the last.
    let best = cast.iter().rev().copied().max_by_key(|&ballot| support(format.shard(ballot)))?;
    if old.is_some_and(|(shard, ..)| support(shard) >= support(format.shard(best))) {
        return None;
    }
    let mut agreeing =
        Vec::from_iter(cast.iter().copied().filter(|&ballot| format.shard(ballot) == format.shard(best)));
    agreeing.sort_unstable_by_key(|&ballot| format.stretch(ballot));
    Some(agreeing[agreeing.len() / 2])
}

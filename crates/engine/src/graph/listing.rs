//! Telling every node the sources of each job, for a program that takes them one by one.
//!
//! Sampled and picked sources are both the vertices of a set that come first in some order. Each node sorts its own
//! candidates once, and a barrier merges the next few of every job's.

use bytemuck::{Pod, Zeroable};
use phantom_layout::Address;

use super::handle::Graph;
use crate::bits::Bits;
use crate::error::Result;
use crate::merge::Merge;
use crate::shard::Shard;

/// How many of a job's sources one barrier finds.
const AT_ONCE: usize = 32;

/// The `count` vertices of a job's graph with the smallest hash of the seed and their key, or all if there are fewer.
#[derive(Clone, Copy)]
pub struct Sample {
    /// How many.
    pub count: u64,
    /// Chooses the hash.
    pub seed: u64,
}

/// The sources in a job's share, in an order that is the same on any layout.
#[derive(Default)]
pub struct SourceList {
    /// Where they are.
    pub addresses: Vec<Address>,
    /// Their keys, if they were sampled.
    pub sampled: Vec<i64>,
}

/// No two vertices have the same `order`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Candidate {
    order: u64,
    address: Address,
    key: i64,
}

/// Comes after every vertex.
const NOBODY: Candidate = Candidate { order: u64::MAX, address: Address(u64::MAX), key: 0 };

/// The first few candidates, in order.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
struct First([Candidate; AT_ONCE]);

impl First {
    fn of(candidates: &[Candidate]) -> Self {
        Self(std::array::from_fn(|i| candidates.get(i).copied().unwrap_or(NOBODY)))
    }
}

impl Merge for First {
    const NOTHING: Self = Self([NOBODY; _]);

    fn merge(self, other: Self) -> Self {
        let mut both = [self.0, other.0].concat();
        both.sort();
        Self::of(&both)
    }
}

/// A job whose sources are still being found.
struct Listing {
    job: usize,
    is_sampled: bool,
    /// How many it wants in all, and how many of those have been found.
    count: u64,
    found: u64,
    /// This node's candidates in order, and how many of them are among those found.
    candidates: Vec<Candidate>,
    taken: usize,
}

impl Graph {
    /// The sources of each job: a sample if it is given one, and else those that it names or that a filter has picked.
    ///
    /// Call it before the first superstep. It gives the same again when the pass resumes, so checkpoints hold none of it.
    pub async fn list_sources(&mut self, samples: &[Option<Sample>]) -> Result<Vec<SourceList>> {
        let mut lists = Vec::new();
        let mut listings = Vec::new();
        for (job, &sample) in samples.iter().enumerate() {
            let share = self.jobs[job].share;
            let named = self.named_sources(job).unwrap_or_default();
            let addresses = named.iter().zip(0..).filter(|&(_, position)| share.contains(position));
            lists.push(SourceList {
                addresses: addresses.map(|(&address, _)| address).collect(),
                sampled: Vec::new(),
            });
            if let Some(set) = sample.map(|_| self.vertices_of(job)).or_else(|| self.picked_sources(job)) {
                let count = sample.map_or(u64::MAX, |sample| sample.count);
                let mut candidates =
                    self.engine.for_each_shard(|shard| candidates(shard, &set.bits, sample)).concat();
                candidates.sort_unstable();
                listings.push(Listing {
                    job,
                    is_sampled: sample.is_some(),
                    count,
                    found: 0,
                    candidates,
                    taken: 0,
                });
            }
        }

        while !listings.is_empty() {
            let here = Vec::from_iter(listings.iter().map(|it| First::of(&it.candidates[it.taken..])));
            let firsts = self.engine.channel.reduce(&here).await?;
            for (listing, First(first)) in listings.iter_mut().zip(firsts) {
                let list = &mut lists[listing.job];
                for candidate in first {
                    if candidate == NOBODY || listing.found == listing.count {
                        listing.count = listing.found;
                        break;
                    }
                    if self.jobs[listing.job].share.contains(listing.found) {
                        list.addresses.push(candidate.address);
                        list.sampled.extend(listing.is_sampled.then_some(candidate.key));
                    }
                    listing.taken += usize::from(listing.candidates.get(listing.taken) == Some(&candidate));
                    listing.found += 1;
                }
            }
            listings.retain(|listing| listing.found < listing.count);
        }
        Ok(lists)
    }
}

/// A shard's members of a set, or enough of them to hold all that are in the sample.
fn candidates(shard: Shard, set: &Bits, sample: Option<Sample>) -> Vec<Candidate> {
    let Some(Sample { count, seed }) = sample else {
        let candidate = |address: Address| Candidate { order: address.0, address, key: 0 };
        return shard.members(set).map(|v| candidate(v.address())).collect();
    };
    let layout = &shard.context.layout;
    let count = count.min(shard.len as u64) as usize;
    let seed = mix(seed);
    let mut candidates = Vec::new();
    let mut bound = u64::MAX;
    for (index, key) in layout.keys(shard.position).enumerate() {
        let order = mix(seed ^ key as u64);
        let is_member = |&master: &usize| set.contains(master);
        if order <= bound
            && let Some(master) = shard.master_at(index).filter(is_member)
        {
            candidates.push(Candidate { order, address: layout.numbering.address(master), key });
            if candidates.len() > 2 * count {
                bound = candidates.select_nth_unstable(count).1.order;
                candidates.truncate(count);
            }
        }
    }
    candidates
}

/// One step of SplitMix64. No two inputs give the same output.
#[inline]
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

//! Each vertex's higher neighbours, and its lower ones.

use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};

use phantom_layout::{Address, Entry};

use crate::adjacency::{Listing, RowPlace, Subscribers, Talk, as_atomics};
use crate::error::Result;
use crate::graph::Graph;
use crate::state::Field;

pub(super) struct Ranked {
    /// Its entries are [`Entry`]s, and each row has the higher neighbours at its front.
    pub listing: Listing,
    /// Each ghost's lower neighbours on this node, and where they start.
    below_ghosts: Vec<u32>,
    starts: Vec<usize>,
    /// The nodes that have lower neighbours of the vertices here.
    pub subscribers: Subscribers,
}

impl Graph {
    pub(super) async fn rank_neighbours(&mut self, degrees: &Field<u32>) -> Result<Ranked> {
        let classes = Vec::from_iter((0..self.engine.context.masters()).map(|_| AtomicU8::new(0)));
        self.vertex_map(&self.vertices(), |v| classes[v.master].store(class_of(degrees.get(v)), Relaxed));
        let classes = Vec::from_iter(classes.into_iter().map(AtomicU8::into_inner));
        let mut listing = self.engine.list_neighbours(&self.subgraph.vertices, &classes).await?;
        let context = &self.engine.context;
        let mut talk = Talk { channel: &mut self.engine.channel, workers: &context.workers };
        let names = listing.names.clone();
        let own = names.len();

        let numbering = &context.layout.numbering;
        let rank = |place: usize| match classes.get(place) {
            Some(&class) => rank_of(class, numbering.address(place), numbering.shard_count()),
            None => 0,
        };
        let mut ranks = talk.map(own + listing.ghosts.len(), rank);
        let everyone = listing.ghosts.subscribe(&mut talk, &names, |_| true).await?;
        everyone.share(&mut talk, &names, &mut ranks).await?;
        listing.change_rows(talk.workers, |master, row, entries| {
            let entries = &mut entries[..row.len as usize];
            let mut higher = 0;
            for first in (0..entries.len()).step_by(64) {
                // The ranks are read in a loop of their own, so that their cache misses overlap.
                let positions = first..entries.len().min(first + 64);
                let is_higher = |&place: &u32| u64::from(ranks[place as usize] > ranks[master]);
                let bits = entries[positions.clone()].iter().rfold(0, |bits, it| bits << 1 | is_higher(it));
                for position in positions {
                    let entry = Entry::new(entries[position] as usize, position < row.front as usize);
                    entries[position] = entries[higher];
                    entries[higher] = bytemuck::cast(entry);
                    higher += (bits >> (position - first)) as usize & 1;
                }
            }
            row.front = higher as u32;
        });
        drop((ranks, everyone));

        let (starts, below_ghosts) = below_ghosts(&talk, &listing);
        let has_lower = |ghost: usize| starts[ghost] < starts[ghost + 1];
        let subscribers = listing.ghosts.subscribe(&mut talk, &names, has_lower).await?;
        Ok(Ranked { listing, below_ghosts, starts, subscribers })
    }
}

/// A degree, to within a quarter.
fn class_of(degree: u32) -> u8 {
    (((degree as f32 + 1.0).to_bits() - 1f32.to_bits()) >> 21) as u8
}

/// No two vertices have the same rank.
fn rank_of(class: u8, Address(address): Address, shards: usize) -> u64 {
    (u64::from(class + 1) << 56) - ((address >> 32) * shards as u64 + u64::from(address as u32))
}

/// Lists the lower neighbours of each ghost. Gives where each one's start, and all of them.
fn below_ghosts(talk: &Talk, listing: &Listing) -> (Vec<usize>, Vec<u32>) {
    let own = listing.names.len();
    let counts = talk.map(listing.ghosts.len(), |_| AtomicU32::new(0));
    let for_edges = |visit: &(dyn Fn(usize, Entry) + Sync)| {
        talk.workers.map(listing.pieces.iter().filter(|_| !counts.is_empty()), |masters| {
            for master in masters.clone() {
                for entry in higher(listing, master).iter().filter(|entry| entry.number() >= own) {
                    visit(entry.number() - own, Entry::new(master, entry.mutual()));
                }
            }
        })
    };
    for_edges(&|ghost, _| _ = counts[ghost].fetch_add(1, Relaxed));
    let mut starts = vec![0; counts.len() + 1];
    (0..counts.len()).for_each(|it| starts[it + 1] = starts[it] + counts[it].load(Relaxed) as usize);
    let mut entries = vec![0; starts[counts.len()]];
    let shared = as_atomics(&mut entries);
    for_edges(&|ghost, entry| {
        let position = starts[ghost + 1] - counts[ghost].fetch_sub(1, Relaxed) as usize;
        shared[position].store(bytemuck::cast(entry), Relaxed);
    });
    (starts, entries)
}

#[inline]
pub(super) fn higher(listing: &Listing, master: usize) -> &[Entry] {
    let RowPlace { start, front, .. } = listing.rows[master];
    bytemuck::cast_slice(&listing.entries[start..start + front as usize])
}

impl Ranked {
    /// About its size in bytes.
    pub fn size(&self) -> usize {
        let Listing { entries, rows, ghosts, .. } = &self.listing;
        let words = entries.len() + ghosts.len() + self.below_ghosts.len();
        size_of::<u32>() * words + size_of_val(&rows[..]) + size_of_val(&self.starts[..])
    }

    /// A vertex's lower neighbours, or those that a ghost has here.
    #[inline]
    pub fn lower(&self, place: usize) -> &[Entry] {
        bytemuck::cast_slice(match place.checked_sub(self.listing.rows.len()) {
            Some(ghost) => &self.below_ghosts[self.starts[ghost]..self.starts[ghost + 1]],
            None => {
                let RowPlace { start, len, front } = self.listing.rows[place];
                &self.listing.entries[start..][front as usize..len as usize]
            }
        })
    }
}

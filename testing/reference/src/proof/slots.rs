//! A concurrent hash table of ids with linear probing. A vertex's slot in it serves as its index in arrays.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use foldhash::quality::FixedState;

const EMPTY: i64 = i64::MIN;

pub struct Slots(Vec<AtomicI64>);

impl Slots {
    pub fn new(vertices: u64) -> Result<Self> {
        let slots = vertices + vertices / 4 + 1024;
        ensure!(slots < u64::from(super::NO_ROW), "{vertices} vertices are too many");
        Ok(Self((0..slots).map(|_| AtomicI64::new(EMPTY)).collect()))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn id(&self, slot: usize) -> i64 {
        self.0[slot].load(Relaxed)
    }

    pub fn insert(&self, id: i64) -> Result<usize> {
        ensure!(id != EMPTY, "the id {id} cannot be checked this way");
        let take = |&slot: &usize| self.0[slot].compare_exchange(EMPTY, id, Relaxed, Relaxed).is_ok();
        self.probes(id).find(take).context("the vertex table has more rows than it seemed to")
    }

    pub fn find(&self, id: i64) -> Result<usize> {
        let found =
            self.probes(id).take_while(|&slot| self.id(slot) != EMPTY).find(|&slot| self.id(slot) == id);
        found.with_context(|| format!("{id} is not in the vertex table"))
    }

    pub fn find_all(&self, ids: &[i64]) -> Result<Vec<usize>> {
        let mut slots = Vec::with_capacity(ids.len());
        for ids in ids.chunks(256) {
            // Touching each one's slot first lets the cache misses overlap.
            std::hint::black_box(ids.iter().fold(0, |all, &id| all ^ self.id(self.first_probe(id))));
            ids.iter().try_for_each(|&id| self.find(id).map(|slot| slots.push(slot)))?;
        }
        Ok(slots)
    }

    fn first_probe(&self, id: i64) -> usize {
        ((u128::from(FixedState::default().hash_one(id)) * self.len() as u128) >> 64) as usize
    }

    fn probes(&self, id: i64) -> impl Iterator<Item = usize> {
        let first = self.first_probe(id);
        (first..self.len()).chain(0..first)
    }
}

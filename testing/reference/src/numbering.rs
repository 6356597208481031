//! The two-way map between ids and vertices.

use std::hash::BuildHasher;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use foldhash::quality::RandomState;
use phantom_format::jobs::Id;
use rayon::prelude::*;

/// A vertex's place in the order of ids, so the smallest vertex has the smallest id.
pub(crate) type Vertex = usize;

/// The vertex of a slot that is empty.
const NOBODY: u32 = u32::MAX;

/// Numbers ids in their order.
pub(crate) struct Numbering {
    ids: Vec<Id>,
    /// Integer ids with their vertices, in a hash table with linear probing. Reading a graph is mostly a wait for this
    /// table, and a library's would take two cache misses where this takes one, and could not overlap them.
    slots: Vec<(i64, u32)>,
    hasher: RandomState,
    texts: HashMap<String, u32>,
}

impl Numbering {
    /// Numbers `ids`, which may repeat.
    pub fn new(mut ids: Vec<Id>) -> Result<Self> {
        ids.par_sort_unstable();
        ids.dedup();
        ids.shrink_to_fit();
        ensure!(ids.len() < NOBODY as usize, "{} vertices are too many for the reference", ids.len());
        let integers = ids.iter().filter(|id| matches!(id, Id::Int(_))).count();
        let slots = vec![(0, NOBODY); integers + integers / 2 + 1];
        let mut numbering =
            Self { ids: Vec::new(), slots, hasher: RandomState::default(), texts: HashMap::default() };
        for (id, vertex) in ids.iter().zip(0..) {
            match id {
                Id::Int(id) => {
                    let slot = numbering.slot_of(*id);
                    numbering.slots[slot] = (*id, vertex);
                }
                Id::Text(id) => drop(numbering.texts.insert(id.clone(), vertex)),
            }
        }
        Ok(Self { ids, ..numbering })
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Every vertex's id, ascending.
    pub fn ids(&self) -> &[Id] {
        &self.ids
    }

    /// The vertex of an id that is known to be in the graph.
    pub fn vertex(&self, id: &Id) -> Vertex {
        self.find(id).expect("the id is in the graph")
    }

    pub fn find(&self, id: &Id) -> Option<Vertex> {
        let vertex = match id {
            Id::Int(id) => self.slots[self.slot_of(*id)].1,
            Id::Text(id) => self.texts.get(id).copied().unwrap_or(NOBODY),
        };
        (vertex != NOBODY).then_some(vertex as Vertex)
    }

    /// As [`Self::find`] for each id. Touching many slots before searching any lets their cache misses overlap.
    pub fn find_all(&self, ids: &[Id]) -> Vec<Option<Vertex>> {
        let touch = |id: &Id| if let Id::Int(id) = id { self.slots[self.first_probe(*id)].1 } else { 0 };
        let mut vertices = Vec::with_capacity(ids.len());
        for ids in ids.chunks(256) {
            std::hint::black_box(ids.iter().map(touch).max());
            vertices.extend(ids.iter().map(|id| self.find(id)));
        }
        vertices
    }

    /// The slot that holds `id`, or else the empty one in which it belongs.
    fn slot_of(&self, id: i64) -> usize {
        let first = self.first_probe(id);
        let ends_search = |&slot: &usize| self.slots[slot].1 == NOBODY || self.slots[slot].0 == id;
        (first..self.slots.len()).chain(0..first).find(ends_search).expect("some slot is always empty")
    }

    fn first_probe(&self, id: i64) -> usize {
        ((u128::from(self.hasher.hash_one(id)) * self.slots.len() as u128) >> 64) as usize
    }
}

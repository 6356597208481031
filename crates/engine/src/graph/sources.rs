//! A job's sources: naming them, listing them and sampling them.

use std::sync::Arc;

use phantom_layout::Address;

use super::handle::Graph;
use crate::error::Result;
use crate::merge::{Merge, Min};
use crate::state::{VertexSet, Vertices};
use crate::vertex::Vertex;

impl Graph {
    /// A new set of the job's sources, or of all its vertices if it has none.
    pub fn sources(&mut self) -> VertexSet {
        self.sources_of(self.job)
    }

    /// As [`sources`](Self::sources), for any job of the pass.
    pub fn sources_of(&mut self, job: usize) -> VertexSet {
        let Some(sources) = self.jobs[job].sources.clone() else {
            return self.copy(&self.picked_sources(job).unwrap_or_else(|| self.vertices_of(job)));
        };
        let set = self.set();
        sources.iter().for_each(|&source| self.lend(source, |v| set.insert(v)));
        set
    }

    /// The addresses of a job's sources in ascending order, if it names them by id.
    pub fn named_sources(&self, job: usize) -> Option<Arc<[Address]>> {
        self.jobs[job].sources.clone()
    }

    /// A job's sources, if a filter has picked them.
    pub fn picked_sources(&self, job: usize) -> Option<Vertices> {
        let bits = self.jobs[job].source_set.as_ref()?.0.vertices.clone();
        Some(Vertices { bits, ..self.vertices() })
    }

    /// Tells every node the addresses of the job's sources. Those that a filter has picked take a barrier each.
    pub async fn list_sources(&mut self) -> Result<Vec<Address>> {
        let Some(set) = self.picked_sources(self.job) else {
            return Ok(self.named_sources(self.job).unwrap_or_default().to_vec());
        };
        let mut members = Vec::new();
        loop {
            let last = members.last().copied();
            let next = self.reduce(&set, |v| Min(v.address().0).only_if(Some(v.address()) > last)).await?;
            if next == Min::NOTHING {
                return Ok(members);
            }
            members.push(Address(next.0));
        }
    }

    /// The address and the key of the `count` vertices with the smallest hash of the seed and their key, or of all
    /// vertices if there are fewer. It takes a barrier for each.
    pub async fn sample(&mut self, count: u64, seed: u64) -> Result<Vec<(Address, i64)>> {
        let seed = mix(seed);
        let hash = |v: Vertex| mix(seed ^ v.key() as u64);
        let vertices = self.vertices();
        // On a large graph, the answer lies among the few vertices whose hash is tiny.
        let likely = self.filter(&vertices, |v| hash(v) < u64::MAX >> 8);
        let mut sampled = Vec::new();
        let mut last_hash = None;
        for candidates in [&likely, &vertices] {
            while (sampled.len() as u64) < count {
                let next = self.reduce(candidates, |v| match Some(hash(v)) > last_hash {
                    true => Min([hash(v), v.address().0, v.key() as u64]),
                    false => Min::NOTHING,
                });
                let next = next.await?;
                if next == Min::NOTHING {
                    break;
                }
                let Min([hash, address, key]) = next;
                sampled.push((Address(address), key as i64));
                last_hash = Some(hash);
            }
        }
        Ok(sampled)
    }
}

/// One step of SplitMix64. No two inputs give the same output.
#[inline]
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

//! What is recorded of a placement, so that a later load can keep it and tell when it has decayed.

use phantom_bsp::{Result, Sums};

use super::Placement;
use crate::loader::{Loader, Rounds};
use crate::records::placement::{Record, WHOLE};
use crate::vertices::Vertices;

/// A shard that has gained more than this is crowded.
const CROWDED: f64 = 1.02;

/// A vertex's shard and index in the earlier snapshot, and whether it has its turn to move.
pub type OldPlace = Option<(u32, u32, bool)>;

/// By shard, how many linked vertices a placement gives it, and their degrees.
pub struct Weights {
    vertices: Vec<u64>,
    degrees: Vec<u64>,
}

impl Weights {
    pub async fn of(
        loader: &Loader,
        rounds: &mut Rounds,
        own: &Vertices,
        placement: &Placement,
    ) -> Result<Self> {
        let mut vertices = vec![0; loader.shards.count()];
        let mut degrees = vertices.clone();
        for (shards, hashed) in placement.shards.iter().zip(&own.local) {
            for (&shard, &degree) in shards.iter().zip(&hashed.degrees) {
                vertices[shard as usize] += 1;
                degrees[shard as usize] += u64::from(degree);
            }
        }
        let (Sums(vertices), Sums(degrees)) = rounds.reduce((Sums(vertices), Sums(degrees))).await?;
        Ok(Self { vertices, degrees })
    }

    /// With so many more `ends` of edges in each shard.
    pub fn with_ends(mut self, ends: &[u64]) -> Self {
        self.degrees.iter_mut().zip(ends).for_each(|(degrees, ends)| *degrees += ends);
        self
    }

    /// Half of the weight is for vertices and half for edges, as in a search.
    pub fn shares(&self) -> Vec<u32> {
        let [vertices, degrees] =
            [&self.vertices, &self.degrees].map(|counts| counts.iter().sum::<u64>().max(1) as f64);
        let share = |(&own_vertices, &own_degrees): (&u64, &u64)| {
            (WHOLE / 2.0 * (own_vertices as f64 / vertices + own_degrees as f64 / degrees)) as u32
        };
        self.vertices.iter().zip(&self.degrees).map(share).collect()
    }

    /// The record of a placement that was searched for, as far as it is known before the edges are in their blocks.
    pub fn searched(&self) -> Record {
        Record { linked: self.linked(), weights: self.shares(), ..Record::default() }
    }

    /// The record of a placement that was kept. It is still judged by the last search, so decay adds up.
    pub fn kept(&self, earlier: &Record) -> Record {
        let shares = self.shares();
        let is_crowded =
            |&shard: &usize| f64::from(shares[shard]) > CROWDED * f64::from(earlier.weights[shard]);
        let crowded = (0..shares.len()).filter(is_crowded).map(|shard| shard as u32).collect();
        Record { linked: self.linked(), age: earlier.age + 1, crowded, ..earlier.clone() }
    }

    fn linked(&self) -> Vec<u32> {
        self.vertices.iter().map(|&count| count as u32).collect()
    }
}

//! What is recorded of a placement, so that a later load can keep it and tell when it has decayed.

use phantom_bsp::{Result, Sums};
use serde::{Deserialize, Serialize};

use super::Placement;
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// Shares are stored as so many parts of a whole.
pub const WHOLE: f64 = 1e9;

/// A shard that has gained more than this is crowded.
const CROWDED: f64 = 1.02;

/// A vertex's shard and index in the earlier snapshot, and whether it has its turn to move.
pub type OldPlace = Option<(u32, u32, bool)>;

/// What a later load must know of a snapshot's placement, besides its ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// By shard, how many of its vertices have an edge. They come first, and only they were placed.
    pub linked: Vec<u32>,
    /// How many loads in a row have kept the placement since it was searched for.
    pub age: u32,
    /// The share of the edges that lay within one shard then.
    pub inside: u32,
    /// Each shard's share of the weight then.
    pub weights: Vec<u32>,
    /// The shards that have gained much weight since, ascending. No old vertex moves to them.
    pub crowded: Vec<u32>,
}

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

    /// Half of the weight is for vertices and half for edges, as in a search.
    pub fn shares(&self) -> Vec<u32> {
        let [vertices, degrees] =
            [&self.vertices, &self.degrees].map(|counts| counts.iter().sum::<u64>().max(1) as f64);
        let share = |(&own_vertices, &own_degrees): (&u64, &u64)| {
            (WHOLE / 2.0 * (own_vertices as f64 / vertices + own_degrees as f64 / degrees)) as u32
        };
        self.vertices.iter().zip(&self.degrees).map(share).collect()
    }

    /// The record of a placement that was searched for, and leaves this share of the edges `inside` one shard.
    pub fn searched(&self, inside: f64) -> Record {
        Record {
            linked: self.linked(),
            age: 0,
            inside: (WHOLE * inside) as u32,
            weights: self.shares(),
            crowded: Vec::new(),
        }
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

//! One level's graph: a node's members of it, a sample of their neighbours, and everyone's label.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, FrameReader, Reduce, Result};
use phantom_runtime::Pages;

use super::scramble;
use crate::edges::EdgeStore;
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// The name of a community. Two of a large graph's may share one by chance, which costs a little locality.
pub type Label = u32;

/// What a hub sends in place of its first label, so that they leave it out of their samples.
pub const HUB_LABEL: Label = 0;

/// About the most neighbours in a vertex's sample.
const NEIGHBOURS: u32 = 32;

/// A vertex with this many times the mean degree is a hub. It is linked to everywhere, and so has no vote.
const HUB: u64 = 32;

/// What a degree means in one graph.
#[derive(Clone, Copy)]
pub struct Degrees {
    pub mean: u64,
    /// The greatest that is not a hub's.
    pub hub: u32,
}

impl Degrees {
    pub fn new(vertices: u64, edges: u64) -> Self {
        let mean = (2 * edges).div_ceil(vertices);
        Self { mean, hub: (HUB * mean).min(u32::MAX.into()) as u32 }
    }

    /// Half of a graph's weight is for edges and half for vertices. Other nodes do most of a hub's work.
    fn weight(self, degree: u32) -> u64 {
        self.mean + u64::from(degree.min(self.hub))
    }

    /// A vertex's first label, as its neighbours are sent it.
    pub fn shared_label(self, key: i64, degree: u32) -> Label {
        if degree > self.hub { HUB_LABEL } else { first_label(key, self.weight(degree)) }
    }
}

/// The vertices, or the communities of the level below, whose hash shard is one shard. Both lists are by ordinal.
pub struct Members {
    pub keys: Vec<i64>,
    pub weights: Vec<u64>,
}

impl Members {
    pub fn weight(&self) -> u64 {
        self.weights.iter().sum()
    }
}

/// Heavier members have greater labels, which win ties, so that communities form around their busiest members.
fn first_label(key: i64, weight: u64) -> Label {
    (weight.max(1).ilog2() + 1).min(31) << 27 | scramble(key as u64, 0) >> 5
}

/// Its lists are by local shard, and then by ordinal.
pub struct Level {
    pub members: Vec<Members>,
    pub labels: Vec<Vec<Label>>,
    /// Places in `ghost_labels`. A member knows only of the edges that its hash shard keeps, which are about half.
    pub neighbours: Vec<Buckets<u32>>,
    /// The labels of the far ends of this node's edges, shard after shard.
    pub ghost_labels: Pages<Label>,
}

impl Level {
    /// The first level, in which hubs have no vote, and busy vertices sample only some of their neighbours.
    pub async fn of_vertices(
        loader: &Loader,
        rounds: &mut Rounds,
        hashed: &Vertices<'_>,
        kept: &EdgeStore,
        ghosts: &Ghosts,
        scale: Degrees,
    ) -> Result<Self> {
        let members = loader.map_local(|local| {
            let (keys, degrees) = hashed.table(local).by_ordinal();
            let weights = degrees.iter().map(|&degree| scale.weight(degree)).collect();
            let shared =
                keys.iter().zip(&degrees).map(|(&key, &degree)| scale.shared_label(key, degree)).collect();
            (Members { keys, weights }, degrees, shared)
        });
        let (members, degrees, shared): (_, Vec<_>, _) = members.into_iter().collect();
        let mut level = Self::new(loader, members, ghosts);
        let labels = std::mem::replace(&mut level.labels, shared);
        level.update_ghosts(loader, rounds, ghosts, ()).await?;
        level.labels = labels;
        level.sample(loader, kept, ghosts, |local, ordinal, label| {
            let degree = degrees[local][ordinal];
            let draw = (u64::from(scramble(label.into(), degree.into())) * u64::from(degree)) >> 32;
            (label != HUB_LABEL) & (draw < 2 * u64::from(NEIGHBOURS))
        })?;
        Ok(level)
    }

    /// A later level, whose edges are a sample already.
    pub async fn of_communities(
        loader: &Loader,
        rounds: &mut Rounds,
        members: Vec<Members>,
        kept: &EdgeStore,
        ghosts: &Ghosts,
    ) -> Result<Self> {
        let mut level = Self::new(loader, members, ghosts);
        level.update_ghosts(loader, rounds, ghosts, ()).await?;
        level.sample(loader, kept, ghosts, |_, _, _| true)?;
        Ok(level)
    }

    fn new(loader: &Loader, members: Vec<Members>, ghosts: &Ghosts) -> Self {
        let labels = loader.map_local(|local| {
            let Members { keys, weights } = &members[local];
            keys.iter().zip(weights).map(|(&key, &weight)| first_label(key, weight)).collect()
        });
        Self {
            members,
            labels,
            neighbours: Vec::new(),
            ghost_labels: Pages::zeroed(ghosts.counts.iter().sum()),
        }
    }

    /// Samples each member's neighbours. `is_sampled` is given its local shard and ordinal, and the neighbour's label.
    fn sample(
        &mut self,
        loader: &Loader,
        kept: &EdgeStore,
        ghosts: &Ghosts,
        is_sampled: impl Fn(usize, usize, Label) -> bool + Sync,
    ) -> Result<()> {
        let neighbours = loader.map_local(|local| {
            let mut ordinals = Vec::new();
            let mut places = Vec::new();
            let mut first = 0;
            for (other, &length) in ghosts.counts.iter().enumerate() {
                kept.read(local, other, |ends, positions| {
                    // Whether an edge is taken is too random for a branch.
                    let mut taken = ordinals.len();
                    ordinals.resize(taken + ends.len(), 0);
                    places.resize(taken + ends.len(), 0);
                    for (&end, &position) in ends.iter().zip(positions) {
                        let ordinal = end.vertex();
                        let place = first + position as usize;
                        (ordinals[taken], places[taken]) = (ordinal as u32, place as u32);
                        taken += usize::from(is_sampled(local, ordinal, self.ghost_labels[place]));
                    }
                    ordinals.truncate(taken);
                    places.truncate(taken);
                })?;
                first += length;
            }
            Ok(Buckets::new(self.labels[local].len(), &ordinals, places.into_iter()))
        });
        self.neighbours = neighbours.into_iter().collect::<Result<_>>()?;
        Ok(())
    }

    /// Sends every node the labels of its ghosts.
    pub async fn update_ghosts<T: Reduce>(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        ghosts: &Ghosts,
        tally: T,
    ) -> Result<T> {
        let mut rest = &mut self.ghost_labels[..];
        let by_shard: Vec<_> =
            ghosts.counts.iter().map(|&len| rest.split_off_mut(..len).map(Mutex::new)).collect();
        let receive = |shard: usize, answer: &mut FrameReader| {
            answer.numbers_into(&mut by_shard[shard].as_ref().expect("there is room for every answer").lock())
        };
        ghosts.update(loader, rounds, &self.labels, tally, receive).await
    }
}

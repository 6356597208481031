//! Carries out a placement: vertices go from their hash shards to their new shards.
//!
//! A new shard fixes its vertices' indices as soon as they have all come, and tells their hash shards, which answer for
//! them to the nodes that have their edges and their rows.

use std::cmp::Reverse;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, Sums};
use phantom_format::graph::ShardId;

use super::Placement;
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::numbering::{self, Numbering};
use crate::string_ids::StringIds;
use crate::vertices::Vertices;

/// Vertices with neighbouring positions are put in order of degree, this many at a time. A loop over a vertex's edges
/// is much faster when it runs as long as the last one did.
const DEGREE_SORTED_RUN: usize = 1 << 10;

/// What a migration holds for a vertex in its hash shard, and for one in its new shard.
const BYTES_A_HASHED_VERTEX: usize = 32;
const BYTES_A_MIGRANT: usize = size_of::<Migrant>() + size_of::<i64>();

/// A vertex that has come to its new shard.
pub struct Migrant {
    pub key: i64,
    pub degree: u32,
    pub position: u32,
    pub hash_shard: u32,
    /// Its rank in its hash shard.
    pub rank: u32,
}

/// Where vertices have migrated to.
pub struct Migrated {
    pub numbering: Numbering,
    /// By local shard and rank, the locations of the vertices that hash to this node.
    pub locations: Vec<Vec<i64>>,
}

/// A placement that fits, and the vertices that are to move.
pub struct Migration<'a> {
    pub loader: &'a Loader,
    pub vertices: &'a Vertices,
    /// With the vertices that have no edge.
    pub placement: Placement,
    pub numbering: Numbering,
    pub string_ids: Option<&'a mut StringIds>,
}

impl<'a> Migration<'a> {
    /// Returns nothing, on all nodes, if the vertices would not fit.
    pub async fn plan(
        loader: &'a Loader,
        rounds: &mut Rounds,
        vertices: &'a Vertices,
        mut placement: Placement,
        string_ids: Option<&'a mut StringIds>,
    ) -> Result<Option<Self>> {
        let numbering = number_if_it_fits(loader, rounds, vertices, &mut placement).await?;
        Ok(numbering.map(|numbering| Self { loader, vertices, placement, numbering, string_ids }))
    }

    /// Moves all the vertices, and stores their ids.
    pub async fn carry_out(self, rounds: &mut Rounds) -> Result<Migrated> {
        let Self { loader, vertices, placement, numbering, mut string_ids } = self;
        if let Some(string_ids) = &mut string_ids {
            string_ids.migrate(loader, rounds, &vertices.keys(), &placement.shards).await?;
        }
        let migrants = send_vertices(loader, rounds, vertices, &placement, &numbering).await?;
        let hub_degree = placement.hub_degree;
        drop(placement);
        let arrange = |_, migrants: &mut Vec<Migrant>| {
            sort_into_index_order(migrants, hub_degree);
            Ok(())
        };
        let locations = loader.shards.local().iter().map(|&shard| vec![0; vertices.sizes[shard]]).collect();
        let blank = Migrated { numbering, locations };
        give_indices(loader, rounds, migrants, blank, string_ids.as_deref(), arrange).await
    }
}

/// Has `arrange` put each local shard's `migrants` in the order of their indices, and stores their ids. It adds their locations to
/// those that are known. One whose hash shard is [none](no_shard) is among those.
pub async fn give_indices(
    loader: &Loader,
    rounds: &mut Rounds,
    migrants: Vec<Mutex<Vec<Migrant>>>,
    Migrated { numbering, locations }: Migrated,
    string_ids: Option<&StringIds>,
    arrange: impl Fn(usize, &mut Vec<Migrant>) -> Result<()> + Sync,
) -> Result<Migrated> {
    let shards = &loader.shards;
    let send_locations = |local: usize, outbox: &Outbox| {
        let mut migrants = std::mem::take(&mut *migrants[local].lock());
        arrange(local, &mut migrants)?;
        let hash_shards = Vec::from_iter(migrants.iter().map(|migrant| migrant.hash_shard));
        let by_hash_shard = Buckets::new(shards.count() + 1, &hash_shards, 0u32..);
        let shard = loader.builders.local()[local];
        shards.scatter(outbox, &by_hash_shard, |frame, indices| {
            frame
                .numbers(indices.iter().map(|&index| migrants[index as usize].rank))
                .numbers(indices.iter().map(|&index| numbering.location(shard, index)))
        })?;
        let keys = Vec::from_iter(migrants.iter().map(|migrant| migrant.key));
        for (piece, bytes) in numbering::encode_ids(shard, &keys, string_ids)? {
            loader.output.push(ShardId(shard as u32), piece, bytes);
        }
        Ok(())
    };
    let locations = Vec::from_iter(locations.into_iter().map(Mutex::new));
    let receive_locations = |_, message: &mut FrameReader| {
        let mut locations = locations[shards.recipient(message)?].lock();
        for (rank, location) in message.numbers()?.into_iter().zip(message.numbers()?) {
            *locations.get_mut(rank as usize).ok_or_else(Error::malformed)? = location;
        }
        Ok(())
    };
    rounds.exchange(migrants.len(), (), send_locations, receive_locations).await?;
    Ok(Migrated { numbering, locations: locations.into_iter().map(Mutex::into_inner).collect() })
}

/// Stands for the shard of a vertex of which nothing need be sent.
pub fn no_shard(loader: &Loader) -> u32 {
    loader.shards.count() as u32
}

/// The numbering that `placement` leads to, if every shard can number and every node can hold the vertices that it
/// would have. A load that fits by hash must not fail for having been placed. It adds the vertices with no edge to `placement`.
async fn number_if_it_fits(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices,
    placement: &mut Placement,
) -> Result<Option<Numbering>> {
    for (local, &shard) in loader.shards.local().iter().enumerate() {
        placement.shards[local].resize(vertices.sizes[shard], shard as u32);
        placement.positions[local].resize(vertices.sizes[shard], u32::MAX);
    }
    let mut sizes = vec![0; loader.shards.count()];
    placement.shards.iter().flatten().for_each(|&shard| sizes[shard as usize] += 1);
    let Sums(sizes) = rounds.reduce(Sums(sizes)).await?;
    let sizes = Vec::from_iter(sizes.into_iter().map(|size| size as usize));
    let numbering = Numbering::new(&sizes);

    let hashed: usize = loader.shards.local().iter().map(|&shard| vertices.sizes[shard]).sum();
    let migrants: usize = loader.builders.local().iter().map(|&shard| sizes[shard]).sum();
    let is_too_full = BYTES_A_HASHED_VERTEX * hashed + BYTES_A_MIGRANT * migrants
        > loader.budget.of(Portion::Vertices)
        || sizes.iter().any(|&size| size > loader.max_shard_vertices);
    Ok((rounds.sum([is_too_full.into()]).await? == [0]).then_some(numbering))
}

/// Returns the vertices that came to each local shard, in no particular order.
pub async fn send_vertices(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices,
    placement: &Placement,
    numbering: &Numbering,
) -> Result<Vec<Mutex<Vec<Migrant>>>> {
    let shards = &loader.shards;
    let send = |local: usize, outbox: &Outbox| {
        let hashed = &vertices.local[local];
        let positions = &placement.positions[local];
        let by_new_shard = Buckets::new(shards.count() + 1, &placement.shards[local], 0u32..);
        loader.builders.scatter(outbox, &by_new_shard, |frame, ranks| {
            frame
                .value(shards.local()[local])
                .numbers(ranks.iter().copied())
                .numbers(ranks.iter().map(|&rank| hashed.keys[rank as usize]))
                .skewed(&Vec::from_iter(ranks.iter().map(|&rank| hashed.degrees[rank as usize])))
                .numbers(ranks.iter().map(|&rank| positions[rank as usize]))
        })
    };
    let room = |&shard: &usize| Mutex::new(Vec::with_capacity(numbering.size(shard)));
    let migrants = Vec::from_iter(loader.builders.local().iter().map(room));
    let receive = |_, message: &mut FrameReader| {
        let local = loader.builders.recipient(message)?;
        let hash_shard = shards.read_shard(message)? as u32;
        let ranks = message.numbers()?;
        let keys = message.numbers()?;
        let mut degrees = Vec::new();
        message.skewed(&mut degrees)?;
        let positions = message.numbers()?;
        if [keys.len(), degrees.len(), positions.len()] != [ranks.len(); 3] {
            return Err(Error::malformed());
        }
        migrants[local].lock().extend((0..keys.len()).map(|i| Migrant {
            key: keys[i],
            degree: degrees[i],
            position: positions[i] as u32,
            hash_shard,
            rank: ranks[i] as u32,
        }));
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    Ok(migrants)
}

/// Hubs come first, by falling degree. The rest follow by position, and then by degree within short runs.
fn sort_into_index_order(migrants: &mut [Migrant], hub_degree: Option<u32>) {
    let Some(hub_degree) = hub_degree else {
        // Sorting runs by degree night after night would carry busy vertices ever further from their neighbours.
        return migrants.sort_unstable_by_key(|migrant| (migrant.position, migrant.key));
    };
    migrants.sort_unstable_by_key(|migrant| {
        let degree_if_hub = if migrant.degree > hub_degree { migrant.degree } else { 0 };
        (Reverse(degree_if_hub), migrant.position, migrant.key)
    });
    for run in migrants.chunks_mut(DEGREE_SORTED_RUN) {
        run.sort_unstable_by_key(|migrant| (Reverse(migrant.degree), migrant.key));
    }
}

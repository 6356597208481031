//! Carries out a placement: vertices go from their hash shards to their new shards.
//!
//! A new shard fixes its vertices' indices as soon as they have all come, and tells their hash shards, which answer for
//! them to the nodes that have their edges and their rows.

use std::cmp::Reverse;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, Sums};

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
const BYTES_A_HASHED_VERTEX: usize = 28;
const BYTES_A_MIGRANT: usize = size_of::<Migrant>() + size_of::<i64>();

/// A vertex that has come to its new shard.
struct Migrant {
    key: i64,
    degree: u32,
    position: u32,
    hash_shard: u32,
    /// Its rank in its hash shard.
    rank: u32,
}

/// Where vertices have migrated to.
pub struct Migrated {
    pub numbering: Numbering,
    /// By local shard and rank, the locations of the vertices that hash to this node.
    pub locations: Vec<Vec<u32>>,
}

/// Moves the vertices as `placement` says, and stores their ids. Returns nothing, on all nodes, if they would not fit.
pub async fn migrate(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices,
    mut placement: Placement,
    mut string_ids: Option<&mut StringIds>,
) -> Result<Option<Migrated>> {
    let shards = &loader.shards;
    for (local, &shard) in shards.local().iter().enumerate() {
        placement.shards[local].resize(vertices.sizes[shard], shard as u32);
        placement.positions[local].resize(vertices.sizes[shard], u32::MAX);
    }
    let Some(numbering) = number_if_it_fits(loader, rounds, vertices, &placement).await? else {
        return Ok(None);
    };
    if let Some(string_ids) = &mut string_ids {
        let keys = Vec::from_iter(vertices.local.iter().map(|hashed| &hashed.keys[..]));
        string_ids.migrate(loader, rounds, &keys, &placement.shards).await?;
    }
    let migrants = send_vertices(loader, rounds, vertices, &placement, &numbering).await?;
    let hub_degree = placement.hub_degree;
    drop(placement);

    let string_ids = string_ids.as_deref();
    let send_locations = |local: usize, outbox: &Outbox| {
        let mut migrants = std::mem::take(&mut *migrants[local].lock());
        sort_into_index_order(&mut migrants, hub_degree);
        let hash_shards = Vec::from_iter(migrants.iter().map(|migrant| migrant.hash_shard));
        let by_hash_shard = Buckets::new(shards.count(), &hash_shards, 0u32..);
        let shard = shards.local()[local];
        shards.scatter(outbox, &by_hash_shard, |frame, indices| {
            frame
                .numbers(indices.iter().map(|&index| migrants[index as usize].rank))
                .numbers(indices.iter().map(|&index| numbering.location(shard, index)))
        })?;
        let keys = Vec::from_iter(migrants.iter().map(|migrant| migrant.key));
        numbering::store_ids(loader, local, &keys, string_ids)
    };
    let locations =
        Vec::from_iter(shards.local().iter().map(|&shard| Mutex::new(vec![0; vertices.sizes[shard]])));
    let receive_locations = |_, message: &mut FrameReader| {
        let mut locations = locations[shards.recipient(message)?].lock();
        for (rank, location) in message.numbers()?.into_iter().zip(message.numbers()?) {
            *locations.get_mut(rank as usize).ok_or_else(Error::malformed)? = location as u32;
        }
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send_locations, receive_locations).await?;
    Ok(Some(Migrated { numbering, locations: locations.into_iter().map(Mutex::into_inner).collect() }))
}

/// The numbering that `placement` leads to, if every shard can number and every node can hold the vertices that it
/// would have. A load that fits by hash must not fail for having been placed.
async fn number_if_it_fits(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices,
    placement: &Placement,
) -> Result<Option<Numbering>> {
    let mut sizes = vec![0; loader.shards.count()];
    placement.shards.iter().flatten().for_each(|&shard| sizes[shard as usize] += 1);
    let Sums(sizes) = rounds.reduce(Sums(sizes)).await?;
    let sizes = Vec::from_iter(sizes.into_iter().map(|size| size as usize));
    let numbering = Numbering::new(&sizes);

    let bytes =
        |&shard: &usize| BYTES_A_HASHED_VERTEX * vertices.sizes[shard] + BYTES_A_MIGRANT * sizes[shard];
    let is_too_full = loader.shards.local().iter().map(bytes).sum::<usize>()
        > loader.budget.of(Portion::Vertices)
        || sizes.iter().any(|&size| size > loader.max_shard_vertices)
        || numbering.vertices() > i64::from(u32::MAX);
    Ok((rounds.sum([is_too_full.into()]).await? == [0]).then_some(numbering))
}

/// Returns the vertices that came to each local shard, in no particular order.
async fn send_vertices(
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
        let by_new_shard = Buckets::new(shards.count(), &placement.shards[local], 0u32..);
        shards.scatter(outbox, &by_new_shard, |frame, ranks| {
            frame
                .value(shards.local()[local])
                .numbers(ranks.iter().copied())
                .numbers(ranks.iter().map(|&rank| hashed.keys[rank as usize]))
                .skewed(&Vec::from_iter(ranks.iter().map(|&rank| hashed.degrees[rank as usize])))
                .numbers(ranks.iter().map(|&rank| positions[rank as usize]))
        })
    };
    let room = |&shard: &usize| Mutex::new(Vec::with_capacity(numbering.size(shard)));
    let migrants = Vec::from_iter(shards.local().iter().map(room));
    let receive = |_, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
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

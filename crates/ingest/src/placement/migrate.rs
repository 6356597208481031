//! Carries out a placement: vertices go from their hash shards to their new shards, and later their edges follow.
//!
//! A new shard fixes its vertices' indices as soon as they have all come, and tells their hash shards. Edges can then
//! travel as two indices, and need no further translation.

use std::cmp::Reverse;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, Sums};

use super::Placement;
use super::directory::{Directory, location, shard_and_index};
use crate::budget::Portion;
use crate::edges::{Arrival, EdgeShuffler, EdgeStore, NearEnd};
use crate::ghosts::Ghosts;
use crate::key_table::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// Vertices with neighbouring positions are put in order of degree, this many at a time. A loop over a vertex's edges
/// is much faster when it runs as long as the last one did.
const DEGREE_SORTED_RUN: usize = 1 << 10;

/// A vertex that has come to its new shard.
struct Migrant {
    key: i64,
    degree: u32,
    position: u32,
    hash_shard: u32,
    /// Its ordinal in its hash shard.
    ordinal: u32,
}

/// Whether every shard can number, and every node can hold, the vertices that `placement` gives it beside its `hashed`
/// ones. A load that fits by hash must not fail for having been placed.
pub async fn fits(
    loader: &Loader,
    rounds: &mut Rounds,
    hashed: &Vertices<'_>,
    placement: &Placement,
) -> Result<bool> {
    let mut sizes = vec![0; loader.shards.count()];
    placement.shards.iter().flatten().for_each(|&shard| sizes[shard as usize] += 1);
    let Sums(sizes) = rounds.reduce(Sums(sizes)).await?;
    let sizes = Vec::from_iter(loader.shards.local().iter().map(|&shard| sizes[shard] as usize));
    let tables = sizes
        .iter()
        .enumerate()
        .map(|(local, &size)| hashed.table(local).memory() + KeyTable::most_memory(size));
    let is_too_full = tables.sum::<usize>() > loader.budget.of(Portion::Vertices)
        || sizes.iter().any(|&size| size > loader.max_shard_vertices);
    Ok(rounds.sum([is_too_full.into()]).await? == [0])
}

/// Moves the `hashed` vertices as `placement` says. Returns those that came to this node, and where its own went.
pub async fn vertices<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    hashed: Vertices<'a>,
    placement: Placement,
) -> Result<(Vertices<'a>, Directory<'a>)> {
    let migrants = send_vertices(loader, rounds, &hashed, &placement).await?;
    let hub_degree = placement.hub_degree;
    drop(placement);

    let shards = &loader.shards;
    let placed = Vertices::new(loader);
    let blank = |local| Mutex::new(vec![0; hashed.table(local).len()]);
    let locations = Vec::from_iter((0..loader.local_shards()).map(blank));
    let send_locations = |local: usize, outbox: &Outbox| {
        let mut migrants = std::mem::take(&mut *migrants[local].lock());
        sort_into_index_order(&mut migrants, hub_degree);
        // Numbering goes by falling count, so these counts keep this order, and put any vertex added later behind.
        let keys = Vec::from_iter(migrants.iter().map(|migrant| migrant.key));
        placed.add(local, &keys, |index, vertex| vertex.add(u32::MAX - index as u32))?;

        let hash_shards = Vec::from_iter(migrants.iter().map(|migrant| migrant.hash_shard));
        let by_hash_shard = Buckets::new(shards.count(), &hash_shards, 0u32..);
        let shard = shards.local()[local];
        shards.scatter(outbox, &by_hash_shard, |frame, indices| {
            frame
                .numbers(indices.iter().map(|&index| migrants[index as usize].ordinal))
                .numbers(indices.iter().map(|&index| location(shard, index)))
        })
    };
    let receive_locations = |_, message: &mut FrameReader| {
        let mut locations = locations[shards.recipient(message)?].lock();
        for (ordinal, location) in message.numbers()?.into_iter().zip(message.numbers()?) {
            *locations.get_mut(ordinal as usize).ok_or_else(Error::malformed)? = location;
        }
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send_locations, receive_locations).await?;

    let locations = locations.into_iter().map(Mutex::into_inner).collect();
    Ok((placed, Directory::new(loader, hashed, locations)))
}

/// Returns the vertices that came to each local shard, in no particular order.
async fn send_vertices(
    loader: &Loader,
    rounds: &mut Rounds,
    hashed: &Vertices<'_>,
    placement: &Placement,
) -> Result<Vec<Mutex<Vec<Migrant>>>> {
    let shards = &loader.shards;
    let send = |local: usize, outbox: &Outbox| {
        let (keys, degrees) = hashed.table(local).by_ordinal();
        let positions = &placement.positions[local];
        let by_new_shard = Buckets::new(shards.count(), &placement.shards[local], 0u32..);
        shards.scatter(outbox, &by_new_shard, |frame, ordinals| {
            frame
                .value(shards.local()[local])
                .numbers(ordinals.iter().copied())
                .numbers(ordinals.iter().map(|&ordinal| keys[ordinal as usize]))
                .numbers(ordinals.iter().map(|&ordinal| degrees[ordinal as usize]))
                .numbers(ordinals.iter().map(|&ordinal| positions[ordinal as usize]))
        })
    };
    let migrants: Vec<Mutex<Vec<Migrant>>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let hash_shard = shards.read_shard(message)? as u32;
        let ordinals = message.numbers()?;
        let keys = message.numbers()?;
        let degrees = message.numbers()?;
        let positions = message.numbers()?;
        if [keys.len(), degrees.len(), positions.len()] != [ordinals.len(); 3] {
            return Err(Error::malformed());
        }
        let mut migrants = migrants[local].lock();
        migrants.extend((0..keys.len()).map(|i| Migrant {
            key: keys[i],
            degree: degrees[i] as u32,
            position: positions[i] as u32,
            hash_shard,
            ordinal: ordinals[i] as u32,
        }));
        loader.check_shard_size(migrants.len())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    Ok(migrants)
}

/// Hubs come first, by falling degree. The rest follow by position, and then by degree within short runs.
fn sort_into_index_order(migrants: &mut [Migrant], hub_degree: u32) {
    migrants.sort_unstable_by_key(|migrant| {
        let degree_if_hub = if migrant.degree > hub_degree { migrant.degree } else { 0 };
        (Reverse(degree_if_hub), migrant.position, migrant.key)
    });
    for run in migrants.chunks_mut(DEGREE_SORTED_RUN) {
        run.sort_unstable_by_key(|migrant| (Reverse(migrant.degree), migrant.key));
    }
}

/// Shuffles the edges again, to the holders of the blocks that they now lie in. Both ends become indices.
pub async fn edges(
    loader: &Loader,
    rounds: &mut Rounds,
    hashed: EdgeStore,
    ghosts: Ghosts,
    directory: Directory<'_>,
) -> Result<EdgeStore> {
    let locations = ghosts.finish(loader, rounds, directory.into_locations()).await?;
    let shuffler = EdgeShuffler::new(loader, hashed.successor(), shard_and_index);
    let send = |turn, outbox: &Outbox| {
        let other = loader.shards.in_turn(turn);
        let far_locations = locations.take_far(other)?;
        let mut sources = Vec::new();
        let mut targets = Vec::new();
        for (local, near_locations) in locations.near.iter().enumerate() {
            hashed.take(local, other, |near_ends, far_ends| {
                // Looking the ends up in loops of their own lets their cache misses overlap.
                let start = sources.len();
                sources.extend(near_ends.iter().map(|end| near_locations[end.vertex()]));
                targets.extend(far_ends.iter().map(|&ghost| far_locations[ghost as usize]));
                orient(&mut sources[start..], &mut targets[start..], near_ends);
                if sources.len() >= shuffler.batch_size() {
                    shuffler.send(&sources, &targets, outbox)?;
                    sources.clear();
                    targets.clear();
                }
                Ok(())
            })?;
        }
        shuffler.send(&sources, &targets, outbox)
    };
    let receive = |_, message: &mut FrameReader| {
        shuffler.receive(message, |Arrival { is_target, near, far, .. }, kept| {
            let near_ends = near.iter().map(|&index| NearEnd::new(index as u32, is_target));
            kept.extend(near_ends.zip(far.iter().copied()));
            Ok(())
        })
    };
    rounds.exchange(loader.shards.count(), (), send, receive).await?;
    shuffler.finish()
}

/// Turns lists of near and far ends into lists of sources and targets.
fn orient(near: &mut [i64], far: &mut [i64], near_ends: &[NearEnd]) {
    for ((near, far), end) in near.iter_mut().zip(far).zip(near_ends) {
        // Both are always written, so that the compiler needs no branch, which it could not predict.
        (*near, *far) = if end.is_source() { (*near, *far) } else { (*far, *near) };
    }
}

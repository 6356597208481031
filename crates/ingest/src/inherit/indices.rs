//! Gives the vertices of a shard their indices, where some are pinned.
//!
//! A shard's indices have no gaps, so that no reader of vertices need know of segments. The vertices that are not pinned fill
//! those that are free. If the shard has shrunk, the pinned ones beyond its new end have to move into such too.
//!
//! The others are *settled*. Their shard has their ids and their hash shards know their indices, so neither is sent.

use futures::future::join_all;
use parking_lot::Mutex;
use phantom_bsp::Result;
use phantom_format::graph::Moves;

use super::unreadable;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::placement::Placement;
use crate::placement::migrate::{self, Migrant, Migrated, Migration, no_shard};
use crate::vertices::Vertices;

/// A position from here on is of a vertex that is not pinned. A lesser one is the index to which it is.
const FIRST_FREE: u32 = 1 << 31;
/// Only vertices with no edge come after this.
const LAST_FREE: u32 = u32::MAX - 1;

/// Leaves the linked `vertices` in their hash shards, with the busy ones first.
pub fn by_hash(loader: &Loader, vertices: &Vertices) -> Placement {
    let of_shard = |local: usize| {
        let shard = loader.shards.local()[local];
        let degrees = &vertices.local[local].degrees[..vertices.linked[shard]];
        (vec![shard as u32; degrees.len()], degrees.iter().map(|degree| degree.leading_zeros()).collect())
    };
    let (shards, positions) = loader.map_local(of_shard).into_iter().unzip();
    Placement { shards, positions, hub_degree: None }
}

/// Gives the vertices that are `pinned` their shards and indices, which are by local shard and rank, and marks the others as free.
pub fn note_pinned(
    placement: &mut Placement,
    pinned: impl Iterator<Item = impl Iterator<Item = Option<(u32, u32)>>>,
) {
    for ((shards, positions), pinned) in placement.shards.iter_mut().zip(&mut placement.positions).zip(pinned)
    {
        for ((shard, position), pinned) in shards.iter_mut().zip(positions).zip(pinned) {
            (*shard, *position) =
                pinned.unwrap_or((*shard, position.saturating_add(FIRST_FREE).min(LAST_FREE)));
        }
    }
}

#[derive(Default)]
pub struct Arranged {
    /// Of pinned vertices.
    pub moves: Moves,
    /// No vertex from this index on has an edge.
    pub linked: u64,
}

/// Carries out a `migration` in whose placement the pinned vertices are [noted](note_pinned). Those are the ones with `degrees`, which
/// are by local shard and old index. Also returns how each local shard was arranged.
pub async fn migrate(
    migration: Migration<'_>,
    rounds: &mut Rounds,
    degrees: &[Vec<u32>],
) -> Result<(Migrated, Vec<Arranged>)> {
    let Migration { loader, vertices, mut placement, numbering, mut string_ids } = migration;
    let settle = |(&shard, &index): (&u32, &u32)| match (index as usize) < numbering.size(shard as usize) {
        true => (no_shard(loader), numbering.location(shard as usize, index)),
        false => (shard, 0),
    };
    let of_shard = |local: usize| -> (Vec<_>, Vec<_>) {
        placement.shards[local].iter().zip(&placement.positions[local]).map(settle).unzip()
    };
    let (unsettled, locations): (Vec<_>, Vec<_>) = loader.map_local(of_shard).into_iter().unzip();
    match &mut string_ids {
        // Every string has a new key, which has to be sent.
        Some(string_ids) => string_ids.migrate(loader, rounds, &vertices.keys(), &unsettled).await?,
        None => placement.shards = unsettled,
    }
    let migrants = migrate::send_vertices(loader, rounds, vertices, &placement, &numbering).await?;
    drop(placement);

    let fetch = |&shard: &usize| loader.output.earlier_piece(shard, IdList::piece(loader));
    let stored =
        Vec::from_iter(join_all(loader.shards.local().iter().map(fetch)).await.into_iter().map(Mutex::new));
    let string_ids = string_ids.as_deref();
    let sizes = Vec::from_iter(loader.shards.local().iter().map(|&shard| numbering.size(shard)));
    let arranged: Vec<Mutex<Arranged>> = loader.for_each_local();
    let arrange = |local: usize, migrants: &mut Vec<Migrant>| {
        let ids = stored[local].lock().take().and_then(|bytes| IdList::decode(loader, &bytes));
        let ids = ids.ok_or_else(unreadable)?;
        let hash_shard = no_shard(loader);
        if let Some(string_ids) = string_ids {
            let mut keys = Vec::new();
            let mut indices = Vec::new();
            for settled in migrants.iter_mut().filter(|it| (it.position as usize) < sizes[local]) {
                settled.hash_shard = hash_shard;
                keys.push(settled.key);
                indices.push(settled.position as usize);
            }
            string_ids.add(loader.shards.local()[local], &keys, |place| ids.string(indices[place]))?;
        } else {
            let old = (0..).zip(&degrees[local]).zip(ids.hash_keys).take(sizes[local]);
            let migrant = |((position, &degree), key)| Migrant { key, degree, position, hash_shard, rank: 0 };
            migrants.extend(old.filter(|&((_, &degree), _)| degree > 0).map(migrant));
        }
        *arranged[local].lock() = arrange(migrants);
        Ok(())
    };
    let known = Migrated { numbering, locations };
    let migrated = migrate::give_indices(loader, rounds, migrants, known, string_ids, arrange).await?;
    Ok((migrated, arranged.into_iter().map(Mutex::into_inner).collect()))
}

/// Puts a shard's vertices in the order of their indices.
fn arrange(migrants: &mut Vec<Migrant>) -> Arranged {
    let size = migrants.len();
    let mut homeless = Vec::from_iter(migrants.extract_if(.., |migrant| migrant.position as usize >= size));
    // Free indices are given out in order, so vertices with near positions stay near each other. Pinned ones come late, since
    // they were at the end.
    let order = |it: &Migrant| if it.position < FIRST_FREE { LAST_FREE } else { it.position };
    homeless.sort_unstable_by_key(|migrant| (order(migrant), migrant.position, migrant.key));
    let mut is_taken = vec![false; size];
    migrants.iter().for_each(|migrant| is_taken[migrant.position as usize] = true);
    let mut moves = Vec::new();
    for (migrant, index) in homeless.into_iter().zip((0..size as u32).filter(|&it| !is_taken[it as usize])) {
        moves.extend((migrant.position < FIRST_FREE).then_some((migrant.position, index)));
        migrants.push(Migrant { position: index, ..migrant });
    }
    for index in 0..size {
        while let position = migrants[index].position as usize
            && position != index
        {
            assert_ne!(migrants[position].position as usize, position, "one vertex is pinned to an index");
            migrants.swap(index, position);
        }
    }
    let linked = migrants.iter().rposition(|migrant| migrant.degree > 0).map_or(0, |last| last as u64 + 1);
    Arranged { moves: Moves(moves), linked }
}

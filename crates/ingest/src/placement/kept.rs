//! Keeps the placement of an earlier snapshot, which is nothing but the ids of each of its shards, in order.
//!
//! Those ids are sent to their hash shards, where the vertices that still exist learn their old places. New vertices
//! [`vote`](super::vote). The same pass over the edges shows whether the placement is still about as good as when it was
//! searched for. Answers never depend on it, so whatever is missing or in doubt leads to a fresh search.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result};
use serde::{Deserialize, Serialize};
use tracing::debug;

use super::record::{OldPlace, Record, WHOLE, Weights};
use super::{HashedGraph, Placement, vote};
use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::vertices::VertexTables;

/// If more than one vertex in so many is new, too few have neighbours to go by.
const MOST_NEW_ONE_IN: u64 = 4;

/// Against the last search: the least that may be left of the edges within shards, and the most that those between shards
/// may have grown. `journal/kept-placement.md` has what each costs in message slots.
const LEAST_INSIDE: f64 = 0.9;
const MOST_CUT: f64 = 1.05;
/// So small a share of the edges may be cut besides, which matters only where next to none were.
const NEGLIGIBLE_CUT: f64 = 0.005;
/// The most that the heaviest node may have gained.
const MOST_GROWTH: f64 = 1.05;

const IDS_AT_ONCE: usize = 1 << 16;

/// An earlier snapshot with as many shards as the load has, and ids of the same kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Earlier {
    /// Of its placement.
    pub record: Record,
    /// About the most that the stored ids of one of its shards take.
    pub id_bytes: u64,
}

/// Why a load has not kept an earlier placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotKept {
    /// Its ids could not be fetched.
    #[error("its ids could not be read")]
    Unreadable,
    /// The load has too little memory.
    #[error("memory was too short to follow it")]
    NoRoom,
    /// Too many vertices are new.
    #[error("it lacks too many of these vertices")]
    Unlike,
    /// It cuts more edges than it did.
    #[error("its placement no longer keeps neighbours together")]
    Decayed,
    /// One node would have too much.
    #[error("its placement no longer shares the graph evenly")]
    Uneven,
}

/// By local shard and ordinal.
pub struct OldPlaces(Vec<Vec<OldPlace>>);

/// Finds where the vertices in `tables` were in the `earlier` snapshot. All nodes succeed, or none.
pub async fn recall(
    loader: &Loader,
    rounds: &mut Rounds,
    earlier: &Earlier,
    tables: &VertexTables<'_>,
) -> Result<Result<OldPlaces, NotKept>> {
    let shards = &loader.shards;
    // Each is held as it is stored, and a few also as they are decoded.
    let copies = loader.local_shards() + 2 * loader.workers.threads().min(loader.local_shards());
    let has_room =
        earlier.id_bytes as usize * copies <= loader.budget.of_all([Portion::Edges, Portion::Blocks]);
    if rounds.sum([(!has_room).into()]).await? != [0] {
        return Ok(Err(NotKept::NoRoom));
    }
    let fetches =
        shards.local().iter().map(|&shard| loader.output.earlier_piece(shard, IdList::piece(loader)));
    let stored = Vec::from_iter(futures::future::join_all(fetches).await.into_iter().map(Mutex::new));

    let is_unreadable = Mutex::new(false);
    let send = |local: usize, outbox: &Outbox| {
        let shard = shards.local()[local];
        let linked = earlier.record.linked[shard] as usize;
        let stored = stored[local].lock().take();
        let Some(ids) =
            stored.and_then(|bytes| IdList::decode(loader, &bytes)).filter(|ids| ids.len() >= linked)
        else {
            *is_unreadable.lock() = true;
            return Ok(());
        };
        for (keys, first) in ids.hash_keys[..linked].chunks(IDS_AT_ONCE).zip((0u32..).step_by(IDS_AT_ONCE)) {
            let hash_shards = Vec::from_iter(keys.iter().map(|&key| loader.hash_shard(key) as u32));
            shards.scatter(
                outbox,
                &Buckets::new(shards.count(), &hash_shards, first..),
                |frame, indices| {
                    let frame = frame.value(shard).numbers(indices.iter().copied());
                    ids.write(frame, indices.iter().map(|&index| index as usize))
                },
            )?;
        }
        Ok(())
    };
    let places = Vec::from_iter(tables.sizes().into_iter().map(|size| Mutex::new(vec![None; size])));
    let receive = |_, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let shard = shards.read_shard(message)? as u32;
        let indices = message.numbers()?;
        let ids = IdList::read(loader, message)?;
        if ids.len() != indices.len() {
            return Err(Error::malformed());
        }
        let mut places = places[local].lock();
        tables.find(local, &ids, |row, ordinal| {
            let has_turn = vote::has_turn(ids.hash_keys[row], earlier.record.age);
            places[ordinal as usize] = Some((shard, indices[row] as u32, has_turn));
        });
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    Ok(match rounds.sum([is_unreadable.into_inner().into()]).await? {
        [0] => Ok(OldPlaces(places.into_iter().map(Mutex::into_inner).collect())),
        _ => Err(NotKept::Unreadable),
    })
}

/// The earlier placement with the new vertices added, if it is still good. All nodes make the same choice.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    record: &Record,
    OldPlaces(by_ordinal): OldPlaces,
) -> Result<Result<Placement, NotKept>> {
    let vertices = &graph.vertices;
    let by_rank = |(local, by_ordinal): (usize, Vec<OldPlace>)| {
        let mut places = vec![None; by_ordinal.len()];
        for (&rank, place) in vertices.local[local].ranks.iter().zip(by_ordinal) {
            places[rank as usize] = place;
        }
        places.truncate(vertices.linked[loader.shards.local()[local]]);
        places
    };
    let places = loader.workers.map(by_ordinal.into_iter().enumerate(), by_rank);
    let [new] = rounds.sum([places.iter().flatten().filter(|place| place.is_none()).count() as u64]).await?;
    let linked = vertices.linked.iter().sum::<usize>() as u64;
    if linked == 0 || new * MOST_NEW_ONE_IN > linked {
        return Ok(Err(NotKept::Unlike));
    }

    let (placement, inside) = vote::place(loader, rounds, graph, record, &places).await?;
    let was_inside = f64::from(record.inside) / WHOLE;
    let shares = Weights::of(loader, rounds, vertices, &placement).await?.shares();
    let growth = heaviest_node(loader, &shares) / heaviest_node(loader, &record.weights);
    debug!(new, inside, was_inside, growth, "the earlier placement is judged");
    if inside < LEAST_INSIDE * was_inside || 1.0 - inside > MOST_CUT * (1.0 - was_inside) + NEGLIGIBLE_CUT {
        return Ok(Err(NotKept::Decayed));
    }
    Ok(if growth > MOST_GROWTH { Err(NotKept::Uneven) } else { Ok(placement) })
}

fn heaviest_node(loader: &Loader, shares: &[u32]) -> f64 {
    let mut by_rank = vec![0.0; loader.nodes];
    for (shard, &share) in shares.iter().enumerate() {
        by_rank[loader.shards.rank_of(shard)] += f64::from(share);
    }
    by_rank.into_iter().fold(1.0, f64::max)
}

//! The phases that give every vertex its final number, unless an earlier attempt has.

use phantom_bsp::{FrameReader, Outbox, Result};
use phantom_format::graph::{Piece, ShardId, hash_of_key};
use tracing::debug;

use crate::edges::Edges;
use crate::inherit::Inherited;
use crate::loader::{Loader, Rounds};
use crate::numbered::Directory;
use crate::numbering::{self, Numbering};
use crate::placement::backup::Backup;
use crate::placement::kept::{self, OldPlaces};
use crate::placement::migrate::{Migrated, Migration};
use crate::placement::record::Weights;
use crate::placement::{HashedGraph, Placement};
use crate::records::placement::{NotKept, NotPlaced, Record};
use crate::records::progress::Numbered;
use crate::source::Table;
use crate::string_ids::StringIds;
use crate::vertices::{HashShard, VertexTables};
use crate::{partition, registration, vertex_ids};

/// Numbers the vertices of the `edges` that have been read, of the vertex table and of the inherited segments, and stores their ids.
pub async fn number<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    edges: &mut Edges,
    backup: &mut Backup,
) -> Result<(Numbered, Directory, Option<Inherited<'a>>)> {
    let earlier = loader.earlier.as_deref();
    let tables = VertexTables::new(loader);
    let (requests, listed) =
        loader.reading(Table::Vertices, vertex_ids::read(loader, rounds, &tables)).await?;
    debug!("the ids of the vertex table are read");
    let ghosts = registration::register_sections(loader, rounds, edges, &tables).await?;
    debug!("their ends are registered");
    if !edges.are_worth_keeping_until_placed(loader) {
        edges.forget_ghosts(loader);
    }
    let mut inherited = None;
    if let Some(inheritance) = &loader.origins.inheritance {
        inherited = Some(Inherited::new(loader, rounds, inheritance, earlier, &tables).await?);
        debug!("the vertices of the inherited segments are known");
    }
    listed.check(loader, rounds, &tables, &edges.findings).await?;
    let recalled = match earlier.filter(|_| inherited.is_none()) {
        Some(earlier) => Some((&earlier.record, kept::recall(loader, rounds, earlier, None, &tables).await?)),
        None => None,
    };
    let (vertices, mut string_ids) = tables.rank(rounds).await?;
    let mut graph = HashedGraph { vertices, edges, ghosts };
    debug!("the vertices are ranked");

    let ids = string_ids.as_mut();
    let Placed { migrated, record, not_kept, not_placed } = match &mut inherited {
        Some(inherited) => {
            let (migrated, record) = inherited.migrate(rounds, &graph, ids).await?;
            Placed { migrated: Some(migrated), record, not_kept: None, not_placed: None }
        }
        None => place(loader, rounds, &graph, recalled, backup, ids).await?,
    };
    debug!(is_placed = record.is_some(), "the vertices have migrated");
    let was_hurried = match &loader.origins.inheritance {
        Some(inheritance) => inheritance.was_hurried,
        None => record.is_none() && rounds.sum([loader.output.has_little_work().into()]).await? != [0],
    };

    let has_migrated = migrated.is_some();
    let Migrated { numbering, locations } = match migrated {
        Some(migrated) => migrated,
        None => stay(loader, rounds, &mut graph, string_ids.as_ref()).await?,
    };
    let HashedGraph { vertices, ghosts, .. } = graph;
    if !edges.are_worth_keeping_until_placed(loader) {
        edges.forget_ghosts(loader);
    }
    let by_ordinal = |(hashed, locations): (HashShard, Vec<i64>)| {
        let digest = |(&key, &location): (&i64, &i64)| hash_of_key(hash_of_key(key) as i64 ^ location);
        let digest = hashed.keys.iter().zip(&locations).map(digest).fold(0, u64::wrapping_add);
        (hashed.by_ordinal(|rank| locations[rank]), digest)
    };
    let (locations, digests): (_, Vec<u64>) =
        loader.workers.map(vertices.local.into_iter().zip(locations), by_ordinal).into_iter().unzip();
    // Sums must not overflow, so the digest travels in halves.
    let digest = digests.into_iter().fold(0, u64::wrapping_add);
    let [rows, high, low] = rounds.sum([edges.rows(), digest >> 32, digest & u64::from(u32::MAX)]).await?;
    let numbered = Numbered {
        digest: (high << 32).wrapping_add(low).wrapping_add(rows),
        sizes: (0..loader.shards.count()).map(|shard| numbering.size(shard)).collect(),
        rows,
        has_migrated,
        record,
        not_kept,
        not_placed,
        was_hurried,
    };
    Ok((numbered, Directory { locations, ghosts, requests }, inherited))
}

/// Where the vertices have gone.
struct Placed {
    /// Absent if they stay in their hash shards, and have no indices yet.
    migrated: Option<Migrated>,
    record: Option<Record>,
    not_kept: Option<NotKept>,
    not_placed: Option<NotPlaced>,
}

/// Moves the vertices of a load that inherits no segment, to the places that were `recalled` if those are still good.
async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    recalled: Option<(&Record, Result<OldPlaces, NotKept>)>,
    backup: &mut Backup,
    string_ids: Option<&mut StringIds>,
) -> Result<Placed> {
    let mut placement = None;
    let mut kept_from = None;
    let mut not_kept = None;
    if let Some((record, places)) = recalled {
        let kept = match places.map(|places| places.by_rank(loader, &graph.vertices)) {
            Ok(places) => kept::place(loader, rounds, graph, record, &places, None).await?,
            Err(reason) => Err(reason),
        };
        kept_from = kept.is_ok().then_some(record);
        not_kept = kept.as_ref().err().copied();
        placement = kept.ok();
    }
    let placement = match placement {
        Some(placement) => placement,
        None => match search(loader, rounds, graph, backup).await? {
            Ok(placement) => placement,
            Err(reason) => {
                return Ok(Placed { migrated: None, record: None, not_kept, not_placed: Some(reason) });
            }
        },
    };
    let weights = Weights::of(loader, rounds, &graph.vertices, &placement).await?;
    let migrated = match Migration::plan(loader, rounds, &graph.vertices, placement, string_ids).await? {
        Some(migration) => Some(migration.carry_out(rounds).await?),
        None => None,
    };
    let record = kept_from.map_or_else(|| weights.searched(), |record| weights.kept(record));
    // Only a lack of room keeps vertices from migrating.
    let not_kept = not_kept.or(kept_from.filter(|_| migrated.is_none()).map(|_| NotKept::NoRoom));
    let not_placed = migrated.is_none().then_some(NotPlaced::NoRoom);
    Ok(Placed { record: migrated.is_some().then_some(record), migrated, not_kept, not_placed })
}

/// Searches for a placement, unless an earlier attempt has found one, and keeps it for the next attempt.
async fn search(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    backup: &mut Backup,
) -> Result<Result<Placement, NotPlaced>> {
    let placement = match backup.restore(loader, rounds, &graph.vertices).await? {
        Some(placement) => Ok(placement),
        None => partition::place(loader, rounds, graph).await?,
    };
    debug!(is_found = placement.is_ok(), "the search for a placement has ended");
    if let Ok(placement) = &placement {
        backup.save(loader, rounds, placement).await?;
    }
    Ok(placement)
}

/// Numbers vertices that stay in their hash shards, and stores their ids.
async fn stay(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &mut HashedGraph<'_>,
    string_ids: Option<&StringIds>,
) -> Result<Migrated> {
    loader.workers.map(&mut graph.vertices.local, HashShard::rank_by_degree);
    let send = |local: usize, outbox: &Outbox| {
        let shard = loader.shards.local()[local];
        let pieces = numbering::encode_ids(shard, &graph.vertices.local[local].keys, string_ids)?;
        pieces.into_iter().try_for_each(|(piece, bytes)| {
            loader.builders.send(outbox, shard, |frame| frame.value(piece.0).bytes(&bytes))
        })
    };
    let receive = |_, message: &mut FrameReader| {
        loader.output.push(ShardId(message.value()?), Piece(message.value()?), message.bytes()?.to_vec());
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    let numbering = Numbering::new(&graph.vertices.sizes);
    let locations = loader.workers.map(loader.shards.local(), |&shard| {
        (numbering.location(shard, 0)..).take(numbering.size(shard)).collect()
    });
    Ok(Migrated { numbering, locations })
}

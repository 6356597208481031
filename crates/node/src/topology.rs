//! Fetches the keys and the topology of the shards that a node is to lay out.
//!
//! Forming a group is bound by the network, and half of a group's topology repeats the other half: the block between two
//! shards is stored in both. So the node puts its shards in an order, and asks for each without the blocks that it shares
//! with earlier ones.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_format::graph::{Malformed, Piece, ShardId, Topology, block_ranges, decode_keys, omit_blocks};
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, Route, ShardSize, Snapshot};
use phantom_runtime::Workers;
use phantom_runtime::memory::{self, Precedence};
use phantom_runtime::progress::Queue;
use phantom_storage::BlobId;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::columns::{self, ShardColumns};
use crate::context::Context;
use crate::run::{FETCHED_AT_ONCE, Run};

/// How much longer than for any blob a shard's first source has, for each vertex, before another is asked as well.
const PATIENCE_A_VERTEX: Duration = Duration::from_micros(4);

/// How many excerpts a node cuts at once. Each holds its whole shard in memory meanwhile.
const CUT_AT_ONCE: usize = 4;

/// Asks for a stored topology without its blocks with these shards, which are in ascending order. The bulk of the
/// response is that excerpt.
#[derive(Serialize, Deserialize)]
struct Excerpt {
    blob: BlobId,
    omitted: Vec<u32>,
    /// If the snapshot has several segments, what it takes to merge them. A holder does that once for all groups.
    to_merge: Option<(Snapshot, Route)>,
}

impl Request for Excerpt {
    const NAME: &str = "node.excerpt";
    type Response = Result<(), String>;
}

/// Adds the handler through which other nodes fetch this one's shards.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let node = node.clone();
    let turns = Queue::new(CUT_AT_ONCE);
    server.handle(move |request: Excerpt, _| {
        let node = node.clone();
        let turns = turns.clone();
        async move {
            let in_turn = async {
                let _turn = turns.turn().await;
                cut(&node, request).await
            };
            match node.workers.watched(in_turn).await.unwrap_or_else(|stalled| Err(stalled.to_string())) {
                Ok(excerpt) => (Ok(()), vec![excerpt]),
                Err(reason) => (Err(reason), Vec::new()),
            }
        }
    })
}

async fn cut(node: &Arc<Context>, Excerpt { blob, omitted, to_merge }: Excerpt) -> Result<Bytes, String> {
    let omit = move |stored: &[u8]| omit_blocks(stored, |other| omitted.binary_search(&other.0).is_ok());
    if let Some((snapshot, route)) = to_merge {
        let holder = node.clone();
        let merge = async move {
            let shard = ShardColumns { node: &holder, snapshot: &snapshot, route: &route, sharing: true };
            let merged = shard.piece(Piece::TOPOLOGY).await?;
            Ok::<_, Fault>(memory::with_room(merged.len(), || omit(&merged))?.into())
        };
        // If there is no room here, the caller merges them itself.
        let excerpt = node.workers.drive_in_spare_memory(Precedence::ForClient, merge).await;
        return excerpt.map_err(|error| error.to_string())?.map_err(|fault| fault.to_string());
    }
    // The shard and its excerpt are held at once. If they do not fit, the caller fetches the whole, which can go in slices.
    let size = node.store.size(blob).await.map_err(|error| error.to_string())?;
    if 2 * size > Shares::of(node.config.memory).slack / 2 {
        let check = move || memory::check(2 * size as usize);
        node.store
            .reading(check)
            .await
            .map_err(|error| error.to_string())?
            .map_err(|error| error.to_string())?;
    }
    let (stored, room) = node.store.get_to_send(blob).await.map_err(|error| error.to_string())?;
    let cut = move || omit(&stored);
    let excerpt = node.store.reading(cut).await.map_err(|error| error.to_string())?;
    Ok(room.fill(excerpt.map_err(|error| error.to_string())?.into()))
}

/// A topology as it arrived.
enum Fetched {
    Whole(Bytes),
    /// Without its blocks with the shards that come before it.
    Excerpt(Bytes),
}

/// A shard as it arrived.
pub struct Arrival {
    shard: ShardId,
    keys: Bytes,
    topology: Fetched,
}

/// Passes each routed shard to `deliver` after those whose blocks it lacks, and returns how many bytes came from other nodes.
pub async fn fetch(
    run: &Run,
    snapshot: &Snapshot,
    routes: &[Route],
    deliver: impl Fn(Arrival),
) -> Result<u64, Fault> {
    let routes: Vec<_> =
        run.fetch_order(routes.len()).into_iter().map(|position| &routes[position]).collect();
    let routes = &routes;
    let fetch_one = |turn: usize| async move {
        let keys = Snapshot::blob(snapshot.id, routes[turn].shard, Piece::KEYS);
        let keys = async { Ok(run.node.replicas.fetch(keys, &routes[turn].sources).await?) };
        let topology = fetch_topology(&run.node, snapshot, routes[turn], &routes[..turn]);
        Ok::<_, Fault>((turn, futures::try_join!(keys, topology)?))
    };
    let mut arrivals = pin!(stream::iter(0..routes.len()).map(fetch_one).buffer_unordered(FETCHED_AT_ONCE));
    let mut early = BTreeMap::new();
    let mut next_turn = 0;
    let mut fetched_bytes = 0;
    while let Some((turn, (keys, topology))) = arrivals.try_next().await? {
        if !is_local(&run.node, routes[turn]) {
            let (Fetched::Whole(bytes) | Fetched::Excerpt(bytes)) = &topology;
            fetched_bytes += (keys.len() + bytes.len()) as u64;
        }
        early.insert(turn, (keys, topology));
        while let Some((keys, topology)) = early.remove(&next_turn) {
            deliver(Arrival { shard: ShardId(routes[next_turn].shard), keys, topology });
            next_turn += 1;
        }
    }
    Ok(fetched_bytes)
}

fn is_local(node: &Context, route: &Route) -> bool {
    route.sources.contains(&node.config.address)
}

/// Asks a shard's first source for an excerpt. If that fails or is slow, any source may supply the whole instead.
async fn fetch_topology(
    node: &Context,
    snapshot: &Snapshot,
    route: &Route,
    earlier: &[&Route],
) -> Result<Fetched, Fault> {
    let whole = async |route: &Route| {
        ShardColumns { node, snapshot, route, sharing: true }.piece(Piece::TOPOLOGY).await.map(Fetched::Whole)
    };
    let Some((first, others)) = route.sources.split_first().filter(|_| !is_local(node, route)) else {
        return whole(route).await;
    };
    let blob = Snapshot::blob(snapshot.id, route.shard, Piece::TOPOLOGY);
    let to_merge = columns::is_merged(snapshot, Piece::TOPOLOGY).then(|| (snapshot.clone(), route.clone()));
    let mut omitted: Vec<_> = earlier.iter().map(|route| route.shard).collect();
    omitted.sort_unstable();
    let pace = node.replicas.pace();
    let asked_at = Instant::now();
    let mut excerpt = pin!(async {
        let (outcome, mut bulk) =
            node.client.call_bulk(first, &Excerpt { blob, omitted, to_merge }, &[]).await.ok()?;
        pace.note_answer(asked_at);
        outcome.ok().and(bulk.pop()).map(Fetched::Excerpt)
    });
    let first_last = Route { sources: [others, std::slice::from_ref(first)].concat(), ..route.clone() };
    let whole = whole(&first_last);

    let ShardSize(vertices, _) = snapshot.shards[route.shard as usize];
    let late = async {
        while let Some(left) =
            (pace.hedge_delay() + PATIENCE_A_VERTEX * vertices).checked_sub(asked_at.elapsed())
            && !left.is_zero()
        {
            sleep(left).await;
        }
    };
    tokio::select! {
        biased;
        excerpt = &mut excerpt => match excerpt {
            Some(excerpt) => Ok(excerpt),
            None => whole.await,
        },
        () = late => tokio::select! {
            biased;
            Some(excerpt) = excerpt => Ok(excerpt),
            whole = whole => whole,
        },
    }
}

/// For each shard that has yet to arrive, its blocks with those that have.
pub struct SharedBlocks(BTreeMap<ShardId, BTreeMap<ShardId, Bytes>>);

impl SharedBlocks {
    pub fn among(routes: &[Route]) -> Self {
        Self(routes.iter().map(|route| (ShardId(route.shard), BTreeMap::new())).collect())
    }

    /// Decodes the next shards, and keeps the blocks that they share with later ones.
    pub fn decode(
        &mut self,
        arrivals: Vec<Arrival>,
        workers: &Workers,
    ) -> Result<Vec<(Vec<i64>, Topology)>, Malformed> {
        let mut to_copy = Vec::new();
        let mut shards = Vec::new();
        for Arrival { shard, keys, topology } in arrivals {
            let known = self.0.remove(&shard).expect("a shard is routed once");
            let (bytes, omitted) = match topology {
                Fetched::Whole(bytes) => (bytes, BTreeMap::new()),
                Fetched::Excerpt(bytes) => (bytes, known),
            };
            for (other, range) in block_ranges(&bytes, |other| omitted.contains_key(&other))? {
                if let Some(blocks) = self.0.get_mut(&other) {
                    blocks.insert(shard, bytes.slice(range));
                }
            }
            to_copy.push(shard);
            shards.push((keys, bytes, omitted));
        }
        // A slice would keep its whole shard in memory until the last one has arrived.
        workers.map(self.0.values_mut(), |blocks| {
            for shard in &to_copy {
                blocks.entry(*shard).and_modify(|block| *block = Bytes::copy_from_slice(block));
            }
        });
        let decoded = workers.map(shards, |(keys, bytes, mut omitted)| {
            Ok((decode_keys(&keys)?, Topology::decode_excerpt(bytes, |other| omitted.remove(&other))?))
        });
        decoded.into_iter().collect()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use phantom_protocol::RunId;
    use phantom_storage::MemoryDisk;
    use phantom_transport::{Network, Secret};

    use super::*;
    use crate::Config;

    /// A memory limit is the process's, so the test runs itself again, alone, with this variable set.
    const ALONE: &str = "PHANTOM_TEST_ALONE";

    #[tokio::test]
    async fn a_shard_that_does_not_fit_twice_is_not_read_to_be_cut() {
        const SIZE: usize = 96 << 20;
        const LIMIT: u64 = 256 << 20;
        if std::env::var_os(ALONE).is_none() {
            let mut again = Command::new(std::env::current_exe().unwrap());
            let run = again.arg("a_shard_that_does_not_fit_twice").env(ALONE, "1").output().unwrap();
            let said = String::from_utf8_lossy(&run.stdout);
            return assert!(run.status.success() && said.contains(" 1 passed"), "{said}");
        }

        let config = Config { memory: Some(LIMIT), ..Config::for_tests() };
        let network = Network::tcp(Secret::new(b"a secret for these tests"));
        let disk = Arc::new(MemoryDisk::default());
        let node = Arc::new(Context::open(config, network, disk, Workers::inline()).await.unwrap());
        let blob = Snapshot::blob(RunId(1), 0, Piece::TOPOLOGY);
        node.store.write(0, vec![(blob, vec![0xff; SIZE].into())]).await.unwrap();
        node.store.sync(0, vec![blob]).await.unwrap();
        let refusal =
            async || cut(&node, Excerpt { blob, omitted: Vec::new(), to_merge: None }).await.err().unwrap();

        // While there is room it is read, and found not to be a topology.
        assert!(!refusal().await.contains("MiB of memory"));
        memory::set_limit(LIMIT);
        assert!(refusal().await.contains("MiB of memory"));
    }
}

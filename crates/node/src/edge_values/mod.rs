//! Reads the stored rows for the jobs of a pass, and gives each job a value for each edge that touches this node.
//!
//! A block's rows are stored once, with its holder. The members of the pass go through their own chunks in *waves*. A chunk
//! is decoded once for all jobs, and each job's rows are folded to one value an edge there. The values of a block whose other
//! shard is on a peer go to that peer too. So they cross the network once, before the first superstep, unless it has `copies` of the rows.
//!
//! `chunks` lists and reads what is stored, `ends` finds `src` and `dst` for the jobs that name them, `wave` folds and sends, `scan` takes all the
//! waves, and `failures` says why a job has no values. The rows of self-`loops` give none. If few edges pass, `thinning` has the others left out.
//!
//! Several jobs' weights would take a word each for every edge. So they have a scan each, and keep only what they do not have in common.

pub mod chunks;
mod copies;
mod ends;
mod failures;
mod loops;
mod scan;
mod thinning;
mod wave;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_algorithms::Thinning;
use phantom_bsp::{Greatest, Rounds};
use phantom_filter::RowQuery;
use phantom_format::graph::{Malformed, Piece, Topology};
use phantom_format::jobs::Wanted;
use phantom_layout::{Beside, CommonWeights, EdgeOrder, EdgeValues, KeptEdges};
use phantom_protocol::Fault;

use self::copies::Copies;
use self::scan::Scan;
pub use self::wave::EdgeRequest;
use self::wave::Sink;
use crate::cache::Key;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// The fewest chunks that a node reads between two barriers.
const CHUNKS_A_WAVE: usize = 16;

/// What some requests are given.
#[derive(Default)]
pub struct Valued {
    /// For each, its values or the reason why its job fails, which is the same on every node.
    pub outcomes: Vec<Result<Arc<EdgeValues>, String>>,
    /// If the members have chosen thinning, the only edges that the values are numbered by.
    pub kept: Option<KeptEdges>,
}

impl RowReader<'_> {
    pub fn chunks_a_wave(&self) -> usize {
        CHUNKS_A_WAVE.max(4 * self.node.workers.threads())
    }

    /// Numbers the edges of this node's shards. Call it from a driver.
    pub async fn edge_order(&self) -> Result<Arc<EdgeOrder>, Fault> {
        self.order(Key::EdgeOrder(self.layout_digest()), Topology::decode).await
    }

    /// The same with the self-loops, which have stored rows but are in no layout.
    pub async fn row_order(&self) -> Result<Arc<EdgeOrder>, Fault> {
        let order = self.edge_order().await?;
        if order.topologies().iter().all(|it| it.omitted_loops().is_empty()) {
            return Ok(order);
        }
        drop(order);
        self.order(Key::RowOrder(self.layout_digest()), Topology::decode_with_loops).await
    }

    async fn order(
        &self,
        key: Key,
        decode: fn(Bytes) -> Result<Topology, Malformed>,
    ) -> Result<Arc<EdgeOrder>, Fault> {
        if let Some(order) = self.node.cache.get(self.graph.snapshot.id, key.clone()).filter(|_| self.sharing)
        {
            return Ok(order);
        }
        let read = async |route| self.columns(route).piece(Piece::TOPOLOGY).await;
        let stored = try_join_all(self.routes.iter().map(read)).await?;
        let workers = &self.node.workers;
        let topologies = workers.map(stored, decode).into_iter().collect::<Result<_, _>>()?;
        let order = EdgeOrder::new(&self.graph.layout.numbering, topologies, workers).ok_or_else(|| {
            Fault::NoRoom(
                "a job that reads edge columns needs fewer than 2^32 edges on each node; add nodes".into(),
            )
        })?;
        let order = Arc::new(order);
        if self.sharing {
            self.node.cache.share(self.graph.snapshot.id, key, order.clone(), order.size());
        }
        Ok(order)
    }

    /// A way to find the edge that each entry of the layout is, which does so only when it is first called, from a driver.
    pub fn edge_numbers(&self, order: Arc<EdgeOrder>) -> Arc<dyn Fn() -> Arc<Beside<u32>> + Send + Sync> {
        let key = Key::EdgeNumbers(self.layout_digest());
        let snapshot = self.graph.snapshot.id;
        let layout = self.graph.layout.clone();
        let node = self.node.clone();
        let sharing = self.sharing;
        let numbers = LazyLock::new(move || {
            node.cache.get(snapshot, key.clone()).filter(|_| sharing).unwrap_or_else(|| {
                let numbers = Arc::new(layout.edge_numbers(&order, &node.workers));
                if sharing {
                    node.cache.share(snapshot, key, numbers.clone(), numbers.size());
                }
                numbers
            })
        });
        Arc::new(move || Arc::clone(&numbers))
    }

    /// Gives each request its values, which equal queries share. Every member must call it, from a driver.
    pub async fn edge_values(
        &self,
        rounds: &mut Rounds<()>,
        order: &EdgeOrder,
        requests: &[EdgeRequest],
        thinning: Thinning,
    ) -> Result<Valued, Fault> {
        if requests.is_empty() {
            return Ok(Valued::default());
        }
        let workers = &self.node.workers;
        let fields = self.graph.snapshot.row_fields();
        let mut bound = BTreeMap::new();
        for EdgeRequest { query, .. } in requests {
            bound.entry(query).or_insert_with(|| RowQuery::bind(query, &fields));
        }
        let queries =
            Vec::from_iter(bound.iter().filter_map(|(&query, bound)| Some((query, bound.as_ref().ok()?))));
        let chunks = chunks::list(self, order).await?;
        let thins = thinning::agree(self, rounds, thinning, &queries, &chunks).await?;
        let has_words = requests.iter().any(|request| request.query.wanted != Wanted::Presence);
        let may_copy = self.sharing && has_words && self.graph.peers.members.len() > 1;
        let wide_queries = if thins { 0 } else { queries.len() };
        let copies =
            if may_copy { Copies::agree(self, rounds, wide_queries).await? } else { Copies::default() };
        let own_waves = Greatest(chunks.len().div_ceil(self.chunks_a_wave()) as u64);
        let Greatest(waves) = rounds.reduce(own_waves).await.map_err(fault_of)?;
        let mut scan =
            Scan { reader: self, order, requests, chunks, copies, waves, failures: BTreeMap::new() };

        let mut kept = None;
        let mut values = Vec::new();
        if thins {
            let pieces = Vec::from_iter(queries.iter().map(|_| Mutex::default()));
            scan.run(rounds, &queries, pieces.iter().map(Sink::Pieces).collect()).await?;
            let pieces = Vec::from_iter(pieces.into_iter().map(Mutex::into_inner));
            let kept = kept.insert(KeptEdges::of(pieces.iter().map(Vec::as_slice), order.edges(), workers));
            for (&(query, bound), pieces) in queries.iter().zip(pieces) {
                values.push(EdgeValues::among(kept, query.wanted.clone(), bound.kind(), pieces, workers));
            }
        } else if queries.len() > 1 && queries.iter().all(|(query, _)| matches!(query.wanted, Wanted::Sum(_)))
        {
            let mut common = CommonWeights::new(order.edges(), workers);
            for query in queries.chunks(1) {
                scan.fill(rounds, query).await?.into_iter().for_each(|values| common.add(values, workers));
            }
            values.extend(common.finish());
        } else {
            values = scan.fill(rounds, &queries).await?;
        }
        let reasons = failures::agree(self, rounds, scan.failures).await?;
        let shared = BTreeMap::from_iter(
            queries.iter().map(|&(query, _)| query).zip(values.into_iter().map(Arc::new)),
        );
        let outcome = |(number, EdgeRequest { query, .. }): (usize, &EdgeRequest)| match reasons
            .get(&number)
            .or(bound[query].as_ref().err())
        {
            Some(reason) => Err(reason.clone()),
            None => Ok(shared[query].clone()),
        };
        Ok(Valued { outcomes: requests.iter().enumerate().map(outcome).collect(), kept })
    }

    /// Tells this layout from any other of its snapshot.
    pub fn layout_digest(&self) -> [u8; 32] {
        let peers = &self.graph.peers;
        let mut hasher = blake3::Hasher::new();
        hasher.update(bytemuck::cast_slice(&[peers.rank, peers.members.len()]));
        hasher.update(bytemuck::cast_slice(&peers.ranks)).finalize().into()
    }
}

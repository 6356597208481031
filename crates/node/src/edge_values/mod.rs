//! Reads the stored rows for the jobs of a pass, and gives each job a value for each edge that touches this node.
//!
//! A block's rows are stored once, with its holder. The members of the pass go through their own chunks in *waves*. A chunk
//! is decoded once for all jobs, and each job's rows are folded to one value an edge there. The values of a block whose other
//! shard is on a peer go to that peer too. So they cross the network once, before the first superstep.
//!
//! `chunks` lists and reads what is stored, `ends` finds `src` and `dst` for the jobs that name them, `wave` folds and sends, and
//! `failures` says why a job has no values.

pub mod chunks;
mod ends;
mod failures;
mod wave;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use futures::future::try_join_all;
use phantom_bsp::{Greatest, Rounds};
use phantom_filter::RowQuery;
use phantom_format::graph::{Piece, Topology};
use phantom_layout::{Beside, EdgeOrder, EdgeValues};
use phantom_protocol::Fault;

use self::ends::Ends;
pub use self::wave::EdgeRequest;
use self::wave::{Asked, Waves};
use crate::cache::Key;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// The fewest chunks that a node reads between two barriers.
const CHUNKS_A_WAVE: usize = 16;

impl RowReader<'_> {
    pub fn chunks_a_wave(&self) -> usize {
        CHUNKS_A_WAVE.max(4 * self.node.workers.threads())
    }

    /// Numbers the edges of this node's shards. Call it from a driver.
    pub async fn edge_order(&self) -> Result<Arc<EdgeOrder>, Fault> {
        let key = Key::EdgeOrder(self.layout_digest());
        if let Some(order) = self.node.cache.get(self.graph.snapshot.id, key.clone()).filter(|_| self.sharing)
        {
            return Ok(order);
        }
        let read = async |route| self.columns(route).piece(Piece::TOPOLOGY).await;
        let stored = try_join_all(self.routes.iter().map(read)).await?;
        let workers = &self.node.workers;
        let topologies = workers.map(stored, Topology::decode).into_iter().collect::<Result<_, _>>()?;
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

    /// Gives each request its values, or the reason why its job fails, which is the same on every node. Equal queries share their
    /// values. Every member must call it, from a driver.
    pub async fn edge_values(
        &self,
        rounds: &mut Rounds<()>,
        order: &EdgeOrder,
        requests: &[EdgeRequest],
    ) -> Result<Vec<Result<Arc<EdgeValues>, String>>, Fault> {
        let workers = &self.node.workers;
        let fields = self.graph.snapshot.row_fields();
        let mut distinct = BTreeMap::new();
        for EdgeRequest { query, .. } in requests {
            distinct.entry(query).or_insert_with(|| {
                let bound = RowQuery::bind(query, &fields)?;
                let values = EdgeValues::new(query.wanted.clone(), bound.kind(), order.edges(), workers);
                Ok::<_, String>((bound, values))
            });
        }
        let asked = distinct.iter_mut().filter_map(|(&query, bound)| {
            let (bound, values) = bound.as_mut().ok()?;
            Some(Asked { query, bound, filling: values.filling() })
        });
        let waves = Waves::new(self, order, requests, asked.collect());
        let chunks = chunks::list(self, order).await?;
        let ends = Ends::if_named(self, order, &waves.columns()).await?;
        let at_once = self.chunks_a_wave();
        let own_waves = Greatest(chunks.len().div_ceil(at_once) as u64);
        for wave in 0..rounds.reduce(own_waves).await.map_err(fault_of)?.0 {
            let chunks = Vec::from_iter(chunks.chunks(at_once).nth(wave as usize).unwrap_or_default());
            let mut stored = chunks::read(self, &chunks, &waves.columns()).await?;
            if let Some(ends) = &ends {
                ends.add_to(rounds, &mut stored).await?;
            }
            waves.run(rounds, &stored).await?;
        }

        let reasons = failures::agree(self, rounds, waves.finish()).await?;
        let shared =
            distinct.into_iter().map(|(query, made)| (query, made.map(|(_, values)| Arc::new(values))));
        let shared = BTreeMap::from_iter(shared);
        let outcome = |(number, request): (usize, &EdgeRequest)| match reasons.get(&number) {
            Some(reason) => Err(reason.clone()),
            None => shared[&request.query].clone(),
        };
        Ok(requests.iter().enumerate().map(outcome).collect())
    }

    /// Tells this layout from any other of its snapshot.
    pub fn layout_digest(&self) -> [u8; 32] {
        let peers = &self.graph.peers;
        let mut hasher = blake3::Hasher::new();
        hasher.update(bytemuck::cast_slice(&[peers.rank, peers.members.len()]));
        hasher.update(bytemuck::cast_slice(&peers.ranks)).finalize().into()
    }
}

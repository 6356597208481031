//! This node's parts of layouts. They outlive epochs and sessions.
//!
//! A part follows from its snapshot and its seat alone. So when another member or the leader is lost, it is *kept*, and is not built
//! if the same seat is ordered again. The leader has promised kept parts no memory, so they are dropped when the node loads, builds
//! something else, or is short of memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_protocol::{Build, RunId, Seat};

use crate::local_graph::LocalGraph;

/// Where a load or a build leaves its graph. Stopping the run drops the cell, and with it the graph, even one that
/// is put there a moment later.
pub type GraphCell = Arc<Mutex<Option<Arc<LocalGraph>>>>;

/// By the run that built each.
#[derive(Default)]
pub struct Layouts {
    promised: Mutex<BTreeMap<RunId, GraphCell>>,
    kept: Mutex<BTreeMap<RunId, Arc<LocalGraph>>>,
}

impl Layouts {
    /// Makes a place for the part that a run is about to build.
    pub fn open(&self, run: RunId) -> GraphCell {
        self.promised.lock().entry(run).or_default().clone()
    }

    pub fn get(&self, run: RunId) -> Option<Arc<LocalGraph>> {
        self.promised.lock().get(&run)?.lock().clone()
    }

    pub fn remove(&self, run: RunId) -> Option<Arc<LocalGraph>> {
        self.promised.lock().remove(&run)?.lock().take()
    }

    pub fn keep(&self, run: RunId) {
        if let Some(graph) = self.remove(run) {
            self.keep_graph(run, graph);
        }
    }

    pub fn keep_graph(&self, run: RunId, graph: Arc<LocalGraph>) {
        self.kept.lock().insert(run, graph);
    }

    pub fn keep_all(&self) {
        self.promised_runs().into_iter().for_each(|run| self.keep(run));
    }

    /// Takes out a kept part that an order asks for.
    pub fn take_kept(&self, order: &Build) -> Option<Arc<LocalGraph>> {
        self.kept.lock().extract_if(.., |_, graph| graph.satisfies(order)).last().map(|(_, graph)| graph)
    }

    pub fn drop_kept(&self) {
        self.kept.lock().clear();
    }

    pub fn drop_kept_of(&self, snapshot: RunId) {
        self.kept.lock().retain(|_, graph| graph.snapshot.id != snapshot);
    }

    /// What another leader is told. It may be greeted before the session with the last one has ended.
    pub fn seats(&self) -> Vec<Seat> {
        let kept = self.kept.lock().clone();
        let promised = self.promised_runs().into_iter().filter_map(|run| Some((run, self.get(run)?)));
        let seat = |(layout, graph): (RunId, Arc<LocalGraph>)| Seat {
            layout,
            snapshot: graph.snapshot.id,
            ranks: graph.peers.ranks.clone(),
            rank: graph.peers.rank,
        };
        promised.chain(kept).map(seat).collect()
    }

    fn promised_runs(&self) -> Vec<RunId> {
        self.promised.lock().keys().copied().collect()
    }
}

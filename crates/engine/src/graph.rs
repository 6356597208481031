//! The graph as a vertex program sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;

use parking_lot::Mutex;
use phantom_format::columns::Bitmap;
use phantom_layout::{Address, Layout};
use phantom_runtime::{Pages, Workers};
use phantom_transport::Broken;

use crate::bits::Bits;
use crate::cells::Cells;
use crate::checkpoint::Checkpoints;
use crate::confinement::Confinement;
use crate::pass::{Copies, Pass};
use crate::plan::Plan;
use crate::relays::Relays;
use crate::report::PassReport;
use crate::scatter::Stripes;
use crate::state::{Boxes, Field, Layers, Stack, VertexSet, Wave};
use crate::superstep::{Channel, WORTH_FORKING};
use crate::update::{Greatest, Sums, Update};
use crate::vertex::Vertex;

/// This node's part of a pass. Every node must make the same calls in the same order.
pub struct Graph {
    pub(crate) layout: Arc<Layout>,
    pub(crate) workers: Workers,
    pub(crate) copies: Copies,
    pub(crate) channel: Channel,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) plan: Plan,
    pub(crate) stripes: Stripes,
    pub(crate) confinement: Confinement,
    pub(crate) combines: bool,
    pub(crate) relays: Option<Arc<Relays>>,
    vertices: VertexSet,
}

/// Owners that one thread takes at a time: a whole word of a bit set's summary. Where there are enough it takes eight
/// times that, so that threads do not fight over the summary's cache lines.
const CHUNK: usize = 64 * 64;

impl Graph {
    /// Joins a pass.
    pub fn new(pass: Pass) -> Self {
        Self {
            vertices: select(&pass.layout, &pass.workers, None),
            plan: Plan::new(&pass.layout, pass.workers.threads()),
            stripes: Stripes::new(pass.workers.threads()),
            channel: Channel::new(pass.exchange, pass.workers.clone()),
            checkpoints: Checkpoints::new(pass.keeper, pass.cadence, pass.resume),
            layout: pass.layout,
            workers: pass.workers,
            copies: pass.copies,
            confinement: Confinement::default(),
            combines: false,
            relays: None,
        }
    }

    /// Leaves the pass, and tells what it cost this node.
    pub fn finish(self) -> PassReport {
        self.channel.finish()
    }

    /// Every vertex of the snapshot. The set must not be changed.
    pub fn vertices(&self) -> VertexSet {
        self.vertices.clone()
    }

    /// The vertices chosen by one bitmap for each owned shard. The set must not be changed.
    pub fn selection(&self, chosen: &[Bitmap]) -> VertexSet {
        select(&self.layout, &self.workers, Some(chosen))
    }

    /// A new field, all zero.
    pub fn field<T: Pod + Send>(&mut self) -> Field<T> {
        Field(self.checkpoints.track(Cells::new(Pages::resident(
            self.owners(),
            self.owners(),
            &self.workers,
        ))))
    }

    /// A new set, empty.
    pub fn set(&mut self) -> VertexSet {
        VertexSet(self.checkpoints.track(Bits::new(self.owners())))
    }

    /// A new set, with the members of another.
    pub fn copy(&mut self, set: &VertexSet) -> VertexSet {
        let copy = self.set();
        if !self.checkpoints.replaying() {
            copy.0.copy(&set.0, 0..self.owners());
        }
        copy
    }

    /// A new stack, empty.
    pub fn stack<T: Pod + Send>(&mut self) -> Stack<T> {
        Stack(self.checkpoints.track(Layers(Mutex::default())))
    }

    /// A new wave, in which nothing has been sent.
    pub fn wave<U: Update>(&mut self) -> Wave<U> {
        Wave(self.checkpoints.track(Boxes::new(&self.layout, &self.workers)))
    }

    /// Puts a set on top of the stack, with its members' values in `field`, and empties the set.
    pub fn push<T: Pod>(&mut self, stack: &Stack<T>, set: &VertexSet, field: &Field<T>) {
        let mut layer = Vec::with_capacity(set.0.count(0..self.owners()));
        // SAFETY: the graph is borrowed exclusively, so no other vertex is lent.
        let lend = |owner| unsafe { Vertex::lend(&self.layout, owner) };
        set.0.for_each(0..self.owners(), |owner| layer.push((owner as u32, field.get(lend(owner)))));
        stack.0.0.lock().push(layer);
        set.0.clear_from(0);
    }

    /// The inverse of [`push`](Self::push). An empty stack gives an empty set.
    pub fn pop<T: Pod>(&mut self, stack: &Stack<T>, set: &VertexSet, field: &Field<T>) {
        set.0.clear_from(0);
        for (owner, value) in stack.0.0.lock().pop().unwrap_or_default() {
            // SAFETY: as in `push`.
            let v = unsafe { Vertex::lend(&self.layout, owner as usize) };
            set.insert(v);
            field.set(v, value);
        }
    }

    /// Calls `visit` on one vertex.
    pub fn at(&mut self, address: Address, visit: impl FnOnce(Vertex)) {
        let (rank, owner) = self.layout.numbering.locate(address);
        if rank == self.layout.numbering.rank() && !self.checkpoints.replaying() {
            // SAFETY: the graph is borrowed exclusively, so no other vertex is lent.
            visit(unsafe { Vertex::lend(&self.layout, owner) });
        }
    }

    /// Calls `visit` on each member of a set, in parallel.
    pub fn vertex_map(&mut self, set: &VertexSet, visit: impl Fn(Vertex) + Sync) {
        self.fold(set, || (), |(), v| visit(v));
    }

    /// Calls `visit` on each member of a set, in parallel, and merges what it returns across the cluster.
    pub async fn reduce<U: Update>(
        &mut self,
        set: &VertexSet,
        visit: impl Fn(Vertex) -> U + Sync,
    ) -> Result<U, Broken> {
        if let Some(total) = self.checkpoints.recall() {
            return Ok(total);
        }
        let parts = self.fold(set, || U::NOTHING, |total, v| *total = total.merge(visit(v)));
        let total = self.channel.reduce(&[parts.into_iter().fold(U::NOTHING, U::merge)]).await?;
        Ok(self.checkpoints.record(total[0]))
    }

    /// Finds vertices that at most one node has found each, as a shard's position and an index in it. Gives
    /// each one's address, and whether it is in `set`.
    pub async fn locate(
        &mut self,
        found: &[(Option<(usize, u32)>, &VertexSet)],
    ) -> Result<Vec<Option<(Address, bool)>>, Broken> {
        // The answers never change, so they are asked for again on resuming rather than kept in checkpoints.
        let numbering = &self.layout.numbering;
        let here = found.iter().map(|&(place, set)| {
            let owner = place.map(|(position, index)| numbering.master(position, index as usize));
            Greatest(owner.map_or(0, |o| (numbering.address(o).0 + 1) << 1 | u64::from(set.0.contains(o))))
        });
        let mut located = Vec::new();
        for chunk in here.collect::<Vec<_>>().chunks(4096) {
            let codes = self.channel.reduce(chunk).await?.into_iter();
            located.extend(
                codes.map(|Greatest(code)| (code != 0).then(|| (Address((code >> 1) - 1), code & 1 == 1))),
            );
        }
        Ok(located)
    }

    pub(crate) fn owners(&self) -> usize {
        self.layout.numbering.masters()
    }

    /// Visits a set's members in parallel, and returns each thread's accumulator.
    pub(crate) fn fold<A: Send>(
        &mut self,
        set: &VertexSet,
        start: impl Fn() -> A + Sync,
        visit: impl Fn(&mut A, Vertex) + Sync,
    ) -> Vec<A> {
        if self.checkpoints.replaying() {
            return Vec::new();
        }
        let (layout, owners) = (&*self.layout, self.owners());
        let mut seen = 0;
        let few = set.0.words(0..owners).all(|(_, bits)| {
            seen += bits.count_ones() as usize;
            seen < WORTH_FORKING
        });
        let chunk = if few {
            owners.max(1)
        } else {
            CHUNK * (owners / CHUNK / 4 / self.workers.threads()).clamp(1, 8)
        };
        let (next, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
        self.workers.fork(owners.div_ceil(chunk), || {
            let mut result = start();
            while let first = next.fetch_add(chunk, Relaxed)
                && first < owners
            {
                // SAFETY: each chunk goes to one thread, and the graph is borrowed exclusively.
                let lend = |owner| unsafe { Vertex::lend(layout, owner) };
                set.0.for_each(first..owners.min(first + chunk), |owner| visit(&mut result, lend(owner)));
            }
            results.lock().push(result);
        });
        results.into_inner()
    }

    /// Begins a superstep at which the pass may save or resume. Gives its old result if it is only replayed.
    pub(crate) async fn begin(&mut self) -> Option<u64> {
        let saved =
            self.checkpoints.boundary(self.channel.report.supersteps, &self.layout, &self.workers).await;
        self.channel.report.checkpoints += u64::from(saved);
        let recalled = self.checkpoints.recall();
        self.channel.report.supersteps += u64::from(recalled.is_some());
        recalled
    }

    /// This node's share of a superstep's tally.
    pub(crate) fn tally(&mut self, senders: usize) -> [Tally; 1] {
        [Sums([senders as u64, u64::from(!self.checkpoints.ready(self.channel.report.state_bytes))])]
    }

    /// Ends a superstep that was not replayed.
    pub(crate) fn end(&mut self, Sums([senders, unready]): Tally) -> u64 {
        self.checkpoints.agreed = unready == 0;
        self.channel.end_superstep();
        let report = &mut self.channel.report;
        // Measuring walks a stack's layers, which would make a deep search quadratic.
        if report.supersteps < 64 || report.supersteps.is_multiple_of(64) {
            let state_bytes = self.checkpoints.state_bytes() + self.confinement.size() as u64;
            report.state_bytes = report.state_bytes.max(state_bytes);
        }
        self.checkpoints.progress(report.supersteps);
        self.checkpoints.record(senders)
    }
}

/// What a superstep's barrier adds up: the vertices that sent, and the nodes that do not want a checkpoint yet.
pub(crate) type Tally = Sums<u64, 2>;

/// Deals the shards' bitmaps into one set of owners. With no bitmaps, every vertex is chosen.
fn select(layout: &Layout, workers: &Workers, chosen: Option<&[Bitmap]>) -> VertexSet {
    let (numbering, set) = (&layout.numbering, Bits::new(layout.numbering.masters()));
    workers.map(numbering.sizes().enumerate(), |(position, size)| {
        for index in (0..size).step_by(64) {
            let present = !u64::MAX.unbounded_shl((size - index).min(64) as u32);
            let bits = chosen.map_or(present, |chosen| chosen[position].words()[index / 64]);
            set.merge_word(numbering.master(position, index) / 64, bits);
        }
    });
    VertexSet(Arc::new(set))
}

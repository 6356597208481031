//! A superstep in which vertices pass on messages that cannot merge, any number each and to any address.
//!
//! A [`Relayed`] program takes several *hops*. In each, some vertices fill a [`Courier`], and what they send becomes [`Piles`] at the
//! vertices that it reaches. Piles last only for the superstep, so no checkpoint holds them. A program that may send more than
//! fits works in batches, and is told when one must be smaller.

mod courier;
mod piles;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;
use phantom_format::pass::Copies;
use phantom_layout::Address;

pub use self::courier::Courier;
use self::courier::Hop;
pub use self::piles::Piles;
use self::piles::buckets_for;
use crate::bits::ones;
use crate::channel::{Channel, Silence};
use crate::direction::Direction;
use crate::edge::{Edge, EdgeInput};
use crate::edge_values::Timeline;
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;
use crate::merge::{Max, Merge, Sum};
use crate::shard::Shard;
use crate::state::Vertices;
use crate::vertex::{Context, Vertex};

/// The room for messages, and what is added to that if memory is spare.
const ROOM: Cost = Cost { edge_end_bytes: 4, node_bytes: 4 << 20, ..Cost::NOTHING };
const MORE_ROOM: Cost = Cost { edge_end_bytes: 16, ..Cost::NOTHING };

/// What is done in a [relay](Graph::relay) superstep. Every node must make the same `async` calls.
pub trait Relayed: Sync {
    /// What it tells the program. It must be the same on every node.
    type Outcome: Merge;

    /// Takes as many hops as it likes.
    fn run(&self, relay: &mut Relay) -> impl Future<Output = Result<Self::Outcome>> + Send;
}

/// A [`Relayed`] program's threads, and its connection to the other nodes.
pub struct Relay<'a> {
    channel: &'a mut Channel,
    context: &'a Context,
    edges: Option<EdgeInput>,
    /// The bytes of the piles here.
    held: AtomicUsize,
    /// The most that has been held or, in one hop, sent.
    peak: usize,
    room: usize,
    is_bounded: bool,
}

impl Graph {
    /// Runs a superstep of many hops.
    pub async fn relay<P: Relayed>(&mut self, program: &P) -> Result<P::Outcome> {
        let _charge = self.meter.charge(ROOM);
        // It leaves half of what is spare to timelines.
        self.meter.note(Needs { optional: MORE_ROOM * 2, ..Needs::default() });
        if let Some(outcome) = self.engine.begin().await? {
            return Ok(outcome);
        }
        let context = self.engine.context.clone();
        let [room, more] = [ROOM, MORE_ROOM].map(|cost| cost.on(&self.budget.census, Copies::Stored));
        let room = room + more.min(self.spare_bytes() / 2);
        let mut relay = Relay {
            edges: self.edge_input(),
            channel: &mut self.engine.channel,
            context: &context,
            held: AtomicUsize::new(0),
            peak: 0,
            // The rest is for lists that are partly filled, or being sorted.
            room: room as usize / 2,
            is_bounded: false,
        };
        let outcome = program.run(&mut relay).await?;
        let tally = self.engine.tally(Sum(0u32));
        let total = self.engine.channel.exchange(&Silence, &[tally]).await?;
        Ok(self.engine.end(total[0].with(outcome)))
    }
}

impl Relay<'_> {
    /// From now on, drops the messages that do not fit. The program must then not act on a hop's piles before it knows that
    /// the [`load`](Self::load) is at most 1.
    pub fn keep_within_room(&mut self) {
        self.is_bounded = true;
    }

    /// The largest share of its room that any node has needed so far. It may differ from one layout to another.
    pub async fn load(&mut self) -> Result<f64> {
        let Max(peak) = self.merge(Max(self.peak as u64)).await?;
        Ok(peak as f64 / self.room as f64)
    }

    /// Merges a value of each node.
    pub async fn merge<M: Merge>(&mut self, value: M) -> Result<M> {
        Ok(self.channel.reduce(&[value]).await?[0])
    }

    /// Takes a hop in which the members of a set send.
    pub async fn send_from<T: Pod + Send + Sync>(
        &mut self,
        set: &Vertices,
        send: impl Fn(Vertex, &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        let context = self.context;
        let buckets = buckets_for(context);
        let of_bucket = |bucket: usize, courier: &mut Courier<T>| {
            for first in (64 * bucket..context.masters()).step_by(64 * buckets) {
                // SAFETY: the engine is borrowed, and each bucket's vertices go to one thread.
                ones(first, set.bits.word(first))
                    .for_each(|it| send(unsafe { Vertex::lend(context, it) }, courier));
            }
        };
        self.hop(buckets, of_bucket).await
    }

    /// Takes a hop in which each vertex that has a pile sends.
    pub async fn pass_on<S: Pod + Sync, T: Pod + Send + Sync>(
        &mut self,
        piles: &Piles<S>,
        send: impl Fn(Vertex, &[S], &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        self.pass_on_along(None, piles, send).await
    }

    /// The same for vertices that will read their rows in a timeline, which are loaded ahead.
    pub async fn pass_on_along<S: Pod + Sync, T: Pod + Send + Sync>(
        &mut self,
        timeline: Option<&Timeline>,
        piles: &Piles<S>,
        send: impl Fn(Vertex, &[S], &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        const AHEAD: usize = 6;
        let context = self.context;
        let of_bucket = |bucket: usize, courier: &mut Courier<T>| {
            let mut later = piles.in_bucket(context, bucket).skip(AHEAD);
            for (master, pile) in piles.in_bucket(context, bucket) {
                if let Some((timeline, (later, _))) = timeline.and_then(|it| Some((it, later.next()?))) {
                    timeline.prefetch(context, later);
                }
                // SAFETY: the engine is borrowed, and each bucket's vertices go to one thread.
                send(unsafe { Vertex::lend(context, master) }, pile, courier);
            }
        };
        self.hop(if piles.is_empty() { 0 } else { buckets_for(context) }, of_bucket).await
    }

    /// Takes a hop in which each member of a set is shown each of its edges that has a passing row, with the address of the other
    /// end. That may be outside the job's graph. It reads all the node's edges.
    pub async fn send_along<T: Pod + Send + Sync>(
        &mut self,
        direction: Direction,
        set: &Vertices,
        send: impl Fn(Vertex, Edge, Address, &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        let context = self.context;
        let EdgeInput { values, order, .. } = self.edges.clone().ok_or_else(crate::edge::not_asked_for)?;
        let has_side = [0, 1].map(|side| direction.flows().iter().any(|flow| flow.side == side));
        let of_shard = |local_shard: usize, courier: &mut Courier<T>| {
            let master = |index| context.layout.numbering.master(local_shard, index);
            let shard = Shard {
                context,
                position: local_shard,
                len: context.layout.numbering.shard_size(local_shard),
            };
            let members = shard.bitmap(&set.bits);
            let is_wanted = |index: usize, side: usize, number| {
                has_side[side] & values.has(number) & (members[index / 64] >> (index % 64) & 1 == 1)
            };
            order.for_wanted_ends(local_shard, is_wanted, |index, _, far, number| {
                // SAFETY: the engine is borrowed, and each shard's vertices go to one thread.
                let v = unsafe { Vertex::lend(context, master(index)) };
                send(v, Edge { values: &values, number }, far, courier);
            });
        };
        self.hop(order.topologies().len(), of_shard).await
    }

    /// Lets each vertex rearrange its pile, and say how many messages at its start to keep.
    pub fn sift<T: Pod + Send + Sync>(
        &mut self,
        piles: &mut Piles<T>,
        sift: impl Fn(Vertex, &mut [T]) -> usize + Sync,
    ) {
        let context = self.context;
        // SAFETY: the engine is borrowed, and each bucket's vertices go to one thread.
        let freed = piles.sift(context, |master, pile| sift(unsafe { Vertex::lend(context, master) }, pile));
        *self.held.get_mut() -= freed * courier::bytes_of::<T>();
    }

    /// Shows each vertex its pile.
    pub fn for_each<T: Pod + Sync>(&mut self, piles: &Piles<T>, visit: impl Fn(Vertex, &[T]) + Sync) {
        self.merge_piles(piles, visit);
    }

    /// Merges what `visit` makes of each vertex's pile, across the cluster.
    pub async fn reduce<T: Pod + Sync, M: Merge>(
        &mut self,
        piles: &Piles<T>,
        visit: impl Fn(Vertex, &[T]) -> M + Sync,
    ) -> Result<M> {
        let here = self.merge_piles(piles, visit);
        self.merge(here).await
    }

    fn merge_piles<T: Pod + Sync, M: Merge>(
        &mut self,
        piles: &Piles<T>,
        visit: impl Fn(Vertex, &[T]) -> M + Sync,
    ) -> M {
        let context = self.context;
        let buckets = if piles.is_empty() { 0 } else { buckets_for(context) };
        let of_buckets = context.workers.map(0..buckets, |bucket| {
            // SAFETY: the engine is borrowed, and each bucket's vertices go to one thread.
            let visit = |(master, pile)| visit(unsafe { Vertex::lend(context, master) }, pile);
            piles.in_bucket(context, bucket).map(visit).fold(M::NOTHING, M::merge)
        });
        of_buckets.into_iter().fold(M::NOTHING, M::merge)
    }

    async fn hop<T: Pod + Send + Sync>(
        &mut self,
        tasks: usize,
        task: impl Fn(usize, &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        let most = if self.is_bounded { self.room } else { usize::MAX };
        let hop = Hop::new(self.context, tasks, &task, &self.held, most);
        self.channel.exchange::<Sum<u32>>(&hop, &[]).await?;
        let (sent, arrived) = hop.finish();
        self.peak = self.peak.max(sent).max(self.held.load(Relaxed));
        Ok(Piles::sort(self.context, arrived))
    }
}

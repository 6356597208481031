//! How a node learns values of the far ends of its edges: a ghost exchange, as in distributed partitioners.
//!
//! A node [registers](register) each distinct far end with that vertex's hash shard, once. From then on the far end is
//! a *ghost*, named by its place in that registration. Any number of [updates](Ghosts::update) can follow, and each
//! sends only values, in the order in which the ghosts were registered.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{Error, Frame, FrameReader, Outbox, Reduce, Result, SpillBuffer};

use crate::budget::Portion;
use crate::edges::EdgeStore;
use crate::key_table::{KeyTable, KeyTablePool};
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// When edges are stored again, short frames of them are joined up to this many.
const EDGES_A_FRAME: usize = 2 << 10;

/// Short lists of values for one node are joined into messages of up to this many bytes.
const BYTES_A_MESSAGE: usize = 16 << 10;

/// Both sides of a node's ghost exchange.
pub struct Ghosts {
    /// By hash shard, how many of its vertices are ghosts on this node.
    pub counts: Vec<usize>,
    /// By node and local shard, the ordinals of the vertices that are ghosts on that node.
    registered: SpillBuffer,
    /// Whether each registration is freed as soon as it has been served.
    is_last_update: bool,
}

/// Registers the far ends of `keyed_edges`, and returns the same edges with ghosts' numbers in place of keys.
///
/// Hash shards add those vertices to `vertices`, whose counts then are whole degrees.
pub async fn register(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices<'_>,
    keyed_edges: EdgeStore,
) -> Result<(EdgeStore, Ghosts)> {
    let shards = &loader.shards;
    let edges = keyed_edges.successor();
    let registered = loader.budget.spill_buffer(Portion::Small);
    let counts = Vec::from_iter((0..shards.count()).map(|_| AtomicUsize::new(0)));
    let tables = KeyTablePool::default();

    let send = |turn, outbox: &Outbox| {
        let other = shards.in_turn(turn);
        let (keys, degrees) = tables.with_table(|ghosts| {
            number_ghosts(loader, other, ghosts, &keyed_edges, &edges).map(|()| ghosts.by_ordinal())
        })?;
        counts[other].store(keys.len(), Relaxed);
        if keys.is_empty() {
            return Ok(());
        }
        shards.send(outbox, other, |frame| frame.numbers(keys.into_iter()).value(degrees))
    };
    let receive = |from: usize, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let keys = message.numbers()?;
        let degrees: Vec<u32> = message.value()?;
        if keys.len() != degrees.len() {
            return Err(Error::malformed());
        }
        let mut ordinals = Vec::with_capacity(keys.len());
        vertices.add(local, &keys, |ghost, vertex| {
            vertex.add(degrees[ghost]);
            ordinals.push(vertex.ordinal());
        })?;
        registered.put(list(loader, from, local), &Frame::default().numbers(ordinals.into_iter()))
    };
    rounds.exchange(shards.count(), (), send, receive).await?;

    let counts = counts.into_iter().map(AtomicUsize::into_inner).collect();
    Ok((edges, Ghosts { counts, registered, is_last_update: false }))
}

/// The name in [`Ghosts::registered`] of what one node registered with one local shard.
fn list(loader: &Loader, node: usize, local: usize) -> u64 {
    (node * loader.local_shards() + local) as u64
}

/// Moves the edges whose far ends are in `other` from `keyed_edges` to `edges`. Each far end is added to `ghosts` and
/// counted there, and its ordinal takes the place of its key.
fn number_ghosts(
    loader: &Loader,
    other: usize,
    ghosts: &mut KeyTable,
    keyed_edges: &EdgeStore,
    edges: &EdgeStore,
) -> Result<()> {
    let mut numbered = Vec::new();
    for local in 0..loader.local_shards() {
        keyed_edges.take(local, other, |near, far| {
            ghosts.add(far, |edge, ghost| {
                ghost.add(1);
                numbered.push((near[edge], ghost.ordinal().into()));
            });
            loader.check_shard_size(ghosts.len())?;
            if numbered.len() >= EDGES_A_FRAME {
                edges.put(local, other, &numbered)?;
                numbered.clear();
            }
            Ok(())
        })?;
        edges.put(local, other, &numbered)?;
        numbered.clear();
    }
    Ok(())
}

impl Ghosts {
    /// Registers ghosts whose ordinals this node knows already. `ordinals` lists those in one shard.
    pub async fn of_ordinals<I: ExactSizeIterator<Item = u32> + Clone>(
        loader: &Loader,
        rounds: &mut Rounds,
        ordinals: impl Fn(usize) -> I + Sync,
    ) -> Result<Self> {
        let shards = &loader.shards;
        let counts = Vec::from_iter((0..shards.count()).map(|shard| ordinals(shard).len()));
        let registered = loader.budget.spill_buffer(Portion::Small);
        let send = |turn, outbox: &Outbox| {
            let shard = shards.in_turn(turn);
            if counts[shard] == 0 {
                Ok(())
            } else {
                shards.send(outbox, shard, |frame| frame.numbers(ordinals(shard)))
            }
        };
        let receive = |from: usize, message: &mut FrameReader| {
            registered.put(list(loader, from, shards.recipient(message)?), message.skip_numbers()?)
        };
        rounds.exchange(shards.count(), (), send, receive).await?;
        Ok(Self { counts, registered, is_last_update: false })
    }

    /// Sends every node the values of its ghosts, in one round whose barrier reduces `contribution`.
    ///
    /// `values` is by local shard and ordinal. `receive` is called once for each hash shard that has ghosts here, and
    /// must read one list of numbers: their values.
    pub async fn update<V: Copy + Into<i64> + Sync, T: Reduce>(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        values: &[Vec<V>],
        contribution: T,
        receive: impl Fn(usize, &mut FrameReader) -> Result<()> + Sync,
    ) -> Result<T> {
        // One task for each node would be too few for the threads of a small cluster, so each serves only some shards.
        let tasks_a_node = (4 * loader.workers.threads()).div_ceil(loader.nodes);
        let send = |task: usize, outbox: &Outbox| {
            let node = (task + loader.rank) % loader.nodes;
            let local_shards = (task / loader.nodes..loader.local_shards()).step_by(tasks_a_node);
            self.serve(loader, node, local_shards, values, outbox)
        };
        let receive = |_, message: &mut FrameReader| {
            while !message.is_empty() {
                receive(loader.shards.read_shard(message)?, message)?;
            }
            Ok(())
        };
        rounds.exchange(loader.nodes * tasks_a_node, contribution, send, receive).await
    }

    /// Sends one node the values of its ghosts in some local shards.
    fn serve<V: Copy + Into<i64>>(
        &self,
        loader: &Loader,
        node: usize,
        local_shards: impl Iterator<Item = usize>,
        values: &[Vec<V>],
        outbox: &Outbox,
    ) -> Result<()> {
        let mut message = Frame::default();
        let mut ordinals = Vec::new();
        let mut wanted = Vec::new();
        for local in local_shards {
            let values = &values[local][..];
            self.registered.read(list(loader, node, local), |registration| {
                let ordinals = registration.numbers_in(&mut ordinals)?;
                wanted.clear();
                wanted.extend(ordinals.iter().map(|&ordinal| values[ordinal as usize]));
                let shard = loader.shards.local()[local];
                message = std::mem::take(&mut message).value(shard).numbers(wanted.iter().copied());
                Ok(())
            })?;
            if self.is_last_update {
                self.registered.remove(list(loader, node, local));
            }
            if message.len() >= BYTES_A_MESSAGE {
                outbox.send(node, &message)?;
                message.clear();
            }
        }
        if message.is_empty() { Ok(()) } else { outbox.send(node, &message) }
    }

    /// The last [`fetch`](Self::fetch), which frees the registrations as it goes.
    pub async fn finish<V: Copy + Into<i64> + Sync>(
        mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        values: Vec<Vec<V>>,
    ) -> Result<EndValues<V>> {
        self.is_last_update = true;
        self.fetch(loader, rounds, values).await
    }

    /// An update whose values wait in a spill buffer until the edges that need them are read.
    pub async fn fetch<V: Copy + Into<i64> + Sync>(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        values: Vec<Vec<V>>,
    ) -> Result<EndValues<V>> {
        let far = loader.budget.spill_buffer(Portion::Small);
        let receive =
            |shard: usize, message: &mut FrameReader| far.put(shard as u64, message.skip_numbers()?);
        self.update(loader, rounds, &values, (), receive).await?;
        Ok(EndValues { near: values, far, ghost_counts: self.counts.clone() })
    }
}

/// One value for each end of this node's edges.
pub struct EndValues<V> {
    /// By local shard and ordinal.
    pub near: Vec<Vec<V>>,
    /// By hash shard.
    far: SpillBuffer,
    ghost_counts: Vec<usize>,
}

impl<V: TryFrom<i64>> EndValues<V> {
    /// The values of the ghosts from one hash shard, by their numbers.
    pub fn read_far(&self, shard: usize) -> Result<Vec<V>> {
        let mut values = Vec::with_capacity(self.ghost_counts[shard]);
        self.far.read(shard as u64, |frame| {
            values.extend(frame.numbers()?.into_iter().filter_map(|value| V::try_from(value).ok()));
            Ok(())
        })?;
        if values.len() == self.ghost_counts[shard] { Ok(values) } else { Err(Error::malformed()) }
    }

    /// As [`read_far`](Self::read_far), and frees them.
    pub fn take_far(&self, shard: usize) -> Result<Vec<V>> {
        let values = self.read_far(shard);
        self.far.remove(shard as u64);
        values
    }
}

//! What a pass sees of the mesh: an [`Exchange`], and the batches that it receives.
//!
//! This is a thin handle on a channel, whose protocol does the work.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use phantom_runtime::progress::{self, Awaited};
use serde::{Deserialize, Serialize};

use super::channel::Channel;
use super::protocol::{Delivery, Protocol};
use crate::Address;

/// The most bytes that one batch may have.
pub const MAX_BATCH: usize = 256 << 10;

/// Merges the barrier's value of some ranks into that of the ranks just below them. It must be associative, and
/// it must be quick, because it runs on the thread that serves sockets.
pub type Merge = fn(&mut Vec<u8>, &[u8]);

/// The exchange cannot go on. It is never repaired: the pass starts again from a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broken {
    /// The member that another lost touch with. It is `None` if nobody is to blame, as when the epoch has ended.
    pub peer: Option<Address>,
    /// What happened.
    pub reason: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.peer {
            Some(peer) => write!(f, "lost the node at {peer}: {}", self.reason),
            None => f.write_str(&self.reason),
        }
    }
}

impl std::error::Error for Broken {}

/// What an exchange has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExchangeStats {
    /// Everything this node put on the wire for it: batches, relayed batches, framing, barriers and credits.
    pub bytes_sent: u64,
    /// The most that the node's pool held, for all exchanges together, since it was last idle.
    pub peak_buffer_bytes: u64,
    /// The rank that the latest barrier waited for.
    pub last_to_arrive: usize,
}

/// One member's end of a series of supersteps. Clones are the same end.
///
/// In each superstep a member [sends](Self::send) batches, [arrives](Self::arrive), and
/// [receives](Self::try_receive) until it may [depart](Self::try_depart). It must also receive whenever it
/// waits for [room](Self::has_room), because that is what gives others theirs. Each batch is received exactly
/// once, in the superstep in which it was sent, and those of one origin in order.
///
/// Only [`changed`](Self::changed) waits; any thread may call the rest.
#[derive(Clone)]
pub struct Exchange {
    end: Arc<End>,
}

/// Tells the channel when the last clone of its exchange has been dropped.
struct End(Arc<Channel>);

impl Drop for End {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

impl Exchange {
    pub(super) fn new(channel: Arc<Channel>) -> Self {
        Self { end: Arc::new(End(channel)) }
    }

    fn channel(&self) -> &Arc<Channel> {
        &self.end.0
    }

    /// The number under which all members opened it.
    pub fn id(&self) -> u64 {
        self.channel().id
    }

    /// This member's place among the members.
    pub fn rank(&self) -> usize {
        self.channel().rank
    }

    /// How many members there are.
    pub fn size(&self) -> usize {
        self.channel().members.len()
    }

    /// Whether to produce more batches. If not, receive, and wait for [`changed`](Self::changed).
    pub fn has_room(&self) -> bool {
        self.channel().has_room()
    }

    /// An empty buffer from the node's pool, with room for at least `capacity` bytes.
    pub fn buffer(&self, capacity: usize) -> Vec<u8> {
        self.channel().pool.lend(capacity)
    }

    /// Sends at most [`MAX_BATCH`] bytes to another member. A large batch leaves as soon as there is credit
    /// for it, uncopied. Small ones leave together, at the latest on arrival.
    pub fn send(&self, to: usize, batch: Vec<u8>) {
        self.channel().step(|protocol| protocol.send(to, batch));
    }

    /// A batch of the current superstep, if one has come. Call it until it returns `None` before waiting.
    pub fn try_receive(&self) -> Option<Received> {
        let delivery = self.channel().step(Protocol::receive)?;
        Some(Received { from: delivery.span.from.into(), delivery, channel: self.channel().clone() })
    }

    /// Says that everything of this superstep has been sent, and adds `value` to the barrier's reduction.
    pub fn arrive(&self, value: Vec<u8>, merge: Merge) {
        self.channel().step(|protocol| protocol.arrive(value, merge));
    }

    /// Begins the next superstep if all members have arrived and every batch for this one has been handed
    /// out. Returns the merged value, which is the same on all members.
    pub fn try_depart(&self) -> Result<Option<Vec<u8>>, Broken> {
        self.channel().depart()
    }

    /// Waits until there may be room, a batch, a departure or a breakage that there was not when it last
    /// returned. After arrival, a few small batches may be announced together. One task at a time may wait.
    pub async fn changed(&self) {
        progress::wait_for(Awaited::Members, self.channel().changed.notified()).await;
        progress::raise();
    }

    /// Arrives, passes the superstep's remaining batches to `consume`, and departs.
    pub async fn barrier(
        &self,
        value: Vec<u8>,
        merge: Merge,
        mut consume: impl FnMut(Received),
    ) -> Result<Vec<u8>, Broken> {
        self.arrive(value, merge);
        loop {
            std::iter::from_fn(|| self.try_receive()).for_each(&mut consume);
            match self.try_depart()? {
                Some(value) => return Ok(value),
                None => self.changed().await,
            }
        }
    }

    /// What the exchange has cost so far.
    pub fn stats(&self) -> ExchangeStats {
        self.channel().stats()
    }
}

/// A batch from another member. Dropping it returns the sender's credit, so do not keep it while waiting.
pub struct Received {
    /// The rank that sent it.
    pub from: usize,
    delivery: Delivery,
    channel: Arc<Channel>,
}

impl Deref for Received {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.delivery.bundle[self.delivery.span.batch()]
    }
}

impl Drop for Received {
    fn drop(&mut self) {
        if self.delivery.ends_bundle {
            self.channel.step(|protocol| protocol.consumed(&self.delivery));
        }
    }
}

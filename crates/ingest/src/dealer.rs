//! Carries edges to the shards that keep their blocks.

use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::kept::{End, Kept};
use crate::loader::Loader;
use crate::rounds::Output;
use crate::wire::{Fields, Frame};

/// Edges are dealt out to shards in hands of at least this many a shard, so that headers cost little.
const HAND: usize = 32;

/// Both sides of one dealing of edges. `L` gives an end's shard, and the end's name within it.
pub struct Dealer<'a, L> {
    loader: &'a Loader,
    locate: L,
    /// By slot.
    inboxes: Vec<Mutex<Inbox>>,
    kept: Kept,
    /// How many edges are worth dealing at once.
    pub hand: usize,
}

/// Edges that one shard has received, and has not yet sorted into blocks.
#[derive(Default)]
struct Inbox {
    edges: Vec<(End, i64)>,
    /// Where a message is unpacked.
    near: Vec<i64>,
    far: Vec<i64>,
}

/// Edges that have just reached their keeper.
pub struct Arrival<'a> {
    pub slot: usize,
    /// One if the edges enter the keeper's vertices, and zero if they leave them.
    pub enters: End,
    /// The keeper's ends, by their names within its shard.
    pub near: &'a [i64],
    pub far: &'a [i64],
}

/// Whether the first of two shards keeps their block. Every shard keeps half of its blocks.
#[inline]
fn keeps(first: usize, second: usize) -> bool {
    (first <= second) == ((first ^ second) & 1 == 0)
}

impl<'a, L: Fn(i64) -> (usize, i64)> Dealer<'a, L> {
    pub fn new(loader: &'a Loader, kept: Kept, locate: L) -> Self {
        let inboxes = loader.owned.iter().map(|_| Mutex::default()).collect();
        Self { loader, locate, inboxes, kept, hand: HAND * loader.shards().max(512) }
    }

    pub fn deal(&self, sources: &[i64], targets: &[i64], out: &Output) -> Result<()> {
        let (loader, locate) = (self.loader, &self.locate);
        let edges = sources.iter().copied().zip(targets.iter().copied());
        // A shard has two groups: the edges that leave it, and those that enter it.
        let group = |(source, target)| {
            let (from, to) = (locate(source).0, locate(target).0);
            std::hint::select_unpredictable(keeps(from, to), 2 * from, 2 * to + 1) as u32
        };
        let groups = Groups::new(2 * loader.shards(), &Vec::from_iter(edges.clone().map(group)), edges);
        let mut frame = Frame::default();
        for shard in (0..loader.shards()).map(|turn| loader.in_turn(turn)) {
            let (leaving, entering) = (groups.get(2 * shard).iter(), groups.get(2 * shard + 1).iter());
            if leaving.len() + entering.len() > 0 {
                frame.0.clear();
                frame = frame
                    .value(shard)
                    .numbers(leaving.clone().map(|edge| locate(edge.0).1))
                    .numbers(leaving.map(|edge| edge.1))
                    .numbers(entering.clone().map(|edge| locate(edge.1).1))
                    .numbers(entering.map(|edge| edge.0));
                out.send(loader.owner(shard), &frame)?;
            }
        }
        Ok(())
    }

    /// Takes one message. `admit` appends those of its edges that are to be kept.
    pub fn receive(
        &self,
        message: &mut Fields,
        admit: impl Fn(Arrival, &mut Vec<(End, i64)>) -> Result<()>,
    ) -> Result<()> {
        let slot = self.loader.slot(message.value()?)?;
        let mut inbox = self.inboxes[slot].lock();
        let Inbox { edges, near, far } = &mut *inbox;
        for enters in [0, 1] {
            if message.numbers_in(near)?.len() != message.numbers_in(far)?.len() {
                return Err(Error::garbled());
            }
            admit(Arrival { slot, enters, near, far }, edges)?;
        }
        // Only half of all shards are at the far end of these edges.
        if edges.len() < self.hand / 2 {
            return Ok(());
        }
        let full = std::mem::replace(edges, Vec::with_capacity(self.hand * 5 / 8));
        drop(inbox);
        self.kept.file(slot, &full, &self.locate)
    }

    pub fn finish(self) -> Result<Kept> {
        for (slot, inbox) in self.inboxes.into_iter().enumerate() {
            self.kept.file(slot, &inbox.into_inner().edges, &self.locate)?;
        }
        Ok(self.kept)
    }
}

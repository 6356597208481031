//! How a node learns things about the far ends of its edges.
//!
//! It asks each home once, naming each distinct key once. From then on a far end is its position in that
//! question, and an answer, of which there may be many, is only values in the same order.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::Sink;
use crate::error::{Error, Result};
use crate::interner::{Keys, SpareKeys};
use crate::kept::{End, Kept};
use crate::loader::{Loader, Share};
use crate::rounds::{Output, Rounds, Tally};
use crate::stash::Stash;
use crate::vertices::Vertices;
use crate::wire::{Fields, Frame};

/// Short runs of edges are joined up to this many.
const RUN: usize = 2 << 10;

/// Short answers to one node are joined up to this many bytes.
const BUNDLE: usize = 16 << 10;

pub struct Questions {
    /// By node and slot, the ordinals that the node asked about.
    asked: Stash,
    /// By shard, how many keys this node asked about.
    pub lengths: Vec<usize>,
    /// Whether each question is forgotten once it is answered.
    is_last: bool,
}

/// Tells each home which of its vertices this node's edges name, and how often, which it adds to `vertices`.
/// Returns the edges with positions for far ends.
pub async fn ask(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    vertices: &Vertices<'_>,
    keyed: Kept,
) -> Result<(Kept, Questions)> {
    let (kept, asked, tables) = (keyed.successor(), loader.stash(Share::Small), SpareKeys::default());
    let lengths: Vec<_> = (0..loader.shards()).map(|_| AtomicUsize::new(0)).collect();
    let send = |turn, out: &Output| {
        let other = loader.in_turn(turn);
        let (keys, counts) = tables.lend(|named| census(loader, other, named, &keyed, &kept))?;
        lengths[other].store(keys.len(), Relaxed);
        if keys.is_empty() {
            return Ok(());
        }
        out.send(loader.owner(other), &Frame::new(other).numbers(keys.into_iter()).value(counts))
    };
    let receive = |from: usize, message: &mut Fields| {
        let slot = loader.slot(message.value()?)?;
        let (keys, counts): (_, Vec<u32>) = (message.numbers()?, message.value()?);
        if keys.len() != counts.len() {
            return Err(Error::garbled());
        }
        let mut ordinals = Vec::with_capacity(keys.len());
        vertices.add(slot, &keys, |position, seen| {
            seen.add(counts[position]);
            ordinals.push(seen.ordinal());
        })?;
        asked.put(list(loader, from, slot), &Frame::default().numbers(ordinals.into_iter()).0)
    };
    rounds.exchange(loader.shards(), Tally::default(), send, receive).await?;
    Ok((
        kept,
        Questions {
            asked,
            lengths: lengths.into_iter().map(AtomicUsize::into_inner).collect(),
            is_last: false,
        },
    ))
}

fn list(loader: &Loader, node: usize, slot: usize) -> u64 {
    (node * loader.owned.len() + slot) as u64
}

/// Moves the edges that end in `other` from `keyed` to `kept`. Returns their distinct far keys, in the order
/// of their positions, and how often each is named.
fn census(
    loader: &Loader,
    other: usize,
    named: &mut Keys,
    keyed: &Kept,
    kept: &Kept,
) -> Result<(Vec<i64>, Vec<u32>)> {
    let mut run: Vec<(End, i64)> = Vec::new();
    for slot in 0..loader.owned.len() {
        keyed.take(slot, other, |ends, keys| {
            named.add(keys, |edge, seen| {
                seen.add(1);
                run.push((ends[edge], seen.ordinal().into()));
            });
            if run.len() >= RUN {
                kept.put(slot, other, &run)?;
                run.clear();
            }
            Ok(())
        })?;
        kept.put(slot, other, &run)?;
        run.clear();
    }
    Ok(named.by_ordinal())
}

impl Questions {
    /// Sends every node the `values`, which are by slot and ordinal, that it asked for. `hear` gets each
    /// answer to this node, with the shard that it is from, and must read its numbers.
    pub async fn answer<T: Copy + Into<i64> + Sync>(
        &self,
        loader: &Loader,
        rounds: &mut Rounds<impl Sink>,
        values: &[Vec<T>],
        tally: Tally,
        hear: impl Fn(usize, &mut Fields) -> Result<()> + Sync,
    ) -> Result<Tally> {
        // With few nodes there would be too few tasks for the threads, so each takes only some slots.
        let hands = (4 * loader.workers.threads()).div_ceil(loader.nodes);
        let send = |turn: usize, out: &Output| {
            let node = (turn + loader.rank) % loader.nodes;
            let (mut bundle, mut ordinals, mut answer) = (Frame::default(), Vec::new(), Vec::new());
            for slot in (turn / loader.nodes..loader.owned.len()).step_by(hands) {
                self.asked.read(list(loader, node, slot), |question| {
                    let ordinals = question.numbers_in(&mut ordinals)?.iter();
                    let values = &values[slot][..];
                    answer.clear();
                    answer.extend(ordinals.map(|&ordinal| values[ordinal as usize]));
                    bundle = std::mem::take(&mut bundle)
                        .value(loader.owned[slot].0)
                        .numbers(answer.iter().copied());
                    Ok(())
                })?;
                if self.is_last {
                    self.asked.forget(list(loader, node, slot));
                }
                if bundle.0.len() >= BUNDLE {
                    out.send(node, &bundle)?;
                    bundle.0.clear();
                }
            }
            if bundle.0.is_empty() { Ok(()) } else { out.send(node, &bundle) }
        };
        let receive = |_, bundle: &mut Fields| {
            while !bundle.0.is_empty() {
                let shard = Some(bundle.value()?).filter(|&shard| shard < loader.shards());
                hear(shard.ok_or_else(Error::garbled)?, bundle)?;
            }
            Ok(())
        };
        rounds.exchange(loader.nodes * hands, tally, send, receive).await
    }

    /// The last answer, which waits by shard until its edges' turn comes.
    pub async fn answer_finally<T: Copy + Into<i64> + Sync>(
        mut self,
        loader: &Loader,
        rounds: &mut Rounds<impl Sink>,
        values: Vec<Vec<T>>,
    ) -> Result<Answers<T>> {
        self.is_last = true;
        let far = loader.stash(Share::Small);
        let hear = |shard: usize, answer: &mut Fields| far.put(shard as u64, answer.raw_numbers()?);
        self.answer(loader, rounds, &values, Tally::default(), hear).await?;
        Ok(Answers { near: values, far, lengths: self.lengths })
    }
}

/// One value for each end of this node's edges.
pub struct Answers<T> {
    /// By slot and ordinal.
    pub near: Vec<Vec<T>>,
    far: Stash,
    lengths: Vec<usize>,
}

impl<T: TryFrom<i64>> Answers<T> {
    /// The values of the far ends in one shard, by position, once.
    pub fn far(&self, shard: usize) -> Result<Vec<T>> {
        let mut values = Vec::new();
        self.far.take(shard as u64, |answer| {
            values.extend(answer.numbers()?.into_iter().filter_map(|value| T::try_from(value).ok()));
            Ok(())
        })?;
        if values.len() == self.lengths[shard] { Ok(values) } else { Err(Error::garbled()) }
    }
}

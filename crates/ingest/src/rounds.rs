//! Runs one all-to-all round after another on a node's threads, with backpressure from the network and
//! from the sink.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::graph::{Piece, ShardId};
use phantom_runtime::Workers;
use phantom_transport::Exchange;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::post::Post;
use crate::wire::{Fields, Frame};
use crate::{ShardSummary, Sink};

/// How many tasks and messages a thread handles before all return to the driver, where the load can be cancelled and other
/// passes get a turn.
const TASKS_A_SHIFT: usize = 1024;

/// How many bytes of pieces may wait for the sink before the threads do.
const UNSTORED: usize = 4 << 20;

/// What nodes add up at a barrier. Each round fills in the fields that it needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub failure: Option<Error>,
    pub sample: Vec<Vec<u8>>,
    pub labels: Vec<u32>,
    /// Added place by place.
    pub sums: Vec<u64>,
    pub shards: Vec<(ShardId, ShardSummary)>,
    pub input_edges: u64,
    pub self_loops: u64,
    pub edges: u64,
}

impl Tally {
    pub fn of(sums: impl Into<Vec<u64>>) -> Self {
        Self { sums: sums.into(), ..Self::default() }
    }

    fn decode(bytes: &[u8]) -> Self {
        Fields(bytes).value().unwrap_or_else(|error| Self { failure: Some(error), ..Self::default() })
    }

    fn merge(mine: &mut Vec<u8>, theirs: &[u8]) {
        let (mut all, more) = (Self::decode(mine), Self::decode(theirs));
        all.failure = all.failure.or(more.failure);
        all.sample.extend(more.sample);
        all.labels.extend(more.labels);
        all.sums.resize(all.sums.len().max(more.sums.len()), 0);
        all.sums.iter_mut().zip(more.sums).for_each(|(sum, more)| *sum += more);
        all.shards.extend(more.shards);
        all.input_edges += more.input_edges;
        all.self_loops += more.self_loops;
        all.edges += more.edges;
        *mine = Frame::new(all).0;
    }
}

/// One round's work. Any thread may call any method, and none may wait for another node.
pub trait Round: Sync {
    /// The part of the whole load that this round is expected to take.
    const PROGRESS: Range<f64>;

    /// Does one task's worth of sending. Returns how far the round has come, from 0 to 1, or `None` if no
    /// task was left to start.
    fn produce(&self, out: &Output) -> Result<Option<f64>>;

    /// Handles one message, which may be from this node.
    fn consume(&self, from: usize, message: &mut Fields, pieces: &Pieces) -> Result<()>;

    /// This node's contribution to the barrier, once it has produced everything.
    fn tally(&self) -> Tally {
        Tally::default()
    }
}

/// Where a task's messages go.
pub struct Output<'a> {
    rank: usize,
    post: &'a Post,
    deliver: &'a dyn Fn(&[u8]) -> Result<()>,
}

impl Output<'_> {
    /// A message to this node is consumed before this returns, so hold no lock across it.
    pub fn send(&self, to: usize, message: &Frame) -> Result<()> {
        if to == self.rank {
            return (self.deliver)(&message.0);
        }
        self.post.send(to, &message.0);
        Ok(())
    }
}

/// Finished pieces on their way to the sink.
#[derive(Default)]
pub struct Pieces {
    waiting: Mutex<Vec<(ShardId, Piece, Vec<u8>)>>,
    bytes: AtomicUsize,
}

impl Pieces {
    pub fn push(&self, shard: ShardId, piece: Piece, bytes: Vec<u8>) {
        self.bytes.fetch_add(bytes.len(), Relaxed);
        self.waiting.lock().push((shard, piece, bytes));
    }
}

/// Why a thread returned to the driver. The most pressing reason is the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pause {
    NothingLeft,
    NoRoom,
    MoreToDo,
    OtherNodeFailed,
}

pub struct Rounds<S> {
    exchange: Exchange,
    workers: Workers,
    post: Post,
    sink: S,
    pub pieces: Pieces,
    /// By shard, how many pieces and bytes the sink has taken.
    stored: BTreeMap<ShardId, (u64, u64)>,
    has_arrived: bool,
    /// Whether all nodes know that the load has failed.
    has_ended: bool,
}

impl<S: Sink> Rounds<S> {
    pub fn new(exchange: Exchange, workers: Workers, sink: S) -> Self {
        let (post, pieces, stored) = (Post::new(exchange.clone()), Pieces::default(), BTreeMap::new());
        Self { exchange, workers, post, sink, pieces, stored, has_arrived: false, has_ended: false }
    }

    /// Runs a round until every node has produced everything and this one has consumed its share.
    pub async fn run(&mut self, round: &impl Round) -> Result<Tally> {
        loop {
            let pause = self.shift(round)?;
            self.store_pieces().await?;
            match pause {
                Pause::OtherNodeFailed => return self.barrier(Tally::default()).await,
                Pause::NothingLeft if !self.has_arrived => self.arrive(round.tally()),
                _ => {}
            }
            if let Some(tally) = self.try_depart()? {
                return Ok(tally);
            }
            if pause == Pause::MoreToDo {
                tokio::task::yield_now().await;
            } else {
                self.exchange.changed().await;
            }
        }
    }

    /// Runs a round that is too short to report its progress. `send` does each of `tasks`, and `receive`
    /// handles a message from a node.
    pub async fn exchange(
        &mut self,
        tasks: usize,
        tally: Tally,
        send: impl Fn(usize, &Output) -> Result<()> + Sync,
        receive: impl Fn(usize, &mut Fields) -> Result<()> + Sync,
    ) -> Result<Tally> {
        self.run(&Short { tasks: Tasks::new(tasks), tally, send, receive }).await
    }

    /// Adds up some numbers over all nodes.
    pub async fn sum<const N: usize>(&mut self, numbers: [u64; N]) -> Result<[u64; N]> {
        self.barrier(Tally::of(numbers)).await?.sums.try_into().map_err(|_| Error::garbled())
    }

    /// Ends the current round without consuming any more of it.
    pub async fn barrier(&mut self, tally: Tally) -> Result<Tally> {
        if !self.has_arrived {
            self.arrive(tally);
        }
        loop {
            while self.exchange.try_receive().is_some() {}
            match self.try_depart()? {
                Some(tally) => return Ok(tally),
                None => self.exchange.changed().await,
            }
        }
    }

    /// Ends the load on all nodes, and returns the error that they agree on.
    pub async fn abort(&mut self, error: Error) -> Error {
        // If this node has already arrived, its failure can only travel with the next barrier.
        while !self.has_ended {
            if !self.has_arrived {
                self.post.raise_alarm();
            }
            if let Err(agreed) =
                self.barrier(Tally { failure: Some(error.clone()), ..Tally::default() }).await
            {
                return agreed;
            }
        }
        error
    }

    /// Hands the waiting pieces to the sink.
    pub async fn store_pieces(&mut self) -> Result<()> {
        for (shard, piece, bytes) in std::mem::take(&mut self.pieces).waiting.into_inner() {
            let stored = self.stored.entry(shard).or_default();
            *stored = (stored.0 + 1, stored.1 + bytes.len() as u64);
            self.sink.store(shard, piece, bytes.into()).await.map_err(Error::Disk)?;
        }
        Ok(())
    }

    /// How many pieces and bytes of `shard` the sink has taken.
    pub fn stored(&self, shard: ShardId) -> (u64, u64) {
        self.stored.get(&shard).copied().unwrap_or_default()
    }

    fn arrive(&mut self, tally: Tally) {
        self.exchange.arrive(Frame::new(tally).0, Tally::merge);
        self.has_arrived = true;
    }

    fn try_depart(&mut self) -> Result<Option<Tally>> {
        let departure = self.exchange.try_depart().inspect_err(|_| self.has_ended = true)?;
        let Some(mut tally) = departure.map(|bytes| Tally::decode(&bytes)) else { return Ok(None) };
        self.has_arrived = false;
        self.has_ended = tally.failure.is_some();
        tally.failure.take().map_or(Ok(Some(tally)), Err)
    }

    /// Sets all threads to work until one of them has a reason to come back. The others then follow after
    /// their current task, or the last would be left to do alone whatever arrives next.
    fn shift(&self, round: &impl Round) -> Result<Pause> {
        let recalled = AtomicBool::new(false);
        let outcome = Mutex::new(Ok(Pause::NothingLeft));
        self.workers.fork(self.workers.threads(), || {
            let mine = self.work(round, &recalled);
            recalled.store(true, Relaxed);
            let mut outcome = outcome.lock();
            *outcome = outcome.clone().and_then(|theirs| Ok(theirs.max(mine?)));
        });
        outcome.into_inner()
    }

    fn work<R: Round>(&self, round: &R, recalled: &AtomicBool) -> Result<Pause> {
        let rank = self.exchange.rank();
        let deliver = |message: &[u8]| round.consume(rank, &mut Fields(message), &self.pieces);
        let out = Output { rank, post: &self.post, deliver: &deliver };
        for _ in 0..TASKS_A_SHIFT {
            if self.pieces.bytes.load(Relaxed) > UNSTORED {
                break;
            } else if let Some(letter) = self.post.receive() {
                let Some((from, message)) = letter.open() else { return Ok(Pause::OtherNodeFailed) };
                round.consume(from, &mut Fields(message), &self.pieces)?;
            } else if self.has_arrived {
                return Ok(Pause::NothingLeft);
            } else if !self.exchange.has_room() {
                return Ok(Pause::NoRoom);
            } else if let Some(fraction) = round.produce(&out)? {
                self.sink.progress(R::PROGRESS.start + fraction * (R::PROGRESS.end - R::PROGRESS.start));
            } else {
                return Ok(Pause::NothingLeft);
            }
            if recalled.load(Relaxed) {
                break;
            }
        }
        Ok(Pause::MoreToDo)
    }
}

struct Short<S, R> {
    tasks: Tasks,
    tally: Tally,
    send: S,
    receive: R,
}

impl<S, R> Round for Short<S, R>
where
    S: Fn(usize, &Output) -> Result<()> + Sync,
    R: Fn(usize, &mut Fields) -> Result<()> + Sync,
{
    const PROGRESS: Range<f64> = 0.0..0.0;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        self.tasks.next(|task| (self.send)(task, out))
    }

    fn consume(&self, from: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        (self.receive)(from, message)
    }

    fn tally(&self) -> Tally {
        self.tally.clone()
    }
}

/// Hands out the numbers of a round's tasks.
pub struct Tasks {
    next: AtomicUsize,
    count: usize,
}

impl Tasks {
    pub fn new(count: usize) -> Self {
        Self { next: AtomicUsize::new(0), count }
    }

    /// Does the next task, if any is left, and reports as [`Round::produce`] does.
    pub fn next(&self, task: impl FnOnce(usize) -> Result<()>) -> Result<Option<f64>> {
        let number = self.next.fetch_add(1, Relaxed);
        (number < self.count).then(|| task(number).map(|()| number as f64 / self.count as f64)).transpose()
    }
}

//! Saving a pass between supersteps, and resuming it by replay.
//!
//! A program is ordinary code, so its program counter cannot be saved. But its control flow depends only on what
//! barriers return. A checkpoint is therefore that [`history`], and the containers that the programs hold
//! ([`persist`]). To resume, the engine runs the programs from the top with all per-vertex work skipped and the
//! barriers answered from the history, and refills the containers when the history runs out.

mod history;
mod persist;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::Instant;

use self::history::{Cursor, History};
pub(crate) use self::persist::{Containers, Persist, refill, take};
use self::persist::{read_section, write_section};
use crate::pass::{Cadence, Keeper};
use crate::shard::Shard;
use crate::vertex::Context;

/// The memory that is reserved for a pass's history, and for its compressed copies in a checkpoint's parts.
pub(crate) const HISTORY_BYTES: u64 = 2 * history::LIMIT as u64;

/// Storage has checked a checkpoint's checksum, so one that cannot be read is a bug.
const MATCHES: &str = "a checkpoint matches its program";

/// A pass never saves more often than this: a shorter loss is cheaper than noticing the failure.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(2);
/// For state whose saving has not been timed, the interval is its size at this many bytes a second.
const FIRST_INTERVAL_RATE: u64 = 2 << 20;
/// The interval as a multiple of the time that saving stops the pass for.
const INTERVAL_PER_STALL: u32 = 50;
/// The interval as a multiple of the time that writing takes, which outputs need the same disks for.
const INTERVAL_PER_WRITE: u32 = 20;

/// A pass's checkpoints: when the next is due, and the one that is being replayed.
pub(crate) struct Checkpoints {
    /// Absent in a rehearsal.
    keeper: Option<Arc<dyn Keeper>>,
    cadence: Cadence,
    history: History,
    mode: Mode,
    /// The number of the stage that is running.
    stage: usize,
    last_superstep: u64,
    /// When the pass began or last saved, and the size of the state that it saved.
    saved_at: Instant,
    saved_bytes: u64,
    /// The size of the state when it was last asked about.
    state_bytes: u64,
    /// By the timing of the last save.
    due_at: Option<Instant>,
    /// The checkpoint that is being written, and when that began.
    writing: Option<(BoxFuture<'static, ()>, Instant)>,
    /// Whether the nodes agreed at the last barrier to save before the next superstep.
    pub agreed: bool,
}

enum Mode {
    Live,
    Replaying {
        parts: Vec<Bytes>,
        cursor: Cursor,
        /// The stage in which the checkpoint was made.
        stage: usize,
    },
    /// A replay that never ends, in which every barrier answers as it would on the empty graph.
    Rehearsing,
}

impl Checkpoints {
    pub fn new(keeper: Arc<dyn Keeper>, cadence: Cadence, resume: Option<Vec<Bytes>>) -> Self {
        let read = |parts: &Vec<Bytes>| {
            let mut part = &parts[0][..];
            let stage = take::<u32>(&mut part)?;
            Some((stage as usize, History::read(read_section(&mut part)?)?))
        };
        let (stage, history) = resume.as_ref().map(|parts| read(parts).expect(MATCHES)).unwrap_or_default();
        Self {
            keeper: Some(keeper),
            cadence,
            history,
            mode: resume.map_or(Mode::Live, |parts| Mode::Replaying {
                parts,
                cursor: Cursor::default(),
                stage,
            }),
            ..Self::rehearsal()
        }
    }

    pub fn rehearsal() -> Self {
        Self {
            keeper: None,
            cadence: Cadence::Adaptive,
            history: History::default(),
            mode: Mode::Rehearsing,
            stage: 0,
            last_superstep: 0,
            saved_at: Instant::now(),
            saved_bytes: 0,
            state_bytes: 0,
            due_at: None,
            writing: None,
            agreed: false,
        }
    }

    /// Whether per-vertex work and barriers are being skipped.
    pub fn is_replaying(&self) -> bool {
        !matches!(self.mode, Mode::Live)
    }

    pub fn enter_stage(&mut self, stage: usize) {
        self.stage = stage;
    }

    /// Whether the stage had ended when the checkpoint was made, so that all of it will be replayed.
    pub fn is_stage_over(&self) -> bool {
        matches!(self.mode, Mode::Replaying { stage, .. } if stage > self.stage)
    }

    /// While replaying, what the next barrier returned the first time. `empty` is what it returns on the empty graph.
    pub fn recall<'a>(&'a mut self, empty: &'a [u8]) -> Option<&'a [u8]> {
        match &mut self.mode {
            Mode::Live => None,
            Mode::Replaying { cursor, .. } => {
                Some(self.history.next(cursor).filter(|entry| entry.len() == empty.len()).expect(MATCHES))
            }
            Mode::Rehearsing => Some(empty),
        }
    }

    pub fn record(&mut self, entry: &[u8]) {
        self.history.record(entry);
    }

    pub fn report_progress(&self, superstep: u64) {
        self.keeper.iter().for_each(|keeper| keeper.progress(superstep));
    }

    /// Whether this node would like to save soon.
    pub fn is_ready(&mut self, state_bytes: u64) -> bool {
        if let Some((write, began)) = &mut self.writing
            && write.now_or_never().is_some()
        {
            self.due_at = self.due_at.max(Some(*began + began.elapsed() * INTERVAL_PER_WRITE));
            self.writing = None;
        }
        // A quick save of a pass that had hardly begun says nothing about what saving it would take now.
        self.state_bytes = state_bytes;
        let untimed_bytes = state_bytes.saturating_sub(2 * self.saved_bytes);
        let interval = SHORTEST_INTERVAL.max(Duration::from_secs(untimed_bytes / FIRST_INTERVAL_RATE));
        self.writing.is_none() && Some(Instant::now()) >= self.due_at.max(Some(self.saved_at + interval))
    }

    /// Called before a superstep: ends a replay that has arrived, or saves if it is time. Says whether it saved.
    ///
    /// The checkpoints are behind the pass's lock, so whoever can call this holds it.
    pub async fn boundary(&mut self, superstep: u64, context: &Context, containers: &Containers) -> bool {
        if let Mode::Replaying { parts, cursor, .. } = &self.mode
            && self.history.ends_at(cursor)
        {
            self.restore(parts, context, containers);
            self.mode = Mode::Live;
            self.last_superstep = superstep;
        }
        let is_due = match self.cadence {
            Cadence::Adaptive => std::mem::take(&mut self.agreed),
            Cadence::Every(steps) => superstep - self.last_superstep >= steps.max(1),
        };
        if !is_due || self.is_replaying() {
            return false;
        }
        if let Some((write, _)) = self.writing.take() {
            write.await;
        }
        let (Some(keeper), Some(history)) = (&self.keeper, self.history.bytes()) else { return false };
        let began = Instant::now();
        let parts = self.save(history, context, containers);
        self.saved_at = began;
        self.saved_bytes = self.state_bytes;
        self.due_at = Some(Instant::now() + SHORTEST_INTERVAL.max(began.elapsed() * INTERVAL_PER_STALL));
        self.writing = Some((keeper.checkpoint(superstep, parts), Instant::now()));
        self.last_superstep = superstep;
        true
    }

    fn save(&self, history: &[u8], context: &Context, containers: &Containers) -> Vec<Bytes> {
        let containers = containers.live();
        let stage = self.stage as u32;
        let save_shard = |shard: Shard| {
            let mut part = Vec::from(stage.to_ne_bytes());
            let mut plain = Vec::new();
            write_section(&mut part, history);
            for container in &containers {
                plain.clear();
                container.save(shard, &mut plain);
                write_section(&mut part, &plain);
            }
            part.into_boxed_slice().into()
        };
        // SAFETY: see `boundary`.
        unsafe { Shard::map(context, save_shard) }
    }

    fn restore(&self, parts: &[Bytes], context: &Context, containers: &Containers) {
        let containers = containers.live();
        let history = self.history.bytes();
        let shards = context.layout.numbering.sizes().len();
        assert_eq!(parts.len(), shards, "a checkpoint has a part for each of the node's shards");
        let stage = self.stage as u32;
        let restore_shard = |shard: Shard| {
            let mut part = &parts[shard.position][..];
            assert!(
                take(&mut part) == Some(stage) && read_section(&mut part).as_deref() == history,
                "a checkpoint's parts are of one superstep"
            );
            for container in &containers {
                read_section(&mut part).and_then(|saved| refill(&**container, shard, &saved)).expect(MATCHES);
            }
            assert!(part.is_empty(), "{MATCHES}");
        };
        // SAFETY: see `boundary`.
        unsafe { Shard::map(context, restore_shard) };
    }
}

//! Saving a pass between supersteps, and resuming it by replay.
//!
//! A program is ordinary code, so its program counter cannot be saved. But its control flow depends only on what
//! barriers return. A checkpoint is therefore that [`history`], and the containers that the program holds
//! ([`persist`]), in [`parts`]. To resume, the engine runs the program from the top with all per-vertex work skipped and
//! the barriers answered from the history, and refills the containers when the history runs out. A checkpoint is
//! refused if its [`label`] is that of another pass, or if it does not fit the program at any of these points.
//!
//! A container may have an [`Owner`], and a pass that resumes may [leave jobs out](crate::Narrowing). It takes the same
//! course, but neither restores nor saves what only those jobs own. So any of a checkpoint's jobs can go on without the rest.

mod history;
mod label;
mod parts;
mod persist;
mod sections;
mod timing;

use std::sync::Arc;

use bytemuck::Pod;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::time::Instant;

use self::history::{Cursor, History};
pub(crate) use self::label::Identity;
pub use self::label::JobsDigest;
use self::label::Label;
pub(crate) use self::parts::WAVES;
#[cfg(test)]
pub(crate) use self::persist::refill;
pub(crate) use self::persist::{Containers, Owner, Persist};
pub(crate) use self::timing::Reluctance;
use self::timing::Timing;
use crate::channel::Channel;
use crate::error::{Error, Result, Stop};
use crate::pass::{Cadence, Keeper};
use crate::vertex::Context;

/// The memory that is reserved for a pass's history. A longer one counts against the node's limit like any allocation.
pub(crate) const HISTORY_BYTES: u64 = 1 << 20;

/// A rehearsal is cut short after this many barriers, since a program may loop for ever on the empty graph.
const REHEARSED_BARRIERS: u64 = 1024;

/// A pass is stopped at an await, and a long replay would reach no other.
const BARRIERS_BETWEEN_YIELDS: u64 = 4 * REHEARSED_BARRIERS;

/// A pass's checkpoints: when the next is due, and the one that is being replayed.
pub(crate) struct Checkpoints {
    /// Absent in a rehearsal.
    keeper: Option<Arc<dyn Keeper>>,
    identity: Identity,
    cadence: Cadence,
    /// A bit for each job that the pass has left out.
    left_out: u64,
    history: History,
    mode: Mode,
    /// How many barriers have been replayed or rehearsed.
    recalled: u64,
    /// For each loop that may still have another round, outermost first: its number, and its offset in the history.
    loops: Vec<(u64, usize)>,
    loops_started: u64,
    last_superstep: u64,
    timing: Timing,
    /// The checkpoint that is being written, and when that began.
    writing: Option<(BoxFuture<'static, ()>, Instant)>,
    /// What the nodes agreed at the last barrier about saving before the next superstep.
    pub agreed: Reluctance,
    /// Whether the next superstep begins a round.
    is_between_rounds: bool,
    /// Whether a checkpoint before the next superstep would be no progress.
    is_put_off: bool,
}

enum Mode {
    Live,
    Replaying(Cursor),
    /// A replay that never ends, in which every barrier answers as it would on the empty graph.
    Rehearsing,
}

impl Checkpoints {
    pub fn new(keeper: Arc<dyn Keeper>, identity: Identity, cadence: Cadence, left_out: u64) -> Self {
        Self { keeper: Some(keeper), identity, cadence, left_out, mode: Mode::Live, ..Self::rehearsal() }
    }

    /// Starts a replay up to the checkpoint that the keeper has.
    pub async fn resume(&mut self, context: &Context, channel: &mut Channel) -> Result<(), Stop> {
        let keeper = self.keeper.as_deref().expect("a rehearsal does not resume");
        let history = parts::share_history(self.identity, keeper, context, channel).await?;
        self.history = History::from_bytes(history);
        self.mode = Mode::Replaying(Cursor::default());
        Ok(())
    }

    pub fn rehearsal() -> Self {
        Self {
            keeper: None,
            identity: Identity::default(),
            cadence: Cadence::Adaptive,
            left_out: 0,
            history: History::default(),
            mode: Mode::Rehearsing,
            recalled: 0,
            loops: Vec::new(),
            loops_started: 0,
            last_superstep: 0,
            timing: Timing::new(),
            writing: None,
            agreed: Reluctance::NOT_YET,
            is_between_rounds: false,
            is_put_off: false,
        }
    }

    /// Whether per-vertex work and barriers are being skipped.
    pub fn is_replaying(&self) -> bool {
        !matches!(self.mode, Mode::Live)
    }

    fn is_rehearsing(&self) -> bool {
        matches!(self.mode, Mode::Rehearsing)
    }

    /// While replaying, what the next barrier returned the first time. `empty` is what it returns on the empty graph.
    pub async fn recall<T: Pod>(&mut self, empty: &[T]) -> Result<Option<Vec<T>>> {
        if self.is_replaying() {
            self.recalled += 1;
            if self.is_rehearsing() && self.recalled > REHEARSED_BARRIERS {
                return Err(Error::Failed("the rehearsal is over".into()));
            }
            if self.recalled.is_multiple_of(BARRIERS_BETWEEN_YIELDS) {
                tokio::task::yield_now().await;
            }
        }
        Ok(self.next_entry(bytemuck::cast_slice(empty))?.map(bytemuck::pod_collect_to_vec))
    }

    fn next_entry<'a>(&'a mut self, empty: &'a [u8]) -> Result<Option<&'a [u8]>, Stop> {
        match &mut self.mode {
            Mode::Live => Ok(None),
            Mode::Replaying(cursor) => {
                let entry = self.history.next(cursor).filter(|entry| entry.len() == empty.len());
                entry.map(Some).ok_or(Stop::ForeignCheckpoint)
            }
            Mode::Rehearsing => Ok(Some(empty)),
        }
    }

    pub fn record<T: Pod>(&mut self, entry: &[T]) {
        self.history.record(bytemuck::cast_slice(entry));
    }

    /// Starts a loop and gives its number. A replay changes `state` to that of the loop's last round.
    pub fn start_loop(&mut self, state: &mut [u8]) -> Result<u64, Stop> {
        let offset = match &self.mode {
            Mode::Replaying(cursor) => cursor.offset,
            _ => self.history.bytes().len(),
        };
        match self.next_entry(state)?.map(Vec::from) {
            Some(recalled) => state.copy_from_slice(&recalled),
            None => self.history.replace_from(offset, state),
        }
        self.loops_started += 1;
        self.loops.push((self.loops_started, offset));
        Ok(self.loops_started)
    }

    /// Replaces all that has happened since a loop started by its present state.
    pub fn fold_loop(&mut self, number: u64, state: &[u8]) -> Result<(), Stop> {
        let depth = self.loops.iter().position(|&(open, _)| open == number);
        let depth = depth.expect("a loop does not outlast a round of one that started before it");
        self.loops.truncate(depth + 1);
        match self.mode {
            Mode::Live => self.history.replace_from(self.loops[depth].1, state),
            // The history has only the last round of each loop.
            Mode::Replaying(_) => return Err(Stop::ForeignCheckpoint),
            Mode::Rehearsing => {}
        }
        Ok(())
    }

    /// A bit for each job that this node has been told to drop.
    pub fn withdrawn(&self) -> u64 {
        self.keeper.as_ref().map_or(0, |keeper| keeper.withdrawn()) | self.left_out
    }

    pub fn report_progress(&self, superstep: u64) {
        self.keeper.iter().for_each(|keeper| keeper.progress(superstep));
    }

    /// How much this node would mind saving after the present superstep.
    pub fn reluctance(&mut self, state_bytes: u64) -> Reluctance {
        if let Some((write, began)) = &mut self.writing
            && write.now_or_never().is_some()
        {
            self.timing.note_write(*began);
            self.writing = None;
        }
        let is_asked = self.keeper.iter().any(|keeper| keeper.wants_checkpoint());
        let reluctance = self.timing.reluctance(state_bytes, self.cadence == Cadence::Adaptive, is_asked);
        if self.writing.is_some() { Reluctance::NOT_YET } else { reluctance }
    }

    /// Says that the next superstep begins a [round](timing), and how many bytes of state rounds hand on to later ones. Every
    /// node must call it at the same points.
    pub fn begin_round(&mut self, lasting_bytes: u64) {
        self.is_between_rounds = true;
        self.timing.begin_round(lasting_bytes);
    }

    /// Makes no checkpoint before the next superstep, because a pass that resumed from it would be no further than from the
    /// last. A pass is stopped at any later checkpoint to make room, and might then never end. Every node must say the same.
    pub fn put_off(&mut self) {
        self.is_put_off = true;
    }

    /// Called before a superstep: ends a replay that has arrived, or saves if it is time. Says whether it saved.
    pub async fn boundary(
        &mut self,
        superstep: u64,
        closed_jobs: u64,
        context: &Context,
        containers: &Containers,
    ) -> Result<bool, Stop> {
        let Some(keeper) = &self.keeper else { return Ok(false) };
        let label = Label { identity: self.identity, superstep, closed_jobs, left_out: self.left_out };
        if let Mode::Replaying(cursor) = &self.mode
            && self.history.ends_at(cursor)
        {
            parts::restore(label, &**keeper, context, containers).await.ok_or(Stop::ForeignCheckpoint)?;
            self.mode = Mode::Live;
            keeper.progress(superstep);
            self.last_superstep = superstep;
        }
        let is_next = |steps: u64| superstep - self.last_superstep >= steps.max(1);
        let agreed = std::mem::replace(&mut self.agreed, Reluctance::NOT_YET);
        let is_due = agreed.allows(std::mem::take(&mut self.is_between_rounds))
            || matches!(self.cadence, Cadence::Every(steps) if is_next(steps));
        if std::mem::take(&mut self.is_put_off) || !is_due || self.is_replaying() {
            return Ok(false);
        }
        if let Some((write, _)) = self.writing.take() {
            write.await;
        }
        let began = Instant::now();
        let (out, parts) = mpsc::channel(parts::wave_size(context));
        let write = keeper.checkpoint(superstep, parts);
        parts::save(label, self.history.bytes(), context, containers, out).await;
        self.timing.note_save(began);
        self.writing = Some((write, began));
        self.last_superstep = superstep;
        Ok(true)
    }
}

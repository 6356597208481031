//! What stands in for the outside world, so that the state machine needs no I/O and no clock.
//!
//! A part that wants to write to the catalogue or to send an order records that in the [`Context`]. The leader
//! collects the [`Effects`] after each event and carries them out.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::Moment;
use phantom_catalogue::Change;
use phantom_protocol::{Order, RunId};
use phantom_storage::Object;

use crate::fingerprint::Fingerprint;
use crate::ids::SessionId;

/// What the outside world must do to catch up with the state.
#[derive(Default)]
pub struct Effects {
    /// To be written to the catalogue, atomically.
    pub changes: Vec<Change>,
    /// To be sent at once. They start and stop runs, which nobody can observe until a commit.
    pub orders: Vec<(SessionId, Order)>,
    /// To be sent once the changes are durable and this is known still to be the leader. They destroy data.
    pub after_commit: Vec<(SessionId, Order)>,
    /// Sessions that are over.
    pub hang_ups: Vec<SessionId>,
    /// Whether a job or a load ended, which a client may be waiting for.
    pub ended: bool,
}

/// The time, the source of run numbers, and the effects of the event that is being handled.
pub struct Context {
    /// Since this coordinator started.
    now: Duration,
    /// When this coordinator started, in milliseconds since 1970.
    started_at: u64,
    /// When this leader took over, and the cluster's uptime then.
    took_over: (Duration, u64),
    /// See [`Moment::term`].
    term_name: u64,
    last_run: RunId,
    effects: Effects,
    /// Gathered by session, so that a node gets one order however many objects an event frees.
    deletions: BTreeMap<SessionId, Vec<Object>>,
    should_schedule: bool,
}

impl Context {
    pub fn new(now: Duration, started_at: u64, last_run: RunId) -> Self {
        // The first run has the term and a random number in it. One process may lead a term again, if the store forgets it.
        let term_name = Fingerprint::of(&(last_run, started_at, now));
        Self {
            now,
            started_at,
            took_over: (now, 0),
            term_name: u64::from_str_radix(&term_name.as_str()[..16], 16).expect("it is hexadecimal"),
            last_run,
            effects: Effects::default(),
            deletions: BTreeMap::new(),
            should_schedule: true,
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.now = now;
    }

    /// The time since this coordinator started.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The present in milliseconds since 1970.
    pub fn timestamp(&self) -> u64 {
        self.timestamp_of(self.now)
    }

    /// An earlier value of [`Self::now`] in milliseconds since 1970.
    pub fn timestamp_of(&self, moment: Duration) -> u64 {
        self.started_at + moment.as_millis() as u64
    }

    /// For how many milliseconds the cluster has had a leader. Each leader goes on from the last figure that was
    /// committed, by its monotonic clock, so this may lag behind real time but never gains on it.
    pub fn uptime(&self) -> u64 {
        let (moment, uptime) = self.took_over;
        uptime + self.now.saturating_sub(moment).as_millis() as u64
    }

    /// The moment at which this leader took over.
    pub fn first_moment(&self) -> Moment {
        Moment { term: self.term_name, uptime: self.took_over.1 }
    }

    /// Takes a figure that an earlier leader committed.
    pub fn inherit_uptime(&mut self, uptime: u64) {
        self.took_over.1 = self.took_over.1.max(uptime);
    }

    /// A number that no leader has used, and that none will use again.
    pub fn fresh_run(&mut self) -> RunId {
        self.last_run.0 += 1;
        self.last_run
    }

    pub fn write(&mut self, change: Change) {
        self.effects.changes.push(change);
    }

    /// The write that is being put together.
    pub fn changes(&self) -> &[Change] {
        &self.effects.changes
    }

    pub fn send(&mut self, session: SessionId, order: Order) {
        self.effects.orders.push((session, order));
    }

    pub fn send_after_commit(&mut self, session: SessionId, order: Order) {
        self.effects.after_commit.push((session, order));
    }

    pub fn delete_after_commit(&mut self, session: SessionId, object: Object) {
        self.deletions.entry(session).or_default().push(object);
    }

    pub fn hang_up(&mut self, session: SessionId) {
        self.effects.hang_ups.push(session);
    }

    /// Notes that something has happened that might let more work start.
    pub fn wake_scheduler(&mut self) {
        self.should_schedule = true;
    }

    /// Whether the scheduler has been woken since this was last asked.
    pub fn take_wakeup(&mut self) -> bool {
        std::mem::take(&mut self.should_schedule)
    }

    /// Notes that a job or a load has ended. Clients may be waiting for that, and other work for its memory.
    pub fn announce_end(&mut self) {
        self.effects.ended = true;
        self.wake_scheduler();
    }

    /// Whether the write that is being put together ends a job or a load.
    pub fn writes_an_end(&self) -> bool {
        self.effects.ended && !self.changes().is_empty()
    }

    /// All that has been recorded since the last call.
    pub fn take_effects(&mut self) -> Effects {
        let mut effects = std::mem::take(&mut self.effects);
        let deletions = std::mem::take(&mut self.deletions).into_iter();
        // They go first, because the last order that a drained node hears is the one to exit.
        effects
            .after_commit
            .splice(..0, deletions.map(|(session, objects)| (session, Order::Delete(objects))));
        effects
    }
}

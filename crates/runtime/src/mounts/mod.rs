//! Bounds the threads that a mount can hold by not answering.
//!
//! A call on a mount that hangs can be neither cancelled nor killed, so it keeps its thread. Whatever may make such a
//! call therefore takes a *turn* at the mounts that it names, and keeps it until the call returns. Over half of the turns
//! are kept for mounts that have none taken. A bucket counts as a mount.
//!
//! Enough mounts that hang still hold every turn. A mount that has none taken is then given an *extra* turn, with a thread
//! beyond the process's limit. Another is given only if that one hangs too, so each mount that hangs adds at most one thread.
//!
//! `table` finds the mount of a path, and a load's `reader` takes a turn for each poll in which it may read. `roots` keeps
//! a request from calling on mounts that it does not name.

mod call;
mod reader;
mod roots;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::call::Call;
pub use self::call::note_answer;
pub use self::reader::Reader;
pub use self::roots::LazyRoots;
pub use self::table::MountTable;
use crate::Workers;
use crate::drivers::ExtraThread;
use crate::progress::{self, Awaited};

/// A mount is *silent* once it has left a call unanswered for so long.
pub const SILENCE: Duration = Duration::from_secs(10);

/// An extra turn is taken to hang sooner, because the mounts that wait for one are tried one after another.
const EXTRA_SILENCE: Duration = Duration::from_secs(2);

/// What stands between the mounts in the name of a place that has several.
const AND: &str = ", ";

/// Mount points and buckets.
type Names = BTreeSet<String>;

/// Some turns, and who has them. Clones share them.
#[derive(Clone)]
pub struct Mounts {
    turns: usize,
    workers: Arc<Workers>,
    state: Arc<Mutex<State>>,
    has_changed: Arc<Notify>,
}

/// Claims and calls are numbered in the order in which they began.
#[derive(Default)]
struct State {
    next: u64,
    waiting: BTreeMap<u64, Arc<Names>>,
    holding: BTreeMap<u64, Arc<Names>>,
    /// The mount of each, and when it began or last had an answer.
    calls: BTreeMap<u64, (String, Instant)>,
}

/// A turn, or a place in the line for one. Dropping it gives that up.
pub struct Turn {
    mounts: Mounts,
    number: u64,
    names: Arc<Names>,
    /// Present if it is an extra turn, unless the threads are simulated.
    extra: Option<ExtraThread>,
}

/// Which kind of turn a claim has been given.
#[derive(Clone, Copy, PartialEq)]
enum Grant {
    Ordinary,
    Extra,
}

impl Mounts {
    /// So many of the `workers`' threads may call on mounts at once, of which one mount gets half.
    pub fn new(turns: usize, workers: Workers) -> Self {
        assert!(turns >= 2, "one turn is kept from a mount that hangs");
        Self { turns, workers: workers.into(), state: Arc::default(), has_changed: Arc::default() }
    }

    /// Waits for a turn for one long call on some `paths`, or says why there was none within `patience`. Their mounts count
    /// together as one *place*, which is returned too, since nobody can see which of them the call hangs on.
    pub async fn turn_for(&self, paths: Vec<String>, patience: Duration) -> Result<(Turn, String), String> {
        let name = |mounts: Names| Vec::from_iter(mounts).join(AND);
        let table = MountTable::read();
        let as_spelled = name(paths.iter().map(|path| table.mount_of(path)).collect());
        let turn = self.turn_within(&as_spelled, patience).await?;
        let follow = move || paths.iter().map(|path| table.mount_behind_links(path)).collect();
        let place = name(turn.call(follow).await);
        Ok((self.turn_within(&place, patience).await?, place))
    }

    /// The same for a `place` that [`turn_for`](Self::turn_for) has named.
    pub async fn turn_within(&self, place: &str, patience: Duration) -> Result<Turn, String> {
        let turn = timeout(patience, self.turn_at(place)).await;
        turn.map_err(|_| format!("it waits for {place}, while earlier calls have yet to return"))
    }

    /// Waits for a turn at one `place`, however long that takes.
    pub async fn turn_at(&self, place: &str) -> Turn {
        self.turn(Names::from([place.into()]).into()).await
    }

    /// The mounts that have left a call unanswered for at least some `time`.
    pub fn silent_for(&self, time: Duration) -> Vec<String> {
        self.state.lock().silent_for(time).into_iter().cloned().collect()
    }

    async fn turn(&self, names: Arc<Names>) -> Turn {
        let number = self.state.lock().fresh_number();
        self.state.lock().waiting.insert(number, names.clone());
        let mut turn = Turn { mounts: self.clone(), number, names, extra: None };
        loop {
            let change = pin!(self.has_changed.notified());
            let grant = self.state.lock().grant(number, self.turns);
            if let Some(grant) = grant {
                turn.extra = (grant == Grant::Extra).then(|| self.workers.extra_driver()).flatten();
                return turn;
            }
            // A mount may fall silent meanwhile, which frees the others that share a turn with it, or allows an extra one.
            let place = Awaited::Mount(Vec::from_iter(turn.names.iter().cloned()).join(AND));
            let _ = progress::wait_for(place, timeout(SILENCE / 10, change)).await;
        }
    }
}

impl Turn {
    /// Whether it was given because all the others hang.
    pub fn is_extra(&self) -> bool {
        self.extra.is_some()
    }

    /// Makes a blocking `call` on the turn's place. The turn is kept until that returns, even if nobody waits for it any more.
    pub async fn call<T: Send + 'static>(self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let workers = self.mounts.workers.clone();
        let is_extra = self.is_extra();
        let call = move || self.call_here(call);
        if is_extra { workers.blocking_a_driver(call).await } else { workers.blocking(call).await }
    }

    /// The same on this thread, which another turn has provided.
    pub fn call_here<T>(self, call: impl FnOnce() -> T) -> T {
        let place = self.names.first().expect("a turn is at some place");
        let _call = Call::begin(&self.mounts, place.clone());
        call()
    }
}

impl State {
    fn fresh_number(&mut self) -> u64 {
        self.next += 1;
        self.next
    }

    /// The mounts that have left a call unanswered for so long.
    fn silent_for(&self, time: Duration) -> BTreeSet<&String> {
        self.calls.values().filter(|(_, since)| since.elapsed() >= time).map(|(mount, _)| mount).collect()
    }

    /// How many turns are held at mounts that have left a call unanswered for so long.
    fn stuck_for(&self, time: Duration) -> usize {
        let silent = self.silent_for(time);
        self.holding.values().filter(|names| names.iter().any(|name| silent.contains(name))).count()
    }

    /// Gives a claim its turn, if there is one after the earlier claims have had theirs.
    fn grant(&mut self, number: u64, turns: usize) -> Option<Grant> {
        let held = self.holding.len();
        let all_hang = self.stuck_for(SILENCE) >= turns && self.stuck_for(EXTRA_SILENCE) == held;
        let grant = if all_hang { Grant::Extra } else { Grant::Ordinary };
        let has_room = |taken: &Taken, names: &Names| match grant {
            Grant::Ordinary => taken.leaves_room_for(names, turns),
            // Users can name any number of places that have one mount in common.
            Grant::Extra => {
                taken.all == held && taken.has_none_at(names) && !names.iter().any(|name| name.contains(AND))
            }
        };

        let silent = self.silent_for(SILENCE);
        let mut taken = Taken::default();
        for names in self.holding.values() {
            // A turn that is stuck on one of its mounts makes no call on the others.
            let is_stuck = names.iter().any(|name| silent.contains(name));
            taken.add(names.iter().filter(|name| !is_stuck || silent.contains(name)));
        }
        let own = &self.waiting[&number];
        let mut earlier = self.waiting.range(..number);
        while has_room(&taken, own) {
            let Some((_, names)) = earlier.next() else {
                self.holding.extend(self.waiting.remove_entry(&number));
                return Some(grant);
            };
            if has_room(&taken, names) {
                taken.add(names.iter());
            }
        }
        None
    }
}

/// A count of turns.
#[derive(Default)]
struct Taken<'a> {
    mounts: BTreeSet<&'a String>,
    all: usize,
    /// Those at a mount that already had one.
    further: usize,
}

impl<'a> Taken<'a> {
    fn add(&mut self, names: impl Iterator<Item = &'a String>) {
        let repeated = names.filter(|name| !self.mounts.insert(name)).count();
        self.all += 1;
        self.further += repeated.min(1);
    }

    fn has_none_at(&self, names: &Names) -> bool {
        names.iter().all(|name| !self.mounts.contains(name))
    }

    fn leaves_room_for(&self, names: &Names, turns: usize) -> bool {
        self.all < turns && (self.has_none_at(names) || self.further < turns / 2 - 1)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.mounts.state.lock();
        state.waiting.remove(&self.number);
        state.holding.remove(&self.number);
        drop(state);
        self.mounts.has_changed.notify_waiters();
    }
}

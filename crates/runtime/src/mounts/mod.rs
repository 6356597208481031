//! Bounds the threads that a mount can hold by not answering.
//!
//! A call on a mount that hangs can be neither cancelled nor killed, so it keeps its thread. Whatever may make such a
//! call therefore takes a *turn* at the mounts that it names, and keeps it until the call returns. Over half of the turns
//! are kept for mounts that have none taken. A bucket counts as a mount.
//!
//! Enough mounts that hang still hold every turn. A node then gives an *extra* turn, with a thread beyond its limit, to a
//! mount that has none taken. It gives another only if that one hangs too, so each mount that hangs adds at most one thread.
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
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use self::call::Call;
pub use self::call::note_answer;
pub use self::reader::Reader;
pub use self::roots::LazyRoots;
pub use self::table::MountTable;
use crate::Workers;
use crate::drivers::{Drivers, ExtraThread};

/// A mount is *silent* once it has left a call unanswered for so long.
pub const SILENCE: Duration = Duration::from_secs(10);

/// An extra turn is taken to hang sooner, because the mounts that wait for one are tried one after another.
const EXTRA_SILENCE: Duration = Duration::from_secs(2);

/// Mount points and buckets.
type Names = BTreeSet<String>;

/// Some turns, and who has them. Clones share them.
#[derive(Clone)]
pub struct Mounts {
    turns: usize,
    /// Where the threads of extra turns are added. Without it there are no such turns.
    drivers: Option<Arc<Drivers>>,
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
    /// Present if it is an extra turn.
    extra: Option<ExtraThread>,
}

/// Which kind of turn a claim has been given.
#[derive(PartialEq)]
enum Grant {
    Ordinary,
    Extra,
}

impl Mounts {
    /// So many threads may call on mounts at once, of which one mount gets half.
    pub fn new(turns: usize) -> Self {
        Self::with_extra_turns(turns, None)
    }

    pub(crate) fn with_extra_turns(turns: usize, drivers: Option<Arc<Drivers>>) -> Self {
        assert!(turns >= 2, "one turn is kept from a mount that hangs");
        Self { turns, drivers, state: Arc::default(), has_changed: Arc::default() }
    }

    /// Makes a blocking `call` on one `mount`, in a turn. It keeps that until it returns, even if nobody waits for it any more.
    pub async fn call<T: Send + 'static>(
        &self,
        workers: &Workers,
        mount: &str,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.turn_at(mount).await;
        let is_extra = turn.extra.is_some();
        let mount = mount.to_owned();
        let call = move || {
            let turn = turn;
            let _call = Call::begin(&turn.mounts, mount);
            call()
        };
        if is_extra { workers.blocking_a_driver(call).await } else { workers.blocking(call).await }
    }

    /// Waits for a turn for one long call on some `paths`, or says why there was none within `patience`. Their mounts count
    /// together as one *place*, which is returned too, since nobody can see which of them the call hangs on.
    pub async fn turn_for(&self, paths: Vec<String>, patience: Duration) -> Result<(Turn, String), String> {
        let name = |mounts: Names| Vec::from_iter(mounts).join(", ");
        let table = MountTable::read();
        let as_spelled = name(paths.iter().map(|path| table.mount_of(path)).collect());
        let turn = self.turn_within(&as_spelled, patience).await?;
        let follow = move || {
            let _turn = turn;
            paths.iter().map(|path| table.mount_behind_links(path)).collect()
        };
        let place = name(spawn_blocking(follow).await.expect("following links does not panic"));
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

    async fn turn(&self, names: Arc<Names>) -> Turn {
        let number = self.state.lock().fresh_number();
        self.state.lock().waiting.insert(number, names.clone());
        let mut turn = Turn { mounts: self.clone(), number, extra: None };
        loop {
            let change = pin!(self.has_changed.notified());
            let grant = self.state.lock().grant(number, self.turns, self.drivers.is_some());
            if let Some(grant) = grant {
                turn.extra = self.drivers.as_ref().filter(|_| grant == Grant::Extra).map(Drivers::extra);
                return turn;
            }
            // A mount may fall silent meanwhile, which frees the others that share a turn with it, or allows an extra one.
            let _ = timeout(SILENCE / 10, change).await;
        }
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
    fn grant(&mut self, number: u64, turns: usize, may_add: bool) -> Option<Grant> {
        let held = self.holding.len();
        let all_hang = may_add && self.stuck_for(SILENCE) >= turns && self.stuck_for(EXTRA_SILENCE) == held;
        let room = if all_hang {
            Room { all: held + 1, further: 0 }
        } else {
            Room { all: turns, further: turns / 2 - 1 }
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
        while taken.leaves_room_for(own, room) {
            let Some((_, names)) = earlier.next() else {
                self.holding.extend(self.waiting.remove_entry(&number));
                return Some(if all_hang { Grant::Extra } else { Grant::Ordinary });
            };
            if taken.leaves_room_for(names, room) {
                taken.add(names.iter());
            }
        }
        None
    }
}

/// How many turns may be [`Taken`].
#[derive(Clone, Copy)]
struct Room {
    all: usize,
    further: usize,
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

    fn leaves_room_for(&self, names: &Names, room: Room) -> bool {
        let is_first = names.iter().all(|name| !self.mounts.contains(name));
        self.all < room.all && (is_first || self.further < room.further)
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

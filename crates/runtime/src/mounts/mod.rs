//! Bounds the threads that a mount can hold by not answering.
//!
//! A call on a mount that hangs can be neither cancelled nor killed, so it keeps its thread. Whatever may make such a
//! call therefore takes a *turn* at the mounts that it names, and keeps it until the call returns. Over half of the turns
//! are kept for mounts that have none taken. A bucket counts as a mount.
//!
//! `table` finds the mount of a path, and a load's `reader` takes a turn for each poll in which it may read. `roots` keeps
//! a request from calling on mounts that it does not name.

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

pub use self::reader::{Reader, note_answer};
pub use self::roots::LazyRoots;
pub use self::table::MountTable;

/// A mount is *silent* once it has left a call unanswered for so long.
pub const SILENCE: Duration = Duration::from_secs(10);

/// Mount points and buckets.
type Names = BTreeSet<String>;

/// Some turns, and who has them. Clones share them.
#[derive(Clone)]
pub struct Mounts {
    turns: usize,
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
}

impl Mounts {
    /// So many threads may call on mounts at once, of which one mount gets half.
    pub fn new(turns: usize) -> Self {
        assert!(turns >= 2, "one turn is kept from a mount that hangs");
        Self { turns, state: Arc::default(), has_changed: Arc::default() }
    }

    /// How many turns there are.
    pub fn count(&self) -> usize {
        self.turns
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
        let turn = Turn { mounts: self.clone(), number };
        loop {
            let change = pin!(self.has_changed.notified());
            if self.state.lock().grant(number, self.turns) {
                return turn;
            }
            // A mount may fall silent meanwhile, which frees the others that share a turn with it.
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

    /// Gives a claim its turn, if there is one after the earlier claims have had theirs.
    fn grant(&mut self, number: u64, turns: usize) -> bool {
        let silent = self.silent_for(SILENCE);
        let mut taken = Taken::default();
        for names in self.holding.values() {
            // A turn that is stuck on one of its mounts makes no call on the others.
            let is_stuck = names.iter().any(|name| silent.contains(name));
            taken.add(names.iter().filter(|name| !is_stuck || silent.contains(name)));
        }
        for (_, names) in self.waiting.range(..number) {
            if taken.leaves_room_for(names, turns) {
                taken.add(names.iter());
            }
        }
        if !taken.leaves_room_for(&self.waiting[&number], turns) {
            return false;
        }
        self.holding.extend(self.waiting.remove_entry(&number));
        true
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

    fn leaves_room_for(&self, names: &Names, turns: usize) -> bool {
        let is_first = names.iter().all(|name| !self.mounts.contains(name));
        self.all < turns && (is_first || self.further < turns / 2 - 1)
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

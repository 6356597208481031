//! The leader's handle, and the task behind it that commits writes in groups and sends heartbeats.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::log::Log;
use crate::term::{Deposed, HEARTBEAT};
use crate::{Backup, Change, Error, Room, Store, Tail};

/// What saves a catalogue that the store no longer has.
pub(crate) type Rescue = Arc<dyn Fn(Backup) + Send + Sync>;

/// One term of leadership. Dropping every clone ends it.
#[derive(Clone)]
pub struct Leader {
    term: u64,
    store: Arc<dyn Store>,
    /// For how long a standby lets it be silent.
    patience: Duration,
    /// Bounded by the callers, because each write has someone who waits for it.
    writes: mpsc::UnboundedSender<Write>,
    /// How the term ended. A `watch` would wake its waiters in a random order, which no simulation could replay.
    ending: Shared<oneshot::Receiver<Result<(), Deposed>>>,
    gauges: Arc<Mutex<Gauges>>,
    tail: Tail,
    rescue: Rescue,
}

/// What the handles and the task tell each other.
struct Gauges {
    /// As of the last commit.
    room: Room,
    /// The size of the changes that wait to be committed.
    queued_bytes: u64,
    /// How much longer the task vouches for its coordinator.
    trust: Duration,
    /// When the last write or heartbeat began that has succeeded.
    heard_at: Option<Instant>,
}

struct Write {
    changes: Vec<Change>,
    sequel: Sequel,
    /// Receives the backup, if one was wanted.
    committed: oneshot::Sender<Option<Backup>>,
}

/// What is done once a write has been committed.
enum Sequel {
    Nothing,
    Backup,
    Disown,
    /// These changes are committed in a term after this one, and the lead is given up.
    Recover(u64, Vec<Change>),
}

impl Leader {
    /// If the term ends against the leader's will, `bequeath` is given the log before anybody is told.
    pub(crate) fn start(
        mut log: Log,
        patience: Duration,
        rescue: Rescue,
        bequeath: impl FnOnce(Log) + Send + 'static,
    ) -> Self {
        let term = log.term();
        let (writes, queue) = mpsc::unbounded_channel();
        let (announce, ending) = oneshot::channel();
        let heartbeats = log.store().is_shared();
        let gauges = Gauges { room: log.room(), queued_bytes: 0, trust: Duration::MAX, heard_at: None };
        let gauges = Arc::new(Mutex::new(gauges));
        let leader = Self {
            term,
            store: log.store(),
            patience,
            writes,
            ending: ending.shared(),
            gauges: gauges.clone(),
            tail: log.tail(),
            rescue,
        };
        tokio::spawn(async move {
            let ending = lead(&mut log, queue, &gauges, heartbeats).await;
            if ending.is_err() {
                bequeath(log);
            }
            announce.send(ending)
        });
        leader
    }

    /// Whether the store is one that other coordinators can use too.
    pub fn has_shared_store(&self) -> bool {
        self.store.is_shared()
    }

    /// Whether it has been silent for so long that a standby may have taken over. This costs the store nothing, but relies on
    /// clocks, so only a [`write`](Self::write) proves that it leads.
    pub fn may_have_a_successor(&self) -> bool {
        self.has_shared_store() && self.gauges.lock().heard_at.is_none_or(|at| at.elapsed() >= self.patience)
    }

    /// See [`Store::try_another_member`].
    pub fn try_another_member(&self) {
        self.store.try_another_member();
    }

    /// Shows that the coordinator is not stuck. Unless this is called again `within` that time, heartbeats and writes
    /// stop until it is, so that a standby can take over.
    pub fn show_progress(&self, within: Duration) {
        self.gauges.lock().trust = within;
    }

    /// What the catalogue can take beyond the writes of all earlier calls.
    pub fn room(&self) -> Room {
        let Gauges { room, queued_bytes, .. } = *self.gauges.lock();
        Room { bytes: room.bytes.saturating_sub(queued_bytes), ..room }
    }

    /// A number higher than that of every earlier leader.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Commits the changes atomically, after those of all earlier calls, whether or not the future is
    /// awaited. With no changes, success proves that this was still the leader after the call began.
    pub fn write(&self, changes: Vec<Change>) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.enqueue(changes, Sequel::Nothing).map(|outcome| outcome.map(drop))
    }

    /// The catalogue with at least the writes of all earlier calls in it, and nothing that is not committed.
    pub async fn backup(&self) -> Result<Backup, Deposed> {
        Ok(self.enqueue(Vec::new(), Sequel::Backup).await?.expect("a backup was asked for"))
    }

    /// Has the catalogue saved outside the store, before some of its writes are given up.
    pub async fn rescue(&self) -> Result<(), Deposed> {
        self.backup().await.map(&*self.rescue)
    }

    /// Ends the term, and says that no client was told of anything in it. A leader whose writes the store had forgotten
    /// before this one took over may then still write them back.
    pub async fn disown(&self) -> Result<(), Deposed> {
        self.enqueue(Vec::new(), Sequel::Disown).await.map(drop)
    }

    /// The latest writes that have been committed.
    pub fn tail(&self) -> &Tail {
        &self.tail
    }

    /// Commits the changes that bring back what the store has forgotten, and ends the term. Every later term is higher
    /// than `spent_term`, in which the forgotten writes may have been made.
    pub async fn recover(&self, changes: Vec<Change>, spent_term: u64) -> Result<(), Deposed> {
        self.enqueue(Vec::new(), Sequel::Recover(spent_term, changes)).await.map(drop)
    }

    fn enqueue(
        &self,
        changes: Vec<Change>,
        sequel: Sequel,
    ) -> impl Future<Output = Result<Option<Backup>, Deposed>> + Send + use<> {
        let (committed, outcome) = oneshot::channel();
        self.gauges.lock().queued_bytes += bytes_of(&changes);
        // If the term is over, the write is dropped and `outcome` says so.
        let _ = self.writes.send(Write { changes, sequel, committed });
        let leader = self.clone();
        async move {
            match outcome.await {
                Ok(backup) => Ok(backup),
                Err(_) => Err(leader.deposed().await),
            }
        }
    }

    /// Returns when the term is known to be over.
    pub async fn deposed(&self) -> Deposed {
        let reason = self.ending.clone().await.ok().and_then(Result::err);
        reason.unwrap_or_else(|| Error::new("the coordinator is shutting down").into())
    }
}

fn bytes_of(changes: &[Change]) -> u64 {
    changes.iter().map(|change| change.bytes() as u64).sum()
}

/// Commits writes until the term ends. Writes that arrive during one commit share the next.
async fn lead(
    log: &mut Log,
    mut queue: mpsc::UnboundedReceiver<Write>,
    gauges: &Mutex<Gauges>,
    heartbeats: bool,
) -> Result<(), Deposed> {
    let mut measured_at = Instant::now();
    loop {
        let began = Instant::now();
        let mut writes = Vec::new();
        tokio::select! {
            biased;
            count = queue.recv_many(&mut writes, usize::MAX) => if count == 0 { return Ok(()) },
            () = sleep(HEARTBEAT) => {}
        }
        let changes: Vec<_> = writes.iter_mut().flat_map(|write| write.changes.drain(..)).collect();
        let bytes = bytes_of(&changes);
        // An empty write only checks for a rival. A store that is not shared has none, so it skips the fsync.
        if heartbeats || !changes.is_empty() {
            let sent_at = Instant::now();
            log.append(changes).await?;
            gauges.lock().heard_at = Some(sent_at);
        }
        if bytes > 0 || measured_at.elapsed() >= HEARTBEAT {
            let room = log.measure_room().await;
            measured_at = Instant::now();
            let mut gauges = gauges.lock();
            gauges.room = room;
            gauges.queued_bytes -= bytes;
        }
        for Write { sequel, committed, .. } in writes {
            let mut backup = None;
            match sequel {
                Sequel::Nothing => {}
                Sequel::Backup => {
                    backup = Some(Backup { term: log.term(), contents: log.copy_contents().await? })
                }
                Sequel::Disown => {
                    log.disown().await?;
                    let _ = committed.send(None);
                    return Ok(());
                }
                Sequel::Recover(spent_term, changes) => {
                    log.skip_terms(spent_term).await?;
                    log.append(changes).await?;
                    let _ = committed.send(None);
                    return Ok(());
                }
            }
            let _ = committed.send(backup);
        }
        // A longer round means that the store was slow or the whole process paused, which is no fault of the coordinator.
        if heartbeats && !spend_trust(gauges, began.elapsed().min(HEARTBEAT)) {
            warn!("the coordinator is stuck, so it sends no more heartbeats");
            while gauges.lock().trust.is_zero() && !queue.is_closed() {
                sleep(HEARTBEAT).await;
            }
        }
    }
}

/// Says whether any is left.
fn spend_trust(gauges: &Mutex<Gauges>, time: Duration) -> bool {
    let trust = &mut gauges.lock().trust;
    *trust = trust.saturating_sub(time);
    !trust.is_zero()
}

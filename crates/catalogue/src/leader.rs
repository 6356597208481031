//! The leader's handle, and the task behind it that commits writes in groups and sends heartbeats.

use futures::FutureExt;
use futures::future::Shared;
use tokio::sync::{mpsc, oneshot};

use crate::log::Log;
use crate::term::{Deposed, HEARTBEAT};
use crate::{Backup, Change, Error};

/// One term of leadership. Dropping every clone ends it.
#[derive(Clone)]
pub struct Leader {
    term: u64,
    /// Bounded by the callers, because each write has someone who waits for it.
    writes: mpsc::UnboundedSender<Write>,
    /// How the term ended. A `watch` would wake its waiters in a random order, which no simulation could replay.
    ending: Shared<oneshot::Receiver<Result<(), Deposed>>>,
}

struct Write {
    changes: Vec<Change>,
    wants_backup: bool,
    /// Receives the backup, if one was wanted.
    committed: oneshot::Sender<Option<Backup>>,
}

impl Leader {
    pub(crate) fn start(log: Log, heartbeats: bool) -> Self {
        let term = log.term();
        let (writes, queue) = mpsc::unbounded_channel();
        let (announce, ending) = oneshot::channel();
        tokio::spawn(async move { announce.send(lead(log, queue, heartbeats).await) });
        Self { term, writes, ending: ending.shared() }
    }

    /// A number higher than that of every earlier leader.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Commits the changes atomically, after those of all earlier calls, whether or not the future is
    /// awaited. With no changes, success proves that this was still the leader after the call began.
    pub fn write(&self, changes: Vec<Change>) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.enqueue(changes, false).map(|outcome| outcome.map(drop))
    }

    /// The catalogue with at least the writes of all earlier calls in it, and nothing that is not committed.
    pub async fn backup(&self) -> Result<Backup, Deposed> {
        Ok(self.enqueue(Vec::new(), true).await?.expect("a backup was asked for"))
    }

    fn enqueue(
        &self,
        changes: Vec<Change>,
        wants_backup: bool,
    ) -> impl Future<Output = Result<Option<Backup>, Deposed>> + Send + use<> {
        let (committed, outcome) = oneshot::channel();
        // If the term is over, the write is dropped and `outcome` says so.
        let _ = self.writes.send(Write { changes, wants_backup, committed });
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

/// Commits writes until the term ends. Writes that arrive during one commit share the next.
async fn lead(
    mut log: Log,
    mut queue: mpsc::UnboundedReceiver<Write>,
    heartbeats: bool,
) -> Result<(), Deposed> {
    loop {
        let mut writes = Vec::new();
        tokio::select! {
            biased;
            count = queue.recv_many(&mut writes, usize::MAX) => if count == 0 { return Ok(()) },
            () = tokio::time::sleep(HEARTBEAT), if heartbeats => {}
        }
        let changes: Vec<_> = writes.iter_mut().flat_map(|write| write.changes.drain(..)).collect();
        // An empty write only checks for a rival. A store that is not shared has none, so it skips the fsync.
        if heartbeats || !changes.is_empty() {
            log.append(changes).await?;
        }
        for write in writes {
            let backup =
                write.wants_backup.then(|| Backup { term: log.term(), contents: log.contents.clone() });
            let _ = write.committed.send(backup);
        }
    }
}

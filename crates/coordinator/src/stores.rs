//! Has a leader give way if it alone gets no answer from a *store*, a bucket or a mount that a load or an export names.
//!
//! Only the leader surveys input and publishes folders. So while requests name a store, it makes a cheap call there every few
//! seconds. It is *cut off* if its own call has no answer and a standby's has. Requests then wait, since they might fail, and if
//! that lasts it offers the lead. Their clients repeat them to the successor. A refusal of a coordinator's credentials is no answer.
//!
//! A leader that S3 has never answered cannot tell an outage from a wrong endpoint, so it asks the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use phantom_protocol::Reaches;
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts};
use phantom_store::{Outage, Reach, is_s3};
use phantom_transport::Client;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::leader::Leadership;
use crate::single_flight::SingleFlight;

/// How long one round waits for a call. The next round waits for the same call, so a late answer counts too.
const CALL: Duration = Duration::from_secs(5);
/// The pause between two rounds, and the longest that one request waits for a verdict.
const PAUSE: Duration = Duration::from_secs(2);
/// For how long a leader is cut off before it offers the lead. It outlasts a request to S3 on one dead connection.
const PATIENCE: Duration = Duration::from_secs(35);
/// For how much longer requests wait for a successor. After that they take their chances here. Both times together are under
/// the minute after which a queued export is given up, since a request that waits does not count as asking for it.
const HANDOVER: Duration = Duration::from_secs(20);
/// A store is watched for so long after a request last named it.
const INTEREST: Duration = Duration::from_secs(30);
/// How many stores are watched at once. Each may hold one of the threads that all requests block on.
const MOST_STORES: usize = 32;
/// How many nodes are asked whether S3 answers them, and for how long.
const NODES_ASKED: usize = 3;
const NODES_PATIENCE: Duration = Duration::from_secs(10);

/// What a coordinator knows of the stores.
pub struct Stores {
    watched: Mutex<BTreeMap<String, Watched>>,
    calls: SingleFlight<Reach>,
    turns: Mounts,
    peers: Client,
}

struct Watched {
    named_at: Instant,
    verdict: watch::Receiver<Verdict>,
}

/// What the latest round has found, once there has been one.
type Verdict = Option<Cut>;

impl Stores {
    pub fn new(peers: Client, workers: Workers) -> Self {
        let turns = Mounts::new(MOST_STORES, workers);
        Self { watched: Mutex::default(), calls: SingleFlight::new(), turns, peers }
    }

    /// Watches the stores of these `paths`, and says why a request that names them must wait, if it must.
    pub async fn hold(self: &Arc<Self>, leadership: &Arc<Leadership>, paths: Vec<String>) -> Option<String> {
        if leadership.standbys().is_empty() {
            return None;
        }
        let table = MountTable::read();
        let stores = BTreeSet::from_iter(paths.iter().map(|path| table.mount_of(path)));
        let watched = Vec::from_iter(stores.iter().filter_map(|it| Some((it, self.watch(leadership, it)?))));
        let deadline = Instant::now() + PAUSE;
        for (store, verdict) in watched {
            if !lets_pass(verdict, deadline).await {
                return Some(format!(
                    "the coordinator waits for {store}, which does not answer it or refuses its credentials"
                ));
            }
        }
        None
    }

    /// Whether S3 is known to be there, although it has failed this process on one of these `paths`. If it answers a node,
    /// its outages are waited out from now on.
    pub async fn confirm_endpoint(&self, leadership: &Leadership, paths: &[String]) -> bool {
        let Some(url) = paths.iter().find(|path| is_s3(path)) else { return false };
        if !Outage::is_endpoint_known() {
            let request = Reaches(MountTable::default().mount_of(url));
            let nodes = leadership.peek(|view| view.members.roster().addresses(view.members.ring().nodes()));
            let chosen = nodes.iter().step_by(nodes.len().div_ceil(NODES_ASKED).max(1));
            let answers = FuturesUnordered::from_iter(chosen.map(|node| self.peers.call(node, &request)));
            let any_reaches = answers.any(|answer| std::future::ready(matches!(answer, Ok(true))));
            if timeout(NODES_PATIENCE, any_reaches).await == Ok(true) {
                Outage::note_endpoint_known();
            }
        }
        Outage::is_endpoint_known()
    }

    /// What this process's own call on a store shows.
    pub async fn reach(&self, store: &str) -> Reach {
        self.reach_by(Reach::of, store, &MountTable::numbers_at(store)).await
    }

    /// A `call` that hangs is waited for again only by those who name the same mount `numbers`.
    async fn reach_by(
        &self,
        call: impl FnOnce(&str) -> Reach + Send + 'static,
        store: &str,
        numbers: &[u64],
    ) -> Reach {
        let turns = self.turns.clone();
        let place = store.to_owned();
        let call = async move {
            // Other stores may hold every turn, which says nothing of this one.
            let Ok(turn) = turns.turn_within(&place, PAUSE).await else { return Reach::Unknown };
            turn.call(move || call(&place)).await
        };
        self.calls
            .join(&format!("{numbers:?} {store}"), None, store, CALL, call)
            .await
            .unwrap_or(Reach::Silent)
    }

    fn watch(
        self: &Arc<Self>,
        leadership: &Arc<Leadership>,
        store: &str,
    ) -> Option<watch::Receiver<Verdict>> {
        let mut watched = self.watched.lock();
        if !watched.contains_key(store) && watched.len() < MOST_STORES {
            let (findings, verdict) = watch::channel(None);
            watched.insert(store.into(), Watched { named_at: Instant::now(), verdict });
            tokio::spawn(self.clone().follow(leadership.clone(), store.into(), findings));
        }
        let watched = watched.get_mut(store)?;
        watched.named_at = Instant::now();
        Some(watched.verdict.clone())
    }

    async fn follow(
        self: Arc<Self>,
        leadership: Arc<Leadership>,
        store: String,
        findings: watch::Sender<Verdict>,
    ) {
        let rounds = async {
            let mut cut = Cut::default();
            // A survey or an export that these requests have begun may hang for good in a mount that is replaced meanwhile. Only
            // a successor can then go on with it, so a call that hangs there counts for as long as they keep coming.
            let numbers = MountTable::numbers_at(&store);
            while self.watched.lock()[&store].named_at.elapsed() < INTEREST {
                cut.note(self.is_cut_off(&leadership, &store, &numbers).await);
                findings.send_replace(Some(cut));
                if cut.has_lasted() {
                    leadership.note_cut_from(&store);
                }
                sleep(PAUSE).await;
            }
        };
        tokio::select! { biased; () = leadership.closed() => {}, () = rounds => {} }
        self.watched.lock().remove(&store);
    }

    async fn is_cut_off(&self, leadership: &Leadership, store: &str, numbers: &[u64]) -> bool {
        if !matches!(self.reach_by(Reach::of, store, numbers).await, Reach::Silent | Reach::Refuses) {
            return false;
        }
        let request = Reaches(store.into());
        let standbys = leadership.standbys();
        let asked = standbys.iter().map(|standby| timeout(CALL, self.peers.call(standby, &request)));
        join_all(asked).await.iter().any(|answer| matches!(answer, Ok(Ok(true))))
    }
}

/// Whether a request may go on by the `deadline`. A hold ends on time, however long the round under way takes.
async fn lets_pass(mut verdict: watch::Receiver<Verdict>, deadline: Instant) -> bool {
    let is_clear = |verdict: &Verdict| verdict.is_some_and(|cut| !cut.holds_requests());
    timeout_at(deadline, verdict.wait_for(is_clear)).await.is_ok_and(|it| it.is_ok())
}

/// Since when every round has found the leader cut off.
#[derive(Clone, Copy, Default)]
struct Cut(Option<Instant>);

impl Cut {
    fn note(&mut self, is_cut_off: bool) {
        self.0 = is_cut_off.then(|| self.0.unwrap_or_else(Instant::now));
    }

    fn has_lasted(&self) -> bool {
        self.0.is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    fn holds_requests(&self) -> bool {
        self.0.is_some_and(|since| since.elapsed() < PATIENCE + HANDOVER)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use phantom_transport::Network;

    use super::*;

    #[tokio::test]
    async fn a_call_that_hangs_for_good_does_not_count_against_a_fresh_mount() {
        let stores = Stores::new(Client::new(Network::in_process()), Workers::new(2));
        let (_mount, answer) = std::sync::mpsc::channel::<()>();
        let hangs = move |_: &str| answer.recv().map_or(Reach::Unknown, |()| Reach::Answers);
        assert!(stores.reach_by(hangs, "/mnt", &[7]).now_or_never().is_none());
        let fresh =
            async { while stores.reach_by(|_| Reach::Answers, "/mnt", &[9]).await != Reach::Answers {} };
        assert!(timeout(Duration::from_secs(60), fresh).await.is_ok());
        let old = timeout(PAUSE / 10, stores.reach_by(|_| Reach::Answers, "/mnt", &[7])).await;
        assert_ne!(old, Ok(Reach::Answers), "a second call was made in the mount that hangs");
    }

    #[tokio::test(start_paused = true)]
    async fn a_hold_ends_within_a_minute_though_no_round_ends_then() {
        let began = Instant::now();
        let (_findings, verdict) = watch::channel(Some(Cut(Some(began))));
        while !lets_pass(verdict.clone(), Instant::now() + PAUSE).await {
            assert!(began.elapsed() < Duration::from_secs(58), "a queued export is about to be given up");
        }
        assert!(began.elapsed() >= PATIENCE + HANDOVER);
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unbroken_cut_counts_and_it_holds_requests_for_a_bounded_time() {
        let mut cut = Cut::default();
        for is_cut_off in [true, false, true] {
            sleep(PATIENCE).await;
            cut.note(is_cut_off);
            assert_eq!((cut.has_lasted(), cut.holds_requests()), (false, is_cut_off));
        }
        for (time, holds) in [(PATIENCE, true), (HANDOVER, false)] {
            sleep(time).await;
            cut.note(true);
            assert_eq!((cut.has_lasted(), cut.holds_requests()), (true, holds));
        }
    }
}

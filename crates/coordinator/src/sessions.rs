//! The coordinator's end of its sessions: as leader with everyone else, and as standby with the leader.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use phantom_catalogue::Catalogue;
use phantom_protocol::{Hello, Order, Report, STRETCH, Silence, heartbeat};
use phantom_transport::{Network, Receiver, Sender};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};

use crate::Config;
use crate::cluster::Mail;
use crate::leader::Leadership;
use crate::receiving::{receive, receive_long};

/// A standby asks a node that has no leader several times in this time whether it still waits.
const CALL_MEMORY: Duration = Duration::from_secs(3);

/// The nodes that have called this coordinator while it stood by.
#[derive(Default)]
pub struct Callers {
    heard_at: Mutex<BTreeMap<String, Instant>>,
    /// Tells that this coordinator has begun to lead.
    pub lead_taken: Notify,
}

impl Callers {
    /// Keeps a node's session for as long as it waits. If each were hung up on, all would dial again and again, and take the
    /// processor that a standby needs to take over.
    async fn keep(
        &self,
        name: &str,
        orders: &mut Sender<Order>,
        reports: &mut Receiver<Report>,
        silence: Silence,
    ) {
        loop {
            self.heard_at.lock().insert(name.to_owned(), Instant::now());
            if orders.send(&Order::StandBy).await.is_err() {
                return;
            }
            let Ok(Report::Waiting) = silence.receive(reports).await else { return };
            sleep(heartbeat(silence.0).min(CALL_MEMORY / 6)).await;
            if reports.has_ended() {
                return;
            }
        }
    }

    pub fn recent(&self) -> Vec<String> {
        let mut calls = self.heard_at.lock();
        calls.retain(|_, called_at| called_at.elapsed() < CALL_MEMORY);
        calls.keys().cloned().collect()
    }
}

/// Serves one session until it breaks, falls silent or is ended. A standby hangs up on a node when it takes over.
pub async fn serve(
    leadership: impl FnOnce() -> Option<Arc<Leadership>>,
    callers: Arc<Callers>,
    mut orders: Sender<Order>,
    mut reports: Receiver<Report>,
    timeout: Duration,
) {
    let silence = Silence(timeout);
    // This is created first, so that the lead is not taken unnoticed in between.
    let lead_taken = callers.lead_taken.notified();
    let Some(leadership) = leadership() else {
        if let Some(Report::Hello(hello)) = receive_long(&mut reports, &mut orders, silence).await
            && let Hello::Node(hello) = *hello
        {
            // The rest of it may be large.
            let name = hello.process.id.clone();
            drop(hello);
            let keep = callers.keep(&name, &mut orders, &mut reports, silence);
            tokio::select! { biased; () = lead_taken => {}, () = keep => {} }
        }
        return;
    };
    let called_at = Instant::now();
    let Some(Report::Hello(mut hello)) = receive_long(&mut reports, &mut orders, silence).await else {
        return;
    };
    // A node that is welcomed writes down the cluster's id, which must therefore be durable here first.
    let confirm = async { (leadership.greetings.read().await, leadership.confirm().await) };
    // A caller that heard nothing meanwhile would hang up, and bring its whole greeting again.
    let reassure = async {
        sleep(heartbeat(timeout)).await;
        while !matches!(*hello, Hello::Node(_))
            || orders.send(&Order::Heartbeat).now_or_never().is_some_and(|sent| sent.is_ok())
        {
            sleep(heartbeat(timeout)).await;
        }
    };
    let (greeting, confirmed) = tokio::select! { biased; it = confirm => it, () = reassure => return };
    if confirmed.is_err() {
        drop(greeting);
        if let Hello::Node(hello) = *hello {
            leadership.recall(&hello, orders, reports).await;
        }
        return;
    }
    if let Hello::Node(hello) = &*hello
        && (leadership.overtake(hello).await || leadership.seek_kept_write(hello))
    {
        return;
    }
    if let Hello::Node(hello) = &mut *hello {
        // To let it in would fail it at once, and with it any later session of the same node.
        if reports.has_ended() {
            return;
        }
        // Its lease has gone on running out meanwhile.
        hello.leased_at = hello.leased_at.map(|at| at.saturating_sub(called_at.elapsed()));
    }
    let (session, send) = leadership.open(orders, heartbeat(timeout));
    // The cluster judges a node's silence. This limit only frees a connection that is too full to be ended.
    let silence = if matches!(*hello, Hello::Node(_)) { Silence(timeout * (STRETCH + 1)) } else { silence };
    leadership.post(session, Mail::Hello(hello));
    drop(greeting);
    // A node asks about only a few links at a time.
    let (ask, mut asked) = mpsc::unbounded_channel();
    let vouch = async {
        let mut permits = Vec::new();
        // A leader that has been deposed would not know of its successor's revocations.
        while asked.recv_many(&mut permits, usize::MAX).await > 0 && leadership.confirm().await.is_ok() {
            leadership.act(|cluster| cluster.vouch(session, permits.drain(..)));
        }
        std::future::pending().await
    };
    let listen = async {
        let note_life = || leadership.act(|cluster| cluster.hear_part(session));
        while let Some(report) = receive(&mut reports, silence, heartbeat(timeout), note_life).await {
            match report {
                Report::Permit(permit) => ask.send(permit).expect("it is heard as long as the session"),
                report => leadership.hear(session, report),
            }
        }
    };
    tokio::select! {
        biased;
        () = leadership.closed() => return,
        () = send => {}
        () = listen => {}
        () = vouch => {}
    }
    leadership.post(session, Mail::Goodbye);
}

/// Keeps a session with whoever leads, so that the cluster's status shows this standby as up and the leader learns
/// of its `callers`. Notes the leader's URL for clients.
pub async fn stand_by(
    config: &Config,
    catalogue: &Catalogue,
    network: &Network,
    callers: &Callers,
    leader_url: &Mutex<Option<String>>,
) -> Infallible {
    let silence = Silence(config.failure_timeout);
    let pause = heartbeat(config.failure_timeout);
    let attend = || async {
        let leader = catalogue.leader().await.ok()??;
        let (address, url) = leader.split_once(' ')?;
        *leader_url.lock() = Some(url.to_owned());
        let (mut reports, mut orders) = network.session::<Report, Order>(&address.into()).await.ok()?;
        let hello = Hello::Standby(config.process.clone());
        reports.send(&Report::Hello(hello.into())).await.ok()?;
        while silence.receive(&mut orders).await.is_ok() {
            reports.send(&Report::Callers(callers.recent())).await.ok()?;
        }
        Some(())
    };
    loop {
        attend().await;
        sleep(pause / 4).await;
    }
}

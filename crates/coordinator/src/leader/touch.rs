//! What a leader does when it lacks nodes, since they may follow another whom its store does not show.

use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionRefused, PermissionDenied};
use std::time::Duration;

use futures::future::join_all;
use phantom_api::{ErrorKind, Result};
use phantom_protocol::{Hello, Order, Report};
use phantom_transport::Network;
use tokio::time::{sleep, timeout};

use super::Leadership;
use crate::cluster::Access;

const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// To a leader that is behind, all voters seem silent. So it dials no more of them than this for each round's time.
const LOOKS_A_ROUND: u32 = 16;
const PATIENCE: Duration = Duration::from_secs(1);
/// How often a leader whom the nodes follow calls a predecessor that does not answer. One that is cut off loses touch by itself.
const MOST_CALLS: usize = 200;

impl Leadership {
    /// etcd's members serve different catalogues once their disks have been put back to different moments. So a leader for which
    /// the nodes do not vouch goes from member to member. If they differ, its next write fails, and it stands by there.
    pub(super) async fn look_for_a_rival(&self) -> Infallible {
        loop {
            sleep(self.failure_timeout).await;
            let cluster = &self.state.lock().cluster;
            if cluster.history().is_unproven() || cluster.view().members.roster().up().next().is_none() {
                self.leader.try_another_member();
            }
        }
    }

    /// Fails once the catalogue is known to be out of date, so that a token which it lists may have been revoked.
    pub fn check_is_not_outdated(&self) -> Result<()> {
        self.check_history()?;
        self.state.lock().cluster.history().check_not_replaced()
    }

    /// Fails unless the catalogue is known to lack no token, so that one which it does not list is wrong.
    pub fn check_is_current(&self) -> Result<()> {
        let cluster = &self.state.lock().cluster;
        cluster.check(Access::Read)?;
        if self.leader.may_have_a_successor() {
            return Err(ErrorKind::Unavailable.because(
                "this coordinator does not know the token, but has not reached etcd lately, so another may have issued it",
            ));
        }
        cluster.history().check_in_touch(self.started.elapsed())
    }

    /// Sees to it that only one leader of an embedded catalogue answers.
    pub async fn keep_in_touch(&self, network: &Network) -> Infallible {
        tokio::join!(self.watch_silent_voters(network), self.tell_predecessor(network)).0
    }

    /// The predecessor takes no notice while it has the voters, so it is told until they have vouched for this leader.
    async fn tell_predecessor(&self, network: &Network) {
        let Some(address) = self.state.lock().cluster.history().predecessor().cloned() else { return };
        let cluster = self.peek(|view| view.tables.root.cluster());
        let address = &address;
        let tell = |is_sound| async move {
            let (mut reports, mut orders) = network.session::<Report, Order>(address).await?;
            reports.send(&Report::Hello(Hello::Successor(cluster, is_sound).into())).await?;
            // It hangs up once it has heard.
            while orders.receive().await.is_ok() {}
            std::io::Result::Ok(())
        };
        let mut calls = 0;
        while calls < MOST_CALLS {
            let is_sound = self.state.lock().cluster.history().is_sound();
            match timeout(self.failure_timeout, tell(is_sound)).await {
                Ok(Ok(())) if is_sound => return,
                // If it is started again, it must have the voters vouch for it.
                Ok(Err(error))
                    if matches!(error.kind(), ConnectionRefused | PermissionDenied) && is_sound =>
                {
                    return;
                }
                _ => calls += usize::from(is_sound),
            }
            sleep(BETWEEN_ROUNDS).await;
        }
    }

    /// Looks whether silent voters still run. One that does not follows no other leader, so reads need not wait for it.
    async fn watch_silent_voters(&self, network: &Network) -> Infallible {
        loop {
            let silent = self.state.lock().cluster.history().silent_voters(self.started.elapsed());
            let looks = silent.into_iter().map(|(node, address)| async move {
                let is_stopped = network.finds_stopped(&address, PATIENCE).await;
                if is_stopped {
                    self.act(|cluster| cluster.note_stopped(&node));
                }
                u32::from(!is_stopped)
            });
            let (running, ()) = tokio::join!(join_all(looks), sleep(BETWEEN_ROUNDS));
            for _ in 0..running.iter().sum::<u32>() / LOOKS_A_ROUND {
                sleep(BETWEEN_ROUNDS).await;
            }
        }
    }
}

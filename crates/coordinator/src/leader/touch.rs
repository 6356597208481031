//! What a leader does when it lacks nodes, since they may follow another whom its store does not show.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use phantom_transport::Network;
use tokio::time::sleep;

use super::Leadership;

const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(1);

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

    /// Looks whether silent voters still run. One that does not follows no other leader, so reads need not wait for it.
    pub async fn keep_in_touch(&self, network: &Network) -> Infallible {
        loop {
            let silent = self.state.lock().cluster.history().silent_voters(self.started.elapsed());
            let looks = silent.into_iter().map(|(node, address)| async move {
                if network.finds_stopped(&address, PATIENCE).await {
                    self.act(|cluster| cluster.note_stopped(&node));
                }
            });
            tokio::join!(join_all(looks), sleep(BETWEEN_ROUNDS));
        }
    }
}

//! Requests that remove, cancel or revoke. They are carried out however full the disks are, since that is what frees them, but are
//! confirmed only once a [keeper](crate::history) has the write.

use std::time::Duration;

use phantom_api::{ErrorKind, Result};
use phantom_protocol::RunId;
use tokio::time::{Instant, sleep};

use super::{Leadership, TICK, bare_stamp, stamped};
use crate::cluster::Cluster;

/// How long a try waits for a keeper. Each try is one more write for the keepers to make up, so they must not come fast.
const PATIENCE: Duration = Duration::from_secs(2);

impl Leadership {
    /// As [`Self::write`], for a request that draws no stamp by itself.
    pub async fn change<T>(&self, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        self.write_until_kept(stamped(request)).await
    }

    async fn write_until_kept<T>(&self, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        let change = |cluster: &mut Cluster| {
            let answer = request(cluster)?;
            let stamp = cluster.history().visible();
            *self.last_change.lock() = stamp;
            Ok((answer, stamp))
        };
        let (answer, stamp) = self.write(change).await?;
        let deadline = Instant::now() + PATIENCE;
        while !self.is_kept(stamp) {
            if Instant::now() >= deadline {
                return Err(ErrorKind::Unavailable.because(
                    "this has been carried out, but the nodes' disks are too full to keep a copy of the catalogue, so it is not \
                     confirmed; remove something larger with `phantom rm`, or have the operator free a disk or add a machine, \
                     outside the coordinator's rack if there are racks",
                ));
            }
            sleep(TICK / 10).await;
        }
        Ok(answer)
    }

    /// Succeeds once the changes so far are confirmed. A try that finds nothing left to remove must wait for that.
    pub async fn confirm_changes(&self) -> Result<()> {
        let stamp = *self.last_change.lock();
        // Keepers that have failed try again only for another stamp.
        if self.is_kept(stamp) { Ok(()) } else { self.write_until_kept(bare_stamp).await }
    }

    fn is_kept(&self, stamp: Option<RunId>) -> bool {
        self.state.lock().release.keepers().is_kept(stamp)
    }
}

//! Requests that add to the catalogue. They are taken only while the [keepers](crate::history) have room, and confirmed only if the
//! nodes could give them back.

use phantom_api::Result;
use phantom_protocol::RunId;

use super::{Leadership, bare_stamp};
use crate::cluster::{Cluster, no_room_in_tails};

/// A keeper's reserve takes this much even if its disk has filled since it last spoke.
const SMALL_BYTES: u64 = 32 << 10;

impl Leadership {
    /// As [`Self::write`], for a request that adds about so many `bytes` and draws its own stamp.
    pub async fn add<T>(&self, bytes: u64, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        let acknowledged = self.state.lock().cluster.history().acknowledged();
        if bytes > SMALL_BYTES || self.check_recoverable(acknowledged).is_err() {
            // A write that no keeper takes is in the way of all later ones. A bare stamp has them try, and measure their room.
            let (_, stamp) = self.add_at_once(bytes, bare_stamp).await?;
            if !self.state.lock().release.keepers().has_room_after(stamp, bytes) {
                return Err(no_room_in_tails());
            }
        }
        self.add_at_once(bytes, request).await.map(|(answer, _)| answer)
    }

    /// As [`Self::add`], for a request whose addition is there already. It needs no room, unless that may never have been kept.
    pub async fn repeat<T>(&self, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        let earlier = *self.last_addition.lock();
        if self.check_recoverable(earlier).is_err() {
            // Keepers that have failed try again only for another stamp.
            return self.add(0, request).await;
        }
        let answer = self.write(request).await?;
        let stamp = *self.last_addition.lock();
        self.check_recoverable(stamp).map(|()| answer)
    }

    /// Returns the write's stamp too.
    async fn add_at_once<T>(
        &self,
        bytes: u64,
        request: impl FnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<(T, Option<RunId>)> {
        let add = |cluster: &mut Cluster| {
            cluster.check_room_in_tails(bytes)?;
            let answer = request(cluster)?;
            let stamp = cluster.history().visible();
            *self.last_addition.lock() = stamp;
            Ok((answer, stamp))
        };
        let (answer, stamp) = self.write(add).await?;
        self.check_recoverable(stamp).map(|()| (answer, stamp))
    }

    fn check_recoverable(&self, stamp: Option<RunId>) -> Result<()> {
        let is_recoverable = self.state.lock().release.keepers().is_recoverable(stamp);
        if is_recoverable { Ok(()) } else { Err(no_room_in_tails()) }
    }
}

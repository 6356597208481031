//! Lists and checks a pack's blobs for the scrub.
//!
//! The table of a very wide snapshot takes tens of megabytes. A node that is short of memory drops it from the cache, and
//! nothing stops the thread that reads it again. So the scrub goes through such a table on the disk, a part at a time,
//! and looks a blob up only if it is not sound at the place that is listed there.

use crate::index::Summary;
use crate::pack::PackId;
use crate::pack_store::PackStore;
use crate::{BlobId, Error, Extent, Result};

/// The table of a pack with more live blobs than this is not loaded.
const MOST_LOOKED_UP: usize = 8192;

/// Some blobs of a pack.
#[derive(Default)]
pub(crate) struct Part {
    /// Each has its place, if that was read from the disk.
    pub blobs: Vec<(BlobId, Option<Extent>)>,
    /// Where the next part starts, if there is one.
    pub next: Option<u64>,
}

impl PackStore {
    /// The first part starts at 0. All parts together have every live blob, and may have some dead ones.
    pub fn part_to_scrub(&self, pack: PackId, start: u64) -> Result<Part> {
        let is_large = self.index.lock().summary(pack).is_some_and(|pack| pack.live_blobs > MOST_LOOKED_UP);
        if (start == 0 && !is_large) || !self.index.lock().has_live_blobs(pack) {
            return Ok(Part {
                blobs: self.live_blobs(pack)?.into_iter().map(|id| (id, None)).collect(),
                next: None,
            });
        }
        let (entries, next) = pack.read_entries(&*self.disk, start)?;
        Ok(Part { blobs: entries.into_iter().map(|(id, extent)| (id, Some(extent))).collect(), next })
    }

    /// Checks one blob of a part, and returns its size.
    pub fn scrub_blob(&self, pack: PackId, id: BlobId, place: Option<Extent>) -> Result<u64> {
        if let Some(extent) = place {
            let may_live =
                |pack: &Summary| pack.holds(id.object, id.shard) && !pack.withheld.blobs.contains(&id);
            if !self.index.lock().summary(pack).is_some_and(may_live) {
                return Err(Error::Missing(id));
            }
            if self.disk.open_to_read(&pack.file()).and_then(|file| extent.check(&*file)).is_ok() {
                return Ok(extent.size);
            }
        }
        Ok(self.read(id, 0, 0)?.size)
    }
}

//! Writes the blobs that another node sends a slice at a time.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::pack::Draft;
use crate::slices::Slice;
use crate::{BlobId, Error, Result, Store};

/// A pack of its own for blobs that arrive in slices. One that other writers share could be sealed in the middle of a blob.
pub(crate) struct Arrivals {
    store: Store,
    epoch: u64,
    draft: Arc<Mutex<Option<Draft>>>,
    /// Whether there may be a draft. Its lock is held during a write, which may hang.
    is_open: bool,
}

impl Arrivals {
    pub fn new(store: Store, epoch: u64) -> Self {
        Self { store, epoch, draft: Arc::default(), is_open: false }
    }

    /// Writes a blob's next slice. A first one begins anew. The last fails as [`Error::Damaged`] unless they make up the blob.
    pub async fn write(&mut self, id: BlobId, slice: Slice) -> Result<()> {
        self.store.fence(self.epoch)?;
        self.is_open = true;
        let slot = self.draft.clone();
        self.store
            .change_packs(move |packs| {
                let mut slot = slot.lock();
                // On failure the draft is dropped, which gives a full disk its space back.
                let mut draft = slot.take().map_or_else(|| packs.new_draft(), Ok)?;
                let is_sound = draft.append_slice(id, &slice)?;
                *slot = Some(draft);
                if is_sound { Ok(()) } else { Err(Error::Damaged(id)) }
            })
            .await
    }

    /// Makes the blobs that have arrived whole durable and readable.
    pub async fn publish(mut self) -> Result<()> {
        if !self.is_open {
            return Ok(());
        }
        self.store.fence(self.epoch)?;
        let slot = self.draft.clone();
        self.store
            .change_packs(move |packs| {
                let draft = slot.lock().take().filter(Draft::has_blobs);
                Ok(draft.map_or(Ok(()), |draft| packs.publish(draft))?)
            })
            .await?;
        self.is_open = false;
        Ok(())
    }
}

impl Drop for Arrivals {
    /// Dropping a draft deletes its file, and the thread that serves sockets must not wait for a disk.
    fn drop(&mut self) {
        if self.is_open {
            self.store.workers().close(std::mem::take(&mut self.draft));
        }
    }
}

//! Keeps the catalogue's latest writes for the leader, and gives them to a successor whose store has forgotten them.

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_storage::{Note, Result, Store};

/// The stretches of the catalogue's tail that are on their way to the disk.
#[derive(Default)]
pub struct Keeping {
    /// Bounded by the leader, which sends no more to a node that does not answer.
    waiting: Mutex<Vec<Note>>,
    writing: tokio::sync::Mutex<()>,
}

impl Keeping {
    /// Puts a stretch in line. They reach the disk in this order.
    pub fn take(&self, stretch: Note) {
        self.waiting.lock().push(stretch);
    }

    /// Writes down all that is in line, and gives the outcome to `report`. A stretch may be written by an earlier call,
    /// whose failure is then reported before this call's success. A success says whether the disk has been found to lack its base.
    pub async fn write(&self, store: &Store, report: impl FnOnce(Result<bool>)) {
        let _turn = self.writing.lock().await;
        let stretches = std::mem::take(&mut *self.waiting.lock());
        report(if stretches.is_empty() { Ok(false) } else { store.extend_tail(stretches).await });
    }

    /// The next part of what is kept, going back from the latest, or nothing once all has been `given`.
    pub async fn recall(&self, store: &Store, given: &mut usize) -> Result<Vec<Bytes>> {
        self.write(store, drop).await;
        while let Some(part) = store.tail(*given).await? {
            *given += 1;
            if !part.is_empty() {
                return Ok(part);
            }
        }
        Ok(Vec::new())
    }
}

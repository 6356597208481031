//! Keeps a copy of the journal on a blank disk that is mounted over its folder.
//!
//! The next process finds the disk if the mount stays, and the folder if it was a passing one. So both get every write.

use std::sync::Arc;

use phantom_storage::{Cover, Disk, Folder};
use tracing::warn;

use super::journal::{Journal, RESERVE_BYTES};
use crate::store::memory::State;
use crate::store::{Error, Swap};

#[derive(Default)]
pub(super) struct Mirror {
    /// The journal's own folder, if it is a real one.
    folder: Option<Arc<Folder>>,
    copy: Option<(Arc<Folder>, Journal)>,
    /// Whether the log has told of the present failure.
    has_warned: bool,
}

impl Mirror {
    pub fn of(folder: Arc<Folder>) -> Self {
        Self { folder: Some(folder), ..Self::default() }
    }

    /// Brings the copy to the journal's `state`, which this swap may just have led to. A disk that cannot take it does not
    /// hold up the journal.
    pub fn follow(&mut self, state: &State, swap: Option<Swap>) {
        let outcome = self.try_to_follow(state, swap);
        if let Err(error) = &outcome
            && !self.has_warned
        {
            warn!(%error, "cannot copy the catalogue to the disk that was mounted over its folder");
        }
        self.has_warned = outcome.is_err();
    }

    fn try_to_follow(&mut self, state: &State, swap: Option<Swap>) -> Result<(), Error> {
        self.copy.take_if(|(disk, _)| disk.check_place().is_err());
        if let Some((_, journal)) = &mut self.copy {
            swap.map_or(Ok(()), |swap| journal.swap(swap)).map_err(Error::new)?;
            if journal.state.head != state.head {
                journal.replace(state).map_err(Error::new)?;
            }
        } else if let Some(folder) =
            self.folder.as_ref().filter(|folder| folder.cover() == Some(Cover::Blank))
        {
            let disk = Arc::new(folder.open_cover().map_err(Error::new)?);
            let journal = Journal::open(disk.clone(), RESERVE_BYTES, || Ok(state.clone()))?;
            // The mount may have changed since it was looked at, and another catalogue must never be written over.
            if journal.state.head != state.head {
                return Err(Error::new("it has a catalogue of its own"));
            }
            warn!(
                "a blank disk covers the catalogue's folder and is given every write; restart the coordinator to use it"
            );
            self.copy = Some((disk, journal));
        }
        Ok(())
    }
}

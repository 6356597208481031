//! The one rule for what a command may do to the table that it finds in a folder.
//!
//! Nobody can see who has come to rely on a table's files, so they go only if the user has said so, or if the very same
//! table takes their place. A later batch's table never goes. Commands apply the rule before they write anything, and
//! again in their turn, which is when it counts.

use serde::{Deserialize, Serialize};

use crate::{Contents, Origin};
use phantom_store::{Error, Place};

/// Why a folder that a later batch has used is refused.
pub const LATER: &str = "this belongs to the table of a later batch, which an earlier one never replaces";

/// Why a table is not deleted unless the user has said so.
pub(crate) const UNASKED: &str = "this belongs to another download or export, whose files a lake's table may have adopted; \
                      give --replace to delete them, or choose another folder";

/// A command that means to put a table into a folder, or to leave none there because its job has failed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Publisher {
    /// The table that it was asked for.
    pub table: Origin,
    /// Whether its user has asked for other tables to be deleted.
    pub replace: bool,
}

impl Publisher {
    /// Fails unless its table may take the place of the `contents`.
    pub(crate) fn admit(&self, place: &Place, contents: &Contents) -> Result<(), Error> {
        for (name, found) in contents.origins() {
            if let Some(objection) = self.objection_to_replacing(found) {
                return Err(refusal(place, name, objection));
            }
        }
        contents.refuse_obstacle()?;
        self.check_is_asked_for(place, contents)
    }

    /// Whether the `contents` must go because they would pass for a table that it does not have. It fails if they should,
    /// and may not. A table of its own job stays, since it may be the last copy of that result.
    pub(crate) fn withdraws(&self, place: &Place, contents: &Contents) -> Result<bool, Error> {
        let stays = |found: &Origin| {
            self.objection_to_replacing(found).is_some()
                || (found.job.is_some() && found.job == self.table.job)
        };
        if contents.origins().any(|(_, found)| stays(found)) {
            return Ok(false);
        }
        self.check_is_asked_for(place, contents).map(|()| true)
    }

    /// Fails if the `contents` are a table that it would replace, had it been asked to. Its job need not have ended.
    pub(crate) fn foresee(&self, place: &Place, contents: &Contents) -> Result<(), Error> {
        let stays = contents.origins().any(|(_, found)| self.objection_to_replacing(found).is_some());
        if stays { Ok(()) } else { self.check_is_asked_for(place, contents) }
    }

    /// Fails if the `contents` are a later batch's table.
    pub(crate) fn refuse_later(&self, place: &Place, contents: &Contents) -> Result<(), Error> {
        let later = contents.origins().find(|(_, found)| found.is_later_than(&self.table));
        later.map_or(Ok(()), |(name, _)| Err(refusal(place, name, LATER)))
    }

    fn objection_to_replacing(&self, found: &Origin) -> Option<&'static str> {
        let by_shape = self.table.shape.objection_to_replacing(found.shape);
        by_shape.or(found.is_later_than(&self.table).then_some(LATER))
    }

    fn check_is_asked_for(&self, place: &Place, contents: &Contents) -> Result<(), Error> {
        match contents.origins().find(|&(_, found)| !self.replace && *found != self.table) {
            Some((name, _)) => Err(Error::at(place.show(name), UNASKED)),
            None => Ok(()),
        }
    }
}

fn refusal(place: &Place, name: &str, objection: &str) -> Error {
    Error::at(place.show(name), format!("{objection}; remove it, or choose another folder"))
}

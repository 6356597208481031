//! The part of a batch that is one user's.

use crate::rights;
use crate::tables::records::{BatchRecord, JobRecord};
use crate::view::View;

/// Those of a batch's jobs that are `user`'s, and have not been removed.
pub fn share<'a>(
    view: View<'a>,
    batch: &'a BatchRecord,
    user: Option<&'a str>,
) -> impl Iterator<Item = &'a JobRecord> + Clone {
    view.tables.jobs.of_batch(batch).filter(move |job| rights::owns(user, job))
}

/// What has been removed of a [`share`].
pub struct Removed {
    pub jobs: u32,
    pub without_result: u32,
}

/// A job that is gone counts as `user`'s unless it is known to have been another's.
pub fn removed(view: View, batch: &BatchRecord, user: Option<&str>) -> Removed {
    let submitted = (batch.jobs.end.0 - batch.jobs.start.0) as u32;
    let mut removed =
        Removed { jobs: submitted - view.tables.jobs.of_batch(batch).count() as u32, without_result: 0 };
    for record in view.tables.removals.of_batch(batch.id) {
        if user.is_none() || record.user.as_deref() == user {
            removed.without_result += record.without_result;
        } else {
            removed.jobs = removed.jobs.saturating_sub(record.with_result + record.without_result);
        }
    }
    removed
}

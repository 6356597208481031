//! Brings the jobs of releases without grants under them.
//!
//! Those releases did not record whether a user submitted a job, or the operator did in that user's name. A receipt says so
//! for a day. Without one a batch counts as its user's own if they could have submitted it, so that a doubt opens no column.

use std::collections::BTreeMap;

use phantom_api::{BatchId, JobId};

use super::records::{BatchRecord, JobRecord, ReceiptRecord, Record, Subject, TokenRecord};
use crate::context::Context;

/// The `tokens` must not have been upgraded yet.
pub fn bind_jobs(
    batches: &mut BTreeMap<BatchId, BatchRecord>,
    jobs: &mut BTreeMap<JobId, JobRecord>,
    tokens: &BTreeMap<String, TokenRecord>,
    receipts: &BTreeMap<String, ReceiptRecord>,
    cx: &mut Context,
) {
    let submissions = receipts.values().filter(|receipt| receipt.subject == Subject::Submission);
    let submitters: BTreeMap<BatchId, _> =
        submissions.filter_map(|it| Some((it.outcome.as_ref().ok()?.parse().ok()?, &it.caller))).collect();
    for batch in batches.values_mut() {
        let of_batch = || jobs.range(batch.jobs.clone()).map(|(_, job)| job);
        let is_own = |user: &String| match submitters.get(&batch.id) {
            Some(&submitter) => submitter == user,
            None => {
                let used = of_batch().flat_map(|job| &job.uses).filter_map(|used| jobs.get(&used.job));
                tokens.get(user).is_some_and(|token| !token.is_bound_by_grants)
                    && of_batch().chain(used).all(|job| job.line.user.as_ref() == Some(user))
            }
        };
        // A result needs no grant, so years of them are not written again.
        let unbound = of_batch().find(|job| !job.needs_grant && job.output().is_none());
        if !batch.predates_grants && unbound.and_then(|job| job.line.user.as_ref()).is_some_and(is_own) {
            batch.predates_grants = true;
            cx.write(batch.put());
        }
        if batch.predates_grants {
            jobs.range_mut(batch.jobs.clone()).for_each(|(_, job)| job.needs_grant = true);
        }
    }
}

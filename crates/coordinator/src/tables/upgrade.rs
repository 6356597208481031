//! Converts the records of earlier releases, once, when a leader reads the catalogue. No table or query allows for them after that.
//!
//! A field that is merely absent needs only its default, in [`records`](super::records). What an earlier release never measured
//! cannot be made up here, so whoever would use it does without.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_api::{BatchId, Grant, JobId};
use phantom_catalogue::Contents;
use phantom_format::columns::Kind;

use super::grants::Grants;
use super::records::{
    BatchRecord, JobRecord, ReceiptRecord, Record, RootRecord, SnapshotRecord, Subject, TokenRecord,
};
use crate::context::Context;

/// A release that kept no record of revocations may have revoked a token that one of its backups still has.
pub fn root(record: &mut RootRecord, contents: &Contents, cx: &mut Context) {
    let stored = RootRecord::rows(contents).find(|(_, root)| root.is_ok());
    let stored =
        stored.and_then(|(name, _)| serde_json::from_slice::<serde_json::Value>(&contents[name]).ok());
    if stored.is_some_and(|root| root.pointer("/history/revocation").is_none()) {
        record.history.revocation = Some(cx.fresh_run());
    }
}

pub fn snapshot(record: &mut SnapshotRecord) {
    // Earlier releases kept one row for each edge, and did not record it.
    record.graph.rows = record.graph.rows.max(record.graph.edges);
    // The releases that counted no links are those that loaded decimals as plain floats.
    if record.links.is_empty() {
        for field in &mut Arc::make_mut(&mut record.shape).fields {
            field.may_be_decimal = field.kind == Kind::Float;
        }
    }
}

/// Gives each user from before there were `grants` one of every snapshot, which is what they had.
pub fn users(tokens: &BTreeMap<String, TokenRecord>, grants: &mut Grants, cx: &mut Context) {
    for TokenRecord { token, .. } in tokens.values().filter(|record| !record.is_bound_by_grants) {
        cx.write(TokenRecord { token: token.clone(), is_bound_by_grants: true }.put());
        let user = token.user.clone();
        grants.put(Grant { pattern: "*".into(), user, except: Vec::new(), granted_by: None }, cx);
    }
}

/// Brings the jobs of releases without grants under them. The `tokens` are as they were stored.
///
/// Those releases did not record whether a user submitted a job, or the operator did in that user's name. A receipt says so
/// for a day. Without one a batch counts as its user's own if they could have submitted it, so that a doubt opens no column.
pub fn jobs(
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

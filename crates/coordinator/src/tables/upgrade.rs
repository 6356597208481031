//! Converts the records of earlier releases, once, when a leader reads the catalogue. No table or query allows for them after that.
//!
//! A field that is merely absent needs only its default, in [`records`](super::records). What an earlier release never measured
//! cannot be made up here, so whoever would use it does without.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_api::{BatchId, Grant, JobId};
use phantom_catalogue::Contents;
use phantom_format::columns::Kind;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::Tables;
use super::grants::Grants;
use super::records::{
    BatchRecord, GrantRecord, JobRecord, ReceiptRecord, Record, RootRecord, SnapshotRecord, Subject,
    TokenRecord,
};
use crate::context::Context;
use crate::job_line::JobLine;
use crate::rights;

/// The columns of `degree`, in the releases that stored no names. The last are only of a job with a `weight`.
const DEGREES: [&str; 6] = ["in_degree", "out_degree", "in_rows", "out_rows", "in_sum", "out_sum"];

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

/// Names the columns of a result that was stored without their names. Those of an algorithm that did not come with Phantom are left
/// to the build that has it.
pub fn result(job: &mut JobRecord) {
    job.former.iter_mut().for_each(|former| result(former));
    if job.columns.is_none() && job.output().is_some() {
        job.columns = earlier_columns(&job.line);
    }
}

/// What the releases that stored no names called a job's columns. It checks nothing, and must not follow later changes to the algorithms.
fn earlier_columns(line: &JobLine) -> Option<Arc<[String]>> {
    #[derive(Deserialize)]
    struct Fields {
        paths: Option<bool>,
        members: Option<bool>,
        time: Option<IgnoredAny>,
        weight: Option<IgnoredAny>,
        k: Option<IgnoredAny>,
        keep: Option<Vec<String>>,
        values: Option<BTreeMap<String, IgnoredAny>>,
    }
    let Fields { paths, members, time, weight, k, keep, values } = serde_json::from_str(line.json()).ok()?;
    let has_paths = paths == Some(true);
    let fixed: &[&str] = match line.algorithm.as_str() {
        "aggregate" | "summary" => &[],
        "betweenness" => &["score"],
        "bfs" | "sssp" if has_paths => &["distance", "parent"],
        "bfs" | "sssp" => &["distance"],
        "cc" | "scc" => &["component"],
        "communities" => &["community"],
        "cycles" if has_paths && time.is_some() => &["time", "length", "payer"],
        "cycles" if has_paths => &["length", "payer"],
        "cycles" if members == Some(true) => &["length", "origin"],
        "cycles" => &["length"],
        "degree" if weight.is_some() => &DEGREES,
        "degree" => &DEGREES[..4],
        "kcore" if k.is_some() => &[],
        "kcore" => &["core"],
        "leiden" => &["community", "label"],
        "pagerank" => &["rank"],
        "rows" => &["src", "dst"],
        "temporal_reach" if has_paths => &["time", "parent"],
        "temporal_reach" => &["time"],
        "triangles" => &["triangles", "lcc"],
        _ => return None,
    };
    let chosen = keep.into_iter().flatten().chain(values.into_iter().flat_map(BTreeMap::into_keys));
    Some(fixed.iter().map(|&name| name.to_owned()).chain(chosen).collect())
}

/// Gives each user from before there were `grants` one of every snapshot, which is what they had.
pub fn users(tokens: &BTreeMap<String, TokenRecord>, grants: &mut Grants, cx: &mut Context) {
    for TokenRecord { token, .. } in tokens.values().filter(|record| !record.is_bound_by_grants) {
        cx.write(TokenRecord { token: token.clone(), is_bound_by_grants: true }.put());
        let user = token.user.clone();
        let grant = Grant { pattern: "*".into(), user, except: Vec::new(), granted_by: None };
        grants.put(GrantRecord { grant, opens: None }, cx);
    }
}

/// A grant with exceptions once opened any other column. It keeps those that its snapshots have now.
pub fn exceptions(tables: &mut Tables, cx: &mut Context) {
    let earlier = tables.grants.iter().filter(|it| !it.grant.except.is_empty() && it.opens.is_none());
    let records = Vec::from_iter(earlier.map(|it| rights::record_of(tables, [], it.grant.clone())));
    records.into_iter().for_each(|record| tables.grants.put(record, cx));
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

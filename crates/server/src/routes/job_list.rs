//! The list of all of a caller's jobs, and that of their batches.
//!
//! There may be hundreds of thousands of jobs, so their list is sent a page at a time, as one JSON array. If a later page
//! cannot be read the connection is broken off, and the client sees an unfinished answer and asks again.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::{StreamExt, stream};
use phantom_api::{BatchId, BatchSummary, JobId, JobStatus, Result};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{Reply, Shared};
use crate::Server;
use crate::access::Caller;
use crate::budget::Lease;
use crate::failure::Failure;

/// The most that one page of jobs takes as JSON, unless a single job is longer.
const PAGE_BYTES: usize = 4 << 20;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Only {
    /// Only this batch's jobs. It must have one of the caller's.
    batch: Option<BatchId>,
    /// Only jobs with a higher id.
    after: Option<JobId>,
    /// Only jobs up to this id.
    until: Option<JobId>,
    /// Leaves out each job's `spec` and empties its `stored_on`, which are most of a listing's bytes.
    brief: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Counts only jobs with a higher id.
    after: Option<JobId>,
}

/// The batches that have any of the caller's jobs, oldest first, each with a count of those jobs by state.
#[utoipa::path(get, path = "/v1/batches", params(Since), responses((status = OK, body = Vec<BatchSummary>)))]
pub async fn batches(
    State(server): Shared,
    caller: Extension<Caller>,
    Query(since): Query<Since>,
) -> Reply<Vec<BatchSummary>> {
    let _turn = server.limits.listing(&caller).await;
    Ok(Json(server.service.batches(caller.user(), since.after.unwrap_or_default()).await?))
}

/// The caller's jobs, oldest first, each with its `spec`. The operator sees everyone's.
#[utoipa::path(get, path = "/v1/jobs", params(Only), responses((status = OK, body = Vec<JobStatus>)))]
pub async fn jobs(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Query(only): Query<Only>,
) -> Result<Response, Failure> {
    let mut after = JobId::default();
    let mut last = JobId(u64::MAX);
    if let Some(batch) = only.batch {
        // A batch's jobs have consecutive ids.
        let _turn = server.limits.listing(&caller).await;
        let jobs = server.service.share_of_batch(batch, caller.user()).await?.jobs;
        after = jobs.first().map_or(after, |first| JobId(first.id.0 - 1));
        last = jobs.last().map_or(after, |last| last.id);
    }
    after = after.max(only.after.unwrap_or(after));
    last = last.min(only.until.unwrap_or(last));
    let is_brief = only.brief.unwrap_or(false);
    let memory = server.limits.streamed_answer(&caller, PAGE_BYTES).await;
    let mut listing = Listing {
        server,
        caller,
        next: Some(after),
        last,
        is_brief,
        has_begun: false,
        listed: 0,
        _memory: memory,
    };
    // Reading the first page before answering lets a standby refuse with a proper error.
    let first = listing.next_page().await?.unwrap_or_default();
    // Even one page is a stream. A whole answer would ask for its memory again, behind the listings that wait for this one's.
    let rest = stream::try_unfold(listing, async |mut listing| -> Result<_> {
        Ok(listing.next_page().await?.map(|page| (page, listing)))
    });
    let body = Body::from_stream(stream::iter([Ok(first)]).chain(rest));
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

struct Listing {
    server: Arc<Server>,
    caller: Caller,
    /// The id after which the next page starts, until the last has been read.
    next: Option<JobId>,
    /// No later job is listed.
    last: JobId,
    is_brief: bool,
    has_begun: bool,
    listed: usize,
    _memory: Lease,
}

impl Listing {
    /// The next piece of the array's text.
    async fn next_page(&mut self) -> Result<Option<Bytes>> {
        let Some(after) = self.next else { return Ok(None) };
        let page = self.server.service.job_page(self.caller.user(), after).await?;
        let mut text = Vec::new();
        if !std::mem::replace(&mut self.has_begun, true) {
            text.push(b'[');
        }
        for mut job in page.jobs.into_iter().filter(|job| job.id <= self.last) {
            if self.is_brief {
                job.spec = None;
                job.stored_on = Default::default();
            }
            if self.listed > 0 {
                text.push(b',');
            }
            serde_json::to_writer(&mut text, &job).expect("a job's status is plain JSON");
            self.listed += 1;
        }
        self.next = page.next.filter(|&next| next < self.last);
        if self.next.is_none() {
            text.push(b']');
        }
        Ok(Some(text.into()))
    }
}

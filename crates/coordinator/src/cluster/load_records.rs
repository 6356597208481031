//! What lets a load outlive its leader.
//!
//! An accepted load has a [`LoadRecord`] until it ends. To the next leader it is [interrupted]: it is listed and can be cancelled,
//! and it goes on when any of its clients asks again. The jobs that await it then go with it, whatever rows its files hold by then.
//! If no client asks, the leader [does so itself](crate::resumption), but only for the files that were accepted.
//!
//! A catalogue that has gone back cannot tell whether a load was interrupted or has ended. Its leader does not ask for such a load, and its
//! jobs run only on input that is proved to be the same, since their users may have answers. After `accept-loss` only the second holds.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::{Error, ErrorKind, LoadRequest, Result};
use phantom_ingest::Source;
use phantom_protocol::RunId;

use super::{Access, Cluster};
use crate::fingerprint::Fingerprint;
use crate::queries::{interrupted, load_roots};
use crate::source::Request;
use crate::tables::records::LoadRecord;
use crate::work::Load;

/// A record has the versions of only as many tables as have paths of so many bytes in all.
const MOST_PATH_BYTES: usize = 64 << 10;
/// It has the request only if that is no longer than this, or a quarter of it if it is a user's.
const MOST_BODY_BYTES: usize = 256 << 10;
/// How long a new leader leaves it to a load's client to ask again.
const LEFT_TO_CLIENT: Duration = Duration::from_secs(60);

/// The field of a body that says who asked. No client can send it.
const ASKER: &str = "user";

/// Who may read why a load has failed, in the error of a job that awaited it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Told {
    /// Also the operator. An error may quote paths, cells and grants that no other user may know.
    Loader,
    /// Only for a cancellation, whose words are our own.
    Everyone,
}

pub(super) fn body_of(request: &Request) -> Option<serde_json::Value> {
    let mut body = serde_json::json!(request.load);
    if let Some(user) = &request.load.user {
        body[ASKER] = user.as_str().into();
    }
    let most = if request.load.user.is_some() { MOST_BODY_BYTES / 4 } else { MOST_BODY_BYTES };
    (body.to_string().len() <= most).then_some(body)
}

impl Cluster {
    /// The requests of the interrupted loads whose clients seem to be gone, as far as those are known.
    pub fn abandoned_loads(&self) -> Vec<Request> {
        if self.awaits_loads_since.is_none_or(|since| self.cx.now() < since + LEFT_TO_CLIENT) {
            return Vec::new();
        }
        let request = |record: &LoadRecord| {
            let mut body = record.body.clone()?;
            let user = body.as_object_mut()?.remove(ASKER).map(serde_json::from_value).transpose().ok()?;
            let load = LoadRequest { user, ..serde_json::from_value(body).ok()? };
            let first = record.requests.first()?;
            Some(Request {
                load,
                fingerprint: first.request.clone(),
                ticket: first.ticket.clone(),
                is_resumed: true,
            })
        };
        interrupted::resumable(self.view()).filter_map(request).collect()
    }

    /// Writes down the loads and the followers that are not yet, unless a write could do harm now.
    pub(super) fn record_loads(&mut self) {
        let is_recorded = |load: &Load| {
            self.tables.loads.get(load.id).is_some_and(|record| record.requests.len() > load.followers.len())
        };
        let due = Vec::from_iter(self.loads.iter().filter(|load| !is_recorded(load)));
        if due.is_empty() || self.check(Access::Write).is_err() || self.tables.room.is_exhausted {
            return;
        }
        for record in Vec::from_iter(due.into_iter().map(|load| self.record_of(load))) {
            self.tables.loads.put(record, &mut self.cx);
        }
    }

    pub(super) fn record_of(&self, load: &Load) -> LoadRecord {
        let versions = if let Source::Files(plan) = &*load.source { Some(&plan.versions) } else { None };
        let versions = versions.into_iter().flatten().scan(0, |bytes, (path, &version)| {
            *bytes += path.len();
            (*bytes <= MOST_PATH_BYTES).then(|| (path.clone(), version))
        });
        LoadRecord {
            id: load.id,
            name: load.name.clone(),
            user: load.user.clone(),
            requests: load.requests(),
            body: load.body.clone(),
            input: load.input.clone(),
            columns: columns_of(load),
            reads: load_roots::columns_read(&load.source, &load.asked),
            versions: versions.collect(),
            submitted_at: self.cx.timestamp_of(load.asked_at),
        }
    }

    /// Refuses to go on unasked with a load whose paths now lead to another `input`. To other readers, a spec or a table with a log is
    /// always another.
    pub(super) fn check_resumption(&self, request: &Request, input: &Fingerprint) -> Result<()> {
        let Some(earlier) = interrupted::asked_for_by(self.view(), request) else { return Ok(()) };
        let input = input.loaded_by(earlier.user.as_deref());
        if !request.is_resumed || earlier.input.hash() == input.hash() {
            return Ok(());
        }
        let difference = input.difference_from(Some(&earlier.input));
        Err(ErrorKind::Conflict.because(format!(
            "it cannot go on from the load that was interrupted, {difference}; load it again"
        )))
    }

    /// Has a `load` that begins take over the interrupted one of its `request`, and displace any other that has its name.
    pub(super) fn succeed_interrupted_loads(&mut self, request: &Request, load: &mut Load) {
        if let Some(earlier) = interrupted::asked_for_by(self.view(), request) {
            load.followers = earlier.requests.iter().filter(|it| it.key != load.key).cloned().collect();
            if earlier.input != load.input && earlier.columns == columns_of(load) {
                let jobs = self.jobs_awaiting(&earlier.name, &earlier.input);
                let batches = jobs.into_iter().map(|id| self.tables.jobs[id].batch);
                for batch in
                    BTreeSet::from_iter(batches.filter(|&it| !self.tables.root.may_have_answered(it)))
                {
                    self.tables.jobs.set_input(batch, load.input.clone(), load.asked.proof, &mut self.cx);
                }
            }
        }
        let earlier = interrupted::named(self.view(), load.full_name());
        for id in Vec::from_iter(earlier.map(|record| record.id)) {
            self.tables.loads.take(id, &mut self.cx);
        }
    }

    /// Ends the interrupted loads that are `chosen`, and says whether there were any.
    pub(super) fn fail_interrupted_loads(&mut self, chosen: Vec<RunId>, error: &Error, told: Told) -> bool {
        for &id in &chosen {
            let record = self.tables.loads.take(id, &mut self.cx).expect("it is interrupted");
            self.tell_of_failure(record, error, told);
        }
        !chosen.is_empty()
    }

    /// Ends the interrupted load that this request could not go on with, since its input is gone or no longer allowed.
    pub fn note_refused_load(&mut self, request: &Request, refusal: &Error) {
        if !refusal.kind.is_passing() && self.check(Access::Write).is_ok() {
            let load = interrupted::asked_for_by(self.view(), request).map(|record| record.id);
            self.fail_interrupted_loads(Vec::from_iter(load), refusal, Told::Loader);
        }
    }

    /// Fails the jobs that await a load, and has each of its requests answered with the `error` from now on.
    pub(super) fn tell_of_failure(&mut self, load: LoadRecord, error: &Error, told: Told) {
        self.fail_early_jobs(&load, error, told);
        load.requests.iter().for_each(|it| self.note_outcome(it.ticket.as_ref(), Err(error.clone())));
        self.loads.note_failure(load, error, self.cx.now());
        self.cx.announce_end();
    }
}

fn columns_of(load: &Load) -> Fingerprint {
    let shape = load.expected_shape();
    let columns = [&shape.fields, &shape.edge_fields]
        .map(|all| Vec::from_iter(all.iter().map(|it| (&it.name, it.kind))));
    Fingerprint::of(&(columns, shape.text_ids))
}

//! Nobody runs a job on what they have not been granted, whenever that job was queued.

use api::ErrorKind::{Conflict, Forbidden, NotFound, OverQuota};

use super::*;
use crate::job_line::JobLine;
use crate::rights;

fn grant(giver: Option<&str>, pattern: &str, user: &str, except: &[&str]) -> api::Grant {
    let except = except.iter().map(|&column| column.into()).collect();
    api::Grant { pattern: pattern.into(), user: user.into(), except, granted_by: giver.map(String::from) }
}

impl Rig {
    pub(super) fn grant(&mut self, pattern: &str, user: &str, except: &[&str]) {
        self.act(|cluster| cluster.grant(grant(None, pattern, user, except))).unwrap();
    }

    pub(super) fn revoke(&mut self, caller: Option<&str>, pattern: &str, user: &str) -> api::Result<()> {
        let revocation = api::Revocation { pattern: pattern.into(), user: user.into() };
        self.act(|cluster| cluster.revoke(&revocation, caller))
    }

    /// Holds after every event. Only the jobs that these `changes` could concern are looked at.
    pub(super) fn assert_open_jobs_would_be_admitted(&self, changes: &[Change]) {
        let view = self.cluster.view();
        let keys =
            changes.iter().filter_map(|(Change::Put(name, _) | Change::Delete(name))| name.split_once('/'));
        let jobs = if keys.clone().any(|(table, _)| ["grant", "snapshot"].contains(&table)) {
            Vec::from_iter(view.tables.jobs.open())
        } else {
            let ids = keys.filter(|&(table, _)| table == "job").map(|(_, id)| JobId(id.parse().unwrap()));
            ids.filter_map(|id| view.tables.jobs.job(id).ok()).collect()
        };
        for job in jobs.into_iter().filter(|job| job.end.is_none() && job.needs_grant) {
            let rights = rights::of_open_job(view, job).expect("an open job has no grant");
            rights.check_job(&job.line).and(rights::check_uses(view, job.acting_user(), job)).unwrap();
        }
    }

    fn submit_as_ann(&mut self, graph: &str, jobs: Vec<Value>) -> api::Result<api::BatchId> {
        let submission =
            Submission { graph: graph.into(), user: Some("ann".into()), ..self.submission(jobs) };
        self.act(|cluster| cluster.submit(submission))
    }

    pub(super) fn may_use(&self, user: &str, graph: &str) -> bool {
        let view = self.cluster.view();
        crate::names::meant(view, Some(user), graph.into())
            .and_then(|name| rights::to_name(view, Some(user), name))
            .is_ok()
    }

    pub(super) fn failed(&self) -> Vec<u64> {
        let jobs = self.cluster.job_statuses().into_iter();
        jobs.filter(|job| job.state == JobState::Failed).map(|job| job.id.0).collect()
    }
}

/// A generated `payments` graph, which has a column `risk`.
fn payments(name: &str) -> Request {
    let source = serde_json::from_value(json!({"generated": {"model": "payments", "edges": 1000}})).unwrap();
    Request::new(LoadRequest { source, ..load_request(name, name, 0, None).load })
}

fn risky(name: &str) -> Value {
    json!({"name": name, "user": "ann", "algorithm": "cc", "where": "risk > 0.5"})
}

#[test]
fn a_closed_column_is_found_in_any_field_and_under_any_spelling() {
    let mut rig = Rig::new(2, None);
    rig.grant("g", "ann", &["Tax", "net worth", "count", "date", "out"]);
    let rights = rights::to_name(rig.cluster.view(), Some("ann"), "g".into()).unwrap();
    let is_allowed = |job: &Value| rights.check_job(&JobLine::new(job).unwrap()).is_ok();
    for job in [
        json!({"where": "tax > 1"}),
        json!({"sources_where": "id > 0 OR/* ' */`TAX` IS NULL"}),
        json!({"stop_where": "\"net worth\" > 1"}),
        json!({"by": "net worth"}),
        json!({"values": {"a": "sum(other . tax)"}}),
        json!({"values": {"a": "count(*) FILTER (WHERE other.tax)"}}),
        json!({"values": {"a": "count(*)filter(where(self.tax)>1)"}}),
        json!({"values": {"a": "count(*) / stddev(CASE WHEN 1 THEN tax END)"}}),
        json!({"values": {"a": "sum(\"self.tax\")"}}),
        json!({"a_later_field": [{"deep": "abs(count)"}]}),
    ] {
        assert!(!is_allowed(&job), "{job}");
    }
    for job in [
        json!({"name": "tax", "sources": ["tax"], "direction": "out", "uses": {"c": "tax"}}),
        json!({"where": "kind = 'tax' AND taxi AND c.tax > 1 AND opened < DATE '2026-01-01'"}),
        json!({"values": {"tax": "count(other.c.tax)"}}),
    ] {
        assert!(is_allowed(&job), "{job}");
    }
}

#[test]
fn a_column_is_open_if_any_matching_grant_opens_it() {
    let mut rig = Rig::new(2, None);
    rig.grant("*", "ann", &["a", "b"]);
    rig.grant("[e-g]", "ann", &["b", "c"]);
    rig.grant("h*", "ann", &[]);
    rig.hand_over();
    let rights = rights::to_name(rig.cluster.view(), Some("ann"), "g".into()).unwrap();
    assert_eq!(["a", "b", "c"].map(|column| rights.is_open(column)), [true, false, true]);
}

#[test]
fn a_grant_is_refused_if_it_would_not_close_a_column_that_it_names() {
    let mut rig = Rig::new(2, None);
    rig.begin(&payments("h")).unwrap();
    rig.loads_hang = true;
    rig.begin(&payments("loading")).unwrap();
    let is_taken = |giver, pattern, column, allows_unknown| {
        rights::check_exceptions(rig.cluster.view(), &grant(giver, pattern, "ann", &[column]), allows_unknown)
            .is_ok()
    };
    assert!(is_taken(None, "*", "RISK", false) && is_taken(None, "loading", "risk", false));
    for (giver, pattern, column) in [(None, "*", "rsk"), (None, "later", "risk"), (Some("bob"), "*", "risk")]
    {
        assert!(!is_taken(giver, pattern, column, false) && is_taken(giver, pattern, column, true));
    }
    assert!(!is_taken(None, "*", "src", true));
}

#[test]
fn a_user_grants_and_revokes_only_what_is_their_own() {
    let mut rig = Rig::new(2, None);
    rig.begin(&load_request("k", "bobs", 1000, Some("bob"))).unwrap();
    rig.grant("g", "bob", &[]);
    rig.act(|cluster| cluster.grant(grant(Some("bob"), "*", "ann", &[]))).unwrap();
    rig.act(|cluster| cluster.grant(grant(Some("ann"), "*", "eve", &[]))).unwrap();
    assert!(rig.may_use("ann", "bobs") && !rig.may_use("ann", "g") && !rig.may_use("eve", "bobs"));

    assert_eq!(rig.revoke(Some("eve"), "*", "ann").unwrap_err().kind, NotFound);
    assert_eq!(rig.revoke(Some("bob"), "g", "bob").unwrap_err().kind, NotFound);
    assert_eq!(rig.revoke(None, "bobs", "ann").unwrap_err().kind, NotFound);
    rig.revoke(None, "*", "ann").unwrap();
    rig.hand_over();
    assert!(!rig.may_use("ann", "bobs"));
}

#[test]
fn a_revocation_fails_the_jobs_that_needed_the_grant_even_while_their_load_is_away() {
    for (is_loading, changes_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new(2, None);
        rig.loads_hang = is_loading;
        rig.begin(&payments("h")).unwrap();
        assert_eq!(rig.submit_as_ann("h", vec![lone(0, "ann")]).unwrap_err().kind, NotFound);
        rig.grant("h", "ann", &[]);
        rig.submit_as_ann("h", vec![lone(0, "ann"), risky("hers")]).unwrap();
        rig.submit_to("h", vec![risky("the operator's")], 0);
        if changes_leader {
            rig.hand_over();
        }
        rig.grant("h", "ann", &["risk"]);
        assert_eq!(rig.failed(), [2]);
        rig.revoke(None, "h", "ann").unwrap();
        assert_eq!(rig.failed(), [1, 2]);
    }
}

#[test]
fn a_batch_that_was_checked_before_a_column_was_closed_is_checked_again() {
    let mut rig = Rig::new(2, None);
    rig.begin(&payments("h")).unwrap();
    rig.grant("h", "ann", &[]);
    let submission =
        Submission { graph: "h".into(), user: Some("ann".into()), ..rig.submission(vec![risky("a")]) };
    let granted = crate::queries::jobs::snapshot_for(rig.cluster.view(), &submission);
    let checked =
        crate::admission::check_granted_batch(submission, granted, &Default::default(), config().algorithms);
    rig.grant("h", "ann", &["risk"]);
    assert!(rig.act(|cluster| cluster.accept(checked.unwrap())).unwrap_err().kind.is_passing());
}

#[test]
fn a_rerun_needs_the_rights_of_both_whoever_asks_and_whoever_submitted() {
    let mut rig = Rig::new(2, None);
    rig.begin(&payments("h")).unwrap();
    rig.grant("h", "ann", &["risk"]);
    rig.submit_as_ann("h", vec![risky("hers")]).unwrap();
    rig.submit_to("h", vec![risky("one"), risky("two")], 0);
    for (id, caller) in [(1, None), (2, Some("ann")), (3, None)] {
        rig.act(|cluster| cluster.cancel(JobId(id))).unwrap();
        rig.act(|cluster| cluster.rerun_as(JobId(id), None, caller)).unwrap();
    }
    assert_eq!(rig.failed(), [1, 2]);
    rig.revoke(None, "h", "ann").unwrap();
    for (caller, kind) in [(None, Forbidden), (Some("ann"), NotFound)] {
        assert_eq!(rig.act(|cluster| cluster.rerun_as(JobId(1), None, caller)).unwrap_err().kind, kind);
    }
}

#[test]
fn a_repeated_load_needs_all_rights_and_makes_the_snapshot_recent_only_for_its_user() {
    let mut rig = Rig::new(2, None);
    rig.wait(10);
    let repeat = load_request("k", "g", 1000, Some("ann"));
    rig.grant("g", "ann", &["risk"]);
    assert_eq!(rig.ask_for_load(&repeat).unwrap_err().kind, Conflict);
    rig.grant("g", "ann", &[]);
    assert_eq!(rig.ask_for_load(&repeat).unwrap().unwrap().source, None);
    rig.submit_within(5, Some("ann")).unwrap();
    assert_eq!(rig.submit_within(5, None).unwrap_err().kind, Conflict);
}

#[test]
fn a_users_grants_are_bounded_and_a_revocation_makes_room() {
    let mut rig = Rig::new(2, None);
    let give = |rig: &mut Rig, number: usize| {
        rig.act(|cluster| cluster.grant(grant(Some("eve"), &format!("{number:04}"), "ann", &[])))
    };
    let refused = (0..2000).find(|&number| give(&mut rig, number).is_err()).unwrap();
    rig.hand_over();
    assert_eq!(give(&mut rig, refused).unwrap_err().kind, OverQuota);
    rig.revoke(Some("eve"), "0000", "ann").unwrap();
    give(&mut rig, refused).unwrap();
}

#[test]
fn a_user_from_before_grants_is_granted_everything_once_and_a_new_one_nothing() {
    let mut rig = Rig::new(2, None);
    rig.act(|cluster| cluster.put_token(api::Token { user: "bob".into(), hash: "01".into() }));
    rig.catalogue.insert("token/ann".into(), br#"{"user": "ann", "hash": "00"}"#[..].into());
    rig.hand_over();
    assert!(rig.may_use("ann", "g") && !rig.may_use("bob", "g"));
    rig.revoke(None, "*", "ann").unwrap();
    rig.hand_over();
    assert!(!rig.may_use("ann", "g"));
}

#[test]
fn a_column_is_closed_by_its_name_in_the_capitals_of_any_language() {
    let mut rig = Rig::new(2, None);
    rig.grant("g", "ann", &["STRASSE", "KİMLİK", "ADI"]);
    let rights = rights::to_name(rig.cluster.view(), Some("ann"), "g".into()).unwrap();
    for column in ["straße", "kimlik", "adı"] {
        assert!(!rights.is_open(column), "{column}");
    }
}

#[test]
fn closing_a_column_fails_no_job_that_does_not_name_it_however_long_the_jobs_are() {
    let mut rig = Rig::new(2, None);
    rig.grant("g", "ann", &[]);
    let filter = format!("id IN ({})", Vec::from_iter((0..80_000).map(|id| id.to_string())).join(","));
    let job =
        |number| json!({"name": format!("j{number}"), "user": "ann", "algorithm": "cc", "where": filter});
    rig.submit_as_ann("g", (0..12).map(job).collect()).unwrap();
    assert_eq!(rig.cluster.tables.jobs.open().count(), 12);
    rig.grant("g", "ann", &["secret"]);
    assert_eq!(rig.cluster.tables.jobs.open().count(), 12, "sound jobs have failed");
}

fn open_columns(rig: &Rig, graph: &str) -> [bool; 2] {
    let rights = rights::to_name(rig.cluster.view(), Some("ann"), graph.into()).unwrap();
    ["risk", "country"].map(|column| rights.is_open(column))
}

#[test]
fn a_column_that_is_newer_than_a_grant_with_exceptions_is_closed_until_it_is_granted() {
    for is_loading in [false, true] {
        let mut rig = Rig::new(2, None);
        rig.grant("h*", "ann", &["danger"]);
        rig.loads_hang = is_loading;
        rig.begin(&payments("h")).unwrap();
        if !is_loading {
            rig.hand_over();
        }
        assert_eq!(open_columns(&rig, "h"), [false, false]);
        rig.submit_as_ann("h", vec![lone(0, "ann"), risky("hers")]).unwrap();
        assert_eq!(rig.failed(), [2]);
        rig.grant("h*", "ann", &["risk"]);
        assert_eq!(open_columns(&rig, "h"), [false, true]);
    }
}

#[test]
fn a_grant_of_an_earlier_release_keeps_the_columns_that_it_opened_and_opens_no_later_one() {
    let mut rig = Rig::new(2, None);
    rig.begin(&payments("h")).unwrap();
    for pattern in ["h", "later"] {
        rig.grant(pattern, "ann", &["risk"]);
    }
    for (_, record) in rig.catalogue.iter_mut().filter(|(name, _)| name.starts_with("grant/")) {
        let mut earlier: Value = serde_json::from_slice(record).unwrap();
        earlier.as_object_mut().unwrap().remove("opens").unwrap();
        *record = earlier.to_string().into_bytes().into();
    }
    rig.hand_over();
    rig.begin(&payments("later")).unwrap();
    rig.hand_over();
    assert_eq!([open_columns(&rig, "h"), open_columns(&rig, "later")], [[false, true], [false, false]]);
}

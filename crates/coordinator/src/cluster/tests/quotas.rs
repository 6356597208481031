//! Quotas, and the limits of one batch.

use phantom_api::{ErrorKind, QuotaChange, Resource};
use phantom_protocol::{Allowance, Step, Usage};
use phantom_storage::FreeSpace;

use phantom_catalogue::Room;

use super::*;
use crate::admission;
use crate::queries::jobs;

impl Rig {
    fn limit(&mut self, user: Option<&str>, resource: Resource, limit: Option<u64>) {
        let change = QuotaChange { user: user.map(String::from), limits: [(resource, limit)].into() };
        self.act(|cluster| cluster.set_quota(&change));
    }

    fn try_submit(&mut self, jobs: Vec<Value>) -> Result<(), ErrorKind> {
        let submission = self.submission(jobs);
        self.act(|cluster| cluster.submit(submission)).map(drop).map_err(|error| error.kind)
    }

    fn try_load(&mut self, name: &str, user: &str, edges: u64) -> Result<(), ErrorKind> {
        let source = json!({"generated": {"model": "rmat", "edges": edges}});
        let mut request: LoadRequest =
            serde_json::from_value(json!({"key": name, "name": name, "source": source})).unwrap();
        request.user = Some(user.into());
        let plan = crate::source::plan(request.source.clone()).unwrap();
        self.act(|cluster| cluster.begin_load(&Request::new(request), plan, Mirroring::Partial))
            .map_err(|error| error.kind)
    }
}

#[test]
fn users_leave_room_in_the_catalogues_store_for_those_who_hold_little() {
    let mut rig = Rig::new(2, None);
    let submit = |rig: &mut Rig, user: &str, bytes: usize| {
        let stored: usize = rig.catalogue.iter().map(|(name, value)| name.len() + value.len()).sum();
        let room = Room { bytes: (1u64 << 20).saturating_sub(stored as u64), is_exhausted: false };
        rig.cluster.note_room(room);
        let job = json!({"name": "a", "user": user, "algorithm": "cc", "note": "x".repeat(bytes)});
        let submission = rig.submission(vec![job]);
        rig.act(|cluster| cluster.submit(submission))
    };
    for user in ["a", "b", "c"] {
        let refusal = (0..100).find_map(|_| submit(&mut rig, user, 20_000).err()).expect("the store is full");
        assert_eq!(refusal.kind, api::ErrorKind::OverQuota);
    }
    submit(&mut rig, "analyst", 20_000).unwrap();
}

#[test]
fn nothing_starts_on_the_last_of_the_catalogues_reserve_but_removals_go_on() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    let submission = rig.submission(vec![lone(1, "a")]);
    rig.act(|cluster| {
        cluster.submit(submission).unwrap();
        cluster.note_room(Room { bytes: 0, is_exhausted: true });
    });
    rig.wait(2);
    assert!(rig.running().is_empty());
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    rig.cluster.note_room(Room::UNBOUNDED);
    rig.wait(2);
    assert_eq!(rig.running(), [2]);
}

#[test]
fn sweeps_that_remove_nothing_leave_the_last_of_the_catalogues_reserve_alone() {
    let mut rig = Rig::new(2, None);
    rig.cluster.note_room(Room { bytes: 0, is_exhausted: true });
    rig.wait(2);
    let before = rig.catalogue.clone();
    rig.act(|cluster| cluster.expire_results(Duration::from_secs(10), JobId::default()));
    assert_eq!(rig.catalogue, before);
}

#[test]
fn a_batch_that_would_overfill_its_users_queue_is_refused_whole_and_others_go_on() {
    let mut rig = Rig::new(2, None);
    rig.limit(None, Resource::QueuedJobs, Some(2));
    rig.submit(vec![lone(0, "eve")]);
    assert_eq!(rig.try_submit(vec![lone(1, "eve"), lone(2, "eve")]), Err(ErrorKind::OverQuota));
    assert_eq!(rig.cluster.job_statuses().len(), 1);
    rig.finish();
    rig.submit(vec![lone(1, "eve"), lone(2, "eve"), lone(0, "bob"), lone(1, "bob")]);

    rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
    rig.submit(vec![lone(3, "eve")]);
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(2))).unwrap_err().kind, ErrorKind::OverQuota);
    rig.limit(Some("eve"), Resource::QueuedJobs, Some(3));
    rig.act(|cluster| cluster.rerun(JobId(2))).unwrap();
    assert_eq!(rig.try_submit(vec![lone(2, "bob")]), Err(ErrorKind::OverQuota));
}

#[test]
fn what_is_kept_counts_until_it_is_removed_under_any_leader() {
    let bytes = crate::job_line::JobLine::new(&lone(0, "eve")).unwrap().bytes();
    for (resource, limit) in [(Resource::KeptJobs, 1), (Resource::JobBytes, bytes), (Resource::ResultRows, 1)]
    {
        let mut rig = Rig::new(2, None);
        rig.limit(Some("eve"), resource, Some(limit));
        rig.submit(vec![lone(0, "eve")]);
        rig.finish();
        let quota = rig.cluster.quota(Some("eve"));
        let successor = Cluster::restore(config(), Term(2), &rig.catalogue, rig.now).unwrap();
        assert_eq!(successor.quota(Some("eve")), quota);

        assert_eq!(rig.try_submit(vec![lone(1, "eve")]), Err(ErrorKind::OverQuota), "{resource}");
        rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
        rig.submit(vec![lone(1, "eve")]);
    }
}

#[test]
fn a_repeated_submission_is_answered_though_the_quota_is_full() {
    let mut rig = Rig::new(2, None);
    rig.limit(None, Resource::QueuedJobs, Some(1));
    let submission = rig.submission(vec![lone(0, "eve")]);
    let batch = rig.act(|cluster| cluster.submit(submission.clone())).unwrap();
    assert_eq!(rig.act(|cluster| cluster.submit(submission)), Ok(batch));
}

#[test]
fn loads_are_limited_in_size_and_in_number_and_only_their_own_user_makes_room() {
    let mut rig = Rig::new(2, None);
    rig.limit(None, Resource::Snapshots, Some(1));
    rig.limit(None, Resource::LoadBytes, Some(1 << 20));
    assert_eq!(rig.try_load("large", "eve", 1 << 20), Err(ErrorKind::OverQuota));
    rig.try_load("first-of-eve", "eve", 1000).unwrap();
    assert_eq!(rig.try_load("second", "eve", 1000), Err(ErrorKind::OverQuota));

    for (name, user) in [("first-of-eve", "bob"), ("g", "eve")] {
        rig.grant(name, user, &[]);
        let refusal = rig.act(|cluster| cluster.remove_graph(name, Some(user))).unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Forbidden);
    }
    rig.act(|cluster| cluster.remove_graph("first-of-eve", Some("eve"))).unwrap();
    rig.loads_hang = true;
    rig.try_load("second", "eve", 1000).unwrap();
    assert_eq!(rig.try_load("third", "eve", 1000), Err(ErrorKind::OverQuota));
}

#[test]
fn jobs_that_were_checked_against_a_replaced_snapshot_are_not_queued() {
    let mut rig = Rig::new(2, None);
    let submission = rig.submission(vec![lone(0, "ann")]);
    let snapshot = jobs::snapshot_for(rig.cluster.view(), &submission);
    let checked =
        admission::check_granted_batch(submission, snapshot, &Default::default(), config().algorithms)
            .unwrap();
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.load("second");
    assert_eq!(rig.act(|cluster| cluster.accept(checked)).unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn pages_list_each_of_a_users_jobs_once() {
    let mut rig = Rig::new(2, None);
    rig.submit((0..5000).map(|number| lone(number, ["ann", "bob"][number % 2])).collect());
    let mut listed = Vec::new();
    let mut next = Some(JobId(0));
    while let Some(after) = next {
        let page = rig.cluster.job_page(Some("bob"), after);
        assert!(page.jobs.len() < 2500);
        listed.extend(page.jobs.iter().map(|job| job.id.0));
        next = page.next;
    }
    assert_eq!(listed, (2..=5000).step_by(2).collect::<Vec<_>>());
}

#[test]
fn what_is_listed_of_a_job_is_short_whatever_it_said() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![json!({"name": "a", "algorithm": "x".repeat(1 << 20)})]);
    assert!(serde_json::to_string(&JobStatus { spec: None, ..rig.job(1) }).unwrap().len() < 4096);
    // Only the spec repeats the job. A batch's listing leaves it out, and a page of jobs ends with a long one.
    rig.submit(vec![lone(0, "ann")]);
    let view = rig.cluster.view();
    let scheduler = rig.cluster.scheduler();
    let batch = crate::queries::jobs::batch_status(view, scheduler, rig.job(1).batch, None).unwrap();
    assert!(serde_json::to_string(&batch).unwrap().len() < 4096);
    let page = crate::queries::jobs::page(view, scheduler, None, JobId(0));
    assert_eq!((page.jobs.len(), page.next), (1, Some(JobId(1))));
    let huge = json!({"name": "a", "algorithm": "x".repeat(api::MAX_JOB_BYTES)});
    assert_eq!(rig.try_submit(vec![huge]), Err(ErrorKind::Invalid));
    let many = (0..=api::MAX_BATCH_JOBS).map(|number| lone(number, "eve")).collect();
    assert_eq!(rig.try_submit(many), Err(ErrorKind::Invalid));
}

/// Has every node say that a disk of its own has so much room.
fn report_free_space(rig: &mut Rig, bytes: u64) {
    let vitals = Vitals { free_space: Some(FreeSpace { device: 1, bytes }), ..Vitals::default() };
    (0..rig.sessions.len()).for_each(|node| rig.tell(node, Report::Heartbeat(vitals)));
}

#[test]
fn the_columns_that_one_users_filter_has_left_on_the_disks_take_nobodys_room() {
    let mut rig = Rig::new(3, None);
    report_free_space(&mut rig, 100 << 20);
    let room = rig.cluster.members.roster().free_disk_bytes().unwrap();
    let free_space = Some(FreeSpace { device: 1, bytes: 60 << 20 });
    let vitals = Vitals { free_space, shelved_bytes: 40 << 20, ..Vitals::default() };
    (0..rig.sessions.len()).for_each(|node| rig.tell(node, Report::Heartbeat(vitals)));
    assert!(rig.cluster.members.roster().free_disk_bytes() >= Some(room));
}

/// Begins a load of so many `edges` that does not end, and returns its attempt and its allowance.
fn begin_endless_load(rig: &mut Rig, edges: u64, user: Option<&str>) -> (Request, RunId, Option<Allowance>) {
    rig.loads_hang = true;
    let request = load_request("packed", "h", edges, user);
    rig.begin(&request).unwrap();
    let (&run, orders) = rig.loads.last_key_value().unwrap();
    (request, run, orders[&0].allowance)
}

#[test]
fn a_load_fails_for_good_once_all_its_nodes_together_have_passed_a_quota() {
    let usages: [fn(u64) -> Usage; 4] = [
        |bytes| Usage { bytes, ..Usage::default() },
        |scratch_bytes| Usage { scratch_bytes, ..Usage::default() },
        |bytes| Usage { edges: bytes / 16, ..Usage::default() },
        |property_bytes| Usage { property_bytes, ..Usage::default() },
    ];
    let [stored, scratch, edges, properties] = usages;
    let of_storage = [stored, scratch, edges].map(|usage| (Resource::StoredBytes, usage));
    let of_loads = [edges, properties].map(|usage| (Resource::LoadBytes, usage));
    for (quota, usage) in of_storage.into_iter().chain(of_loads) {
        let mut rig = Rig::new(3, None);
        rig.limit(None, quota, Some(100 << 20));
        let (request, run, _) = begin_endless_load(&mut rig, 1000, Some("eve"));
        // One node may have most of it, and a report replaces that node's last.
        for (node, mebibytes) in [(0, 60), (0, 90), (1, 10)] {
            rig.tell(node, Report::Run(run, Event::Used(usage(mebibytes << 20))));
            assert!(rig.cluster.load_status(&request).is_ok());
        }
        rig.tell(2, Report::Run(run, Event::Used(usage(1 << 20))));
        rig.wait(5);
        let error = rig.cluster.load_status(&request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::OverQuota);
        assert!(error.message.contains(&quota.to_string()), "{error}");
        assert!(rig.loads.keys().all(|&attempt| attempt == run));
    }
}

#[test]
fn by_default_a_load_may_fill_half_of_the_disks_or_store_its_estimate() {
    let allowed = |edges, user| {
        let mut rig = Rig::new(2, None);
        report_free_space(&mut rig, 64 << 20);
        begin_endless_load(&mut rig, edges, user).2.map(|allowance| allowance.bytes)
    };
    assert_eq!(allowed(1000, Some("eve")), Some(32 << 20));
    assert!(allowed(3 << 20, Some("eve")) >= Some(48 << 20));
    assert_eq!(allowed(1000, None), None);
}

#[test]
fn by_default_a_packed_file_may_hold_as_many_edges_as_are_accepted_unpacked() {
    let mut rig = Rig::new(2, None);
    report_free_space(&mut rig, 64 << 20);
    let (request, run, _) = begin_endless_load(&mut rig, 1000, Some("eve"));
    for (edges, is_allowed) in [(4 << 20, true), ((4 << 20) + 1, false)] {
        rig.tell(0, Report::Run(run, Event::Used(Usage { edges, ..Usage::default() })));
        rig.wait(1);
        assert_eq!(rig.cluster.load_status(&request).is_ok(), is_allowed, "{edges} edges");
    }
}

#[test]
fn a_load_whose_estimate_is_near_its_quota_keeps_its_scratch_within_it() {
    let mut rig = Rig::new(2, None);
    rig.limit(None, Resource::StoredBytes, Some(64 << 20));
    let (request, run, allowance) = begin_endless_load(&mut rig, 3 << 20, Some("eve"));
    assert!(allowance.unwrap().scratch_bytes <= 64 << 20, "scratch may pass the quota");
    for (scratch_bytes, is_allowed) in [(24 << 20, true), (25 << 20, false)] {
        let usage = Usage { bytes: 40 << 20, scratch_bytes, ..Usage::default() };
        rig.tell(0, Report::Run(run, Event::Used(usage)));
        assert_eq!(rig.cluster.load_status(&request).is_ok(), is_allowed);
    }
}

#[test]
fn by_default_a_user_stores_no_more_than_the_disks_have_room_for() {
    let mut rig = Rig::new(2, None);
    report_free_space(&mut rig, 1 << 20);
    assert_eq!(rig.try_load("large", "greedy", 1 << 17), Err(ErrorKind::OverQuota));

    // Each result has two rows, so there is room for one.
    report_free_space(&mut rig, 20);
    rig.submit((0..100).map(|number| lone(number, "greedy")).collect());
    rig.submit(vec![lone(0, "modest")]);
    while !rig.passes.is_empty() {
        rig.finish();
    }
    let jobs = rig.cluster.job_statuses();
    assert!(jobs.iter().filter(|job| job.state == JobState::Done).count() < 10);
    assert!(rig.job(100).error.unwrap().contains("stored_bytes"));
    assert_eq!(rig.job(101).state, JobState::Done);
    assert_eq!(rig.try_submit(vec![lone(0, "greedy")]), Err(ErrorKind::OverQuota));
    assert_eq!(rig.act(|cluster| cluster.rerun(JobId(100))).unwrap_err().kind, ErrorKind::OverQuota);

    rig.limit(Some("greedy"), Resource::StoredBytes, Some(1 << 20));
    rig.act(|cluster| cluster.rerun(JobId(100))).unwrap();
}

#[test]
fn an_outage_does_not_shrink_the_default_limit_on_storage() {
    let mut rig = Rig::new(4, None);
    report_free_space(&mut rig, 1000);
    rig.kill(3);
    assert_eq!(rig.cluster.quota(Some("analyst")).limits[&Resource::StoredBytes], 2000);
}

/// Every member of the oldest pass ends it, having sampled so many ids of its own with this length.
fn finish_with_ids(rig: &mut Rig, count: usize, length: usize) {
    let (run, orders) = rig.passes.pop_first().unwrap();
    for (&node, order) in &orders {
        let mut answers = rig.store_answers(run, order, [0]);
        let id =
            |number| phantom_format::jobs::Id::Text(format!("{node}{number:03}{}", "x".repeat(length - 4)));
        answers[0].1.as_mut().unwrap().sampled = (0..count).map(id).collect();
        rig.tell(node, Report::Run(run, Event::Finished(answers, rig.report.clone(), rig.version(run))));
    }
}

fn sampling(name: &str) -> Value {
    json!({"name": name, "user": "ann", "algorithm": "betweenness", "samples": 2})
}

#[test]
fn long_sampled_ids_count_against_job_bytes_and_fail_the_jobs_that_have_no_room_for_them() {
    let mut rig = Rig::new(2, None);
    rig.limit(Some("ann"), Resource::JobBytes, Some(50_000));
    rig.submit(["a", "b", "c"].map(sampling).into());
    finish_with_ids(&mut rig, 1, 10_000);
    assert_eq!([1, 2, 3].map(|id| rig.job(id).state), [JobState::Done, JobState::Done, JobState::Failed]);
    assert!(rig.job(3).error.unwrap().contains("job_bytes"));
    rig.hand_over();
    assert!(rig.cluster.tables.jobs.quotas().used("ann", Resource::JobBytes) > 40_000);
}

#[test]
fn a_job_fails_if_the_ids_that_its_nodes_have_sampled_are_too_long_together() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![sampling("a")]);
    finish_with_ids(&mut rig, 1, api::MAX_SAMPLED_ID_BYTES / 2 + 1);
    assert!(rig.job(1).error.unwrap().contains("sampled sources"));
    rig.wait(30);
    assert!(rig.disks.iter().flatten().all(|((object, _), _)| object.kind != Kind::Output));
}

#[test]
fn a_new_leader_that_has_heard_only_from_a_full_disk_fails_and_refuses_nothing() {
    let mut rig = Rig::new(3, None);
    rig.submit(vec![lone(0, "ann")]);
    rig.finish();
    rig.submit((1..10).map(|number| lone(number, "ann")).collect());
    rig.change_leader();
    rig.start(0);
    let full = Vitals { free_space: Some(FreeSpace { device: 1, bytes: 0 }), ..Vitals::default() };
    rig.tell(0, Report::Heartbeat(full));
    (1..3).for_each(|node| rig.start(node));
    assert!(rig.cluster.job_statuses().iter().all(|job| job.state != JobState::Failed));
    rig.try_submit(vec![lone(10, "ann")]).unwrap();
}

#[test]
fn the_ids_of_a_removed_snapshot_count_for_as_long_as_a_result_keeps_them() {
    let mut rig = Rig::new(2, None);
    rig.begin(&load_request("k", "own", 1000, Some("eve"))).unwrap();
    let used = |rig: &Rig| rig.cluster.quota(Some("eve")).used[&Resource::StoredBytes];
    let ids = 8 * rig
        .cluster
        .tables
        .snapshots
        .named(Name { loader: Some("eve"), text: "own" })
        .unwrap()
        .shape
        .vertices();
    let submission = rig.submission(vec![lone(0, "eve")]);
    let submission = Submission { graph: "own".into(), user: Some("eve".into()), ..submission };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("own", Some("eve"))).unwrap();
    assert_eq!(used(&rig), ids + 8 * rig.job(1).rows.unwrap());
    rig.act(|cluster| cluster.remove_job(JobId(1))).unwrap();
    assert_eq!(used(&rig), 0);
}

#[test]
fn another_users_result_does_not_keep_a_removed_snapshot_on_its_owners_quota() {
    let mut rig = Rig::new(2, None);
    rig.grant("own", "eve", &[]);
    rig.begin(&load_request("k", "own", 1000, Some("ann"))).unwrap();
    let used = |rig: &Rig, user| rig.cluster.quota(Some(user)).used[&Resource::StoredBytes];
    let ids = 8 * rig
        .cluster
        .tables
        .snapshots
        .named(Name { loader: Some("ann"), text: "own" })
        .unwrap()
        .shape
        .vertices();
    let submission = Submission {
        graph: "own".into(),
        loaded_by: Some("ann".into()),
        user: Some("eve".into()),
        ..rig.submission(vec![lone(0, "eve")])
    };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    rig.finish();
    rig.act(|cluster| cluster.remove_graph("own", Some("ann"))).unwrap();
    assert_eq!((used(&rig, "ann"), used(&rig, "eve")), (0, ids + 8 * rig.job(1).rows.unwrap()));
}

#[test]
fn the_timelines_that_jobs_keep_count_against_their_user_until_the_last_is_removed() {
    let mut rig = Rig::new(2, None);
    let step =
        Step { supersteps: 1, nodes: 1, compute_micros: 12_345, barrier_micros: 678, ..Step::default() };
    rig.report = PassReport { supersteps: 64, timeline: vec![step; 64], ..PassReport::default() };
    let charged = |rig: &Rig| rig.cluster.view().tables.jobs.quotas().used("ann", Resource::JobBytes);
    let stored = |rig: &Rig| rig.catalogue.values().map(|value| value.len() as u64).sum::<u64>();
    let at_first = stored(&rig);
    for number in 0..10 {
        // The two ask the same, so one pass answers both.
        let twin =
            json!({"name": "twin", "user": "ann", "algorithm": "communities", "iterations": number + 1});
        rig.submit(vec![lone(number, "ann"), twin]);
        rig.wait(7);
        rig.finish();
    }
    let kept = stored(&rig) - at_first;
    assert!((kept * 3 / 4..kept * 5 / 4).contains(&charged(&rig)), "{} for {kept} bytes", charged(&rig));
    let before = charged(&rig);
    rig.hand_over();
    assert_eq!(charged(&rig), before);

    rig.limit(Some("ann"), Resource::JobBytes, Some(kept / 2));
    assert_eq!(rig.try_submit(vec![lone(20, "ann")]), Err(ErrorKind::OverQuota));
    let remove = |rig: &mut Rig, id| rig.act(|cluster| cluster.remove_job(JobId(id))).unwrap();
    (1..=20).step_by(2).for_each(|id| remove(&mut rig, id));
    assert!(charged(&rig) > before * 9 / 10);
    (2..=20).step_by(2).for_each(|id| remove(&mut rig, id));
    assert_eq!(charged(&rig), 0);
}

/// Tells the leader how much of a store of `size` bytes is free, and returns that.
fn measure_room(rig: &mut Rig, size: u64) -> u64 {
    let stored: usize = rig.catalogue.iter().map(|(name, value)| name.len() + value.len()).sum();
    let bytes = size.saturating_sub(stored as u64);
    rig.cluster.note_room(Room { bytes, is_exhausted: false });
    bytes
}

#[test]
fn the_reasons_why_a_users_jobs_fail_count_and_do_not_fill_the_catalogue() {
    let mut rig = Rig::new(2, None);
    let table = table_with_columns((0..30).map(|number| format!("{number}{}", "n".repeat(99))));
    load_for_eve(&mut rig, "wide", &table).unwrap();
    measure_room(&mut rig, 1 << 20);
    let job = |number| json!({"name": format!("j{number}"), "user": "eve", "algorithm": "cc", "where": "x"});
    let submission = rig.submission((0..600).map(job).collect());
    let submission = Submission { graph: "wide".into(), user: Some("eve".into()), ..submission };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    let length = |id| rig.job(id).error.unwrap().len();
    assert!(length(1) > 2000 && length(600) < 300, "{} and {}", length(1), length(600));
    assert!(rig.cluster.quota(Some("eve")).used[&Resource::JobBytes] > 600 * 256);
    assert!(measure_room(&mut rig, 1 << 20) > 1 << 18);
}

/// A file that is both tables of a graph, with properties of these `names`.
fn table_with_columns(names: impl Iterator<Item = String>) -> tempfile::NamedTempFile {
    let names = Vec::from_iter(names);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("id,src,dst,{}\n1,1,2{}\n", names.join(","), ",1".repeat(names.len())))
        .unwrap();
    file
}

fn load_for_eve(rig: &mut Rig, name: &str, table: &tempfile::NamedTempFile) -> api::Result<()> {
    let source = json!({"files": {"edges": [table.path()], "vertices": [table.path()]}});
    let request = serde_json::from_value(json!({"key": name, "name": name, "source": source})).unwrap();
    rig.begin(&Request::new(LoadRequest { user: Some("eve".into()), ..request }))
}

/// How the first of Eve's loads is refused, in a store of 1 MiB that must not fill. If she `removes` each, a result keeps it.
fn refusal_of_loads(removes: bool, load: impl Fn(&mut Rig, &str) -> api::Result<()>) -> Option<ErrorKind> {
    let mut rig = Rig::new(2, None);
    (0..40).find_map(|number| {
        assert!(measure_room(&mut rig, 1 << 20) > 1 << 18, "the store is nearly full");
        let name = format!("own{number}");
        if let Err(refusal) = load(&mut rig, &name) {
            return Some(refusal.kind);
        }
        if removes {
            let submission = rig.submission(vec![json!({"name": "a", "user": "eve", "algorithm": "cc"})]);
            let submission = Submission { graph: name.clone(), user: Some("eve".into()), ..submission };
            rig.act(|cluster| cluster.submit(submission)).unwrap();
            rig.finish();
            rig.act(|cluster| cluster.remove_graph(&name, Some("eve"))).unwrap();
        }
        None
    })
}

#[test]
fn the_names_of_a_users_columns_do_not_fill_the_catalogue_though_their_snapshots_are_removed() {
    let table = table_with_columns((0..10).map(|number| format!("{number}{}", "n".repeat(2000))));
    for removes in [false, true] {
        assert_eq!(
            refusal_of_loads(removes, |rig, name| load_for_eve(rig, name, &table)),
            Some(ErrorKind::OverQuota)
        );
    }
}

#[test]
fn the_sources_of_a_users_removed_snapshots_do_not_fill_the_catalogue() {
    let table = table_with_columns(["a".to_owned()].into_iter());
    let source =
        json!({"files": {"edges": [table.path()], "edge_where": format!("a = 1 -- {}", "x".repeat(50_000))}});
    let load = |rig: &mut Rig, name: &str| {
        let request = serde_json::from_value(json!({"key": name, "name": name, "source": source})).unwrap();
        rig.begin(&Request::new(LoadRequest { user: Some("eve".into()), ..request }))
    };
    assert_eq!(refusal_of_loads(true, load), Some(ErrorKind::OverQuota));
}

#[test]
fn an_ordinary_load_outlives_its_leader_though_its_batch_has_taken_all_of_job_bytes() {
    let table = table_with_columns(["risk".into(), "country".into()].into_iter());
    let mut rig = Rig::new(2, None);
    rig.loads_hang = true;
    load_for_eve(&mut rig, "own", &table).unwrap();
    let submission = rig.submission(vec![json!({"name": "a", "user": "eve", "algorithm": "cc"})]);
    let submission = Submission { graph: "own".into(), user: Some("eve".into()), ..submission };
    rig.act(|cluster| cluster.submit(submission)).unwrap();
    let used = rig.cluster.quota(Some("eve")).used[&Resource::JobBytes];
    rig.limit(Some("eve"), Resource::JobBytes, Some(used));
    rig.loads_hang = false;
    rig.hand_over();
    load_for_eve(&mut rig, "own", &table).unwrap();
    assert_eq!(rig.running(), [1]);
}

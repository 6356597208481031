//! Jobs whose input was first surveyed, or whose result was computed, by another release.

use tempfile::NamedTempFile;

use super::*;

/// A request to load a new file as `h`.
pub(super) fn some_file() -> (NamedTempFile, Request) {
    let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
    std::fs::write(file.path(), "src,dst\n1,2\n").unwrap();
    let files = api::Files { edges: vec![file.path().display().to_string()], ..Default::default() };
    let source = api::Source::Files(files);
    (file, Request::new(LoadRequest { source, ..load_request("k", "h", 0, None).load }))
}

/// What a release with other readers would have stored.
fn of_other_readers(input: &str) -> String {
    format!("{}/0", input.split('/').next().unwrap())
}

impl Rig {
    /// Changes the leader, and the fingerprint of the input of each batch that it finds.
    fn upgrade(&mut self, earlier: impl Fn(&str) -> String) {
        for (_, value) in self.catalogue.iter_mut().filter(|(name, _)| name.starts_with("batch")) {
            let mut batch: Value = serde_json::from_slice(value).unwrap();
            batch["input"] = earlier(batch["input"].as_str().unwrap()).into();
            *value = serde_json::to_vec(&batch).unwrap().into();
        }
        self.hand_over();
    }

    pub(super) fn awaiting(request: &Request) -> Self {
        let mut rig = Self::new(2, None);
        rig.loads_hang = true;
        rig.begin(request).unwrap();
        rig.submit_to("h", vec![lone(0, "ann")], 0);
        rig.loads_hang = false;
        rig
    }
}

#[test]
fn a_batch_that_awaits_its_load_through_an_upgrade_goes_on() {
    let (_file, request) = some_file();
    let planned = crate::source::plan(request.load.source.clone()).unwrap();
    let phantom_ingest::Source::Files(plan) = &*planned.source else { panic!("these are files") };
    let whole_plan =
        crate::fingerprint::Fingerprint::of(&phantom_ingest::Source::Files(plan.without_stamps()));
    for earlier in [whole_plan.as_str().into(), of_other_readers(planned.fingerprint.as_str())] {
        let mut rig = Rig::awaiting(&request);
        rig.upgrade(|_| earlier.clone());
        rig.begin(&request).unwrap();
        assert_eq!(rig.running(), [1]);
    }
}

/// An open bug: see `journal/bugs/upgrade-strands-waiting-batch.md`.
#[test]
#[should_panic = "it has failed"]
fn so_does_one_of_a_release_whose_plans_had_other_fields() {
    let (_file, request) = some_file();
    let planned = crate::source::plan(request.load.source.clone()).unwrap();
    let phantom_ingest::Source::Files(plan) = &*planned.source else { panic!("these are files") };
    let mut other_plan = json!(plan.without_stamps());
    other_plan["a_field_that_is_gone"] = true.into();
    let mut rig = Rig::awaiting(&request);
    rig.upgrade(|_| crate::fingerprint::Fingerprint::of(&other_plan).as_str().into());
    rig.begin(&request).unwrap();
    assert_ne!(rig.job(1).state, JobState::Failed, "it has failed");
}

#[test]
fn a_batch_fails_at_once_when_its_name_goes_to_input_that_is_not_known_to_be_its_own() {
    let (_file, request) = some_file();
    let mut rig = Rig::awaiting(&request);
    rig.upgrade(|_| "unknown".into());
    rig.begin(&request).unwrap();
    assert_eq!(rig.job(1).state, JobState::Failed);
    assert!(rig.job(1).error.unwrap().contains("another release"));

    let mut rig = Rig::awaiting(&request);
    rig.hand_over();
    rig.begin(&load_request("other", "h", 1000, None)).unwrap();
    assert_eq!(rig.job(1).state, JobState::Failed);
}

#[test]
fn other_readers_take_over_a_batch_for_a_rerun_only_if_none_of_it_has_been_answered() {
    for has_answer in [false, true] {
        let (_file, request) = some_file();
        let mut rig = Rig::new(2, None);
        rig.begin(&request).unwrap();
        rig.submit_to("h", vec![lone(0, "ann"), lone(1, "ann")], 0);
        rig.act(|cluster| cluster.cancel(JobId(2))).unwrap();
        match has_answer {
            true => rig.finish(),
            false => rig.act(|cluster| cluster.cancel(JobId(1))).unwrap(),
        }
        assert_eq!(rig.job(1).state == JobState::Done, has_answer);
        rig.upgrade(of_other_readers);
        rig.act(|cluster| cluster.remove_graph("h", None)).unwrap();
        rig.begin(&request).unwrap();
        let refusal = rig.act(|cluster| cluster.rerun(JobId(2))).err();
        assert_eq!(
            refusal.map(|error| error.message.contains("another release")),
            has_answer.then_some(true)
        );
    }
}

impl Rig {
    /// Changes the leader, and the record of each job that it finds.
    fn upgrade_jobs(&mut self, earlier: impl Fn(&mut Value)) {
        for (_, value) in self.catalogue.iter_mut().filter(|(name, _)| name.starts_with("job/")) {
            let mut job: Value = serde_json::from_slice(value).unwrap();
            earlier(&mut job);
            *value = serde_json::to_vec(&job).unwrap().into();
        }
        self.hand_over();
    }

    fn columns_of(&self, id: u64) -> Option<Vec<String>> {
        let line = self.cluster.tables.jobs[JobId(id)].line_of_result();
        line.columns(config().algorithms).map(|columns| columns.to_vec())
    }
}

#[test]
fn a_result_keeps_its_columns_and_can_be_used_although_its_job_would_now_be_refused() {
    for has_stored_names in [true, false] {
        let mut rig = Rig::new(2, None);
        rig.submit(vec![json!({"name": "near", "algorithm": "bfs", "sources": [1], "paths": true})]);
        rig.finish();
        rig.upgrade_jobs(|job| {
            job["line"]["a_field_that_is_gone"] = true.into();
            match has_stored_names {
                true => job["line"]["algorithm"] = "one_that_is_gone".into(),
                false => _ = job.as_object_mut().unwrap().remove("columns").unwrap(),
            }
        });
        assert_eq!(rig.columns_of(1).unwrap(), ["distance", "parent"]);
        rig.submit(vec![
            json!({"name": "next", "algorithm": "cc", "uses": {"near": 1}, "where": "near.distance < 2"}),
        ]);
        assert_eq!(rig.pass().1[&0].jobs[0].used[0].columns[..], ["distance", "parent"]);
    }
}

#[test]
fn a_result_that_was_stored_without_its_names_gets_those_that_its_release_gave_it() {
    let degrees = "in_degree out_degree in_rows out_rows";
    let cases = [
        (json!({"algorithm": "summary", "by": "a", "values": {"z": "sum(b -- in cents)", "y": "?"}}), "y z"),
        (json!({"algorithm": "aggregate", "values": {"total": "sum(b)"}}), "total"),
        (json!({"algorithm": "rows", "keep": ["z", "b"], "values": {"a": "1"}}), "src dst z b a"),
        (json!({"algorithm": "bfs", "paths": null}), "distance"),
        (json!({"algorithm": "sssp", "paths": true, "weight": "b"}), "distance parent"),
        (json!({"algorithm": "temporal_reach", "paths": true, "time": "t"}), "time parent"),
        (json!({"algorithm": "cycles", "members": true}), "length origin"),
        (json!({"algorithm": "cycles", "paths": true, "time": "t"}), "time length payer"),
        (json!({"algorithm": "cycles", "paths": true, "time": null}), "length payer"),
        (json!({"algorithm": "degree"}), degrees),
        (json!({"algorithm": "degree", "weight": "b"}), &format!("{degrees} in_sum out_sum")),
        (json!({"algorithm": "kcore", "k": 2}), ""),
        (json!({"algorithm": "kcore"}), "core"),
        (json!({"algorithm": "leiden"}), "community label"),
        (json!({"algorithm": "communities"}), "community"),
        (json!({"algorithm": "triangles"}), "triangles lcc"),
        (json!({"algorithm": "betweenness"}), "score"),
        (json!({"algorithm": "pagerank"}), "rank"),
        (json!({"algorithm": "scc"}), "component"),
    ];
    let mut rig = Rig::new(2, None);
    rig.submit(vec![lone(0, "ann")]);
    rig.finish();
    for (line, names) in cases {
        rig.upgrade_jobs(|job| {
            job["line"] = line.clone();
            job["line"]["a_field_that_is_gone"] = true.into();
            job.as_object_mut().unwrap().remove("columns");
        });
        assert_eq!(rig.columns_of(1).unwrap().join(" "), names, "{line}");
    }
}

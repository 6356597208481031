//! What the leader does for a job under its lock does not grow with the job's sources.

use phantom_format::jobs::{Share, SourceList};

use super::*;

fn listing(algorithm: &str, name: &str, sources: impl IntoIterator<Item = usize>) -> Value {
    json!({"name": name, "algorithm": algorithm, "sources": Vec::from_iter(sources)})
}

/// The sources of each lane that is running.
fn lists(rig: &Rig) -> Vec<SourceList> {
    let lanes = rig.passes.values().flat_map(|orders| orders.values().next().unwrap().jobs.iter());
    lanes.filter_map(|job| job.sources.clone()).collect()
}

#[test]
fn the_pieces_of_a_job_share_the_sources_that_were_read_when_it_was_admitted() {
    let mut rig = Rig::new(1, None);
    let submission = rig.submission(vec![listing("tally", "wide", 0..100)]);
    rig.act(|cluster| {
        cluster.submit(submission).unwrap();
        cluster.carry_out(Decision::SplitJob(JobId(1), Share::WHOLE, 4));
        cluster.carry_out(Decision::SplitJob(JobId(1), Share::WHOLE.split(4)[0], 4));
    });
    // A list that had been parsed again or copied would not have been read by the job's admission.
    assert_eq!(Vec::from_iter(lists(&rig).iter().map(SourceList::reads)), [1; 7]);
}

#[test]
fn a_job_of_megabytes_has_few_pieces_because_each_carries_all_its_text() {
    let line = listing("tally", "wide", 1_000_000..1_500_000);
    let job = phantom_format::jobs::parse_job(&line).unwrap();
    let mut rig = Rig::new(1, None);
    rig.submit(vec![line]);
    assert_eq!(rig.cluster.view().most_ways_to_split(JobId(1), &job), 4);
}

#[test]
fn a_jobs_sources_are_not_read_again_for_each_job_that_might_join_it() {
    let mut rig = Rig::new(2, None);
    let narrow = (0..200).map(|source| listing("bfs", &source.to_string(), [source]));
    rig.submit([listing("bfs", "wide", 0..1000)].into_iter().chain(narrow).collect());
    rig.wait(5);
    let wide = lists(&rig).into_iter().find(|list| list.len() == 1000).unwrap();
    assert_eq!(wide.reads(), 1, "only its admission reads them");
}

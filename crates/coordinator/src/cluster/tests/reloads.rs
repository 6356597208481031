//! A snapshot that is loaded again from the same input takes the old one's place for all that refers to it.

use super::history::restored;
use super::*;
use crate::queries::{batches, results};

/// Job 1 is done. Its snapshot has been loaded again, and two partners are still away.
fn reloaded() -> Rig {
    let mut rig = Rig::new(6, None);
    rig.submit(vec![lone(0, "a")]);
    rig.finish();
    rig.switch_partners_off();
    rig.load("second");
    rig
}

fn read_with_a_column(rig: &Rig) -> api::Result<()> {
    results::stored(rig.cluster.view(), JobId(1), &[], &["risk".into()], None).map(drop)
}

#[test]
fn a_batch_counts_as_a_night_of_the_snapshot_that_has_taken_the_place_of_its_own() {
    let mut rig = reloaded();
    rig.switch_partners_on();
    let summaries = batches::page(rig.cluster.view(), None, JobId(0));
    assert_eq!(summaries.batches[0].loaded_at, rig.cluster.graphs()[0].loaded_at);
}

#[test]
fn a_rerun_gives_a_result_its_columns_again_if_they_went_with_a_superseded_snapshot() {
    let mut rig = reloaded();
    rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
    rig.wait(5);
    rig.switch_partners_on();
    assert!(read_with_a_column(&rig).unwrap_err().message.contains("rerun the job"));
    rig.act(|cluster| cluster.rerun_if(JobId(1), None)).unwrap();
    rig.finish();
    read_with_a_column(&rig).unwrap();
}

#[test]
fn a_rerun_that_was_pending_in_a_backup_deletes_no_output_that_a_newer_one_lists() {
    let mut rig = reloaded();
    rig.act(|cluster| cluster.rerun_if(JobId(1), None)).unwrap();
    let older = rig.catalogue.clone();
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.switch_partners_on();
    let newer = rig.catalogue.clone();

    rig.lead_on(restored(older, 50), 51, config());
    rig.rejoin(0..6);
    rig.wait(30);
    assert_eq!(rig.running(), [1]);
    rig.finish();
    rig.wait(30);

    rig.lead_on(restored(newer, 60), 61, config());
    rig.rejoin(0..6);
    rig.wait(30);
    read_with_a_column(&rig).unwrap();
}

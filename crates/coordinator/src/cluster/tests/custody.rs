//! No machine is called dispensable while the catalogue has no copy beside the store's.

use phantom_api::ErrorKind;

use super::*;
use crate::history::Custody;

#[test]
fn a_blank_node_is_ready_only_once_the_keepers_have_the_whole_catalogue() {
    for custody in [Custody::Awaited, Custody::Lacking] {
        let mut rig = Rig::new(2, None);
        rig.kill(1);
        rig.cluster.note_custody(custody);
        rig.ready.clear();
        rig.start_with_empty_disk(1);
        rig.wait(60);
        assert_eq!((rig.ready.len(), rig.cluster.status().under_replicated), (0, 1));
        rig.cluster.note_custody(Custody::Whole);
        rig.wait(1);
        assert_eq!((rig.ready.len(), rig.cluster.status().under_replicated), (1, 0));
    }
}

#[test]
fn a_node_with_its_own_folder_waits_for_a_base_that_is_on_its_way_but_not_for_full_disks() {
    for (custody, is_ready) in [(Custody::Awaited, false), (Custody::Lacking, true)] {
        let mut rig = Rig::new(2, None);
        rig.kill(1);
        rig.cluster.note_custody(custody);
        rig.ready.clear();
        rig.start(1);
        rig.wait(60);
        assert_eq!(rig.ready.contains(&1), is_ready);
    }
}

#[test]
fn a_node_is_drained_only_once_the_others_have_the_whole_catalogue() {
    let mut rig = Rig::new(3, None);
    rig.cluster.note_custody(Custody::Lacking);
    rig.drain(2).unwrap();
    rig.wait(200);
    assert_eq!((rig.cluster.status().nodes.len(), rig.cluster.status().under_replicated), (3, 1));
    rig.kill(2);
    rig.wait(200);
    assert_eq!(rig.drain(2).unwrap_err().kind, ErrorKind::Refused);
    rig.cluster.note_custody(Custody::Whole);
    rig.wait(1);
    assert_eq!(rig.cluster.status().drained, ["n2"]);
}

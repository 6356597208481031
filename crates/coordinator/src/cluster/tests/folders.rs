//! An empty or old folder is evidence of nothing: its node is neither drained nor ready on the strength of it.

use super::*;

/// A node's folder as it was at some time. The default is a blank one.
#[derive(Clone, Default)]
struct Folder {
    disk: Disk,
    stamp: Option<RunId>,
}

impl Rig {
    fn folder_of(&self, node: usize) -> Folder {
        Folder { disk: self.disks[node].clone(), stamp: self.stamps[node] }
    }

    /// Starts a new process on this folder.
    fn start_on(&mut self, node: usize, folder: Folder) {
        self.disks[node] = folder.disk;
        self.stamps[node] = folder.stamp;
        self.leases.remove(&node);
        self.ready.retain(|&other| other != node);
        self.start(node);
    }

    /// Six nodes with a result, the two that have one of its parts, and their folders from before the job.
    fn with_images() -> (Self, Vec<usize>, Vec<Folder>) {
        let mut rig = Self::new(6, None);
        rig.wait(30);
        let partners = rig.copies_on(0..6).pop_first().unwrap().1;
        let images = Vec::from_iter(partners.iter().map(|&node| rig.folder_of(node)));
        rig.submit(vec![lone(0, "a")]);
        rig.finish();
        (rig, partners, images)
    }

    fn kill_with_folders(&mut self, nodes: &[usize]) -> Vec<Folder> {
        nodes.iter().for_each(|&node| self.kill(node));
        nodes.iter().map(|&node| self.folder_of(node)).collect()
    }

    fn start_each_on(&mut self, nodes: &[usize], folders: Vec<Folder>) {
        nodes.iter().zip(folders).for_each(|(&node, folder)| self.start_on(node, folder));
    }

    /// Starts partners on their `real` folders, with which their drains must end and lose nothing.
    fn assert_drains_end_on(&mut self, partners: &[usize], real: Vec<Folder>) {
        assert_eq!(self.cluster.status().drained, [""; 0]);
        self.kill_with_folders(partners);
        self.start_each_on(partners, real);
        self.wait(30);
        let status = self.cluster.status();
        assert_eq!((status.drained.len(), status.under_replicated), (2, 0));
    }
}

#[test]
fn partners_that_restart_on_other_folders_during_their_drain_are_drained_only_with_their_own() {
    for is_blank in [true, false] {
        for changes_leader in [false, true] {
            // The drains fail in the end, so that nobody waits for ever for disks that may have been wiped.
            for (seconds, given_up) in [(30, 0), (200, 2)] {
                let (mut rig, partners, images) = Rig::with_images();
                partners.iter().for_each(|&node| rig.drain(node).unwrap());
                if changes_leader {
                    rig.change_leader();
                    (0..6).filter(|node| !partners.contains(node)).for_each(|node| rig.start(node));
                }
                let real = rig.kill_with_folders(&partners);
                rig.start_each_on(&partners, if is_blank { vec![Folder::default(); 2] } else { images });
                rig.wait(seconds);
                assert_eq!(
                    (rig.cluster.status().given_up.len(), rig.cluster.status().drained),
                    (given_up, vec![])
                );
                rig.assert_drains_end_on(&partners, real);
            }
        }
    }
}

#[test]
fn that_a_node_has_had_another_folder_outlasts_its_readiness_its_process_and_its_leader() {
    for is_given_up in [false, true] {
        let (mut rig, partners, _) = Rig::with_images();
        let real = rig.kill_with_folders(&partners);
        if is_given_up {
            rig.act(|cluster| cluster.give_up_nodes(&[])).unwrap();
        }
        rig.start_each_on(&partners, vec![Folder::default(); 2]);
        rig.wait(100);
        assert!(partners.iter().all(|node| rig.ready.contains(node)));
        rig.leases.clear();
        rig.hand_over();
        rig.wait(10);
        partners.iter().for_each(|&node| rig.drain(node).unwrap());
        rig.wait(200);
        rig.assert_drains_end_on(&partners, real);
    }
}

#[test]
fn a_blank_node_is_not_drained_while_what_it_held_has_one_copy() {
    let (mut rig, partners, _) = Rig::with_images();
    rig.held_repairs = Some(Vec::new());
    rig.drain(partners[0]).unwrap();
    rig.kill(partners[0]);
    rig.start_on(partners[0], Folder::default());
    rig.wait(200);
    assert_eq!(rig.cluster.status().nodes.len(), 6);
    rig.release_repairs();
    rig.wait(30);
    assert_eq!((rig.cluster.status().drained.len(), rig.cluster.status().under_replicated), (1, 0));
}

#[test]
fn blank_partners_are_not_drained_while_their_folders_may_have_what_the_catalogue_does_not_list() {
    let (mut rig, partners, _) = Rig::with_images();
    rig.set_snapshot_aside();
    rig.hand_over();
    rig.wait(30);
    rig.kill_with_folders(&partners);
    rig.start_each_on(&partners, vec![Folder::default(); 2]);
    partners.iter().for_each(|&node| rig.drain(node).unwrap());
    rig.wait(200);
    assert_eq!((rig.cluster.status().given_up.len(), rig.cluster.status().drained), (2, vec![]));
}

#[test]
fn a_node_that_has_its_own_folder_is_drained_whatever_others_have_lost() {
    let (mut rig, partners, _) = Rig::with_images();
    let sound = (0..6).find(|node| !partners.contains(node)).unwrap();
    // It was blank once, and that has been made good.
    rig.kill(sound);
    rig.start_on(sound, Folder::default());
    rig.wait(30);
    let folder = rig.kill_with_folders(&[sound]);
    rig.submit(vec![lone(1, "a")]);
    rig.wait(30);
    rig.finish();
    rig.kill_with_folders(&partners);
    rig.start_each_on(&partners, vec![Folder::default(); 2]);
    rig.change_leader();
    (0..6).filter(|&node| node != sound).for_each(|node| rig.start(node));
    rig.start_each_on(&[sound], folder);
    rig.drain(sound).unwrap();
    rig.wait(30);
    assert!(rig.cluster.replication.is_anything_missing());
    assert_eq!(rig.cluster.status().drained, [format!("n{sound}")]);
}

#[test]
fn a_node_with_an_old_folder_is_ready_only_after_its_repair_whichever_leader_meets_it_first() {
    for joins_last_leader in [true, false] {
        let (mut rig, partners, images) = Rig::with_images();
        let old = partners[0];
        rig.held_repairs = Some(Vec::new());
        let mut folder = images[0].clone();
        if joins_last_leader {
            rig.kill(old);
            rig.start_on(old, folder);
            rig.wait(1);
            folder = rig.folder_of(old);
        }
        rig.change_leader();
        rig.start_on(old, folder);
        rig.wait(30);
        (0..6).filter(|&node| node != old).for_each(|node| rig.start(node));
        rig.wait(30);
        assert!(!rig.ready.contains(&old));
        rig.release_repairs();
        rig.wait(30);
        assert!(rig.ready.contains(&old));
    }
}

#[test]
fn a_new_leader_calls_no_node_ready_before_the_others_have_had_time_to_call() {
    let (mut rig, _, _) = Rig::with_images();
    rig.held_repairs = Some(Vec::new());
    rig.kill(5);
    rig.change_leader();
    rig.start_on(0, rig.folder_of(0));
    rig.wait(1);
    (1..5).for_each(|node| rig.start(node));
    rig.wait(30);
    assert!(!rig.ready.contains(&0));
}

#[test]
fn nodes_that_start_in_turn_are_ready_though_one_has_been_away_since_before_the_last_result() {
    for dies_with_leader in [false, true] {
        let (mut rig, _, _) = Rig::with_images();
        if dies_with_leader {
            rig.sessions[0] = SessionId(0);
            rig.change_leader();
            (1..6).for_each(|node| rig.start(node));
        } else {
            rig.kill(0);
        }
        rig.wait(100);
        rig.submit(vec![lone(1, "a")]);
        rig.wait(30);
        rig.finish();
        rig.change_leader();
        rig.start_on(0, rig.folder_of(0));
        rig.wait(10);
        assert!(rig.ready.contains(&0));
    }
}

#[test]
fn folders_from_the_middle_of_the_last_pass_are_old_even_if_no_leader_saw_their_nodes_go_down() {
    let (mut rig, partners, _) = Rig::with_images();
    rig.submit(vec![lone(1, "a")]);
    rig.issue_token("ann", "hers");
    let images = Vec::from_iter(partners.iter().map(|&node| rig.folder_of(node)));
    rig.finish();
    partners.iter().for_each(|&node| rig.drain(node).unwrap());
    let real = Vec::from_iter(partners.iter().map(|&node| rig.folder_of(node)));
    rig.change_leader();
    (0..6).filter(|node| !partners.contains(node)).for_each(|node| rig.start(node));
    rig.start_each_on(&partners, images);
    rig.wait(30);
    rig.assert_drains_end_on(&partners, real);
}

#[test]
fn a_folder_from_before_a_repair_is_old() {
    for changes_leader in [false, true] {
        let (mut rig, partners, _) = Rig::with_images();
        rig.held_repairs = Some(Vec::new());
        rig.kill(partners[0]);
        rig.wait(100);
        let images = Vec::from_iter((0..6).map(|node| rig.folder_of(node)));
        rig.release_repairs();
        rig.wait(30);
        let heir = (0..6).find(|&node| rig.disks[node].len() > images[node].disk.len()).unwrap();
        match changes_leader {
            true => rig.change_leader(),
            false => rig.kill(heir),
        }
        rig.start_on(heir, images[heir].clone());
        let roster = rig.cluster.members.roster();
        assert!(roster.has_stand_in(roster.named(&format!("n{heir}")).unwrap()));
    }
}

/// Six nodes whose catalogue lists nothing of what they hold, and two that have the same shard.
fn with_unlisted_data() -> (Rig, Vec<usize>) {
    let (mut rig, partners, _) = Rig::with_images();
    rig.set_snapshot_aside();
    rig.hand_over();
    rig.wait(30);
    (rig, partners)
}

#[test]
fn a_node_whose_disk_was_replaced_is_drained_once_what_the_catalogue_does_not_list_has_two_copies() {
    let (mut rig, partners) = with_unlisted_data();
    rig.kill(partners[0]);
    rig.start_on(partners[0], Folder::default());
    rig.wait(30);
    rig.leases.clear();
    rig.hand_over();
    rig.wait(10);
    rig.drain(partners[0]).unwrap();
    rig.wait(30);
    assert_eq!(rig.cluster.status().drained.len(), 1);
}

#[test]
fn its_drain_is_refused_at_once_if_the_leader_never_saw_that_disk() {
    let (mut rig, partners) = with_unlisted_data();
    rig.change_leader();
    rig.start_on(partners[0], Folder::default());
    (0..6).filter(|&node| node != partners[0]).for_each(|node| rig.start(node));
    rig.wait(30);
    assert!(rig.drain(partners[0]).unwrap_err().message.contains("--abandon-term"));
}

#[test]
fn what_the_catalogue_does_not_list_is_not_left_to_a_node_that_is_cut_off() {
    for is_drained in [true, false] {
        let (mut rig, partners) = with_unlisted_data();
        let [leaving, cut_off] = partners[..] else { unreachable!() };
        let others = Vec::from_iter((0..6).filter(|node| !partners.contains(node)));
        let real = rig.folder_of(leaving);
        rig.held_repairs = Some(Vec::new());
        for _ in 0..20 {
            others.iter().for_each(|&node| rig.tell(node, Report::Probed(address(cut_off), false)));
            rig.wait(1);
        }
        assert_eq!(rig.cluster.status().nodes[cut_off].state, api::ProcessState::Down);
        if is_drained {
            rig.drain(leaving).unwrap();
        } else {
            rig.kill(leaving);
            rig.start_on(leaving, Folder::default());
        }
        rig.release_repairs();
        rig.wait(10);
        let is_on_two = |copy| {
            let holders = (0..6).filter(|&node| node != cut_off && !(is_drained && node == leaving));
            holders.filter(|&node| rig.disks[node].contains_key(copy)).count() >= 2
        };
        let status = rig.cluster.status();
        let is_dispensable =
            if is_drained { !status.drained.is_empty() } else { rig.ready.contains(&leaving) };
        assert_eq!(is_dispensable, real.disk.keys().all(is_on_two));
        assert_eq!(is_dispensable, is_drained);
    }
}

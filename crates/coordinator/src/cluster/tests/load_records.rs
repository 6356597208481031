//! A change of leader changes neither how a load comes out, nor what can be done to it.

use super::upgrades::some_file;
use super::*;
use crate::queries::snapshots;

fn listed(rig: &Rig) -> usize {
    snapshots::loads(rig.cluster.view(), rig.cluster.scheduler()).len()
}

#[test]
fn a_load_is_listed_and_can_be_ended_before_its_client_asks_the_next_leader() {
    for end in [Cluster::cancel_load, Cluster::remove_graph] {
        let [request, follower] = ["own", "follower"].map(|key| load_request(key, "h", 1000, None));
        let mut rig = Rig::awaiting(&request);
        rig.ask_for_load(&follower).unwrap();
        rig.hand_over();
        assert_eq!(listed(&rig), 1);
        assert!(rig.act(|cluster| end(cluster, "h", Some("eve"))).is_err());
        rig.act(|cluster| end(cluster, "h", None)).unwrap();
        assert_eq!((listed(&rig), rig.job(1).state), (0, JobState::Failed));
        for request in [request, follower] {
            assert!(rig.ask_for_load(&request).unwrap_err().message.contains("cancelled"));
        }
    }
}

#[test]
fn a_batch_goes_with_its_load_if_the_input_has_grown_but_not_if_it_has_other_ids() {
    for (text, state) in
        [("src,dst\n1,2\n2,3\n", JobState::Running), ("src,dst\nann,bob\n", JobState::Failed)]
    {
        let (file, request) = some_file();
        let mut rig = Rig::awaiting(&request);
        std::fs::write(file.path(), text).unwrap();
        rig.hand_over();
        rig.ask_for_load(&request).unwrap();
        assert_eq!(rig.job(1).state, state);
        rig.hand_over();
        assert_eq!(listed(&rig), 0);
    }
}

#[test]
fn a_load_ends_if_its_client_is_refused_or_stays_away() {
    for is_refused in [true, false] {
        let request = load_request("own", "h", 1000, None);
        let mut rig = Rig::awaiting(&request);
        rig.hand_over();
        match is_refused {
            true => {
                rig.act(|it| it.note_refused_load(&request, &api::ErrorKind::Invalid.because("it is gone")))
            }
            false => rig.wait(310),
        }
        assert_eq!((listed(&rig), rig.job(1).state), (0, JobState::Failed));
    }
}

#[test]
fn a_load_outlasts_both_its_leader_and_its_client() {
    let (_file, of_files) = some_file();
    for request in
        [load_request("own", "h", 1000, None), of_files, load_request("hers", "h", 1000, Some("ann"))]
    {
        let mut rig = Rig::awaiting(&request);
        rig.hand_over();
        assert_eq!(rig.job(1).state, JobState::Queued);
        for _ in 0..310 {
            // As `resume_loads` does.
            for request in rig.cluster.abandoned_loads() {
                rig.ask_for_load(&request).unwrap();
            }
            rig.wait(1);
        }
        assert_eq!(rig.job(1).state, JobState::Running);
        assert!(matches!(rig.cluster.load_status(&request), Ok(Some(api::Load::Done { .. }))));
    }
}

#[test]
fn a_users_load_is_asked_for_again_as_that_users_so_that_its_paths_are_checked() {
    let mut rig = Rig::new(3, None);
    rig.loads_hang = true;
    rig.begin(&load_request("own", "h", 1000, Some("ann"))).unwrap();
    rig.hand_over();
    rig.wait(100);
    let users = Vec::from_iter(rig.cluster.abandoned_loads().into_iter().map(|request| request.load.user));
    assert_eq!((listed(&rig), users), (1, vec![Some("ann".into())]));
}

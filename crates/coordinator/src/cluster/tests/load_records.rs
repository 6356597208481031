//! A change of leader changes neither how a load comes out, nor what can be done to it.

use super::history::restored;
use super::proofs::unpack;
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
        rig.resume_loads_for(310).unwrap();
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

impl Rig {
    /// Lets so many seconds pass, in which the leader asks for loads as `resume_loads` does. It stops at the first refusal.
    fn resume_loads_for(&mut self, seconds: u32) -> api::Result<()> {
        for _ in 0..seconds {
            for request in self.cluster.abandoned_loads() {
                self.ask_for_load(&request).inspect_err(|refusal| {
                    self.act(|cluster| cluster.note_refused_load(&request, refusal))
                })?;
            }
            self.wait(1);
        }
        Ok(())
    }

    fn has_snapshot(&self, name: &str) -> bool {
        self.cluster.tables.snapshots.named(name).is_ok()
    }
}

#[test]
fn a_leader_does_not_go_on_unasked_with_files_that_have_changed() {
    let (file, request) = some_file();
    let mut rig = Rig::awaiting(&request);
    std::fs::write(file.path(), "src,dst\n1,2\n2,3\n").unwrap();
    rig.hand_over();
    assert!(rig.resume_loads_for(70).unwrap_err().message.contains("whose input or loader was different"));
    assert_eq!((rig.has_snapshot("h"), listed(&rig), rig.job(1).state), (false, 0, JobState::Failed));
}

/// Each way in which an operator has a cluster go on from a catalogue that may lack the end of a load.
const WAYS_BACK: [fn(&mut Rig); 2] = [
    |rig| {
        rig.cut_power(restored(rig.catalogue.clone(), 50), 51, config());
        rig.rejoin(0..2);
    },
    |rig| {
        rig.cut_power(rig.catalogue.clone(), 2, config());
        rig.rejoin(0..1);
        rig.wait(20);
        rig.act(Cluster::accept_loss).unwrap();
        rig.rejoin(1..2);
    },
];

#[test]
fn a_restored_catalogue_loads_nothing_unasked_but_a_load_outlasts_accept_loss() {
    let outcomes = [(false, 0, JobState::Failed), (true, 0, JobState::Running)];
    for (go_back, outcome) in WAYS_BACK.into_iter().zip(outcomes) {
        let (_file, request) = some_file();
        let mut rig = Rig::awaiting(&request);
        go_back(&mut rig);
        rig.wait(1);
        // The next leader knows it too.
        rig.hand_over();
        rig.resume_loads_for(310).unwrap();
        assert_eq!((rig.has_snapshot("h"), listed(&rig), rig.job(1).state), outcome);
    }
}

#[test]
fn its_jobs_may_have_been_answered_and_so_run_only_on_the_same_bytes() {
    // The second has the size and the time of the first.
    for (rows, state) in
        [(None, JobState::Running), (Some("3,4\n"), JobState::Failed), (Some("1,2\n2,3\n"), JobState::Failed)]
    {
        for go_back in WAYS_BACK {
            let folder = tempfile::tempdir().unwrap();
            let request = unpack(folder.path(), "1,2\n", "monday");
            let mut rig = Rig::awaiting(&request);
            rows.into_iter().for_each(|rows| _ = unpack(folder.path(), rows, "monday"));
            go_back(&mut rig);
            rig.wait(1);
            rig.ask_for_load(&request).unwrap();
            assert_eq!((rig.has_snapshot("h"), rig.job(1).state), (true, state), "{rows:?}");
        }
    }
}

#[test]
fn a_batch_for_an_interrupted_load_is_put_off_and_not_refused() {
    let mut rig = Rig::awaiting(&load_request("own", "h", 1000, None));
    rig.hand_over();
    rig.loads_hang = true;
    let submit = |rig: &mut Rig, user: Option<&str>| {
        let submission = Submission {
            graph: "h".into(),
            user: user.map(String::from),
            ..rig.submission(vec![lone(1, "ann")])
        };
        rig.act(|cluster| cluster.submit(submission))
    };
    assert_eq!(submit(&mut rig, None).unwrap_err().kind, api::ErrorKind::Unavailable);
    assert_eq!(submit(&mut rig, Some("ann")).unwrap_err().kind, api::ErrorKind::NotFound);
    rig.resume_loads_for(70).unwrap();
    assert!(submit(&mut rig, None).is_ok());
}

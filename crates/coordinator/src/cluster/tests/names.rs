//! Each user has names of their own.

use api::ErrorKind::{Conflict, NotFound};
use api::{Mention, OPERATOR};

use super::*;

impl Rig {
    fn snapshot_of(&self, loader: Option<&str>, text: &str) -> RunId {
        self.cluster.tables.snapshots.named(Name { loader, text }).unwrap().id()
    }

    /// The loader of the snapshot on which a new batch runs.
    fn loader_of_batch(
        &mut self,
        user: Option<&str>,
        loaded_by: Option<&str>,
    ) -> api::Result<Option<String>> {
        let submission = Submission {
            graph: "night".into(),
            user: user.map(String::from),
            loaded_by: loaded_by.map(String::from),
            ..self.submission(vec![lone(0, user.unwrap_or("nobody"))])
        };
        let batch = self.act(|cluster| cluster.submit(submission))?;
        Ok(self.cluster.tables.jobs.batch(batch).unwrap().loader.clone())
    }

    fn load_night(&mut self, user: Option<&str>, edges: u64) -> api::Result<Option<api::Graph>> {
        self.ask_for_load(&load_request(&format!("{user:?}{edges}"), "night", edges, user))
    }

    fn remove_night(&mut self, user: Option<&str>, loaded_by: Option<&str>) -> Result<(), api::ErrorKind> {
        self.act(|cluster| cluster.remove_graph(Mention { name: "night", loaded_by }, user))
            .map_err(|it| it.kind)
    }
}

#[test]
fn three_who_load_one_name_each_get_their_own_in_any_order() {
    for is_still_loading in [false, true] {
        for first in 0..3 {
            let mut rig = Rig::new(2, None);
            rig.loads_hang = is_still_loading;
            let mut users = [None, Some("ann"), Some("eve")];
            users.rotate_left(first);
            for user in users {
                assert!(rig.load_night(user, 1000).unwrap().is_none());
            }
            for user in users {
                assert_eq!(rig.loader_of_batch(user, None).unwrap().as_deref(), user);
            }
            rig.loads_hang = false;
            rig.hand_over();
            users.into_iter().for_each(|user| _ = rig.load_night(user, 1000).unwrap());
            rig.wait(10);
            for (job, user) in (1..).zip(users) {
                assert_eq!(rig.cluster.tables.jobs[JobId(job)].snapshot, rig.snapshot_of(user, "night"));
                assert_eq!(rig.job(job).error, None);
            }
        }
    }
}

#[test]
fn a_user_is_answered_alike_whether_or_not_others_have_the_name() {
    let answers = |others: &[Option<&str>], is_still_loading| {
        let mut rig = Rig::new(2, None);
        rig.loads_hang = is_still_loading;
        others.iter().for_each(|&user| _ = rig.load_night(user, 2000).unwrap());
        let eve = Some("eve");
        let mut answers = Vec::new();
        for has_own in [false, true] {
            if has_own {
                answers.push(format!("{:?}", rig.load_night(eve, 1000).map(drop)));
            }
            let listed = crate::queries::snapshots::graphs(rig.cluster.view(), eve);
            answers.push(format!("{:?}", Vec::from_iter(listed.iter().map(|it| (&it.name, it.shadowed)))));
            for loaded_by in [Some("ann"), Some(OPERATOR), None] {
                let mention = Mention { name: "night", loaded_by };
                answers.push(format!("{:?}", rig.loader_of_batch(eve, loaded_by)));
                answers.push(format!("{:?}", rig.act(|cluster| cluster.cancel_load(mention, eve))));
                answers.push(format!("{:?}", rig.act(|cluster| cluster.remove_graph(mention, eve))));
            }
        }
        answers
    };
    for is_still_loading in [false, true] {
        assert_eq!(answers(&[], is_still_loading), answers(&[Some("ann"), None], is_still_loading));
    }
}

#[test]
fn a_name_means_ones_own_and_then_the_operators_and_loaded_by_chooses_another() {
    let mut rig = Rig::new(2, None);
    let ann = Some("ann");
    rig.grant("*", "ann", &[]);
    rig.load_night(Some("bob"), 3000).unwrap();
    rig.load_night(ann, 1000).unwrap();
    rig.load_night(None, 2000).unwrap();
    let listed = crate::queries::snapshots::graphs(rig.cluster.view(), ann);
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.shadowed)), [false, true, false, true]);
    assert_eq!(rig.loader_of_batch(ann, Some(OPERATOR)).unwrap(), None);
    assert_eq!(rig.loader_of_batch(ann, Some("bob")).unwrap().as_deref(), Some("bob"));
    rig.remove_night(ann, None).unwrap();
    assert_eq!(rig.loader_of_batch(ann, None).unwrap(), None);
    // She does not hide the operator's from herself by a slip.
    assert_eq!(rig.load_night(ann, 4000).unwrap_err().kind, Conflict);
}

#[test]
fn a_user_who_grants_a_name_does_not_keep_it_from_the_grantee() {
    let mut rig = Rig::new(2, None);
    rig.grant("*", "ann", &[]);
    rig.load_night(Some("eve"), 1000).unwrap();
    assert_eq!(rig.loader_of_batch(Some("ann"), None).unwrap_err().kind, Conflict);
    // Her load of the very same is her own, so neither Eve nor the operator can take it from her.
    assert!(rig.load_night(Some("ann"), 1000).unwrap().is_none());
    rig.remove_night(Some("eve"), None).unwrap();
    rig.load_night(None, 2000).unwrap();
    assert_eq!(rig.loader_of_batch(Some("ann"), None).unwrap().as_deref(), Some("ann"));
}

#[test]
fn the_operators_removal_that_is_run_twice_takes_no_users_snapshot() {
    for order in [[None, Some("eve")], [Some("eve"), None]] {
        let mut rig = Rig::new(2, None);
        order.into_iter().for_each(|user| _ = rig.load_night(user, 1000).unwrap());
        rig.remove_night(None, None).unwrap();
        rig.hand_over();
        assert_eq!(rig.remove_night(None, None), Err(NotFound));
        rig.remove_night(None, Some("eve")).unwrap();

        rig.load_night(Some("ann"), 1000).unwrap();
        rig.load_night(Some("bob"), 1000).unwrap();
        assert_eq!(rig.remove_night(None, None), Err(NotFound));
        rig.remove_night(None, Some("bob")).unwrap();
        rig.remove_night(None, None).unwrap();
    }
}

#[test]
fn a_batchs_key_does_not_join_a_batch_on_a_namesake() {
    let mut rig = Rig::new(2, None);
    rig.load_night(Some("eve"), 1000).unwrap();
    rig.load_night(None, 2000).unwrap();
    let own = Submission { graph: "night".into(), ..rig.submission(vec![lone(0, "ann")]) };
    let eves = Submission { loaded_by: Some("eve".into()), ..own.clone() };
    let batch = rig.act(|cluster| cluster.submit(eves.clone())).unwrap();
    assert_eq!(rig.act(|cluster| cluster.submit(own)).unwrap_err().kind, Conflict);
    assert_eq!(rig.act(|cluster| cluster.submit(eves)).unwrap(), batch);
}

/// Earlier releases renamed it so.
#[test]
fn a_snapshot_that_gave_its_name_to_the_operator_keeps_its_jobs_and_its_grants() {
    let mut rig = Rig::new(2, None);
    let eve = Some("eve");
    rig.grant("*", "eve", &[]);
    rig.grant("night", "ann", &[]);
    rig.grant("night-*", "bob", &[]);
    rig.load_night(eve, 1000).unwrap();
    let of_eve = |rig: &mut Rig, graph: &str| Submission {
        graph: graph.into(),
        user: Some("eve".into()),
        ..rig.submission(vec![lone(0, "eve")])
    };
    let first = of_eve(&mut rig, "night");
    let batch = rig.act(|cluster| cluster.submit(first.clone())).unwrap();
    let hers = rig.snapshot_of(eve, "night");
    rig.act(|cluster| cluster.move_aside(hers));
    rig.load_night(None, 2000).unwrap();
    rig.hand_over();
    assert!(rig.may_use("ann", "night-moved-1") && !rig.may_use("bob", "night-moved-1"));

    // Her jobs stay on her data, and no new one is given the operator's in silence.
    assert_eq!(rig.act(|cluster| cluster.submit(first)).unwrap(), batch);
    rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();
    rig.act(|cluster| cluster.rerun(JobId(1))).unwrap();
    assert_eq!(rig.cluster.view().tables.jobs[JobId(1)].snapshot, hers);
    assert!(rig.loader_of_batch(eve, None).unwrap_err().message.contains("night-moved-1"));
    let renamed = of_eve(&mut rig, "night-moved-1");
    rig.act(|cluster| cluster.submit(renamed)).unwrap();
}

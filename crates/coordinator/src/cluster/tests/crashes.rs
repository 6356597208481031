//! Work that crashes its nodes, and work that machines merely fail under.

use super::*;

fn bfs(source: u64) -> Value {
    json!({"name": format!("bfs{source}"), "algorithm": "bfs", "sources": [source]})
}

impl Rig {
    /// A node's process ends by its own doing, and the next one says so.
    pub(super) fn crash(&mut self, node: usize) {
        self.kill(node);
        self.greet(node, NodeHello { crash: Some("it aborted".into()), ..self.hello(node) });
        self.wait(1);
    }

    /// Runs all passes to their end, except that a member which `victim` picks crashes while `job` is running.
    fn run_with_poison(&mut self, job: u64, victim: impl Fn(&[usize]) -> Option<usize>) {
        for _ in 0..50 {
            let Some(orders) = self.passes.values().next() else { return };
            let members: Vec<_> = orders.keys().copied().collect();
            match victim(&members).filter(|_| self.running().contains(&job)) {
                Some(node) => self.crash(node),
                None => self.finish(),
            }
        }
        panic!("the jobs are stuck");
    }

    fn states(&self) -> Vec<JobState> {
        self.cluster.job_statuses().iter().map(|job| job.state).collect()
    }
}

#[test]
fn a_job_that_crashes_its_nodes_fails_alone_and_says_why() {
    for nodes in [2, 4] {
        let mut rig = Rig::new(nodes, None);
        rig.submit(vec![bfs(1), bfs(2), bfs(3), lone(0, "a")]);
        rig.run_with_poison(2, |members| Some(members[0]));
        assert_eq!(rig.states(), [JobState::Done, JobState::Failed, JobState::Done, JobState::Done]);
        assert!(rig.job(2).error.unwrap().ends_with("it aborted"));
    }
}

#[test]
fn no_number_of_failed_machines_fails_a_job() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), bfs(2)]);
    for round in 0..100 {
        let node = *rig.pass().1.keys().cycle().nth(round).unwrap();
        rig.kill(node);
        rig.start(node);
        rig.wait(1);
    }
    assert_eq!(rig.running(), [1, 2]);
}

#[test]
fn a_job_is_not_blamed_for_one_machine_that_crashes_under_any_work() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    rig.run_with_poison(1, |members| members.contains(&3).then_some(3));
    assert_eq!(rig.states(), [JobState::Done]);
}

#[test]
fn a_shared_pass_keeps_its_checkpoint_until_crashes_have_followed_it_to_another_machine() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), bfs(2)]);
    rig.checkpoint(5, 0..4);
    (0..3).for_each(|_| rig.crash(3));
    assert!([1, 2].iter().all(|&job| rig.job(job).resumed_from.iter().all(|&superstep| superstep == 5)));
    rig.run_with_poison(2, |members| Some(members[0]));
    assert_eq!(rig.states(), [JobState::Done, JobState::Failed]);
}

#[test]
fn a_few_crashes_on_several_machines_do_not_cost_a_shared_pass_its_checkpoint() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), bfs(2)]);
    rig.checkpoint(5, 0..4);
    (0..7).for_each(|crash| rig.crash(crash % 4));
    assert_eq!(rig.job(2).resumed_from, [5; 7]);
}

#[test]
fn a_shared_pass_that_gets_further_each_time_is_never_parted() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), bfs(2)]);
    rig.checkpoint(5, 0..4);
    for superstep in 6..26 {
        let (run, orders) = rig.pass();
        let node = *orders.keys().next().unwrap();
        rig.tell(node, Report::Run(run, Event::Reached(superstep)));
        rig.crash(node);
    }
    assert!(rig.job(2).resumed_from.iter().all(|&superstep| superstep == 5));
}

#[test]
fn crashes_with_progress_between_them_do_not_add_up() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    for superstep in 1..10 {
        rig.crash(superstep as usize % 4);
        rig.checkpoint(superstep, 0..4);
    }
    assert_eq!(rig.running(), [1]);
}

#[test]
fn a_crash_counts_although_a_peer_noticed_it_first() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    for node in 1..4 {
        rig.fail(0, Fault::Network(None, "the connection was reset".into()));
        rig.crash(node);
    }
    assert_eq!(rig.states(), [JobState::Failed]);
}

#[test]
fn a_crash_counts_although_the_node_first_hung_for_a_while() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    for node in 0..3 {
        rig.hush(node..node + 1, 3);
        rig.silent = 0..0;
        rig.crash(node);
    }
    assert_eq!(rig.states(), [JobState::Failed]);
}

#[test]
fn a_load_that_crashes_its_nodes_fails_and_says_why() {
    let mut rig = Rig::new(4, None);
    rig.act(|cluster| cluster.remove_graph("g", None)).unwrap();
    rig.loads_hang = true;
    let request = rig.load("second");
    (0..3).for_each(|node| rig.crash(node));
    assert!(rig.cluster.load_status(&request).unwrap_err().message.starts_with("the load crashed nodes"));
}

#[test]
fn a_pass_that_reaches_the_memory_limit_is_narrowed_and_only_the_job_that_cannot_fit_fails() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), bfs(2), bfs(3)]);
    assert_eq!(rig.running(), [1, 2, 3]);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    for job in 1..=3 {
        assert_eq!(rig.running(), [job]);
        match job {
            2 => rig.fail(1, Fault::OutOfMemory("too much".into())),
            _ => rig.finish(),
        }
    }
    assert_eq!(rig.states(), [JobState::Done, JobState::Failed, JobState::Done]);
    assert_eq!(rig.job(2).error.unwrap(), "the job does not fit: too much");
}

#[test]
fn a_job_that_reached_the_memory_limit_beside_others_runs_again_from_its_checkpoint() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), lone(0, "a")]);
    rig.checkpoint(5, 0..4);
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    assert_eq!(rig.passes.len(), 1);
    rig.finish();
    rig.finish();
    assert_eq!(rig.states(), [JobState::Done, JobState::Done]);
    assert_eq!(rig.job(1).resumed_from, [5]);
}

#[test]
fn a_job_does_not_fail_for_reaching_the_memory_limit_while_repair_is_copying() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    rig.held_repairs = Some(Vec::new());
    rig.disks[0].pop_first();
    rig.tell(0, Report::Damage);
    rig.wait(2);
    for _ in 0..5 {
        rig.fail(0, Fault::OutOfMemory("too much".into()));
        assert_eq!(rig.running(), [1]);
    }
    for (node, task) in rig.held_repairs.take().unwrap() {
        let report = rig.obey(node, Order::Repair(task)).unwrap();
        rig.tell(node, report);
    }
    rig.fail(0, Fault::OutOfMemory("too much".into()));
    assert_eq!(rig.job(1).error.unwrap(), "the job does not fit: too much");
}

#[test]
fn a_job_does_not_fail_because_its_layout_reached_the_memory_limit_while_repair_was_copying() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1)]);
    rig.finish();
    rig.held_builds = Some(Vec::new());
    rig.held_repairs = Some(Vec::new());
    rig.kill(3);
    rig.wait(120);
    rig.submit(vec![bfs(2)]);
    let overrun = |rig: &mut Rig| {
        let run = rig.cluster.runs.attempts().last().unwrap().run;
        rig.tell(0, Report::Run(run, Event::Failed(Fault::OutOfMemory("too much".into()))));
        rig.job(2).state
    };
    for _ in 0..5 {
        assert_eq!(overrun(&mut rig), JobState::Queued);
    }
    for (node, task) in rig.held_repairs.take().unwrap() {
        let report = rig.obey(node, Order::Repair(task)).unwrap();
        rig.tell(node, report);
    }
    assert_eq!(overrun(&mut rig), JobState::Failed);
}

#[test]
fn a_job_does_not_fail_for_reaching_the_memory_limit_just_after_another_was_stopped() {
    let too_much = || Fault::OutOfMemory("too much".into());
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), lone(0, "a")]);
    assert_eq!(rig.running(), [1, 2]);
    rig.fail(0, too_much());
    rig.fail(0, too_much());
    let [first] = rig.running()[..] else { panic!("one job runs alone") };
    rig.fail(1, too_much());
    assert_ne!(rig.job(first).state, JobState::Failed);
    rig.finish();
    rig.finish();
    assert_eq!(rig.states(), [JobState::Done, JobState::Done]);
}

#[test]
fn jobs_that_do_not_fit_cannot_excuse_each_other_for_ever() {
    let mut rig = Rig::new(4, None);
    rig.submit(vec![bfs(1), lone(0, "a"), lone(1, "b")]);
    for _ in 0..40 {
        if !rig.passes.is_empty() {
            rig.fail(0, Fault::OutOfMemory("too much".into()));
        }
    }
    for job in 1..=3 {
        assert_eq!(rig.job(job).error.unwrap(), "the job does not fit: too much");
    }
}

#[test]
fn a_load_that_reaches_the_memory_limit_is_refused_only_if_it_ran_alone() {
    let mut rig = Rig::new(2, None);
    rig.submit(vec![bfs(1)]);
    rig.loads_hang = true;
    let request = load_request("k", "h", 1000, None);
    rig.begin(&request).unwrap();
    let overrun = |rig: &mut Rig| {
        let run = rig.cluster.runs.attempts().last().unwrap().run;
        rig.tell(0, Report::Run(run, Event::Failed(Fault::OutOfMemory("it needs more".into()))));
        rig.cluster.load_status(&request).is_ok()
    };
    assert!(overrun(&mut rig));
    rig.finish();
    assert_eq!([overrun(&mut rig), overrun(&mut rig)], [true, false]);
}

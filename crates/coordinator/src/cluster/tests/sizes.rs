//! What the leader does for an event does not grow with a table's files, the results that are kept, or the text of queued jobs.

use phantom_protocol::StoredSplit;
use phantom_runtime::memory::allocations_of_this_thread;

use super::modelled::{Modelled, Size};
use super::real_nights::{REAL, jobs};
use super::tally::READINGS;
use super::*;
use crate::steps;

impl Rig {
    /// Loads `h` from so many vertex files of a kilobyte, which its nodes store so many to an object.
    fn load_files(&mut self, files: u32, together: u32) {
        self.loads_hang = true;
        self.begin(&load_request("h", "h", 1000, None)).unwrap();
        let (run, orders) = self.loads.pop_last().unwrap();
        let nodes_at = BTreeMap::from_iter(self.addresses.iter().map(|(&node, it)| (it.clone(), node)));
        for (first, (&node, order)) in (0..files).step_by(together as usize).zip(orders.iter().cycle()) {
            let bytes = 1000 * u64::from(together);
            let object = StoredSplit {
                pieces: 2,
                bytes,
                bytes_of_others: bytes - 1000,
                ..StoredSplit::empty(run, first)
            };
            let splits = (first..first + together).map(|split| StoredSplit { split, ..object }).collect();
            let holders = order.routes[0].replicas().unwrap().to_vec();
            holders.iter().for_each(|it| _ = self.disks[nodes_at[it]].insert((object.object(), 0), 0b11));
            self.cluster.hear(self.sessions[node], Report::Run(run, Event::SplitsStored(splits, holders)));
        }
        for (&node, order) in &orders {
            let report = self.finish_load(run, order);
            self.tell(node, report);
        }
        self.wait(2);
        self.tasks.clear();
    }

    /// Applies an event, and has the nodes answer. Returns the most steps that it or any answer has taken.
    fn heaviest(&mut self, event: impl FnOnce(&mut Cluster)) -> usize {
        let weigh = |cluster: &mut Cluster, before| {
            let effects = cluster.reconcile();
            (steps::taken() - before, effects.orders.into_iter().chain(effects.after_commit))
        };
        let before = steps::taken();
        self.cluster.advance(self.now);
        event(&mut self.cluster);
        let (mut most, orders) = weigh(&mut self.cluster, before);
        for (session, order) in orders {
            let node = self.sessions.iter().position(|&open| open == session).unwrap();
            if let Some(report) = self.obey(node, order) {
                let answer: Box<dyn FnOnce(&mut Cluster)> =
                    Box::new(move |cluster| cluster.hear(session, report));
                most = most.max(self.heaviest(answer));
            }
        }
        most
    }

    /// The most steps of any event in so many seconds, in each of which a client asks for `status` and `graphs`.
    fn heaviest_in(&mut self, seconds: u32) -> usize {
        let ask = |cluster: &mut Cluster| {
            cluster.status();
            crate::queries::snapshots::graphs(cluster.view(), None);
        };
        let second = |_| {
            self.now += Duration::from_secs(1);
            self.cluster.advance(self.now);
            for node in 0..self.sessions.len() {
                self.cluster.hear(self.sessions[node], Report::Heartbeat(self.vitals(node)));
            }
            self.heaviest(Cluster::tick).max(self.heaviest(ask))
        };
        (0..seconds).map(second).max().unwrap()
    }

    fn heaviest_with_queue(&mut self) -> usize {
        let jobs = (0..240).map(|number| lone(number, &format!("u{}", number % 40))).collect();
        let submission = Submission { graph: "h".into(), ..self.submission(jobs) };
        self.heaviest(|cluster| _ = cluster.submit(submission).unwrap()).max(self.heaviest_in(22))
    }
}

#[test]
fn no_event_of_a_night_looks_at_every_file_on_a_thousand_nodes() {
    let mut rig = Rig::new(1000, Some(1 << 30));
    rig.cluster.checks_invariants = false;
    rig.load_files(400_000, 100);
    let of_queue = rig.heaviest_with_queue();
    assert!(of_queue < 5000, "{of_queue} steps with a queue");

    // A change of the ring looks at each of the 4,000 objects a few times.
    let dead = rig.sessions[7];
    let of_failure = rig.heaviest(|cluster| cluster.goodbye(dead)).max(rig.heaviest_in(15));
    assert_eq!(rig.cluster.status().under_replicated, 0);
    assert!(of_failure < 40_000, "{of_failure} steps after a failure");
}

#[test]
fn nor_at_every_split_that_an_earlier_release_stored_by_itself() {
    let mut rig = Rig::new(50, None);
    rig.load_files(40_000, 1);
    let steps = rig.heaviest_with_queue();
    // A node lists 1,600.
    assert!(steps < 5000, "{steps} steps");
}

#[test]
fn status_counts_the_results_that_lack_a_copy_without_looking_at_each() {
    let mut rig = Rig::new(4, None);
    let snapshot = rig.cluster.tables.snapshots.named("g").unwrap().id();
    let mut holders = rig.cluster.replication.snapshot_holders(snapshot);
    holders[0].pop();
    (0..73_000).for_each(|lane| rig.cluster.replication.add(snapshot.output(lane), snapshot, &holders));
    let steps = rig.heaviest(|cluster| assert_eq!(cluster.status().under_replicated, 73_000));
    assert!(steps < 20, "{steps} steps");
}

#[test]
fn a_lost_machines_small_splits_are_copied_in_a_task_or_two_for_each_node() {
    let mut rig = Rig::new(4, None);
    rig.load_files(10_000, 1);
    rig.kill(0);
    rig.wait(10);
    assert_eq!(rig.cluster.status().under_replicated, 0);
    let tasks = rig.tasks.iter().filter(|task| !task.fetch.is_empty()).count();
    assert!(tasks <= 6, "{tasks} tasks");
}

#[test]
fn a_task_takes_as_many_results_as_their_bytes_allow() {
    for (bytes_of_part, parts) in [(100, 4097..8193), (1 << 30, 4..5)] {
        let mut rig = Rig::new(4, None);
        let snapshot = rig.cluster.tables.snapshots.named("g").unwrap().id();
        let holders = rig.cluster.replication.snapshot_holders(snapshot);
        let single = Vec::from_iter(holders.iter().map(|nodes| nodes[..1].to_vec()));
        let answer = Answer { bytes: bytes_of_part * holders.len() as u64, ..Answer::default() };
        for output in (0..1000).map(|lane| snapshot.output(lane)) {
            rig.cluster.replication.add_output(output, snapshot, &answer, &single);
        }
        rig.held_repairs = Some(Vec::new());
        rig.wait(1);
        let largest = rig.held_repairs.iter().flatten().map(|(_, task)| task.fetch.len()).max().unwrap();
        assert!(parts.contains(&largest), "{largest} parts of {bytes_of_part} bytes");
    }
}

#[test]
fn a_queued_jobs_parameters_are_read_once() {
    let mut rig = Rig::new(2, None);
    let job = |team| json!({"name": format!("j{team}"), "algorithm": "tally", "team": team});
    let submission = rig.submission((0..100).map(job).collect());
    rig.heaviest(|cluster| _ = cluster.submit(submission).unwrap());
    rig.heaviest_in(10);
    // Admission has read them on another thread.
    assert!(READINGS.get() == 0 && !rig.running().is_empty(), "{} readings", READINGS.get());
}

#[test]
fn a_night_on_a_thousand_nodes_is_listed_without_a_step_for_each_job_and_machine() {
    let mut night =
        Modelled::new(Size { nodes: 1000, edges: 2_000_000_000, memory: 3 << 30, cores: 2, ..REAL });
    night.rig.cluster.checks_invariants = false;
    night.rig.is_eager = true;
    night.rig.submit_to("large", jobs(1), 25);
    night.end_load();
    night.finish();

    let cluster = &night.rig.cluster;
    let before = allocations_of_this_thread();
    let page = crate::queries::jobs::page(cluster.view(), &cluster.scheduler, None, JobId(0));
    let allocations = allocations_of_this_thread() - before;
    assert!(page.jobs.len() == 200 && page.jobs.iter().all(|job| job.stored_on.len() > 900));
    assert!(allocations < 20_000, "{allocations} allocations");
}

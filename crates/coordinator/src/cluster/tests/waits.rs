//! Every wait ends: each reason to wait that has starved somebody, and then all of them under random events.

use phantom_protocol::memory::Shares;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::working::{ENDLESS, SAVING, Working};
use super::*;

/// The seconds within which a user who has nothing running gets a turn.
pub(super) const PROMISED: u64 = 60 + SAVING;

/// Each of these is told from others of its kind by its `number`. This one shares no pass, and needs little memory.
pub(super) fn small(number: usize, user: &str) -> Value {
    lone(number, user)
}

pub(super) fn large(number: usize, user: &str) -> Value {
    json!({"user": user, "algorithm": "betweenness", "samples": 16, "seed": number})
}

fn ranks(number: usize, user: &str, iterations: u64) -> Value {
    json!({"user": user, "algorithm": "pagerank", "iterations": iterations, "sources": [number]})
}

pub(super) fn endless(number: usize, user: &str) -> (Value, u64) {
    (ranks(number, user, 1_000_000_000), ENDLESS)
}

pub(super) fn need(mut line: Value) -> u64 {
    line["name"] = "any".into();
    let job = phantom_format::jobs::parse_job(&line).unwrap();
    config().algorithms.memory(&[&job], &census(), Default::default())
}

/// A cluster with so many bytes for passes beside one layout.
pub(super) fn with_room(nodes: usize, bytes: u64) -> Working {
    Working::new(Rig::new(nodes, Some(Shares::limit_for(census().bytes + bytes))))
}

pub(super) fn with_room_for_one_large_job() -> Working {
    with_room(2, need(large(0, "a")))
}

#[test]
fn a_long_job_does_not_starve_another_user_of_its_batch_on_one_host() {
    let mut working = Working::new(Rig::new(1, None));
    let mut jobs = Vec::from_iter((0..8).map(|number| endless(number, "researcher")));
    jobs.push((large(0, "analyst"), 1));
    let job = working.submit("g", jobs, 0);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
}

#[test]
pub(super) fn endless_jobs_do_not_ride_into_the_slots_that_another_user_is_given() {
    let mut working = Working::new(Rig::new(2, None));
    working.submit("g", (0..300).map(|number| endless(number, "greedy")).collect(), 1);
    working.work(4);
    for number in 0..20 {
        let job = working.submit("g", vec![(ranks(number, "analyst", 50), 5)], 1);
        assert!(working.seconds_until_done(job, 10).is_some(), "job {number} has waited");
    }
}

#[test]
fn a_job_does_not_wait_within_a_pass_for_the_lane_of_another_users_endless_job() {
    let mut working = Working::new(Rig::new(1, None));
    let job = |user, length: f64| json!({"user": user, "algorithm": "turns", "length": length});
    let mut jobs = Vec::from_iter((0..8).map(|number| (job("greedy", 1e9 + number as f64), ENDLESS)));
    jobs.push((job("analyst", 1.0), 1));
    working.submit("g", jobs, 0);
    for order in working.rig.passes.values().map(|orders| &orders[&0]) {
        assert!(order.jobs.len() <= order.width);
    }
}

#[test]
fn a_pass_is_suspended_for_a_user_who_finds_every_slot_taken() {
    let mut working = Working::new(Rig::new(2, None));
    for number in 0..12 {
        working.submit("g", vec![(small(number, &format!("user{number}")), ENDLESS)], 1);
        working.work(4);
    }
    let job = working.submit("g", vec![(small(20, "analyst"), 1)], 1);
    assert_eq!(working.rig.job(job).state, JobState::Queued);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
    assert_eq!(working.rig.running(), Vec::from_iter(1..=12));
}

#[test]
fn a_request_for_groups_that_cannot_be_formed_holds_up_no_other_job() {
    let edges = 50_000_000;
    let on = |nodes| phantom_layout::estimate(edges / 20, edges, nodes, Mirroring::Partial);
    // A node can hold the whole graph, but not beside its part of the layout over all four.
    let mut rig = Rig::new(4, Some(Shares::limit_for(on(1).build_peak + on(4).census.bytes)));
    rig.edges = edges;
    rig.begin(&load_request("second", "h", 1000, None)).unwrap();
    let mut working = Working::new(rig);
    working.submit("h", vec![endless(0, "researcher")], 1);
    let in_groups = working.submit("h", vec![(ranks(0, "tester", 5), 1)], 4);
    working.work(4);
    assert!(working.rig.job(in_groups).waiting.unwrap().contains("layout waits"));
    let job = working.submit("h", vec![(ranks(1, "analyst", 5), 1)], 0);
    assert!(working.seconds_until_done(job, 5).is_some());
    assert!(working.seconds_until_done(in_groups, PROMISED - 10).is_some());
}

#[test]
fn a_job_that_must_run_alone_takes_turns_with_the_others() {
    let mut working = Working::new(Rig::new(2, None));
    working.submit("g", vec![(small(0, "greedy"), 500)], 0);
    working.rig.fail(0, Fault::OutOfMemory("too much".into()));
    let job = working.submit("g", vec![(small(1, "analyst"), 1)], 0);
    assert!(working.seconds_until_done(job, PROMISED).is_some());
    working.submit("g", vec![(small(2, "analyst"), ENDLESS)], 0);
    assert!(working.seconds_until_done(1, 1200).is_some());
}

#[test]
fn a_pass_is_suspended_for_an_export() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(small(0, "analyst"), 1)], 0);
    working.work(2);
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    let export = working.export();
    assert!(!working.end_export(&export));
    assert!(working.seconds_until(PROMISED, |working| working.end_export(&export)).is_some());
    assert!(matches!(working.rig.job(2).resumed_from[..], [superstep] if superstep > 0));
}

#[test]
fn a_pass_is_suspended_for_a_load() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "greedy"), ENDLESS)], 0);
    working.rig.begin(&load_request("second", "h", 1000, Some("analyst"))).unwrap();
    let is_loaded = |working: &mut Working| working.rig.cluster.tables.snapshots.named("h").is_ok();
    assert!(matches!(working.seconds_until(PROMISED, is_loaded), Some(1..)));
}

#[test]
fn two_endless_passes_that_take_turns_give_a_third_user_one_too() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    working.submit("g", vec![(large(1, "bob"), ENDLESS)], 0);
    for number in 2..6 {
        working.work(300);
        let job = working.submit("g", vec![(large(number, "analyst"), 1)], 0);
        assert!(working.seconds_until_done(job, PROMISED).is_some());
    }
    assert!([1, 2].iter().all(|&job| working.rig.job(job).superstep > 400));
}

#[test]
fn several_users_who_come_together_each_get_a_turn_in_time() {
    let mut working = with_room_for_one_large_job();
    for number in 0..5 {
        working.submit("g", vec![(large(number, &format!("user{number}")), ENDLESS)], 0);
    }
    working.work(PROMISED);
    assert!((1..=5).all(|job| working.rig.job(job).started_at.is_some()));
}

#[test]
fn a_users_further_job_gets_a_turn_beside_their_own_endless_one_in_the_end() {
    let mut working = with_room_for_one_large_job();
    working.submit("g", vec![(large(0, "ann"), ENDLESS)], 0);
    let job = working.submit("g", vec![(large(1, "ann"), 1)], 0);
    assert!(matches!(working.seconds_until_done(job, 31 * 60), Some(1800..)));
}

#[test]
fn a_night_of_many_users_whose_passes_keep_ending_suspends_none() {
    let mut working = with_room_for_one_large_job();
    let last =
        working.submit("g", (0..40).map(|number| (small(number, &format!("user{number}")), 25)).collect(), 0);
    working.seconds_until(1000, |working| working.rig.passes.is_empty()).unwrap();
    for job in (1..=last).map(|job| working.rig.job(job)) {
        assert_eq!((job.state, job.resumed_from), (JobState::Done, vec![]));
    }
}

/// What a user with nothing running has asked for.
enum Visit {
    Job(u64),
    Export(crate::ids::ExportKey),
}

/// Greedy users, a user with one long job, and visitors, on a cluster of random size.
struct Crowd {
    working: Working,
    random: SmallRng,
    jobs: usize,
    visits: Vec<(Visit, Duration)>,
}

impl Crowd {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let room = need(large(0, "a")) * [2, 3, 5, 12, 1000].choose(&mut random).unwrap() / 2;
        let mut working = with_room(random.random_range(1..=6), room);
        working.rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        working.submit("g", vec![(small(0, "exporter"), 1)], 0);
        working.work(5);
        Self { working, random, jobs: 0, visits: Vec::new() }
    }

    fn submit(&mut self, user: &str, count: usize, length: u64) -> u64 {
        let kind = self.random.random_range(0..3);
        let job = |number| match kind {
            0 => (small(number, user), length),
            1 => (large(number, user), length),
            _ => (ranks(number, user, length.min(1_000_000_000)), length),
        };
        let jobs = (self.jobs + 1..=self.jobs + count).map(job).collect();
        self.jobs += count;
        let groups = *[0, 0, 0, 1, 2, 3, 6].choose(&mut self.random).unwrap();
        self.working.submit(["g", "h"].choose(&mut self.random).unwrap(), jobs, groups)
    }

    fn disturb(&mut self) {
        let now = self.working.rig.now;
        let user = *["ann", "bob", "eve"].choose(&mut self.random).unwrap();
        let is_greedy = |job: &JobStatus| job.user.as_deref() == Some(user);
        match self.random.random_range(0..120) {
            0..3 if self.working.rig.cluster.tables.jobs.open().count() < 60 => {
                let count = self.random.random_range(1..20);
                let length = *[5, 100, ENDLESS, ENDLESS].choose(&mut self.random).unwrap();
                self.submit(user, count, length);
            }
            3..5 if self.visits.len() < 2 => {
                let length = self.random.random_range(1..40);
                let job = self.submit(&format!("visitor{}", self.jobs), 1, length);
                self.visits.push((Visit::Job(job), now));
            }
            5 if self.visits.len() < 2 => self.visits.push((Visit::Export(self.working.export()), now)),
            6 | 7 => {
                let jobs = self.working.rig.cluster.job_statuses().into_iter().filter(is_greedy);
                let Some(job) = jobs.choose(&mut self.random) else { return };
                self.working.rig.act(|cluster| cluster.cancel(job.id)).unwrap();
            }
            // A pass overruns its memory, so that its jobs must run alone.
            8 if self.random.random_ratio(1, 3) => {
                let rig = &mut self.working.rig;
                let is_theirs = |order: &Pass| order.jobs.iter().all(|job| job.user.as_deref() == Some(user));
                let members =
                    rig.passes.iter().flat_map(|(&run, orders)| orders.iter().map(move |it| (run, it)));
                let theirs = members.filter(|(_, (_, order))| is_theirs(order));
                let Some((run, (&node, _))) = theirs.choose(&mut self.random) else { return };
                rig.tell(node, Report::Run(run, Event::Failed(Fault::OutOfMemory("too much".into()))));
            }
            _ => {}
        }
    }

    /// Forgets the visits that have had their turn, and fails if another has waited too long.
    fn check_visits(&mut self) -> Result<(), String> {
        let Self { working, visits, .. } = self;
        visits.retain(|(visit, _)| match visit {
            Visit::Job(job) => working.rig.job(*job).started_at.is_none(),
            Visit::Export(key) => !working.end_export(key),
        });
        match visits.iter().find(|&&(_, since)| (working.rig.now - since).as_secs() > PROMISED) {
            Some((Visit::Job(job), _)) => Err(format!("job {job} waits: {:?}", working.rig.job(*job))),
            Some((Visit::Export(_), _)) => Err("an export waits".into()),
            None => Ok(()),
        }
    }

    /// Runs until a long job, which is submitted once the cluster is full, has ended.
    fn run(mut self) -> Result<(), String> {
        const LENGTH: u64 = 120;
        let mut long = None;
        for second in 0..40 * LENGTH {
            self.disturb();
            self.working.work(1);
            self.check_visits()?;
            if second == 200 {
                long = Some(self.submit("patient", 1, LENGTH));
                self.visits.push((Visit::Job(long.unwrap()), self.working.rig.now));
            }
            let Some(job) = long.map(|job| self.working.rig.job(job)) else { continue };
            if job.state == JobState::Done {
                let has_advanced = [0].iter().chain(&job.resumed_from).is_sorted_by(|a, b| a < b);
                return has_advanced
                    .then_some(())
                    .ok_or(format!("the long job has lost a turn's work: {job:?}"));
            }
        }
        Err(format!("the long job has not ended: {:?}", self.working.rig.job(long.unwrap())))
    }
}

/// `SEEDS` says how many seeds to try.
#[test]
fn under_random_events_every_visitor_gets_a_turn_in_time_and_a_suspended_job_ends() {
    let seeds = std::env::var("SEEDS").map_or(24, |count| count.parse().unwrap());
    let failure = |seed| Crowd::new(seed).run().err().map(|reason| format!("seed {seed}: {reason}"));
    let failures: Vec<_> = (0..seeds).filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

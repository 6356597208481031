//! Jobs on more snapshots than memory has layouts for do not drop each other's for ever.

use phantom_protocol::memory::Shares;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::crowd::try_seeds;
use super::waits::{PROMISED, large, ranks, small};
use super::*;

const EDGES: u64 = 50_000_000;
/// The ticks of a second.
const SECOND: u64 = 10;

/// Snapshots with edges, whose layouts take time to build.
struct Contest {
    rig: Rig,
    ticks: u64,
    /// How many ticks a build takes.
    building: u64,
    /// The reports of the builds, each with the tick at which it comes and its node.
    builds: Vec<(u64, usize, Report)>,
    jobs: usize,
}

impl Contest {
    /// There is room for a large job and its layout, and for so many halves of another layout.
    fn new(nodes: usize, snapshots: usize, halves: u64, building: u64) -> Self {
        let layout = phantom_layout::estimate(EDGES / 20, EDGES, nodes, Mirroring::Partial);
        let mut line = large(0, "a");
        line["name"] = "any".into();
        let job = phantom_format::jobs::parse_job(&line).unwrap();
        let pass = config().algorithms.memory(&[&job], &layout.census, Default::default());
        let least = (layout.census.bytes + pass).max(layout.build_peak);
        let mut rig = Rig::new(nodes, Some(Shares::limit_for(least + halves * layout.census.bytes / 2)));
        rig.edges = EDGES;
        for name in (0..snapshots).map(|number| format!("g{number}")) {
            rig.begin(&load_request(&name, &name, 1000, None)).unwrap();
        }
        rig.held_builds = Some(Vec::new());
        Self { rig, ticks: 0, building, builds: Vec::new(), jobs: 0 }
    }

    fn submit(&mut self, snapshot: usize, job: fn(usize, &str) -> Value, user: usize, groups: u32) {
        self.jobs += 1;
        let mut line = job(self.jobs, &format!("user{user}"));
        line["name"] = format!("j{}", self.jobs).into();
        self.rig.submit_to(&format!("g{snapshot}"), vec![line], groups);
    }

    fn tick(&mut self) {
        let Self { rig, ticks, building, builds, .. } = self;
        let begun = rig.held_builds.replace(Vec::new()).unwrap();
        builds.extend(begun.into_iter().map(|(node, report)| (*ticks + *building, node, report)));
        for (_, node, report) in builds.extract_if(.., |(due, ..)| due <= ticks) {
            rig.tell(node, report);
        }
        rig.tick_after(Duration::from_millis(1000 / SECOND));
        *ticks += 1;
    }

    fn cancel(&mut self, job: usize) {
        self.rig.act(|cluster| cluster.cancel(JobId(job as u64))).unwrap();
    }

    /// Whether the latest job starts within the promised time.
    fn starts_in_time(&mut self) -> bool {
        (0..PROMISED * SECOND).any(|_| {
            self.tick();
            self.rig.job(self.jobs as u64).started_at.is_some()
        })
    }

    /// Ends passes as they come until no job is open. Fails if none runs for a few builds and a few seconds.
    fn finish(&mut self) -> Result<(), String> {
        let mut ran_at = self.ticks;
        while self.rig.cluster.tables.jobs.open().next().is_some() {
            self.tick();
            self.rig.finish_sums();
            if !self.rig.passes.is_empty() {
                self.rig.finish();
                ran_at = self.ticks;
            }
            if self.ticks > ran_at + 5 * (self.building + SECOND) {
                return Err(format!("nothing has run for {} ticks", self.ticks - ran_at));
            }
        }
        let is_done = |job: &JobStatus| job.state == JobState::Done;
        self.rig.cluster.job_statuses().iter().all(is_done).then_some(()).ok_or("a job has failed".into())
    }
}

#[test]
fn jobs_that_come_one_after_the_other_on_several_snapshots_all_run() {
    for (snapshots, building) in [(3, 3), (3, 8), (4, 0), (6, 8)] {
        let mut contest = Contest::new(2, snapshots, 1, building);
        for number in 0..snapshots {
            contest.submit(number, large, number, 0);
            contest.tick();
        }
        assert_eq!(contest.finish(), Ok(()), "on {snapshots} snapshots, with builds of {building} ticks");
    }
}

fn try_random_jobs(seed: u64) -> Result<(), String> {
    let mut random = SmallRng::seed_from_u64(seed);
    let snapshots = random.random_range(3..=8);
    let halves = *[1, 1, 2, 3, 4, 100].choose(&mut random).unwrap();
    let building = *[0, 3, 8, 15, 40].choose(&mut random).unwrap();
    let mut contest = Contest::new(random.random_range(2..=3), snapshots, halves, building);
    for _ in 0..6 * SECOND {
        while random.random_ratio(1, 4) {
            let job =
                if random.random_ratio(4, 5) { large } else { |number, user: &str| ranks(number, user, 5) };
            let groups = *[0, 0, 0, 1, 2].choose(&mut random).unwrap();
            contest.submit(random.random_range(0..snapshots), job, random.random_range(0..8), groups);
        }
        contest.tick();
        if !contest.rig.passes.is_empty() && random.random_ratio(1, 8) {
            contest.rig.finish();
        }
    }
    contest.finish()
}

#[test]
fn so_they_do_in_any_order_and_in_any_groups() {
    try_seeds(try_random_jobs);
}

#[test]
fn the_first_in_line_keeps_its_place_while_it_waits_for_a_new_layout() {
    // With these seeds nothing runs for long if it does not.
    for seed in [32, 240] {
        assert_eq!(try_random_jobs(seed), Ok(()));
    }
}

/// Memory is ample, but few idle layouts are kept. So one that a queued job waits to use has been dropped for another user's,
/// whose build takes an hour. Jobs 1 to 8 are those of the first user.
fn with_a_long_build() -> Contest {
    let mut contest = Contest::new(2, 9, 100, 0);
    (0..7).for_each(|_| contest.submit(0, small, 0, 1));
    contest.tick();
    contest.submit(1, small, 0, 1);
    for snapshot in 1..=3 {
        contest.submit(snapshot, small, 1, 1);
        assert!(contest.starts_in_time());
        contest.cancel(contest.jobs);
    }
    (0..2 * SECOND).for_each(|_| contest.tick());
    contest.building = 3600 * SECOND;
    contest.submit(4, small, 2, 1);
    contest.tick();
    contest.building = 0;
    assert_eq!(contest.builds.len(), 2);
    contest
}

#[test]
fn a_newcomer_does_not_wait_for_another_users_long_build_while_memory_is_ample() {
    let mut contest = with_a_long_build();
    contest.submit(5, small, 3, 1);
    assert!(contest.starts_in_time());
}

#[test]
fn work_ages_in_a_contest_although_nothing_runs() {
    let mut contest = with_a_long_build();
    (1..=8).rev().for_each(|job| contest.cancel(job));
    assert!(contest.rig.passes.is_empty());
    contest.submit(5, small, 3, 1);
    assert!(contest.starts_in_time());
}

#[test]
fn in_scarce_memory_a_newcomer_starts_once_the_build_before_hers_has_had_its_pass() {
    let mut contest = Contest::new(2, 3, 1, 100 * SECOND);
    contest.submit(0, large, 0, 1);
    contest.tick();
    contest.building = 0;
    contest.submit(1, large, 1, 1);
    (0..101 * SECOND).for_each(|_| contest.tick());
    assert_eq!(contest.finish(), Ok(()));
}

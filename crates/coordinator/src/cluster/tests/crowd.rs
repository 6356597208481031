//! Under random events every visitor gets a turn as soon as is promised, work that is suspended ends, and turns keep to
//! their budget.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::waits::{PROMISED, large, need, ranks, small, with_room};
use super::working::{ENDLESS, SAVING, Working};
use super::*;

/// What a user with nothing running has asked for.
enum Visit {
    Job(u64),
    Export(crate::ids::ExportKey),
    Errand(usize),
}

/// Greedy users, a user with one long job, and visitors, on a cluster of random size.
struct Crowd {
    working: Working,
    random: SmallRng,
    jobs: usize,
    /// Whether there are also long loads and exports, and changes of leader.
    is_stormy: bool,
    /// The changes of leader that are to come, the last first.
    handovers: Vec<Duration>,
    /// Each with the seconds within which it is promised its turn.
    visits: Vec<(Visit, u64)>,
}

impl Crowd {
    fn new(seed: u64, is_stormy: bool) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let room = need(large(0, "a")) * [2, 3, 5, 12, 1000].choose(&mut random).unwrap() / 2;
        let mut working = with_room(random.random_range(1..=6), room);
        working.rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        working.submit("g", vec![(small(0, "exporter"), 1)], 0);
        working.work(5);
        Self { working, random, jobs: 0, is_stormy, handovers: Vec::new(), visits: Vec::new() }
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

    /// Promises a visit its turn after one for each user who waits already, one for what runs, and one for what is let past it.
    fn expect(&mut self, visit: Visit) {
        let jobs = self.working.rig.cluster.job_statuses().into_iter();
        let is_ahead = |job: &JobStatus| !matches!(visit, Visit::Job(own) if own == job.id.0);
        let users = jobs.filter(|job| job.state == JobState::Queued && is_ahead(job)).map(|job| job.user);
        let errands = self.working.errands.iter().filter(|errand| !errand.has_ended).count();
        let ahead = std::collections::BTreeSet::from_iter(users).len() + errands + self.visits.len();
        self.visits.push((visit, (ahead as u64 + 2) * PROMISED));
    }

    fn disturb(&mut self) {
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
                self.expect(Visit::Job(job));
            }
            5 if self.visits.len() < 2 && !self.is_stormy => {
                let export = self.working.export();
                self.expect(Visit::Export(export));
            }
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

    fn storm(&mut self) {
        let Self { working, random, visits, handovers, .. } = self;
        let now = working.rig.now;
        let user = format!("errand{}", working.errands.len());
        let has_room =
            working.errands.iter().filter(|errand| !errand.has_ended).count() < 3 && visits.len() < 2;
        let errand = match random.random_range(0..200) {
            0 if has_room => {
                working.begin_load(&user, random.random_range(1..150), random.random_range(1..30))
            }
            1 if has_room => {
                working.begin_export(&user, random.random_range(1..30), random.random_range(1..15))
            }
            // Leaders follow each other more quickly than anything becomes overdue.
            2 if random.random() && handovers.is_empty() && working.rig.sessions.len() > 1 => {
                let period = Duration::from_secs(random.random_range(12..30));
                return handovers
                    .extend((0..random.random_range(1..6)).rev().map(|count| now + period * count));
            }
            _ => return,
        };
        let name = working.errands[errand].name.clone();
        self.expect(Visit::Errand(errand));
        if name.starts_with("load") && self.random.random() {
            self.working.submit(&name, vec![(small(0, "early"), 5), (large(0, "early"), 20)], 0);
        }
    }

    /// Forgets the visits that have had their turn, and fails if another has waited too long.
    fn check_visits(&mut self) -> Result<(), String> {
        let Self { working, visits, .. } = self;
        visits.retain(|(visit, _)| match visit {
            Visit::Job(job) => working.rig.job(*job).started_at.is_none(),
            Visit::Export(key) => !working.end_export(key),
            Visit::Errand(errand) => working.errands[*errand].attempts == 0,
        });
        visits.iter_mut().for_each(|(_, left)| *left -= 1);
        // Each running pass may have had its first checkpoint cost more than was foreseen.
        if working.overhead > working.rig.now.as_secs_f64() / 20.0 + (12 * SAVING) as f64 {
            return Err(format!("turns have taken {} s of {:?}", working.overhead, working.rig.now));
        }
        match visits.iter().find(|&&(_, left)| left == 0) {
            Some((Visit::Job(job), _)) => {
                Err(format!("job {job} waits at {:?}: {:?}", working.rig.now, working.rig.job(*job).waiting))
            }
            Some((Visit::Export(_), _)) => Err("an export waits".into()),
            Some((Visit::Errand(errand), _)) => Err(format!(
                "{} waits at {:?}: {:?}",
                working.errands[*errand].name,
                working.rig.now,
                working.rig.cluster.load_statuses()
            )),
            None => Ok(()),
        }
    }

    /// Runs until a long job, which is submitted once the cluster is full, has ended.
    fn run(mut self) -> Result<(), String> {
        const LENGTH: u64 = 120;
        let mut long = None;
        for second in 0..40 * LENGTH {
            self.disturb();
            if self.is_stormy {
                self.storm();
            }
            if self.handovers.pop_if(|at| *at <= self.working.rig.now).is_some() {
                self.working.hand_over();
                // What runs begins its turn again.
                self.visits.iter_mut().for_each(|(_, left)| *left += PROMISED);
            }
            self.working.work(1);
            self.check_visits()?;
            if second == 200 {
                long = Some(self.submit("patient", 1, LENGTH));
                self.expect(Visit::Job(long.unwrap()));
            }
            let Some(job) = long.map(|job| self.working.rig.job(job)) else { continue };
            if job.state == JobState::Done {
                // A change of leader takes what a pass has done since its last checkpoint, and no more.
                let advances = |a: &&u64, b: &&u64| a < b || (self.is_stormy && a == b);
                if ![0].iter().chain(&job.resumed_from).is_sorted_by(advances) {
                    return Err(format!("the long job has lost a turn's work: {job:?}"));
                }
                return self.finish_errands();
            }
        }
        Err(format!("the long job has not ended: {:?}", self.working.rig.job(long.unwrap())))
    }

    /// Runs until the loads and exports have ended, while users go on coming.
    fn finish_errands(mut self) -> Result<(), String> {
        for _ in 0..3600 {
            if self.working.errands.iter().all(|errand| errand.has_ended) {
                return Ok(());
            }
            self.disturb();
            self.working.work(1);
            self.check_visits()?;
        }
        Err("a load or an export has not ended".into())
    }
}

/// `SEEDS` says how many seeds to try, and `FIRST_SEED` from where.
pub(super) fn try_seeds(run: impl Fn(u64) -> Result<(), String>) {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    let failure = |seed| run(seed).err().map(|reason| format!("seed {seed}: {reason}"));
    let failures: Vec<_> = (first..first + number("SEEDS", 24)).filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn under_random_events_every_visitor_gets_a_turn_in_time_and_a_suspended_job_ends() {
    try_seeds(|seed| Crowd::new(seed, false).run());
}

#[test]
fn so_they_do_among_long_loads_and_exports_and_changes_of_leader() {
    try_seeds(|seed| Crowd::new(seed, true).run());
}

/// Users whose work cannot save at once come one after the other, and visitors keep coming. Fails unless all that has an end
/// comes to it.
fn try_slow_work(seed: u64) -> Result<(), String> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut working = with_room(2, need(large(0, "a")) * [2, 3, 5].choose(&mut random).unwrap() / 2);
    working.submit("g", vec![(small(0, "exporter"), 1)], 0);
    working.work(3);
    working.saving = *[2, 10, 25].choose(&mut random).unwrap();
    working.restoring = *[0, 3, 20].choose(&mut random).unwrap();
    let mut jobs = Vec::new();
    for number in 0..random.random_range(2..7) {
        working.pace = *[1, 5, 30, 100].choose(&mut random).unwrap();
        let user = format!("user{number}");
        match random.random_range(0..5) {
            0 => _ = working.begin_load(&user, 50, 150),
            1 => _ = working.begin_export(&user, 3, working.pace),
            2 => _ = working.submit("g", vec![(large(number, &user), ENDLESS)], 0),
            _ => jobs.push(working.submit("g", vec![(large(number, &user), 3)], 0)),
        }
        working.work(random.random_range(0..20));
    }
    working.pace = 1;
    let mut visits = vec![1; random.random_range(0..4)];
    let have_ended = |working: &mut Working| {
        for (visitor, job) in visits.iter_mut().enumerate() {
            if working.rig.job(*job).state == JobState::Done {
                let next = large(100 + *job as usize, &format!("visitor{visitor}"));
                *job = working.submit("g", vec![(next, 2)], 0);
            }
        }
        jobs.iter().all(|&job| working.rig.job(job).state == JobState::Done)
            && working.errands.iter().all(|errand| errand.has_ended)
    };
    working.seconds_until(10_000, have_ended).map(drop).ok_or("some work has not ended".into())
}

#[test]
fn work_that_cannot_save_at_once_ends_among_more_of_its_kind() {
    try_seeds(try_slow_work);
}

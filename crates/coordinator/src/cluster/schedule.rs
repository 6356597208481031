//! Decides which jobs run next, and which ride together.
//!
//! Users take turns. The one whose turn it is has the first pick: their oldest job that can start. Then the
//! pass fills with whatever can share it, one job from each user at a time, while memory lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::JobId;
use phantom_format::jobs::Job;
use phantom_protocol::RunId;

use super::Cluster;
use super::budget::{Grant, Room};
use super::layouts::Obstacle;
use super::passes::Pass;
use super::records::{End, JobRecord, Options, PassRecord};

/// How many passes compute at once: enough to fill each other's barrier waits.
const PASSES: usize = 3;
/// When no pass has started for this long, a user with nothing running gets an extra place.
const STALL: Duration = Duration::from_secs(3);
const PASSES_WHEN_STALLED: usize = 8;
/// Wide passes run one at a time, with narrow ones beside them: they set the peak of memory, and are too busy
/// waiting for it to gain from overlapping. One holds other users' back only for this long.
const WIDE_TURN: Duration = Duration::from_secs(30);
/// How far into each user's line to look, so that a decision does not slow down as the queue grows.
const HORIZON: usize = 1024;

/// Whether the scheduler can go on after trying one piece of work.
enum Next {
    Another,
    /// The work is waiting for memory or to run alone, and anything started now would keep it waiting.
    Wait,
}

/// What has been found unable to start in this round of scheduling.
#[derive(Default)]
struct Blocked {
    snapshots: BTreeSet<RunId>,
    jobs: BTreeSet<JobId>,
    /// A user's jobs of one algorithm, whose passes are of the wrong width for the place that is free.
    kinds: BTreeSet<(Option<String>, String)>,
    /// Whether the last free place is being kept for a wide pass.
    keeps_a_place: bool,
}

impl Cluster {
    pub(super) fn schedule(&mut self) {
        self.snapshots.values_mut().for_each(|snapshot| snapshot.obstacle = None);
        if self.has_waiting_load() && self.too_few_machines().is_none() {
            return;
        }
        let mut blocked = Blocked::default();
        for pass in self.suspended_passes() {
            let Some(snapshot) = self.passes.get(&pass).map(|pass| pass.record.snapshot) else { continue };
            if self.is_ready(snapshot, &mut blocked) && matches!(self.resume(pass), Next::Wait) {
                return;
            }
        }
        // Wide passes run one after another, so they decide when a batch ends, and none should start late.
        for keeps_a_place in [true, false] {
            blocked = Blocked { kinds: BTreeSet::new(), keeps_a_place, ..blocked };
            while let Some(first) = self.first_pick(&blocked) {
                if self.is_ready(self.jobs[&first].snapshot, &mut blocked)
                    && matches!(self.form(first, &mut blocked), Next::Wait)
                {
                    return;
                }
            }
            if !self.is_last_place_free_for_a_wide_pass() {
                return;
            }
        }
    }

    /// Whether a snapshot can take a pass. If not, it joins `blocked`, and its jobs wait or fail.
    fn is_ready(&mut self, snapshot: RunId, blocked: &mut Blocked) -> bool {
        if blocked.snapshots.contains(&snapshot) {
            return false;
        }
        match self.require_layout(snapshot) {
            Ok(()) => return true,
            Err(Obstacle::Passing) => {}
            Err(Obstacle::Lasting(reason)) if !self.expects_nodes() => self.fail_jobs_of(snapshot, &reason),
            Err(Obstacle::Lasting(reason) | Obstacle::Waiting(reason)) => {
                self.snapshot(snapshot).obstacle = Some(reason);
            }
        }
        blocked.snapshots.insert(snapshot);
        false
    }

    /// The users' lines, the one whose turn it is first, each with whether its user has nothing running.
    fn lines_in_turn(&self) -> Vec<(bool, &BTreeMap<JobId, Job>)> {
        let running = self.passes.values().filter(|pass| pass.is_computing()).flat_map(|pass| pass.jobs());
        let busy: BTreeSet<_> = running.map(|job| self.jobs[&job].line.user.clone()).collect();
        let mut lines: Vec<_> = self.queue.lines().collect();
        lines.sort_by_cached_key(|(user, line)| {
            (busy.contains(*user), line.turn, line.jobs.keys().next().copied())
        });
        lines.into_iter().map(|(user, line)| (!busy.contains(user), &line.jobs)).collect()
    }

    fn is_stalled(&self) -> bool {
        self.now >= self.clocks.moved_at + STALL
    }

    fn computing(&self) -> usize {
        self.passes.values().filter(|pass| pass.is_computing()).count()
    }

    /// The wide passes that are computing, and since when.
    fn wide_passes(&self) -> impl Iterator<Item = (&Pass, Duration)> {
        self.passes.values().filter(|pass| pass.is_computing()).filter_map(|pass| {
            let attempt = pass.attempt.as_ref()?;
            self.room_beside(pass.record.snapshot)
                .is_wide(attempt.grant)
                .then_some((pass, attempt.started_at))
        })
    }

    /// Whether a wide pass of this user's must wait for another.
    fn is_wide_place_taken(&self, user: &Option<String>) -> bool {
        self.wide_passes().any(|(pass, since)| {
            self.now < since + WIDE_TURN || pass.jobs().any(|job| self.jobs[&job].line.user == *user)
        })
    }

    fn is_last_place_free_for_a_wide_pass(&self) -> bool {
        self.computing() + 1 == PASSES && self.wide_passes().next().is_none()
    }

    fn first_pick(&self, blocked: &Blocked) -> Option<JobId> {
        let computing = self.computing();
        let stalled = computing < PASSES_WHEN_STALLED && self.is_stalled();
        let alone = self.passes.values().filter(|pass| !pass.record.options.sharing);
        let taken: BTreeSet<_> =
            alone.flat_map(|pass| pass.jobs()).map(|job| self.jobs[&job].batch).collect();
        let lines =
            self.lines_in_turn().into_iter().filter(|&(idle, _)| computing < PASSES || (idle && stalled));
        let is_blocked = |record: &JobRecord, job: &Job| {
            blocked.snapshots.contains(&record.snapshot)
                || blocked.jobs.contains(&record.id)
                || taken.contains(&record.batch)
                || blocked.kinds.contains(&kind(job))
        };
        let mut jobs = lines.flat_map(|(_, line)| line.iter().take(HORIZON));
        jobs.find(|&(id, job)| !is_blocked(&self.jobs[id], job)).map(|(&id, _)| id)
    }

    fn resume(&mut self, pass: RunId) -> Next {
        let (record, jobs) = (&self.passes[&pass].record, || self.passes[&pass].jobs());
        if jobs().any(|job| self.must_wait_its_turn(job)) {
            return Next::Wait;
        }
        let (snapshot, room) = (record.snapshot, self.room_beside(record.snapshot));
        let grant = room.grant(&record.work.iter().collect::<Vec<_>>());
        let is_stranded = record.checkpoint.is_some_and(|checkpoint| !self.is_reachable(checkpoint));
        let must_part = grant.bytes > room.bytes || self.hides_a_suspect(pass);
        if (is_stranded || must_part) && self.is_set_aside(pass) {
            return Next::Wait;
        }
        // Progress can be made again, so it is not worth waiting for a checkpoint or for room to restore it.
        if is_stranded {
            self.drop_checkpoint(pass);
        }
        if must_part {
            self.dissolve(pass);
        } else if self.make_room(grant.bytes, Some(snapshot)) {
            self.launch(pass, grant);
        } else {
            return Next::Wait;
        }
        Next::Another
    }

    /// Forms a pass around its first job, and starts it.
    fn form(&mut self, first: JobId, blocked: &mut Blocked) -> Next {
        if self.must_wait_its_turn(first) {
            return Next::Wait;
        }
        let record = &self.jobs[&first];
        let (snapshot, options) = (record.snapshot, self.batches[&record.batch].options);
        let room = self.room_beside(snapshot);
        let job = self.queue.remove(record).expect("the first pick is queued");
        let alone = room.grant(&[&job]);
        if alone.bytes > room.bytes {
            let shortfall = self.shortfall(room.census.bytes + alone.bytes);
            if self.expects_nodes() {
                self.snapshot(snapshot).obstacle =
                    Some(format!("job {first} waits for more nodes: {shortfall}"));
                self.queue.push(first, job);
                blocked.jobs.insert(first);
            } else {
                self.end_job(first, End::Failed(format!("the job does not fit: {shortfall}")));
            }
            return Next::Another;
        }
        if !self.make_room(alone.bytes, Some(snapshot)) {
            self.queue.push(first, job);
            return Next::Wait;
        }
        let fill = |room: Room| {
            let mut lanes = Lanes { work: vec![&job], riders: vec![vec![first]], grant: alone, room };
            let companions = (options.sharing && !self.is_isolated(first))
                .then(|| self.companions(&job, snapshot, options));
            companions.into_iter().flatten().for_each(|(id, job)| lanes.offer(id, job));
            lanes
        };
        let (free, mut lanes) = (self.free_memory(), fill(room));
        let has_no_place = match room.is_wide(lanes.grant) {
            true => self.is_wide_place_taken(&job.user),
            false => blocked.keeps_a_place && self.is_last_place_free_for_a_wide_pass(),
        };
        if has_no_place {
            blocked.kinds.extend(lanes.work.into_iter().map(kind));
            self.queue.push(first, job);
            return Next::Another;
        }
        if lanes.grant.bytes > free {
            // Each pass reads all the edges, so a full one a little later beats a thin one now.
            if free < room.bytes / 2 && !self.is_stalled() {
                self.queue.push(first, job);
                return Next::Wait;
            }
            lanes = fill(room.at_most(free));
        }
        let (work, riders, grant) = (lanes.work.into_iter().cloned().collect(), lanes.riders, lanes.grant);
        self.queue.take_turn(&job.user);
        riders.iter().flatten().for_each(|id| drop(self.queue.remove(&self.jobs[id])));
        let id = self.fresh_run();
        self.adopt_pass(PassRecord { id, snapshot, options, work, riders, checkpoint: None });
        self.launch(id, grant);
        Next::Another
    }

    /// The queued jobs that may join `first` in a pass: everyone's first, then everyone's second, and so on. Those with
    /// its own parameters go before the rest, because their lanes will end together.
    fn companions(&self, first: &Job, snapshot: RunId, options: Options) -> Vec<(JobId, &Job)> {
        let fits = |id: &JobId| {
            self.jobs[id].snapshot == snapshot
                && self.batches[&self.jobs[id].batch].options == options
                && !self.is_isolated(*id)
        };
        let lines = self.lines_in_turn().into_iter();
        let mut places: Vec<_> = lines
            .flat_map(|(_, line)| line.iter().take(HORIZON).filter(|(id, _)| fits(id)).enumerate())
            .collect();
        places.sort_by_cached_key(|&(place, (_, job))| (job.params != first.params, place));
        places.into_iter().map(|(_, (&id, job))| (id, job)).collect()
    }
}

fn kind(job: &Job) -> (Option<String>, String) {
    (job.user.clone(), job.algorithm.clone())
}

/// A pass while it fills.
struct Lanes<'a> {
    work: Vec<&'a Job>,
    riders: Vec<Vec<JobId>>,
    grant: Grant,
    room: Room,
}

impl<'a> Lanes<'a> {
    fn offer(&mut self, id: JobId, job: &'a Job) {
        if let Some(lane) = self.work.iter().position(|other| phantom_algorithms::same(other, job)) {
            self.riders[lane].push(id);
        } else if self.room.algorithms.can_share(&self.work, job) {
            self.work.push(job);
            let grant = self.room.grant_with(&self.work, self.grant.copies);
            if grant.bytes <= self.room.bytes {
                self.grant = grant;
                self.riders.push(vec![id]);
            } else {
                self.work.pop();
            }
        }
    }
}

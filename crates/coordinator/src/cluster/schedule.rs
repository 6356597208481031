//! Decides which jobs run next, and which ride together.
//!
//! Users take turns. The one whose turn it is has the first pick: their oldest job that can start. Then the
//! pass fills with whatever can share it, one job from each user at a time, while memory lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{BatchId, JobId};
use phantom_format::jobs::Job;
use phantom_protocol::RunId;
use phantom_protocol::memory::mebibytes;

use super::Cluster;
use super::backfill::{Claimant, Need};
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
/// After so many jobs have been passed over in one round, each stands for all its user's jobs of its algorithm.
const PASSED_OVER: usize = 32;

/// Whether the scheduler can go on after trying one piece of work.
pub enum Next {
    Another,
    /// The work is waiting for memory or to run alone, and anything started now would keep it waiting.
    Wait,
}

/// What has been found unable to start in this round of scheduling.
#[derive(Default)]
struct Blocked {
    snapshots: BTreeSet<RunId>,
    jobs: BTreeSet<JobId>,
    /// A batch that runs one job at a time, and whose next job holds the reservation.
    batch: Option<BatchId>,
    /// A user's jobs of one algorithm, whose passes are of the wrong width for the place that is free.
    kinds: BTreeSet<(Option<String>, String)>,
    /// Whether the last free place is being kept for a wide pass.
    keeps_a_place: bool,
}

impl Cluster {
    pub(super) fn schedule(&mut self) {
        self.snapshots.values_mut().for_each(|snapshot| snapshot.obstacle = None);
        self.waits.clear();
        let mut blocked = Blocked::default();
        let holder = self.reservation.as_ref().map(|reservation| reservation.holder.clone());
        if let Some(holder) = &holder {
            self.reservation.iter_mut().for_each(|reservation| reservation.renewed = false);
            let next = self.try_start(holder, &mut blocked);
            self.reservation.take_if(|reservation| !reservation.renewed);
            if let (Claimant::Job(id), Some(_)) = (holder, &self.reservation) {
                let batch = &self.batches[&self.jobs[id].batch];
                blocked.batch = (!batch.options.sharing).then_some(batch.id);
            }
            if matches!(next, Next::Wait) {
                return;
            }
        }
        let loads = self.waiting_loads().into_iter().map(Claimant::Load);
        for work in loads.chain(self.suspended_passes().into_iter().map(Claimant::Pass)) {
            if Some(&work) != holder.as_ref() && matches!(self.try_start(&work, &mut blocked), Next::Wait) {
                return;
            }
        }
        // Wide passes run one after another, so they decide when a batch ends, and none should start late.
        for keeps_a_place in [true, false] {
            blocked = Blocked { kinds: BTreeSet::new(), keeps_a_place, ..blocked };
            while let Some(first) = self.first_pick(&blocked) {
                if matches!(self.try_start(&Claimant::Job(first), &mut blocked), Next::Wait) {
                    return;
                }
            }
            if !self.is_last_place_free_for_a_wide_pass() {
                return;
            }
        }
    }

    /// Why a job that is not running has not started.
    pub(super) fn why_waiting(&self, job: &JobRecord) -> String {
        let snapshot = &self.snapshots[&job.snapshot];
        if let Some(reason) = self.waits.get(&job.id).or(snapshot.obstacle.as_ref()) {
            reason.clone()
        } else if !self.is_steady() {
            "the cluster is recovering from a failure".into()
        } else if snapshot.layout.as_ref().is_some_and(|layout| self.building_in(layout.run).is_some()) {
            "its snapshot is being laid out".into()
        } else if !self.batches[&job.batch].options.sharing {
            "its batch runs one job at a time".into()
        } else if let Some(reservation) = &self.reservation {
            format!("it waits for its turn, and {} is first in line for memory", reservation.holder)
        } else {
            format!("it waits for its turn, with {} passes running", self.computing())
        }
    }

    fn try_start(&mut self, work: &Claimant, blocked: &mut Blocked) -> Next {
        let snapshot = match work {
            Claimant::Load(key) => return self.try_load(key),
            Claimant::Job(id) => {
                self.jobs.get(id).filter(|job| self.queue.contains(job)).map(|job| job.snapshot)
            }
            Claimant::Pass(id) => {
                self.passes.get(id).filter(|pass| pass.attempt.is_none()).map(|pass| pass.record.snapshot)
            }
        };
        let Some(snapshot) = snapshot.filter(|id| !blocked.snapshots.contains(id)) else {
            return Next::Another;
        };
        let obstacle = match (self.require_layout(snapshot), work) {
            (Err(obstacle), _) => obstacle,
            (Ok(()), &Claimant::Pass(pass)) => return self.resume(pass),
            (Ok(()), &Claimant::Job(job)) => return self.form(job, blocked),
            (Ok(()), Claimant::Load(_)) => unreachable!("a load needs no layout"),
        };
        blocked.snapshots.insert(snapshot);
        match obstacle {
            Obstacle::Building => {
                // The memory that was freed for the holder must still be free when its layout is ready.
                if let Some(reservation) = self.reservation.as_mut().filter(|it| it.holder == *work) {
                    reservation.renewed = true;
                    return Next::Wait;
                }
            }
            Obstacle::Memory(bytes) => {
                let reason =
                    format!("its snapshot's layout waits for {} of memory on each node", mebibytes(bytes));
                self.snapshot(snapshot).obstacle = Some(reason);
                return self.reserve(work.clone(), Need::Memory(bytes, None));
            }
            Obstacle::Lasting(reason) if !self.expects_nodes() => self.fail_jobs_of(snapshot, &reason),
            Obstacle::Lasting(reason) | Obstacle::Waiting(reason) => {
                self.snapshot(snapshot).obstacle = Some(reason);
            }
        }
        Next::Another
    }

    /// Says why some work waits, if it must, and what it needs unless only time can help.
    fn wait_for(&self, jobs: &[JobId], snapshot: RunId, bytes: u64) -> Option<(String, Option<Need>)> {
        let room = self.room_beside(snapshot);
        if jobs.iter().any(|&job| self.must_wait_its_turn(job)) {
            return Some(match jobs.iter().any(|&job| self.is_isolated(job)) {
                true => {
                    ("it is suspected of crashing nodes, and waits to run alone".into(), Some(Need::NoPasses))
                }
                false => ("a job that is suspected of crashing nodes is running alone".into(), None),
            });
        }
        if bytes > room.bytes && self.is_layout_outgrown(snapshot) {
            let reason = "it needs the nodes that have joined, which the running passes do not use";
            return Some((reason.into(), Some(Need::NoPasses)));
        }
        None
    }

    fn keep_waiting(&mut self, work: Claimant, jobs: &[JobId], reason: String, need: Option<Need>) -> Next {
        self.waits.extend(jobs.iter().map(|&job| (job, reason.clone())));
        need.map_or(Next::Another, |need| self.reserve(work, need))
    }

    fn lack_of_memory(&self, bytes: u64, snapshot: RunId) -> (String, Option<Need>) {
        let (needed, free) = (mebibytes(bytes), mebibytes(self.free_memory()));
        let reason = format!("it waits for {needed} of memory on each node, and running work leaves {free}");
        (reason, Some(Need::Memory(bytes, Some(snapshot))))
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
                || blocked.batch == Some(record.batch)
                || blocked.kinds.contains(&kind(job))
        };
        let mut jobs = lines.flat_map(|(_, line)| line.iter().take(HORIZON));
        jobs.find(|&(id, job)| !is_blocked(&self.jobs[id], job)).map(|(&id, _)| id)
    }

    fn resume(&mut self, pass: RunId) -> Next {
        let record = &self.passes[&pass].record;
        let jobs: Vec<_> = self.passes[&pass].jobs().collect();
        let (snapshot, room) = (record.snapshot, self.room_beside(record.snapshot));
        let grant = room.grant(&record.work.iter().collect::<Vec<_>>());
        if let Some((reason, need)) = self.wait_for(&jobs, snapshot, grant.bytes) {
            return self.keep_waiting(Claimant::Pass(pass), &jobs, reason, need);
        }
        let is_stranded = record.checkpoint.is_some_and(|checkpoint| !self.is_reachable(checkpoint));
        let must_part = grant.bytes > room.bytes || self.hides_a_suspect(pass);
        if (is_stranded || must_part) && self.is_set_aside(pass) {
            return Next::Wait;
        }
        // One job gains nothing by starting again. Several might fit apart, so they wait only while the
        // missing nodes may be restarting.
        let may_fit_again = if record.work.len() == 1 { self.expects_nodes() } else { self.is_in_flux() };
        if grant.bytes > room.bytes && record.checkpoint.is_some() && may_fit_again {
            let reason =
                format!("it waits for more nodes: {}", self.shortfall(room.census.bytes + grant.bytes));
            return self.keep_waiting(Claimant::Pass(pass), &jobs, reason, None);
        }
        // Progress can be made again, so it is not worth waiting for a checkpoint's holders.
        if is_stranded {
            self.drop_checkpoint(pass);
        }
        if must_part {
            self.dissolve(pass);
        } else if self.make_room(grant.bytes, Some(snapshot)) {
            self.launch(pass, grant);
        } else {
            let (reason, need) = self.lack_of_memory(grant.bytes, snapshot);
            return self.keep_waiting(Claimant::Pass(pass), &jobs, reason, need);
        }
        Next::Another
    }

    /// Forms a pass around its first job, and starts it.
    fn form(&mut self, first: JobId, blocked: &mut Blocked) -> Next {
        let record = &self.jobs[&first];
        let (snapshot, options) = (record.snapshot, self.batches[&record.batch].options);
        let room = self.room_beside(snapshot);
        let job = self.queue.remove(record).expect("the first pick is queued");
        let alone = room.grant(&[&job]);
        let mut wait = self.wait_for(&[first], snapshot, alone.bytes);
        if wait.is_none() && alone.bytes > room.bytes {
            let shortfall = self.shortfall(room.census.bytes + alone.bytes);
            if !self.expects_nodes() {
                self.end_job(first, End::Failed(format!("the job does not fit: {shortfall}")));
                return Next::Another;
            }
            wait = Some((format!("it waits for more nodes: {shortfall}"), None));
        }
        if wait.is_none() && !self.make_room(alone.bytes, Some(snapshot)) {
            wait = Some(self.lack_of_memory(alone.bytes, snapshot));
        }
        if let Some((reason, need)) = wait {
            blocked.jobs.insert(first);
            blocked.kinds.extend((blocked.jobs.len() > PASSED_OVER).then(|| kind(&job)));
            self.queue.push(first, job);
            return self.keep_waiting(Claimant::Job(first), &[first], reason, need);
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
        if has_no_place && !self.was_overtaken(&Claimant::Job(first)) {
            blocked.kinds.extend(lanes.work.into_iter().map(kind));
            self.queue.push(first, job);
            return Next::Another;
        }
        if lanes.grant.bytes > free {
            // Each pass reads all the edges, so a full one a little later beats a thin one now.
            if free < room.bytes / 2 && !self.is_stalled() && !self.was_overtaken(&Claimant::Job(first)) {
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

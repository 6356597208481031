//! The leader's state machine: holds the parts, and passes each event to those that it concerns.
//!
//! The parts keep their own state and rules, and none calls another's mutators except to send orders. What is here
//! is only the order in which they hear of things:
//!
//! - [`jobs`], [`loads`] and [`administration`]: what clients ask for, and [`commands`]: doing it once;
//! - [`repeated_loads`] and [`grants`]: loads of a name that is taken, and changes to who may use a snapshot;
//! - [`nodes`]: what nodes say, and their failures, and [`stocks`]: what they list of their disks;
//! - [`mail`]: taking in what many have said at once;
//! - [`standings`]: the attempts that a node's new standing stops, and [`patience`]: when a silent node is given up;
//! - [`seats`]: mending the layouts that those have broken;
//! - [`crashes`]: what was running when a node failed;
//! - [`departures`]: drains, and when a node may leave;
//! - [`losses`]: the end of a wait for machines that are down;
//! - [`precautions`]: checkpoints ahead of faults that are expected, and [`restarts`]: turns for work in a rolling restart;
//! - [`history`]: what waits until the catalogue is known to lack no write;
//! - [`slow`]: when slow nodes are looked for, and when they are used all the same;
//! - [`attempts`]: the scheduler's decisions, and the attempts that they start;
//! - [`commits`], [`answers`] and [`faults`]: how those come out, and [`durability`]: when that may be confirmed;
//! - [`stalls`]: attempts that make no progress, and [`detours`]: questions across a cut;
//! - [`pieces`] and [`moves`]: splitting a job and adding it up, and taking work from a group;
//! - [`early_jobs`]: jobs whose snapshot is still being loaded;
//! - [`load_records`]: what lets a load outlive its leader;
//! - [`completion`]: ending a load that lost a node after all of it was stored;
//! - [`splits`]: what loads and snapshots share of their vertex tables;
//! - [`exports`]: the attempts that write results out;
//! - [`uses`]: jobs that wait for other jobs' results.
//!
//! Events change the state and nothing else. [`Cluster::reconcile`] then stops what the nodes' standings no longer allow,
//! starts whatever can start, and returns the [`Effects`]. The [`invariants`] hold from then on. Recovery is thus no separate
//! path: a failure only takes attempts away, and the scheduler finds their work waiting.

mod administration;
mod answers;
mod attempts;
mod commands;
mod commits;
mod completion;
mod crashes;
mod departures;
mod detours;
mod durability;
mod earlier_copies;
mod early_jobs;
mod exports;
mod faults;
mod grants;
mod history;
mod invariants;
mod jobs;
mod load_faults;
mod load_records;
mod loads;
mod losses;
mod mail;
mod misfits;
mod moves;
mod nodes;
mod patience;
mod pieces;
mod precautions;
mod refusals;
mod repeated_loads;
mod restarts;
mod restless;
mod seats;
mod segments;
mod sides;
mod slow;
mod splits;
mod stalls;
mod standings;
mod stocks;
#[cfg(test)]
mod tests;
mod uses;
mod whereabouts;

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_algorithms::Registry;
use phantom_api::{Result, Status};
use phantom_catalogue::{Contents, Room};
use phantom_protocol::{ClusterId, RunId, Term};

pub use self::history::{Access, no_room_in_tails};
pub use self::mail::Mail;
use self::restless::Restless;
use crate::Config;
use crate::activity::Activity;
use crate::admission::rehearse;
use crate::context::{Context, Effects};
use crate::history::{Custody, History, Setting};
use crate::membership::{Coordinators, Membership, Need};
use crate::permits::Permits;
use crate::replication::Replication;
use crate::runs::Runs;
use crate::scheduler::{Round, Scheduler};
use crate::tables::Tables;
use crate::tables::records::{Departure, End, JobRecord, PassRecord};
use crate::view::View;
use crate::work::{Dependants, Exports, Loads, Parsed, Passes};

/// How often to look again at what only time can change.
const REVIEW: Duration = Duration::from_secs(1);

/// How long nothing starts after a failure. The nodes of a machine die together, and a layout that was built between
/// their deaths would be wasted.
const SETTLING: Duration = Duration::from_millis(200);

/// A finish that is expected in more seconds than this, about ten years, is reported as this far away.
const FURTHEST_FINISH: f64 = 3e8;

pub struct Cluster {
    algorithms: Registry,
    cx: Context,
    tables: Tables,
    permits: Permits,
    coordinators: Coordinators,
    members: Membership,
    history: History,
    replication: Replication,
    loads: Loads,
    passes: Passes,
    parsed: Parsed,
    dependants: Dependants,
    exports: Exports,
    runs: Runs,
    scheduler: Scheduler,
    /// Only in fault tests.
    restless: Option<Restless>,
    checks_invariants: bool,
    activity: Activity,
    precautions: precautions::Precautions,
    /// While nodes are being restarted, and work has not had its turn.
    stall: Option<restarts::Stall>,
    stalls: stalls::Stalls,
    told_of_cut: detours::ToldOfCut,
    /// The attempts whose answers wait for repair.
    held_commits: BTreeSet<RunId>,
    due: mail::Due,
    reviewed_at: Duration,
    /// When this leader took over, until it has dealt with the jobs whose loads the last one took with it.
    awaits_loads_since: Option<Duration>,
    /// The latest visible stamp, and the bytes that have been written since its write.
    unstamped: (Option<RunId>, usize),
    /// How many bytes of new work the keepers can take.
    room_in_tails: u64,
    custody: Custody,
    /// Whether repair has given a node copies since the folders were last [dated](Self::date_repaired_folders), and when that was.
    repaired: (bool, Duration),
    /// The stamp of the [large write](Self::awaits_large_write) for which new work waits.
    large_write: Option<RunId>,
    /// Whether a node has listed garbage while there was doubt about the catalogue.
    has_spared_garbage: bool,
    /// Whether a failure has spared some runs, and so has not ended the epoch.
    is_epoch_overdue: bool,
    /// The work for which slow nodes have been taken back.
    needing_slow_nodes: BTreeSet<Need>,
    told_routes: whereabouts::ToldRoutes,
}

impl Cluster {
    /// Takes over from what earlier leaders committed. Every node is down until it says hello.
    pub fn restore(config: Config, term: Term, contents: &Contents, now: Duration) -> Result<Self, String> {
        // A catalogue that was restored from an old disk hands out its terms a second time, so runs are counted
        // from a random start.
        let last_run = RunId(term.first_run().0 + config.seed % (1 << 31));
        let mut cx = Context::new(now, config.started_at, last_run);
        let abandoned = Term(config.abandoned_term);
        let (tables, rows) = Tables::read(contents, term, abandoned, ClusterId(config.seed), &mut cx)?;
        let nodes = rows.nodes.iter().filter(|node| node.left.is_none()).map(|node| &node.process);
        let history = History::new(rows.voters, nodes, &tables.root, contents, Setting::of(&config), &mut cx);
        let mut cluster = Self {
            algorithms: config.algorithms,
            permits: Permits::since(tables.root.milestones().revocation),
            tables,
            coordinators: Coordinators::new(config.process, rows.coordinators, &mut cx),
            activity: Activity::new(cx.timestamp()),
            cx,
            members: Membership::new(
                rows.nodes,
                term.first_epoch(),
                config.copies,
                config.failure_timeout,
                config.longest_absence,
                now,
            ),
            history,
            replication: Replication::default(),
            loads: Loads::new(term, rows.splits),
            told_routes: Default::default(),
            passes: Passes::default(),
            parsed: Parsed::default(),
            dependants: Dependants::default(),
            exports: Exports::default(),
            runs: Runs::default(),
            scheduler: Scheduler::default(),
            restless: config.is_restless.then(|| Restless::new(config.seed ^ term.0)),
            checks_invariants: config.checks_invariants,
            precautions: Default::default(),
            stall: None,
            stalls: Default::default(),
            told_of_cut: Default::default(),
            held_commits: BTreeSet::new(),
            due: Default::default(),
            reviewed_at: now,
            awaits_loads_since: Some(now),
            unstamped: (None, 0),
            room_in_tails: u64::MAX,
            custody: Custody::Whole,
            repaired: (false, now),
            large_write: None,
            has_spared_garbage: false,
            is_epoch_overdue: false,
            needing_slow_nodes: BTreeSet::new(),
        };
        cluster.review_history();
        cluster.list_stored_objects();
        cluster.reopen_work(rows.passes);
        cluster.review_rights_of_jobs();
        cluster.inherit_rate_of_faults();
        Ok(cluster)
    }

    pub fn view(&self) -> View<'_> {
        let Self { algorithms, cx, tables, members, replication, loads, passes, exports, runs, .. } = self;
        View { algorithms: *algorithms, cx, tables, members, replication, loads, passes, exports, runs }
    }

    /// For the queries that say why work waits.
    pub fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    pub fn activity(&self) -> &Activity {
        &self.activity
    }

    pub fn status(&self) -> Status {
        let after = |seconds: f64| self.cx.timestamp() + (seconds.min(FURTHEST_FINISH) * 1e3) as u64;
        Status {
            nodes: self.members.roster().statuses(),
            drained: self.members.roster().former(&[Departure::Drained]),
            given_up: self.members.roster().former(&[Departure::GivenUp, Departure::Withholding]),
            coordinators: self.coordinators.statuses(),
            under_replicated: self.replication.under_replicated(&self.members)
                + u64::from(self.lacks_copy_of_catalogue()),
            racks_with_both_copies: self.replication.racks_with_both_copies(&self.members),
            epoch: self.members.epoch().0,
            set_aside: self.tables.set_aside.report(),
            waiting: self.awaited_by_catalogue(),
            voters: self.history.voters(),
            stalled: self.stalled_work(),
            expected_finish: self.scheduler.seconds_left(self.view()).map(after),
            ..Status::default()
        }
    }

    /// Whether clients can be answered. Before the nodes are back, every output would look lost.
    pub fn is_assembled(&self) -> bool {
        let has_waited = self.members.is_assembled() && !self.members.may_follow_another(&self.coordinators);
        let is_founding = self.history.is_founding() && !self.history.awaits_init();
        (has_waited && !is_founding) || self.members.roster().count() == 0
    }

    /// Fails for good once a node has shown that the catalogue has gone back.
    pub fn check_history(&self) -> Result<()> {
        self.history.check()
    }

    /// Sets the time for the events that follow.
    pub fn advance(&mut self, now: Duration) {
        self.cx.advance(now);
        self.activity.usage.advance(self.cx.timestamp());
        self.members.advance(now);
        self.runs.advance(now);
    }

    /// Sets what the catalogue can still take.
    pub fn note_room(&mut self, room: Room) {
        self.tables.room = room;
    }

    /// Does what is due. Called a few times a second.
    pub fn tick(&mut self) {
        self.members.review_own_links(&self.coordinators);
        let now = self.cx.now();
        self.cx.wake_scheduler();
        let unheard = self.members.tick(&mut self.cx);
        self.on_unheard(unheard);
        self.review_history();
        self.activity.usage.set_threads(self.members.roster().threads_in_all());
        self.record_activity();
        self.record_loads();
        self.record_splits();
        self.review_stall();
        self.consider_bypassing();
        self.stop_impatient_attempts();
        self.reconcile_standings();
        self.prepare_seats();
        self.review_held_commits();
        self.save_ahead_of_faults();
        self.release_leaving_nodes();
        self.announce_readiness();
        self.date_repaired_folders();
        self.drop_vacated_layouts();
        self.members.review_health(&mut self.cx);
        if now >= self.reviewed_at + REVIEW {
            self.reviewed_at = now;
            self.history.renew(&self.tables.root, &mut self.cx);
            self.members.probe_cuts(&mut self.cx);
            self.choose_sides();
            self.release_slow_nodes();
            self.members.request_judgement();
            self.end_overdue_epoch();
            self.loads.forget_old_failures(now);
            self.fail_jobs_of_forgotten_loads();
            if self.members.is_assembled() && self.check(Access::Write).is_ok() {
                self.remove_superseded_snapshots();
            }
            self.release_idle_splits();
            self.write_off_lost_origins();
            self.record_replaced_nodes();
            self.dependants.wake_stranded();
            self.ask_again_for_checkpoints();
            self.review_standstills();
            self.tell_of_cut();
            self.exports.forget_old_outcomes(now);
            if !self.members.is_in_flux() {
                self.replication.forget_departures();
            }
        }
        self.reconcile_standings();
        if self.members.is_steady() && self.replication.is_repair_due(now) {
            self.repair();
        }
    }

    /// Starts whatever can start, and says what must be done about everything since the last call.
    pub fn reconcile(&mut self) -> Effects {
        self.review_what_is_due();
        if self.members.review_settling() {
            self.cx.wake_scheduler();
        }
        self.review_previews();
        // Before the nodes are back, every result would look lost.
        if self.history.is_sound() {
            self.enforce_storage_quotas();
            self.release_dependants();
        }
        let is_settled = !self.awaits_large_write() && self.members.is_steady();
        // What is left of a catalogue's last reserve is for the removals that free its disk.
        if is_settled && !self.tables.room.is_exhausted && self.cx.take_wakeup() {
            self.reroute_passes();
            self.call_off_moves_to_lost_layouts();
            self.mend_layouts();
            self.start_sums();
            // A piece that must be computed again may use other jobs' results.
            self.release_dependants();
            self.start_exports();
            self.act_restlessly();
            let mut round = Round::default();
            loop {
                self.mend_layouts();
                let Self {
                    algorithms, cx, tables, members, replication, loads, passes, exports, runs, ..
                } = self;
                let view = View {
                    algorithms: *algorithms,
                    cx,
                    tables,
                    members,
                    replication,
                    loads,
                    passes,
                    exports,
                    runs,
                };
                let Some(decision) = self.scheduler.decide(view, &mut round) else { break };
                self.carry_out(decision);
                self.reconcile_standings();
                self.release_dependants();
            }
            self.record_activity();
            self.members.record_room(&mut self.cx);
        }
        self.stamp_if_due();
        if self.checks_invariants {
            self.check_invariants();
        }
        let effects = self.cx.take_effects();
        if self.check_history().is_ok() { effects } else { Effects::default() }
    }

    fn act_restlessly(&mut self) {
        while let Some(mut restless) = self.restless.take() {
            let decision = restless.decide(self.view());
            self.restless = Some(restless);
            let Some(decision) = decision else { return };
            self.carry_out(decision);
            self.release_dependants();
        }
    }

    /// Brings the timelines up to date, and writes down those of the batches that have ended.
    fn record_activity(&mut self) {
        let Self { algorithms, cx, tables, members, replication, loads, passes, exports, runs, .. } = self;
        let view =
            View { algorithms: *algorithms, cx, tables, members, replication, loads, passes, exports, runs };
        self.activity.observe(view);
        for (batch, activity) in self.activity.take_ended_batches(view) {
            self.tables.jobs.note_activity(batch, activity, &mut self.cx);
        }
    }

    /// Lists the catalogue's snapshots and outputs, with no copy yet.
    fn list_stored_objects(&mut self) {
        self.tables.snapshots.iter().for_each(|snapshot| self.replication.add_snapshot(snapshot, |_| &[]));
        let left_splits = self.loads.left_splits.iter().flat_map(|record| &record.splits);
        left_splits.for_each(|(_, split)| self.replication.hold(split));
        for job in self.tables.jobs.all().flat_map(JobRecord::with_former) {
            for object in job.stored_objects() {
                match job.output() {
                    Some((_, answer)) => self.replication.add_output(object, job.snapshot, answer, &[]),
                    None => self.replication.add(object, job.snapshot, &[]),
                }
            }
        }
    }

    /// Puts each share of a job that has yet to be computed back in its stored pass, or else in the queue. Another build
    /// may have accepted it, so it is rehearsed again.
    fn reopen_work(&mut self, stored_passes: Vec<PassRecord>) {
        for job in self.tables.jobs.open() {
            self.parsed.keep(job.id, &job.line.parse());
        }
        // The lines of the jobs that they use are parsed now too, before anybody waits for this leader.
        let uses = self.tables.jobs.open().flat_map(|job| &job.uses);
        for used in uses.filter_map(|used| self.tables.jobs.job(used.job).ok()) {
            used.line_of_result().columns(self.algorithms);
        }
        let pieces = |job: &JobRecord| job.unfinished_shares().into_iter().zip(std::iter::repeat(job.id));
        let mut unplaced: BTreeSet<_> =
            self.tables.jobs.open().filter(|job| !job.awaits_load).flat_map(pieces).collect();
        for mut record in stored_passes {
            let Some(checkpoint) = record.checkpoint else {
                record.deletions().into_iter().for_each(|change| self.cx.write(change));
                continue;
            };
            // While the pass or its jobs were set aside, they may have gone on without each other.
            for (jobs, lane) in record.jobs_by_lane.iter_mut().zip(record.lanes.iter()) {
                let belongs = |job: &JobRecord| {
                    job.snapshot == record.snapshot
                        && job.split.as_ref().is_none_or(|it| it.used == lane.used)
                };
                jobs.retain(|&id| {
                    self.tables.jobs.job(id).is_ok_and(belongs) && unplaced.remove(&(lane.share, id))
                });
            }
            let can_resume = record.open_lanes().next().is_some()
                && record.lanes.iter().all(|job| rehearse(job, self.algorithms).is_ok());
            if !can_resume {
                record.deletions().into_iter().for_each(|change| self.cx.write(change));
                for (jobs, lane) in record.jobs_by_lane.iter().zip(record.lanes.iter()) {
                    unplaced.extend(jobs.iter().map(|&id| (lane.share, id)));
                }
                continue;
            }
            let id = record.id;
            self.replication.add(checkpoint, record.snapshot, &[]);
            self.passes.insert(record);
            for (job, share) in self.passes[id].pieces() {
                self.tables.jobs.note_checkpoint(job, share, checkpoint.number);
            }
        }
        for id in BTreeSet::from_iter(unplaced.into_iter().map(|(_, id)| id)) {
            let job = self.parsed.job(&self.tables.jobs[id]);
            self.enqueue(id, job.and_then(|job| rehearse(&job, self.algorithms).map(|()| job)));
        }
        let orphans = self
            .tables
            .jobs
            .open()
            .filter(|job| !job.awaits_load && self.tables.snapshots[job.snapshot].removed);
        for id in orphans.map(|job| job.id).collect::<Vec<_>>() {
            self.withdraw(id, End::Failed("its snapshot was removed while its record was set aside".into()));
        }
    }
}

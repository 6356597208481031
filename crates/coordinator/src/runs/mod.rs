//! Runs: what the nodes are doing now, which layouts they keep, and how much of their memory that takes.
//!
//! Loads, layouts, passes, sums and exports share one life cycle. An [`Attempt`] is [started](Runs::start) on a [`Group`] under a
//! run number that is never used again. It [hears](Runs::hear) its members' reports until it is complete and
//! [finished](Runs::finish), or until it is [stopped](Runs::stop). A stopped attempt is forgotten, so its late
//! reports commit nothing. An attempt at a load or a layout leaves a [`Layout`] behind, which passes then run on.
//!
//! A pass depends on its members alone. If a node that it only stores on leaves the ring, it is
//! [rerouted](Runs::reroute) and goes on. A layout that loses a member is dropped, but its [`seats`] are remembered.

mod attempt;
mod group;
mod layout;
pub mod memory;
pub mod misfits;
mod seats;
mod setbacks;
mod stored;
mod synced;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use phantom_layout::Census;
use phantom_protocol::{Answers, Event, Fault, LaneSet, Order, Peers, Route, RouteVersion, RunId};
use phantom_storage::Kind;

pub use self::attempt::{Attempt, LayoutProgress, LoadProgress, Milestone, PassProgress, Progress, Work};
pub use self::group::{Group, NodeSet};
pub use self::layout::Layout;
use self::memory::Ledger;
pub use self::seats::Seating;
use self::setbacks::Setbacks;
pub use self::synced::Durable;
use self::synced::SyncedCopies;
use crate::context::Context;
use crate::ids::{LayoutId, NodeId};
use crate::membership::{DISK_REST, Membership, Roster};
use crate::placement::ByShard;

/// After so many faults that may pass, with no progress between them, work is given up.
const FAULT_LIMIT: u32 = 8;

/// What a stopped attempt had asked of its nodes may still hold their memory for so long.
const LINGERING: Duration = Duration::from_secs(30);

/// Passes are charged for their groups' time no more often than this.
const SERVICE_INTERVAL: Duration = Duration::from_millis(5);

/// All that is needed to start an attempt, except its orders.
pub struct Launch {
    pub work: Work,
    pub group: Arc<Group>,
    /// The holders of each object that it reads.
    pub inputs: Vec<ByShard>,
    pub replicas: Arc<ByShard>,
    /// On each member.
    pub memory: u64,
    pub progress: Progress,
}

#[derive(Default)]
pub struct Runs {
    attempts: BTreeMap<RunId, Attempt>,
    layouts: BTreeMap<LayoutId, Layout>,
    seatings: BTreeMap<LayoutId, Seating>,
    latest_mending: Option<RunId>,
    /// By spare, the layout and the rank that it prepares to take, and since when.
    preparations: BTreeMap<NodeId, ((LayoutId, usize), Duration)>,
    ledger: Ledger,
    pub floors: misfits::Floors,
    /// The faults that each piece of work has met since it last made progress, and when the last was counted.
    faults: BTreeMap<Work, (u32, Duration)>,
    setbacks: BTreeMap<Work, Setbacks>,
    /// Where and when the latest attempt at each piece of work was stopped, while its memory may not be free.
    stops: BTreeMap<Work, (Arc<Group>, Duration)>,
    /// By snapshot, what forming groups has sent and no report has counted yet.
    forming_bytes: BTreeMap<RunId, u64>,
    /// By snapshot, the members and the summed census of its latest layout on several nodes, even if that is gone.
    cuts: BTreeMap<RunId, (usize, Census)>,
    /// Until when the time that has passed is counted in what passes have been served.
    served_until: Duration,
}

/// Questions.
impl Runs {
    /// The oldest first.
    pub fn attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.attempts.values()
    }

    pub fn get(&self, run: RunId) -> Option<&Attempt> {
        self.attempts.get(&run)
    }

    pub fn attempt_at(&self, work: &Work) -> Option<&Attempt> {
        self.attempts().find(|attempt| attempt.work == *work)
    }

    pub fn layouts(&self) -> impl Iterator<Item = &Layout> {
        self.layouts.values()
    }

    /// Those that may be given work.
    pub fn layouts_of(&self, snapshot: RunId) -> impl Iterator<Item = &Layout> {
        self.layouts().filter(move |layout| layout.snapshot == snapshot && !layout.is_set_aside)
    }

    /// The attempts at layouts of a snapshot.
    pub fn builds_of(&self, snapshot: RunId) -> impl Iterator<Item = &Attempt> {
        self.attempts().filter(move |attempt| attempt.work == Work::Layout(snapshot))
    }

    /// The passes whose members wait for new routes.
    pub fn awaiting_routes(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts().filter(|attempt| attempt.awaits_routes)
    }

    pub fn layout(&self, id: LayoutId) -> &Layout {
        &self.layouts[&id]
    }

    pub fn is_in_use(&self, layout: LayoutId) -> bool {
        self.attempts().any(|attempt| attempt.layout() == Some(layout))
    }

    /// What each node has been promised.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }
}

/// The life cycle.
impl Runs {
    /// Sends each member the order that `order` makes of the run, the member's place in the group, and its routes.
    pub fn start(
        &mut self,
        launch: Launch,
        order: impl Fn(RunId, Peers, Vec<Route>) -> Order,
        members: &mut Membership,
        cx: &mut Context,
    ) -> RunId {
        let Launch { work, group, inputs, replicas, memory, progress } = launch;
        let run = cx.fresh_run();
        for (rank, &node) in group.nodes().iter().enumerate() {
            let routes = group.routes(rank, &inputs, &replicas, members);
            members.roster().send(node, order(run, group.peers(rank), routes), cx);
        }
        let mut has_run_alone = true;
        for other in self.attempts.values_mut().filter(|other| other.group.overlaps(group.nodes())) {
            other.has_run_alone = false;
            has_run_alone = false;
        }
        self.stops.retain(|_, (_, at)| cx.now() < *at + LINGERING);
        let follows =
            self.stops.iter().filter(|&(other, (its, _))| *other != work && its.overlaps(group.nodes()));
        let follows = follows.map(|(other, _)| other.clone()).collect();
        let mut attempt = Attempt {
            run,
            work,
            routes: RouteVersion::default(),
            awaits_routes: false,
            owes_checkpoint: false,
            is_spoilt: false,
            unfinished: group.nodes().iter().copied().collect(),
            group,
            replicas,
            synced: SyncedCopies::default(),
            memory,
            started_at: cx.now(),
            progress,
            has_run_alone,
            follows,
        };
        self.review_seatings(&attempt);
        engage(&mut attempt, members);
        self.ledger.promise(&attempt.group, memory);
        if let Some(layout) = attempt.layout() {
            self.layouts.get_mut(&layout).expect("the layout is built").used_at = cx.now();
        }
        self.attempts.insert(run, attempt);
        run
    }

    /// Divides the time that has passed on each layout among the passes that are computing on it.
    pub fn advance(&mut self, now: Duration) {
        if now < self.served_until + SERVICE_INTERVAL {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.served_until, now)).as_secs_f64();
        let mut by_layout = BTreeMap::<LayoutId, Vec<&mut f64>>::new();
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.is_computing()) {
            if let Progress::Pass(pass) = &mut attempt.progress {
                by_layout.entry(pass.layout).or_default().push(&mut pass.served);
            }
        }
        for passes in by_layout.into_values() {
            let share = seconds / passes.len() as f64;
            passes.into_iter().for_each(|served| *served += share);
        }
    }

    /// Takes in a member's report.
    pub fn hear(
        &mut self,
        run: RunId,
        node: NodeId,
        event: Event,
        now: Duration,
    ) -> Option<(Work, Milestone)> {
        let attempt = self.attempts.get_mut(&run)?;
        let milestone = attempt.hear(node, event, now)?;
        Some((attempt.work.clone(), milestone))
    }

    /// Notes that a node has found damage in what an attempt at a load has stored.
    pub fn note_spoilt(&mut self, run: RunId) {
        self.attempts.get_mut(&run).expect("the attempt is running").is_spoilt = true;
    }

    /// Takes back what an attempt was promised beyond so many `bytes`.
    pub fn lower_promise(&mut self, run: RunId, bytes: u64, cx: &mut Context) {
        let attempt = self.attempts.get_mut(&run).expect("the attempt is running");
        let freed = attempt.memory.saturating_sub(bytes);
        attempt.memory -= freed;
        self.ledger.release(&attempt.group, freed);
        cx.wake_scheduler();
    }

    /// Takes out an attempt that is complete, and keeps the layout that it built.
    pub fn finish(&mut self, run: RunId, roster: &Roster, cx: &mut Context) -> Attempt {
        let attempt = self.remove(run, cx);
        // A pass has had the nodes to itself from start to end, so what was stopped before it is gone.
        if attempt.has_run_alone && attempt.pass().is_some() {
            self.stops.retain(|_, (group, _)| {
                !group.nodes().iter().all(|node| attempt.group.nodes().contains(node))
            });
        }
        let built = attempt.built_layout(cx.now());
        match (&attempt.work, &attempt.progress) {
            (Work::Pass(_) | Work::Load(_), _) if built.is_none() => {
                // The members have been ready to store a pass's outputs again until now, and some may have their part of a layout.
                attempt.group.nodes().iter().for_each(|&node| roster.send(node, Order::Stop(run), cx));
            }
            (&Work::Layout(snapshot), Progress::Layout(layout)) => {
                *self.forming_bytes.entry(snapshot).or_default() += layout.fetched_bytes;
            }
            _ => {}
        }
        self.forgive_faults(&attempt.work);
        if let Some(layout) = built {
            if let members @ 2.. = layout.group.nodes().len() {
                self.cuts.insert(layout.snapshot, (members, layout.censuses.total));
            }
            self.ledger.promise(&layout.group, layout.memory());
            self.layouts.insert(layout.id, layout);
        }
        attempt
    }

    /// Stops one attempt, and no other.
    pub fn stop(&mut self, run: RunId, roster: &Roster, cx: &mut Context) {
        let attempt = self.remove(run, cx);
        self.stops.insert(attempt.work.clone(), (attempt.group.clone(), cx.now()));
        attempt.group.nodes().iter().for_each(|&node| roster.send(node, Order::Stop(run), cx));
        // Part of a snapshot is of no use but for its ids, and too large to wait for the next sweep of garbage.
        if matches!(attempt.work, Work::Load(_)) && attempt.stored_snapshot().is_none() {
            let mut useless = Vec::from(run.all_series());
            useless.retain(|&object| object != run.ids() || attempt.numbered().is_none());
            for node in attempt.nodes() {
                roster.send(node, Order::Delete(useless.clone()), cx);
            }
        }
    }

    /// Notes that some work's stopped attempt holds no memory that its nodes do not wait for.
    pub fn forget_stop(&mut self, work: &Work) {
        self.stops.remove(work);
    }

    /// Stops the attempts for which `is_doomed` holds.
    pub fn stop_where(&mut self, is_doomed: impl Fn(&Attempt) -> bool, roster: &Roster, cx: &mut Context) {
        let doomed = self.attempts.values().filter(|attempt| is_doomed(attempt));
        for run in doomed.map(|attempt| attempt.run).collect::<Vec<_>>() {
            self.stop(run, roster, cx);
        }
    }

    /// Stops the attempts at work that has ended, and forgets its faults.
    pub fn abandon(&mut self, work: &Work, roster: &Roster, cx: &mut Context) {
        self.stop_where(|attempt| attempt.work == *work, roster, cx);
        self.forgive_faults(work);
    }

    /// Counts an attempt's fault against its work, and says whether to give the work up.
    pub fn count_fault(&mut self, run: RunId, fault: &Fault, now: Duration) -> bool {
        let attempt = &self.attempts[&run];
        match fault {
            Fault::Network(_, reason) => self.count_network_fault(run, reason, now),
            Fault::RefusedCheckpoint(_) => false,
            Fault::Input(_) | Fault::Inaccessible(..) | Fault::OverQuota(_) | Fault::NoRoom(_) => true,
            Fault::Stalled(..) => self.count_stall(attempt.work.clone()),
            Fault::OutOfMemory(_) if attempt.has_run_alone && attempt.follows.is_empty() => true,
            Fault::OutOfMemory(_) | Fault::Disk(..) | Fault::Unreadable(_) => {
                let (count, counted_at) = self.faults.entry(attempt.work.clone()).or_default();
                // Of many disks that fill at one moment, each attempt may meet another, with no rest in between.
                if matches!(fault, Fault::Disk(..)) && *count > 0 && now < *counted_at + DISK_REST {
                    return false;
                }
                *count += 1;
                *counted_at = now;
                *count >= FAULT_LIMIT
            }
        }
    }

    /// Forgets the faults of work that has made durable progress.
    pub fn forgive_faults(&mut self, work: &Work) {
        self.faults.remove(work);
        self.setbacks.remove(work);
    }

    fn remove(&mut self, run: RunId, cx: &mut Context) -> Attempt {
        let attempt = self.attempts.remove(&run).expect("the attempt is running");
        self.ledger.release(&attempt.group, attempt.memory);
        cx.wake_scheduler();
        attempt
    }
}

/// The lanes and the checkpoints of a pass.
impl Runs {
    /// Takes out the answers that every member of an attempt at a pass has stored.
    pub fn take_answers(&mut self, run: RunId) -> Answers {
        let (pass, members) = self.pass_mut(run);
        pass.report = pass.stored.cost();
        let answers = pass.stored.take_answers(members);
        let synced = &mut self.attempts.get_mut(&run).expect("the attempt is running").synced;
        synced.retain(|object| answers.iter().all(|&(lane, _)| object != run.output(lane)));
        answers
    }

    /// Takes out the latest checkpoint that may be committed, if nobody wants the `closed` lanes.
    pub fn take_checkpoint(&mut self, run: RunId, closed: LaneSet) -> Option<u64> {
        let (pass, members) = self.pass_mut(run);
        let superstep = pass.stored.take_checkpoint(closed, members)?;
        self.attempts.get_mut(&run)?.owes_checkpoint = false;
        self.forget_checkpoints_before(run, superstep + 1);
        Some(superstep)
    }

    /// Forgets the copies of an attempt's checkpoints that will never be committed.
    pub fn forget_checkpoints_before(&mut self, run: RunId, superstep: u64) {
        let synced = &mut self.attempts.get_mut(&run).expect("the attempt is running").synced;
        synced.retain(|object| object.kind != Kind::Checkpoint || object.number >= superstep);
    }

    /// Has the attempt at a pass save, if it has one.
    pub fn ask_for_checkpoint(&mut self, work: &Work, roster: &Roster, cx: &mut Context) {
        for attempt in self.attempts.values_mut().filter(|it| it.work == *work) {
            attempt.owes_checkpoint = true;
            attempt
                .group
                .nodes()
                .iter()
                .for_each(|&node| roster.send(node, Order::Checkpoint(attempt.run), cx));
        }
    }

    /// Tells the attempt at a pass that nobody wants these lanes.
    pub fn withdraw(&self, work: &Work, lanes: LaneSet, roster: &Roster, cx: &mut Context) {
        for attempt in self.attempts.values().filter(|attempt| attempt.work == *work) {
            let order = Order::Withdraw(attempt.run, lanes);
            attempt.group.nodes().iter().for_each(|&node| roster.send(node, order.clone(), cx));
        }
    }

    /// The progress of an attempt at a pass, and how many members it has.
    fn pass_mut(&mut self, run: RunId) -> (&mut PassProgress, usize) {
        let attempt = self.attempts.get_mut(&run).expect("the attempt is running");
        let Progress::Pass(pass) = &mut attempt.progress else { unreachable!("it is an attempt at a pass") };
        (pass, attempt.group.nodes().len())
    }
}

/// Rerouting.
impl Runs {
    /// Lets the passes for which `is_affected` holds commit nothing until they have been rerouted.
    pub fn invalidate_routes_where(&mut self, is_affected: impl Fn(&Attempt) -> bool, cx: &mut Context) {
        let routed = self.attempts.values_mut().filter(|attempt| !attempt.awaits_routes);
        routed.filter(|attempt| is_affected(attempt)).for_each(Attempt::invalidate_routes);
        cx.wake_scheduler();
    }

    /// Tells the members of a pass where to read and store from now on.
    pub fn reroute(
        &mut self,
        run: RunId,
        inputs: &[ByShard],
        replicas: Arc<ByShard>,
        members: &mut Membership,
        cx: &mut Context,
    ) {
        let attempt = self.attempts.get_mut(&run).expect("the attempt is running");
        for (rank, &node) in attempt.group.nodes().iter().enumerate() {
            let routes = attempt.group.routes(rank, inputs, &replicas, members);
            members.roster().send(node, Order::Reroute(run, attempt.routes, routes), cx);
            // A member gives up the checkpoint that it is storing when its routes change.
            if attempt.owes_checkpoint {
                members.roster().send(node, Order::Checkpoint(run), cx);
            }
        }
        attempt.replicas = replicas;
        attempt.awaits_routes = false;
        engage(attempt, members);
    }
}

/// Has an attempt rely on the nodes that its latest routes name.
fn engage(attempt: &mut Attempt, members: &mut Membership) {
    let nodes = attempt.nodes();
    members.engage(&nodes);
    attempt.synced = SyncedCopies::among(nodes, members.roster());
}

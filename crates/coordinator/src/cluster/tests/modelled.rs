//! A rig whose layouts and passes take the time that they [cost](super::costs) on real machines.
//!
//! A pass computes, sends and waits in turn. It finds the cores or the link taken for as much of the time as the other
//! passes on its nodes use them, and then shares them, as in the mean value analysis of a closed queueing network.
//! With a record of [stolen time](super::stolen), all of that goes at the speed of the member that has just lost most.

use std::collections::VecDeque;

use phantom_format::pass::Step;

use super::costs::{self, CORES_OF_A_PASS, Turn};
use super::stolen::Stolen;
use super::*;
use crate::effort::Demand;

/// The seconds of a barrier for each doubling of the group, and behind other passes' messages.
const BARRIER: f64 = 0.005;
const BEHIND_MESSAGES: f64 = 0.07;
/// Where stolen time is replayed: the share of its cores that a member uses while it computes, and how many times as fast as
/// its cost it builds a layout while it loses nothing.
const CORES_BETWEEN_WAITS: f64 = 0.95;
const UNSTOLEN_BUILDING: f64 = 1.4;
/// A checkpoint has so much of its pass's memory, and is sent to one other machine.
const SAVED: f64 = 0.125;

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub nodes: usize,
    pub edges: u64,
    pub memory: u64,
    /// In bytes a second.
    pub link: f64,
    pub share_of_slots: f64,
    pub cores: usize,
    /// The seconds that every barrier waits for whichever link is worst at the moment.
    pub lag: f64,
    /// Whether betweenness runs several sources for each lane at once. It did not in the runs that the costs are fitted to.
    pub has_wide_rounds: bool,
    /// Without it, a group of any size waits as the sixteen machines did to which the costs are fitted.
    pub stolen: Option<Stolen>,
}

/// How fast a group is at one moment.
struct Speed {
    /// The share of its time that the slowest member has.
    slowest: f64,
    /// The share of that member's time at work for which the average one is at work too.
    at_work: f64,
}

/// An attempt at a pass.
#[derive(Default)]
pub struct Run {
    pub algorithm: String,
    pub nodes: Vec<usize>,
    pub width: usize,
    pub lanes: usize,
    memory: u64,
    pub seconds: Range<u64>,
    turns: VecDeque<Turn>,
    /// The share of the first turn that is done.
    done: f64,
    /// The seconds of computing of the turns that have ended.
    computed: f64,
    /// The share of the first turn that was done at each of its checkpoints.
    saved: BTreeMap<u64, f64>,
    resumed_at: u64,
    answered: LaneSet,
    /// What it has yet to send or to read of a checkpoint.
    checkpoint_bytes: f64,
    is_saving: bool,
    /// The shares of its time that it has lately spent on the cores and on the link.
    on_cores: f64,
    on_link: f64,
    computing: f64,
    pub bytes: f64,
    pub core_seconds: f64,
    supersteps: f64,
    waiting: f64,
    barrier: f64,
    /// The seconds of its latest superstep.
    superstep: f64,
}

pub struct Modelled {
    pub rig: Rig,
    pub second: u64,
    /// Those that have ended too.
    pub runs: BTreeMap<RunId, Run>,
    /// At each second, the second at which the work was expected to end.
    pub forecasts: Vec<f64>,
    size: Size,
    /// The share of its part of a layout that each member has built.
    builds: BTreeMap<(RunId, usize), f64>,
    /// By spare, the rank whose part it prepares, and since which second.
    preparations: BTreeMap<usize, (usize, u64)>,
}

impl Modelled {
    /// A cluster in racks of 16 machines, which is loading the snapshot `large`.
    pub fn new(size: Size) -> Self {
        let mut rig = Rig::new(size.nodes, Some(size.memory));
        if size.nodes > 16 {
            rig.racks = Vec::from_iter((0..size.nodes).map(|node| node / 16));
            rig.hand_over();
        }
        rig.cores = vec![size.cores; size.nodes];
        rig.edges = size.edges;
        rig.share_of_slots = size.share_of_slots;
        rig.is_lifted = true;
        rig.loads_hang = true;
        rig.begin(&load_request("large", "large", 1000, None)).unwrap();
        rig.held_builds = Some(Vec::new());
        let (runs, builds, preparations) = Default::default();
        let mut night = Self { rig, second: 0, runs, forecasts: Vec::new(), size, builds, preparations };
        if let Some(stolen) = size.stolen {
            // The last minute of the load.
            let earlier = Stolen { from: stolen.from - 60 };
            (0..60).for_each(|second| night.tick(Some(earlier), second));
        }
        night
    }

    fn tick(&mut self, stolen: Option<Stolen>, second: u64) {
        let nodes = 0..self.size.nodes;
        self.rig.stolen = nodes.filter_map(|node| Some(stolen?.of(node, second))).collect();
        self.rig.tick_after(Duration::from_secs(1));
    }

    /// What a member has of its cores and its link, in a pass whose supersteps take so many seconds.
    fn speed(&self, nodes: &[usize], superstep: f64) -> Speed {
        let Some(stolen) = self.size.stolen else { return Speed { slowest: 1.0, at_work: 1.0 } };
        let speeds = Vec::from_iter(stolen.speeds(nodes, self.second, superstep.min(5.0)));
        let slowest = speeds.iter().copied().fold(1.0, f64::min);
        Speed {
            slowest,
            at_work: speeds.iter().map(|speed| slowest / speed).sum::<f64>() / nodes.len() as f64,
        }
    }

    pub fn end_load(&mut self) {
        self.rig.loads_hang = false;
        let (run, orders) = self.rig.loads.pop_last().unwrap();
        for (node, order) in orders {
            let report = self.rig.finish_load(run, &order);
            self.rig.tell(node, report);
        }
    }

    /// Works until every job is done, and returns the second of that.
    pub fn finish(&mut self) -> u64 {
        while self.rig.cluster.tables.jobs.open().next().is_some() {
            assert!(self.second < 5000, "the night has no end:\n{self}");
            self.work(1);
        }
        let jobs = self.rig.cluster.job_statuses();
        assert_eq!(jobs.into_iter().find(|job| job.state != JobState::Done).map(|job| job.error), None);
        println!("{self}");
        self.second
    }

    /// The time that was expected to be left at a second of a night that has ended, over the time that was.
    pub fn forecast_at(&self, second: u64) -> f64 {
        (self.forecasts[second as usize] - second as f64) / (self.second - second) as f64
    }

    pub fn work(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.follow_orders();
            let left = self.rig.cluster.scheduler.seconds_left(self.rig.cluster.view());
            self.forecasts.push(self.second as f64 + left.unwrap_or(0.0));
            let runs = Vec::from_iter(self.rig.passes.keys().copied());
            self.second += 1;
            runs.into_iter().for_each(|run| self.take_second(run));
            self.end_builds();
            self.rig.finish_sums();
            self.tick(self.size.stolen, self.second);
        }
    }

    fn follow_orders(&mut self) {
        let asked = std::mem::take(&mut self.rig.asked_to_save);
        for (id, orders) in &self.rig.passes {
            let order = orders.values().next().unwrap();
            let saved_bytes = SAVED * order.memory as f64;
            let done = order.resume.map(|it| self.runs[&RunId(it.run)].saved[&it.number]);
            let run = self.runs.entry(*id).or_insert_with(|| Run {
                algorithm: order.jobs[0].algorithm.clone(),
                nodes: orders.keys().copied().collect(),
                width: order.breadth,
                memory: order.memory,
                lanes: order.jobs.iter().map(|job| Demand::new(job, config().algorithms).lanes).sum(),
                seconds: self.second..self.second,
                done: done.unwrap_or(0.0),
                resumed_at: order.resume.map_or(0, |it| it.number),
                checkpoint_bytes: order.resume.map_or(0.0, |_| saved_bytes / 2.0),
                ..Run::default()
            });
            let is_open = |&lane: &usize| !order.withdrawn.contains(lane) && !run.answered.contains(lane);
            let open = Vec::from_iter((0..order.jobs.len()).filter(is_open));
            if open.len() != run.turns.iter().map(|turn| turn.answered.len()).sum::<usize>() {
                let spans_ring = self.rig.cluster.runs.get(*id).unwrap().group.spans_ring();
                run.turns = costs::turns_of(
                    order,
                    &open,
                    if spans_ring { 1.0 } else { 2.0 },
                    self.size.has_wide_rounds,
                )
                .into();
                if self.size.stolen.is_some() {
                    run.turns.iter_mut().for_each(|turn| turn.free_of_stolen_time(orders.len()));
                }
            }
            if asked.contains(id) && !std::mem::replace(&mut run.is_saving, true) {
                run.checkpoint_bytes += saved_bytes;
            }
        }
    }

    fn take_second(&mut self, id: RunId) {
        let Some(orders) = self.rig.passes.get(&id) else { return };
        let nodes = Vec::from_iter(orders.keys().copied());
        let Speed { slowest, at_work } = self.speed(&nodes, self.runs[&id].superstep);
        let Self { rig, runs, size, second, .. } = self;
        let orders = &rig.passes[&id];
        if nodes.iter().any(|node| rig.silent.contains(node)) {
            return;
        }
        let others = rig.passes.iter().filter(|&(&other, on)| other != id && on.contains_key(&nodes[0]));
        let others = others.filter_map(|(other, _)| runs.get(other));
        let on_cores: f64 = others.clone().map(|other| other.on_cores).sum();
        let on_link: f64 = others.map(|other| other.on_link).sum();
        let bytes_a_second = slowest * size.link / (1.0 + on_link);
        let run = runs.get_mut(&id).unwrap();
        let mut events = Vec::new();
        if run.seconds.is_empty() {
            let kept = orders[&nodes[0]].jobs.iter().map(|job| (1e6 * costs::kept_by(job)) as u64);
            events.push((nodes[0], Event::Selected(kept.collect(), 1_000_000)));
        }
        run.seconds.end = *second;
        if run.checkpoint_bytes > 0.0 {
            (run.on_cores, run.on_link) = (0.0, 1.0);
            run.checkpoint_bytes = (run.checkpoint_bytes - bytes_a_second).max(0.0);
        } else if let Some(turn) = run.turns.front() {
            let cores = nodes.iter().map(|&node| rig.cores_of(node)).min().unwrap() as f64;
            let share_of_cores = size.stolen.map_or(CORES_OF_A_PASS / 8.0, |_| CORES_BETWEEN_WAITS);
            let alone = turn.computing * CORES_OF_A_PASS / (share_of_cores * cores * slowest);
            let computing = alone * (1.0 + share_of_cores * on_cores);
            let sending = (turn.bytes + turn.output_bytes) / bytes_a_second;
            let barrier =
                size.lag + BARRIER * (nodes.len() as f64).log2() + BEHIND_MESSAGES * on_link.min(1.0);
            let whole = computing * (1.0 + turn.imbalance) + sending + turn.supersteps * barrier;
            (run.on_cores, run.on_link) = (computing / whole, sending / whole);
            run.done += 1.0 / whole;
            run.superstep = whole / turn.supersteps;
            run.computing += at_work * computing / whole;
            run.bytes += turn.bytes / whole;
            run.core_seconds += nodes.len() as f64 * turn.computing * CORES_OF_A_PASS / whole;
            run.supersteps += turn.supersteps / whole;
            run.waiting += 1.0 - at_work * (run.on_cores + run.on_link);
            run.barrier = barrier;
            events.push((nodes[0], Event::Reached(run.reached())));
            events.extend(run.share_done().map(|share| (nodes[0], Event::Advanced(share))));
        }
        let busy = size.stolen.map_or(0.35, |_| CORES_BETWEEN_WAITS) * (on_cores + run.on_cores);
        events.extend((0..10).map(|_| (nodes[0], Event::Busy(at_work * busy.min(1.0)))));
        events.extend(run.store(rig, id));
        rig.tell_all(id, events);
    }

    fn end_builds(&mut self) {
        let Self { rig, builds, preparations, size, second, .. } = self;
        preparations.extend(rig.prepared.drain(..).map(|(spare, rank)| (spare, (rank, *second))));
        let is_ready = |(node, report): &mut (usize, Report)| {
            let Report::Run(run, Event::Built(census, _)) = report else { unreachable!() };
            let is_mending = rig.cluster.runs.get(*run).is_some_and(|it| it.is_mending());
            let fetches = is_mending || rig.cluster.runs.get(*run).is_some_and(|it| !it.group.spans_ring());
            let speed = size.stolen.map_or(1.0, |it| (1.0 - it.of(*node, *second)) * UNSTOLEN_BUILDING);
            let seconds = costs::seconds_to_build(*census, size.link, size.cores, fetches) / speed;
            let built = builds.entry((*run, *node)).and_modify(|built| *built += 1.0 / seconds);
            let prepared =
                preparations.remove(node).filter(|it| is_mending && it.0 == rig.seats[node].0.rank);
            *built.or_insert(prepared.map_or(0.0, |(_, since)| (*second - since) as f64 / seconds)) >= 1.0
        };
        for (node, report) in Vec::from_iter(rig.held_builds.as_mut().unwrap().extract_if(.., is_ready)) {
            rig.tell(node, report);
        }
    }
}

impl Run {
    fn reached(&self) -> u64 {
        self.resumed_at + 1 + self.supersteps as u64
    }

    /// What its program says of its progress. Betweenness can tell only between two rounds.
    fn share_done(&self) -> Option<f64> {
        let is_told = self.algorithm == "cycles" || (self.algorithm == "betweenness" && self.done >= 1.0);
        let all = self.computed + self.turns.iter().map(|turn| turn.computing).sum::<f64>();
        is_told.then(|| (self.computed + self.done * self.turns[0].computing) / all)
    }

    /// Stores the checkpoint or the answers that are ready, and says what the members report of that.
    fn store(&mut self, rig: &mut Rig, id: RunId) -> Vec<(usize, Event)> {
        let mut events = Vec::new();
        if self.checkpoint_bytes == 0.0 && std::mem::take(&mut self.is_saving) {
            let number = self.reached();
            self.saved.insert(number, self.done);
            for (node, order) in rig.passes[&id].clone() {
                rig.store(id.checkpoint(number), 1, &order.routes);
                events.push((node, Event::Saved((SAVED * order.memory as f64) as u64)));
                events.push((node, Event::Checkpointed(number, self.answered, rig.version(id))));
            }
        }
        if self.done >= 1.0 {
            self.done = self.done.fract();
            let Turn { answered: lanes, computing, .. } = self.turns.pop_front().unwrap();
            self.computed += computing;
            lanes.iter().for_each(|&lane| self.answered.insert(lane));
            let event = if self.turns.is_empty() { Event::Finished } else { Event::Answered };
            for (node, order) in rig.passes[&id].clone().into_iter().filter(|_| !lanes.is_empty()) {
                let answers = rig.store_answers(id, &order, lanes.iter().copied());
                events.push((node, event(answers, self.report(), rig.version(id))));
            }
        }
        events
    }

    fn report(&self) -> PassReport {
        let supersteps = self.supersteps as u64;
        let [compute_micros, barrier_micros, quickest] =
            [self.computing, self.waiting, self.barrier].map(|seconds| (seconds * 1e6) as u64);
        let quickest = Step { supersteps: 1, nodes: 1, barrier_micros: quickest, ..Step::default() };
        let step = Step { supersteps, nodes: 1, compute_micros, barrier_micros, ..Step::default() };
        PassReport {
            supersteps,
            bytes_sent: self.bytes as u64,
            timeline: vec![step, quickest],
            ..PassReport::default()
        }
    }
}

impl Rig {
    /// The leader acts on these at its next tick, unless it is eager.
    fn tell_all(&mut self, run: RunId, events: Vec<(usize, Event)>) {
        for (node, event) in events {
            match self.is_eager {
                true => self.tell(node, Report::Run(run, event)),
                false => self.cluster.hear(self.sessions[node], Report::Run(run, event)),
            }
        }
    }
}

impl std::fmt::Display for Modelled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.runs.values().try_for_each(|Run { algorithm, nodes, width, lanes, seconds, memory, .. }| {
            writeln!(
                f,
                "{seconds:4?} {algorithm}: {lanes} lanes at width {width} in {:.1} GB, on {} from {}",
                *memory as f64 / 1e9,
                nodes.len(),
                nodes[0]
            )
        })
    }
}

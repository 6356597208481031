//! A rig whose layouts and passes take the time that they [cost](super::costs) on real machines.
//!
//! A pass computes, sends and waits in turn. It finds the cores or the link taken for as much of the time as the other
//! passes on its nodes use them, and then shares them, as in the mean value analysis of a closed queueing network.

use std::collections::VecDeque;

use phantom_format::pass::Step;

use super::costs::{self, PassTurn};
use super::*;
use crate::effort::Demand;

/// The seconds of a barrier for each doubling of the group, and behind other passes' messages.
const BARRIER: f64 = 0.005;
const BEHIND_MESSAGES: f64 = 0.07;
/// The share of the cores that one pass uses while it computes.
const CORES_OF_A_PASS: f64 = 0.6;
/// A checkpoint has so much of its pass's memory, and is sent to one other machine.
const SAVED: f64 = 0.125;
/// A checkpoint's number says how much of a turn was done, in so many parts.
const PARTS: u64 = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub nodes: usize,
    pub edges: u64,
    pub memory: u64,
    /// In bytes a second.
    pub link: f64,
    pub share_of_slots: f64,
}

/// An attempt at a pass.
#[derive(Default)]
pub struct Run {
    pub algorithm: String,
    pub nodes: Vec<usize>,
    pub width: usize,
    pub lanes: usize,
    pub seconds: Range<u64>,
    turns: VecDeque<PassTurn>,
    /// The share of the first turn that is done.
    done: f64,
    answered: LaneSet,
    /// What it has yet to send or to read of a checkpoint.
    checkpoint_bytes: f64,
    is_saving: bool,
    /// The shares of its time that it has lately spent on the cores and on the link.
    on_cores: f64,
    on_link: f64,
    computing: f64,
    pub bytes: f64,
    supersteps: f64,
    waiting: f64,
    barrier: f64,
}

pub struct Modelled {
    pub rig: Rig,
    pub second: u64,
    /// Those that have ended too.
    pub runs: BTreeMap<RunId, Run>,
    /// At each second, the second at which the work was expected to end.
    pub forecasts: Vec<f64>,
    link: f64,
    builds: BTreeMap<RunId, u64>,
}

impl Modelled {
    /// A cluster in racks of 16 machines, which is loading the snapshot `large`.
    pub fn new(size: Size) -> Self {
        let mut rig = Rig::new(size.nodes, Some(size.memory));
        if size.nodes > 16 {
            rig.racks = Vec::from_iter((0..size.nodes).map(|node| node / 16));
            rig.hand_over();
        }
        rig.edges = size.edges;
        rig.share_of_slots = size.share_of_slots;
        rig.is_lifted = true;
        rig.loads_hang = true;
        rig.begin(&load_request("large", "large", 1000, None)).unwrap();
        rig.held_builds = Some(Vec::new());
        let link = size.link;
        Self { rig, second: 0, runs: BTreeMap::new(), forecasts: Vec::new(), link, builds: BTreeMap::new() }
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
            self.rig.tick_after(Duration::from_secs(1));
        }
    }

    fn follow_orders(&mut self) {
        let asked = std::mem::take(&mut self.rig.asked_to_save);
        for (id, orders) in &self.rig.passes {
            let order = orders.values().next().unwrap();
            let saved_bytes = SAVED * order.memory as f64;
            let run = self.runs.entry(*id).or_insert_with(|| Run {
                algorithm: order.jobs[0].algorithm.clone(),
                nodes: orders.keys().copied().collect(),
                width: order.breadth,
                lanes: order.jobs.iter().map(|job| Demand::new(job, config().algorithms).lanes).sum(),
                seconds: self.second..self.second,
                done: order.resume.map_or(0.0, |it| (it.number % PARTS) as f64 / PARTS as f64),
                checkpoint_bytes: order.resume.map_or(0.0, |_| saved_bytes / 2.0),
                ..Run::default()
            });
            let is_open = |&lane: &usize| !order.withdrawn.contains(lane) && !run.answered.contains(lane);
            let open = Vec::from_iter((0..order.jobs.len()).filter(is_open));
            if open.len() != run.turns.iter().map(|turn| turn.answered.len()).sum::<usize>() {
                let spans_ring = self.rig.cluster.runs.get(*id).unwrap().group.spans_ring();
                run.turns = costs::turns_of(order, &open, if spans_ring { 1.0 } else { 2.0 }).into();
            }
            if asked.contains(id) && !std::mem::replace(&mut run.is_saving, true) {
                run.checkpoint_bytes += saved_bytes;
            }
        }
    }

    fn take_second(&mut self, id: RunId) {
        let Self { rig, runs, link, second, .. } = self;
        let Some(orders) = rig.passes.get(&id) else { return };
        let nodes = Vec::from_iter(orders.keys().copied());
        if nodes.iter().any(|node| rig.silent.contains(node)) {
            return;
        }
        let others = rig.passes.iter().filter(|&(&other, on)| other != id && on.contains_key(&nodes[0]));
        let others = others.filter_map(|(other, _)| runs.get(other));
        let on_cores: f64 = others.clone().map(|other| other.on_cores).sum();
        let on_link: f64 = others.map(|other| other.on_link).sum();
        let bytes_a_second = *link / (1.0 + on_link);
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
            let slowness = 8.0 / nodes.iter().map(|&node| rig.cores_of(node)).min().unwrap() as f64;
            let computing = turn.computing * slowness * (1.0 + CORES_OF_A_PASS * on_cores);
            let sending = (turn.bytes + turn.output_bytes) / bytes_a_second;
            let barrier = BARRIER * (nodes.len() as f64).log2() + BEHIND_MESSAGES * on_link.min(1.0);
            let whole = computing * (1.0 + turn.imbalance) + sending + turn.supersteps * barrier;
            (run.on_cores, run.on_link) = (computing / whole, sending / whole);
            run.done += 1.0 / whole;
            run.computing += computing / whole;
            run.bytes += turn.bytes / whole;
            run.supersteps += turn.supersteps / whole;
            run.waiting += 1.0 - run.on_cores - run.on_link;
            run.barrier = barrier;
            events.push((nodes[0], Event::Reached(*second * PARTS)));
        }
        events.extend((0..10).map(|_| (nodes[0], Event::Busy((0.35 * (on_cores + run.on_cores)).min(1.0)))));
        events.extend(run.store(rig, id, *second));
        rig.tell_all(id, events);
    }

    fn end_builds(&mut self) {
        let Self { rig, builds, link, second, .. } = self;
        let is_ready = |(_, report): &mut (usize, Report)| {
            let Report::Run(run, Event::Built(census, _)) = report else { unreachable!() };
            let is_a_group = rig.cluster.runs.get(*run).is_some_and(|it| !it.group.spans_ring());
            let began = *builds.entry(*run).or_insert(*second);
            (*second - began) as f64 >= costs::seconds_to_build(*census, *link, is_a_group)
        };
        for (node, report) in Vec::from_iter(rig.held_builds.as_mut().unwrap().extract_if(.., is_ready)) {
            rig.tell(node, report);
        }
    }
}

impl Run {
    /// Stores the checkpoint or the answers that are ready, and says what the members report of that.
    fn store(&mut self, rig: &mut Rig, id: RunId, second: u64) -> Vec<(usize, Event)> {
        let mut events = Vec::new();
        if self.checkpoint_bytes == 0.0 && std::mem::take(&mut self.is_saving) {
            let number = second * PARTS + (self.done * PARTS as f64) as u64;
            for (node, order) in rig.passes[&id].clone() {
                rig.store(id.checkpoint(number), 1, &order.routes);
                events.push((node, Event::Saved((SAVED * order.memory as f64) as u64)));
                events.push((node, Event::Checkpointed(number, self.answered, rig.version(id))));
            }
        }
        if self.done >= 1.0 {
            self.done = self.done.fract();
            let lanes = self.turns.pop_front().unwrap().answered;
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
    /// The leader acts on these at its next tick.
    fn tell_all(&mut self, run: RunId, events: Vec<(usize, Event)>) {
        for (node, event) in events {
            self.cluster.hear(self.sessions[node], Report::Run(run, event));
        }
    }
}

impl std::fmt::Display for Modelled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.runs.values().try_for_each(|Run { algorithm, nodes, width, lanes, seconds, .. }| {
            writeln!(
                f,
                "{seconds:4?} {algorithm}: {lanes} lanes at width {width}, on {} from {}",
                nodes.len(),
                nodes[0]
            )
        })
    }
}

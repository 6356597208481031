//! Follows the jobs' spreads through the timelines, one hop of all of them in each round.
//!
//! A vertex is offered an *interval*: the times of the rows by which a path may go on from it. Offers merge into the least interval that
//! holds them all, so the search may read more than a job needs, and never less. Going backwards, every time is complemented.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_algorithms::{Input, Spread};
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds, Sums};
use phantom_engine::Direction;
use phantom_layout::{Address, Band, Timelines};
use phantom_protocol::Fault;

use super::Plan;
use super::conditions::Tested;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// A deeper search would take as many rounds again as its program has supersteps.
const MOST_HOPS: u64 = 32;

/// So many rows are tested together, which a core's own cache holds.
const ROWS_AT_ONCE: usize = 8192;

/// A hop is judged by its beginning only once so many of its vertices have been read.
const FAIR_SAMPLE: u64 = 512;

/// The first time and the last.
type Interval = [i64; 2];
const ALWAYS: Interval = [i64::MIN, i64::MAX];

/// Beyond either of these on one node, the search is given up.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The ends of passing rows.
    pub ends: u64,
    /// The rows that a filter is tested on.
    pub tested: u64,
}

/// A passing row, as the end from which it was read sees it. It may have been read more than once.
#[derive(Clone, Copy)]
pub struct Row {
    pub near: u32,
    pub far: Address,
    pub side: u8,
    pub job: u8,
    /// The bits of its time or its weight, if the job wants one.
    pub value: u64,
}

/// By local shard, what a search has found.
pub struct Found {
    /// Their indices, ascending.
    pub vertices: Vec<Vec<u32>>,
    /// Their far ends need not be among the vertices.
    pub rows: Vec<Vec<Row>>,
}

/// One spread of one job.
struct Lane<'a> {
    job: usize,
    plan: &'a Plan,
    input: &'a Input,
    spread: Spread,
    /// In the units of its times.
    window: u64,
    /// By local shard.
    shards: Vec<Mutex<Progress>>,
}

/// How far a lane has got in one shard.
#[derive(Default)]
struct Progress {
    /// By index, all that each vertex has been offered.
    reached: BTreeMap<u32, Interval>,
    /// The offers of the last hop.
    offers: Vec<(u32, Interval)>,
    frontier: Vec<Step>,
}

/// A vertex that is to read some rows.
#[derive(Clone, Copy)]
struct Step {
    index: u32,
    times: Interval,
    /// The end of its whole interval.
    deadline: i64,
}

pub struct Search<'a> {
    reader: &'a RowReader<'a>,
    timelines: Vec<Arc<Timelines>>,
    lanes: Vec<Lane<'a>>,
    rows: Vec<Mutex<Vec<Row>>>,
    limits: Limits,
    ends: AtomicU64,
    tested: AtomicU64,
    has_given_up: AtomicBool,
    hop: HopSoFar,
}

/// How far this node has come in the present hop.
#[derive(Default)]
struct HopSoFar {
    steps: AtomicU64,
    steps_taken: AtomicU64,
    /// The passing rows of those.
    rows: AtomicU64,
}

impl<'a> Search<'a> {
    /// It gives up at once unless it has the timelines of each local shard.
    pub fn new(
        reader: &'a RowReader<'a>,
        timelines: Vec<Arc<Timelines>>,
        plans: &'a [Plan],
        inputs: &'a [Input],
        limits: Limits,
    ) -> Self {
        let shards = reader.routes.len();
        let lanes = plans.iter().zip(inputs).enumerate().flat_map(|(job, (plan, input))| {
            plan.spreads.iter().map(move |&spread| Lane::start(job, plan, input, spread, shards))
        });
        Self {
            reader,
            has_given_up: AtomicBool::new(timelines.len() != shards),
            timelines,
            lanes: lanes.collect(),
            rows: (0..shards).map(|_| Mutex::default()).collect(),
            limits,
            ends: AtomicU64::new(0),
            tested: AtomicU64::new(0),
            hop: HopSoFar::default(),
        }
    }

    /// Finds nothing, on every member, if any has given up.
    pub async fn run(self, rounds: &mut Rounds<()>) -> Result<Option<Found>, Fault> {
        for hop in 0.. {
            let has_frontier = |&(lane, shard): &(usize, usize)| {
                self.lanes[lane].reads_in(hop) && !self.lanes[lane].shards[shard].lock().frontier.is_empty()
            };
            let tasks = (0..self.lanes.len()).flat_map(|lane| (0..self.rows.len()).map(move |it| (lane, it)));
            let tasks = Vec::from_iter(tasks.filter(has_frontier));
            let steps = tasks
                .iter()
                .map(|&(lane, shard)| self.lanes[lane].shards[shard].lock().frontier.len() as u64);
            self.hop.steps.store(steps.sum(), Relaxed);
            [&self.hop.steps_taken, &self.hop.rows].into_iter().for_each(|count| count.store(0, Relaxed));
            self.has_given_up.fetch_or(hop == MOST_HOPS && !tasks.is_empty(), Relaxed);
            let state = Sums(vec![tasks.len() as u64, self.has_given_up.load(Relaxed).into()]);
            let send = |task: usize, outbox: &Outbox| self.read(tasks[task].0, tasks[task].1, hop, outbox);
            let round = rounds.exchange(tasks.len(), state, send, |_, message| self.receive(message));
            match round.await.map_err(fault_of)?.0[..] {
                [0, 0] => break,
                [_, 0] => {}
                _ => return Ok(None),
            }
            let mut offered = Vec::new();
            let places = self.lanes.iter().flat_map(|lane| (0..self.rows.len()).map(move |it| (lane, it)));
            for (lane, shard) in Vec::from_iter(places) {
                let mut offers = std::mem::take(&mut lane.shards[shard].lock().offers);
                if offers.is_empty() {
                    continue;
                }
                offers.sort_by_key(|&(index, _)| index);
                let indices = Vec::from_iter(offers.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0));
                match lane.plan.conditions.test(self.reader, shard, &indices).await? {
                    Some(tested) => offered.push((lane, shard, offers, tested)),
                    None => self.has_given_up.store(true, Relaxed),
                }
            }
            let workers = &self.reader.node.workers;
            workers.map(offered, |(lane, shard, offers, tested)| lane.take_offers(shard, &offers, &tested));
        }
        let vertices = (0..self.rows.len()).map(|shard| {
            let mut indices = Vec::new();
            self.lanes.iter().for_each(|lane| indices.extend(lane.shards[shard].lock().reached.keys()));
            indices.sort();
            indices.dedup();
            indices
        });
        Ok(Some(Found {
            vertices: vertices.collect(),
            rows: self.rows.into_iter().map(Mutex::into_inner).collect(),
        }))
    }

    /// Counts some work against a limit, and says whether the search goes on.
    fn spend(&self, spent: &AtomicU64, more: usize, limit: u64) -> bool {
        if spent.fetch_add(more as u64, Relaxed) + more as u64 > limit {
            self.has_given_up.store(true, Relaxed);
        }
        !self.has_given_up.load(Relaxed)
    }

    /// Counts some steps that have found so many rows. It gives up if at this rate the hop will cost twice the limit, since each row counts at both ends.
    fn keep_pace(&self, steps: usize, rows: usize) -> bool {
        let taken = self.hop.steps_taken.fetch_add(steps as u64, Relaxed) + steps as u64;
        let rows = self.hop.rows.fetch_add(rows as u64, Relaxed) + rows as u64;
        let expected = rows.saturating_mul(self.hop.steps.load(Relaxed)) / taken.max(1);
        if taken >= FAIR_SAMPLE && rows > self.limits.ends / 32 && expected > self.limits.ends {
            self.has_given_up.store(true, Relaxed);
        }
        !self.has_given_up.load(Relaxed)
    }

    /// Reads the rows of a lane's frontier in one shard, and makes offers to their far ends.
    fn read(&self, number: usize, shard: usize, hop: u64, outbox: &Outbox) -> Result<(), Error> {
        let lane = &self.lanes[number];
        let Some(timelines) = self.timelines.get(shard) else { return Ok(()) };
        let mut frontier = std::mem::take(&mut lane.shards[shard].lock().frontier);
        frontier.sort_by_key(|step| timelines.band_of(step.index));
        let mut passing = Passing::default();
        let mut batch = Batch::default();
        for steps in frontier.chunk_by(|a, b| timelines.band_of(a.index) == timelines.band_of(b.index)) {
            let band = &timelines.bands()[timelines.band_of(steps[0].index)];
            let earlier_rows = passing.rows.len();
            let lists = steps.iter().flat_map(|step| lane.sides().map(move |side| (step, side)));
            let lists = lists
                .map(|(step, side)| (step, side, timelines.rows(step.index, side, &lane.times_of(step))));
            let lists = Vec::from_iter(lists);
            if !self.spend(&self.tested, lists.iter().map(|(.., rows)| rows.len()).sum(), self.limits.tested)
            {
                return Ok(());
            }
            for (step, side, rows) in lists {
                for first in rows.clone().step_by(ROWS_AT_ONCE) {
                    batch.positions.extend(first..rows.end.min(first.saturating_add(ROWS_AT_ONCE as u32)));
                    batch.lists.push((batch.positions.len(), *step, side as u8));
                    if batch.positions.len() >= ROWS_AT_ONCE
                        && !self.test(lane, timelines, band, &mut batch, &mut passing)
                    {
                        return Ok(());
                    }
                }
            }
            if !self.test(lane, timelines, band, &mut batch, &mut passing)
                || !self.keep_pace(steps.len(), passing.rows.len() - earlier_rows)
            {
                return Ok(());
            }
        }
        let Passing { rows, mut offers } = passing;
        self.rows[shard].lock().extend(rows);
        offers.sort_unstable_by_key(|&(Address(far), _)| far.rotate_left(32));
        for offers in offers.chunk_by(|a, b| a.0.0 as u32 == b.0.0 as u32) {
            let far_shard = offers[0].0.0 as u32;
            let merge = |same: &[(Address, Interval)]| {
                ((same[0].0.0 >> 32) as u32, same.iter().fold(same[0].1, |all, &(_, one)| hull(all, one)))
            };
            // The hop that closes a spread reaches nobody, but its rows count at their far ends too.
            let merged = offers.chunk_by(|a, b| a.0 == b.0).map(merge).take_while(|_| hop < lane.spread.hops);
            let merged = Vec::from_iter(merged);
            let frame = Frame::new((number, far_shard, offers.len()))
                .numbers(merged.iter().map(|&(index, _)| index))
                .numbers(merged.iter().map(|&(_, [first, _])| first))
                .numbers(merged.iter().map(|&(_, [_, last])| last));
            outbox.send(self.reader.graph.peers.ranks[far_shard as usize] as usize, &frame)?;
        }
        Ok(())
    }

    /// Empties a batch, keeps those of its rows that pass and are in time, and says whether the search goes on.
    fn test(
        &self,
        lane: &Lane,
        timelines: &Timelines,
        band: &Band,
        batch: &mut Batch,
        passing: &mut Passing,
    ) -> bool {
        if batch.positions.is_empty() {
            return true;
        }
        let Some(answers) = lane.plan.sieve.test(band, &batch.positions) else {
            self.has_given_up.store(true, Relaxed);
            return false;
        };
        let before = passing.rows.len();
        let mut list = 0;
        for row in answers.passing.iter() {
            while batch.lists[list].0 <= row {
                list += 1;
            }
            let (_, step, side) = batch.lists[list];
            let value = answers.values.get(row).copied().unwrap_or(0);
            let Some(offer) = lane.offer(step, value as i64) else { continue };
            let far = band.far_end(batch.positions[row]);
            if far == timelines.address(step.index) {
                continue;
            }
            passing.rows.push(Row { near: step.index, far, side, job: lane.job as u8, value });
            passing.offers.push((far, offer));
        }
        batch.positions.clear();
        batch.lists.clear();
        self.spend(&self.ends, passing.rows.len() - before, self.limits.ends)
    }

    fn receive(&self, message: &mut FrameReader) -> Result<(), Error> {
        let (lane, shard, rows): (usize, u32, usize) = message.value()?;
        let [indices, firsts, lasts] = [message.numbers()?, message.numbers()?, message.numbers()?];
        let progress =
            self.reader.local_shard(shard).and_then(|shard| self.lanes.get(lane)?.shards.get(shard));
        let progress = progress.ok_or_else(Error::malformed)?;
        if self.spend(&self.ends, rows, self.limits.ends) {
            let intervals = firsts.into_iter().zip(lasts).map(|(first, last)| [first, last]);
            progress.lock().offers.extend(indices.into_iter().map(|index| index as u32).zip(intervals));
        }
        Ok(())
    }
}

/// Rows of one band that wait to be tested.
#[derive(Default)]
struct Batch {
    positions: Vec<u32>,
    /// Where the positions of each step and side end.
    lists: Vec<(usize, Step, u8)>,
}

/// Some rows, and what each offers its far end.
#[derive(Default)]
struct Passing {
    rows: Vec<Row>,
    offers: Vec<(Address, Interval)>,
}

fn hull(one: Interval, other: Interval) -> Interval {
    [one[0].min(other[0]), one[1].max(other[1])]
}

impl<'a> Lane<'a> {
    fn start(job: usize, plan: &'a Plan, input: &'a Input, spread: Spread, shards: usize) -> Self {
        let mut starts = vec![Vec::new(); shards];
        input.sources.iter().flatten().for_each(|&(shard, index)| starts[shard].push(index));
        starts
            .iter_mut()
            .zip(plan.start_sets(input))
            .for_each(|(all, set)| all.extend(set.iter().map(|it| it as u32)));
        let start = |indices: Vec<u32>| {
            let reached = BTreeMap::from_iter(indices.into_iter().map(|index| (index, ALWAYS)));
            let frontier =
                reached.keys().map(|&index| Step { index, times: ALWAYS, deadline: i64::MAX }).collect();
            Mutex::new(Progress { reached, offers: Vec::new(), frontier })
        };
        let window = spread.window.map_or(u64::MAX, |it| Spread::span_of(it, plan.sieve.query.kind()));
        Self { job, plan, input, spread, window, shards: starts.into_iter().map(start).collect() }
    }

    fn reads_in(&self, hop: u64) -> bool {
        hop < self.spread.hops.saturating_add(self.spread.closes.into())
    }

    fn sides(&self) -> std::ops::Range<usize> {
        match self.spread.direction {
            Direction::Out => 0..1,
            Direction::In => 1..2,
            Direction::Both => 0..2,
        }
    }

    /// The times in its timeline outside which a step has no row to read.
    fn times_of(&self, &Step { times: [first, last], .. }: &Step) -> std::ops::RangeInclusive<i64> {
        let sieve = &self.plan.sieve;
        let [first, last] = match self.spread.direction {
            _ if !sieve.gives_times_of_timelines => ALWAYS,
            Direction::In => [!last, !first],
            _ => [first, last],
        };
        first.max(*sieve.times.start())..=last.min(*sieve.times.end())
    }

    /// What a step offers along a passing row with some time, unless the row is not in time.
    #[inline]
    fn offer(&self, step: Step, time: i64) -> Option<Interval> {
        if !self.spread.is_in_time_order {
            return Some(ALWAYS);
        }
        let time = if self.spread.direction == Direction::In { !time } else { time };
        let deadline = step.deadline.min(time.saturating_add_unsigned(self.window));
        (step.times[0] <= time && time <= step.times[1]).then_some([time, deadline])
    }

    /// Makes the next frontier in a shard from some sorted offers. Any conditions of its plan have been `tested` at each of their vertices.
    fn take_offers(&self, shard: usize, offers: &[(u32, Interval)], tested: &Tested) {
        let Progress { reached, frontier, .. } = &mut *self.shards[shard].lock();
        for (number, same) in offers.chunk_by(|a, b| a.0 == b.0).enumerate() {
            let index = same[0].0;
            if self.input.selection.as_ref().is_some_and(|graph| !graph[shard].get(index as usize))
                || tested.in_graph.as_ref().is_some_and(|graph| !graph.get(number))
            {
                continue;
            }
            let earlier = reached.get(&index).copied();
            let all = same.iter().fold(earlier.unwrap_or(same[0].1), |all, &(_, one)| hull(all, one));
            reached.insert(index, all);
            let mut stops = self.input.stops.iter().flat_map(|stops| [&stops.certain, &stops.doubtful]);
            let is_stop = stops.any(|set| set[shard].get(index as usize))
                || tested.stops.as_ref().is_some_and(|it| it.get(number));
            if earlier == Some(all) || is_stop {
                continue;
            }
            // The rows that it has read already have more to offer only if its deadline has moved.
            let last = earlier.filter(|it| it[1] == all[1]).map_or(all[1], |it| it[0] - 1);
            frontier.push(Step { index, times: [all[0], last], deadline: all[1] });
        }
    }
}

//! How much memory a pass needs on a layout, and filling a new pass with the jobs that can share it.

use std::sync::LazyLock;

use phantom_algorithms::{Copies, MOST_JOBS, Narrowing, Registry, has_same_graph};
use phantom_api::JobId;
use phantom_format::jobs::{Job, SourceList, parse_job};
use phantom_layout::{Census, Mirroring};
use serde_json::json;

use super::decision::{Grant, NewPass};
use super::queue::Queued;
use super::slots::{SLOTS, SLOTS_WHEN_IDLE};
use crate::effort::{Demand, MANY_SWEEPS, WIDTHS};
use crate::ids::LayoutId;
use crate::runs::{Layout, memory};
use crate::view::View;

/// The largest job that is sure to find room at once.
static SHORT_SEARCH: LazyLock<Job> = LazyLock::new(|| {
    let line = json!({"name": "short", "algorithm": "bfs", "sources": [0], "max_depth": 3});
    parse_job(&line).expect("it is a job")
});
/// The leader encodes a pass's jobs once for each member. It adds jobs only while that takes so much in all, or so little
/// for each.
const MOST_ORDERS_BYTES: usize = 16 << 20;
const SHORT_ORDER_BYTES: usize = 256 << 10;
/// A pass that leaves jobs in the queue uses at least this share of the lanes of its turns.
const FULL: f64 = 0.875;

/// What a layout leaves for passes when nothing else is on its nodes.
#[derive(Clone, Copy)]
pub struct Room {
    /// On each member.
    pub bytes: u64,
    layout: LayoutId,
    members: usize,
    /// Of the fullest member.
    census: Census,
    algorithms: Registry,
    /// The other mirroring modes are baselines, and must keep the copies that they are named for.
    may_stream: bool,
    /// No pass is given a greater width.
    widest: usize,
}

impl Room {
    pub fn beside(view: View, layout: &Layout) -> Self {
        Self::beside_another(view, layout, layout.censuses.most)
    }

    /// What a layout would leave if its fullest member had this census.
    pub fn beside_another(view: View, layout: &Layout, census: Census) -> Self {
        let budget = memory::budget(layout.group.nodes(), view.members.roster());
        Self {
            bytes: budget.saturating_sub(census.bytes),
            layout: layout.id,
            members: layout.group.nodes().len(),
            census,
            algorithms: view.algorithms,
            may_stream: view.tables.snapshots[layout.snapshot].shape.mirroring == Mirroring::Partial,
            widest: usize::MAX,
        }
    }

    /// What a pass with these lanes needs. If it cannot fit at its usual width it runs narrower, down to one task at a
    /// time. If even that does not fit, the result says what it would take.
    pub fn grant(&self, lanes: &[&Job]) -> Grant {
        let usual = self.algorithms.width(lanes[0]).min(self.widest);
        let widths = WIDTHS.into_iter().filter(|&width| width <= usual);
        // Streaming sends more bytes than running in several turns does, so it is the last resort.
        let stored = widths.clone().map(|width| self.grant_with(lanes, Copies::Stored, width));
        let mut grants = stored.chain(widths.map(|width| self.grant_at(lanes, width)));
        grants.find(|grant| grant.bytes <= self.bytes).unwrap_or_else(|| self.grant_at(lanes, 1))
    }

    /// What it needs at one width. If it cannot fit otherwise, its mirrors hold no values.
    pub fn grant_at(&self, lanes: &[&Job], width: usize) -> Grant {
        let stored = self.grant_with(lanes, Copies::Stored, width);
        if stored.bytes > self.bytes && self.may_stream {
            self.grant_with(lanes, Copies::Streamed, width)
        } else {
            stored
        }
    }

    /// As [`grant_at`](Self::grant_at), for a pass that resumes and holds less, if its algorithm allows that.
    pub fn grant_narrowed(&self, lanes: &[&Job], width: usize, narrowing: Narrowing) -> Grant {
        let grant_with = |copies| {
            let whole = self.grant_with(lanes, copies, width);
            let footprint = self.algorithms.narrowed_footprint(lanes, &self.census, copies, width, narrowing);
            footprint.map_or(whole, |it| Grant { bytes: it.total(), breadth: narrowing.breadth, ..whole })
        };
        let stored = grant_with(Copies::Stored);
        if stored.bytes > self.bytes && self.may_stream { grant_with(Copies::Streamed) } else { stored }
    }

    /// What other passes leave free for a short search, unless that would be much of the room.
    pub fn kept_for_an_express(&self) -> u64 {
        let bytes = self.grant(&[&SHORT_SEARCH]).bytes;
        if bytes <= self.bytes / 8 { bytes } else { 0 }
    }

    /// What a pass must leave free for a short search if any of its lanes is very long. That is all that the search needs, however
    /// much of the room it is, provided that both fit.
    pub fn kept_by_long_work(&self, grant: Grant, lanes: &[&Job]) -> u64 {
        let bytes = self.grant(&[&SHORT_SEARCH]).bytes;
        let is_long = lanes.iter().any(|job| self.algorithms.sweeps(job) > MANY_SWEEPS);
        if is_long && grant.bytes + bytes <= self.bytes { bytes } else { 0 }
    }

    /// Whether a pass of so many bytes takes more than one slot's part of the room.
    pub fn is_bulky(&self, bytes: u64) -> bool {
        bytes > self.bytes / SLOTS as u64
    }

    /// The same room, but with only so many bytes.
    pub fn reduced_to(self, bytes: u64) -> Self {
        Self { bytes, ..self }
    }

    /// The same, for passes of at most this width.
    pub fn narrowed_to(self, widest: usize) -> Self {
        Self { widest, ..self }
    }

    /// Raises a grant by the memory that would make its pass quicker, as far as half of the `free` bytes that it leaves.
    /// It is not raised beyond half the room, which later work may need, nor beyond a slot's part while other work waits.
    pub fn with_spare_memory(&self, grant: Grant, lanes: &[&Job], free: u64, others_wait: bool) -> Grant {
        let optional = self.algorithms.footprint(lanes, &self.census, grant.copies, grant.width).optional;
        let raised =
            grant.bytes + optional.min(free.saturating_sub(grant.bytes + self.kept_for_an_express()) / 2);
        let most = self.bytes / if others_wait { SLOTS_WHEN_IDLE as u64 } else { 2 };
        Grant { bytes: raised.min(most).max(grant.bytes), ..grant }
    }

    /// How many of some lanes, from the first, can share a pass that is like the first one's, and what they need.
    fn longest_start(&self, lanes: &[&Job], like: Grant) -> (usize, Grant) {
        // Each question to the algorithm reads every job, so the answer is found by bisection.
        let mut fitting = (1, like);
        let mut too_many = lanes.len() + 1;
        let mut count = lanes.len();
        while count > fitting.0 {
            let can_share = self.algorithms.can_share(&lanes[..count - 1], lanes[count - 1]);
            let grant = can_share.then(|| self.grant_with(&lanes[..count], like.copies, like.width));
            match grant.filter(|grant| grant.bytes <= self.bytes) {
                Some(grant) => fitting = (count, grant),
                None => too_many = count,
            }
            count = fitting.0.midpoint(too_many);
        }
        fitting
    }

    fn grant_with(&self, lanes: &[&Job], copies: Copies, width: usize) -> Grant {
        Grant {
            layout: self.layout,
            copies,
            width,
            breadth: width,
            is_express: false,
            bytes: self.algorithms.footprint(lanes, &self.census, copies, width).total(),
        }
    }
}

/// A pass while it fills. Identical jobs share a lane.
pub struct Lanes<'a> {
    /// The first job of each lane.
    firsts: Vec<&'a Queued>,
    jobs_by_lane: Vec<Vec<JobId>>,
    grant: Grant,
}

impl<'a> Lanes<'a> {
    /// The pass of `first` and as many of `companions`, in order, as can share it within the room and in `most` lanes.
    /// Each of them must be able to share a pass with `first`.
    pub fn fill(first: &'a Queued, companions: &[&'a Queued], room: &Room, most: usize) -> Self {
        let alone = room.grant(&[&first.job]);
        let mut pass = Self { firsts: vec![first], jobs_by_lane: vec![vec![first.id]], grant: alone };
        let mut taken = first.demand.lanes;
        // Whatever the limit, others may fill the last turn of the first job.
        let most = if taken > most {
            taken.next_multiple_of(alone.width * first.demand.sources_a_lane)
        } else {
            most
        };
        let most_order_bytes = (MOST_ORDERS_BYTES / room.members).max(SHORT_ORDER_BYTES);
        let mut order_bytes = bytes_in_an_order(&first.job);
        let mut name_bytes = bytes_of_used_names(&first.job);
        for &queued in companions {
            let is_same = |other: &&Queued| {
                other.question == queued.question && have_one_answer(&other.job, &queued.job)
            };
            let lanes = if rides_with(queued, &pass.firsts) { 0 } else { queued.demand.lanes };
            if let Some(lane) = pass.firsts.iter().position(is_same) {
                pass.jobs_by_lane[lane].push(queued.id);
            } else if taken + lanes <= most
                && pass.firsts.len() < MOST_JOBS
                && order_bytes + bytes_in_an_order(&queued.job) <= most_order_bytes
                && name_bytes + bytes_of_used_names(&queued.job) <= SHORT_ORDER_BYTES
            {
                name_bytes += bytes_of_used_names(&queued.job);
                order_bytes += bytes_in_an_order(&queued.job);
                taken += lanes;
                pass.firsts.push(queued);
                pass.jobs_by_lane.push(vec![queued.id]);
            }
        }

        let lanes = pass.jobs();
        let (mut fitting, grant) = room.longest_start(&lanes, alone);
        pass.grant = grant;
        if fitting < lanes.len() {
            // Those that fit may use only a part of the width. At a smaller one, more can take turns with them.
            let narrower = WIDTHS.into_iter().filter(|&width| width < grant.width);
            let grants = narrower.map(|width| room.grant_with(&lanes[..fitting], grant.copies, width));
            let as_good = grants.take_while(|narrower| narrower.bytes == grant.bytes);
            let mut starts = as_good.map(|narrower| room.longest_start(&lanes, narrower));
            if let Some((count, grant)) = starts.find(|&(count, _)| count > fitting) {
                pass.grant = grant;
                fitting = count;
            }
        }
        pass.firsts.truncate(fitting);
        pass.jobs_by_lane.truncate(fitting);
        pass
    }

    /// The same pass in about `most` lanes. Jobs are not divided, so it takes more turns if it would leave many lanes empty.
    pub fn cut(self, companions: &[&'a Queued], room: &Room, most: usize) -> Self {
        let whole = self.grant.width * self.firsts[0].demand.sources_a_lane;
        let turn = most.min(whole);
        let limits = (most..self.count()).step_by(turn).take(self.firsts.len());
        let mut cuts = limits.map(|most| Self::fill(self.firsts[0], companions, room, most));
        // Where a width is only memory, a turn takes as many sources as fit, and there are no lanes to leave empty.
        let least = if whole > self.grant.width { 0.5 } else { FULL };
        let is_full = |cut: &Self| cut.count() as f64 >= least * cut.count().next_multiple_of(turn) as f64;
        cuts.find(|cut| turn < whole || is_full(cut)).unwrap_or(self)
    }

    /// Those of the jobs that take lanes of their own.
    pub fn demands(&self) -> impl Iterator<Item = Demand> {
        let own = self.firsts.iter().enumerate().filter(|&(lane, it)| !rides_with(it, &self.firsts[..lane]));
        own.map(|(_, queued)| Demand { width: self.grant.width, ..queued.demand })
    }

    /// How many lanes run at once.
    pub fn breadth(&self) -> usize {
        self.count().min(self.grant.width)
    }

    /// Whether any job may have to wait for another's lane.
    pub fn may_take_turns(&self) -> bool {
        self.firsts.iter().map(|queued| queued.demand.lanes).sum::<usize>() > self.grant.width
    }

    /// How many lanes its first turn has.
    pub fn turn(&self) -> usize {
        self.count().min(self.grant.width * self.firsts[0].demand.sources_a_lane)
    }

    pub fn count(&self) -> usize {
        self.demands().map(|demand| demand.lanes).sum()
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs_by_lane.iter().map(Vec::len).sum()
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// What each lane computes.
    pub fn jobs(&self) -> Vec<&'a Job> {
        self.firsts.iter().map(|queued| &queued.job).collect()
    }

    /// The first job of each lane.
    pub fn firsts(&self) -> Vec<JobId> {
        self.firsts.iter().map(|queued| queued.id).collect()
    }

    pub fn into_pass(self) -> NewPass {
        NewPass {
            snapshot: self.firsts[0].snapshot,
            options: self.firsts[0].options,
            lanes: self.firsts.iter().map(|queued| queued.job.clone()).collect(),
            jobs_by_lane: self.jobs_by_lane,
        }
    }
}

/// Whether a job is of the family of one of these, so that it adds next to nothing to their pass. A dense pass runs the jobs that
/// have one graph in one lane, unless their iterations are open.
fn rides_with(queued: &Queued, others: &[&Queued]) -> bool {
    let is_kin = |other: &&Queued| {
        other.demand.filter == queued.demand.filter && has_same_graph(&other.job, &queued.job)
    };
    queued.demand.is_dense && others.iter().any(is_kin)
}

/// What the names of the columns that a job uses add to an order, and to its pass's record. No quota counts them.
fn bytes_of_used_names(job: &Job) -> usize {
    job.used.iter().flat_map(|used| used.columns.iter()).map(String::len).sum()
}

/// About what a job's filters and sources add to an order.
fn bytes_in_an_order(job: &Job) -> usize {
    job.filters()
        .chain(job.edge_where.as_deref())
        .map(str::len)
        .chain(job.sources.as_ref().map(SourceList::bytes))
        .sum()
}

/// Whether two jobs ask the same, whatever their names and users.
fn have_one_answer(a: &Job, b: &Job) -> bool {
    a.algorithm == b.algorithm
        && a.params == b.params
        && has_same_graph(a, b)
        && a.stop_where == b.stop_where
        && a.used == b.used
}

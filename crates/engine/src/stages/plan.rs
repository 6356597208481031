//! Choosing a pass's stages, by predicting what each would cost.
//!
//! The jobs are put in order of size, since small subgraphs gain most from leaving large ones. Dynamic programming then
//! finds the cheapest way to cut that order into stages. Costs are in *sweeps*: one is a dense superstep of one lane over
//! the whole snapshot. The constants are fitted to the runs in `journal/state-in-proportion.md`.

use std::ops::Range;
use std::sync::Arc;

use phantom_layout::Census;

use super::memory::{Candidate, StageMemory};
use super::shares::{Share, Unions};
use crate::meter::WIDTHS;
use crate::pass::Budget;

/// The part of a sweep that goes on reading the lists, whether or not the other end of an edge is kept.
const READING_LISTS: f64 = 0.45;
/// What each further lane of a row adds to a sweep.
const A_LANE: f64 = 0.09;
/// A stage's own barriers, its empty containers and its narrower store, which keep like costs from being split.
const A_STAGE: f64 = 0.5;
/// Jobs that take fewer sweeps than this many copies would are not even measured.
const WORTH_MEASURING: f64 = 2.0;
/// About what a copy holds for each of its vertices, however few edges it has.
const VERTEX_BYTES: u64 = 12;

/// Programs that run together.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Stage {
    /// Their positions in the pass, ascending.
    pub members: Vec<usize>,
    /// Whether they would be quicker on a compact copy.
    pub wants_copy: bool,
}

/// What a plan is made from. It is the same on every node.
pub(crate) struct Planner<'a> {
    pub candidates: &'a [Candidate<'a>],
    pub budget: &'a Budget,
    pub memory: &'a StageMemory<'a>,
}

impl Planner<'_> {
    /// Whether any plan but a single stage on the whole layout could be worth the barriers that it takes to find.
    pub fn may_gain(&self) -> bool {
        let sweeps = self.candidates.iter().map(|candidate| candidate.sweeps).fold(0.0, f64::max);
        sweeps >= WORTH_MEASURING * self.budget.prices.copy
            && self.candidates.iter().any(|candidate| !candidate.subgraph.is_whole)
    }

    /// The candidates from the smallest subgraph to the largest, with those that have the same one side by side.
    pub fn order(&self, unions: &Unions) -> Vec<usize> {
        let vertices = |candidate: usize| &self.candidates[candidate].subgraph.vertices;
        let first_alike =
            |this: usize| (0..=this).find(|&other| Arc::ptr_eq(vertices(other), vertices(this)));
        let ends = |candidate: usize| unions.of(candidate..candidate + 1).ends;
        let mut order: Vec<usize> = (0..self.candidates.len()).collect();
        order.sort_by(|&a, &b| ends(a).total_cmp(&ends(b)).then(first_alike(a).cmp(&first_alike(b))));
        order
    }

    /// The cheapest stages that follow an order, given the unions of the subgraphs in that order.
    pub fn divide(&self, order: &[usize], unions: &Unions) -> Vec<Stage> {
        // For each length of a prefix: its least cost, and the start of its last stage, and whether that is copied.
        let mut best = vec![(0.0, 0, false)];
        for end in 1..=order.len() {
            let choices = (0..end).map(|start| {
                let (cost, wants_copy) = self.cheapest(&order[start..end], unions.of(start..end));
                (best[start].0 + cost, start, wants_copy)
            });
            best.extend(choices.min_by(|a, b| a.0.total_cmp(&b.0)));
        }

        let mut stages = Vec::new();
        let mut last: Range<usize> = order.len()..order.len();
        while last.start > 0 {
            let (_, start, wants_copy) = best[last.start];
            last = start..last.start;
            let mut members = order[last.clone()].to_vec();
            members.sort_unstable();
            stages.push(Stage { members, wants_copy });
        }
        // The smallest go first, so that copies are made while few outputs are held.
        stages.reverse();
        stages
    }

    /// The least that a stage would cost, and whether that is on a copy.
    fn cheapest(&self, members: &[usize], union: Share) -> (f64, bool) {
        let on_whole = self.cost(members, union, false);
        let on_copy = self.cost(members, union, true);
        let is_filtered = members.iter().all(|&member| !self.candidates[member].subgraph.is_whole);
        let wants_copy = on_copy < on_whole && is_filtered && self.may_fit(members, union);
        (if wants_copy { on_copy } else { on_whole }, wants_copy)
    }

    fn cost(&self, members: &[usize], union: Share, is_copied: bool) -> f64 {
        let mut tasks = 0usize;
        let mut supersteps: f64 = 0.0;
        for Candidate { demand, sweeps, .. } in members.iter().map(|&member| &self.candidates[member]) {
            let own = demand.needs.tasks_for_sources(demand.sources).unwrap_or(1).max(1);
            tasks = tasks.saturating_add(own);
            // A job's sweeps allow for the sharing among its own tasks.
            let alone = in_gangs(own, demand.needs.lanes(), |lanes| superstep(lanes, Share::WHOLE, false));
            supersteps = supersteps.max(sweeps / alone);
        }
        let prices = self.budget.prices;
        let shared = |lanes| prices.barriers + superstep(lanes, union, is_copied);
        let copying = if is_copied { prices.copy * union.ends } else { 0.0 };
        A_STAGE + copying + supersteps * in_gangs(tasks, self.memory.width, shared)
    }

    /// Predicts whether the fullest node will have room for a stage's copy. Making it finds out for sure.
    fn may_fit(&self, members: &[usize], union: Share) -> bool {
        let whole = self.budget.census;
        let part = |count: u64, share: f64| (count as f64 * share) as u64;
        let vertex_bytes = (whole.vertices * VERTEX_BYTES).min(whole.bytes);
        let copy = Census {
            vertices: part(whole.vertices, union.vertices),
            edges: part(whole.edges, union.ends),
            counter_bytes: part(whole.counter_bytes, union.ends),
            mirrors: part(whole.mirrors, union.ends),
            phantoms: part(whole.phantoms, union.edges()),
            bytes: part(vertex_bytes, union.vertices) + part(whole.bytes - vertex_bytes, union.edges()),
            ..Census::default()
        };
        // A copy takes half as much again while it is made.
        copy.bytes * 3 / 2 <= self.memory.room && self.memory.fits(members, &copy, 0)
    }
}

/// What a dense superstep costs for some tasks on the union of their subgraphs, apart from the work for each task alone.
fn superstep(tasks: usize, union: Share, is_copied: bool) -> f64 {
    let listed = if is_copied { union.edges() } else { union.ends };
    let further_lanes = WIDTHS[WIDTHS.partition_point(|&width| width < tasks)] - 1;
    // Rows are read along edges, and also written vertex by vertex.
    let rows = (union.edges() + union.vertices) / 2.0;
    READING_LISTS * listed + (1.0 - READING_LISTS) * union.edges() + A_LANE * further_lanes as f64 * rows
}

/// Adds up the cost of each gang that some tasks take, given how many tasks are in it.
fn in_gangs(tasks: usize, width: usize, cost: impl Fn(usize) -> f64) -> f64 {
    let last = if tasks.is_multiple_of(width) { 0.0 } else { cost(tasks % width) };
    (tasks / width) as f64 * cost(width) + last
}

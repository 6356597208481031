//! The weights of a walk's edges, which may differ from lane to lane.
//!
//! Lanes with different windows on one `weight` mostly agree: an edge with one row weighs the same in each lane that has it. So an entry
//! still has one word, which holds that weight and those lanes. Only an edge on which lanes disagree has a list, with a weight for each.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use phantom_layout::{Beside, EdgeValues, Entry, Side};
use phantom_runtime::{Pages, Workers, prefetch};

use super::{Lanes, MOST_LANES};
use crate::graph::Graph;

/// How many reads at random are started before the first is used.
const AHEAD: usize = 48;

/// A walk with weights has so many lanes at most.
const LANE_BITS: usize = 8;

pub(super) struct Weights {
    /// For each lane, or one for all.
    lanes: Vec<Scaled>,
    /// By edge, if there are several of those.
    merged: Option<Pages<LaneWeight>>,
    pub numbers: Arc<Beside<u32>>,
    /// Whether any, on any node, is near either end of a float's range.
    pub are_extreme: bool,
    /// By side and terminal.
    is_phantom: [Vec<bool>; 2],
}

/// One lane's weights, and what they are multiplied by.
struct Scaled(Arc<EdgeValues>, f64);

impl Scaled {
    /// It is 0 if no row passes. Only an edge outside the job's graph can be infinite.
    #[inline(always)]
    fn of(&self, edge: u32) -> f64 {
        let weight = self.0.weight(edge);
        select_unpredictable(weight.is_finite(), weight, 0.0) * self.1
    }
}

/// An edge's weight in every lane. It is a float whose lowest bits say which lanes have it, and so change it by under 1e-13. Or else it
/// has a sign, and is the start of a list.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct LaneWeight(u64);

impl LaneWeight {
    const LANES: u64 = (1 << LANE_BITS) - 1;
    const IS_LISTED: u64 = 1 << 63;
    const ONE: Self = Self(1f64.to_bits() | Self::LANES);

    pub fn listed_at(start: usize) -> Self {
        Self(Self::IS_LISTED | start as u64)
    }

    /// Where its list starts, if it has one.
    #[inline(always)]
    pub fn list(self) -> Option<usize> {
        (self.0 >= Self::IS_LISTED).then_some(self.0 as u32 as usize)
    }

    /// The lanes in which it may be other than 0.
    #[inline(always)]
    pub fn lanes(self) -> u16 {
        if self.list().is_some() { u16::MAX } else { (self.0 & Self::LANES) as u16 }
    }

    /// Its weight in each lane, given the `lists`. It takes no branch on whether it has one.
    #[inline(always)]
    pub fn spread<const W: usize>(self, lists: &[f64]) -> [f64; W] {
        static INDICATORS: [[f64; MOST_LANES]; 1 << LANE_BITS] = indicators();
        let is_listed = self.0 >= Self::IS_LISTED;
        let table = select_unpredictable(is_listed, lists, INDICATORS.as_flattened());
        let start = select_unpredictable(
            is_listed,
            self.0 as u32 as usize,
            (self.0 & Self::LANES) as usize * MOST_LANES,
        );
        let factor = f64::from_bits(select_unpredictable(is_listed, 1f64.to_bits(), self.0));
        let list: &[f64; W] = table[start..start + W].try_into().expect("it is that long");
        std::array::from_fn(|lane| list[lane] * factor)
    }
}

/// For each set of lanes, 1 in each of those.
const fn indicators() -> [[f64; MOST_LANES]; 1 << LANE_BITS] {
    let mut table = [[0.0; _]; _];
    let mut i = 0;
    while i < LANE_BITS << LANE_BITS {
        table[i / LANE_BITS][i % LANE_BITS] = (((i / LANE_BITS) >> (i % LANE_BITS)) & 1) as f64;
        i += 1;
    }
    table
}

impl Weights {
    pub fn new(graph: &mut Graph, walk: &Lanes) -> Self {
        let inputs =
            Vec::from_iter(walk.jobs.iter().map(|&job| graph.edges_of_graph(job).expect("it has a scale")));
        let mut lanes = Vec::from_iter(
            inputs.iter().zip(&walk.scales).map(|(it, scale)| Scaled(it.values.clone(), scale.factor)),
        );
        if lanes.iter().all(|lane| Arc::ptr_eq(&lane.0, &lanes[0].0)) {
            lanes.truncate(1);
        }
        let numbers = graph.edge_numbers().expect("a job has values");
        let context = &graph.engine.context;
        let is_phantom = |side: &Side| {
            let mut flags = vec![false; side.terminal_count()];
            side.peers.iter().for_each(|slots| flags[slots.phantoms.clone()].fill(true));
            flags
        };
        Self {
            merged: (lanes.len() > 1).then(|| merge(&lanes, inputs[0].order.edges(), &context.workers)),
            lanes,
            numbers,
            are_extreme: walk.scales.iter().any(|scale| scale.is_extreme),
            is_phantom: context.layout.sides.each_ref().map(is_phantom),
        }
    }

    /// Appends those of the edges whose `numbers` are at some positions.
    #[inline]
    pub fn append_edges(&self, effects: &mut Effects, numbers: &[u32], positions: Range<usize>) {
        let later = |position: usize| *numbers.get(position + AHEAD).unwrap_or(&0);
        let Some(merged) = &self.merged else {
            let only = &self.lanes[0];
            return effects.weights.extend(positions.map(|position| {
                only.0.prefetch(later(position));
                only.of(numbers[position])
            }));
        };
        effects.lane_weights.extend(positions.clone().map(|position| {
            prefetch(merged, later(position) as usize);
            merged[numbers[position] as usize]
        }));
        self.make_lists(effects, positions.len(), |at| numbers[positions.start + at]);
    }

    /// Appends those of some terminals of a side. One that is no phantom's stands for edges that the peer lists.
    #[inline]
    pub fn append_terminals(&self, effects: &mut Effects, side: usize, terminals: &[Entry]) {
        let edge = |terminal: &Entry| self.numbers.terminals[side][terminal.number()];
        let is_phantom = |terminal: &Entry| self.is_phantom[side][terminal.number()];
        let Some(merged) = &self.merged else {
            let weight = |it| select_unpredictable(is_phantom(it), self.lanes[0].of(edge(it)), 1.0);
            return effects.weights.extend(terminals.iter().map(weight));
        };
        let weight = |it| select_unpredictable(is_phantom(it), merged[edge(it) as usize], LaneWeight::ONE);
        effects.lane_weights.extend(terminals.iter().map(weight));
        self.make_lists(effects, terminals.len(), |at| edge(&terminals[at]));
    }

    /// Gives lists to those of the last so many weights that need them, given the edge of each.
    fn make_lists(
        &self,
        Effects { lane_weights, lists, .. }: &mut Effects,
        count: usize,
        edge: impl Fn(usize) -> u32,
    ) {
        let first = lane_weights.len() - count;
        let weights = &mut lane_weights[first..];
        let listed =
            Vec::from_iter((0..count).filter(|&at| weights[at].list().is_some()).map(|at| (at, edge(at))));
        let width = self.lanes.len().next_power_of_two();
        for (number, &(at, edge)) in listed.iter().enumerate() {
            if let Some(&(_, later)) = listed.get(number + AHEAD / LANE_BITS) {
                self.lanes.iter().for_each(|lane| lane.0.prefetch(later));
            }
            weights[at] = LaneWeight::listed_at(lists.len());
            lists.extend((0..width).map(|lane| self.lanes.get(lane).map_or(0.0, |lane| lane.of(edge))));
        }
    }
}

/// The weights of so many edges in all of some lanes. One that needs a list has none yet.
fn merge(lanes: &[Scaled], edges: usize, workers: &Workers) -> Pages<LaneWeight> {
    const TASK: usize = 1 << 16;
    const AT_ONCE: usize = 1024;
    assert!(lanes.len() <= LANE_BITS, "a walk with weights is endless");
    // A terminal that is no phantom's has the number 0, even if there is no edge.
    let mut merged = Pages::<LaneWeight>::resident(edges.max(1), edges.max(1), workers);
    workers.map(merged[..edges].chunks_mut(TASK).enumerate(), |(task, merged)| {
        let mut weights = [0.0; AT_ONCE];
        for (merged, first) in merged.chunks_mut(AT_ONCE).zip((task * TASK..).step_by(AT_ONCE)) {
            for (number, Scaled(values, factor)) in lanes.iter().enumerate() {
                values.read_weights(first, &mut weights[..merged.len()]);
                for (LaneWeight(all), weight) in merged.iter_mut().zip(&weights) {
                    let weight = weight * factor;
                    let is_there = (weight > 0.0) & (weight < f64::INFINITY);
                    let own = weight.to_bits() & !LaneWeight::LANES;
                    let agrees = (*all == 0) | (*all & !LaneWeight::LANES == own);
                    let with_own =
                        select_unpredictable(agrees, *all | own | 1 << number, LaneWeight::IS_LISTED);
                    *all = select_unpredictable(is_there, with_own, *all);
                }
            }
        }
    });
    merged
}

/// For each of some entries, its lanes or its weight. The lists are all empty if every share crosses unchanged.
#[derive(Default)]
pub(super) struct Effects {
    pub lanes: Vec<u16>,
    pub weights: Vec<f64>,
    /// In place of those, if the lanes have weights of their own, with the lists that some of them point at.
    pub lane_weights: Vec<LaneWeight>,
    pub lists: Vec<f64>,
}

impl Effects {
    pub fn clear(&mut self) {
        self.lanes.clear();
        self.weights.clear();
        self.lane_weights.clear();
        self.lists.clear();
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&self.lanes[..])
            + size_of_val(&self.weights[..])
            + size_of_val(&self.lane_weights[..])
            + size_of_val(&self.lists[..])
    }

    /// The most that a [selection](Self::select) of so many entries takes.
    pub fn most_bytes_of(&self, entries: usize) -> usize {
        fn bytes<T>(all: &[T], entries: usize) -> usize {
            size_of::<T>() * all.len().min(entries)
        }
        bytes(&self.lanes, entries)
            + bytes(&self.weights, entries)
            + bytes(&self.lane_weights, entries)
            + size_of_val(&self.lists[..])
    }

    /// Takes from each entry's lanes those in which nothing crosses it.
    pub fn restrict(&self, lanes: &mut [u16]) {
        lanes.iter_mut().zip(&self.lanes).for_each(|(lanes, mask)| *lanes &= mask);
        lanes.iter_mut().zip(&self.weights).for_each(|(lanes, &weight)| *lanes *= u16::from(weight > 0.0));
        lanes.iter_mut().zip(&self.lane_weights).for_each(|(lanes, weight)| *lanes &= weight.lanes());
    }

    /// Those at some places. Masks that stop no lane are left out, as all are if the lanes have one filter.
    pub fn select(&self, places: &[i32], width: usize) -> Self {
        fn pick<T: Copy>(all: &[T], places: &[i32]) -> Vec<T> {
            let places = if all.is_empty() { &[] } else { places };
            places.iter().map(|&place| all[place as usize]).collect()
        }
        let lanes = pick(&self.lanes, places);
        let common = lanes.iter().fold(u16::MAX, |common, mask| common & mask);
        let stops_any = (common.trailing_ones() as usize) < width;
        let mut lane_weights = pick(&self.lane_weights, places);
        let mut lists = Vec::new();
        for weight in &mut lane_weights {
            if let Some(start) = weight.list() {
                *weight = LaneWeight::listed_at(lists.len());
                lists.extend_from_slice(&self.lists[start..start + width]);
            }
        }
        lists.shrink_to_fit();
        Self {
            lanes: if stops_any { lanes } else { Vec::new() },
            weights: pick(&self.weights, places),
            lane_weights,
            lists,
        }
    }
}

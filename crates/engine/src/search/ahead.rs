//! Running ahead: one thread follows a lane through many thin levels on its node, without waiting for the others.
//!
//! It keeps each level in a list, so its cost is that of the edges that it reads. What it finds is only an upper bound,
//! since another node may have a shorter way. So its messages are *offers* of a distance, and a vertex that is offered
//! less than it has goes on again. Levels are taken nearest first, so one run visits a vertex at most once.
//!
//! Where shortcuts join distant parts of a graph, most of a long run would be done again. So a run stops at a *horizon*,
//! which widens while few distances are corrected and narrows when many are.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use phantom_layout::Layout;

use super::hop::{ROW, Room, WORTH_A_BARRIER, heavy_weight};
use super::lane::Lane;
use super::{Front, NOWHERE};
use crate::edge_masks::for_each_master;
use crate::merge::Merge;
use crate::post::{Letter, down_slots};
use crate::stream::Stream;

/// A run stops after about this weight, so that other lanes are answered meanwhile: a few milliseconds.
const LONGEST_RUN: usize = 1 << 21;

/// It also stops once it has so many offers to send, which bounds their memory.
const MOST_OFFERS: usize = WORTH_A_BARRIER / ROW;

/// A level that is so many times the last is judged by what the next will weigh.
const STEEP: usize = 4;

/// The offers that leave by each side, or that have left another node by it. A value counts from the lane's nearest.
pub(super) type Offers = [Vec<Letter<u32>>; 2];

/// One run of one lane.
struct Run<'a> {
    layout: &'a Layout,
    lane: &'a Lane,
    /// The proxies that it has closed, but whose distance is not final.
    to_reopen: Vec<u32>,
    /// For each side, the marks of message slots with the distances that they offer.
    offers: [Vec<(usize, u32)>; 2],
    /// The nearest offer from which a vertex would go on.
    nearest_offer: u32,
    /// How many masters it has given their first distance.
    found: usize,
    /// How many it has given a smaller one.
    corrected: usize,
}

/// Runs a lane ahead until it has no frontier here, meets a heavy level, or has run for long enough.
pub(super) fn run(layout: &Layout, lane: &Lane, room: &Room) -> (Front, Offers) {
    let distances = &*lane.levels.planes;
    let masters = 0..layout.numbering.masters();
    let frontier = lane.frontier.iter(masters.clone()).map(|master| (distances.get(master), master as u32));
    // A frontier that is too large to list, as it may be after a resume, counts as one heavy level.
    let most = heavy_weight(layout, 1);
    if lane.frontier.count_up_to(masters, most + 1) > most {
        let nearest = frontier.map(|(distance, _)| distance).min().unwrap_or(NOWHERE);
        return (Front { nearest, heavy: nearest, horizon: lane.horizon, breadth: 0 }, Offers::default());
    }
    let mut waiting: Vec<_> = frontier.collect();
    waiting.sort_unstable_by_key(|&waiting| Reverse(waiting));
    lane.frontier.clear_from(0);
    room.count(waiting.len());

    let mut run = Run {
        layout,
        lane,
        to_reopen: Vec::new(),
        offers: Default::default(),
        nearest_offer: NOWHERE,
        found: 0,
        corrected: 0,
    };
    let mut front = Front::NOTHING;
    let mut stream = Stream::new();
    let mut level = Vec::new();
    let mut next = Vec::new();
    let mut distance = 0;
    let mut spent = 0;
    let mut last_weight = usize::MAX;
    // One whose distance has fallen while it waited has been in an earlier level of this run.
    let is_current = |&(distance, master): &(u32, u32)| distances.get(master as usize) == distance;
    loop {
        if level.is_empty() {
            let Some(&(nearest, _)) = waiting.last() else { break };
            distance = nearest;
        }
        let offers = run.offers[0].len() + run.offers[1].len();
        let is_too_far = distance - lane.nearest >= lane.horizon || distance >= lane.heavy;
        if is_too_far || spent > LONGEST_RUN || offers > MOST_OFFERS {
            front.nearest = distance;
            break;
        }
        let joining = waiting.partition_point(|&(later, _)| later > distance);
        level.extend(waiting.drain(joining..).rev().filter(is_current).map(|(_, master)| master));
        let weight = run.weigh(&level);
        // A search that widens steeply across nodes has few levels left to run, and would have most of them corrected.
        let growth = if weight / STEEP >= last_weight && offers > 0 { STEEP } else { 1 };
        if weight > heavy_weight(layout, growth) {
            front.nearest = distance;
            front.heavy = distance;
            break;
        }
        spent += weight;
        last_weight = weight;
        distance += lane.hop;
        lane.furthest.fetch_max(distance, Relaxed);
        run.go_on(&level, distance, &mut stream, &mut next);
        level.clear();
        std::mem::swap(&mut level, &mut next);
    }

    room.count(stream.read_so_far());
    let left = level.into_iter().chain(waiting.into_iter().filter(is_current).map(|(_, master)| master));
    left.for_each(|master| _ = lane.frontier.insert(master as usize));
    run.to_reopen.iter().for_each(|&proxy| _ = lane.open.insert(proxy as usize));
    front.nearest = front.nearest.min(run.nearest_offer);
    front.horizon = run.next_horizon(distance);
    let [outwards, inwards] = run.offers;
    (front, [down_slots(layout, 0, outwards), down_slots(layout, 1, inwards)])
}

impl Run<'_> {
    /// The horizon that this run asks for, given the distance that it has got to.
    fn next_horizon(&self, distance: u32) -> u32 {
        let Lane { horizon, nearest, .. } = *self.lane;
        // A run that is too long shows only in the next, so the horizon widens slowly.
        match self.corrected > (WORTH_A_BARRIER / ROW).max(self.found / 4) {
            true => ((distance - nearest).min(horizon) / 2).max(1),
            false => horizon.saturating_add(horizon.div_ceil(4)),
        }
    }

    /// About what it takes to go on from a level. An edge that leaves the node is a row's work at its far end.
    fn weigh(&self, level: &[u32]) -> usize {
        let side = &self.layout.sides[0];
        let leaving = side.members.len() + side.terminal_count();
        let per_edge = 1 + 2 * ROW * leaving / (side.neighbours.len() + side.terminal_count()).max(1);
        let degree = |&master: &u32| self.layout.degrees.undirected_of(master as usize) as usize;
        let edges = level.iter().map(degree).sum::<usize>() * self.lane.direction.flows().len() / 2;
        ROW * level.len() + per_edge * edges
    }

    /// Offers a distance to the neighbours of a level, and lists those here that go on from it.
    fn go_on(&mut self, level: &[u32], distance: u32, stream: &mut Stream, next: &mut Vec<u32>) {
        let Self { layout, lane, .. } = *self;
        let masters = layout.numbering.masters();
        let is_final = is_final(layout, lane, distance);
        let is_open = lane.open.test();
        let edges = lane.edges.as_ref();
        let mut corrected = Vec::new();
        for side in lane.direction.flows().iter().map(|flow| flow.side) {
            let offers = &mut self.offers[side];
            let offered_before = offers.len();
            stream.read(
                &layout.sides[side].neighbours,
                edges.map(|it| it.neighbours(side)),
                level,
                |entries| {
                    // Most neighbours are closed, and which is too random for a branch.
                    let mut kept = 0;
                    for i in 0..entries.len() {
                        entries[kept] = entries[i];
                        kept += usize::from(is_open(entries[i].number()));
                    }
                    for proxy in
                        entries[..kept].iter().map(|entry| entry.number()).filter(|&proxy| is_open(proxy))
                    {
                        lane.open.remove(proxy);
                        if !is_final {
                            self.to_reopen.push(proxy as u32);
                        }
                        if proxy >= masters {
                            offers.push((proxy, distance - lane.nearest));
                        } else if lane.reached().insert(proxy) {
                            next.push(proxy as u32);
                        } else if correct(lane, proxy, distance) {
                            corrected.push(proxy as u32);
                        }
                    }
                },
            );
            let first_terminal = layout.first_terminal_marks()[side];
            let phantoms = edges.map(|it| it.terminals(side));
            stream.read(&layout.sides[side].terminals_of, phantoms, level, |terminals| {
                offers.extend(
                    terminals.iter().map(|it| (first_terminal + it.number(), distance - lane.nearest)),
                );
            });
            if offers.len() > offered_before && distance < lane.last {
                self.nearest_offer = self.nearest_offer.min(distance);
            }
        }
        for plane in lane.levels.planes.of_number(distance) {
            let insert = plane.inserter();
            next.iter().for_each(|&master| _ = insert(master as usize));
        }
        self.found += next.len();
        self.corrected += corrected.len();
        next.append(&mut corrected);
        if distance == lane.last {
            next.clear();
        }
    }
}

/// Takes in the offers of other nodes.
pub(super) fn accept(layout: &Layout, lane: &Lane, offers: &Offers) {
    let furthest = offers.iter().flatten().map(|offer| lane.nearest + offer.value).max();
    lane.furthest.fetch_max(furthest.unwrap_or(0), Relaxed);
    for (side, offers) in offers.iter().enumerate() {
        for offer in offers {
            let distance = lane.nearest + offer.value;
            for_each_master(layout, lane.edges.as_ref(), 1 - side, offer.mark(layout, 1 - side), |master| {
                if !lane.open.contains(master) {
                    return;
                }
                let is_first = lane.reached().insert(master);
                if is_first {
                    lane.levels.planes.change(master, 0, distance);
                }
                if (is_first || correct(lane, master, distance)) && distance < lane.last {
                    lane.frontier.insert(master);
                }
                if is_final(layout, lane, distance) {
                    lane.open.remove(master);
                }
            });
        }
    }
}

/// Whether no later offer can be less.
fn is_final(layout: &Layout, lane: &Lane, distance: u32) -> bool {
    distance <= lane.nearest + lane.hop || layout.numbering.nodes() == 1
}

/// Lowers the distance of a master that has one, unless it is as small already. Says whether it did.
#[inline]
fn correct(lane: &Lane, master: usize, distance: u32) -> bool {
    let old = lane.levels.planes.get(master);
    if distance < old {
        lane.levels.planes.change(master, old, distance);
    }
    distance < old
}

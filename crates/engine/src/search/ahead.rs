//! Running ahead: one thread follows a lane through many thin levels on its node, without waiting for the others.
//!
//! It keeps each level in a list, so its cost is that of the edges that it reads. What it finds is only an upper bound,
//! since another node may have a shorter way. So its messages are *offers* of a distance, and a vertex that is offered
//! less than it has goes on again. Levels are taken nearest first, so one run visits a vertex at most once.

use std::cmp::Reverse;

use phantom_layout::Layout;

use super::hop::{ROW, Room, heavy_weight};
use super::lane::Lane;
use super::{Front, NOWHERE};
use crate::merge::Merge;
use crate::post::{Letter, down_slots};
use crate::stream::Stream;

/// A run stops after about this weight, so that other lanes are answered meanwhile: a few milliseconds.
const LONGEST_RUN: usize = 1 << 21;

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
}

/// Runs a lane ahead until it has no frontier here, meets a heavy level, or has run for long enough.
pub(super) fn run(layout: &Layout, lane: &Lane, room: &Room) -> (Front, Offers) {
    let distances = &*lane.levels.planes;
    let frontier = lane.frontier.iter(0..layout.numbering.masters());
    let mut waiting: Vec<_> = frontier.map(|master| (distances.get(master), master as u32)).collect();
    waiting.sort_unstable_by_key(|&waiting| Reverse(waiting));
    lane.frontier.clear_from(0);
    room.count(waiting.len());

    let mut run =
        Run { layout, lane, to_reopen: Vec::new(), offers: Default::default(), nearest_offer: NOWHERE };
    let mut front = Front::NOTHING;
    let mut stream = Stream::new();
    let mut level = Vec::new();
    let mut next = Vec::new();
    let mut distance = 0;
    let mut spent = 0;
    // One whose distance has fallen while it waited has been in an earlier level of this run.
    let is_current = |&(distance, master): &(u32, u32)| distances.get(master as usize) == distance;
    loop {
        if level.is_empty() {
            let Some(&(nearest, _)) = waiting.last() else { break };
            distance = nearest;
        }
        let joining = waiting.partition_point(|&(later, _)| later > distance);
        level.extend(waiting.drain(joining..).rev().filter(is_current).map(|(_, master)| master));
        let weight = run.weigh(&level);
        let is_heavy = weight > heavy_weight(layout);
        if is_heavy || spent > LONGEST_RUN {
            front = Front { nearest: distance, heavy: if is_heavy { distance } else { NOWHERE } };
            break;
        }
        spent += weight;
        distance += lane.hop;
        run.go_on(&level, distance, &mut stream, &mut next);
        level.clear();
        std::mem::swap(&mut level, &mut next);
    }

    room.count(stream.read_so_far());
    let left = level.into_iter().chain(waiting.into_iter().filter(is_current).map(|(_, master)| master));
    left.for_each(|master| _ = lane.frontier.insert(master as usize));
    run.to_reopen.iter().for_each(|&proxy| _ = lane.open.insert(proxy as usize));
    front.nearest = front.nearest.min(run.nearest_offer);
    let [outwards, inwards] = run.offers;
    (front, [down_slots(layout, 0, outwards), down_slots(layout, 1, inwards)])
}

impl Run<'_> {
    fn weigh(&self, level: &[u32]) -> usize {
        let mut weight = ROW * level.len();
        for side in self.lane.direction.flows().iter().map(|flow| &self.layout.sides[flow.side]) {
            let masters = || level.iter().map(|&master| master as usize);
            weight += masters().map(|master| side.neighbours.positions(master).len()).sum::<usize>();
            if side.terminal_count() > 0 {
                // A terminal may stand for most of its master's edges, each of which is a row's work at the far end.
                let at_cut = masters().filter(|&master| !side.terminals_of.positions(master).is_empty());
                weight += at_cut
                    .map(|master| ROW * self.layout.degrees.undirected_of(master) as usize)
                    .sum::<usize>();
            }
        }
        weight
    }

    /// Offers a distance to the neighbours of a level, and lists those here that go on from it.
    fn go_on(&mut self, level: &[u32], distance: u32, stream: &mut Stream, next: &mut Vec<u32>) {
        let Self { layout, lane, .. } = *self;
        let masters = layout.numbering.masters();
        let is_final = is_final(layout, lane, distance);
        let is_open = lane.open.test();
        for side in lane.direction.flows().iter().map(|flow| flow.side) {
            let offers = &mut self.offers[side];
            let offered_before = offers.len();
            stream.read(&layout.sides[side].neighbours, level, |entries| {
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
                    } else if lower(lane, proxy, distance) {
                        next.push(proxy as u32);
                    }
                }
            });
            let first_terminal = layout.first_terminal_marks()[side];
            stream.read(&layout.sides[side].terminals_of, level, |terminals| {
                offers.extend(
                    terminals.iter().map(|it| (first_terminal + it.number(), distance - lane.nearest)),
                );
            });
            if offers.len() > offered_before && distance < lane.last {
                self.nearest_offer = self.nearest_offer.min(distance);
            }
        }
    }
}

/// Takes in the offers of other nodes.
pub(super) fn accept(layout: &Layout, lane: &Lane, offers: &Offers) {
    for (side, offers) in offers.iter().enumerate() {
        for offer in offers {
            let distance = lane.nearest + offer.value;
            layout.for_each_master(1 - side, offer.mark(layout, 1 - side), |master| {
                if lane.open.contains(master) && lower(lane, master, distance) {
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

/// Gives a master a distance, unless it has one that is as small. Says whether it must go on from there.
#[inline]
fn lower(lane: &Lane, master: usize, distance: u32) -> bool {
    let distances = &*lane.levels.planes;
    if lane.reached().insert(master) {
        distances.change(master, 0, distance);
    } else {
        let old = distances.get(master);
        if old <= distance {
            return false;
        }
        distances.change(master, old, distance);
    }
    distance < lane.last
}

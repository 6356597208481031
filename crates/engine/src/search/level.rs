//! One level of the lanes that go by levels. A message is a bit, since all nodes know which distance it offers.
//!
//! The frontier first hops to the message slots ([`remote`](super::remote)). After the barrier, it and its read copies
//! hop to the masters next to them. Each node chooses for itself how, so no barrier is spent on agreeing.

use phantom_layout::Layout;

use super::hop::{Hop, Room, Table, heavy_weight};
use super::lane::{Lane, Way};
use super::senders::Senders;
use super::{Front, NOWHERE};
use crate::bits::BLOCK;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::vertex::Context;

/// Makes a lane's frontier a whole level, and says what follows it.
///
/// The next level is taken to be heavy if this one is.
pub(super) fn prepare(layout: &Layout, lane: &Lane, room: &Room) -> Front {
    if lane.way == Way::Turning && lane.hop > 0 {
        room.count(lane.roll_back(layout));
    }
    let next = lane.nearest + lane.hop;
    let nothing = Front { horizon: lane.horizon, ..Front::NOTHING };
    let breadth = lane.frontier.count(0..layout.numbering.masters()) as u32;
    if next == lane.last || breadth == 0 {
        return nothing;
    }
    let sides = lane.direction.flows().iter().map(|flow| &layout.sides[flow.side]);
    let lists = sides.flat_map(|side| [&side.neighbours, &side.terminals_of]);
    let tables = lists.map(|lists| Table { lists, edges: None, pieces: &[], first_row: 0, first_entry: 0 });
    let weight: usize = tables.map(|table| table.sample(|master| lane.frontier.word(master)).weight()).sum();
    let is_heavy = weight > heavy_weight(layout, 1);
    Front { nearest: next, heavy: if is_heavy { next } else { NOWHERE }, breadth, ..nothing }
}

/// What both halves of a level work with.
pub(super) struct Level<'a> {
    pub context: &'a Context,
    pub plan: &'a Plan,
    pub room: &'a Room,
    /// All lanes, of which only those that go by levels take part.
    pub lanes: &'a [Lane],
}

impl<'a> Level<'a> {
    pub fn new(context: &'a Context, plan: &'a Plan, room: &'a Room, lanes: &'a [Lane]) -> Self {
        Self { context, plan, room, lanes }
    }

    fn taking_part(&self) -> impl Iterator<Item = &'a Lane> {
        self.lanes.iter().filter(|lane| lane.way != Way::Ahead)
    }

    /// Those that take part and whose messages leave by a side.
    pub fn leaving_by(&self, side: usize) -> Vec<&'a Lane> {
        self.taking_part().filter(|lane| lane.leaves_by(side)).collect()
    }

    pub fn neighbours(&self, side: usize) -> Table<'a> {
        let lists = &self.context.layout.sides[side].neighbours;
        let edges = self.room.edges.as_ref().map(|edges| edges.neighbours(side));
        Table { lists, edges, pieces: &self.plan.neighbours[side], first_row: 0, first_entry: 0 }
    }

    pub fn members(&self, side: usize) -> Table<'a> {
        let lists = &self.context.layout.sides[side].members;
        let first_row = self.context.layout.sides[side].mirror_proxies().start;
        let edges = self.room.edges.as_ref().map(|edges| edges.members(side));
        Table { lists, edges, pieces: &self.plan.members[side], first_row, first_entry: 0 }
    }

    /// The half after the barrier. `pushed` has, by side, a bit for each lane whose masters have pushed before it.
    pub fn deliver(&self, pushed: [u64; 2]) {
        const BLOCKS_TOGETHER: usize = 64;
        self.room.inbox.get().into_iter().for_each(|inbox| inbox.deliver(&self.context.workers, self.lanes));
        (0..2).for_each(|side| self.hop_to_masters(side, pushed[side]));
        let masters = self.context.masters();
        let blocks = masters.div_ceil(BLOCK);
        let starts = |lane| (0..blocks).step_by(BLOCKS_TOGETHER).map(move |start| (lane, start));
        self.taking_part().for_each(|lane| lane.frontier.clear_from(masters));
        self.context.workers.map(self.taking_part().flat_map(starts), |(lane, start)| {
            self.room.count(blocks.min(BLOCKS_TOGETHER) * BLOCK / 64);
            lane.settle(self.context, start..blocks.min(start + BLOCKS_TOGETHER));
        });
    }

    fn hop_to_masters(&self, side: usize, half_done: u64) {
        let Context { layout, workers, .. } = self.context;
        let masters = self.context.masters();
        let copies = self.members(1 - side);
        let hop = Hop {
            forwards: [self.neighbours(side), copies],
            backwards: self.neighbours(1 - side),
            pull_overhead: 0,
            half_done,
        };
        let (pushes, pulling) = hop.choose(&self.leaving_by(side), self.context);

        workers.map(pushes.iter().flat_map(|push| std::iter::repeat_n(push, push.threads)), |push| {
            hop.push(push, layout, self.room, |_| ());
        });

        if !pulling.is_empty() {
            let senders = Senders::gather(self.context, self.room, &pulling, &[0..masters, copies.proxies()]);
            let active = senders.bits_of(&pulling);
            workers.for_each(hop.backwards.pieces.len(), |piece| {
                senders.pull(
                    layout,
                    &hop.backwards,
                    &hop.backwards.pieces[piece],
                    active,
                    |lane, first, bits| {
                        senders.lanes[lane].reach_and_spread(first, bits);
                    },
                );
            });
        }
    }
}

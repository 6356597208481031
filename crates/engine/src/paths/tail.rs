//! The rest of a deep and thin search, without a barrier for each level.
//!
//! A *tail* is all that lies beyond one lane's frontier. Each node runs through its part of it on one thread, and a
//! barrier is needed only to cross to another node. Distances come first, by label correction (Moore, 1959). The edges
//! that lead one step further then form an acyclic graph. Paths flow down it and dependencies back up, and each vertex
//! passes its sum on when all that it waits for has come. At the end the frontier holds what the backward pass of the
//! levels needs, and the tail is forgotten.
//!
//! Each vertex here has an exponent of its own, so a tail also serves where counts of paths outgrow an `f64`.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use phantom_layout::Layout;

use super::Dependency;
use super::arrays::{Lanes, Member};
use super::course::{IN, OUT, WIDEST_TAIL};
use super::workspace::Arrays;
use crate::post::{Letter, down_slots};

/// A search stops for a barrier after this many vertices, which bounds the work that a shorter way can undo.
const BETWEEN_BARRIERS: usize = 1 << 18;

/// What a tail may take for each master: a visit, a place in the queue, and a flag.
pub(super) const TAIL_BYTES: usize = size_of::<Visit>() + 8 + 1;

/// A count is scaled down once it is 2^256.
const SCALE: i32 = 256;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// Each vertex also counts the neighbours that offer its final distance, for whose paths it must wait.
    Distances,
    /// Each vertex also counts the neighbours on its node that take its paths, for whose dependencies it must wait.
    Paths,
    /// Those on other nodes say that they have taken them.
    Receipts,
    Dependencies,
}

impl Stage {
    /// The side by which its messages leave.
    fn side(self) -> usize {
        if matches!(self, Self::Receipts | Self::Dependencies) { IN } else { OUT }
    }

    pub fn next(self) -> Option<Self> {
        [Self::Paths, Self::Receipts, Self::Dependencies].get(self as usize).copied()
    }
}

/// The tails that are searched together.
pub(super) struct Tails {
    pub stage: Stage,
    pub searches: Vec<Search>,
}

/// A vertex of a tail. Its σ is `paths` × 2^`exponent`, and what was passed back to it is `sum` / 2^`exponent`.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    pub master: u32,
    /// From the frontier.
    pub distance: u32,
    /// How many neighbours it has yet to hear from.
    awaited: u32,
    pub exponent: i32,
    pub paths: f64,
    pub sum: f64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Message {
    /// The distance of the vertices that it is meant for.
    distance: u32,
    exponent: i32,
    number: f64,
}

/// This node's part of one tail. A vertex's number in the lane holds the position of its visit.
#[derive(Default)]
pub(super) struct Search {
    pub lane: usize,
    /// The frontier comes first, in ascending order. It keeps its numbers.
    pub visits: Vec<Visit>,
    frontier: usize,
    /// For each visit, whether it has taken paths from another node.
    owes_receipts: Vec<bool>,
    /// The visits that have yet to send, each after its distance.
    pub queue: VecDeque<(u32, u32)>,
    /// What the last superstep brought from other nodes.
    pub arrived: Vec<Letter<Message>>,
}

impl Search {
    pub fn new(lane: usize, frontier: &[Member], arrays: &Arrays) -> Self {
        let visit = |member: &Member| {
            let paths = arrays.numbers.get(member.number(), lane);
            Visit { master: member.number, distance: 0, awaited: 0, exponent: 0, paths, sum: 0.0 }
        };
        let visits =
            Vec::from_iter(frontier.iter().filter(|member| member.lanes >> lane & 1 == 1).map(visit));
        let mut search = Self { lane, frontier: visits.len(), visits, ..Self::default() };
        search.begin(Stage::Distances);
        search
    }

    pub fn is_in(&self, lanes: Lanes) -> bool {
        lanes >> self.lane & 1 == 1
    }

    /// Queues the vertices that wait for nothing.
    pub fn begin(&mut self, stage: Stage) {
        self.owes_receipts.resize(self.visits.len(), false);
        let is_ready = |&position: &usize| match stage {
            Stage::Distances | Stage::Paths => position < self.frontier,
            Stage::Receipts => self.owes_receipts[position],
            Stage::Dependencies => position >= self.frontier && self.visits[position].awaited == 0,
        };
        let ready = (0..self.visits.len()).filter(is_ready);
        self.queue.extend(ready.map(|position| (self.visits[position].distance, position as u32)));
    }

    /// Takes the messages that have come from other nodes.
    pub fn read_letters(&mut self, stage: Stage, layout: &Layout, arrays: &Arrays) {
        let side = 1 - stage.side();
        for letter in std::mem::take(&mut self.arrived) {
            layout.for_each_master(side, letter.mark(layout, side), |master| {
                if let Some(taker) = self.receive(stage, master, letter.value, arrays)
                    && stage == Stage::Paths
                {
                    self.owes_receipts[taker] = true;
                }
            });
        }
    }

    /// Lets the queue send, the nearest vertices first. Gives the letters for other nodes, and says whether the tail has
    /// turned out too wide.
    pub fn run(
        &mut self,
        stage: Stage,
        layout: &Layout,
        arrays: &Arrays,
        most_visits: usize,
        equation: &impl Fn(f64, f64) -> Dependency,
    ) -> (Vec<Letter<Message>>, bool) {
        let side = &layout.sides[stage.side()];
        let first_mirror = side.mirror_proxies().start;
        let first_terminal = layout.first_terminal_marks()[stage.side()];
        // Each message after the mark of its slot.
        let mut outgoing = Vec::new();
        let mut earlier = std::mem::take(&mut self.queue);
        if stage == Stage::Distances {
            earlier.make_contiguous().sort_unstable();
        }
        let mut sent = 0;
        let mut is_wide = false;
        while sent < BETWEEN_BARRIERS && outgoing.len() < WIDEST_TAIL && self.visits.len() <= most_visits {
            let is_earlier_next =
                self.queue.is_empty() || earlier.front().is_some_and(|it| *it < self.queue[0]);
            let next = if is_earlier_next { earlier.pop_front() } else { self.queue.pop_front() };
            let Some((distance, position)) = next else { break };
            let visit = &mut self.visits[position as usize];
            if visit.distance != distance {
                continue;
            }
            let master = visit.master as usize;
            let message = visit.send(stage, equation);
            let mut takers = 0;
            for proxy in side.neighbours.row(master).map(|entry| entry.number()) {
                if proxy >= first_mirror {
                    outgoing.push((proxy, message));
                } else if stage != Stage::Receipts {
                    takers += u32::from(self.receive(stage, proxy, message, arrays).is_some());
                }
            }
            if stage == Stage::Paths {
                self.visits[position as usize].awaited = takers;
            }
            outgoing.extend(side.terminals_of.row(master).map(|it| (first_terminal + it.number(), message)));
            sent += 1;
            is_wide |= stage == Stage::Distances && self.queue.len() + outgoing.len() >= WIDEST_TAIL;
        }
        arrays.work.fetch_add(sent, Relaxed);
        earlier.append(&mut self.queue);
        self.queue = earlier;
        (down_slots(layout, stage.side(), outgoing), is_wide)
    }

    /// Gives the position of the master's visit, if the message is meant for it.
    #[inline]
    fn receive(&mut self, stage: Stage, master: usize, message: Message, arrays: &Arrays) -> Option<usize> {
        let numbers = &arrays.numbers;
        let is_unseen = arrays.targets.get(master) >> self.lane & 1 == 1;
        let position = match message.distance {
            0 => {
                self.visits[..self.frontier].binary_search_by_key(&(master as u32), |visit| visit.master).ok()
            }
            // What an earlier round left in the number names no visit of this master.
            _ if is_unseen => Some(numbers.get(master, self.lane) as usize).filter(|&position| {
                self.visits.get(position).is_some_and(|visit| visit.master as usize == master)
            }),
            _ => return None,
        };
        let position = match position {
            Some(position) => position,
            None if stage == Stage::Distances => {
                numbers.set(master, self.lane, self.visits.len() as f64);
                let master = master as u32;
                self.visits.push(Visit {
                    master,
                    distance: u32::MAX,
                    awaited: 0,
                    exponent: 0,
                    paths: 0.0,
                    sum: 0.0,
                });
                self.visits.len() - 1
            }
            None => return None,
        };
        // Nothing in a tail is before the frontier, so that never passes anything back.
        if self.visits[position].receive(stage, message) && message.distance > 0 {
            self.queue.push_back((message.distance, position as u32));
        }
        (self.visits[position].distance == message.distance).then_some(position)
    }
}

impl Visit {
    #[inline]
    fn send(&mut self, stage: Stage, equation: &impl Fn(f64, f64) -> Dependency) -> Message {
        while self.paths >= two_to(SCALE) && stage == Stage::Paths {
            self.paths *= two_to(-SCALE);
            self.exponent += SCALE;
        }
        let number = match stage {
            Stage::Paths => self.paths,
            Stage::Dependencies => equation(self.paths, self.sum).passed_back,
            _ => 0.0,
        };
        let distance = if stage.side() == OUT { self.distance + 1 } else { self.distance - 1 };
        Message { distance, exponent: self.exponent, number }
    }

    /// Says whether it must now send.
    #[inline]
    fn receive(&mut self, stage: Stage, Message { distance, exponent, number }: Message) -> bool {
        if stage == Stage::Distances && distance < self.distance {
            self.distance = distance;
            self.awaited = 1;
            return true;
        }
        match stage {
            _ if distance != self.distance => return false,
            Stage::Distances | Stage::Receipts => {
                self.awaited += 1;
                return false;
            }
            Stage::Paths => {
                let larger = exponent.max(self.exponent);
                self.paths = self.paths * two_to(self.exponent - larger) + number * two_to(exponent - larger);
                self.exponent = larger;
            }
            Stage::Dependencies => self.sum += number * two_to(self.exponent - exponent),
        }
        self.awaited -= 1;
        self.awaited == 0
    }
}

/// Zero if the power is too small for an `f64`. What that drops is less than 2^-700 of the sum that it was meant for.
#[inline]
pub(super) fn two_to(power: i32) -> f64 {
    f64::from_bits(((power.max(-1023) + 1023) as u64) << 52)
}

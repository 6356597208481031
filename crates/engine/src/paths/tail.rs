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
use std::convert::identity;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use phantom_layout::{Cursor, Layout, Lists};
use serde::{Deserialize, Serialize};

use super::Dependency;
use super::arrays::Lanes;
use super::course::{IN, OUT, WIDEST_TAIL};
use super::levels::Level;
use super::visits::{FRONTIER, Visit, Visits};
use super::workspace::Arrays;
use crate::cells::AHEAD;
use crate::post::{Letter, down_slots};

/// A search stops for a barrier after this many vertices, which bounds the work that a shorter way can undo.
const BETWEEN_BARRIERS: usize = 1 << 18;

/// A count is scaled down once it is 2^256.
const SCALE: i32 = 256;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Message {
    /// The distance of the vertices that it is meant for.
    distance: u32,
    exponent: i32,
    number: f64,
}

/// This node's part of one tail.
pub(super) struct Search {
    pub lane: usize,
    pub visits: Visits,
    /// The positions of the visits that have yet to send, each after its distance.
    pub queue: VecDeque<(u32, u32)>,
    /// What the last superstep brought from other nodes.
    pub arrived: Vec<Letter<Message>>,
    /// Whether every vertex sends receipts, within its node too. What [`Stage::Paths`] counts holds only on one layout, so a
    /// tail that was restored counts afresh.
    pub recounts: bool,
}

/// A visit that is sending.
#[derive(Clone, Copy)]
struct Sender {
    position: u32,
    master: u32,
    message: Message,
}

impl Search {
    pub fn new(lane: usize, frontier: &Level, arrays: &Arrays) -> Self {
        let mut visits = Visits::new(arrays.targets.masters());
        for (master, count) in frontier.in_lane(lane) {
            let position = visits.insert(master, &arrays.targets, lane);
            visits[position].distance = FRONTIER;
            // SAFETY: the lane's number is there, and none is being written.
            visits[position].paths = unsafe { count.get(0) };
        }
        let mut search = Self { lane, visits, queue: VecDeque::new(), arrived: Vec::new(), recounts: false };
        search.begin(Stage::Distances);
        search
    }

    pub fn is_in(&self, lanes: Lanes) -> bool {
        lanes >> self.lane & 1 == 1
    }

    /// Queues the vertices that wait for nothing.
    pub fn begin(&mut self, stage: Stage) {
        if stage == Stage::Receipts && self.recounts {
            for visit in self.visits.iter_mut() {
                visit.awaited = 0;
                visit.owes_receipts = visit.is_reached() && visit.distance > FRONTIER;
            }
        }
        let is_ready = |visit: &Visit| match stage {
            Stage::Distances | Stage::Paths => visit.distance == FRONTIER,
            Stage::Receipts => visit.owes_receipts,
            Stage::Dependencies => visit.is_reached() && visit.distance > FRONTIER && visit.awaited == 0,
        };
        let ready = self.visits.iter().zip(0..).filter(|(visit, _)| is_ready(visit));
        self.queue.extend(ready.map(|(visit, position)| (visit.distance, position)));
    }

    /// Takes the messages that have come from other nodes.
    pub fn read_letters(&mut self, stage: Stage, layout: &Layout, arrays: &Arrays) {
        let side = 1 - stage.side();
        for letter in take(&mut self.arrived) {
            layout.for_each_master(side, letter.mark(layout, side), |master| {
                if let Some(taker) = self.receive(stage, master, letter.value, arrays) {
                    self.visits[taker].owes_receipts |= stage == Stage::Paths;
                }
            });
        }
    }

    /// Lets the queue send, the nearest vertices first, while it takes no more than so many bytes. Gives the letters for
    /// other nodes, and says whether the tail has turned out too wide.
    pub fn run(
        &mut self,
        stage: Stage,
        layout: &Layout,
        arrays: &Arrays,
        room: usize,
        equation: &impl Fn(f64, f64) -> Dependency,
    ) -> (Vec<Letter<Message>>, bool) {
        let side = &layout.sides[stage.side()];
        let first_mirror = side.mirror_proxies().start;
        let first_terminal = layout.first_terminal_marks()[stage.side()];
        // Each message after the mark of its slot.
        let mut outgoing = Vec::new();
        let mut earlier = take(&mut self.queue);
        if stage == Stage::Distances {
            earlier.make_contiguous().sort_unstable();
        }
        let mut senders = Vec::new();
        let mut edges = Vec::new();
        let mut sent = 0;
        let mut is_wide = false;
        while sent < BETWEEN_BARRIERS && outgoing.len() < WIDEST_TAIL && self.visits.size() <= room {
            self.take_senders(stage, &mut earlier, &mut senders, equation);
            if senders.is_empty() {
                break;
            }
            for_rows(&side.neighbours, &senders, |sender, entries| {
                for proxy in entries.map(|entry| entry.number()) {
                    if proxy >= first_mirror {
                        outgoing.push((proxy, senders[sender].message));
                    } else if stage != Stage::Receipts || self.recounts {
                        self.visits.prefetch(proxy);
                        edges.push((sender, proxy));
                    }
                    if edges.len() == AHEAD {
                        self.deliver(stage, &senders, &mut edges, arrays);
                    }
                }
            });
            if side.terminal_count() > 0 {
                for_rows(&side.terminals_of, &senders, |sender, entries| {
                    outgoing
                        .extend(entries.map(|it| (first_terminal + it.number(), senders[sender].message)));
                });
            }
            self.deliver(stage, &senders, &mut edges, arrays);
            sent += senders.len();
            is_wide |= stage == Stage::Distances && self.queue.len() + outgoing.len() >= WIDEST_TAIL;
        }
        arrays.work.fetch_add(sent, Relaxed);
        earlier.append(&mut self.queue);
        self.queue = earlier;
        (down_slots(layout, stage.side(), outgoing), is_wide)
    }

    /// Takes the next few visits from two queues. They send together, so that their waits for memory overlap.
    #[inline]
    fn take_senders(
        &mut self,
        stage: Stage,
        earlier: &mut VecDeque<(u32, u32)>,
        senders: &mut Vec<Sender>,
        equation: &impl Fn(f64, f64) -> Dependency,
    ) {
        senders.clear();
        let mut farthest = u32::MAX;
        while senders.len() < AHEAD {
            let is_earlier_next =
                self.queue.is_empty() || earlier.front().is_some_and(|it| *it < self.queue[0]);
            let queue = if is_earlier_next { &mut *earlier } else { &mut self.queue };
            let Some((distance, position)) = queue.pop_front_if(|next| next.0 <= farthest) else { return };
            let master = self.visits.master_at(position as usize) as u32;
            let visit = &mut self.visits[position as usize];
            if visit.distance == distance {
                senders.push(Sender { position, master, message: visit.send(stage, equation) });
                // These may yet find a shorter way to any that is farther.
                farthest = if stage == Stage::Distances { distance } else { u32::MAX };
            }
        }
    }

    /// Passes the senders' messages along some edges within this node, and forgets those.
    fn deliver(
        &mut self,
        stage: Stage,
        senders: &[Sender],
        edges: &mut Vec<(usize, usize)>,
        arrays: &Arrays,
    ) {
        for (sender, master) in edges.drain(..) {
            let Sender { position, message, .. } = senders[sender];
            if self.receive(stage, master, message, arrays).is_some() && stage == Stage::Paths {
                self.visits[position as usize].awaited += 1;
            }
        }
    }

    /// Gives the position of the master's visit, if the message is meant for it.
    #[inline(always)]
    fn receive(&mut self, stage: Stage, master: usize, message: Message, arrays: &Arrays) -> Option<usize> {
        let position = self.visits.position_of(master).or_else(|| {
            let is_new = stage == Stage::Distances && self.is_in(arrays.targets.get(master));
            is_new.then(|| self.visits.insert(master, &arrays.targets, self.lane))
        })?;
        // Nothing in a tail is before the frontier, so that never passes anything back.
        if self.visits[position].receive(stage, message) && message.distance > FRONTIER {
            self.queue.push_back((message.distance, position as u32));
        }
        (self.visits[position].distance == message.distance).then_some(position)
    }
}

/// Calls `visit` with the position and the row of each sender. Along a chain there is no wait to overlap.
#[inline]
fn for_rows(lists: &Lists, senders: &[Sender], mut visit: impl FnMut(usize, Cursor)) {
    if senders.len() <= 4 {
        return senders
            .iter()
            .enumerate()
            .for_each(|(i, sender)| visit(i, lists.row(sender.master as usize)));
    }
    lists.for_rows(senders, |sender| sender.master as usize, identity, visit);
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

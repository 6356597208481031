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
use phantom_runtime::{Pages, Workers};

use super::arrays::{Lanes, Member};
use super::carry::Arrays;
use super::course::{Phase, Survey};
use super::round::{IN, OUT, Rounds};
use super::settle::add;
use super::{Dependency, scratch_bytes};
use crate::channel::WORTH_FORKING;
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Merge;
use crate::post::{Letter, Post, down_slots};

/// One thread takes longer than a barrier over a frontier of this many vertices, or over several times as many entries.
pub(super) const WIDEST_TAIL: usize = 1 << 15;

/// A search stops for a barrier after this many vertices, which bounds the work that a shorter way can undo.
const BETWEEN_BARRIERS: usize = 1 << 18;

/// What a tail may take for each master: a visit, a place in the queue, and a flag.
pub(super) const TAIL_BYTES: usize = size_of::<Visit>() + 8 + 1;

/// A count is scaled down once it is 2^256.
const SCALE: i32 = 256;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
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

    fn next(self) -> Option<Self> {
        [Self::Paths, Self::Receipts, Self::Dependencies].get(self as usize).copied()
    }
}

/// The tails that are searched together.
pub(super) struct Tails {
    stage: Stage,
    searches: Vec<Search>,
}

/// A vertex of a tail. Its σ is `paths` × 2^`exponent`, and what was passed back to it is `sum` / 2^`exponent`.
#[derive(Clone, Copy)]
struct Visit {
    master: u32,
    /// From the frontier.
    distance: u32,
    /// How many neighbours it has yet to hear from.
    awaited: u32,
    exponent: i32,
    paths: f64,
    sum: f64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Message {
    /// The distance of the vertices that it is meant for.
    distance: u32,
    exponent: i32,
    number: f64,
}

/// This node's part of one tail. A vertex's number in the lane holds the position of its visit.
#[derive(Default)]
struct Search {
    lane: usize,
    /// The frontier comes first, in ascending order. It keeps its numbers.
    visits: Vec<Visit>,
    frontier: usize,
    /// For each visit, whether it has taken paths from another node.
    owes_receipts: Vec<bool>,
    /// The visits that have yet to send, each after its distance.
    queue: VecDeque<(u32, u32)>,
    /// What the last superstep brought from other nodes.
    arrived: Vec<Letter<Message>>,
}

impl Rounds {
    /// Runs one superstep of the tails that fit in memory, out of those of some lanes.
    pub async fn search_tails(
        &mut self,
        engine: &mut Engine,
        mut lanes: Lanes,
        must: bool,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let layout = &*context.layout;
        let Tails { stage, mut searches } = self.tails.take().unwrap_or_else(|| self.start_tails(lanes));
        searches.retain(|search| search.is_in(lanes));
        let room = (context.masters() * scratch_bytes(self.width)).saturating_add(self.record.room_left());
        let count = searches.len().max(1);
        let visits_in = |bytes: usize| bytes / TAIL_BYTES / count;
        // The backward pass shares this room. It keeps its part until the tails need that, since fresh memory is dear.
        let beside = |aside: &Pages<u32>| visits_in(room.saturating_sub(aside.reached()));
        self.aside.take_if(|aside| searches.iter().any(|search| search.visits.len() > beside(aside)));
        let most_visits = self.aside.as_ref().map_or(visits_in(room), beside);
        let run = |search: &mut Search| {
            search.read_letters(stage, layout, &self.arrays);
            let (letters, is_wide) = search.run(stage, layout, &self.arrays, most_visits, equation);
            let is_busy = !search.queue.is_empty() || (stage != Stage::Receipts && !letters.is_empty());
            let survey = Survey {
                busy: Lanes::from(is_busy) << search.lane,
                too_wide: Lanes::from(is_wide && !must) << search.lane,
                lacks_room: (search.visits.len() > visits_in(room)).into(),
                ..Survey::NOTHING
            };
            (letters, survey)
        };
        let (letters, surveys): (_, Vec<_>) = context.workers.map(&mut searches, run).into_iter().unzip();
        let post = Post::new(letters);
        let tally = engine.tally(surveys.into_iter().fold(Survey::NOTHING, Survey::merge));
        let total = engine.channel.exchange(&post, &[tally]).await?[0];
        searches.iter_mut().zip(post.into_arrived()).for_each(|(search, arrived)| search.arrived = arrived);

        let Survey { busy, too_wide, lacks_room, .. } = total.value;
        lanes &= !too_wide;
        if lacks_room != 0 {
            self.tails_at_once = searches.len().div_ceil(2);
            searches.truncate(self.tails_at_once);
            if !must && !self.course.crosses_seldom(lanes, self.tails_at_once) {
                lanes = 0;
            }
        }
        searches.retain(|search| search.is_in(lanes));
        match stage.next() {
            _ if searches.is_empty() => {}
            _ if searches.iter().any(|search| search.is_in(busy)) => {
                self.tails = Some(Tails { stage, searches })
            }
            Some(next) => {
                context.workers.map(&mut searches, |search| {
                    search.read_letters(stage, layout, &self.arrays);
                    search.begin(next);
                });
                self.tails = Some(Tails { stage: next, searches });
            }
            None => {
                for search in searches {
                    self.settle_tail(&search, &context.workers, equation);
                    lanes &= !(1 << search.lane);
                    self.course.alive &= !(1 << search.lane);
                }
            }
        }
        self.course.phase = if lanes == 0 { Phase::Forward } else { Phase::Tails { lanes, must } };
        Ok(total)
    }

    fn start_tails(&mut self, lanes: Lanes) -> Tails {
        self.levels.select(lanes, &self.arrays.senders);
        let search = |lane| Search::new(lane, self.levels.top(), &self.arrays);
        Tails {
            stage: Stage::Distances,
            searches: ones(lanes).take(self.tails_at_once).map(search).collect(),
        }
    }

    /// Adds a tail's dependencies to its job's sums, and leaves with its frontier what that passes back.
    fn settle_tail(
        &self,
        search: &Search,
        workers: &Workers,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) {
        let totals = self.totals_of(search.lane);
        workers.map(search.visits.chunks(WORTH_FORKING), |visits| {
            for visit in visits {
                let Dependency { own, passed_back } = equation(visit.paths, visit.sum);
                add(&totals[visit.master as usize], own);
                if visit.distance == 0 {
                    let passed_back = passed_back * two_to(-visit.exponent);
                    self.arrays.numbers.view().set(visit.master as usize, search.lane, passed_back);
                }
            }
        });
    }
}

impl Search {
    fn new(lane: usize, frontier: &[Member], arrays: &Arrays) -> Self {
        let visit = |member: &Member| {
            let paths = arrays.numbers.view().get(member.number(), lane);
            Visit { master: member.number, distance: 0, awaited: 0, exponent: 0, paths, sum: 0.0 }
        };
        let visits =
            Vec::from_iter(frontier.iter().filter(|member| member.lanes >> lane & 1 == 1).map(visit));
        let mut search = Self { lane, frontier: visits.len(), visits, ..Self::default() };
        search.begin(Stage::Distances);
        search
    }

    fn is_in(&self, lanes: Lanes) -> bool {
        lanes >> self.lane & 1 == 1
    }

    /// Queues the vertices that wait for nothing.
    fn begin(&mut self, stage: Stage) {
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
    fn read_letters(&mut self, stage: Stage, layout: &Layout, arrays: &Arrays) {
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
    fn run(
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
        let numbers = arrays.numbers.view();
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
fn two_to(power: i32) -> f64 {
    f64::from_bits(((power.max(-1023) + 1023) as u64) << 52)
}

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
use parking_lot::Mutex;
use phantom_layout::Layout;
use phantom_runtime::{Pages, Workers};
use phantom_transport::Exchange;

use super::arrays::{Lanes, Member};
use super::carry::Arrays;
use super::course::{Phase, Survey};
use super::round::{IN, OUT, Rounds};
use super::settle::add;
use super::slots::{Stretch, slot_of};
use super::{Dependency, scratch_bytes};
use crate::channel::{Traffic, WORTH_FORKING};
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Merge;
use crate::wire::Batch;

/// One thread takes longer than a barrier over a frontier of this many vertices, or over several times as many entries.
pub(super) const WIDEST_TAIL: usize = 1 << 15;

/// A search stops for a barrier after this many vertices, which bounds the work that a shorter way can undo.
const BETWEEN_BARRIERS: usize = 1 << 18;

/// What a tail may take for each master: a visit, and a place in the queue.
pub(super) const TAIL_BYTES: usize = size_of::<Visit>() + 8;

/// A count is scaled down once it is 2^256.
const SCALE: i32 = 256;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Distances,
    /// Each vertex counts the neighbours that it must wait for, and then the sums flow.
    CountNearer,
    Paths,
    CountFurther,
    Dependencies,
}

impl Stage {
    /// The side by which its messages leave.
    fn side(self) -> usize {
        if matches!(self, Self::CountFurther | Self::Dependencies) { IN } else { OUT }
    }

    fn next(self) -> Option<Self> {
        [Self::CountNearer, Self::Paths, Self::CountFurther, Self::Dependencies].get(self as usize).copied()
    }
}

/// The tails that are searched together.
pub(super) struct Tails {
    stage: Stage,
    searches: Vec<(usize, Mutex<Search>)>,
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
struct Search {
    lane: usize,
    /// The frontier comes first, in ascending order. It keeps its numbers.
    visits: Vec<Visit>,
    frontier: usize,
    /// The visits that have yet to send, each after its distance.
    queue: VecDeque<(u32, u32)>,
    /// Each after its peer and its slot.
    outgoing: Vec<((usize, usize), Message)>,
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
        let mut tails = self.tails.take().unwrap_or_else(|| self.start_tails(lanes));
        tails.searches.retain(|(lane, _)| lanes >> lane & 1 == 1);
        let stage = tails.stage;
        let traffic = TailTraffic { layout: &context.layout, arrays: &self.arrays, tails: &tails };
        let room = (context.masters() * scratch_bytes(self.width)).saturating_add(self.record.room_left());
        let visits_in = |bytes: usize| bytes / TAIL_BYTES / tails.searches.len().max(1);
        // The backward pass shares this room. It keeps its part until the tails need that, since fresh memory is dear.
        let beside = |aside: &Pages<u32>| visits_in(room.saturating_sub(aside.reached()));
        self.aside
            .take_if(|aside| tails.searches.iter().any(|(_, it)| it.lock().visits.len() > beside(aside)));
        let most_visits = self.aside.as_ref().map_or(visits_in(room), beside);
        let run = |(lane, search): &(usize, Mutex<Search>)| {
            let mut search = search.lock();
            let is_wide = search.run(&traffic, most_visits, equation);
            Survey {
                busy: Lanes::from(search.is_busy(stage)) << lane,
                too_wide: Lanes::from(is_wide && !must) << lane,
                lacks_room: (search.visits.len() > visits_in(room)).into(),
                ..Survey::NOTHING
            }
        };
        let survey =
            context.workers.map(&tails.searches, run).into_iter().fold(Survey::NOTHING, Survey::merge);
        let tally = engine.tally(survey);
        let total = engine.channel.exchange(&traffic, &[tally]).await?[0];

        let Survey { busy, too_wide, lacks_room, .. } = total.value;
        lanes &= !too_wide;
        if lacks_room != 0 {
            self.tails_at_once = tails.searches.len().div_ceil(2);
            tails.searches.truncate(self.tails_at_once);
            if !must && !self.course.crosses_seldom(lanes, self.tails_at_once) {
                lanes = 0;
            }
        }
        tails.searches.retain(|(lane, _)| lanes >> lane & 1 == 1);
        match stage.next() {
            _ if tails.searches.is_empty() => {}
            _ if tails.searches.iter().any(|(lane, _)| busy >> lane & 1 == 1) => self.tails = Some(tails),
            Some(next) => {
                context.workers.map(&tails.searches, |(_, search)| search.lock().begin(next));
                self.tails = Some(Tails { stage: next, ..tails });
            }
            None => {
                for (lane, search) in tails.searches {
                    self.settle_tail(&search.into_inner(), &context.workers, equation);
                    lanes &= !(1 << lane);
                    self.course.alive &= !(1 << lane);
                }
            }
        }
        self.course.phase = if lanes == 0 { Phase::Forward } else { Phase::Tails { lanes, must } };
        Ok(total)
    }

    fn start_tails(&mut self, lanes: Lanes) -> Tails {
        self.levels.select(lanes, &self.arrays.senders);
        let search = |lane| (lane, Mutex::new(Search::new(lane, self.levels.top(), &self.arrays)));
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
        let mut search =
            Self { lane, frontier: visits.len(), visits, queue: VecDeque::new(), outgoing: Vec::new() };
        search.begin(Stage::Distances);
        search
    }

    /// Queues the vertices that wait for nothing.
    fn begin(&mut self, stage: Stage) {
        let first = if stage.side() == IN { self.frontier } else { 0 };
        let visits = self.visits.iter().zip(0..).skip(first).filter(|(visit, _)| visit.awaited == 0);
        self.queue.extend(visits.map(|(visit, position)| (visit.distance, position)));
    }

    /// Lets the queue send, the nearest vertices first. Says whether the tail has turned out too wide.
    fn run(
        &mut self,
        traffic: &TailTraffic,
        most_visits: usize,
        equation: &impl Fn(f64, f64) -> Dependency,
    ) -> bool {
        let TailTraffic { layout, arrays, tails } = *traffic;
        let stage = tails.stage;
        let side = &layout.sides[stage.side()];
        let first_mirror = side.mirror_proxies().start;
        let mut earlier = std::mem::take(&mut self.queue);
        if stage == Stage::Distances {
            earlier.make_contiguous().sort_unstable();
        }
        let mut sent = 0;
        let mut is_wide = false;
        while sent < BETWEEN_BARRIERS && self.outgoing.len() < WIDEST_TAIL && self.visits.len() <= most_visits
        {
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
            for proxy in side.neighbours.row(master).map(|entry| entry.number()) {
                match proxy.checked_sub(first_mirror) {
                    None => self.receive(stage, proxy, message, arrays),
                    Some(mirror) => {
                        self.outgoing.push((slot_of(layout, stage.side(), true, mirror), message))
                    }
                }
            }
            let terminals = side.terminals_of.row(master);
            self.outgoing
                .extend(terminals.map(|it| (slot_of(layout, stage.side(), false, it.number()), message)));
            sent += 1;
            is_wide |= stage == Stage::Distances && self.queue.len() + self.outgoing.len() >= WIDEST_TAIL;
        }
        arrays.work.fetch_add(sent, Relaxed);
        earlier.append(&mut self.queue);
        self.queue = earlier;
        is_wide
    }

    /// Whether the stage needs another superstep for this node's sake.
    fn is_busy(&self, stage: Stage) -> bool {
        let can_wake = !matches!(stage, Stage::CountNearer | Stage::CountFurther);
        !self.queue.is_empty() || (can_wake && !self.outgoing.is_empty())
    }

    #[inline]
    fn receive(&mut self, stage: Stage, master: usize, message: Message, arrays: &Arrays) {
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
            _ => return,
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
            None => return,
        };
        // Nothing in a tail is before the frontier, so that never passes anything back.
        if self.visits[position].receive(stage, message) && message.distance > 0 {
            self.queue.push_back((message.distance, position as u32));
        }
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
            return true;
        }
        match stage {
            _ if distance != self.distance => return false,
            Stage::Distances => return false,
            Stage::CountNearer | Stage::CountFurther => {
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

/// Sends each search's outgoing messages, in batches that are tagged with its lane.
struct TailTraffic<'a> {
    layout: &'a Layout,
    arrays: &'a Arrays,
    tails: &'a Tails,
}

impl Traffic for TailTraffic<'_> {
    type Scratch = Batch<Message>;

    fn tasks(&self) -> usize {
        self.tails.searches.len()
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, task: usize, batch: &mut Batch<Message>, exchange: &Exchange) {
        let (lane, search) = &self.tails.searches[task];
        let mut outgoing = std::mem::take(&mut search.lock().outgoing);
        outgoing.sort_unstable_by_key(|&(place, _)| place);
        batch.clear(*lane);
        for to_peer in outgoing.chunk_by(|((one, _), _), ((other, _), _)| one == other) {
            let ((peer, _), _) = to_peer[0];
            to_peer.iter().for_each(|&((_, slot), message)| batch.add(slot, message, peer, exchange));
            batch.send(peer, exchange);
        }
    }

    fn consume(&self, peer: usize, bytes: &[u8], batch: &mut Batch<Message>, _: bool) {
        batch.decode(bytes);
        let Tails { stage, searches } = self.tails;
        let search = searches.iter().find(|(lane, _)| *lane == batch.tag);
        let mut search = search.expect("all nodes search the same tails").1.lock();
        let entering = 1 - stage.side();
        let side = &self.layout.sides[entering];
        for stretch in Stretch::all(self.layout, entering, peer) {
            for position in stretch.positions(&batch.slots, |&slot| slot as usize) {
                let end = stretch.end(batch.slots[position] as usize);
                let mut receive =
                    |master: usize| search.receive(*stage, master, batch.values[position], self.arrays);
                match stretch.has_mirrors {
                    true => side.members.row(end).for_each(|member| receive(member.number())),
                    false => receive(side.terminals.get(end).number()),
                }
            }
        }
    }
}

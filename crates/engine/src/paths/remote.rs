//! The first half of a step: bringing the numbers that cross between nodes.
//!
//! A number is worth sending only down a message slot, and in a lane, that has a target at its far end. A [`Request`]
//! lists such slots. Requests come from an exchange in which the targets ask, or from the record of the
//! forward pass. Asking takes a barrier, so a thin level sends without it, and the far end drops what it does not want.
//!
//! A merging mirror's sum is made as it is sent. A slot that brings numbers holds them until the step is over, and is then one more
//! of the [senders](super::senders).

use std::convert::identity;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::Entry;
use phantom_transport::Exchange;

use super::arrays::{Link, Member};
use super::carry::{Carry, weigh_masks};
use super::formats::Format;
use super::letters::{Letter, Request};
use super::levels::Numbers;
use super::scan::Scan;
use super::sieve::Far;
use super::slots::{Stretch, sender_numbers, slot_of};
use super::store::Lifetime;
use super::sums::MOST_ROWS;
use super::workspace::Scratch;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::interleave::interleave;

/// How a step's numbers travel, and how they are held.
#[derive(Clone, Copy)]
pub(super) struct Cargo {
    pub format: Format,
    /// Whether those that arrive are held in the narrow form, if that is exact.
    pub is_narrow: bool,
    /// Whether they are held even beyond the store's limit.
    pub is_forced: bool,
}

/// The batches of one exchange.
pub(super) struct Crossing<'a> {
    carry: &'a Carry<'a>,
    /// Absent if the targets only ask.
    cargo: Option<Cargo>,
    /// The side by which its batches leave.
    side: usize,
    tasks: Vec<Task>,
    weight: usize,
    arrived: Mutex<Vec<Request>>,
    sent: AtomicUsize,
    has_overflowed: AtomicBool,
}

/// What an exchange has done.
#[derive(Default)]
pub(super) struct Crossed {
    /// The slots that have been asked for, or that have brought numbers.
    pub arrived: Vec<Request>,
    /// The bytes that as many numbers as it sent would take here.
    pub sent_bytes: usize,
    /// Whether the store has refused any that came.
    pub has_overflowed: bool,
}

enum Task {
    /// Those of a peer's slots that it has asked for.
    Requested(Request),
    /// Consecutive slots of a peer.
    Every(usize, Stretch),
    /// Some of a peer's slots in ascending order, each once for each of its masters that takes part.
    Found(usize, Vec<(u32, Entry)>),
}

impl Task {
    fn peer(&self) -> usize {
        let (Self::Requested(Request { peer, .. }) | Self::Every(peer, _) | Self::Found(peer, _)) = *self;
        peer
    }
}

impl<'a> Crossing<'a> {
    /// The targets that the masks have say which lanes they want.
    pub fn asking(carry: &'a Carry) -> Self {
        let side = 1 - carry.side;
        let entries = entries_of(carry, side);
        let masks = &carry.arrays.targets;
        let weight = weigh_masks(masks, carry.lanes, &carry.layout.sides[side]);
        if !are_few(weight, entries) {
            return Self::new(carry, None, side, every_slot(carry, side), entries);
        }
        Self::new(
            carry,
            None,
            side,
            slots_of(carry, side, &masks.list(carry.lanes, carry.workers), weight),
            weight,
        )
    }

    /// The senders' numbers travel: to those who asked, or else to all their neighbours.
    pub fn sending(carry: &'a Carry, cargo: Cargo, requests: Option<Vec<Request>>) -> Self {
        let entries = entries_of(carry, carry.side);
        let (tasks, weight) = match requests {
            _ if entries == 0 || carry.level.lanes & carry.lanes == 0 => (Vec::new(), 0),
            Some(requests) => {
                let slots = requests.iter().map(|request| request.len).sum::<usize>();
                (requests.into_iter().map(Task::Requested).collect(), carry.weight.max(slots * 4))
            }
            None if are_few(carry.weight, entries) => {
                let mut senders = Vec::new();
                carry.level.list(0..usize::MAX, carry.lanes, &mut senders);
                (slots_of(carry, carry.side, &senders, carry.weight), carry.weight)
            }
            None => (every_slot(carry, carry.side), entries),
        };
        Self::new(carry, Some(cargo), carry.side, tasks, weight)
    }

    fn new(carry: &'a Carry, cargo: Option<Cargo>, side: usize, tasks: Vec<Task>, weight: usize) -> Self {
        let tasks = interleave(tasks, carry.layout.numbering.rank(), Task::peer);
        let (arrived, sent, has_overflowed) = Default::default();
        Self { carry, cargo, side, tasks, weight, arrived, sent, has_overflowed }
    }

    pub fn finish(self) -> Crossed {
        let words = Numbers::words(self.sent.into_inner(), self.cargo.is_some_and(|cargo| cargo.is_narrow));
        Crossed {
            arrived: self.arrived.into_inner(),
            sent_bytes: words * size_of::<u32>(),
            has_overflowed: self.has_overflowed.into_inner(),
        }
    }

    /// Finds the masters behind the slots of a task. `requested` has those of a request.
    fn scan(&self, task: &Task, requested: &[Member], mut scan: Scan) -> usize {
        let Carry { layout, lanes, .. } = *self.carry;
        let side = &layout.sides[self.side];
        match task {
            Task::Requested(request) => {
                scan.slots(layout, self.side, request.peer, requested, |position| requested[position].number);
            }
            Task::Every(_, stretch) => {
                let slot = |end: usize| Member::new(end.wrapping_sub(stretch.offset), lanes);
                let ends = stretch.end(stretch.slots.start)..stretch.end(stretch.slots.end);
                match stretch.has_mirrors {
                    true => scan.sweep(&side.members, &side.members.piece(ends), slot),
                    false => side.terminals.for_runs(ends, |first, masters| {
                        scan.pairs(masters.iter().zip(first..).map(|(&master, end)| (slot(end), master)));
                    }),
                }
            }
            Task::Found(_, pairs) => {
                scan.pairs(pairs.iter().map(|&(number, master)| (Member { number, lanes }, master)));
            }
        }
        scan.finish()
    }

    /// Makes the slots of a batch senders. There is nothing if the store refuses their numbers.
    fn hold(&self, Letter { request, slots, numbers, are_narrow }: &mut Letter, cargo: Cargo) -> Option<()> {
        let are_narrow = *are_narrow && cargo.is_narrow;
        let words = Numbers::words(numbers.len(), are_narrow);
        // A slot's only number goes into its head.
        let mut passing = vec![0; if numbers.len() == slots.len() { words } else { 0 }];
        let start = match passing.is_empty() {
            true => self.carry.store.take(words, Lifetime::Step, cargo.is_forced)?.start(),
            false => passing.as_mut_ptr(),
        };
        let mut next = Numbers { start, are_narrow };
        let senders = sender_numbers(self.carry.layout, 1 - self.side, request.peer, slots);
        // SAFETY: there is room for all the numbers, which the store keeps until the step is over.
        unsafe {
            next.update(numbers, |_, number| number);
            self.carry.arrays.senders.add(slots.iter().zip(senders).map(|(&slot, number)| {
                let later = next.skip(slot.count());
                (Member { number, ..slot }, std::mem::replace(&mut next, later))
            }));
        }
        Some(())
    }
}

fn entries_of(carry: &Carry, side: usize) -> usize {
    carry.layout.sides[side].members.len() + carry.layout.sides[side].terminal_count()
}

/// Merges the lanes of links into their slots. It sends those once they fill a batch, but for the last, which may get more.
fn ask(links: &[Link], slots: &mut Vec<Member>, mut send: impl FnMut(&[Member])) {
    for links in links.chunk_by(|link, next| link.row == next.row) {
        let lanes = links.iter().fold(0, |lanes, link| lanes | link.lanes);
        if let Some(last) = slots.last_mut().filter(|last| last.number == links[0].row) {
            last.lanes |= lanes;
            continue;
        }
        if slots.len() == MOST_ROWS {
            send(slots);
            slots.clear();
        }
        slots.push(Member { number: links[0].row, lanes });
    }
}

/// Whether it is quicker to go from masters of some weight to their slots, which takes a sort, than to read so many entries of all slots.
fn are_few(weight: usize, entries: usize) -> bool {
    weight * 16 < entries.max(16 * WORTH_FORKING)
}

/// The slots on one side of a few masters, whose rows there have about some `weight`.
fn slots_of(carry: &Carry, which: usize, members: &[Member], weight: usize) -> Vec<Task> {
    let side = &carry.layout.sides[which];
    let each = members.len().div_ceil((weight / WORTH_FORKING).max(1)).max(1);
    let parts = carry.workers.map(members.chunks(each), |members| {
        let mut by_peer = vec![Vec::new(); side.peers.len()];
        for (lists, is_mirror) in [(&side.neighbours, true), (&side.terminals_of, false)] {
            let first = if is_mirror { side.mirror_proxies().start } else { 0 };
            lists.for_rows(
                members,
                |member| member.number(),
                identity,
                |i, entries| {
                    let master = Entry::new(members[i].number(), false);
                    for end in entries.filter_map(|entry| entry.number().checked_sub(first)) {
                        let (peer, slot) = slot_of(carry.layout, which, is_mirror, end);
                        by_peer[peer].push((slot as u32, master));
                    }
                },
            );
        }
        by_peer
    });
    let task = |peer: usize| {
        let mut pairs = Vec::from_iter(parts.iter().flat_map(|by_peer| &by_peer[peer]).copied());
        pairs.sort_unstable_by_key(|&(slot, _)| slot);
        Task::Found(peer, pairs)
    };
    let peers = (0..side.peers.len()).filter(|&peer| parts.iter().any(|by_peer| !by_peer[peer].is_empty()));
    if parts.len() > 1 { carry.workers.map(peers, task) } else { peers.map(task).collect() }
}

/// All of a side's slots, in the plan's order.
fn every_slot(carry: &Carry, side: usize) -> Vec<Task> {
    let members = &carry.layout.sides[side].members;
    let mut tasks = Vec::new();
    for span in &carry.plan.spans[side] {
        for stretch in Stretch::all(carry.layout, side, span.peer) {
            let ends = if stretch.has_mirrors { &span.mirrors.rows } else { &span.terminals };
            let first = stretch.end(stretch.slots.start);
            let slot = |end: usize| stretch.slots.start + end.saturating_sub(first).min(stretch.slots.len());
            let slots = slot(ends.start)..slot(ends.end);
            // The first of a hub's spans takes all its members.
            let is_repeat =
                || span.mirrors.partial && span.mirrors.entries.start > members.span(ends.clone()).start;
            if !(slots.is_empty() || stretch.has_mirrors && is_repeat()) {
                tasks.push(Task::Every(span.peer, Stretch { slots, ..stretch }));
            }
        }
    }
    tasks
}

impl Traffic for Crossing<'_> {
    type Scratch = ();

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.tasks.len() > 1 && self.weight >= 2 * WORTH_FORKING
    }

    fn produce(&self, task: usize, (): &mut (), exchange: &Exchange) {
        let Carry { lanes, arrays, .. } = *self.carry;
        let task = &self.tasks[task];
        arrays.with_scratch(|Scratch { chunk, sums, letters, listed, .. }| {
            let requested =
                if let Task::Requested(request) = task { letters.slots_of(request) } else { Vec::new() };
            let Some(Cargo { format, .. }) = self.cargo else {
                let mut send = |slots: &[Member]| letters.send(exchange, task.peer(), slots, None);
                listed.clear();
                let mut take = |links: &[Link]| ask(links, listed, &mut send);
                let work = self.scan(
                    task,
                    &requested,
                    Scan::new(chunk, Far::Targets(&arrays.targets), lanes, &mut take),
                );
                (!listed.is_empty()).then(|| send(listed));
                return work;
            };
            let mut send = |slots: &[Member], numbers: &[f64]| {
                self.sent.fetch_add(if numbers.len() > slots.len() { numbers.len() } else { 0 }, Relaxed);
                letters.send(exchange, task.peer(), slots, Some((numbers, format)));
            };
            let mut take = |links: &[Link]| sums.add(links, &arrays.senders, lanes, &mut send);
            let work = self.scan(
                task,
                &requested,
                Scan::new(chunk, Far::sending(&arrays.senders), lanes, &mut take),
            );
            sums.finish(&mut send);
            work
        });
    }

    fn consume(&self, peer: usize, bytes: &[u8], (): &mut (), _: bool) {
        self.carry.arrays.with_scratch(|Scratch { letters, .. }| {
            let mut letter = letters.read(peer, bytes).expect("a batch is as it was written");
            // A node that has withheld its numbers knows that the step will not be taken.
            if self.carry.lanes == 0 {
                return 0;
            }
            match self.cargo.is_none_or(|cargo| self.hold(&mut letter, cargo).is_some()) {
                true => self.arrived.lock().push(letter.request),
                false => self.has_overflowed.store(true, Relaxed),
            }
            0
        });
    }
}

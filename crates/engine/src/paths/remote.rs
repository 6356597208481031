//! The part of a level's sums that crosses between nodes.
//!
//! A number is worth sending only down a message slot, and in a lane, that has a target at its far end. A [`Request`]
//! lists such slots. Requests come from an exchange in which the targets [ask](Carry::ask), or from the record of the
//! forward pass. Asking takes a barrier, so a thin level sends without it, and the far end drops what it does not want.
//!
//! Mirrors hold nothing: a merging mirror's sum is made as it is sent, and what a read copy gets goes straight to its
//! members.

use std::convert::identity;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_runtime::varint;
use phantom_transport::Exchange;

use super::arrays::{Lanes, Link, Member};
use super::carry::{Carry, Party, split};
use super::formats::Format;
use super::numbers::{for_width, plus};
use super::scan::{Chunk, RowIs, Scan};
use super::slots::{Request, Stretch, slot_of};
use super::sums::Sums;
use super::workspace::{Letters, SLOTS, Scratch};
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::lanes::ones;

/// The bytes of numbers at which a batch is sent before it is full.
const NUMBER_BYTES: usize = 32 << 10;

/// The batches of one exchange.
pub(super) struct Crossing<'a> {
    carry: &'a Carry<'a>,
    /// Who sends.
    party: Party<'a>,
    /// Absent if the party only asks.
    format: Option<Format>,
    tasks: Vec<Task>,
    weight: usize,
    /// The requests that have come.
    pub requests: Mutex<Vec<Request>>,
    /// On how many slots numbers have come that some target took.
    pub arrivals: AtomicUsize,
}

enum Task {
    /// Those of a peer's slots that it has asked for.
    Requested(Request),
    /// Consecutive slots of a peer.
    Every(usize, Stretch),
    /// The links from masters to a peer's slots, in ascending order of slot.
    Found(usize, Vec<Link>),
}

impl<'a> Carry<'a> {
    /// The exchange in which the targets say which lanes they want.
    pub fn ask(&'a self) -> Crossing<'a> {
        Crossing::new(self, self.targets, None, None)
    }

    /// The exchange in which the senders' numbers travel: to those who asked, or else to all their neighbours.
    pub fn send(&'a self, format: Format, requests: Option<Vec<Request>>) -> Crossing<'a> {
        Crossing::new(self, self.senders, Some(format), requests)
    }
}

impl<'a> Crossing<'a> {
    fn new(
        carry: &'a Carry,
        party: Party<'a>,
        format: Option<Format>,
        requests: Option<Vec<Request>>,
    ) -> Self {
        let side = &carry.layout.sides[party.side];
        let entries = side.members.len() + side.terminal_count();
        let (tasks, weight) = match (requests, party.members) {
            _ if entries == 0 => (Vec::new(), 0),
            (Some(requests), _) => {
                let slots = requests.iter().map(|request| request.slots.len()).sum::<usize>();
                (requests.into_iter().map(Task::Requested).collect(), slots * 4)
            }
            // Going from the masters to their slots takes a sort.
            (None, Some(members)) if party.weight * 16 < entries.max(16 * WORTH_FORKING) => {
                (slots_of(carry, party, members), party.weight)
            }
            (None, _) => (every_slot(carry, party.side), entries),
        };
        Self {
            carry,
            party,
            format,
            tasks,
            weight,
            requests: Mutex::default(),
            arrivals: AtomicUsize::new(0),
        }
    }

    /// Sends a peer what the party has in the lanes of the slots that `read` scans.
    fn send_slots(
        &self,
        peer: usize,
        scratch: &mut Scratch,
        exchange: &Exchange,
        read: impl FnOnce(&mut Scan),
    ) -> usize {
        let Scratch { chunk, letters, .. } = scratch;
        let mut take = |links: &[Link]| self.write(links, peer, letters, exchange);
        let mut scan = Scan::new(chunk, RowIs::To, self.party.masks, &mut take);
        read(&mut scan);
        let work = scan.finish();
        letters.finish(self.format, peer, exchange);
        work
    }

    fn write(&self, links: &[Link], peer: usize, letters: &mut Letters, exchange: &Exchange) {
        for_width!(self.carry.arrays.numbers.view().width, self.merge(links, peer, letters, exchange));
    }

    /// Merges links from masters into their slots, and adds the slots to the batch.
    fn merge<const N: usize>(&self, links: &[Link], peer: usize, letters: &mut Letters, exchange: &Exchange) {
        let numbers = self.carry.arrays.numbers.view();
        let mut later = links.iter().filter(|_| self.format.is_some());
        let mut load_next =
            || later.next().into_iter().for_each(|it| numbers.prefetch::<N>(it.from as usize, it.lanes));
        (0..AHEAD).for_each(|_| load_next());
        for link in links {
            if link.to != letters.open.number {
                letters.close_slot(self.format);
                letters.open.number = link.to;
                if letters.batch.slots.len() == SLOTS || letters.numbers.len() >= NUMBER_BYTES {
                    letters.finish(self.format, peer, exchange);
                }
            }
            let lanes = link.lanes & self.carry.lanes;
            letters.open.lanes |= lanes;
            if self.format.is_some() {
                load_next();
                let sums = letters.sums.as_chunks_mut::<N>().0;
                for (sums, terms) in sums.iter_mut().zip(numbers.row::<N>(link.from as usize, lanes)) {
                    *sums = plus(*sums, terms);
                }
            }
        }
    }

    /// Adds the numbers of a batch to the targets behind its slots.
    fn absorb(&self, request: Request, chunk: &mut Chunk, mut sums: Sums) -> usize {
        let Request { peer, slots } = request;
        let Carry { layout, targets, record, .. } = *self.carry;
        let mut taken = vec![0; slots.len()];
        let mut take = |links: &[Link]| {
            links.iter().for_each(|link| taken[link.from as usize] |= link.lanes);
            sums.add(links);
        };
        let mut scan = Scan::new(chunk, RowIs::From, targets.masks, &mut take);
        scan.slots(layout, targets.side, peer, &slots, |position| position as u32);
        let work = scan.finish();
        sums.finish();
        self.arrivals.fetch_add(taken.iter().filter(|&&lanes| lanes != 0).count(), Relaxed);
        if let Some(record) = record {
            record.add(Request { peer, slots: used(&slots, taken) });
        }
        work
    }
}

/// The slots from which any lanes were taken, with those lanes.
fn used(slots: &[Member], taken: Vec<Lanes>) -> Vec<Member> {
    let mut used = Vec::from_iter(slots.iter().zip(taken).map(|(&slot, lanes)| Member { lanes, ..slot }));
    used.retain(|slot| slot.lanes != 0);
    used.shrink_to_fit();
    used
}

/// The slots of a few masters.
fn slots_of(carry: &Carry, party: Party, members: &[Member]) -> Vec<Task> {
    let side = &carry.layout.sides[party.side];
    let parts = carry.workers.map(split(members, party.weight), |members| {
        let mut by_peer = vec![Vec::new(); side.peers.len()];
        for (lists, is_mirror) in [(&side.neighbours, true), (&side.terminals_of, false)] {
            let first = if is_mirror { side.mirror_proxies().start } else { 0 };
            lists.for_rows(
                members,
                |member| member.number(),
                identity,
                |i, entries| {
                    let Member { number: from, lanes } = members[i];
                    for end in entries.filter_map(|entry| entry.number().checked_sub(first)) {
                        let (peer, slot) = slot_of(carry.layout, party.side, is_mirror, end);
                        by_peer[peer].push(Link { from, to: slot as u32, lanes });
                    }
                },
            );
        }
        by_peer
    });
    let task = |peer: usize| {
        let mut links = Vec::from_iter(parts.iter().flat_map(|by_peer| &by_peer[peer]).copied());
        links.sort_unstable_by_key(|link| link.to);
        Task::Found(peer, links)
    };
    let peers = (0..side.peers.len()).filter(|&peer| parts.iter().any(|by_peer| !by_peer[peer].is_empty()));
    if parts.len() > 1 { carry.workers.map(peers, task) } else { peers.map(task).collect() }
}

/// All of a side's slots, in the plan's order. A hub's mirror is not shared out, since its slot takes one sum.
fn every_slot(carry: &Carry, side: usize) -> Vec<Task> {
    let members = &carry.layout.sides[side].members;
    let mut tasks = Vec::new();
    for span in &carry.plan.spans[side] {
        let is_first = span.mirrors.entries.start == members.span(span.mirrors.rows.clone()).start;
        for stretch in Stretch::all(carry.layout, side, span.peer) {
            let ends = if stretch.has_mirrors { &span.mirrors.rows } else { &span.terminals };
            let first = stretch.end(stretch.slots.start);
            let slot = |end: usize| stretch.slots.start + end.saturating_sub(first).min(stretch.slots.len());
            let slots = slot(ends.start)..slot(ends.end);
            if !slots.is_empty() && (is_first || !stretch.has_mirrors) {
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
        let Carry { layout, lanes, arrays, .. } = *self.carry;
        let side = &layout.sides[self.party.side];
        arrays.with_scratch(|scratch| match &self.tasks[task] {
            Task::Requested(Request { peer, slots }) => self.send_slots(*peer, scratch, exchange, |scan| {
                scan.slots(layout, self.party.side, *peer, slots, |position| slots[position].number);
            }),
            Task::Every(peer, stretch) => self.send_slots(*peer, scratch, exchange, |scan| {
                let ends = stretch.end(stretch.slots.start)..stretch.end(stretch.slots.end);
                let slot = |end: usize| Member::new(end.wrapping_sub(stretch.offset), lanes);
                match stretch.has_mirrors {
                    true => scan.sweep(&side.members, &side.members.piece(ends), slot),
                    false => side.terminals.for_each(ends, |end, master| scan.pair(slot(end), master)),
                }
            }),
            Task::Found(peer, links) => {
                self.write(links, *peer, &mut scratch.letters, exchange);
                scratch.letters.finish(self.format, *peer, exchange);
                links.len()
            }
        });
    }

    fn consume(&self, peer: usize, bytes: &[u8], (): &mut (), is_alone: bool) {
        self.carry.arrays.with_scratch(|Scratch { chunk, held, letters }| {
            let slots = letters.read(bytes, self.format).expect("a batch is as it was written");
            if self.format.is_some() {
                let sums = self.carry.sums(letters.received.view(), held, is_alone);
                return self.absorb(Request { peer, slots }, chunk, sums);
            }
            self.requests.lock().push(Request { peer, slots });
            0
        });
    }
}

impl Letters {
    /// Adds the open slot to the batch, unless it has no lane.
    #[inline]
    fn close_slot(&mut self, format: Option<Format>) {
        let lanes = self.open.lanes;
        self.open.lanes = 0;
        if let Some(format) = format {
            ones(lanes).for_each(|lane| format.put(std::mem::take(&mut self.sums[lane]), &mut self.numbers));
        }
        if lanes != 0 {
            self.batch.push(self.open.number(), lanes);
        }
    }

    /// Sends the batch unless it is empty, and empties it.
    fn finish(&mut self, format: Option<Format>, peer: usize, exchange: &Exchange) {
        self.close_slot(format);
        if !self.batch.slots.is_empty() {
            let mut out = exchange.buffer(self.numbers.len() + self.batch.slots.len() * 5 + 128);
            varint::put(&mut out, self.numbers.len() as u64);
            out.append(&mut self.numbers);
            self.batch.encode(&mut out);
            self.batch.clear(0);
            exchange.send(peer, out);
        }
    }

    /// Gives a batch's slots, and puts its numbers in `received`.
    fn read(&mut self, mut bytes: &[u8], format: Option<Format>) -> Option<Vec<Member>> {
        let len = varint::read_u32(&mut bytes)?;
        let mut numbers = bytes.split_off(..len as usize)?;
        self.batch.decode(bytes);
        let pairs = self.batch.slots.iter().zip(&self.batch.values);
        let slots = Vec::from_iter(pairs.map(|(&number, &lanes)| Member { number, lanes }));
        self.batch.clear(0);
        if let Some(format) = format {
            let received = self.received.view();
            for (position, slot) in slots.iter().enumerate() {
                for lane in ones(slot.lanes) {
                    received.set(position, lane, format.read(&mut numbers)?);
                }
            }
        }
        Some(slots)
    }
}

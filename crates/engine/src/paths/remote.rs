//! The part of a level's sums that crosses between nodes.
//!
//! A number is worth sending only down a message slot, and in a lane, that has a target at its far end. A [`Request`]
//! lists such slots. Requests come from an exchange in which the targets ask, or from the record of the
//! forward pass. Asking takes a barrier, so a thin level sends without it, and the far end drops what it does not want.
//!
//! Mirrors hold nothing: a merging mirror's sum is made as it is sent, and what a read copy gets goes straight to its
//! members.

use std::convert::identity;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::Entry;
use phantom_transport::Exchange;

use super::arrays::{Link, Member, keep_busy};
use super::carry::{Carry, Party, split};
use super::formats::Format;
use super::hubs::Hubs;
use super::letters::{Envelope, Letters};
use super::local::Local;
use super::numbers::{Rows, with_rows};
use super::scan::{Chunk, Scan};
use super::slots::{Request, Stretch, slot_of};
use super::sums::{Push, gather};
use super::workspace::Scratch;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::interleave::interleave;

/// The batches of one exchange.
pub(super) struct Crossing<'a> {
    carry: &'a Carry<'a>,
    local: &'a Local<'a>,
    /// Those of each side.
    hubs: &'a [Hubs; 2],
    /// Who sends.
    party: Party<'a>,
    /// Absent if the party only asks.
    format: Option<Format>,
    tasks: Vec<Task>,
    weight: usize,
    /// The requests that have come.
    pub requests: Mutex<Vec<Request>>,
    /// On how many slots numbers have come that some target took.
    arrivals: AtomicUsize,
}

enum Task {
    /// Those of a peer's slots that it has asked for.
    Requested(Request),
    /// Consecutive slots of a peer.
    Every(usize, Stretch),
    /// Some of a peer's slots in ascending order, each once for each of its masters that is in the party.
    Found(usize, Vec<(u32, Entry)>),
    /// The slots of a peer's hubs, which have been merged.
    Hubs(usize),
}

impl Task {
    fn peer(&self) -> usize {
        let (Self::Requested(Request { peer, .. })
        | Self::Every(peer, _)
        | Self::Found(peer, _)
        | Self::Hubs(peer)) = *self;
        peer
    }
}

impl<'a> Crossing<'a> {
    /// With a format, the senders' numbers travel: to those who asked, or else to all their neighbours. With none, the
    /// targets say which lanes they want.
    pub fn new(
        carry: &'a Carry,
        local: &'a Local,
        hubs: &'a [Hubs; 2],
        format: Option<Format>,
        requests: Option<Vec<Request>>,
    ) -> Self {
        let party = if format.is_some() { carry.senders } else { carry.targets };
        let side = &carry.layout.sides[party.side];
        let entries = side.members.len() + side.terminal_count();
        let (mut tasks, weight) = match (requests, party.members) {
            _ if entries == 0 => (Vec::new(), 0),
            (Some(mut requests), _) => {
                requests.iter_mut().for_each(|request| hubs[party.side].take_over(request, None));
                let slots = requests.iter().map(|request| request.slots.len()).sum::<usize>();
                (requests.into_iter().map(Task::Requested).collect(), party.weight.max(slots * 4))
            }
            // Going from the masters to their slots takes a sort.
            (None, Some(members)) if party.weight * 16 < entries.max(16 * WORTH_FORKING) => {
                (slots_of(carry, party, members), party.weight)
            }
            (None, _) => {
                hubs[party.side].take_all(carry.lanes);
                (every_slot(carry, party.side), entries)
            }
        };
        tasks.extend(hubs[party.side].merge(carry, party, format.is_some()).into_iter().map(Task::Hubs));
        Self {
            carry,
            local,
            hubs,
            party,
            format,
            tasks: interleave(tasks, carry.layout.numbering.rank(), Task::peer),
            weight,
            requests: Mutex::default(),
            arrivals: AtomicUsize::new(0),
        }
    }

    /// Completes the level's sums once its numbers have come. Says on how many slots any came that some target took.
    pub fn finish(self) -> usize {
        self.local.finish();
        self.hubs[self.carry.targets.side].spread(self.carry).into_iter().for_each(|used| self.record(used));
        self.arrivals.into_inner()
    }

    fn record(&self, used: Request) {
        self.arrivals.fetch_add(used.slots.len(), Relaxed);
        if let Some(record) = self.carry.record {
            record.add(used);
        }
    }

    /// Finds the party's masters behind the slots of a task.
    fn scan(&self, task: &Task, scan: &mut Scan) {
        let Carry { layout, lanes, .. } = *self.carry;
        let side = &layout.sides[self.party.side];
        match task {
            Task::Requested(Request { peer, slots }) => {
                scan.slots(layout, self.party.side, *peer, slots, |position| slots[position].number);
            }
            Task::Every(peer, stretch) => {
                let slot = |end: usize| Member::new(end.wrapping_sub(stretch.offset), lanes);
                for slots in self.hubs[self.party.side].around(*peer, stretch.slots.clone()) {
                    let ends = stretch.end(slots.start)..stretch.end(slots.end);
                    match stretch.has_mirrors {
                        true => scan.sweep(&side.members, &side.members.piece(ends), slot),
                        false => side.terminals.for_each(ends, |end, master| scan.pair(slot(end), master)),
                    }
                }
            }
            Task::Hubs(_) => {}
            Task::Found(_, pairs) => {
                pairs.iter().for_each(|&(number, master)| scan.pair(Member { number, lanes }, master));
            }
        }
    }

    /// Adds the numbers of a batch to the targets behind its slots.
    fn absorb(&self, request: Request, chunk: &mut Chunk, mut push: Push) -> usize {
        let Request { peer, slots } = request;
        let Carry { layout, targets, lanes, record, .. } = *self.carry;
        let mut taken = record.map(|_| vec![0; slots.len()]);
        let mut take = |links: &[Link]| {
            if let Some(taken) = &mut taken {
                links.iter().for_each(|link| taken[link.row as usize] |= link.lanes);
            }
            push.add(links);
        };
        let mut scan = Scan::new(chunk, targets.masks, lanes, &mut take);
        scan.slots(layout, targets.side, peer, &slots, |position| position as u32);
        let work = scan.finish();
        push.finish();
        if let Some(taken) = taken {
            let mut used = Vec::new();
            keep_busy(slots.iter().zip(taken).map(|(&slot, lanes)| Member { lanes, ..slot }), &mut used);
            used.shrink_to_fit();
            self.record(Request { peer, slots: used });
        }
        work
    }
}

/// Merges the numbers of masters into their slots.
#[inline(never)]
fn merge<const W: usize>(senders: Rows<W>, links: &[Link], letters: &mut Letters, envelope: Envelope) {
    gather(
        senders,
        links,
        |_| (),
        #[inline(always)]
        |slot, sums| letters.add(slot, sums, envelope),
    );
}

/// Merges only their lanes.
fn merge_lanes(links: &[Link], letters: &mut Letters, envelope: Envelope) {
    for links in links.chunk_by(|link, next| link.row == next.row) {
        let lanes = links.iter().fold(0, |lanes, link| lanes | link.lanes);
        letters.add_slot(Member { number: links[0].row, lanes }, envelope);
    }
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
                    let master = Entry::new(members[i].number(), false);
                    for end in entries.filter_map(|entry| entry.number().checked_sub(first)) {
                        let (peer, slot) = slot_of(carry.layout, party.side, is_mirror, end);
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
    let mut tasks = Vec::new();
    for span in &carry.plan.spans[side] {
        for stretch in Stretch::all(carry.layout, side, span.peer) {
            let ends = if stretch.has_mirrors { &span.mirrors.rows } else { &span.terminals };
            let first = stretch.end(stretch.slots.start);
            let slot = |end: usize| stretch.slots.start + end.saturating_sub(first).min(stretch.slots.len());
            let slots = slot(ends.start)..slot(ends.end);
            let is_of_hub = stretch.has_mirrors && span.mirrors.partial;
            if !slots.is_empty() && !is_of_hub {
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
        let peer = task.peer();
        let envelope = Envelope { peer, format: self.format, exchange };
        arrays.with_scratch(|Scratch { chunk, letters, .. }| {
            if let Task::Hubs(_) = task {
                self.hubs[self.party.side].send(letters, envelope);
            }
            let mut take = |links: &[Link]| match self.format {
                Some(_) => with_rows!(arrays.numbers, |rows| merge(rows, links, letters, envelope)),
                None => merge_lanes(links, letters, envelope),
            };
            let mut scan = Scan::new(chunk, self.party.masks, lanes, &mut take);
            self.scan(task, &mut scan);
            let work = scan.finish();
            letters.send(envelope);
            work
        });
    }

    fn consume(&self, peer: usize, bytes: &[u8], (): &mut (), is_alone: bool) {
        self.carry.arrays.with_scratch(|Scratch { chunk, held, letters }| {
            let mut request =
                Request { peer, slots: letters.read(bytes).expect("a batch is as it was written") };
            if self.format.is_some() {
                self.hubs[self.carry.targets.side].take_over(&mut request, Some(&letters.numbers));
                return self.absorb(request, chunk, self.carry.push(&letters.numbers, held, is_alone));
            }
            self.requests.lock().push(request);
            0
        });
    }

    fn meanwhile(&self) -> bool {
        self.local.add_for_a_while()
    }
}

//! The mirrors that have too many members for one thread.
//!
//! A hub may have a tenth of a node's masters behind one message slot, and a level may consist of little else. So all
//! threads [merge](Hubs::merge) such a slot's sum before the exchange, and [spread](Hubs::spread) what it brings afterwards.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_layout::{Layout, ListPiece};
use phantom_runtime::Workers;

use super::arrays::{Lanes, Link, Masks, Member, within};
use super::carry::{Carry, Party};
use super::letters::{Envelope, Letters};
use super::numbers::{Numbers, Rows, with_rows};
use super::scan::{Chunk, Scan};
use super::slots::{Request, slot_of};
use super::sums::gather;
use super::workspace::Scratch;
use crate::channel::WORTH_FORKING;

/// A mirror with more members than this is a hub's.
const MOST_MEMBERS: usize = WORTH_FORKING / 4;

/// The members that a thread takes at a time.
const PIECE: usize = 4 * WORTH_FORKING;

/// One side's mirrors of hubs, in order of peer and slot. Between exchanges, all masks are empty.
pub(super) struct Hubs {
    /// The peer and the slot of each.
    slots: Vec<(usize, usize)>,
    /// Their members, each piece after the position of its hub.
    pieces: Vec<(usize, ListPiece)>,
    numbers: Numbers,
    /// The lanes in which each has yet to be merged or spread.
    due: Masks,
    /// The lanes in which that has found any member.
    found: Masks,
}

impl Hubs {
    pub fn new(layout: &Layout, side: usize, width: usize, workers: &Workers) -> Self {
        let members = &layout.sides[side].members;
        let mirrors = workers.map(&layout.sides[side].peers, |peer| {
            let pieces = members.pieces(peer.mirrors.clone(), MOST_MEMBERS);
            Vec::from_iter(pieces.iter().filter(|piece| piece.partial).map(|piece| piece.rows.start))
        });
        let mut mirrors = mirrors.concat();
        mirrors.dedup();
        let pieces_of = |(hub, &mirror): (usize, &usize)| {
            members.pieces(mirror..mirror + 1, PIECE).into_iter().map(move |piece| (hub, piece))
        };
        Self {
            slots: mirrors.iter().map(|&mirror| slot_of(layout, side, true, mirror)).collect(),
            pieces: mirrors.iter().enumerate().flat_map(pieces_of).collect(),
            numbers: Numbers::new(mirrors.len(), width),
            due: Masks::new(mirrors.len(), workers),
            found: Masks::new(mirrors.len(), workers),
        }
    }

    /// Takes over those slots of a request that are its own. If they have brought numbers, those have a row for each slot.
    pub fn take_over(&self, request: &mut Request, brought: Option<&Numbers>) {
        let Request { peer, slots } = request;
        let (Some(first), Some(last)) = (slots.first(), slots.last()) else { return };
        for hub in self.among(*peer, first.number()..last.number() + 1) {
            let Ok(position) = slots.binary_search_by_key(&self.slots[hub].1, |slot| slot.number()) else {
                continue;
            };
            let lanes = slots[position].lanes;
            slots[position].lanes = 0;
            self.due.set(hub, lanes);
            if let Some(brought) = brought {
                with_rows!(brought, |rows| self.numbers.rows().write(hub, rows.read(position, lanes)));
            }
        }
    }

    /// Takes over all its slots.
    pub fn take_all(&self, lanes: Lanes) {
        (0..self.slots.len()).for_each(|hub| self.due.set(hub, lanes));
    }

    /// The runs of some of a peer's slots that lie between its own.
    pub fn around(&self, peer: usize, slots: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let own = self.slots[self.among(peer, slots.clone())].iter().map(|&(_, slot)| slot);
        let starts = [slots.start].into_iter().chain(own.clone().map(|slot| slot + 1));
        starts.zip(own.chain([slots.end])).map(|(start, end)| start..end).filter(|run| !run.is_empty())
    }

    /// Merges the lanes of a party into the slots that it has taken over, and perhaps their numbers. Gives the peers to
    /// which it must then [send](Self::send).
    pub fn merge(&self, carry: &Carry, party: Party, has_numbers: bool) -> Vec<usize> {
        let lock = Mutex::new(());
        self.for_each_piece(carry, |scratch, hub, piece, _| {
            self.scan(carry, party, &mut scratch.chunk, hub, piece, &mut |links| match has_numbers {
                true => with_rows!(carry.arrays.numbers, |rows| self.add(rows, links, &lock)),
                false => self.note(hub, links),
            })
        });
        let busy = (0..self.slots.len()).filter(|&hub| self.found.get(hub) != 0);
        let mut peers = Vec::from_iter(busy.map(|hub| self.slots[hub].0));
        peers.dedup();
        peers
    }

    /// Adds what it has merged for a peer to an empty batch.
    pub fn send(&self, letters: &mut Letters, envelope: Envelope) {
        for hub in self.among(envelope.peer, 0..usize::MAX) {
            let slot = self.take_found(hub);
            if slot.lanes != 0 {
                with_rows!(self.numbers, |rows| letters.add(slot, rows.read(hub, slot.lanes), envelope));
            }
        }
    }

    /// Adds the numbers that it has taken over to the targets. Gives the slots that were of use.
    pub fn spread(&self, carry: &Carry) -> Vec<Request> {
        self.for_each_piece(carry, |Scratch { chunk, held, .. }, hub, piece, is_alone| {
            let mut push = carry.push(&self.numbers, held, is_alone);
            let work = self.scan(carry, carry.targets, chunk, hub, piece, &mut |links| {
                self.note(hub, links);
                push.add(links);
            });
            push.finish();
            work
        });
        let mut found = (0..self.slots.len()).map(|hub| self.take_found(hub));
        let requests = self.slots.chunk_by(|slot, next| slot.0 == next.0).map(|of_peer| Request {
            peer: of_peer[0].0,
            slots: within(&Vec::from_iter(found.by_ref().take(of_peer.len())), carry.lanes),
        });
        requests.filter(|request| !request.slots.is_empty()).collect()
    }

    /// Calls `work` with each hub that is due and each of its pieces, and with whether its thread is alone.
    fn for_each_piece(
        &self,
        carry: &Carry,
        work: impl Fn(&mut Scratch, usize, &ListPiece, bool) -> usize + Sync,
    ) {
        let due = Vec::from_iter(self.pieces.iter().filter(|(hub, _)| self.due.get(*hub) != 0));
        let entries = due.iter().map(|(_, piece)| piece.entries.len()).sum::<usize>();
        let workers = carry.workers.at_most(due.len().min(entries / WORTH_FORKING));
        workers.map(&due, |(hub, piece)| {
            carry.arrays.with_scratch(|scratch| work(scratch, *hub, piece, workers.threads() == 1));
        });
        due.iter().for_each(|(hub, _)| self.due.set(*hub, 0));
    }

    /// Gives `take` the links to a party's masters in a piece, and says how much it looked at.
    fn scan(
        &self,
        carry: &Carry,
        party: Party,
        chunk: &mut Chunk,
        hub: usize,
        piece: &ListPiece,
        take: &mut dyn FnMut(&[Link]),
    ) -> usize {
        let mut scan = Scan::new(chunk, party.masks, carry.lanes, take);
        scan.sweep(&carry.layout.sides[party.side].members, piece, |_| Member::new(hub, self.due.get(hub)));
        scan.finish()
    }

    #[inline(never)]
    fn add<const W: usize>(&self, senders: Rows<W>, links: &[Link], lock: &Mutex<()>) {
        let add = |hub: Member, sums| {
            let _lock = lock.lock();
            let earlier = self.found.all()[hub.number()].fetch_or(hub.lanes, Relaxed);
            self.numbers.rows().add(hub.number(), hub.lanes, hub.lanes & !earlier, sums);
        };
        gather(senders, links, |_| (), add);
    }

    fn note(&self, hub: usize, links: &[Link]) {
        self.found.all()[hub].fetch_or(links.iter().fold(0, |lanes, link| lanes | link.lanes), Relaxed);
    }

    /// A hub's slot with the lanes that were found, which it forgets.
    fn take_found(&self, hub: usize) -> Member {
        let slot = Member::new(self.slots[hub].1, self.found.get(hub));
        self.found.set(hub, 0);
        slot
    }

    /// The positions of the hubs that have any of some slots with a peer.
    fn among(&self, peer: usize, slots: Range<usize>) -> Range<usize> {
        let position = |slot: usize| self.slots.partition_point(|&other| other < (peer, slot));
        position(slots.start)..position(slots.end)
    }
}

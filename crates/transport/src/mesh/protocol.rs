//! One member's side of an exchange, as a state machine that does no I/O.
//!
//! The consumer's calls and the neighbours' frames go in, and frames for neighbours come out of
//! [`Protocol::take_frames`]. One superstep goes like this:
//!
//! 1. [`send`](Protocol::send) gives each batch a route of up to three [legs](Leg), and counts it on every hop.
//! 2. [`arrive`](Protocol::arrive) sends those counts up the barrier's trees. Each root adds up those of all and releases
//!    the barrier, which tells each member how many batches it must receive and how many it must forward.
//! 3. Meanwhile [`handle_frame`](Protocol::handle_frame) puts batches in the inbox, or forwards them.
//! 4. [`depart`](Protocol::depart) succeeds once the member has handed out and forwarded that many.
//!
//! A member may be a hop on its own routes. It then sends a frame to itself, which never reaches a socket.
//!
//! **Why it cannot deadlock.** A member forwards only for its current superstep, and departs only when it has
//! sealed every bundle of that superstep. So each hop carries supersteps in order, and an early bundle can never
//! take the credit that a current one needs. Within a superstep, each leg waits only for the next, and the last
//! waits only for consumers. Barrier frames and credits need no credit.

mod superstep;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

pub(super) use self::superstep::Delivery;
use self::superstep::{FORWARDED_LEGS, Superstep, Transit};
use super::barrier::Report;
use super::hops::Hops;
use super::pool::{Buffer, CREDIT_STEP, Pool, Shares};
use super::route::{Hop, Leg, Router};
use super::tree::Tree;
use super::unwritten::Unwritten;
use super::wire::{self, BatchSpan, Frame, Header, Kind};
use super::{MAX_BATCH, Merge};

/// What a neighbour did that a correct member cannot. It completes the sentence "lost the node because…".
pub(super) type Violation = &'static str;

/// Room in a barrier frame for the counts of a small exchange, so that its buffer need not grow.
const COUNTS_BYTES: usize = 64;

pub(super) struct Protocol {
    router: Router,
    tree: Tree,
    hops: Hops,
    current: Superstep,
    /// What has come early. No member can be two supersteps ahead, because that takes a barrier with this one.
    next: Superstep,
    /// The rank that the latest barrier waited for.
    pub last_to_arrive: usize,
}

/// What the consumer and the channel may ask.
impl Protocol {
    pub fn new(channel: u64, rank: usize, router: Router, pool: Arc<Pool>) -> Self {
        Self {
            tree: Tree::new(&router.machines, rank),
            router,
            hops: Hops::new(channel, rank, pool),
            current: Superstep::default(),
            next: Superstep::default(),
            last_to_arrive: 0,
        }
    }

    pub fn superstep(&self) -> u64 {
        self.hops.superstep
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// Whether the consumer may produce more, which it may until too much is waiting to leave.
    pub fn has_room(&self) -> bool {
        self.hops.has_room(None, self.shares())
    }

    /// Whether a consumer that ran out of room may produce again. Its threads are then woken once for many batches, and
    /// not for each that leaves, while the other half of the backlog keeps the links busy.
    pub fn has_room_again(&self) -> bool {
        let shares = self.shares();
        self.hops.has_room(None, Shares { backlog: shares.backlog.div_ceil(2), ..shares })
    }

    /// The count of the bundles that have been [taken](Self::take_frames) and not yet written, which their taker keeps.
    pub fn unwritten(&self) -> &Arc<Unwritten> {
        &self.hops.unwritten
    }

    /// The bytes in the inbox if they are worth waking the consumer for, and otherwise 0.
    ///
    /// At the barrier, small batches are left to pile up until the last of them has come, or until a sender may
    /// need their credit. That saves a wake-up for each.
    pub fn bytes_worth_waking_for(&self) -> usize {
        let Superstep { inbox, inbox_bytes, handed_out, reduction, .. } = &self.current;
        let has_all = self.expected(Leg::ToDestination) == Some(handed_out + inbox.len());
        let owes_credit = *inbox_bytes >= CREDIT_STEP;
        if has_all || owes_credit || !reduction.has_arrived() { *inbox_bytes } else { 0 }
    }

    /// Whether this member has sent or arrived in its current superstep.
    pub fn has_begun(&self) -> bool {
        let Superstep { unrouted, sent, reduction, .. } = &self.current;
        !unrouted.is_empty() || !sent.is_empty() || reduction.has_arrived()
    }

    /// Whether bundles of a superstep that this member has finished are still waiting for credit.
    pub fn has_unsent_bundles(&self) -> bool {
        self.hops.has_unsent_from_earlier_supersteps()
    }

    /// Whether the barrier has been released, and every batch that it counted has been handed out or forwarded.
    pub fn may_depart(&self) -> bool {
        self.expected(Leg::ToDestination) == Some(self.current.handed_out)
            && FORWARDED_LEGS.iter().all(|&(leg, _)| self.has_forwarded_all(leg))
    }

    /// Whether only a frame from another member can bring this one closer to departing.
    pub fn is_starved(&self) -> bool {
        let Superstep { reduction, transit, .. } = &self.current;
        // The inbox need not be empty, since small batches lie there unread until the rest have come.
        let is_idle = self.bytes_worth_waking_for() == 0 && transit.iter().all(|bundles| bundles.is_empty());
        reduction.has_arrived() && is_idle && !self.may_depart()
    }

    fn shares(&self) -> Shares {
        let shares = self.hops.pool.shares(self.router.neighbours());
        let widest = self.router.widest_window_among(self.hops.pool.exchanges());
        Shares { window: shares.window.min(widest), ..shares }
    }

    /// How many batches must come to this member on a leg. It is known once the barrier has been released.
    fn expected(&self, leg: Leg) -> Option<usize> {
        self.current.release.as_ref().map(|release| release.expected(self.hops.rank, leg))
    }

    fn has_forwarded_all(&self, leg: Leg) -> bool {
        self.expected(leg) == Some(self.current.forwarded[leg as usize])
    }
}

/// What the consumer does in a superstep.
impl Protocol {
    /// Sends a batch to another member.
    ///
    /// The best route depends on how much this member sends in the whole superstep. So the first batches are held
    /// back, until there are enough to make the superstep heavy or until the member arrives.
    pub fn send(&mut self, to: usize, mut batch: Vec<u8>) {
        let rank = self.hops.rank;
        assert!(to < self.router.size() && to != rank, "rank {rank} cannot send to {to}");
        assert!(batch.len() <= MAX_BATCH, "a batch of {} bytes is too large", batch.len());
        assert!(!self.current.reduction.has_arrived(), "a batch is sent before arriving");
        wire::append_trailer(&mut batch, rank, to);

        let Superstep { unrouted, first_leg, .. } = &mut self.current;
        if first_leg.is_none() && unrouted.len() + batch.len() <= self.router.light_bytes() {
            unrouted.extend_from_slice(&batch);
            return;
        }
        let leg = self.route_held_batches(|router, _, exchanges| router.heavy_leg(exchanges));
        let hop = self.count_route(to, leg);
        let bundle = self.hops.pool.adopt(batch);
        self.hops.send(hop, bundle, self.shares());
        self.handle_own_frames();
    }

    /// Hands out the next batch of the current superstep, if one has come.
    pub fn receive(&mut self) -> Option<Delivery> {
        let delivery = self.current.inbox.pop_front()?;
        self.current.handed_out += 1;
        if delivery.ends_bundle {
            self.current.inbox_bytes -= delivery.bundle.len();
        }
        Some(delivery)
    }

    /// Notes that the consumer is done with a batch. The last of a bundle returns the bundle's credit.
    pub fn consumed(&mut self, delivery: &Delivery) {
        if delivery.ends_bundle {
            let hop = Hop { neighbour: delivery.neighbour, leg: Leg::ToDestination };
            self.hops.return_credit(hop, delivery.bundle.len());
            self.handle_own_frames();
        }
    }

    /// Ends this member's sending, and adds `value` to the barrier's reduction.
    pub fn arrive(&mut self, value: Vec<u8>, merge: Merge) {
        let leg = self.route_held_batches(|router, held, exchanges| {
            let bytes = held.last().map_or(0, |batch| batch.with_trailer().end);
            router.light_leg(bytes, exchanges, || {
                held.iter().map(|batch| batch.to).collect::<BTreeSet<_>>().len()
            })
        });
        let rank = self.hops.rank;
        let counts = std::mem::take(&mut self.current.sent);
        let has_sent = !counts.is_empty();
        self.current.reduction.arrive(rank, Report { counts, value, last_to_arrive: rank }, merge);
        // The barrier has further to go than the batches, so it leaves first.
        self.report_upward();
        if has_sent {
            self.hops.seal_leg(leg, self.shares());
        }
        self.forward();
        self.handle_own_frames();
    }

    /// Begins the next superstep if this member [may](Self::may_depart), and returns the reduced value.
    pub fn depart(&mut self) -> Option<Vec<u8>> {
        if !self.may_depart() {
            return None;
        }
        let next = std::mem::take(&mut self.next);
        let release = std::mem::replace(&mut self.current, next).release?;
        self.hops.superstep += 1;
        self.last_to_arrive = release.last_to_arrive;
        // Bundles that came early have been waiting for this.
        self.forward();
        self.handle_own_frames();
        Some(release.value)
    }

    /// Counts a batch on each hop of its route, and returns the first hop.
    fn count_route(&mut self, to: usize, leg: Leg) -> Hop {
        for hop in self.router.route(self.hops.rank, to, leg) {
            self.current.sent.add(hop);
        }
        self.router.first_hop(self.hops.rank, to, leg)
    }

    /// Returns this superstep's first leg. If it has none yet, `choose` picks one from the batches that were held back
    /// and the number of open exchanges, and those batches are sent on it.
    fn route_held_batches(&mut self, choose: fn(&Router, &[BatchSpan], usize) -> Leg) -> Leg {
        if let Some(leg) = self.current.first_leg {
            return leg;
        }
        let held = std::mem::take(&mut self.current.unrouted);
        let batches = wire::batches(&held, self.router.size()).expect("this member wrote the bundle");
        let leg = choose(&self.router, &batches, self.hops.pool.exchanges());
        self.current.first_leg = Some(leg);
        let shares = self.shares();
        for batch in batches {
            let hop = self.count_route(batch.to.into(), leg);
            self.hops.append(hop, &held[batch.with_trailer()], shares);
        }
        leg
    }
}

/// Frames, to and from neighbours.
impl Protocol {
    /// Takes the frames that are ready to leave, each with the rank of its neighbour.
    pub fn take_frames(&mut self) -> impl Iterator<Item = (usize, Frame)> {
        self.hops.outbox.drain(..)
    }

    /// Queues a frame of the current superstep that needs no credit.
    pub fn send_control(&mut self, to: usize, kind: Kind, number: u64, payload: Vec<u8>) {
        self.hops.send_control(to, kind, number, payload);
    }

    /// Takes in a neighbour's bundle, credit or barrier frame. Repeated and stale ones have no effect.
    pub fn handle_frame(&mut self, frame: Frame) -> Result<(), Violation> {
        if frame.header.sender == self.hops.rank || frame.header.sender >= self.router.size() {
            return Err("it has a different list of members");
        }
        self.apply(frame)?;
        self.handle_own_frames();
        Ok(())
    }

    /// Goes on forwarding, now that fewer bundles are [unwritten](Self::unwritten).
    pub fn bundles_written(&mut self) {
        self.forward();
        self.handle_own_frames();
    }

    fn handle_own_frames(&mut self) {
        while let Some(frame) = self.hops.to_self.pop_front() {
            // This fails only if a neighbour made up counts. The member then starves, which its channel notices.
            let _ = self.apply(frame);
        }
    }

    fn apply(&mut self, Frame { header, payload }: Frame) -> Result<(), Violation> {
        let Header { sender, superstep, number, .. } = header;
        let size = self.router.size();
        let report =
            || Report::decode(&payload, size, number as usize).ok_or("it sent a malformed barrier report");
        match header.kind {
            Kind::Bundle(leg) => self.accept_bundle(header, leg, payload)?,
            Kind::Credit(leg) => self.hops.credit(Hop { neighbour: sender, leg }, number, self.shares()),
            Kind::Arrived if superstep >= self.superstep() => {
                let leads_one =
                    |subtrees: &[Range<usize>]| subtrees.iter().any(|subtree| subtree.start == sender);
                let reduction = if leads_one(&self.tree.children) {
                    &mut self.state_of(superstep)?.reduction
                } else if leads_one(&self.tree.others) {
                    &mut self.state_of(superstep)?.among_roots
                } else {
                    return Err("it has a different list of members");
                };
                reduction.add(sender, report()?);
                self.report_upward();
            }
            Kind::Released if superstep == self.superstep() && self.current.release.is_none() => {
                self.release(report()?);
            }
            // These are replays of barrier frames, and the kinds that the channel handles itself.
            _ => {}
        }
        self.forward();
        Ok(())
    }

    fn state_of(&mut self, superstep: u64) -> Result<&mut Superstep, Violation> {
        match superstep.checked_sub(self.superstep()) {
            Some(0) => Ok(&mut self.current),
            Some(1) => Ok(&mut self.next),
            _ => Err("it is out of step"),
        }
    }

    /// Stores a bundle if it is the next in its hop's sequence. This is what delivers each batch exactly once.
    fn accept_bundle(&mut self, header: Header, leg: Leg, bundle: Buffer) -> Result<(), Violation> {
        let hop = Hop { neighbour: header.sender, leg };
        let inflow = self.hops.inflows.entry(hop).or_default();
        let sequence = header.number >> u8::BITS;
        if sequence < inflow.next_sequence {
            return Ok(());
        }
        if sequence > inflow.next_sequence {
            return Err("a bundle from it was lost");
        }
        inflow.next_sequence += 1;
        inflow.step_bits = header.number as u8;
        // A smaller step may make a credit due at once, and a small bundle does not wake the consumer to find that out.
        self.hops.return_credit(hop, 0);
        let batches = wire::batches(&bundle, self.router.size()).ok_or("it sent a malformed bundle")?;
        self.state_of(header.superstep)?.store(hop, bundle, batches);
        Ok(())
    }

    /// Moves bundles in transit to their next hops, as far as the backlog allows.
    ///
    /// A bundle that is only partly filled stays open until the last batch to forward has come. Passing each
    /// batch on at once would make as many small writes as direct routing does.
    fn forward(&mut self) {
        let shares = self.shares();
        for (leg, next_leg) in FORWARDED_LEGS {
            while !self.current.transit[leg as usize].is_empty()
                && self.hops.has_room(Some(next_leg), shares)
                && let Some(transit) = self.current.transit[leg as usize].pop_front()
            {
                self.current.forwarded[leg as usize] += transit.batches.len();
                self.forward_bundle(transit, leg, shares);
            }
            if self.has_forwarded_all(leg) {
                self.hops.seal_leg(next_leg, shares);
            }
        }
    }

    /// Sorts one bundle's batches by their next hop, copying each run of them that goes the same way.
    fn forward_bundle(&mut self, Transit { neighbour, bundle, batches }: Transit, leg: Leg, shares: Shares) {
        self.hops.return_credit(Hop { neighbour, leg }, bundle.len());
        let next_hop =
            |batch: &BatchSpan| self.router.hop_after(leg, batch.to.into()).expect("the route goes on");
        for run in batches.chunk_by(|a, b| next_hop(a) == next_hop(b)) {
            let hop = next_hop(&run[0]);
            if run.len() == batches.len() {
                // They all go the same way, so the bundle may need no copy.
                return self.hops.send(hop, bundle, shares);
            }
            let bytes = run[0].with_trailer().start..run[run.len() - 1].with_trailer().end;
            self.hops.append(hop, &bundle[bytes], shares);
        }
    }

    /// Once this member's whole subtree has arrived, tells its parent. A root tells the other roots instead, and
    /// releases the barrier in its own tree once it has heard from them all.
    fn report_upward(&mut self) {
        if let Some((report, merge)) = self.current.reduction.take_if_complete(self.tree.children.len()) {
            if let Some(parent) = self.tree.parent {
                return self.send_report(parent, Kind::Arrived, &report, 0..self.router.size());
            }
            for tree in self.tree.others.clone() {
                self.send_report(tree.start, Kind::Arrived, &report, tree);
            }
            self.current.among_roots.arrive(self.hops.rank, report, merge);
        }
        if let Some((report, _)) = self.current.among_roots.take_if_complete(self.tree.others.len()) {
            self.release(report);
        }
    }

    /// Keeps the barrier's outcome, and sends each child the part of it that its subtree needs.
    fn release(&mut self, report: Report) {
        for subtree in self.tree.children.clone() {
            self.send_report(subtree.start, Kind::Released, &report, subtree);
        }
        self.current.release = Some(report);
    }

    fn send_report(&mut self, to: usize, kind: Kind, report: &Report, ranks: Range<usize>) {
        let mut payload = self.hops.pool.lend(report.value.len() + COUNTS_BYTES);
        report.encode(ranks, &mut payload);
        self.send_control(to, kind, report.last_to_arrive as u64, payload);
    }
}

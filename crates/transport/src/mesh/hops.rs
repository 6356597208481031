//! The [flow control](super::flow) of all of one member's hops, and the queue of frames that results.
//!
//! The protocol decides which hop a batch takes. This decides when it leaves, and with which others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::flow::{Inflow, Outflow, Sealed};
use super::pool::{Buffer, Pool, Shares};
use super::route::{Hop, LEGS, Leg};
use super::unwritten::Unwritten;
use super::wire::{Frame, Header, Kind};

pub(super) struct Hops {
    channel: u64,
    pub rank: usize,
    pub pool: Arc<Pool>,
    pub superstep: u64,
    outflows: BTreeMap<Hop, Outflow>,
    pub inflows: BTreeMap<Hop, Inflow>,
    /// By leg: the memory of bundles that wait for credit.
    backlog: [usize; LEGS],
    /// The bundles that have had their credit, and wait for a socket.
    pub unwritten: Arc<Unwritten>,
    /// By leg: the neighbours that may have an open bundle.
    unsealed: [Vec<usize>; LEGS],
    /// Frames that are ready to leave, each with the rank of its neighbour.
    pub outbox: Vec<(usize, Frame)>,
    /// Frames for this member itself.
    pub to_self: VecDeque<Frame>,
}

impl Hops {
    pub fn new(channel: u64, rank: usize, pool: Arc<Pool>) -> Self {
        Self {
            channel,
            rank,
            pool,
            superstep: 0,
            outflows: BTreeMap::new(),
            inflows: BTreeMap::new(),
            backlog: [0; LEGS],
            unwritten: Arc::default(),
            unsealed: Default::default(),
            outbox: Vec::new(),
            to_self: VecDeque::new(),
        }
    }

    pub fn has_unsent_from_earlier_supersteps(&self) -> bool {
        self.outflows.values().any(|flow| flow.has_unsent_before(self.superstep))
    }

    /// Whether the bundles that have yet to leave, on one leg or else on all, are within the backlog's share.
    pub fn has_room(&self, leg: Option<Leg>, shares: Shares) -> bool {
        let waiting = leg.map_or_else(|| self.backlog.iter().sum(), |leg| self.backlog[leg as usize]);
        self.unwritten.is_below(leg, shares.backlog.saturating_sub(waiting))
    }

    /// Sends a large bundle as it is, after whatever was open on its hop. A small one is copied into the open one.
    pub fn send(&mut self, hop: Hop, bundle: Buffer, shares: Shares) {
        if bundle.len() < shares.bundle / 2 {
            return self.append(hop, &bundle, shares);
        }
        self.seal(hop, shares);
        self.outflows.entry(hop).or_default().adopt(bundle);
        self.seal(hop, shares);
    }

    /// Copies batches, with their trailers, into the hop's open bundle.
    pub fn append(&mut self, hop: Hop, batches: &[u8], shares: Shares) {
        let flow = self.outflows.entry(hop).or_default();
        if flow.open_bytes() == 0 {
            self.unsealed[hop.leg as usize].push(hop.neighbour);
        }
        flow.append(&self.pool, batches);
        // The next batches are probably of the same size, so the bundle is full if those would not fit.
        if flow.open_bytes() + batches.len() > shares.bundle {
            self.seal(hop, shares);
        }
    }

    /// Seals every open bundle of a leg, because nothing more will come for it in this superstep.
    pub fn seal_leg(&mut self, leg: Leg, shares: Shares) {
        for neighbour in std::mem::take(&mut self.unsealed[leg as usize]) {
            self.seal(Hop { neighbour, leg }, shares);
        }
    }

    /// Takes in a neighbour's credit, and sends the bundles that were waiting for it.
    pub fn credit(&mut self, hop: Hop, consumed_bytes: u64, shares: Shares) {
        self.outflows.entry(hop).or_default().credit(consumed_bytes);
        self.send_what_has_credit(hop, shares);
    }

    /// Notes that a bundle from a neighbour has been consumed or forwarded, and sends credit if enough is owed.
    pub fn return_credit(&mut self, hop: Hop, bytes: usize) {
        if let Some(total) = self.inflows.entry(hop).or_default().consume(bytes) {
            self.send_control(hop.neighbour, Kind::Credit(hop.leg), total, Vec::new());
        }
    }

    /// Queues a frame of the current superstep that needs no credit.
    pub fn send_control(&mut self, to: usize, kind: Kind, number: u64, payload: Vec<u8>) {
        self.queue(to, kind, self.superstep, number, self.pool.adopt(payload));
    }

    fn seal(&mut self, hop: Hop, shares: Shares) {
        self.backlog[hop.leg as usize] += self.outflows.entry(hop).or_default().seal(self.superstep);
        self.send_what_has_credit(hop, shares);
    }

    fn send_what_has_credit(&mut self, hop: Hop, shares: Shares) {
        while let Some(Sealed { superstep, sequence, bundle }) =
            self.outflows.get_mut(&hop).and_then(|flow| flow.release(shares.window))
        {
            self.backlog[hop.leg as usize] -= bundle.capacity();
            let number = sequence << u8::BITS | u64::from(self.outflows[&hop].step_bits);
            self.queue(hop.neighbour, Kind::Bundle(hop.leg), superstep, number, bundle);
        }
    }

    fn queue(&mut self, to: usize, kind: Kind, superstep: u64, number: u64, payload: Buffer) {
        let header = Header { channel: self.channel, superstep, number, sender: self.rank, kind };
        let frame = Frame { header, payload };
        if to == self.rank { self.to_self.push_back(frame) } else { self.outbox.push((to, frame)) }
    }
}

//! What one member holds of one superstep: what it has sent, what has come, and how far the barrier is.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::mesh::barrier::{Counts, Reduction, Report};
use crate::mesh::pool::Buffer;
use crate::mesh::route::{Hop, Leg};
use crate::mesh::wire::BatchSpan;

/// Each leg that ends short of the destination, with the leg that follows it.
pub const FORWARDED_LEGS: [(Leg, Leg); 2] = [(Leg::ToHub, Leg::ToRelay), (Leg::ToRelay, Leg::ToDestination)];

/// A batch that has reached its destination.
pub struct Delivery {
    /// The bundle that it came in, which it shares with that bundle's other batches.
    pub bundle: Arc<Buffer>,
    pub span: BatchSpan,
    /// Whether it is the last batch of the bundle, with which the bundle's credit is returned.
    pub ends_bundle: bool,
    /// Who sent the bundle, and is owed that credit.
    pub neighbour: usize,
}

/// A bundle that has reached a hub or a relay, and has yet to be forwarded.
pub struct Transit {
    /// Who sent it, and is owed its credit.
    pub neighbour: usize,
    pub bundle: Buffer,
    pub batches: Vec<BatchSpan>,
}

#[derive(Default)]
pub struct Superstep {
    /// The batches that have been sent so far, as one bundle, while they are too few to decide their route.
    pub unrouted: Vec<u8>,
    /// The leg on which all of this member's batches begin, once it has been chosen. That keeps them in order.
    pub first_leg: Option<Leg>,
    /// How many of this member's batches each hop's far end will get.
    pub sent: Counts,
    pub inbox: VecDeque<Delivery>,
    /// The size of the bundles that still have a batch in the inbox.
    pub inbox_bytes: usize,
    /// How many batches the consumer has taken from the inbox.
    pub handed_out: usize,

    /// The bundles to forward, by the leg on which they came.
    pub transit: [VecDeque<Transit>; FORWARDED_LEGS.len()],
    /// How many batches have been forwarded, by the leg on which they came.
    pub forwarded: [usize; FORWARDED_LEGS.len()],

    /// The barrier on its way up the tree.
    pub reduction: Reduction,
    /// At a root, the reports of all the trees.
    pub among_roots: Reduction,
    /// The barrier's outcome, once it has come down the tree.
    pub release: Option<Report>,
}

impl Superstep {
    /// Puts a bundle's batches in the inbox if `hop` was their last, and otherwise queues it to be forwarded.
    pub fn store(&mut self, hop: Hop, bundle: Buffer, batches: Vec<BatchSpan>) {
        let Hop { neighbour, leg } = hop;
        if leg != Leg::ToDestination {
            self.transit[leg as usize].push_back(Transit { neighbour, bundle, batches });
            return;
        }
        self.inbox_bytes += bundle.len();
        let bundle = Arc::new(bundle);
        self.inbox.extend(batches.into_iter().map(|span| {
            let ends_bundle = span.with_trailer().end == bundle.len();
            Delivery { bundle: bundle.clone(), span, ends_bundle, neighbour }
        }));
    }
}

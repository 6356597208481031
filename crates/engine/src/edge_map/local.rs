//! The second half of a superstep: from owners and read copies to the owners attached to them.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_layout::{Entry, Piece};

use super::pull::Rows;
use super::push::{Senders, push_cost, weigh};
use super::step::{Flow, Superstep};
use crate::update::Update;

impl<U: Update> Superstep<'_, U> {
    pub(super) fn deliver(&self, flow: Flow) {
        let (leaving, entering) = self.sides(flow);
        let (sending, owners, copies) = (&self.boxes.sending, self.owners(), entering.mirror_proxies());
        if sending.any(copies.clone()) {
            self.boxes.copied[1 - flow.side][0].store(copies.len() * size_of::<U::Wire>(), Relaxed);
        }

        // Only the start of an owner's list is on this node; the rest are mirrors, which have been served.
        let (listed, enough) = (leaving.neighbours.len(), entering.neighbours.len() / push_cost::<U>());
        let local = listed - leaving.members.len();
        let surely_too_many = (enough + 2) * listed / local.max(1);
        let from_owners = weigh(sending, &leaving.neighbours, 0, surely_too_many) * local / listed.max(1);
        let from_copies = weigh(sending, &entering.members, copies.start, enough);
        let cost = (from_owners + from_copies) * push_cost::<U>();

        if cost <= entering.neighbours.len() && cost <= weigh(self.targets, &entering.neighbours, 0, cost) {
            let wanted = self.targets.test();
            let counts = |entry: Entry| wanted(entry.number()) & !(flow.skip_mutual & entry.mutual());
            let senders = Senders {
                lists: &leaving.neighbours,
                pieces: &self.plan.near[flow.side],
                first: 0,
                weight: from_owners,
            };
            self.push(senders, true, |scatter, sender, slots| {
                let local = slots.take_while(|slot| slot.number() < owners);
                local.for_each(|owner| scatter.add(counts(owner), owner.number(), sender));
            });
            let pieces = &self.plan.members[1 - flow.side];
            let senders =
                Senders { lists: &entering.members, pieces, first: copies.start, weight: from_copies };
            self.push(senders, true, |scatter, copy, members| {
                members.for_each(|owner| scatter.add(counts(owner), owner.number(), copy));
            });
        } else {
            let all = self.everyone && sending.count(copies.clone()) == copies.len();
            let (pieces, hubs) = (&self.plan.near[1 - flow.side], Mutex::new(()));
            self.workers.for_each(pieces.len(), |i| self.pull_owners(&pieces[i], flow, all, &hubs));
        }
    }

    fn pull_owners(&self, piece: &Piece, flow: Flow, all: bool, hubs: &Mutex<()>) {
        let (near, reached) = (&self.sides(flow).1.neighbours, &self.boxes.reached.0);
        // Sweeping every row is cheaper than picking rows out, as long as few are thrown away.
        let rows = match self.targets.count(piece.rows.clone()) {
            0 => return,
            _ if size_of::<U>() == 0 => Rows::Except(self.targets, reached),
            wanted if wanted * 8 >= piece.rows.len() * 7 => Rows::Every,
            _ => Rows::In(self.targets, 0),
        };
        // SAFETY: a row is in one piece only, or else its inbox is touched with `hubs` locked.
        let (inbox, mut marks) = (unsafe { self.boxes.inbox.share() }, reached.appender());
        let (wanted, was_reached) = (self.targets.test(), reached.test());
        self.pull(near, piece, rows, flow, all, |owner, total| {
            if wanted(owner) {
                let lock = piece.partial.then(|| hubs.lock());
                inbox[owner].set(if was_reached(owner) { inbox[owner].get().merge(total) } else { total });
                match lock {
                    Some(_held) => reached.appender().insert(owner),
                    None => marks.insert(owner),
                }
            }
        });
    }
}

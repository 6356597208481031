//! The second half of a superstep: from masters and read copies to the masters attached to them.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_layout::{Entry, ListPiece};

use super::push::{PUSH_COST, Senders, weigh};
use super::rows::Rows;
use super::step::{Flow, Superstep};
use crate::merge::Merge;

impl<U: Merge> Superstep<'_, U> {
    /// Pushes from the senders or pulls into the targets, whichever reads fewer entries (Beamer et al., SC 2012).
    pub(super) fn deliver(&self, flow: Flow) {
        let (leaving, entering) = self.sides(flow);
        let sending = &self.buffers.sending;
        let masters = self.masters();
        let copies = entering.mirror_proxies();
        if sending.any(copies.clone()) {
            self.buffers.mirrors_copying[1 - flow.side].store(copies.len(), Relaxed);
        }

        // Only the start of a master's list is on this node; the rest are mirrors, which have been served.
        let listed = leaving.neighbours.len();
        let enough = entering.neighbours.len() / PUSH_COST;
        let local = listed - leaving.members.len();
        let surely_too_many = (enough + 2) * listed / local.max(1);
        let from_masters = weigh(sending, &leaving.neighbours, 0, surely_too_many) * local / listed.max(1);
        let from_copies = weigh(sending, &entering.members, copies.start, enough);
        let cost = (from_masters + from_copies) * PUSH_COST;

        if cost <= entering.neighbours.len() && cost <= weigh(self.targets, &entering.neighbours, 0, cost) {
            let wanted = self.targets.test();
            let counts = |entry: Entry| wanted(entry.number()) & !(flow.skip_mutual & entry.mutual());
            let senders = Senders {
                lists: &leaving.neighbours,
                pieces: &self.plan.neighbours[flow.side],
                first: 0,
                weight: from_masters,
            };
            self.push(senders, true, |scatter, sender, proxies| {
                let local = proxies.take_while(|proxy| proxy.number() < masters);
                local.for_each(|master| scatter.add(counts(master), master.number(), sender));
            });
            let pieces = &self.plan.members[1 - flow.side];
            let senders =
                Senders { lists: &entering.members, pieces, first: copies.start, weight: from_copies };
            self.push(senders, true, |scatter, copy, members| {
                members.for_each(|master| scatter.add(counts(master), master.number(), copy));
            });
        } else {
            let pieces = &self.plan.neighbours[1 - flow.side];
            let hubs = Mutex::new(());
            self.workers.for_each(pieces.len(), |i| self.pull_masters(&pieces[i], flow, &hubs));
        }
    }

    /// Pulls into the targets of one piece. A hub's row spans several pieces, which take turns by locking `hubs`.
    fn pull_masters(&self, piece: &ListPiece, flow: Flow, hubs: &Mutex<()>) {
        let neighbours = &self.sides(flow).1.neighbours;
        let reached = &self.buffers.reached;
        // Sweeping every row is cheaper than picking rows out, as long as few are thrown away.
        let rows = match self.targets.count(piece.rows.clone()) {
            0 => return,
            wanted if wanted * 8 >= piece.rows.len() * 7 => Rows::Every,
            _ => Rows::In(self.targets, 0),
        };
        // SAFETY: a row is in one piece only, or else its inbox is touched with `hubs` locked.
        let inbox = unsafe { self.buffers.inbox.share() };
        let mut marks = reached.appender();
        let wanted = self.targets.test();
        let was_reached = reached.test();
        self.pull(
            neighbours,
            piece,
            rows,
            flow,
            #[inline(always)]
            |master, total| {
                if !wanted(master) {
                    return;
                }
                let turn = piece.partial.then(|| hubs.lock());
                inbox[master].set(if was_reached(master) { inbox[master].get().merge(total) } else { total });
                match turn {
                    Some(_held) => reached.appender().insert(master),
                    None => marks.insert(master),
                }
            },
        );
    }
}

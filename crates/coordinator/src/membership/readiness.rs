//! When a node is ready. A supervisor takes that as leave to stop the next machine, and perhaps to discard its disk.

use phantom_protocol::Order;

use super::Membership;
use crate::context::Context;
use crate::ids::NodeId;
use crate::tables::records::Record;

impl Membership {
    /// Has a node that has just joined seem neither up nor ready, until [`Self::end_holding_back`].
    pub fn hold_back(&mut self, node: NodeId) {
        self.roster.node_mut(node).session.as_mut().expect("it has just joined").is_held_back = true;
    }

    pub fn holds_back(&self) -> bool {
        self.roster.iter().any(|(_, node)| node.is_held_back())
    }

    pub fn end_holding_back(&mut self) {
        for session in self.roster.iter_mut().filter_map(|(_, node)| node.session.as_mut()) {
            session.is_held_back = false;
        }
    }

    /// Tells the nodes that have lately joined that they are ready, unless repair `is_rebuilding` something. One that has joined
    /// with a blank or old folder also waits for the holders of what `is_missing`, since repair must go on when they return.
    /// And it waits until it `has_history`: its stamp, its vote, and a copy of the catalogue beside the store's.
    pub fn announce_readiness(
        &mut self,
        is_rebuilding: impl FnOnce(&Self) -> bool,
        is_missing: impl FnOnce() -> bool,
        has_history: impl Fn(&str) -> bool,
        cx: &mut Context,
    ) {
        if self.roster.iter().filter_map(|(_, node)| node.session.as_ref()).all(|session| session.is_ready) {
            return;
        }
        let lacks_machines = self.too_few_machines().is_some() || self.doubt_about_catalogue.is_some();
        let is_whole = self.is_assembled && !lacks_machines && !is_rebuilding(self);
        let awaits_holders = (self.expects_copies() || !self.awaited_nodes().is_empty()) && is_missing();
        for (_, node) in self.roster.iter_mut().filter(|(_, node)| !node.is_held_back()) {
            // A node that has its data must not hold up the start of those that the cluster waits for.
            let is_ready = match node.record.awaits_repair {
                true => is_whole && !awaits_holders && (node.is_spot() || has_history(node.name())),
                false => is_whole || node.is_spot() || (self.is_assembled && lacks_machines),
            };
            if let Some(session) = node.session.as_mut().filter(|session| is_ready && !session.is_ready) {
                session.is_ready = true;
                cx.send(session.id, Order::Ready);
                if std::mem::take(&mut node.record.awaits_repair) {
                    cx.write(node.record.put());
                }
            }
        }
    }
}

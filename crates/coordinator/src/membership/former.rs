//! The nodes that have left the cluster, and how.
//!
//! A drained node exits, and most supervisors start it again. If it were then given copies, the operator who has been told
//! that it holds nothing would switch it off with them. So it joins again only with a blank folder, or under another name.

use std::collections::BTreeSet;

use phantom_protocol::NodeHello;

use super::node::Node;
use super::{Membership, Roster};
use crate::context::Context;
use crate::tables::records::{Departure, NodeRecord, Record};

/// So many of the nodes that have left are remembered, which are the latest.
const MOST_REMEMBERED: usize = 4096;

/// Whether a node has the folder with which it left. A catalogue that has been restored may not know that it has had another since.
pub(super) fn is_of_same_folder(record: &NodeRecord, hello: &NodeHello) -> bool {
    hello.cluster.is_some() && hello.stamp <= record.last_stamp
}

impl Roster {
    /// How the node of this name has left, if it has.
    pub fn departure_of(&self, name: &str) -> Option<Departure> {
        self.former.get(name)?.left.map(|(departure, _)| departure)
    }

    /// The names of the nodes that have left in this way.
    pub fn former(&self, departure: Departure) -> Vec<String> {
        self.former.keys().filter(|name| self.departure_of(name) == Some(departure)).cloned().collect()
    }

    /// Whether a node that calls has been drained, and has the folder that it had then.
    pub fn was_drained(&self, hello: &NodeHello) -> bool {
        let name = &hello.process.id;
        self.departure_of(name) == Some(Departure::Drained) && is_of_same_folder(&self.former[name], hello)
    }

    /// Spot nodes come and go in any number, so one is remembered only if the operator has asked it to leave.
    pub(super) fn remember(&mut self, mut record: NodeRecord, departure: Departure, cx: &mut Context) {
        if departure == Departure::Drained && !record.draining {
            return cx.write(record.delete());
        }
        record.left = Some((departure, cx.timestamp()));
        cx.write(record.put());
        self.former.insert(record.key(), record);
        if self.former.len() > MOST_REMEMBERED {
            let oldest =
                self.former.values().min_by_key(|it| it.left.map(|(_, at)| at)).expect("there are many");
            cx.write(oldest.delete());
            self.former.remove(&oldest.key());
        }
    }
}

impl Membership {
    /// Whether this leader does not know what a node has, and the machine with the other copies may be missing too.
    pub fn may_have_unseen_last_copy(&self, name: &str) -> bool {
        let roster = &self.roster;
        let given_up = roster.former.values().filter(|it| matches!(it.left, Some((Departure::GivenUp, _))));
        let lacking = roster.down().chain(self.blank_nodes()).map(|node| roster.process(node));
        let missing = lacking.chain(given_up.map(|record| &record.process)).filter(|process| !process.spot);
        roster.named(name).and_then(|node| roster.get(node)).is_none_or(Node::is_unheard)
            && BTreeSet::from_iter(missing.map(|process| &process.machine)).len() >= self.copies
    }

    /// Records that nothing is needed of a node that was given up.
    pub fn call_drained(&mut self, name: &str, cx: &mut Context) {
        let record = NodeRecord { draining: true, ..self.roster.former[name].clone() };
        self.roster.remember(record, Departure::Drained, cx);
    }
}

//! The nodes that have left the cluster, and how.
//!
//! A drained node exits, and most supervisors start it again. If it were then given copies, the operator who has been told
//! that it holds nothing would switch it off with them. So it joins again only with a blank folder, or under another name.
//! Its folder remembers the drain too. If a restored catalogue does not, the node joins only to be drained again.

use phantom_protocol::{NodeHello, RunId};
use phantom_storage::Object;

use super::node::Node;
use super::{Membership, Roster};
use crate::context::Context;
use crate::tables::records::{Departure, NodeRecord, Record};

/// So many of the nodes that have left are remembered, which are the latest.
const MOST_REMEMBERED: usize = 4096;

/// Whether a node has the folder with which it left. A catalogue that has been restored may not know that it has had another since.
pub(super) fn is_of_same_folder(record: &NodeRecord, hello: &NodeHello) -> bool {
    hello.cluster.is_some() && hello.drained_at.or(hello.stamp) <= record.last_stamp
}

impl Roster {
    /// How the node of this name has left, if it has.
    pub fn departure_of(&self, name: &str) -> Option<Departure> {
        self.former.get(name)?.left.map(|(departure, _)| departure)
    }

    /// The record of a node that is in the cluster, or has left it.
    pub(super) fn record_of(&self, name: &str) -> Option<&NodeRecord> {
        self.former.get(name).or_else(|| Some(&self.get(self.named(name)?)?.record))
    }

    /// The names of the nodes that have left in one of these ways.
    pub fn former(&self, ways: &[Departure]) -> Vec<String> {
        let has_left_so = |name: &&String| self.departure_of(name).is_some_and(|way| ways.contains(&way));
        self.former.keys().filter(has_left_so).cloned().collect()
    }

    /// Whether a node that calls has a folder that has been drained, even if another has taken its name since.
    pub fn was_drained(&self, hello: &NodeHello) -> bool {
        self.record_of(&hello.process.id).is_some_and(|record| match record.left {
            Some((departure, _)) => departure == Departure::Drained && is_of_same_folder(record, hello),
            // The successor's folder belongs to the cluster before it has a stamp.
            None => hello.stamp.is_some() && is_of_same_folder(record, hello),
        })
    }

    /// The catalogue's latest stamp when this node left, unless this leader has seen for itself that it has not joined since.
    pub fn unconfirmed_departure(&self, name: &str) -> Option<RunId> {
        self.former.get(name)?.last_stamp.filter(|_| !self.dismissed.contains(name))
    }

    /// Whether a node that is up would be taken for its drained predecessor, if this were its latest stamp.
    pub fn would_seem_drained(&self, stamp: RunId) -> bool {
        self.iter().any(|(_, node)| node.session.is_some() && node.record.last_stamp == Some(stamp))
    }

    /// A node that may have left with a copy of an object, which it could not show then.
    pub(super) fn withheld_by(&self, object: Object) -> Option<&str> {
        let may_have_it = |record: &&NodeRecord| {
            matches!(record.left, Some((Departure::Withholding, _)))
                && Some(RunId(object.run)) <= record.last_stamp
        };
        self.former.values().find(may_have_it).map(|record| record.process.id.as_str())
    }

    /// Spot nodes come and go in any number, so one is remembered only if the operator has asked it to leave.
    pub(super) fn remember(&mut self, mut record: NodeRecord, departure: Departure, cx: &mut Context) {
        if departure == Departure::Drained && !record.draining {
            return cx.write(record.delete());
        }
        record.has_stand_in &= departure != Departure::Drained;
        record.left = Some((departure, cx.timestamp()));
        cx.write(record.put());
        self.dismissed.insert(record.key());
        self.former.insert(record.key(), record);
        if self.former.len() > MOST_REMEMBERED {
            let oldest =
                self.former.values().min_by_key(|it| it.left.map(|(_, at)| at)).expect("there are many");
            cx.write(oldest.delete());
            self.dismissed.remove(&oldest.key());
            self.former.remove(&oldest.key());
        }
    }
}

impl Membership {
    /// Whether this leader does not know what a node has. It has never heard the node, has given it up, or has lost it while
    /// it had a [stand-in](super::folders).
    pub fn has_unseen_disk(&self, name: &str) -> bool {
        let is_unseen =
            |node: &Node| node.is_unheard() || (node.session.is_none() && node.record.has_stand_in);
        self.roster.named(name).and_then(|node| self.roster.get(node)).is_none_or(is_unseen)
    }

    /// Notes that a node has called with the folder that was drained.
    pub fn dismiss(&mut self, name: &str) {
        self.roster.dismissed.insert(name.into());
    }

    /// Records that nothing is needed of a node that was given up.
    pub fn call_drained(&mut self, name: &str, cx: &mut Context) {
        let record = NodeRecord { draining: true, ..self.roster.former[name].clone() };
        self.roster.remember(record, Departure::Drained, cx);
    }
}

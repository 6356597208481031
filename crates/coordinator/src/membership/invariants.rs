//! What holds of the standings and the rings after every event.

use super::Membership;
use super::standing::Duty;

impl Membership {
    /// Panics if a standing does not follow from the evidence, or a ring from the standings.
    pub fn check_invariants(&self) {
        assert!(!self.has_news, "evidence has been left unjudged");
        assert_eq!(self.lost_nodes(), [], "runs rely on nodes that have lost their standing");
        for (id, node) in self.roster.iter() {
            let standing = node.standing;
            let rights = standing.rights();
            let alone = self.judge_alone(id, node, standing.cut_from());
            let follows = standing == alone || (alone.rights().is_fit && rights.is_fit);
            assert!(follows, "{id:?} is {standing:?}, and its evidence says {alone:?}");
            assert_eq!(self.ring.contains(id), rights.takes == Duty::Compute, "{id:?} is {standing:?}");
            assert_eq!(self.storing_ring.contains(id), rights.takes >= Duty::Store, "{id:?} is {standing:?}");
        }
        assert!(self.storing_ring.nodes().iter().all(|&id| self.roster.contains(id)), "a node has left");
        for (from, to) in self.cuts.iter() {
            let is_covered = [from, to].iter().any(|&end| self.standing(end).rights().takes == Duty::None);
            assert!(is_covered, "both {from:?} and {to:?} take work, across a cut");
        }
    }
}

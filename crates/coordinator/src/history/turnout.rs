//! The nodes that are up, how promptly they write stamps down, and so which of them should vote.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::Process;
use phantom_protocol::{Order, RunId};

use super::quorum::Quorum;
use crate::context::Context;
use crate::ids::SessionId;
use crate::tables::Root;
use crate::tables::records::Voter;

/// A node that is up.
#[derive(Clone, Copy)]
pub struct Attendee<'a> {
    pub session: SessionId,
    pub process: &'a Process,
    pub is_draining: bool,
}

#[derive(Default)]
pub struct Turnout {
    nodes: BTreeMap<String, Node>,
    /// The latest stamp that has gone out to the nodes.
    furthest: Option<RunId>,
}

struct Node {
    session: SessionId,
    voter: Voter,
    is_spot: bool,
    is_draining: bool,
    /// For how long it had run when it last said.
    clock: Duration,
    /// The latest stamp that it has written down in this session.
    stamp: Option<RunId>,
    /// Since when it has lacked a stamp that has gone out, and has written down none.
    behind_since: Option<Duration>,
    pace: Pace,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Pace {
    Stuck,
    Late,
    Prompt,
}

impl Turnout {
    pub fn admit(&mut self, Attendee { session, process, is_draining }: Attendee, clock: Duration) {
        let voter = Voter::of(process);
        let is_spot = process.spot;
        let node = Node {
            session,
            voter,
            is_spot,
            is_draining,
            clock,
            stamp: None,
            behind_since: None,
            pace: Pace::Prompt,
        };
        self.nodes.insert(process.id.clone(), node);
    }

    pub fn note_clock(&mut self, name: &str, clock: Duration) {
        if let Some(node) = self.nodes.get_mut(name) {
            node.clock = clock;
        }
    }

    pub fn note_sent(&mut self, stamp: RunId) {
        self.furthest = self.furthest.max(Some(stamp));
    }

    /// Says whether this is the first stamp that the node has written down in its session.
    pub fn hear(&mut self, name: &str, stamp: RunId) -> bool {
        self.note_sent(stamp);
        let Some(node) = self.nodes.get_mut(name).filter(|node| node.stamp < Some(stamp)) else {
            return false;
        };
        node.behind_since = None;
        node.stamp.replace(stamp).is_none()
    }

    /// Forgets the nodes that are no longer `up`, and notes which have been behind for long enough to be `late` or `stuck`.
    pub fn review<'a>(
        &mut self,
        up: impl Iterator<Item = Attendee<'a>>,
        now: Duration,
        late: Duration,
        stuck: Duration,
    ) {
        let up = BTreeMap::from_iter(up.map(|attendee| (attendee.session, attendee)));
        self.nodes.retain(|_, node| up.contains_key(&node.session));
        for node in self.nodes.values_mut() {
            let Attendee { process, is_draining, .. } = up[&node.session];
            node.is_draining = is_draining;
            node.is_spot = process.spot;
            node.voter.rack.clone_from(&process.rack);
            node.behind_since = (node.stamp < self.furthest).then(|| node.behind_since.unwrap_or(now));
            node.pace = match node.behind_since.map(|since| now - since) {
                Some(time) if time >= stuck.max(late) => Pace::Stuck,
                Some(time) if time >= late => Pace::Late,
                _ => Pace::Prompt,
            };
        }
    }

    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn is_up(&self, name: &str) -> bool {
        self.nodes.contains_key(name)
    }

    /// Whether a node is up, and can be expected to write down the next stamp.
    pub fn is_able(&self, name: &str) -> bool {
        self.nodes.get(name).is_some_and(|node| node.pace > Pace::Stuck)
    }

    pub fn is_prompt(&self, name: &str) -> bool {
        self.nodes.get(name).is_some_and(|node| node.pace == Pace::Prompt)
    }

    /// Whether a node is behind with its stamps, and nothing else would keep it from voting.
    pub fn is_only_late(&self, name: &str) -> bool {
        self.nodes
            .get(name)
            .is_some_and(|node| node.pace < Pace::Prompt && !node.is_spot && !node.is_draining)
    }

    /// Whether a node has written down a stamp since it joined.
    pub fn has_caught_up(&self, name: &str) -> bool {
        self.nodes.get(name).is_some_and(|node| node.stamp.is_some())
    }

    /// Whether a node that may vote has yet to write down its first stamp, and is not late with it.
    pub fn is_catching_up(&self) -> bool {
        !self.eligible_where(|node| node.stamp.is_none() && node.pace == Pace::Prompt).is_empty()
    }

    /// The nodes that may vote, in order of name.
    pub fn eligible(&self) -> Vec<Voter> {
        self.eligible_where(|_| true)
    }

    /// Those of them that should. One that is late stays unless it holds the others up. A newcomer must first have written down a stamp,
    /// so that a voter without one is known to have lost its disk.
    pub fn wanted(&self, quorum: &Quorum) -> Vec<Voter> {
        let are_enough_prompt = quorum.is_majority(|name| self.is_prompt(name));
        self.eligible_where(|node| {
            let votes = quorum.sets().iter().any(|set| set.get(&node.voter.node).is_some());
            match node.pace {
                Pace::Prompt => votes || node.stamp.is_some(),
                _ => votes && are_enough_prompt,
            }
        })
    }

    /// Sends the latest stamp to the nodes that it `concerns`, once it has been committed.
    pub fn send_stamp(&self, concerns: impl Fn(&str) -> bool, root: &Root, cx: &mut Context) {
        let Some(stamp) = root.latest_stamp() else { return };
        for (_, node) in self.nodes.iter().filter(|(name, _)| concerns(name)) {
            cx.send_after_commit(node.session, Order::Stamp(stamp, root.milestones()));
        }
    }

    /// A lease counts from a reading of the node's own clock, and is sent once a commit has shown that this leader still led after
    /// that. So no delay of a message lengthens it.
    pub fn send_leases(&self, concerns: impl Fn(&str) -> bool, cx: &mut Context) {
        for (_, node) in self.nodes.iter().filter(|(name, node)| !node.is_spot && concerns(name)) {
            cx.send_after_commit(node.session, Order::Lease(node.clock));
        }
    }

    fn eligible_where(&self, is_wanted: impl Fn(&Node) -> bool) -> Vec<Voter> {
        let eligible =
            self.nodes.values().filter(|node| !node.is_spot && !node.is_draining && node.pace > Pace::Stuck);
        eligible.filter(|node| is_wanted(node)).map(|node| node.voter.clone()).collect()
    }
}

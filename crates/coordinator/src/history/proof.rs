//! What the nodes that call a leader show of its catalogue, and which are still awaited.

use std::cmp::Ordering::{Greater, Less};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{NodeHello, RunId, Term};

use super::voters::{Testimony, Voters};
use super::{History, Loss, Standing};
use crate::tables::Root;

/// A new leader takes a lease to end this much sooner, for the time that the greeting took.
const LEASE_MARGIN: Duration = Duration::from_secs(1);
/// How many of the nodes that are awaited a message names.
const MOST_NAMED: usize = 8;

impl History {
    /// Checks that the stamp which a calling node remembers is one that the catalogue drew, and counts its word if so.
    pub fn take_testimony(&mut self, hello: &NodeHello, root: &Root, now: Duration) {
        if let Standing::GoneBack(loss) = &mut self.standing {
            loss.callers.insert(hello.process.id.clone());
        }
        if hello.cluster.is_some_and(|cluster| cluster != root.cluster()) {
            return;
        }
        let node = &hello.process.id;
        self.latest_shown =
            hello.stamp.filter(|&stamp| root.stamps().has_drawn(stamp)).max(self.latest_shown);
        if let Some(stamp) = hello.stamp.filter(|_| hello.cluster.is_some() && !root.has_all_of(hello)) {
            let Term(term) = stamp.term().max(Term::of(hello.epoch));
            let reason = format!(
                "the catalogue has gone back: {node} saw a write that it lacks, and nothing has been deleted; \
                 restore a backup (docs/backup.md), or give up all that it has forgotten with --abandon-term {term}"
            );
            return self.note_loss(reason, None, root);
        }
        let longest_age = self.lease() - LEASE_MARGIN + (now - self.took_over_at);
        let testimony = match hello.leased_at {
            _ if hello.cluster.is_none() => Testimony::Blank,
            _ if hello.stamp.is_none() && root.latest_stamp().is_some() => Testimony::Blank,
            None => Testimony::Restarted,
            Some(at) if hello.clock.saturating_sub(at) < longest_age => Testimony::Leased,
            Some(_) => Testimony::Current,
        };
        if let Standing::Unproven(testimonies) = &mut self.standing {
            let best = testimonies.entry(node.clone()).or_insert(testimony);
            *best = testimony.max(*best);
        }
    }

    /// Takes the catalogue to have gone back if a node has kept a later write than its last, and says whether it has. Once the leader
    /// is sound it is too late, since what that write has saved may have been deleted.
    pub fn seek_kept_write(&mut self, hello: &NodeHello, root: &Root) -> bool {
        let is_ahead = self.is_unproven()
            && root.has_all_of(hello)
            && hello.kept > root.latest_stamp()
            && hello.kept.is_some_and(|kept| !root.stamps().knows(kept));
        if is_ahead {
            self.note_loss(
                format!("{} has kept a write that the catalogue lacks", hello.process.id),
                hello.kept,
                root,
            );
        }
        is_ahead
    }

    pub(super) fn is_proven(&self, testimonies: &BTreeMap<String, Testimony>) -> bool {
        let sets = self.quorum.sets();
        if sets.is_empty() {
            // A catalogue that has been lost altogether looks like this too, until a node of its cluster calls.
            return !self.turnout.wanted(&self.quorum, false).is_empty();
        }
        let vouches = |node: &str| testimonies.get(node) > Some(&Testimony::Blank);
        let has_half = |set: &Voters| !self.is_shared && set.share_of(vouches) != Less;
        sets.iter().all(|set| set.rule_out_a_loss(testimonies) || has_half(set))
            || (!self.is_shared && self.everyone.share_of(vouches) == Greater)
    }

    pub(super) fn find_doubt(&self) -> Option<String> {
        let advice = |is_missing: &dyn Fn(&str) -> bool| {
            let missing = Vec::from_iter(self.quorum.names().into_iter().filter(|node| is_missing(node)));
            let unnamed = missing.len().saturating_sub(MOST_NAMED);
            let others = if unnamed > 0 { format!(" and {unnamed} others") } else { String::new() };
            format!(
                "start more of {}{others}; if they are gone for good, see `phantom catalogue accept-loss --help`",
                missing[..missing.len() - unnamed].join(", ")
            )
        };
        match &self.standing {
            Standing::GoneBack(loss) => Some(loss.reason.clone()),
            Standing::Unproven(_) if self.quorum.sets().is_empty() => Some(
                "no node has joined yet, to show that this catalogue has not taken the place of a lost one; start one".into(),
            ),
            Standing::Unproven(testimonies) if self.is_proven(testimonies) => {
                Some("this leader is new, and is waiting for the nodes to find it".into())
            }
            Standing::Unproven(testimonies) => Some(format!(
                "too few machines have called this leader to show that the catalogue has not gone back{}: {}",
                self.describe_step(),
                advice(&|node| !testimonies.contains_key(node))
            )),
            Standing::Sound if !self.is_shared || self.quorum.can_go_on_with(|it| self.turnout.is_able(it)) => None,
            Standing::Sound => Some(format!(
                "too few machines are up, with disks that work, to remember a write that etcd might forget: {}",
                advice(&|node| !self.turnout.is_able(node))
            )),
        }
    }

    /// In the middle of a step each set must vouch, so the machines that would do for all the voters may be too few.
    fn describe_step(&self) -> String {
        let sizes =
            Vec::from_iter(self.quorum.sets().iter().map(|set| format!("{} voters", set.iter().count())));
        if sizes.len() > 1 { format!(" during a change from {}", sizes.join(" to ")) } else { String::new() }
    }

    fn note_loss(&mut self, reason: String, sought: Option<RunId>, root: &Root) {
        if self.loss().is_none() {
            self.doubt = Some(reason.clone());
            self.standing = Standing::GoneBack(Loss {
                reason,
                last_committed: root.stamps().stamps.back().cloned(),
                sought,
                callers: BTreeSet::new(),
            });
        }
    }
}

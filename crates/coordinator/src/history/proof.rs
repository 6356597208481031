//! What the nodes that call a leader show of its catalogue, and which are still awaited.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{AWAITS_INIT, ErrorKind, Result};
use phantom_protocol::{NodeHello, RunId, Term};

use super::voters::Testimony;
use super::{Evidence, History, Loss, Standing};
use crate::tables::Root;

/// A new leader takes a lease to end this much sooner, for the time that the greeting took.
const LEASE_MARGIN: Duration = Duration::from_secs(1);
/// A running node that has no leader calls again within this time, once its last call has failed or timed out.
pub const TIME_TO_CALL: Duration = Duration::from_secs(1);
/// How many of the nodes that are awaited a message names.
const MOST_NAMED: usize = 8;

impl Loss {
    pub(super) fn reason(&self) -> String {
        let node = &self.witness;
        let Term(term) = self.furthest.term();
        match self.evidence {
            Evidence::Stamp => format!(
                "the catalogue has gone back: {node} saw a write that it lacks, and nothing has been deleted; if no node \
                 can give that back, restore a backup (docs/backup.md), or give up all that it has forgotten with \
                 --abandon-term {term}"
            ),
            Evidence::KeptWrite => format!("{node} has kept a write that the catalogue lacks"),
            Evidence::Strangers => format!(
                "the catalogue is blank, and the cluster of {node} is being asked for its own: start all its nodes, or if \
                 none can give it back, restore a backup (docs/backup.md)"
            ),
        }
    }
}

impl History {
    /// Counts a node that has been turned away if it is of another cluster, and says whether that is news. A catalogue that has
    /// confirmed nothing gives way to that cluster's, and from then on counts as one that has gone back to nothing.
    pub fn note_stranger(&mut self, hello: &NodeHello, root: &mut Root, now: Duration) -> bool {
        let Some(cluster) = hello.cluster.filter(|&cluster| cluster != root.cluster()) else { return false };
        let is_news = self.strangers.note(cluster, hello, now);
        if root.milestones().first_use.is_none()
            && self.check_not_lost(root, true).is_err()
            && let Some((_, stamp)) = self.strangers.leaderless().filter(|&(most, _)| most == cluster)
        {
            root.adopt(cluster);
            self.note_loss(Evidence::Strangers, stamp, hello, root);
        }
        is_news
    }

    /// Fails while nodes of another cluster show that this catalogue has taken the place of theirs.
    pub fn check_not_lost(&self, root: &Root, lists_nothing: bool) -> Result<()> {
        let strangers = self.strangers.machines();
        // This is asked after every event, and counting takes a step for each node.
        let is_outnumbered = || self.own_machines() < strangers.max(self.setting.copies);
        let is_theirs = strangers > 0 && (self.awaits_init || is_outnumbered());
        let is_younger = self.strangers.are_older_than(root.milestones().first_use);
        let state = match lists_nothing {
            true if is_theirs || is_younger => "is blank, and the nodes that call belong to another",
            false if is_younger => {
                "may have taken the place of a lost one, since nodes of an older cluster call"
            }
            _ => return Ok(()),
        };
        Err(ErrorKind::Unavailable.because(format!(
            "the catalogue {state}: have them give theirs back or restore a backup (docs/backup.md), or empty those \
             nodes' folders, or stop them if they are strays"
        )))
    }

    /// How many machines vote, or are up and could.
    pub(super) fn own_machines(&self) -> usize {
        let voters = self.quorum.sets().iter().flat_map(|set| set.iter()).cloned();
        BTreeSet::from_iter(voters.chain(self.turnout.eligible()).map(|voter| voter.machine)).len()
    }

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
            return self.note_loss(Evidence::Stamp, stamp, hello, root);
        }
        self.touch.note_call(hello, now);
        self.count_caller(hello, root);
        let longest_age = self.lease() - LEASE_MARGIN + (now - self.took_over_at);
        let testimony = match hello.leased_at {
            _ if hello.cluster.is_none() => Testimony::Blank,
            _ if hello.stamp.is_none() && root.latest_stamp().is_some() => Testimony::Blank,
            None => Testimony::Restarted,
            Some(_) if !self.has_deposed_last_leader() => Testimony::Current,
            Some(at) if hello.clock.saturating_sub(at) < longest_age => Testimony::Leased,
            Some(_) => Testimony::Current,
        };
        // Once the catalogue has gone back no node is let in, so this one would not leave its leader.
        if hello.has_leader && self.loss().is_some() {
            return;
        }
        if let Standing::Unproven(testimonies) | Standing::GoneBack(Loss { testimonies, .. }) =
            &mut self.standing
        {
            let best = testimonies.entry(node.clone()).or_insert(testimony);
            *best = testimony.max(*best);
        }
    }

    /// A lease proves something only then. The last leader of an embedded catalogue may live on with a store of its own.
    fn has_deposed_last_leader(&self) -> bool {
        !self.is_recovering && !self.has_new_lock && (self.is_shared || self.loss().is_none())
    }

    /// Takes the catalogue to have gone back if a node has kept a later write than its last, and says whether it has. Once the leader
    /// is sound it is too late, since what that write has saved may have been deleted.
    pub fn seek_kept_write(&mut self, hello: &NodeHello, root: &Root) -> bool {
        let is_later = |&kept: &RunId| Some(kept) > root.latest_stamp() && !root.stamps().knows(kept);
        let kept = hello.kept.filter(is_later).filter(|_| self.is_unproven() && root.has_all_of(hello));
        kept.inspect(|&kept| self.note_loss(Evidence::KeptWrite, kept, hello, root)).is_some()
    }

    /// The latest stamp that the catalogue lacks, if so many voters lack it too that it was never acknowledged. Unless the cluster
    /// has gone on without it, every voter is first asked for its tail.
    pub fn outvoted_stamp(&self) -> Option<RunId> {
        let loss = self.loss().filter(|loss| loss.evidence == Evidence::Stamp)?;
        let sets = self.quorum.sets();
        let is_outvoted =
            !sets.is_empty() && sets.iter().all(|set| set.outvote_the_rest(&loss.testimonies, |_| true));
        let has_gone_on = self.latest_shown > Some(loss.furthest);
        (is_outvoted && (has_gone_on || !self.awaits_a_tail())).then_some(loss.furthest)
    }

    pub(super) fn is_proven(&self, testimonies: &BTreeMap<String, Testimony>) -> bool {
        self.is_vouched_for(testimonies) && self.census.awaited() == 0
    }

    fn is_vouched_for(&self, testimonies: &BTreeMap<String, Testimony>) -> bool {
        let sets = self.quorum.sets();
        if sets.is_empty() {
            return self.own_machines() > 0;
        }
        sets.iter().all(|set| set.rule_out_a_loss(testimonies, |machine| self.may_be_old(machine)))
    }

    /// Whether it is too soon to found a cluster. A catalogue that has been lost altogether looks like a new one, and any of the
    /// machines may have been lost with it. No time is long enough for other hosts to boot.
    pub fn may_yet_hear_strangers(&self, root: &Root, now: Duration) -> bool {
        self.awaits_init
            || self.is_founding
            || (root.milestones().first_use.is_none()
                && self.own_machines() < self.setting.copies
                && now < self.took_over_at + self.setting.failure_timeout + TIME_TO_CALL)
    }

    /// Whether the running nodes of a lost catalogue have not had the time to call, as of the last review.
    pub fn is_founding(&self) -> bool {
        self.is_founding
    }

    /// Whether only the operator can tell that the cluster is new.
    pub fn awaits_init(&self) -> bool {
        self.awaits_init
    }

    /// Whether a machine that has restarted may have an old disk while the store has one too.
    pub(super) fn may_be_old(&self, machine: &str) -> bool {
        self.is_shared || self.is_recovering || machine == self.setting.place.machine
    }

    pub(super) fn find_doubt(&self) -> Option<String> {
        let sets = self.quorum.sets();
        let names = |is_missing: &dyn Fn(&str) -> bool| {
            let missing = Vec::from_iter(self.quorum.names().into_iter().filter(|node| is_missing(node)));
            let unnamed = missing.len().saturating_sub(MOST_NAMED);
            let others = if unnamed > 0 { format!(" and {unnamed} others") } else { String::new() };
            missing[..missing.len() - unnamed].join(", ") + &others
        };
        let advice = |is_missing: &dyn Fn(&str) -> bool| {
            format!(
                "start more of {}; if they are gone for good, see `phantom catalogue accept-loss --help`",
                names(is_missing)
            )
        };
        match &self.standing {
            Standing::GoneBack(loss) => Some(loss.reason()),
            _ if self.awaits_init => Some(AWAITS_INIT.into()),
            _ if self.own_machines() == 0 => Some(
                "too few machines are up: none has shown that this catalogue has not taken the place of a lost one".into(),
            ),
            Standing::Unproven(testimonies) if self.is_proven(testimonies) => {
                Some("this leader is new, and is waiting for the nodes to find it".into())
            }
            Standing::Unproven(testimonies) if self.is_vouched_for(testimonies) => Some(format!(
                "too few machines have called this leader to show that no token was revoked after the backup: start {} more of \
                 the nodes that the cluster had last; if they are gone for good, see `phantom catalogue accept-loss --help`",
                self.census.awaited()
            )),
            Standing::Unproven(testimonies) if sets.iter().all(|set| set.have_all_spoken(testimonies)) => {
                Some(format!(
                    "too few machines have their disks to show that the catalogue has not gone back{}: {} may have gone on \
                     alone before their disks were emptied, so start every other node that the cluster has had; if there is \
                     none, see `phantom catalogue accept-loss --help`",
                    self.describe_step(),
                    names(&|node| testimonies[node] == Testimony::Blank)
                ))
            }
            Standing::Unproven(testimonies) => Some(format!(
                "too few machines have called this leader to show that the catalogue has not gone back{}: {}",
                self.describe_step(),
                advice(&|node| !testimonies.contains_key(node))
            )),
            Standing::Sound if self.quorum.can_go_on_with(|it| self.turnout.is_able(it)) => None,
            Standing::Sound => Some(format!(
                "too few machines are up, with disks that work, to remember a write that the catalogue's store might lose: {}",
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

    fn note_loss(&mut self, evidence: Evidence, stamp: RunId, hello: &NodeHello, root: &Root) {
        let witness = hello.process.id.clone();
        match &mut self.standing {
            Standing::GoneBack(loss) if loss.evidence == evidence && stamp > loss.furthest => {
                loss.furthest = stamp;
                loss.witness = witness;
            }
            Standing::GoneBack(_) => {}
            standing => {
                let last_committed = root.stamps().stamps.back().cloned();
                let callers = BTreeSet::new();
                let testimonies = BTreeMap::new();
                *standing = Standing::GoneBack(Loss {
                    evidence,
                    furthest: stamp,
                    witness,
                    last_committed,
                    callers,
                    testimonies,
                });
            }
        }
        self.doubt = self.find_doubt();
    }
}

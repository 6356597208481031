//! A set of voters, and what each one's vote weighs.
//!
//! Every machine weighs the same, and its nodes share that weight. No rack weighs more than all the others together. So a
//! majority is on two machines and in two racks whenever the set is, and either of two racks has exactly half.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use phantom_protocol::RunId;

use crate::tables::records::Voter;

/// What a machine's nodes share.
const MACHINE_WEIGHT: u64 = 720_720;

/// What a node's greeting is worth as proof that the catalogue lacks no acknowledged write, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Testimony {
    /// Its disk is empty, and so agrees with any catalogue.
    Blank,
    /// No leader has brought it up to date since it started, so its disk may be an old one.
    Restarted,
    /// It has every stamp that it ever answered for.
    Current,
    /// Its lease also outlasted the last leader, so no half of the voters has gone on without it.
    Leased,
}

struct Ballot {
    voter: Voter,
    weight: u64,
    /// The latest stamp that it has written down since this set was made or read.
    stamp: Option<RunId>,
}

pub struct Voters {
    /// By the names of their nodes.
    ballots: BTreeMap<String, Ballot>,
    /// By stamp, the weight of the ballots that are at it. Every voter answers each stamp, so no answer may look at all.
    tally: BTreeMap<Option<RunId>, u64>,
    /// Whether half of them may never go on without the others. Half can then vouch for a catalogue.
    pub is_indivisible: bool,
}

impl Voters {
    pub fn new(voters: impl IntoIterator<Item = Voter>) -> Self {
        let mut machines = BTreeMap::<String, Vec<Voter>>::new();
        voters.into_iter().for_each(|voter| machines.entry(voter.machine.clone()).or_default().push(voter));
        let mut racks = BTreeMap::<String, u64>::new();
        for rack in machines.values().filter_map(|nodes| nodes[0].rack.clone()) {
            *racks.entry(rack).or_default() += 1;
        }
        let count = machines.len() as u64;
        let too_heavy = racks.into_iter().find(|&(_, size)| 2 * size > count && size < count);
        let mut ballots = BTreeMap::new();
        for nodes in machines.into_values() {
            let scale = match &too_heavy {
                Some((rack, size)) if nodes[0].rack.as_ref() == Some(rack) => count - size,
                Some((_, size)) => *size,
                None => 1,
            };
            let sharers = nodes.len() as u64;
            for (index, voter) in (0..).zip(nodes) {
                let share = MACHINE_WEIGHT / sharers + u64::from(index < MACHINE_WEIGHT % sharers);
                ballots.insert(voter.node.clone(), Ballot { voter, weight: scale * share, stamp: None });
            }
        }
        let tally = BTreeMap::from([(None, ballots.values().map(|ballot| ballot.weight).sum())]);
        Self { ballots, tally, is_indivisible: false }
    }

    /// In order of name.
    pub fn iter(&self) -> impl Iterator<Item = &Voter> + Clone {
        self.ballots.values().map(|ballot| &ballot.voter)
    }

    pub fn get(&self, node: &str) -> Option<&Voter> {
        self.ballots.get(node).map(|ballot| &ballot.voter)
    }

    /// How the nodes that `count` compare with half of the votes.
    pub fn share_of(&self, counts: impl Fn(&str) -> bool) -> Ordering {
        self.against_half(self.weight_of(|ballot| counts(&ballot.voter.node)))
    }

    /// Whether the nodes that `count` would still be a majority without any one of their racks or machines.
    pub fn has_slack(&self, counts: impl Fn(&str) -> bool) -> bool {
        let first_rack = self.iter().next().map(|voter| &voter.rack);
        let has_racks = self.iter().any(|voter| Some(&voter.rack) != first_rack);
        let mut domains = BTreeMap::<Result<&str, &str>, u64>::new();
        for Ballot { voter, weight, .. } in self.ballots.values().filter(|ballot| counts(&ballot.voter.node))
        {
            let domain = voter.rack.as_deref().filter(|_| has_racks).ok_or(voter.machine.as_str());
            *domains.entry(domain).or_default() += weight;
        }
        let heaviest = domains.values().max().unwrap_or(&0);
        self.against_half(domains.values().sum::<u64>() - heaviest) == Ordering::Greater
    }

    /// Whether some machine could stay away when all have restarted, and the others still rule out a loss.
    pub fn can_spare_a_machine_after_a_power_cut(&self) -> bool {
        self.share_after_a_power_cut(|_| true) == Ordering::Greater
    }

    /// Whether they should be indivisible: no one machine or rack has half, and that is just what is left to vouch after a power cut.
    pub fn gain_by_being_indivisible(&self, may_be_old: impl Fn(&str) -> bool) -> bool {
        self.has_slack(|_| true) && self.share_after_a_power_cut(may_be_old) == Ordering::Equal
    }

    /// What is left to vouch when all have restarted, without the lightest machine and the heaviest other that `may_be_old`.
    fn share_after_a_power_cut(&self, may_be_old: impl Fn(&str) -> bool) -> Ordering {
        let mut machines = BTreeMap::<&str, u64>::new();
        for ballot in self.ballots.values() {
            *machines.entry(&ballot.voter.machine).or_default() += ballot.weight;
        }
        let suspect = machines.keys().copied().filter(|it| may_be_old(it)).max_by_key(|it| machines[it]);
        machines.retain(|&machine, _| Some(machine) != suspect);
        self.against_half(machines.values().sum::<u64>() - machines.values().min().unwrap_or(&0))
    }

    /// How the nodes that have written down this stamp compare with half of the votes.
    pub fn share_with(&self, stamp: Option<RunId>) -> Ordering {
        self.against_half(self.weight_of(|ballot| ballot.stamp >= stamp))
    }

    pub fn hear(&mut self, node: &str, stamp: RunId) {
        if let Some(ballot) = self.ballots.get_mut(node).filter(|ballot| ballot.stamp < Some(stamp)) {
            *self.tally.entry(ballot.stamp.replace(stamp)).or_default() -= ballot.weight;
            *self.tally.entry(Some(stamp)).or_default() += ballot.weight;
            self.tally.retain(|_, weight| *weight > 0);
        }
    }

    /// The latest stamp that a majority has written down.
    pub fn stamp_of_majority(&self) -> Option<RunId> {
        let total: u64 = self.tally.values().sum();
        let mut weight = 0;
        let decisive = self.tally.iter().rev().find(|&(_, more)| {
            weight += more;
            2 * weight > total
        });
        *decisive?.0
    }

    /// Whether these testimonies [outvote](Self::outvote_the_rest) the rest. Once all have spoken no disk is merely suspected. But those
    /// that are blank, on machines that `may_be_old`, must be too few to have gone on alone and given their votes to others.
    pub fn rule_out_a_loss(
        &self,
        testimonies: &BTreeMap<String, Testimony>,
        may_be_old: impl Fn(&str) -> bool,
    ) -> bool {
        let is_clear = |Ballot { voter, .. }: &Ballot| {
            testimonies[&voter.node] > Testimony::Blank || !may_be_old(&voter.machine)
        };
        self.outvote_the_rest(testimonies, &may_be_old)
            || (self.have_all_spoken(testimonies) && self.is_enough(self.weight_of(is_clear), testimonies))
    }

    pub fn have_all_spoken(&self, testimonies: &BTreeMap<String, Testimony>) -> bool {
        self.ballots.keys().all(|node| testimonies.contains_key(node))
    }

    /// Whether the voters that have not testified are too few to have acknowledged a write, or to have gone on without the
    /// others, even together with one machine that has come back with an old disk, of those that `may_be_old`.
    pub fn outvote_the_rest(
        &self,
        testimonies: &BTreeMap<String, Testimony>,
        may_be_old: impl Fn(&str) -> bool,
    ) -> bool {
        let testimony = |ballot: &Ballot| testimonies.get(&ballot.voter.node).copied();
        let mut restarted = BTreeMap::<&str, u64>::new();
        for ballot in self.ballots.values().filter(|ballot| testimony(ballot) == Some(Testimony::Restarted)) {
            *restarted.entry(&ballot.voter.machine).or_default() += ballot.weight;
        }
        restarted.retain(|machine, _| may_be_old(machine));
        let suspect = restarted.into_values().max().unwrap_or(0);
        let vouching = self.weight_of(|ballot| testimony(ballot) > Some(Testimony::Blank));
        self.is_enough(vouching - suspect, testimonies)
    }

    /// Whether the others cannot have gone on without voters of this `weight`.
    fn is_enough(&self, weight: u64, testimonies: &BTreeMap<String, Testimony>) -> bool {
        match self.against_half(weight) {
            Ordering::Greater => true,
            Ordering::Equal => {
                self.is_indivisible
                    || self.ballots.keys().any(|node| testimonies.get(node) == Some(&Testimony::Leased))
            }
            Ordering::Less => false,
        }
    }

    fn weight_of(&self, counts: impl Fn(&Ballot) -> bool) -> u64 {
        self.ballots.values().filter(|ballot| counts(ballot)).map(|ballot| ballot.weight).sum()
    }

    fn against_half(&self, weight: u64) -> Ordering {
        (2 * weight).cmp(&self.weight_of(|_| true))
    }
}

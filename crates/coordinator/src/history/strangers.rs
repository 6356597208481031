//! Nodes of another cluster, and what they say of this catalogue.
//!
//! A catalogue that has been lost altogether looks like a new cluster's, except that the nodes which call belong to another. On loopback,
//! or once the operator has called the cluster new, one such machine may be a stray.
//! Where they are most of all that call, or several are of an older cluster, it is the catalogue that is wrong.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use phantom_protocol::{ClusterId, NodeHello, RunId};

/// A node that is turned away calls again within three seconds, so one that is silent for this long has been stopped.
const SILENCE: Duration = Duration::from_secs(30);
/// A node that has kept calling for this long has no leader of its own, not even a standby that takes over.
pub const LEADERLESS: Duration = Duration::from_secs(5);
/// Calls that are further apart than this are of different searches for a leader.
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
/// Further machines would change nothing for now, and they keep calling.
const MOST_MACHINES: usize = 1024;

/// By machine.
#[derive(Default)]
pub struct Strangers(BTreeMap<String, Stranger>);

struct Stranger {
    cluster: ClusterId,
    first_use: Option<u64>,
    stamp: Option<RunId>,
    /// Whether its process has had a leader, and so was started with this address for its own cluster's.
    has_been_led: bool,
    calls_since: Duration,
    called_at: Duration,
}

impl Strangers {
    /// Counts the machine of a node that belongs to this other `cluster`, and says whether that is news.
    pub fn note(&mut self, cluster: ClusterId, hello: &NodeHello, now: Duration) -> bool {
        let earlier = self.0.remove(&hello.process.machine);
        if self.0.len() >= MOST_MACHINES {
            return false;
        }
        let search = earlier.as_ref().filter(|it| now < it.called_at + LONGEST_PAUSE);
        let stranger = Stranger {
            cluster,
            first_use: hello.milestones.first_use,
            stamp: hello.stamp,
            has_been_led: hello.leased_at.is_some(),
            calls_since: search.map_or(now, |it| it.calls_since),
            called_at: now,
        };
        self.0.insert(hello.process.machine.clone(), stranger);
        earlier.is_none()
    }

    pub fn forget(&mut self, machine: &str) {
        self.0.remove(machine);
    }

    pub fn forget_silent(&mut self, now: Duration) {
        self.0.retain(|_, stranger| now < stranger.called_at + SILENCE);
    }

    pub fn machines(&self) -> usize {
        self.0.len()
    }

    /// Whether several machines are of one cluster that was in use before this one's `first_use`. If there has been none, one
    /// machine will do that has outlived its leader.
    pub fn are_older_than(&self, first_use: Option<u64>) -> bool {
        let is_older = |it: &Stranger| it.first_use.is_some_and(|its| first_use.is_none_or(|own| its < own));
        self.largest_cluster(is_older).is_some_and(|(_, machines)| machines > 1)
            || (first_use.is_none() && self.0.values().any(|it| it.has_been_led && is_older(it)))
    }

    /// The cluster of most machines and its latest stamp, if it has lost its leader.
    pub fn leaderless(&self) -> Option<(ClusterId, RunId)> {
        let (cluster, _) = self.largest_cluster(|_| true)?;
        let members = || self.0.values().filter(move |it| it.cluster == cluster);
        let has_no_leader = members().any(|it| it.called_at >= it.calls_since + LEADERLESS);
        has_no_leader.then_some((cluster, members().filter_map(|it| it.stamp).max()?))
    }

    /// The cluster with most of the machines that `count`, and how many it has.
    fn largest_cluster(&self, counts: impl Fn(&Stranger) -> bool) -> Option<(ClusterId, usize)> {
        let mut sizes = BTreeMap::<u64, usize>::new();
        let counted = || self.0.values().filter(|it| counts(it));
        counted().for_each(|it| *sizes.entry(it.cluster.0).or_default() += 1);
        let rank = |it: &&Stranger| (sizes[&it.cluster.0], it.first_use.map(Reverse));
        counted().max_by_key(rank).map(|it| (it.cluster, sizes[&it.cluster.0]))
    }
}

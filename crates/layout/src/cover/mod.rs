//! Groups the edges between two nodes into as few message slots as can be found quickly.
//!
//! The fewest slots would be a minimum vertex cover of those edges. Giving each edge to the end that has more of them
//! comes close, and depends only on counts, so both nodes reach the same answer in any order. It takes three sweeps
//! over the cut edges, for both directions at once:
//!
//! 1. Count each vertex's edges to the other node.
//! 2. Each edge votes for a mirror of the end that has more. An end with enough votes gets one.
//! 3. Each edge joins a mirror of one of its ends, or else is a phantom.
//!
//! `cut` takes threads over the edges, `sweeps` says what each sweep does with them, and `slots` puts the outcome into
//! the order on which both nodes agree. `election` repeats the first two for a finished layout.

mod cut;
mod election;
mod slots;
mod sweeps;

use phantom_format::graph::Topology;
use phantom_runtime::Workers;

pub(crate) use self::cut::MemberLinks;
use self::cut::{ARRIVING, Cut, HERE, LEAVING, for_each_cut};
pub(crate) use self::election::{Election, Role, for_each_election};
use self::slots::SlotEnds;
use crate::limits::{Limits, TooLarge};
use crate::numbering::Numbering;
use crate::rule::Rule;
use crate::runs::RunMap;
use crate::side::PeerSlots;
use crate::terminals::Terminals;

/// The numbers of the mirrors of one shard's vertices, on each side.
///
/// Such a vertex is known by its *mirror index*: what its index would be if the mirrored vertices of its run were
/// moved to the front of that run.
pub(crate) type Mirrors = [RunMap; 2];

/// The message slots of a node with all of its peers.
pub(crate) struct Cover {
    /// By side and rank.
    pub peers: [Vec<PeerSlots>; 2],
    /// By side.
    pub terminals: [Terminals; 2],
    /// By shard of the snapshot.
    pub mirrors: Vec<Mirrors>,
    /// By local shard, and in order of the peers' ranks and shards.
    pub members: Vec<Vec<MemberLinks>>,
}

/// The message slots with one peer.
struct PeerCover {
    /// By side.
    ends: Vec<SlotEnds>,
    /// By the peer's local shard, numbered from zero.
    mirrors: Vec<Mirrors>,
    /// By local shard.
    members: Vec<Vec<MemberLinks>>,
}

/// Finds the message slots of a node, from all of its shards in order.
pub(crate) fn cover(
    numbering: &Numbering,
    shards: &[Topology],
    rule: Rule,
    limits: Limits,
    workers: &Workers,
) -> Result<Cover, TooLarge> {
    let by_peer = for_each_cut(numbering, shards, workers, |_, cut| cover_cut(cut, rule));
    join(numbering, by_peer, limits, workers)
}

fn cover_cut(mut cut: Cut, rule: Rule) -> PeerCover {
    let threshold = sweeps::elect(&mut cut, rule);
    let mirrors = slots::number_mirrors(&mut cut);
    sweeps::assign(&mut cut, threshold);
    cut.clear_counters();
    let ends = slots::slot_ends(&mut cut);

    let mut members = Vec::from_iter(cut.ends[HERE].drain(..).map(|end| end.members));
    // A sweep takes the peer's shards in any order, and each one's strips in order.
    members.iter_mut().for_each(|members| members.sort_by_key(|links| links.peer_shard));
    PeerCover { ends, mirrors, members }
}

/// Numbers the mirrors and the terminals of each side, peer after peer.
fn join(
    numbering: &Numbering,
    by_peer: Vec<PeerCover>,
    limits: Limits,
    workers: &Workers,
) -> Result<Cover, TooLarge> {
    let mirror_count = by_peer.iter().flat_map(|peer| &peer.ends).map(|ends| ends.mirrors).sum();
    limits.check_proxies(numbering.masters(), mirror_count)?;
    for side in [LEAVING, ARRIVING] {
        limits.check_terminals(by_peer.iter().map(|peer| peer.ends[side].terminals.len()).sum())?;
    }

    let mut peers = [Vec::<PeerSlots>::new(), Vec::new()];
    let mut terminals = [Vec::new(), Vec::new()];
    let mut mirrors = vec![Mirrors::default(); numbering.shard_count()];
    let mut members = Vec::from_iter(numbering.sizes().map(|_| Vec::new()));
    for (rank, peer) in by_peer.into_iter().enumerate() {
        for (side, ends) in peer.ends.into_iter().enumerate() {
            let first_mirror = peers[side].last().map_or(0, |earlier| earlier.mirrors.end);
            let first_terminal = peers[side].last().map_or(0, |earlier| earlier.phantoms.end);
            peers[side].push(PeerSlots {
                mirrors: first_mirror..first_mirror + ends.mirrors,
                mirrored: first_terminal..first_terminal + ends.mirrored,
                phantoms: first_terminal + ends.mirrored..first_terminal + ends.terminals.len(),
            });
            terminals[side].push(ends.terminals);
            for (&shard, of_shard) in numbering.shards_of(rank).iter().zip(&peer.mirrors) {
                mirrors[shard as usize][side] = of_shard[side].shifted(first_mirror);
            }
        }
        for (all, more) in members.iter_mut().zip(peer.members) {
            all.extend(more);
        }
    }
    let terminals = terminals.map(|parts| Terminals::join(parts, workers));
    Ok(Cover { peers, terminals, mirrors, members })
}

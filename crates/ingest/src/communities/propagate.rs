//! Label propagation: in each round, every member takes the label that most of its neighbours have.

use phantom_bsp::{Gathered, Result, Sums};
use phantom_runtime::prefetch;

use super::level::{Label, Level};
use super::probe::{equal_pairs, pairs};
use super::scramble;
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

const MOST_ROUNDS: u64 = 12;

/// A community takes no new members once this many witnesses are in it.
const FULL: usize = 16;

/// How many neighbours ahead of the one in hand have their labels fetched from memory.
const LOOKAHEAD: usize = 24;

/// Votes are counted in this many boxes, which fit the first cache. Labels that share one share their votes.
const BOXES: usize = 1 << 13;

/// Runs rounds until they gain little, and leaves every ghost with its last label. Returns the share of the
/// sampled edges that lie within a community, beyond what would by chance. `weight` is that of the whole graph.
pub async fn settle(
    loader: &Loader,
    rounds: &mut Rounds,
    level: &mut Level,
    ghosts: &Ghosts,
    weight: u64,
    is_first: bool,
) -> Result<f64> {
    let witnesses = loader.map_local(|local| witnesses(loader, level, local, weight));
    let mut full = Vec::new();
    let mut enclosed = 0.0;
    let mut by_chance = 0.0;
    for round in 0..MOST_ROUNDS {
        let election = Election { level, round, full: &full, all_vote: is_first };
        let (labels, inside): (_, Vec<u64>) =
            loader.map_local(|local| election.hold(local)).into_iter().unzip();
        level.labels = labels;
        let seen =
            witnesses.iter().zip(&level.labels).flat_map(|(them, labels)| them.iter().map(|&at| labels[at]));
        let tally = (Gathered(seen.collect()), Sums(vec![inside.into_iter().sum()]));
        let (Gathered(mut labels), Sums(sums)) = level.update_ghosts(loader, rounds, ghosts, tally).await?;
        labels.sort_unstable();
        full = labels.chunk_by(|a, b| a == b).filter(|same| same.len() >= FULL).map(|same| same[0]).collect();

        // This is of the labels that the round began with.
        let before =
            std::mem::replace(&mut enclosed, sums.iter().sum::<u64>() as f64 / weight as f64 - by_chance);
        by_chance = (pairs(labels.len()).max(1) as f64).recip() * equal_pairs(labels) as f64;
        if round >= 3 && enclosed - before < (0.05 * enclosed).max(0.005) {
            break;
        }
    }
    Ok(enclosed)
}

/// Members chosen in proportion to their weight, whose labels go to all nodes. That shows the heaviest
/// communities, with no count kept of the others. A community is full at about half a node's weight.
fn witnesses(loader: &Loader, level: &Level, local: usize, total: u64) -> Vec<usize> {
    let every = (total / (FULL * (2 * loader.nodes).clamp(16, 512)) as u64).max(1);
    let members = level.members[local].keys.iter().zip(&level.members[local].weights);
    let times = members.map(|(&key, &weight)| {
        let luck = (u128::from(scramble(key as u64, 3)) * u128::from(every)) >> 32;
        let reach = weight + luck as u64;
        if reach < every { 0 } else { (reach / every) as usize }
    });
    times.enumerate().flat_map(|(ordinal, times)| std::iter::repeat_n(ordinal, times)).collect()
}

struct Election<'a> {
    level: &'a Level,
    round: u64,
    /// The communities that take no new members, ascending.
    full: &'a [Label],
    /// Otherwise some sit each round out, or two that prefer each other's label would swap for ever.
    all_vote: bool,
}

impl Election<'_> {
    /// One shard's next labels, and how much of its weight is now with neighbours of the same label.
    fn hold(&self, local: usize) -> (Vec<Label>, u64) {
        let Level { members, labels, neighbours, ghost_labels } = self.level;
        let members = &members[local];
        let neighbours = &neighbours[local];
        let ghost_labels = &ghost_labels[..];
        let mut boxes = [0u16; BOXES];
        let mut votes = Vec::new();
        let mut inside = 0;
        let elect = |(ordinal, &own): (usize, &Label)| {
            let row = neighbours.get(ordinal);
            let ahead = neighbours.start(ordinal) + LOOKAHEAD;
            votes.clear();
            votes.extend(row.iter().enumerate().map(|(nth, &at)| {
                prefetch(ghost_labels, neighbours.all().get(ahead + nth).copied().unwrap_or(0) as usize);
                ghost_labels[at as usize]
            }));
            let agreeing = votes.iter().filter(|&&label| label == own).count();
            inside += (members.weights[ordinal] as f32 * agreeing as f32 / row.len().max(1) as f32) as u64;
            let sits_out = !self.all_vote && scramble(members.keys[ordinal] as u64, 4 + self.round) % 5 < 2;
            if sits_out {
                return own;
            }
            votes.push(own);
            loop {
                let winner = self.winner(&votes, &mut boxes);
                if winner == own || self.full.binary_search(&winner).is_err() {
                    return winner;
                }
                votes.retain(|&label| label != winner);
            }
        };
        (labels[local].iter().enumerate().map(elect).collect(), inside)
    }

    /// The commonest of `votes`. A tie goes to the greater label, which is how neighbours first come to
    /// agree. It leaves `boxes` empty.
    #[inline]
    fn winner(&self, votes: &[Label], boxes: &mut [u16; BOXES]) -> Label {
        let box_of = |label: Label| label as usize % BOXES;
        votes.iter().for_each(|&label| boxes[box_of(label)] = boxes[box_of(label)].wrapping_add(1));
        let standing = |&label: &Label| u64::from(boxes[box_of(label)]) << 32 | u64::from(label);
        let best = votes.iter().map(standing).max().unwrap_or(0);
        votes.iter().for_each(|&label| boxes[box_of(label)] = 0);
        best as Label
    }
}

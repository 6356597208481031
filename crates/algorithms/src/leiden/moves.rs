//! The two phases of one level of the Leiden method, in which blocks choose their communities and then their parts.
//!
//! Blocks take [`turns`] in a drawn order. Those that share a turn all choose from the same state, and then all move. A
//! community or a part is named by a block, which keeps its volume.

use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Block, Coarsening, Level, Link, Outbox, Result, Sum, Wanted, Weights};

/// How many turns the blocks of a level share, unless it is replicated.
const TURNS: usize = 16;

/// Blocks that move together can undo each other's gains for ever, so a phase has at most so many sweeps.
const MOST_SWEEPS: u64 = 32;

/// A phase ends once no more than one block in so many has moved in a sweep.
const SETTLED: u64 = 256;

/// A seed from which orders are drawn.
#[derive(Clone, Copy)]
pub(super) struct Draw(u64);

impl Draw {
    pub fn new(seed: u64) -> Self {
        Self(0).then(seed)
    }

    /// Another seed, for each number. It is SplitMix64, so no two numbers give the same.
    pub fn then(self, number: u64) -> Self {
        let word = self.0.wrapping_add(number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(word ^ word >> 31)
    }

    /// A key's place in this seed's order.
    fn place(self, key: i64) -> u64 {
        self.then(key as u64).0
    }
}

/// Modularity, at some resolution, of a graph whose weights at all vertices add up to `volume`.
#[derive(Clone, Copy)]
pub(super) struct Objective {
    pub resolution: f64,
    pub volume: f64,
}

impl Objective {
    /// What a block gains by joining others of some volume, to which it has links of some weight, rather than being alone.
    #[inline]
    fn gain(self, own_volume: u64, weight: u64, volume: u64) -> f64 {
        weight as f64 - self.resolution / self.volume * own_volume as f64 * volume as f64
    }
}

/// What a block needs to know of a community or a part in order to choose it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Candidate {
    volume: u64,
    /// That of the block that names it, for ties.
    key: i64,
}

/// The volumes of the communities or parts that this node's blocks name. Each is beside its key, so one read finds both.
struct Candidates(Vec<(AtomicU64, i64)>);

impl Candidates {
    fn new(level: &Level, volume: impl Fn(usize) -> u64) -> Self {
        Self(level.indices().map(|index| (volume(index).into(), level.key(index))).collect())
    }

    #[inline(always)]
    fn get(&self, index: usize) -> Candidate {
        let (volume, key) = &self.0[index];
        Candidate { volume: volume.load(Relaxed), key: *key }
    }

    #[inline]
    fn add(&self, index: usize, change: i64) {
        self.0[index].0.fetch_add(change as u64, Relaxed);
    }
}

/// What one thread needs in order to choose for many blocks.
#[derive(Default)]
struct Chooser {
    weights: Weights,
    /// The links of the block at hand to each of its candidates.
    choices: Vec<(Link, Candidate)>,
}

impl Chooser {
    /// Lists the candidates that a block's neighbours are in.
    #[inline]
    fn list(
        &mut self,
        links: &[Link],
        is_in: impl Fn(Block) -> Block,
        candidate: impl Fn(Block) -> Candidate,
    ) {
        self.choices.clear();
        self.choices.extend(self.weights.add_up([links], is_in).iter().map(|&sum| (sum, candidate(sum.to))));
    }

    /// The choice with the highest gain for a block of some volume, if that is above `least`. Ties go by the drawn order.
    fn best(&self, objective: Objective, volume: u64, least: f64, draw: Draw) -> Option<Block> {
        let mut best = None;
        let mut highest = least;
        for &(link, candidate) in &self.choices {
            let gain = objective.gain(volume, link.weight, candidate.volume);
            let wins_tie = |(_, key)| draw.place(candidate.key) < draw.place(key);
            if gain > highest || gain == highest && best.is_some_and(wins_tie) {
                best = Some((link.to, candidate.key));
                highest = gain;
            }
        }
        best.map(|(block, _)| block)
    }
}

/// The indices of the chosen blocks that have links, turn by turn. On a replicated level, each has a turn to itself.
fn turns(
    coarsening: &Coarsening,
    level: &Level,
    draw: Draw,
    is_chosen: impl Fn(usize) -> bool + Sync,
) -> Vec<Vec<u32>> {
    let takes_part = |&index: &usize| is_chosen(index) && !level.links(index).is_empty();
    if level.is_replicated() {
        let mut order = Vec::from_iter(level.indices().filter(takes_part));
        order.sort_by_cached_key(|&index| draw.place(level.key(index)));
        return order.into_iter().map(|index| vec![index as u32]).collect();
    }
    let of_tasks = coarsening.in_tasks(level.indices().len(), |task| {
        let mut turns = vec![Vec::new(); TURNS];
        for index in task.filter(takes_part) {
            turns[draw.place(level.key(index)) as usize % TURNS].push(index as u32);
        }
        turns
    });
    (0..TURNS).map(|turn| of_tasks.iter().flat_map(|turns| &turns[turn]).copied().collect()).collect()
}

/// Has each block of a turn choose, in parallel. Gives those that move, and where to.
fn choose(
    coarsening: &Coarsening,
    level: &Level,
    turn: &[u32],
    choice: impl Fn(usize, &mut Chooser) -> Option<Block> + Sync,
) -> Vec<(usize, Block)> {
    let of_task = |task: std::ops::Range<usize>| {
        let mut chooser = Chooser::default();
        Vec::from_iter(task.filter_map(|item| {
            level.prefetch(&turn[item..]);
            let index = turn[item] as usize;
            Some((index, choice(index, &mut chooser)?))
        }))
    };
    coarsening.in_tasks(turn.len(), of_task).concat()
}

/// Asks for something of each neighbour of a turn's blocks.
fn of_neighbours(
    level: &Level,
    turn: &[u32],
    block: impl Fn(Block) -> Block + Sync,
) -> impl Fn(usize, &mut Wanted) + Sync {
    move |item, wanted| {
        level.heaviest_links(turn[item] as usize).iter().for_each(|it| wanted.add(block(it.to)))
    }
}

/// Sent in place of a change of volume, it tells a block that a neighbour has moved.
const LOOK_AGAIN: i64 = i64::MIN;

/// Moves blocks to the communities where they gain most, and looks again at those whose neighbours have moved.
pub(super) async fn improve(
    coarsening: &mut Coarsening<'_>,
    level: &Level,
    communities: &mut [Block],
    objective: Objective,
    draw: Draw,
) -> Result<()> {
    let candidates = Candidates::new(level, |_| 0);
    let is_unsettled = Vec::from_iter(level.indices().map(|_| AtomicBool::new(true)));
    let receive = |index: usize, message| match message {
        LOOK_AGAIN => is_unsettled[index].store(true, Relaxed),
        change => candidates.add(index, change),
    };
    let volume = |index| level.volume(index) as i64;
    coarsening
        .send(communities.len(), |it, outbox| outbox.send(communities[it], volume(it)), receive)
        .await?;

    for sweep in 0..MOST_SWEEPS {
        let draw = draw.then(sweep);
        let mut moved = 0;
        for turn in turns(coarsening, level, draw, |index| is_unsettled[index].load(Relaxed)) {
            let community = coarsening
                .read(turn.len(), of_neighbours(level, &turn, |it| it), |it| communities[it])
                .await?;
            let want = |item, wanted: &mut Wanted| {
                wanted.add(communities[turn[item] as usize]);
                of_neighbours(level, &turn, |neighbour| community.get(neighbour))(item, wanted);
            };
            let candidate = coarsening.read(turn.len(), want, |index| candidates.get(index)).await?;

            let moves = choose(coarsening, level, &turn, |index, chooser| {
                is_unsettled[index].store(false, Relaxed);
                let links = level.heaviest_links(index);
                chooser.list(links, |neighbour| community.get(neighbour), |it| candidate.get(it));
                let present = communities[index];
                let own = level.volume(index);
                let listed = chooser.choices.iter().position(|(link, _)| link.to == present);
                let weight = listed.map_or(0, |place| chooser.choices.swap_remove(place).0.weight);
                let staying = objective.gain(own, weight, candidate.get(present).volume - own);
                // A block can be alone in the community that it names, unless others are in that. A hub cannot tell
                // what it would lose.
                let alone = level.block(index);
                if staying < 0.0 && alone != present && links.len() == level.links(index).len() {
                    chooser.choices.push((Link { to: alone, weight: 0 }, candidate.get(alone)));
                }
                chooser.best(objective, own, staying, draw.then(level.key(index) as u64))
            });
            let announce = |item: usize, outbox: &mut Outbox<_, _>| {
                let (index, to) = moves[item];
                outbox.send(communities[index], -volume(index));
                outbox.send(to, volume(index));
                // Others may have moved in the same turn.
                outbox.send(level.block(index), LOOK_AGAIN);
                let elsewhere = level.heaviest_links(index).iter().filter(|it| community.get(it.to) != to);
                elsewhere.for_each(|link| outbox.send(link.to, LOOK_AGAIN));
            };
            coarsening.send(moves.len(), announce, receive).await?;
            moved += moves.len() as u64;
            moves.into_iter().for_each(|(index, to)| communities[index] = to);
        }
        if coarsening.merge(Sum(moved)).await?.0 <= level.linked_blocks() / SETTLED {
            break;
        }
    }
    Ok(())
}

/// Has each block that is still a part by itself join the neighbouring part of its community where it gains most. No block joins
/// one that chooses in the same turn, and none leaves another, so parts are connected. Says whether any block has joined one.
pub(super) async fn refine(
    coarsening: &mut Coarsening<'_>,
    level: &Level,
    communities: &[Block],
    parts: &mut [Block],
    objective: Objective,
    draw: Draw,
) -> Result<bool> {
    let candidates = Candidates::new(level, |index| level.volume(index));
    let is_joined = Vec::from_iter(level.indices().map(|_| AtomicBool::new(false)));
    // Each block's community and part, side by side.
    let mut places = coarsening.map(parts.len(), |index| [communities[index], parts[index]]);
    let mut moved = 0;
    for mut turn in turns(coarsening, level, draw, |_| true) {
        turn.retain(|&index| !is_joined[index as usize].load(Relaxed));
        turn.iter().for_each(|&index| places[index as usize][1] = Block::NONE);
        let place = |index: usize| places[index];
        let place = coarsening.read(turn.len(), of_neighbours(level, &turn, |it| it), place).await?;
        let want = of_neighbours(level, &turn, |neighbour| place.get(neighbour)[1]);
        let candidate = coarsening.read(turn.len(), want, |index| candidates.get(index)).await?;

        let moves = choose(coarsening, level, &turn, |index, chooser| {
            let own_community = communities[index];
            let part_within = |neighbour| {
                let [community, part] = place.get(neighbour);
                select_unpredictable(community == own_community, part, Block::NONE)
            };
            chooser.list(level.heaviest_links(index), part_within, |part| candidate.get(part));
            chooser.best(objective, level.volume(index), 0.0, draw.then(level.key(index) as u64))
        });
        let receive = |index: usize, volume| {
            candidates.add(index, volume);
            is_joined[index].store(true, Relaxed);
        };
        let volume = |item: usize| level.volume(moves[item].0) as i64;
        coarsening
            .send(moves.len(), |item, outbox| outbox.send(moves[item].1, volume(item)), receive)
            .await?;
        moved += moves.len() as u64;
        moves.into_iter().for_each(|(index, to)| parts[index] = to);
        turn.iter().for_each(|&index| places[index as usize][1] = parts[index as usize]);
    }
    Ok(coarsening.merge(Sum(moved)).await?.0 > 0)
}

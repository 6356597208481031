//! The two phases of one level of the Leiden method, in which blocks choose their communities and then their parts.
//!
//! Blocks take [`turns`] in a drawn order. Those that share a turn all choose from the same state, and then all move. A
//! community or a part is named by a block, which keeps its volume.

use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Appeal, Chooser, Coarsening, Level, Name, Outbox, Result, Sum};

/// How many turns the blocks of a level share. On one that is always whole a turn takes no barrier.
const TURNS: usize = 8;
const TURNS_WITHOUT_BARRIERS: usize = 128;

/// Blocks that move together can undo each other's gains for ever, so a phase has at most so many sweeps.
const MOST_SWEEPS: u64 = 32;

/// A phase ends with a sweep that raises modularity by less than this. On a level that is always whole it goes on longer.
const SETTLED: f64 = 1e-4;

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

    /// Its place in another order, which is quicker to find and less random. No two keys have the same.
    #[inline(always)]
    fn roughly(self, key: i64) -> u64 {
        (key as u64 ^ self.0).wrapping_mul(self.0 | 1)
    }
}

/// Modularity, at some resolution, of a graph whose weights at all vertices add up to `volume`.
#[derive(Clone, Copy)]
pub(super) struct Objective {
    pub resolution: f64,
    pub volume: f64,
}

impl Objective {
    /// What a block gains by joining others rather than being alone, given the weight of its links to them and their volume.
    #[inline(always)]
    fn gain(self, own_volume: u64) -> impl Fn(u64, u64) -> f64 + Copy {
        let price = self.resolution / self.volume * own_volume as f64;
        move |weight, volume| weight as i64 as f64 - price * volume as i64 as f64
    }

    /// By how much a gain raises modularity.
    fn rise(self, gain: f64) -> f64 {
        2.0 * gain / self.volume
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
    fn new(coarsening: &Coarsening, level: &Level, volume: impl Fn(usize) -> u64 + Sync) -> Self {
        Self(coarsening.map(level.blocks(), |index| (volume(index).into(), level.key(index))))
    }

    #[inline(always)]
    fn get(&self, index: usize) -> Candidate {
        let (volume, key) = &self.0[index];
        Candidate { volume: volume.load(Relaxed), key: *key }
    }

    #[inline]
    fn volume(&self, index: usize) -> &AtomicU64 {
        &self.0[index].0
    }
}

/// What a block would gain from each candidate. Ties go by a drawn order.
#[inline(always)]
fn appeal(
    level: &Level,
    index: usize,
    objective: Objective,
    draw: Draw,
) -> impl Fn(Name, u64, Candidate) -> Appeal {
    let gain = objective.gain(level.volume(index));
    let draw = draw.then(level.key(index) as u64);
    move |group, weight, Candidate { volume, key }| Appeal {
        group,
        gain: gain(weight, volume),
        tie: draw.roughly(key),
    }
}

/// The indices of the chosen blocks that have links, turn by turn. Those of one turn are in order.
fn turns(
    coarsening: &Coarsening,
    level: &Level,
    draw: Draw,
    is_chosen: impl Fn(usize) -> bool + Sync,
) -> Vec<Vec<u32>> {
    let takes_part = |&index: &usize| level.degree(index) > 0 && is_chosen(index);
    if level.is_always_whole() {
        let mut order = Vec::from_iter((0..level.blocks()).filter(takes_part).map(|index| index as u32));
        order.sort_by_cached_key(|&index| draw.place(level.key(index as usize)));
        let mut turns =
            Vec::from_iter(order.chunks(order.len() / TURNS_WITHOUT_BARRIERS + 1).map(<[u32]>::to_vec));
        turns.iter_mut().for_each(|turn| turn.sort_unstable());
        return turns;
    }
    let of_tasks = coarsening.in_tasks(level.blocks(), |task| {
        let mut turns = vec![Vec::new(); TURNS];
        for index in task.filter(takes_part) {
            turns[draw.place(level.key(index)) as usize % TURNS].push(index as u32);
        }
        turns
    });
    (0..TURNS).map(|turn| Vec::from_iter(of_tasks.iter().map(|turns| &turns[turn][..])).concat()).collect()
}

/// The phase in which blocks choose communities.
struct Moving<'a> {
    level: &'a Level,
    objective: Objective,
    draw: Draw,
    /// By place.
    communities: Vec<Name>,
    candidates: Candidates,
}

impl Chooser for Moving<'_> {
    type Group = Candidate;
    /// Where to, and what that gains.
    type Choice = (Name, f32);

    #[inline(always)]
    fn groups(&self, index: usize) -> (Name, impl Fn(usize) -> Name) {
        let communities = &self.communities[..];
        (communities[index], move |place| communities[place])
    }

    #[inline(always)]
    fn describe(&self, index: usize) -> Candidate {
        self.candidates.get(index)
    }

    #[inline(always)]
    fn appeal(&self, index: usize) -> impl Fn(Name, u64, Candidate) -> Appeal {
        appeal(self.level, index, self.objective, self.draw)
    }

    #[inline(always)]
    fn decide(&self, index: usize, (weight, own): (u64, Candidate), mut best: Appeal) -> Option<(Name, f32)> {
        let level = self.level;
        let others = own.volume - level.volume(index);
        // The links that a hub passes over may all be to those others. If it left for less, they would follow it for ever.
        let weight = (weight + level.weight_passed_over(index)).min(others);
        let staying = self.objective.gain(level.volume(index))(weight, others);
        // A block can be alone in the community that it names, unless others are in that.
        if staying < 0.0 && level.name(index) != self.communities[index] {
            best = best.or(self.appeal(index)(level.name(index), 0, self.describe(index)));
        }
        (best.gain > staying).then(|| (best.group, self.objective.rise(best.gain - staying) as f32))
    }
}

impl Moving<'_> {
    /// Whether a block would gain by leaving its community of some volume, if all its other links led to one that cost nothing.
    #[inline]
    fn is_tempted(&self, index: usize, volume: u64) -> bool {
        let links = self.level.heaviest_links(index);
        let (own, community) = self.groups(index);
        let inside = links.weight_to(|place| community(place) == own);
        let gain = self.objective.gain(self.level.volume(index));
        gain(inside, volume - self.level.volume(index)) < gain(links.weight_to(|_| true) - inside, 0)
    }
}

/// Moves blocks to the communities where they gain most, and looks again at those whose neighbours have moved. Gives
/// the communities by place.
pub(super) async fn improve(
    coarsening: &mut Coarsening<'_>,
    level: &Level,
    communities: Vec<Name>,
    objective: Objective,
    draw: Draw,
) -> Result<Vec<Name>> {
    let communities = coarsening.share(level, move |index| communities[index]).await?;
    let candidates = Candidates::new(coarsening, level, |_| 0);
    let volume = |index| level.volume(index) as i64;
    let add = |candidates: &Candidates, index, Sum(change): Sum<i64>| {
        candidates.volume(index).fetch_add(change as u64, Relaxed);
    };
    let join = |index: usize, outbox: &mut Outbox<_, _>| outbox.send(communities[index], Sum(volume(index)));
    coarsening.send(level, level.blocks(), join, |index, change| add(&candidates, index, change)).await?;

    let mut phase = Moving { level, objective, draw, communities, candidates };
    let mut unsettled: Option<Vec<AtomicBool>> = None;
    for sweep in 0..MOST_SWEEPS {
        phase.draw = draw.then(sweep);
        let is_unsettled = |index: usize| unsettled.as_ref().is_none_or(|it| it[index].load(Relaxed));
        let present = |index| if is_unsettled(index) { phase.communities[index] } else { Name::NONE };
        let volumes = coarsening.read(level, level.blocks(), present, |it| phase.describe(it).volume).await?;
        let turns =
            turns(coarsening, level, phase.draw, |it| is_unsettled(it) && phase.is_tempted(it, volumes[it]));
        drop(volumes);

        let mut movers = Vec::new();
        let mut rise = 0;
        for turn in turns {
            let choices = coarsening.choose(level, &turn, &phase).await?;
            rise += choices.iter().map(|&(_, (_, rise))| (rise.min(1.0) / RISE_UNIT) as u64).sum::<u64>();
            let moves = Vec::from_iter(choices.into_iter().map(|(index, (to, _))| (index, to)));
            let tell = |index: usize, to, outbox: &mut Outbox<_, _>| {
                outbox.send(phase.communities[index], Sum(-volume(index)));
                outbox.send(to, Sum(volume(index)));
            };
            let others = coarsening
                .announce(level, &moves, tell, |it, change| add(&phase.candidates, it, change))
                .await?;
            movers.extend(moves.iter().map(|&(index, _)| index));
            moves.into_iter().chain(others).for_each(|(place, to)| phase.communities[place as usize] = to);
        }
        let [Sum(moved), Sum(rise)] = coarsening.merge(level, [movers.len() as u64, rise].map(Sum)).await?;
        if rise as f64 * f64::from(RISE_UNIT)
            < if level.is_always_whole() { SETTLED / 100.0 } else { SETTLED }
        {
            break;
        }
        unsettled = match moved < level.linked_blocks() / 8 {
            true => Some(neighbours_elsewhere(coarsening, level, &movers, &phase.communities).await?),
            false => None,
        };
    }
    Ok(phase.communities)
}

/// Rises of modularity are added up as multiples of this, so that their order does not matter.
const RISE_UNIT: f32 = 1.0 / (1u64 << 44) as f32;

/// Marks some blocks, and those of their neighbours that are in other communities.
async fn neighbours_elsewhere(
    coarsening: &mut Coarsening<'_>,
    level: &Level,
    blocks: &[u32],
    communities: &[Name],
) -> Result<Vec<AtomicBool>> {
    let marks = coarsening.map(level.blocks(), |_| AtomicBool::new(false));
    let mark = |index: usize, ()| marks[index].store(true, Relaxed);
    let tell = |item: usize, outbox: &mut Outbox<_, _>| {
        let index = blocks[item] as usize;
        mark(index, ());
        for place in level.heaviest_links(index).places().iter().map(|&place| place as usize) {
            if communities[place] != communities[index] {
                outbox.send(level.name(place), ());
            }
        }
    };
    coarsening.send(level, blocks.len(), tell, mark).await?;
    Ok(marks)
}

/// The phase in which blocks choose parts of their communities.
struct Refining<'a> {
    level: &'a Level,
    objective: Objective,
    draw: Draw,
    /// By place: the community and the part, side by side.
    groups: Vec<[Name; 2]>,
    candidates: Candidates,
}

/// Stands for the volume of a part that is choosing, and so cannot be chosen.
const CHOOSING: u64 = u64::MAX;

impl Chooser for Refining<'_> {
    type Group = Candidate;
    /// The part to join, or [none](Name::NONE) in order to choose again in the next turn.
    type Choice = Name;

    /// Links that leave the community are counted as the block's own, which it does not look at.
    #[inline(always)]
    fn groups(&self, index: usize) -> (Name, impl Fn(usize) -> Name) {
        let groups = &self.groups[..];
        let [own_community, own_part] = groups[index];
        (own_part, move |place| {
            select_unpredictable(groups[place][0] == own_community, groups[place][1], own_part)
        })
    }

    #[inline(always)]
    fn describe(&self, index: usize) -> Candidate {
        self.candidates.get(index)
    }

    /// A part that is choosing comes after all that gain, and only for one of two such parts, which will then try again.
    #[inline(always)]
    fn appeal(&self, index: usize) -> impl Fn(Name, u64, Candidate) -> Appeal {
        let appeal = appeal(self.level, index, self.objective, self.draw);
        let place = self.draw.roughly(self.level.key(index));
        move |name, weight, part| {
            let appeal = appeal(name, weight, part);
            let is_choosing = part.volume == CHOOSING;
            let is_awaited = is_choosing & (place < self.draw.roughly(part.key));
            let gains = [f64::NEG_INFINITY, -1.0, appeal.gain];
            Appeal {
                gain: gains[usize::from(is_awaited) + 2 * usize::from(!is_choosing & (appeal.gain > 0.0))],
                ..appeal
            }
        }
    }

    #[inline(always)]
    fn decide(&self, _: usize, _: (u64, Candidate), best: Appeal) -> Option<Name> {
        best.gain.is_finite().then_some(if best.gain > 0.0 { best.group } else { Name::NONE })
    }
}

/// Has each block that is still a part by itself join the neighbouring part of its community where it gains most. No block joins
/// one that chooses in the same turn, and none leaves another, so parts are connected. Gives the parts, if any block has joined one.
pub(super) async fn refine(
    coarsening: &mut Coarsening<'_>,
    level: &Level,
    communities: &[Name],
    objective: Objective,
    draw: Draw,
) -> Result<Option<Vec<Name>>> {
    let candidates = Candidates::new(coarsening, level, |index| level.volume(index));
    let groups = coarsening.map(level.places(), |place| [communities[place], level.name(place)]);
    let mut phase = Refining { level, objective, draw, groups, candidates };
    let is_joined = coarsening.map(level.blocks(), |_| AtomicBool::new(false));
    let mut again = Vec::new();
    let mut moved = 0;
    for mut turn in turns(coarsening, level, draw, |_| true).into_iter().chain([Vec::new()]) {
        turn.append(&mut again);
        turn.retain(|&index| !is_joined[index as usize].load(Relaxed));
        turn.sort();
        let candidates = &phase.candidates;
        let set_volumes = |coarsening: &Coarsening, volume: &(dyn Fn(usize) -> u64 + Sync)| {
            coarsening.map(turn.len(), |it| {
                candidates.volume(turn[it] as usize).store(volume(turn[it] as usize), Relaxed)
            })
        };
        set_volumes(coarsening, &|_| CHOOSING);
        let mut moves = coarsening.choose(level, &turn, &phase).await?;
        set_volumes(coarsening, &|index| level.volume(index));
        again.extend(moves.extract_if(.., |&mut (_, to)| to == Name::NONE).map(|(index, _)| index));

        let tell = |index, to, outbox: &mut Outbox<_, _>| outbox.send(to, Sum(level.volume(index)));
        let receive = |index: usize, Sum(volume)| {
            candidates.volume(index).fetch_add(volume, Relaxed);
            is_joined[index].store(true, Relaxed);
        };
        let others = coarsening.announce(level, &moves, tell, receive).await?;
        moved += moves.len() as u64;
        moves.into_iter().chain(others).for_each(|(place, to)| phase.groups[place as usize][1] = to);
    }
    let has_moved = coarsening.merge(level, Sum(moved)).await?.0 > 0;
    Ok(has_moved.then(|| coarsening.map(level.blocks(), |index| phase.groups[index][1])))
}

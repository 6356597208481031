//! Having blocks choose among the *groups* that their neighbours are in. A group has the name of some block, whose node describes it.
//!
//! A block first finds the best of the groups that are named here. Only those of other nodes that could beat it are asked about.

use std::hint::select_unpredictable;

use bytemuck::Pod;
use phantom_runtime::prefetch;

use super::coarsening::Coarsening;
use super::level::Level;
use super::sums::Sums;
use crate::adjacency::{Name, Wanted};
use crate::error::Result;

/// So many sums are made before any group is looked up, which lets those cache misses overlap.
const SUMS_TOGETHER: usize = 512;

/// How blocks [choose](Coarsening::choose).
pub trait Chooser: Sync {
    /// What must be known of a group in order to choose it.
    type Group: Pod + Send + Sync;
    /// What a block may decide.
    type Choice: Copy + Send;

    /// The group that a block here is in, and a function that gives the group of its neighbour at a place.
    fn groups(&self, index: usize) -> (Name, impl Fn(usize) -> Name);

    /// Describes the group that a block here names.
    fn describe(&self, index: usize) -> Self::Group;

    /// A function that gives a group's appeal to a block, from the weight of the block's links to it. The gain is at most that weight.
    fn appeal(&self, index: usize) -> impl Fn(Name, u64, Self::Group) -> Appeal;

    /// Decides for a block, given the weight of its links within its `own` group, and the `best` of the others. It must make
    /// nothing of that if its own has a higher gain.
    fn decide(&self, index: usize, own: (u64, Self::Group), best: Appeal) -> Option<Self::Choice>;
}

/// How much a block would like to be in a group.
#[derive(Clone, Copy)]
pub struct Appeal {
    /// The group.
    pub group: Name,
    /// The highest wins.
    pub gain: f64,
    /// Among equal gains the lowest wins. No two groups have the same.
    pub tie: u64,
}

impl Appeal {
    /// That of no group, or of one that cannot be chosen.
    pub const NONE: Self = Self { group: Name::NONE, gain: f64::NEG_INFINITY, tie: 0 };

    /// The greater of two.
    #[inline(always)]
    pub fn or(self, other: Self) -> Self {
        let loses = (other.gain > self.gain) | (other.gain == self.gain) & (other.tie < self.tie);
        Self {
            group: select_unpredictable(loses, other.group, self.group),
            gain: if other.gain > self.gain { other.gain } else { self.gain },
            tie: select_unpredictable(loses, other.tie, self.tie),
        }
    }
}

/// A block that waits for groups of other nodes.
struct Waiting<G> {
    index: u32,
    /// How many it has asked about. Its own comes first, unless that is known.
    asked: u32,
    own: Option<(u64, G)>,
    best: Appeal,
}

/// The blocks that one thread chooses for.
struct Task<C: Chooser> {
    choices: Vec<(u32, C::Choice)>,
    waiting: Vec<Waiting<C::Group>>,
    /// The groups that those have asked about, each with a ticket and the weight of the links.
    asked: Vec<(Name, u32, u64)>,
}

impl Coarsening<'_> {
    /// Has some blocks choose by their [heaviest links](Level::heaviest_links), all from the same state. Their indices are in
    /// order, and so are their choices.
    pub async fn choose<C: Chooser>(
        &mut self,
        level: &Level,
        blocks: &[u32],
        chooser: &C,
    ) -> Result<Vec<(u32, C::Choice)>> {
        let names = &level.names;
        let tasks = self.talk.in_tasks(blocks.len(), |number, items| {
            let mut task = Task { choices: Vec::new(), waiting: Vec::new(), asked: Vec::new() };
            self.with_sums(|sums| task.begin(level, &blocks[items], chooser, sums));
            let mut wanted = Wanted::new(number);
            task.asked.iter_mut().for_each(|(name, ticket, _)| *ticket = wanted.add(names, *name));
            (wanted.close(), task)
        });
        let (questions, tasks): (_, Vec<_>) = tasks.into_iter().unzip();
        let fetched = self.talk.fetch(names, questions, |index| chooser.describe(index)).await?;
        let end = |(task, fetched): (Task<C>, Vec<_>)| task.end(chooser, &fetched);
        let choices = match tasks.iter().map(|task| task.asked.len()).sum::<usize>() < SUMS_TOGETHER {
            true => tasks.into_iter().zip(fetched).map(end).collect(),
            false => self.talk.workers.map(tasks.into_iter().zip(fetched), end),
        };
        Ok(choices.concat())
    }
}

impl<C: Chooser> Task<C> {
    fn begin(&mut self, level: &Level, blocks: &[u32], chooser: &C, sums: &mut Sums) {
        let names = &level.names;
        let mut ends = Vec::new();
        let mut described = Vec::new();
        for (item, &index) in blocks.iter().enumerate() {
            // A row is found through its span, so spans are loaded further ahead.
            if let Some(&far) = blocks.get(item + 8) {
                prefetch(&level.rows, far as usize);
                prefetch(&level.heads, far as usize);
                level.links(blocks[item + 4] as usize).prefetch();
            }
            let links = level.heaviest_links(index as usize);
            let (own, group) = chooser.groups(index as usize);
            sums.start_row(own, links.to.len());
            sums.add(links, |place| group(place as usize));
            ends.push((index, sums.names().len()));
            if sums.names().len() < SUMS_TOGETHER && item + 1 < blocks.len() {
                continue;
            }

            // What this gives for a group of another node is never used.
            let describe = |&name: &Name| chooser.describe(names.index(name).min(names.len() - 1));
            described.clear();
            described.extend(sums.names().iter().map(describe));
            let mut start = 0;
            for (index, end) in ends.drain(..) {
                let row = (&sums.names()[start..end], &sums.weights()[start..end], &described[start..end]);
                self.decide_or_ask(level, chooser, index, row);
                start = end;
            }
            sums.clear();
        }
    }

    /// The first of the row's groups is the block's own.
    #[inline(always)]
    fn decide_or_ask(
        &mut self,
        level: &Level,
        chooser: &C,
        index: u32,
        (groups, weights, described): (&[Name], &[u64], &[C::Group]),
    ) {
        let names = &level.names;
        let appeal = chooser.appeal(index as usize);
        let appeal_if_here = |it: usize| {
            let appeal = appeal(groups[it], weights[it], described[it]);
            const PENALTY: [f64; 2] = [f64::INFINITY, 0.0];
            let is_here = names.is_here(groups[it]);
            Appeal { gain: appeal.gain - PENALTY[usize::from(is_here)], ..appeal }
        };
        let mut best = Appeal::NONE;
        for it in 1..groups.len() {
            best = best.or(appeal_if_here(it));
        }

        let own = names.is_here(groups[0]).then_some((weights[0], described[0]));
        let before = self.asked.len();
        if !names.is_whole() {
            let least = best.gain.max(appeal_if_here(0).gain);
            self.asked.resize(before + groups.len(), (groups[0], 0, weights[0]));
            let mut len = before + usize::from(own.is_none());
            for (&group, &weight) in groups.iter().zip(weights).skip(1) {
                self.asked[len] = (group, 0, weight);
                len += usize::from(!names.is_here(group) & (weight as i64 as f64 >= least));
            }
            self.asked.truncate(len);
        }
        match (own, (self.asked.len() - before) as u32) {
            (Some(own), 0) => {
                self.choices.extend(chooser.decide(index as usize, own, best).map(|it| (index, it)))
            }
            (_, asked) => self.waiting.push(Waiting { index, asked, own, best }),
        }
    }

    fn end(mut self, chooser: &C, fetched: &[C::Group]) -> Vec<(u32, C::Choice)> {
        let mut answers =
            self.asked.iter().map(|&(name, ticket, weight)| (name, weight, fetched[ticket as usize]));
        let decide = |Waiting { index, asked, own, best }| {
            let mut answers = answers.by_ref().take(asked as usize);
            let own = own.or_else(|| answers.next().map(|(_, weight, group)| (weight, group)))?;
            let appeal = chooser.appeal(index as usize);
            let best = answers.fold(best, |best, (name, weight, group)| best.or(appeal(name, weight, group)));
            Some((index, chooser.decide(index as usize, own, best)?))
        };
        self.choices.extend(self.waiting.into_iter().filter_map(decide));
        self.choices.sort_by_key(|&(index, _)| index);
        self.choices
    }
}

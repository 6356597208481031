//! What a checkpoint holds of the rounds: their course, the jobs' sums, the levels with their numbers, and
//! the [tails](super::saved_tails).
//!
//! Only the senders' numbers are saved whole. Those of earlier levels are counts, which will be [set aside](set_aside) anyway.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::RwLock;
use phantom_runtime::{Workers, varint};

use super::Searches;
use super::arrays::{LIGHT_WORK, Lanes, Member, among};
use super::course::{Course, Phase};
use super::formats::{set_aside, take_back};
use super::narrowing::{Kept, Owed};
use super::round::Rounds;
use crate::cells::Words;
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::lanes::ones;
use crate::shard::{Shard, take};

/// While a checkpoint's members move into their levels, the heap's free pages are given back at most so many times.
const RELEASES: usize = 16;

/// The rounds, while no superstep is using them.
pub(super) struct Resting(pub RwLock<Option<Rounds>>);

/// What every shard's part begins with: the course, how many sources each job has started, what earlier ones are owed,
/// and which jobs have sums.
type Header = (Course, Vec<usize>, Owed, u64);

impl Resting {
    /// Tells the checkpoints if the next superstep begins a round. Only the sums of a job of several rounds outlast one.
    pub fn announce_round(&self, engine: &mut Engine, searches: &[Searches]) {
        let rounds = self.0.read();
        let Some(rounds) = rounds.as_ref().filter(|_| !engine.is_replaying()) else { return };
        if rounds.course.phase == Phase::BetweenRounds {
            let has_long_job = searches.iter().any(|job| job.sources.len() > rounds.width);
            let sums = if has_long_job { engine.context.masters() * size_of::<f64>() } else { 0 };
            engine.checkpoints.begin_round(sums as u64);
        }
    }
}

impl Persist for Resting {
    fn size(&self) -> usize {
        self.0.read().as_ref().map_or(0, |rounds| {
            let totals = rounds.totals.iter().flatten().map(|totals| size_of_val::<[AtomicU64]>(totals));
            let masks = 3 * size_of_val(rounds.arrays.senders.all());
            rounds.arrays.numbers.size() + masks + rounds.levels.size() + totals.sum::<usize>()
        })
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        self.0.read().as_ref().expect("checkpoints are made between supersteps").save(shard, out);
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        self.0.write().as_mut()?.restore(shard, saved)
    }
}

impl Rounds {
    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        let has_totals = self.jobs_with_sums();
        let header = postcard::to_stdvec(&(&self.course, &self.started, &self.owed, has_totals));
        out.extend(header.expect("plain data can be written"));
        for totals in self.totals.iter().flatten() {
            out.extend(masters_of(shard).flat_map(|master| totals[master].load(Relaxed).to_ne_bytes()));
        }
        if self.course.phase == Phase::BetweenRounds {
            return;
        }
        out.extend(masters_of(shard).flat_map(|master| self.arrays.targets.get(master).to_ne_bytes()));
        let runs = Vec::from_iter(shard.runs());
        let numbers = &self.arrays.numbers;
        let levels = (0..self.levels.len()).map(|level| vec![self.levels.level(level)]);
        for (level, lists) in levels.chain([self.levels.waiting().collect()]).enumerate() {
            let has_senders = level >= self.course.steps.len();
            let mut last = 0;
            for (members, run) in lists.into_iter().flat_map(|list| runs.iter().map(move |run| (list, run))) {
                for member in among(members, run.masters.clone()) {
                    let index = (member.number() - run.masters.start + run.indices.start) as u32;
                    out.extend({ member.lanes }.to_ne_bytes());
                    varint::put(out, index.wrapping_sub(std::mem::replace(&mut last, index)).into());
                    for number in ones(member.lanes).map(|lane| numbers.get(member.number(), lane)) {
                        if has_senders {
                            out.extend(number.to_ne_bytes())
                        } else {
                            out.extend(set_aside(number))
                        }
                    }
                }
            }
            // No member is without a lane, so this ends the list.
            out.extend(Lanes::to_ne_bytes(0));
        }
        self.save_tails(shard, out);
    }

    fn restore(&mut self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let ((course, mut started, mut owed, has_totals), rest): (Header, _) =
            postcard::take_from_bytes(saved).ok()?;
        *saved = rest;
        let jobs = self.totals.len();
        (started.len() == jobs && course.is_sound(jobs)).then_some(())?;
        let saved_lanes = course.jobs.len();
        let kept = Kept::choose(&course, self.narrowing, self.width, &mut started, &mut owed)?;
        self.course = course.narrowed(kept);
        self.started = started;
        self.owed = owed;
        for job in ones(has_totals) {
            if !self.narrowing.keeps(job) {
                saved.split_off(..shard.len * size_of::<u64>())?;
                continue;
            }
            let zeroed = || Arc::new(Words::zeroed(shard.context.masters(), &Workers::inline()));
            let totals = self.totals.get_mut(job)?.get_or_insert_with(zeroed);
            masters_of(shard)
                .try_for_each(|master| take(saved).map(|total| totals[master].store(total, Relaxed)))?;
        }
        if self.course.phase == Phase::BetweenRounds {
            return Some(());
        }
        masters_of(shard).try_for_each(|master| {
            take(saved).map(|lanes| self.arrays.targets.set(master, kept.lanes(lanes)))
        })?;
        let numbers = &self.arrays.numbers;
        let lists = self.course.steps.len() + 2;
        let restored = self.restored.get_or_insert_with(|| vec![Vec::new(); lists]);
        (restored.len() == lists).then_some(())?;
        for (level, members) in restored.iter_mut().enumerate() {
            let has_senders = level >= self.course.steps.len();
            let mut index = 0u32;
            while let lanes @ 1.. = take::<Lanes>(saved)? {
                index = index.wrapping_add(varint::read_u32(saved)?);
                let master =
                    shard.master_at(index as usize).filter(|_| (lanes.ilog2() as usize) < saved_lanes)?;
                for lane in ones(lanes) {
                    let number = if has_senders { take(saved)? } else { take_back(take(saved)?) };
                    kept.lane(lane).inspect(|&lane| numbers.set(master, lane, number));
                }
                let lanes @ 1.. = kept.lanes(lanes) else { continue };
                if members.len() == members.capacity() {
                    // Doubling would leave room for as many again as the levels will ever hold.
                    members.reserve_exact(members.len() / 8 + 4);
                }
                members.push(Member::new(master, lanes));
            }
        }
        self.restore_tails(shard, kept, saved)
    }

    /// Puts the members that the shards have given back into their levels.
    ///
    /// The footprint has room for the members only once. The levels take memory as they fill, so each list is given back
    /// as soon as it has been copied.
    pub fn finish_restoring(&mut self, mut restored: Vec<Vec<Member>>, workers: &Workers) {
        // Each shard's members of a level are in order already, which a stable sort makes use of.
        restored.iter_mut().for_each(|members| members.sort_by_key(|member| member.number));
        self.levels.set_waiting(restored.pop().expect("the waiting members have a list"));
        let worth_releasing = (restored.iter().map(Vec::len).sum::<usize>() / RELEASES).max(LIGHT_WORK);
        let mut freed = 0;
        for members in restored {
            self.levels.push(&members);
            freed += members.len();
            drop(members);
            if freed >= worth_releasing {
                workers.release_memory();
                freed = 0;
            }
        }
        let depth = self.course.steps.len();
        self.levels.top().iter().for_each(|member| self.arrays.senders.set(member.number(), member.lanes));
        self.record.restart(depth);
        // On this layout the last step may have crossed between nodes.
        self.arrivals = 1;
    }
}

fn masters_of(shard: Shard) -> impl Iterator<Item = usize> {
    shard.masters().flatten()
}

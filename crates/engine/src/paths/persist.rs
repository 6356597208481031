//! What a checkpoint holds of the rounds: their course, the jobs' sums, the levels with their numbers, and
//! the [tails](super::saved_tails).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use phantom_layout::ShardRun;
use phantom_runtime::{Workers, varint};

use super::Searches;
use super::arrays::{Lanes, Member, bytes_for, first_lanes};
use super::course::{Course, Phase};
use super::formats::lengthen;
use super::levels::{Level, Numbers, Part, Segment};
use super::narrowing::{Kept, Owed};
use super::round::Rounds;
use crate::cells::Words;
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::lanes::ones;
use crate::shard::{Shard, take};

/// The rounds, while no superstep is using them.
pub(super) struct Resting(pub RwLock<Option<Rounds>>);

/// What every shard's part begins with: the course, how many sources each job has started, what earlier ones are owed,
/// which jobs have sums, the cap on a round's lanes, and whether its node's store had overflowed.
type Header = (Course, Vec<usize>, Owed, u64, usize, bool);

impl Resting {
    /// Tells the checkpoints if the next superstep begins a round. Only the sums of a job of several rounds outlast one.
    pub fn announce_round(&self, engine: &mut Engine, searches: &[Searches]) {
        let rounds = self.0.read();
        let Some(rounds) = rounds.as_ref().filter(|_| !engine.is_replaying()) else { return };
        if rounds.course.phase == Phase::BetweenRounds {
            let has_long_job = searches.iter().any(|job| job.sources.len() > rounds.room.most_lanes());
            let sums = if has_long_job { engine.context.masters() * size_of::<f64>() } else { 0 };
            engine.checkpoints.begin_round(sums as u64);
        }
    }
}

impl Persist for Resting {
    fn size(&self) -> usize {
        let size = |rounds: &Rounds| {
            rounds.arrays.senders.size() + rounds.arrays.targets.size() + rounds.held_bytes()
        };
        self.0.read().as_ref().map_or(0, size)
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
        let header = postcard::to_stdvec(&(
            &self.course,
            &self.started,
            &self.owed,
            has_totals,
            self.room.cap,
            self.has_overflowed,
        ));
        out.extend(header.expect("plain data can be written"));
        for totals in self.totals.iter().flatten() {
            out.extend(masters_of(shard).flat_map(|master| totals[master].load(Relaxed).to_ne_bytes()));
        }
        if self.course.phase == Phase::BetweenRounds {
            return;
        }
        let lane_bytes = bytes_for(first_lanes(self.course.jobs.len()));
        if self.course.phase != Phase::Backward {
            masters_of(shard).for_each(|master| put_lanes(self.arrays.targets.get(master), lane_bytes, out));
        }
        let runs = Vec::from_iter(shard.runs());
        for level in &self.levels.all {
            for run in &runs {
                level
                    .among(run.masters.clone())
                    .for_each(|segment| save_segment(&segment, run, lane_bytes, out));
            }
            // No segment is empty, so this ends the level.
            varint::put(out, 0);
        }
        self.save_tails(shard, out);
    }

    fn restore(&mut self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let ((course, mut started, mut owed, has_totals, cap, has_overflowed), rest): (Header, _) =
            postcard::take_from_bytes(saved).ok()?;
        *saved = rest;
        let jobs = self.totals.len();
        (started.len() == jobs && course.is_sound(jobs)).then_some(())?;
        let saved_lanes = course.jobs.len();
        let kept =
            Kept::choose(&course, !self.narrowing.left_out, self.room.kept_lanes(), &mut started, &mut owed)?;
        self.course = course.narrowed(kept);
        self.started = started;
        self.owed = owed;
        self.room.cap = cap.max(1);
        self.has_overflowed |= has_overflowed;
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
        if self.course.phase != Phase::Backward {
            masters_of(shard).try_for_each(|master| {
                take_lanes(saved, saved_lanes).map(|lanes| self.arrays.targets.set(master, kept.lanes(lanes)))
            })?;
        }
        let levels = self.course.steps.len() + 1;
        let mut restored = self.restored.take().unwrap_or_else(|| {
            self.levels.store.set_limit(self.room.store(self.jobs_with_sums().count_ones() as usize));
            std::iter::repeat_with(Vec::new).take(levels).collect()
        });
        (restored.len() == levels).then_some(())?;
        for parts in &mut restored {
            while let header @ 1.. = varint::read_u32(saved)? {
                let is_narrow = header % 2 == 1;
                let (members, numbers) =
                    read_segment(shard, header / 2, is_narrow, saved_lanes, kept, saved)?;
                // This attempt may have less room than the one that saved.
                if !members.is_empty() && !self.has_overflowed {
                    let part = self.store(&members, &numbers, is_narrow);
                    self.has_overflowed = part.is_none();
                    parts.extend(part);
                }
            }
        }
        self.restored = Some(restored);
        self.restore_tails(shard, kept, saved)
    }

    /// Makes levels of the parts that the shards have given back.
    pub fn finish_restoring(&mut self, restored: Vec<Vec<Part>>) {
        self.levels.all = restored.into_iter().map(Level::new).collect();
        self.record.restart(self.course.steps.len());
        // On this layout the last step may have crossed between nodes.
        self.arrivals = 1;
        // A pass that is stopped at every checkpoint must still get on, so its first step is never withheld.
        self.last_weight = usize::MAX;
    }
}

/// Writes how many members a segment has and whether it is narrow, and then each member's gap in index, its lanes and its numbers.
fn save_segment(segment: &Segment, run: &ShardRun, lane_bytes: usize, out: &mut Vec<u8>) {
    varint::put(out, 2 * segment.members().len() as u64 + u64::from(segment.is_narrow()));
    let mut last = 0;
    let mut numbers = segment.numbers();
    for member in segment.members() {
        let index = member.number() - run.masters.start + run.indices.start;
        varint::put(out, (index - std::mem::replace(&mut last, index)) as u64);
        put_lanes(member.lanes, lane_bytes, out);
        let words = Numbers::words(member.count(), numbers.are_narrow);
        // SAFETY: the member has those, and none is written between supersteps.
        out.extend_from_slice(bytemuck::cast_slice(unsafe {
            std::slice::from_raw_parts(numbers.start, words)
        }));
        numbers = numbers.skip(member.count());
    }
}

/// Reads so many members of a round that had so many lanes, and gives what is kept of them. They were in one run, as they are on any
/// layout, so their masters ascend and no other segment has any in between.
fn read_segment(
    shard: Shard,
    count: u32,
    is_narrow: bool,
    saved_lanes: usize,
    kept: Kept,
    saved: &mut &[u8],
) -> Option<(Vec<Member>, Vec<f64>)> {
    let mut members = Vec::new();
    let mut numbers = Vec::new();
    let mut index = 0;
    for _ in 0..count {
        index += varint::read_u32(saved)? as usize;
        let lanes = take_lanes(saved, saved_lanes)?;
        for lane in ones(lanes) {
            let number = if is_narrow { lengthen(take(saved)?) } else { take(saved)? };
            numbers.extend(kept.lane(lane).map(|_| number));
        }
        members
            .extend(Some(Member::new(shard.master_at(index)?, kept.lanes(lanes))).filter(|it| it.lanes != 0));
    }
    Some((members, numbers))
}

fn put_lanes(lanes: Lanes, bytes: usize, out: &mut Vec<u8>) {
    let end = out.len() + bytes;
    out.extend(lanes.to_le_bytes());
    out.truncate(end);
}

/// Reads some of the lanes of a round that had so many.
fn take_lanes(saved: &mut &[u8], lanes: usize) -> Option<Lanes> {
    let all = first_lanes(lanes);
    let lanes =
        saved.split_off(..bytes_for(all))?.iter().rfold(0, |lanes, &byte| lanes << 8 | Lanes::from(byte));
    (lanes & !all == 0).then_some(lanes)
}

fn masters_of(shard: Shard) -> impl Iterator<Item = usize> {
    shard.masters().flatten()
}

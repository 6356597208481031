//! The supersteps of a round's [tails](super::tail): which of them fit in memory, and when all go on to their next stage.

use phantom_runtime::Workers;

use super::Dependency;
use super::arrays::Lanes;
use super::course::{Phase, Survey};
use super::levels::Level;
use super::round::Rounds;
use super::settle::add;
use super::tail::{Search, Stage, Tails, two_to};
use super::visits::FRONTIER;
use crate::channel::WORTH_FORKING;
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Merge;
use crate::post::Post;

/// Each letter misses the cache a few times.
const LETTERS_WORTH_FORKING: usize = 256;

impl Rounds {
    /// Runs one superstep of the tails that fit in memory, out of those of some lanes.
    pub async fn search_tails(
        &mut self,
        engine: &mut Engine,
        mut lanes: Lanes,
        must: bool,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let layout = &*context.layout;
        let Tails { stage, mut searches } =
            self.tails.take().unwrap_or_else(|| self.start_tails(lanes, &context.workers));
        searches.retain(|search| search.is_in(lanes));
        if searches.iter().map(|search| search.visits.size()).sum::<usize>() > self.room.record() / 2 {
            self.arrays.senders.release();
        }
        // The record takes the room that tails leave, and gives it up when they need it.
        if searches.iter().any(|search| search.visits.size() * searches.len() > self.room_for_tails()) {
            self.record.restart(self.course.steps.len());
        }
        let room = self.room_for_tails() / searches.len().max(1);
        let is_last_of_room = self.record.size() == 0;
        let run = |search: &mut Search| {
            let (letters, is_wide) = search.run(stage, layout, &self.arrays, room, equation);
            let is_busy = !search.queue.is_empty() || (stage != Stage::Receipts && !letters.is_empty());
            let survey = Survey {
                busy: Lanes::from(is_busy) << search.lane,
                too_wide: Lanes::from(is_wide && !must) << search.lane,
                lacks_room: (is_last_of_room && search.visits.size() > room).into(),
                ..Survey::NOTHING
            };
            (letters, survey)
        };
        let (letters, surveys): (_, Vec<_>) = context.workers.map(&mut searches, run).into_iter().unzip();
        let post = Post::new(letters);
        let own = Survey { has_overflowed: self.has_overflowed.into(), ..Survey::NOTHING };
        let tally = engine.tally(surveys.into_iter().fold(own, Survey::merge));
        let total = engine.channel.exchange(&post, &[tally]).await?[0];
        if total.value.has_overflowed != 0 {
            return Ok(total);
        }
        searches.iter_mut().zip(post.into_arrived()).for_each(|(search, arrived)| search.arrived = arrived);

        let Survey { busy, too_wide, lacks_room, .. } = total.value;
        lanes &= !too_wide;
        if lacks_room != 0 {
            self.tails_at_once = searches.len().div_ceil(2);
            searches.truncate(self.tails_at_once);
            if !must && !self.course.crosses_seldom(lanes, self.tails_at_once) {
                lanes = 0;
            }
        }
        searches.retain(|search| search.is_in(lanes));
        // No letter is left unread between supersteps, since it would mean nothing on the layout that restores a checkpoint.
        let read = |search: &mut Search| search.read_letters(stage, layout, &self.arrays);
        match searches.iter().map(|search| search.arrived.len()).sum() {
            0..LETTERS_WORTH_FORKING => searches.iter_mut().for_each(read),
            _ => _ = context.workers.map(&mut searches, read),
        }
        match stage.next() {
            _ if searches.is_empty() => {}
            _ if searches.iter().any(|search| search.is_in(busy)) => {
                if stage == Stage::Receipts {
                    // A tail that is restored in this stage begins it again.
                    engine.checkpoints.put_off();
                }
                self.tails = Some(Tails { stage, searches })
            }
            Some(next) => {
                context.workers.map(&mut searches, |search| search.begin(next));
                self.tails = Some(Tails { stage: next, searches });
            }
            None => {
                for search in searches {
                    self.settle_tail(&search, &context.workers, equation);
                    lanes &= !(1 << search.lane);
                    self.course.alive &= !(1 << search.lane);
                }
            }
        }
        self.course.phase = if lanes == 0 { Phase::Forward } else { Phase::Tails { lanes, must } };
        Ok(total)
    }

    /// The bytes that the record has left them.
    pub fn room_for_tails(&self) -> usize {
        self.room.tails(self.held_bytes()).saturating_sub(self.record.size())
    }

    fn frontier_of(&self, lane: usize) -> &Level {
        &self.levels.all[self.course.last_levels(self.course.steps.len(), 1 << lane)[0].0]
    }

    fn start_tails(&mut self, lanes: Lanes, workers: &Workers) -> Tails {
        self.levels.store.shrink();
        let search = |lane| Search::new(lane, self.frontier_of(lane), &self.arrays);
        Tails { stage: Stage::Distances, searches: workers.map(ones(lanes).take(self.tails_at_once), search) }
    }

    /// Adds a tail's dependencies to its job's sums, and leaves with its frontier what that passes back.
    fn settle_tail(
        &self,
        search: &Search,
        workers: &Workers,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) {
        let totals = self.totals_of(search.lane);
        workers.map(search.visits.chunks(WORTH_FORKING).enumerate(), |(part, visits)| {
            for (visit, position) in visits.iter().zip(part * WORTH_FORKING..).filter(|it| it.0.is_reached())
            {
                let master = search.visits.master_at(position);
                if self.course.is_owed(search.lane, (visit.distance - FRONTIER).into()) {
                    add(&totals[master], equation(visit.paths, visit.sum).own);
                }
            }
        });
        for (master, number) in self.frontier_of(search.lane).in_lane(search.lane) {
            let visit =
                search.visits[search.visits.position_of(master).expect("the frontier is in the tail")];
            // SAFETY: the lane's number is there, and no other thread is at work.
            unsafe { number.set(0, equation(visit.paths, visit.sum).passed_back * two_to(-visit.exponent)) };
        }
    }
}

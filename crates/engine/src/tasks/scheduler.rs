//! Choosing which waiting tasks to serve next, and starting new ones.
//!
//! Tasks start in *gangs* of as many as have lanes, and the next gang starts when all of the last have ended, so that
//! tasks which run the same program stay in step (gang scheduling).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_transport::Broken;

use super::request::{Answer, Reduction, Request, Starter, TaskId};
use super::session::Session;
use crate::direction::Direction;
use crate::engine::Tally;
use crate::mailbox::{EdgeMap, Rounding};
use crate::merge::{Merge, merge_bytes};
use crate::numbers::{Accuracy, MOST_ROUNDINGS};

/// A pass is stopped at an await, and a long replay would reach no other. No rehearsal lasts this long.
const TURNS_BETWEEN_YIELDS: u64 = 4096;

/// Runs a pass's programs once, in one number format.
pub(crate) struct Scheduler {
    session: Arc<Session>,
    /// The jobs that have not started.
    unstarted: VecDeque<Starter>,
    /// The most tasks in a gang.
    lanes: usize,
    /// The store and direction of the last superstep along the edges.
    last: Option<Group>,
}

/// Edge maps can share a superstep if they have the same store, named by its number, and the same direction.
type Group = (u64, Direction);

/// How a run of the programs ended.
#[derive(PartialEq, Eq)]
pub(crate) enum Ending {
    Finished,
    /// The number format cannot keep the promised accuracy, so the results must be thrown away.
    TooCoarse,
    /// It was allowed no more turns.
    CutShort,
}

impl Scheduler {
    pub fn new(session: Arc<Session>, jobs: impl IntoIterator<Item = Starter>, lanes: usize) -> Self {
        session.context.accuracy.clear();
        Self { session, unstarted: jobs.into_iter().collect(), lanes, last: None }
    }

    /// Serves the tasks' requests until all have ended, or for so many turns.
    pub async fn run(mut self, turns: u64) -> Result<Ending, Broken> {
        self.start_gang();
        for turn in 1..=turns {
            if turn.is_multiple_of(TURNS_BETWEEN_YIELDS) {
                tokio::task::yield_now().await;
            }
            self.session.tasks.run_until_all_wait().await?;
            if let Some((ids, reductions)) = self.take_reductions() {
                self.reduce(ids, reductions).await?;
            } else if let Some((ids, edge_maps)) = self.take_edge_maps() {
                if !self.edge_map(ids, edge_maps).await? {
                    return Ok(Ending::TooCoarse);
                }
            } else if !self.let_some_go_on() {
                if !self.was_in_range().await? {
                    return Ok(Ending::TooCoarse);
                }
                if !self.start_gang() {
                    return Ok(Ending::Finished);
                }
            }
        }
        Ok(Ending::CutShort)
    }

    /// Takes up to `most` of the requests that `is_chosen`, and turns each into what the caller needs of it.
    fn take<T>(
        &self,
        most: usize,
        is_chosen: impl Fn(&Request) -> bool,
        open: impl Fn(Request) -> Option<T>,
    ) -> (Vec<TaskId>, Vec<T>) {
        let mut tasks = self.session.tasks.all();
        let chosen = tasks
            .iter_mut()
            .filter_map(|(&id, task)| Some((id, open(task.request.take_if(|request| is_chosen(request))?)?)));
        chosen.take(most).unzip()
    }

    fn take_reductions(&self) -> Option<(Vec<TaskId>, Vec<Reduction>)> {
        let kind = |request: &Request| match request {
            Request::Reduce(reduction) => Some((reduction.kind, reduction.is_recorded)),
            _ => None,
        };
        let first = self.session.tasks.all().values().find_map(|task| kind(task.request.as_ref()?))?;
        let open = |request| if let Request::Reduce(reduction) = request { Some(reduction) } else { None };
        Some(self.take(usize::MAX, |request| kind(request) == Some(first), open))
    }

    async fn reduce(&self, ids: Vec<TaskId>, reductions: Vec<Reduction>) -> Result<(), Broken> {
        let Reduction { is_recorded, merge, nothing, .. } = &reductions[0];
        let values: Vec<u8> = reductions.iter().flat_map(|reduction| &reduction.value).copied().collect();
        let mut engine = self.session.lock();
        let totals = if *is_recorded {
            engine.reduce(values, &nothing.repeat(ids.len()), *merge).await?
        } else if engine.is_replaying() {
            values
        } else {
            engine.channel.reduce_bytes(values, *merge).await?
        };
        for (id, total) in ids.into_iter().zip(totals.chunks(nothing.len())) {
            self.session.tasks.answer(id, Answer { total: total.to_vec(), ..Answer::default() });
        }
        Ok(())
    }

    /// Stays with one kind of superstep for as long as any task wants it, so that tasks which leave a loop early wait
    /// for the others. Tasks that are popping a stack go level by level, the deepest first, for the same reason.
    fn take_edge_maps(&mut self) -> Option<(Vec<TaskId>, Vec<EdgeMap>)> {
        let engine = self.session.lock();
        let describe = |request: &Request| match request {
            Request::EdgeMap(it) => Some(((it.lane.place(&engine).0.number, it.direction), it.levels_left)),
            _ => None,
        };
        let wanted: Vec<(Group, u32)> =
            self.session.tasks.all().values().filter_map(|task| describe(task.request.as_ref()?)).collect();
        let is_wanted = |last: &Group| wanted.iter().any(|(group, _)| group == last);
        let group = self.last.filter(is_wanted).unwrap_or(wanted.first()?.0);
        let deepest = wanted.iter().filter(|(other, _)| *other == group).map(|&(_, levels)| levels).max()?;
        self.last = Some(group);
        let open = |request| if let Request::EdgeMap(edge_map) = request { Some(edge_map) } else { None };
        Some(self.take(usize::MAX, |request| describe(request) == Some((group, deepest)), open))
    }

    /// Runs a superstep, and says whether the number format is still good enough.
    async fn edge_map(&self, ids: Vec<TaskId>, edge_maps: Vec<EdgeMap>) -> Result<bool, Broken> {
        let (have_sent, tally) = EdgeMap::run(&mut self.session.lock(), &edge_maps).await?;
        let rounding = edge_maps[0].lane.shape.rounding;
        drop(edge_maps);
        let mut is_accurate = tally.accuracy & Accuracy::OUT_OF_RANGE == 0;
        for (id, has_sent) in ids.into_iter().zip(have_sent) {
            if let Some(task) = self.session.tasks.all().get_mut(&id) {
                let is_inexact = task.roundings > 0 || tally.accuracy & Accuracy::INEXACT != 0;
                if rounding == Rounding::Always || (rounding == Rounding::IfInexact && is_inexact) {
                    // Once at the master, and once at a merging mirror.
                    task.roundings += 2;
                }
                is_accurate &= task.roundings <= MOST_ROUNDINGS;
            }
            self.session.tasks.answer(id, Answer { has_sent, ..Answer::default() });
        }
        Ok(is_accurate)
    }

    /// Answers the requests that need no barrier, and says whether there were any.
    fn let_some_go_on(&self) -> bool {
        let take = |most, is_chosen: fn(&Request) -> bool| {
            let (ids, _) = self.take(most, is_chosen, |_| Some(()));
            ids.iter().for_each(|&id| self.session.tasks.answer(id, Answer::default()));
            !ids.is_empty()
        };
        take(1, |request| matches!(request, Request::Turn))
            || take(usize::MAX, |request| matches!(request, Request::Rendezvous))
            || take(1, |request| matches!(request, Request::Alone))
    }

    /// Asks all nodes about the numbers that a gang stored after its last superstep.
    async fn was_in_range(&self) -> Result<bool, Broken> {
        if !self.session.watches_accuracy.load(Relaxed) {
            return Ok(true);
        }
        let accuracy = &self.session.context.accuracy;
        let here = bytemuck::bytes_of(&Tally { accuracy: accuracy.flags(), ..Tally::NOTHING }).to_vec();
        accuracy.clear();
        let nothing = bytemuck::bytes_of(&Tally::NOTHING);
        let total = self.session.lock().reduce(here, nothing, merge_bytes::<Tally>).await?;
        Ok(bytemuck::pod_read_unaligned::<Tally>(&total).accuracy & Accuracy::OUT_OF_RANGE == 0)
    }

    /// Is called when no task is at work. Starts forked tasks, or else wakes those that forked them, or else starts
    /// jobs. Says whether there was anything left to do.
    fn start_gang(&mut self) -> bool {
        let tasks = &self.session.tasks;
        let mut gang = Vec::new();
        for (&parent, task) in tasks.all().iter_mut().filter(|(_, task)| task.failure.is_none()) {
            if let Some(Request::Fork(starters)) = &mut task.request {
                gang.extend(starters.take(self.lanes - gang.len()).map(|starter| (starter, Some(parent))));
            }
        }
        if gang.is_empty() {
            let (parents, _forks) =
                self.take(usize::MAX, |request| matches!(request, Request::Fork(_)), Some);
            for &parent in &parents {
                let failure = tasks.all().get_mut(&parent).and_then(|task| {
                    task.roundings = task.roundings.max(task.roundings_below);
                    task.failure.take()
                });
                tasks.answer(parent, Answer { failure, ..Answer::default() });
            }
            if !parents.is_empty() {
                return true;
            }
            gang.extend(self.unstarted.drain(..self.lanes.min(self.unstarted.len())).map(|job| (job, None)));
        }
        let is_any = !gang.is_empty();
        gang.into_iter().for_each(|(starter, parent)| tasks.start(starter, parent));
        is_any
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        self.session.tasks.clear();
    }
}

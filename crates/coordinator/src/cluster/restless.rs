//! For fault tests: splits jobs, takes lanes back and moves passes at random.
//!
//! The scheduler does these things only where they pay, which on the small graphs of a test is almost never. They must be
//! right whenever they are allowed, so a *restless* leader does them for no reason.

use phantom_api::JobId;
use phantom_format::jobs::Job;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::runs::Attempt;
use crate::scheduler::Decision;
use crate::view::View;
use crate::work::Pass;

/// A job that has been moved so often is left alone, so that it ends.
const MOST_MOVES: u32 = 3;

pub struct Restless {
    random: SmallRng,
    /// Pieces that have been queued, and are to be split.
    to_split: Vec<(JobId, Job)>,
}

impl Restless {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), to_split: Vec::new() }
    }

    pub fn note_queued(&mut self, id: JobId, piece: &Job) {
        if self.random.random_ratio(1, if piece.share.is_whole() { 2 } else { 8 }) {
            self.to_split.push((id, piece.clone()));
        }
    }

    /// The next thing to do before the scheduler's round, if there is any.
    pub fn decide(&mut self, view: View) -> Option<Decision> {
        while let Some((id, piece)) = self.to_split.pop() {
            if let Some(decision) = self.split(view, id, &piece) {
                return Some(decision);
            }
        }
        let may_move = |pass: &Pass| {
            pass.destination.is_none() && pass.jobs().all(|job| view.tables.jobs[job].moves < MOST_MOVES)
        };
        let movable = view.computing_passes().filter(|(pass, _)| may_move(pass));
        let (pass, attempt) = movable.choose(&mut self.random)?;
        self.random.random_ratio(1, 8).then(|| self.disturb(view, pass, attempt))?
    }

    fn split(&mut self, view: View, id: JobId, piece: &Job) -> Option<Decision> {
        // A job leaves the queue if the attempt at its snapshot's load is stopped.
        let is_queued = view.tables.jobs.is_open(id)
            && view.tables.snapshots.get(view.tables.jobs[id].snapshot).is_some()
            && view.tables.jobs[id].unfinished_shares().contains(&piece.share)
            && !view.passes.shares_of(id).contains(&piece.share);
        let most = if is_queued { view.most_ways_to_split(id, piece).min(3) } else { 1 };
        (most >= 2).then(|| Decision::SplitJob(id, piece.share, self.random.random_range(2..=most)))
    }

    fn disturb(&mut self, view: View, pass: &Pass, attempt: &Attempt) -> Option<Decision> {
        let record = &pass.record;
        if self.random.random() {
            let (lane, _) = record.open_lanes().choose(&mut self.random)?;
            return Some(Decision::TakeBack(record.id, vec![lane]));
        }
        let nodes = attempt.group.nodes().len();
        let peers =
            view.runs.layouts_of(record.snapshot).filter(|layout| layout.group.nodes().len() == nodes);
        Some(Decision::MovePass(record.id, peers.choose(&mut self.random)?.id))
    }
}

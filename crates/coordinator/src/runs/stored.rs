//! What the members of one attempt at a pass have stored, until it is committed: lanes' answers, and checkpoints.
//!
//! Lanes end one by one, and each can be committed as soon as every member has reported it. A pass that resumes from a
//! checkpoint never answers the lanes that had ended before it, so a checkpoint waits here until those are committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{Answer, Answers, LaneSet, PassReport, RunId, check_sampled_ids};
use phantom_storage::Object;

use crate::ids::NodeId;

#[derive(Default)]
pub struct Stored {
    /// By lane, merged over the members that have reported it.
    answers: BTreeMap<usize, Reported<Result<Answer, String>>>,
    /// By superstep, with the lanes that had been answered by then.
    checkpoints: BTreeMap<u64, Reported<LaneSet>>,
    /// What the pass had cost each member when it last reported an answer.
    costs: BTreeMap<NodeId, PassReport>,
}

/// What the members have begun to store, and since when. New routes make them begin it again.
#[derive(Default)]
pub struct Storing {
    pub lanes: BTreeMap<usize, Duration>,
    pub checkpoint: Option<Duration>,
    /// All that is left once the pass has computed everything.
    pub rest: Option<Duration>,
}

impl Storing {
    pub fn since(&self) -> Option<Duration> {
        self.lanes.values().copied().chain(self.checkpoint).chain(self.rest).min()
    }
}

struct Reported<T> {
    value: T,
    by: BTreeSet<NodeId>,
}

impl<T> Reported<T> {
    fn by_nobody(value: T) -> Self {
        Self { value, by: BTreeSet::new() }
    }
}

impl Stored {
    /// Notes a member's answers, and says whether it was the last of so many `members` to report any of them.
    pub fn note_answers(&mut self, node: NodeId, answers: Answers, cost: PassReport, members: usize) -> bool {
        self.costs.insert(node, cost);
        let mut is_any_whole = false;
        for (lane, answer) in answers.into_iter().filter(|&(lane, _)| lane < LaneSet::CAPACITY) {
            let merged =
                self.answers.entry(lane).or_insert_with(|| Reported::by_nobody(Ok(Answer::default())));
            if merged.by.insert(node) {
                merge(&mut merged.value, answer);
                is_any_whole |= merged.by.len() == members;
            }
        }
        is_any_whole
    }

    /// Notes a member's parts of a checkpoint, and says whether it was the last of so many `members`.
    pub fn note_checkpoint(
        &mut self,
        node: NodeId,
        superstep: u64,
        answered: LaneSet,
        members: usize,
    ) -> bool {
        let checkpoint = self.checkpoints.entry(superstep).or_insert_with(|| Reported::by_nobody(answered));
        checkpoint.by.insert(node) && checkpoint.by.len() == members
    }

    /// Whether there is an answer that all `members` have stored.
    pub fn has_answers(&self, members: usize) -> bool {
        self.answers.values().any(|answer| answer.by.len() == members)
    }

    /// The objects of a `run` that all `members` have stored, with the pieces of each of so many `shards`.
    pub fn objects(&self, run: RunId, members: usize, shards: usize) -> Vec<(Object, Vec<u32>)> {
        let answers = self.answers.iter().filter(|(_, it)| it.by.len() == members);
        let outputs =
            answers.filter_map(|(&lane, it)| Some((run.output(lane), &it.value.as_ref().ok()?.pieces[..])));
        let checkpoints = self.checkpoints.iter().filter(|(_, it)| it.by.len() == members);
        let checkpoints = checkpoints.map(|(&superstep, _)| (run.checkpoint(superstep), &[][..]));
        let by_shard = |pieces: &[u32]| if pieces.is_empty() { vec![1; shards] } else { pieces.to_vec() };
        outputs.chain(checkpoints).map(|(object, pieces)| (object, by_shard(pieces))).collect()
    }

    /// Takes out the answers that all `members` have stored.
    pub fn take_answers(&mut self, members: usize) -> Answers {
        let whole = self.answers.extract_if(.., |_, answer| answer.by.len() == members);
        whole.map(|(lane, answer)| (lane, answer.value)).collect()
    }

    /// Takes out the latest checkpoint that all `members` have stored, and that leaves out only `closed` lanes.
    pub fn take_checkpoint(&mut self, closed: LaneSet, members: usize) -> Option<u64> {
        let is_ready = |it: &Reported<LaneSet>| it.by.len() == members && closed.covers(it.value);
        let (&superstep, _) = self.checkpoints.iter().rfind(|(_, checkpoint)| is_ready(checkpoint))?;
        self.checkpoints.retain(|&pending, _| pending > superstep);
        Some(superstep)
    }

    /// What the pass has cost, as far as the members have said. Their timelines can be merged only if they have all
    /// spoken of the same superstep.
    pub fn cost(&self) -> PassReport {
        let mut total = PassReport::default();
        self.costs.values().for_each(|cost| total.merge(cost));
        if self.costs.values().any(|cost| cost.supersteps != total.supersteps) {
            total.timeline.clear();
        }
        total
    }
}

/// A lane fails if it fails on any member, with the reason of one that knows it.
fn merge(merged: &mut Result<Answer, String>, answer: Result<Answer, String>) {
    match (&mut *merged, answer) {
        (Ok(merged), Ok(answer)) => {
            merged.rows += answer.rows;
            merged.bytes += answer.bytes;
            merged.iterations = answer.iterations;
            merged.converged = answer.converged;
            merged.pieces.resize(merged.pieces.len().max(answer.pieces.len()), 0);
            merged.pieces.iter_mut().zip(answer.pieces).for_each(|(all, own)| *all += own);
            merged.skipped.extend(answer.skipped);
            merged.sampled.extend(answer.sampled);
            merged.sampled.sort();
        }
        (Err(known), Err(_)) if !known.is_empty() => {}
        (merged, Err(reason)) => *merged = Err(reason),
        (Err(_), Ok(_)) => {}
    }
    if let Err(reason) = check_sampled_ids(merged.iter().flat_map(Answer::lengths_of_ids).sum()) {
        *merged = Err(reason);
    }
}

//! Policy for which of a night's passes go ahead of the others.
//!
//! Memory seldom has room for two wide passes of one algorithm, and those would wait for the same links or cores anyway. So an
//! algorithm's passes form a *chain*, and a night lasts at least as long as its longest. That one starts first and is kept
//! running, and the short ones fill its waits.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use phantom_algorithms::Copies;
use phantom_api::JobId;

use super::decision::Candidate;
use super::dispatch::Dispatcher;
use super::drafts::Origin;
use super::forecast::ENDLESS;
use super::lanes::Room;
use super::outlook::Waiting;
use super::portions::LEAST_SECONDS;
use super::queue::{Queued, came_together};
use super::slots;
use crate::view::View;

/// A pass or a chain is *long* if it takes this much of a group's share. Beside other passes it would then end late unless it
/// started now.
const LONG: f64 = 1.0 / 16.0;

impl Dispatcher<'_> {
    /// The first jobs of the passes that would end the night late if they started after this job, the most pressing first.
    pub fn must_start_before(&self, job: JobId) -> Vec<JobId> {
        let Self { view, queue, plan, .. } = *self;
        let Some(job) = queue.get(&view.tables.jobs[job]).filter(|job| job.options.sharing) else {
            return Vec::new();
        };
        let outlook = self.outlook();
        let own = plan.measured.effort([job.demand]);
        let own = plan.measured.time(&job.job.algorithm, own, outlook.offers[0].shape).alone();
        let long = LEAST_SECONDS.max(LONG * outlook.share).max(2.0 * own);
        // A user who has had all the slots that are due does not get more through another's turn.
        let busy = slots::busy_users(view);
        let has_slot_for_the_busy = slots::has_slot(view, true);
        let mut algorithms = BTreeSet::new();
        let early = outlook.waiting.iter().filter(|pass| pass.is_untried || pass.seconds >= long);
        let early = early.filter_map(|pass| match pass.origin {
            Origin::Queue(first) => Some((pass, queue.piece(view, first)?)),
            Origin::Interrupted(_) => None,
        });
        let early = early.filter(|(pass, other)| {
            (other.batch == job.batch || (pass.seconds < ENDLESS && came_together(view, other.id, job.id)))
                && other.options.sharing
                && (has_slot_for_the_busy || !busy.contains(&other.job.user))
                && algorithms.insert(&other.job.algorithm)
        });
        let room = self.offers().next().map(|(_, layout)| (Room::beside(view, layout), layout.censuses.most));
        let is_bulky = |first: &Queued| {
            let pieces = plan.packing.pass_of(first.piece()).iter();
            let lanes = Vec::from_iter(pieces.filter_map(|&it| Some(&queue.piece(view, it)?.job)));
            room.is_some_and(|(room, census)| {
                room.is_bulky(view.algorithms.memory(&lanes, &census, Copies::Stored))
            })
        };
        let early = Vec::from_iter(early);
        let mut early = Vec::from_iter(
            early.iter().map(|&(pass, first)| (pass, first.id, early.len() > 1 && is_bulky(first))),
        );
        if early.iter().any(|&(.., is_bulky)| is_bulky) {
            // Memory goes to the chains in proportion to their lengths, by D'Hondt's method, so that they end together. Smaller
            // passes can fill what a bulky one leaves, but not if it comes last.
            early.sort_by_key(|&(pass, _, is_bulky)| {
                let claim = pass.chain / (1 + pass.alike_running) as f64;
                Reverse((is_bulky && pass.alike_running == 0, claim.to_bits()))
            });
        } else {
            early.sort_by_key(|(pass, ..)| pass.alike_running);
        }
        early.into_iter().map(|(_, first, _)| first).collect()
    }

    /// The next passes of the long chains of a candidate's batch that are not running, as far as those are more pressing than it is.
    pub fn stalled_chains_ahead_of(&self, candidate: &Candidate) -> Vec<Candidate> {
        let Self { view, .. } = *self;
        let jobs = &view.tables.jobs;
        let batch = jobs.batch_of(&jobs[candidate.jobs(view)[0]]);
        let outlook = self.outlook();
        let is_stalled = |pass: &&Waiting| {
            batch.options.sharing
                && pass.alike_running == 0
                && !is_stranded(view, pass.origin)
                && (LEAST_SECONDS.max(LONG * outlook.share)..ENDLESS).contains(&pass.chain)
        };
        let mut stalled = Vec::from_iter(outlook.waiting.iter().filter(is_stalled));
        stalled.sort_by(|a, b| b.chain.total_cmp(&a.chain).then(b.seconds.total_cmp(&a.seconds)));
        let mut algorithms = BTreeSet::new();
        let heads = stalled.into_iter().map(|pass| pass.origin.candidate()).filter(|head| {
            let first = &jobs[head.jobs(view)[0]];
            first.batch == batch.id && algorithms.insert(&first.line.algorithm)
        });
        heads.take_while(|head| head != candidate).collect()
    }
}

/// Whether a pass would lose its checkpoint if it went on now. The holders may return while other work runs.
fn is_stranded(view: View, origin: Origin) -> bool {
    let Origin::Interrupted(id) = origin else { return false };
    let checkpoint = view.passes[id].record.checkpoint;
    checkpoint.is_some_and(|checkpoint| !view.replication.is_reachable(checkpoint, view.members.roster()))
}

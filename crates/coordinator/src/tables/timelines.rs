//! What the timelines of passes and batches add to their users' `job_bytes`.
//!
//! The timeline of a long pass is several times the size of a job's own record, and it is kept for as long as any job that
//! it tells of. So it counts once against each user who keeps such a job.

use std::collections::BTreeMap;

use phantom_api::{BatchId, GroupTimeline};
use phantom_protocol::RunId;

use super::quotas::Quotas;
use super::records::{BatchRecord, ReportRecord};

/// So much of a timeline is a part of what every kept job costs.
const FREE_BYTES: usize = 512;

/// About how much JSON each entry has, apart from its names.
const SUPERSTEP_BYTES: usize = 144;
const SPAN_BYTES: usize = 104;
const GROUP_BYTES: usize = 48;
/// This one is charged at a quarter of its memory, which is more than its JSON.
const BUSY_BYTES: usize = 8;

/// What a timeline is of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Pass(RunId),
    Batch(BatchId),
}

pub(super) fn bytes_of_pass(report: &ReportRecord) -> u64 {
    let steps = report.timeline.iter().map(|step| SUPERSTEP_BYTES + step.last_node.len());
    steps.sum::<usize>().saturating_sub(FREE_BYTES) as u64
}

pub(super) fn bytes_of_batch(batch: &BatchRecord) -> u64 {
    let Some(timeline) = batch.activity.as_ref().map(|activity| &activity.timeline) else { return 0 };
    let of_group = |group: &GroupTimeline| {
        let spans = group.spans.iter().map(|span| SPAN_BYTES + span.work.len());
        GROUP_BYTES + group.first_node.len() + spans.sum::<usize>()
    };
    let bytes = BUSY_BYTES * timeline.busy.len() + timeline.groups.iter().map(of_group).sum::<usize>();
    bytes.saturating_sub(FREE_BYTES) as u64
}

/// For each timeline and each user who keeps it: with how many jobs, and what they have been charged.
#[derive(Default)]
pub(super) struct Keepers(BTreeMap<(Subject, Option<String>), (u32, u64)>);

impl Keepers {
    /// Notes one more job that keeps a timeline, whose `bytes` are asked for only if the job is its user's first.
    pub fn add(
        &mut self,
        of: Subject,
        user: &Option<String>,
        bytes: impl FnOnce() -> u64,
        quotas: &mut Quotas,
    ) {
        let (jobs, charged) = self.0.entry((of, user.clone())).or_default();
        if *jobs == 0 {
            *charged = bytes();
            quotas.change_job_bytes(user, 0, *charged);
        }
        *jobs += 1;
    }

    pub fn remove(&mut self, of: Subject, user: &Option<String>, quotas: &mut Quotas) {
        let key = (of, user.clone());
        let (jobs, charged) = self.0.get_mut(&key).expect("it was counted");
        *jobs -= 1;
        if *jobs == 0 {
            quotas.change_job_bytes(user, *charged, 0);
            self.0.remove(&key);
        }
    }

    /// Notes that a timeline has been written anew.
    pub fn resize(&mut self, of: Subject, bytes: u64, quotas: &mut Quotas) {
        let keepers = self.0.range_mut((of, None)..).take_while(|((subject, _), _)| *subject == of);
        for ((_, user), (_, charged)) in keepers {
            quotas.change_job_bytes(user, std::mem::replace(charged, bytes), bytes);
        }
    }
}

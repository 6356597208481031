//! What a batch remembers of its jobs that have been removed, so that it never seems complete without them.

use std::collections::BTreeMap;

use phantom_api::BatchId;

use super::records::{JobRecord, Record, RemovalsRecord};
use crate::context::Context;

#[derive(Default)]
pub struct Removals {
    by_batch: BTreeMap<BatchId, BTreeMap<Option<String>, RemovalsRecord>>,
}

impl Removals {
    pub(super) fn new(records: BTreeMap<String, RemovalsRecord>) -> Self {
        let mut removals = Self::default();
        for record in records.into_values() {
            removals.by_batch.entry(record.batch).or_default().insert(record.user.clone(), record);
        }
        removals
    }

    /// One for each user. Earlier releases wrote none, so they may not account for every job that a batch lacks.
    pub fn of_batch(&self, batch: BatchId) -> impl Iterator<Item = &RemovalsRecord> {
        self.by_batch.get(&batch).into_iter().flat_map(BTreeMap::values)
    }

    pub fn note(&mut self, job: &JobRecord, had_result: bool, cx: &mut Context) {
        let blank = || RemovalsRecord {
            batch: job.batch,
            user: job.line.user.clone(),
            with_result: 0,
            without_result: 0,
        };
        let record =
            self.by_batch.entry(job.batch).or_default().entry(job.line.user.clone()).or_insert_with(blank);
        record.with_result += u32::from(had_result);
        record.without_result += u32::from(!had_result);
        cx.write(record.put());
    }

    pub fn forget_batch(&mut self, batch: BatchId, cx: &mut Context) {
        self.of_batch(batch).for_each(|record| cx.write(record.delete()));
        self.by_batch.remove(&batch);
    }
}

//! Turning a program's state into a job's stored output.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_format::columns::{Bitmap, Kind};
use phantom_format::graph::{Part, PartColumn, Values};

use super::handle::Graph;
use super::members::Members;
use super::row::OutputRow;
use crate::bits::Bits;
use crate::checkpoint::Persist;
use crate::error::{Error, Result};
use crate::footprint::Needs;
use crate::merge::{Merge, Min, Or};
use crate::pass::Answer;
use crate::shard::{Shard, take};
use crate::state::{Levels, Vertices};
use crate::vertex::Vertex;

/// One job's output on one node. Checkpoints hold it, so a pass may go on after making it.
pub struct Output {
    parts: Arc<Parts>,
    /// How many columns it has beside `id`.
    pub(super) columns: usize,
    /// The keys of the sources that the job sampled, for its report.
    pub sampled: Vec<i64>,
    /// How many iterations ran, for the job's report. A program sets it if its parameters leave that open.
    pub iterations: Option<u64>,
    /// Whether it reached the accuracy that it was asked for, if it was asked for one. Its user is warned if not.
    pub converged: Option<bool>,
}

impl Output {
    pub(super) fn into_answer(self) -> Answer {
        let (rows, parts): (Vec<u64>, _) = std::mem::take(&mut *self.parts.0.lock()).into_iter().unzip();
        let Self { sampled, iterations, converged, .. } = self;
        Answer { parts, rows: rows.iter().sum(), sampled, skipped: Vec::new(), iterations, converged }
    }
}

/// For each of the node's shards, its number of rows and its encoded [`Part`].
struct Parts(Mutex<Vec<(u64, Bytes)>>);

impl Persist for Parts {
    fn size(&self) -> usize {
        self.0.lock().iter().map(|(_, part)| part.len()).sum()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        let (rows, part) = self.0.lock()[shard.position].clone();
        out.extend(rows.to_ne_bytes());
        out.extend_from_slice(&part);
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        self.0.lock()[shard.position] = (take(saved)?, Bytes::copy_from_slice(std::mem::take(saved)));
        Some(())
    }
}

impl Graph {
    /// Makes an output with a row for each member of a set.
    pub fn output<R: OutputRow>(&mut self, set: &Vertices, row: impl Fn(Vertex) -> R + Sync) -> Output {
        self.output_by_shard(set, |shard, len| shard.map_members(&set.bits, len, &row))
    }

    /// Makes an output of the distance of each vertex that a search has reached. It reads 64 of them at a time.
    pub fn output_distances(&mut self, levels: &Levels) -> Output {
        self.output_by_shard(levels.members(), |shard, len| {
            let mut distances = Vec::with_capacity(len);
            for (first, members) in shard.words(&levels.members().bits) {
                levels.planes.read_word(first, members, &mut distances);
            }
            distances
        })
    }

    /// Makes an output with a row for each member of a set, a column of a shard at a time. It is a barrier.
    ///
    /// `column` is also given the column's position. If it fails anywhere, the job does. The columns and whatever they are made of
    /// take `row_bytes` for each row.
    pub async fn output_columns(
        &mut self,
        set: &Vertices,
        columns: usize,
        row_bytes: usize,
        column: impl Fn(Members, usize) -> Result<PartColumn, String> + Sync,
    ) -> Result<Output> {
        self.meter.note(Needs { row_bytes, ..Needs::default() });
        let failures = Mutex::new(BTreeMap::new());
        let output = self.output_parts(set, columns, |shard, len| {
            let members = Members { shard, set: &set.bits, len, this_thread_only: Default::default() };
            let made = |at| column(members, at).map_err(|reason| failures.lock().insert(at, reason)).ok();
            (0..columns).filter_map(made).collect()
        });
        let failure = failures.into_inner().into_values().next();
        match self.share_failure(failure).await? {
            None => Ok(output),
            Some(reason) => Err(Error::Failed(reason)),
        }
    }

    /// The reason of the first node that has one, so that all of them fail alike.
    async fn share_failure(&mut self, failure: Option<String>) -> Result<Option<String>> {
        let rank = self.engine.context.layout.numbering.rank() as u64;
        let length = failure.as_ref().map(|reason| reason.len() as u64);
        let Min(first) =
            self.merge_nodes(length.map_or(Min::NOTHING, |length| Min(rank << 32 | length))).await?;
        if Min(first) == Min::<u64>::NOTHING {
            return Ok(None);
        }
        let bytes = match failure.filter(|_| first >> 32 == rank) {
            Some(reason) => reason.bytes().map(Or).collect(),
            None => vec![Or(0); first as u32 as usize],
        };
        let bytes = Vec::from_iter(self.engine.reduce(&bytes).await?.into_iter().map(|Or(byte)| byte));
        Ok(Some(String::from_utf8_lossy(&bytes).into()))
    }

    /// Makes an output whose first column is a time of the job's [kind](Self::time_kind), or NULL. `rest` gives the others.
    pub fn output_with_time<R: OutputRow>(
        &mut self,
        set: &Vertices,
        time: impl Fn(Vertex) -> Option<i64> + Sync,
        rest: impl Fn(Vertex) -> R + Sync,
    ) -> Output {
        let kind = self.time_kind();
        self.meter
            .note(Needs { row_bytes: <Option<i64>>::PACKED_BYTES + R::PACKED_BYTES, ..Needs::default() });
        self.output_parts(set, 1 + R::COLUMNS, |shard, len| {
            let times = shard.map_members(&set.bits, len, &time);
            let present = Some(times.iter().map(Option::is_some).collect());
            let times = times.into_iter().flatten();
            let values = match kind {
                Kind::Date => Values::Dates(times.map(|day| day as i32).collect()),
                Kind::Timestamp => Values::Timestamps(times.collect()),
                _ => Values::Integers(times.collect()),
            };
            let rest = R::columns(shard.map_members(&set.bits, len, &rest));
            [PartColumn { present, values }].into_iter().chain(rest).collect()
        })
    }

    /// `rows` is given a shard and how many members it has.
    pub(crate) fn output_by_shard<R: OutputRow>(
        &mut self,
        set: &Vertices,
        rows: impl Fn(Shard, usize) -> Vec<R> + Sync,
    ) -> Output {
        self.meter.note(Needs { row_bytes: R::PACKED_BYTES, ..Needs::default() });
        self.output_parts(set, R::COLUMNS, |shard, len| R::columns(rows(shard, len)))
    }

    /// `make` is given a shard and how many members it has, and makes so many `columns`.
    fn output_parts(
        &mut self,
        set: &Vertices,
        columns: usize,
        make: impl Fn(Shard, usize) -> Vec<PartColumn> + Sync,
    ) -> Output {
        let engine = &mut self.engine;
        let is_replaying = engine.is_replaying();
        let parts = engine.for_each_shard(|shard| match is_replaying {
            true => Default::default(),
            false => encode(shard, &set.bits, &make),
        });
        Output {
            parts: engine.containers.track(Parts(Mutex::new(parts))),
            sampled: Vec::new(),
            columns,
            iterations: None,
            converged: None,
        }
    }
}

/// One shard's part of an output, with its number of rows.
fn encode(shard: Shard, set: &Bits, columns: impl Fn(Shard, usize) -> Vec<PartColumn>) -> (u64, Bytes) {
    let members = Bitmap::from_words(shard.bitmap(set), shard.len);
    let rows = members.count();
    (rows as u64, Part { rows: members, columns: columns(shard, rows) }.encode().into())
}

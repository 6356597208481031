//! Answers a job of `rows`, whose result has a row for each stored row that it selects.
//!
//! A row stays on the node that computes on its holder, which is its *home*. The members go through their chunks in a few `sweep`s,
//! which also bring the columns of the `vertices` at both ends:
//!
//! 1. They find the rows that pass, and those that are selected. Rows that are too early or too late for any frame are then left out.
//! 2. Each row becomes a few `entries`, of its time and what the aggregates take from it. Those go to the `bins` of its two vertices,
//!    wherever those are, and to that of its link, which is at home.
//! 3. Each bin is cut into pages that one thread can sort. The `frames` of a page are folded, and their cells go to the rows' homes.
//! 4. The selected rows are evaluated, and are `stored`.
//!
//! Entries and cells wait in one buffer that spills to disk, so no hub and no result has to fit in memory.

mod bins;
mod entries;
mod frames;
mod stored;
mod sweep;
mod vertices;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_algorithms::Spread;
use phantom_algorithms::rows::{Rows, RowsMemory, RowsPlan};
use phantom_bsp::Sums;
use phantom_bsp::{Error, FrameReader, Greatest, Outbox, Rounds, SpillBuffer};
use phantom_format::columns::windows::Census;
use phantom_format::columns::{Bitmap, Column, Kind};
use phantom_format::jobs::Job;
use phantom_protocol::Fault;

use self::bins::Bins;
use self::frames::Replies;
pub use self::stored::StoredRows;
use self::sweep::{Batch, Sweeper};
use self::vertices::{IN_GRAPH, Vertices};
use crate::row_reader::RowReader;

/// Why a node cannot go on.
pub enum Halt {
    /// It has yet to tell the other members. [`Error::Input`] fails the job.
    Round(Error),
    Fault(Fault),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Round(error)
    }
}

impl From<Fault> for Halt {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// One job, as one node has it.
pub struct Asked<'a> {
    pub job: &'a Job,
    pub rows: &'a Rows,
    /// For each of this node's shards, the vertices that pass the job's `where`, if it has one.
    pub in_graph: Option<&'a [Bitmap]>,
    pub memory: RowsMemory,
    /// Is told of the end of each wave.
    pub progress: &'a (dyn Fn() + Sync),
}

/// For each chunk, some of its rows.
type Picks = Vec<Bitmap>;

/// Makes this node's rows of the result. Every member must call it, from a driver.
pub async fn compute(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    asked: Asked<'_>,
) -> Result<StoredRows, Halt> {
    let snapshot = &reader.graph.snapshot;
    let vertices = Vertices::read(reader, &asked).await?;
    // A node that has no shard has seen no result's types, and has no row to evaluate.
    let is_unknown = |_: &str| reader.routes.is_empty();
    let plan = asked.rows.bind(
        asked.job.edge_where.as_deref(),
        &snapshot.row_fields(),
        &vertices.fields,
        is_unknown,
    );
    let plan = &plan.map_err(Error::Input)?;
    let sweeper = &Sweeper::new(reader, vertices, &asked).await?;
    let waiting = &SpillBuffer::new(asked.memory.waiting, reader.node.store.scratch());
    let replies = &Replies { plan, waiting };

    let (selected, facts) = select(sweeper, rounds, plan, asked.in_graph.is_some()).await?;
    if plan.time.is_some() {
        let bins = Bins::new(sweeper, rounds, plan, &facts, waiting, asked.memory.page).await?;
        let names = plan.columns_of_arguments().chain(plan.time.iter().map(|time| &time.name));
        let send = |batch: Batch, outbox: &Outbox| bins.send(&batch, &selected[batch.chunk], outbox);
        sweeper.run(rounds, &facts, names, true, send, |message| bins.receive(message)).await?;
        drop(facts);
        let pages = bins.cut(rounds).await?;
        frames::fold(rounds, &pages, replies).await?;
        (asked.progress)();
    }

    let stored = StoredRows::new(reader)?;
    let evaluate = |batch: Batch, _: &Outbox| {
        let cells = replies.take(batch.chunk, batch.rows.len())?;
        let rows =
            plan.result(batch.rows.len(), |name| &batch.columns[name], &cells).map_err(Error::Input)?;
        stored.add(sweeper.chunks[batch.chunk].local_shard, batch.chunk, &rows)
    };
    sweeper.run(rounds, &selected, plan.columns_of_result(), true, evaluate, no_message).await?;
    stored.give_types(plan)?;
    // The others may yet fail.
    rounds.reduce(()).await?;
    Ok(stored)
}

fn no_message(_: &mut FrameReader) -> Result<(), Error> {
    Err(Error::malformed())
}

/// The rows of the result, and those that have a time and may be in one's frame or have a frame.
async fn select(
    sweeper: &Sweeper<'_>,
    rounds: &mut Rounds<()>,
    plan: &RowsPlan,
    has_where: bool,
) -> Result<(Picks, Picks), Halt> {
    let all = Vec::from_iter(sweeper.chunks.iter().map(|chunk| Bitmap::ones(chunk.rows())));
    let found = Mutex::new([all.clone(), all.clone()]);
    let seen = SeenTimes::default();
    let sift = |batch: Batch, _: &Outbox| {
        let column = |name: &str| &batch.columns[name];
        let in_graph =
            if has_where { Vertices::both_in_graph(column) } else { Bitmap::ones(batch.rows.len()) };
        let [mut facts, selected] = plan.sift(&in_graph, column).map_err(Error::Input)?;
        if let Some(time) = &plan.time {
            let times = column(&time.name);
            phantom_filter::check_times(time, times).map_err(Error::Input)?;
            facts = times
                .as_array()
                .nulls()
                .iter()
                .fold(facts, |all, known| all.intersection(&known.inner().clone().into()));
            seen.note(times, &facts, &selected);
        }
        let mut found = found.lock();
        [found[0][batch.chunk], found[1][batch.chunk]] = [selected, facts];
        Ok(())
    };
    let of_ends = IN_GRAPH.map(str::to_owned);
    let times = plan.time.iter().map(|time| &time.name);
    let names = plan.columns_of_filters().chain(times.clone()).chain(of_ends.iter().filter(|_| has_where));
    sweeper.run(rounds, &all, names, false, sift, no_message).await?;
    let [selected, facts] = found.into_inner();
    let Some(time) = &plan.time else { return Ok((selected, facts)) };

    let [earliest, latest] = seen.agree(rounds, plan).await?;
    if !plan.is_selective() {
        return Ok((selected, facts));
    }
    let first = plan.frames.iter().map(|frame| frame.start((0, earliest)).1).min().unwrap_or(earliest);
    let narrowed = Mutex::new(facts.clone());
    let narrow = |batch: Batch, _: &Outbox| {
        let mut words = vec![0u64; facts[batch.chunk].words().len()];
        for (&row, time) in batch.rows.iter().zip(times_in(&batch.columns[&time.name])) {
            words[row as usize / 64] |= u64::from((first..=latest).contains(&time)) << (row % 64);
        }
        narrowed.lock()[batch.chunk] = Bitmap::from_words(words, facts[batch.chunk].len());
        Ok(())
    };
    sweeper.run(rounds, &facts, times, false, narrow, no_message).await?;
    Ok((selected, narrowed.into_inner()))
}

/// What a NULL gives means nothing. A column that has no type has only those.
fn times_in(column: &Column) -> Vec<i64> {
    match column {
        Column::Int(times) => times.values().to_vec(),
        Column::Timestamp(times) => times.values().to_vec(),
        Column::Date(days) => days.values().iter().map(|&day| day.into()).collect(),
        _ => vec![0; column.len()],
    }
}

/// What the passing rows' times are like. Each number only rises.
#[derive(Default)]
struct SeenTimes {
    /// The ranks of the earliest and of the latest selected row, the first from above.
    bounds: [AtomicU64; 2],
    /// The [`Census`] of all.
    census: [AtomicU64; 2],
}

impl SeenTimes {
    fn note(&self, column: &Column, facts: &Bitmap, selected: &Bitmap) {
        let times = times_in(column);
        let rank = |row: usize| (times[row] ^ i64::MIN) as u64;
        let bounds =
            selected.intersection(facts).iter().map(rank).fold([0, 0], |[a, b], it| [a.max(!it), b.max(it)]);
        self.bounds.iter().zip(bounds).for_each(|(all, own)| _ = all.fetch_max(own, Relaxed));
        let Census(counts) = Census::of(column.kind(), facts.iter().map(|row| times[row]));
        self.census.iter().zip(counts).for_each(|(all, own)| _ = all.fetch_add(own, Relaxed));
    }

    /// The earliest and the latest time of any member's selected rows. It fails if a window would measure nothing.
    async fn agree(self, rounds: &mut Rounds<()>, plan: &RowsPlan) -> Result<[i64; 2], Error> {
        let both = |[one, other]: [AtomicU64; 2]| (Greatest(one.into_inner()), Greatest(other.into_inner()));
        let census = Sums(self.census.map(AtomicU64::into_inner).into());
        let ((earliest, latest), Sums(counts)) = rounds.reduce((both(self.bounds), census)).await?;
        let kind = plan.time.as_ref().map_or(Kind::Int, |time| time.kind);
        let mut windows = plan.frames.iter().filter_map(|frame| Some(frame.span? / Spread::span_of(1, kind)));
        if windows.any(|window| Census::is_needed(kind, window)) {
            let count = |at: usize| counts.get(at).copied().unwrap_or(0);
            Census([count(0), count(1)]).check(kind).map_err(|reason| Error::Input(reason.into()))?;
        }
        Ok([!earliest.0, latest.0].map(|rank| rank as i64 ^ i64::MIN))
    }
}

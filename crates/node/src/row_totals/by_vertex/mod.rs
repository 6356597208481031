//! Aggregates measures from the [timelines](crate::timelines), in which each vertex has its own rows together.
//!
//! So only the rows of the vertices that are asked about are read, and of those only the ones within the filter's times. Totals never
//! travel. Records do, from the `far` ends, if a measure reads those or the job has a `where`.
//!
//! Any member may give up, if a row has a flaw or memory is short. The stored rows are then swept, which also says what the flaw is.

mod bands;
mod far;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_bsp::{Greatest, Rounds};
use phantom_filter::Quantity;
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{EdgeQuery, End, Function, Job, Measure, Measured};
use phantom_layout::Timelines;
use phantom_protocol::Fault;

use self::bands::{BandFolder, Role};
use self::far::FarRecords;
use super::Asked;
use crate::cache::Key;
use crate::measures::{Measurement, Measuring};
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;
use crate::timelines::Sieve;

/// Building timelines costs about as much as so many sweeps, so jobs over all vertices have them built only after those.
const SWEEPS_BEFORE_BUILDING: u64 = 8;

/// If at most one in so many of a shard's vertices needs a record, only theirs are made.
const FEW_IN: usize = 32;

/// The vertices of one band of a local shard that are asked about, and have rows within the filter's times.
struct Task {
    shard: usize,
    band: usize,
    indices: Vec<u32>,
    /// By side, the positions of each one's rows that are within the filter's times. There are none for a side that no measure reads.
    lists: [Vec<Range<u32>>; 2],
}

/// As [`RowReader::aggregate`], unless the members give up.
pub async fn aggregate(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    asked @ &Asked { job, measures, .. }: &Asked<'_>,
) -> Result<Option<Vec<Vec<Measurement>>>, Fault> {
    let RowReader { node, graph, .. } = *reader;
    let query = EdgeQuery::presence_in(job);
    let parts = Measure::parts(measures)
        .into_iter()
        .take(measures.iter().flat_map(|it| &it.rows).map(|it| it.roles.len()).sum());
    let parts = Option::<Vec<_>>::from_iter(parts.map(|part| Some((Quantity::parse(&part).ok()?, part))));
    // A flaw in any row fails a job that has no sources, and the rows outside the filter's times are never read.
    let sieve = Sieve::new(&query, &graph.snapshot)
        .filter(|it| reader.sharing && (job.has_sources() || !it.query.may_fail()));
    let Some((sieve, parts)) = sieve.zip(parts) else { return Ok(None) };
    let sweeps = node.cache.counter(graph.snapshot.id, Key::Sweeps).fetch_add(1, Relaxed);
    let may_build = job.has_sources() || sweeps >= SWEEPS_BEFORE_BUILDING;
    let Some(timelines) = reader.timelines(rounds, true, may_build).await? else { return Ok(None) };

    let sides =
        [true, false].map(|role| measures.iter().flat_map(|it| &it.rows).any(|it| it.roles.contains(&role)));
    let tasks = tasks(reader, &timelines, asked.rows(), sides, &sieve);
    let reads_far_ends = job.filter.is_some() || parts.iter().any(|(quantity, _)| quantity.reads(End::Other));
    let questions = match reads_far_ends {
        true => Some(far::ask(reader, rounds, &timelines, &tasks).await?),
        false => None,
    };
    let records = record(reader, job, &parts, asked.rows(), questions.as_ref()).await?;
    let far = match questions {
        Some(questions) => questions.answer(reader, rounds, asked.in_graph, records.as_deref()).await?,
        None => Some(FarRecords::default()),
    };
    let is_ready = timelines.len() == reader.routes.len();
    let folded = records.zip(far).filter(|_| is_ready).and_then(|(records, far)| {
        let roles = Role::of_all(measures, &parts, &records, &graph.snapshot.edge_fields)?;
        let folder = BandFolder {
            measures,
            roles,
            has_where: job.filter.is_some(),
            sieve: &sieve,
            records: &records,
            far: &far,
        };
        fold(reader, &folder, &timelines, &tasks, asked.rows())
    });
    let Greatest(has_any_given_up) =
        rounds.reduce(Greatest(folded.is_none().into())).await.map_err(fault_of)?;
    Ok(folded.filter(|_| has_any_given_up == 0))
}

fn tasks(
    reader: &RowReader,
    timelines: &[Arc<Timelines>],
    rows: &[Bitmap],
    sides: [bool; 2],
    sieve: &Sieve,
) -> Vec<Task> {
    let mut tasks = Vec::new();
    for (shard, (timelines, rows)) in timelines.iter().zip(rows).enumerate() {
        let mut bands = vec![Vec::new(); timelines.bands().len()];
        rows.iter().for_each(|index| bands[timelines.band_of(index as u32)].push(index as u32));
        let bands = bands.into_iter().enumerate().filter(|(_, indices)| !indices.is_empty());
        tasks.extend(bands.map(|(band, indices)| (shard, band, indices)));
    }
    reader.node.workers.map(tasks, |(shard, band, mut indices): (usize, usize, Vec<u32>)| {
        let mut lists = [0, 1].map(|side| {
            let indices = if sides[side] { &indices[..] } else { &[] };
            timelines[shard].rows_of_each(band, indices, side, &sieve.times)
        });
        let mut kept = 0;
        for at in 0..indices.len() {
            let mut rows = 0;
            indices[kept] = indices[at];
            for list in lists.iter_mut().filter(|list| !list.is_empty()) {
                list[kept] = list[at].clone();
                rows += list[at].len();
            }
            kept += usize::from(rows > 0);
        }
        indices.truncate(kept);
        lists.iter_mut().for_each(|list| list.truncate(kept));
        Task { shard, band, indices, lists }
    })
}

/// By part and by local shard, the records of at least the vertices that have a row in the output or that a peer has asked about.
async fn record(
    reader: &RowReader<'_>,
    job: &Job,
    parts: &[(Quantity, Measure)],
    rows: &[Bitmap],
    questions: Option<&far::Questions>,
) -> Result<Option<Vec<Vec<Arc<Measured>>>>, Fault> {
    let few = |(shard, rows): (usize, &Bitmap)| {
        let asked = questions.iter().flat_map(|it| it.about(reader.routes[shard].shard));
        let mut indices =
            Vec::from_iter(rows.iter().map(|it| it as u32).chain(asked).take(rows.len() / FEW_IN + 1));
        (indices.len() <= rows.len() / FEW_IN).then(|| {
            indices.sort_unstable();
            indices.dedup();
            (reader.routes[shard].shard, indices)
        })
    };
    let only = Arc::new(rows.iter().enumerate().filter_map(few).collect());
    let mut records = Vec::new();
    for (_, part) in parts {
        let measuring = Measuring {
            snapshot: reader.graph.snapshot.clone(),
            measure: part.clone(),
            used: job.used.clone(),
            elsewhere: reader.elsewhere.clone(),
            sharing: true,
            only: Arc::clone(&only),
        };
        let Ok(by_shard) = measuring.run(reader.node, &reader.routes).await?.into_iter().collect() else {
            return Ok(None);
        };
        records.push(by_shard);
    }
    Ok(Some(records))
}

/// By measure and then by shard, the value of each function at each vertex. A shard without a row in the output has no records.
fn fold(
    reader: &RowReader,
    folder: &BandFolder,
    timelines: &[Arc<Timelines>],
    tasks: &[Task],
    rows: &[Bitmap],
) -> Option<Vec<Vec<Measurement>>> {
    let workers = &reader.node.workers;
    let sizes = Vec::from_iter(reader.graph.layout.numbering.sizes());
    let widths = Vec::from_iter(
        folder.measures.iter().flat_map(|it| &it.rows).map(|it| Function::words_of(&it.functions)),
    );
    let blank = |at: usize| Measured { numbers: folder.numbers_of(at), ..Measured::default() };
    let mut all = Vec::from_iter((0..widths.len()).map(|at| vec![blank(at); sizes.len()]));
    for tasks in tasks.chunks(8 * workers.threads()) {
        let folded = workers.map(tasks, |task| folder.fold(&timelines[task.shard], task));
        let folded = Option::<Vec<_>>::from_iter(folded)?;
        workers.map(all.iter_mut().zip(&widths).enumerate(), |(at, (shards, &width))| {
            for (task, words) in tasks.iter().zip(&folded).filter(|_| width > 0) {
                let Measured { widths, words: [all, _], .. } = &mut shards[task.shard];
                if std::mem::replace(&mut widths[0], width) == 0 {
                    *all = vec![0; width * sizes[task.shard]];
                    // Most of the memory of a few sources' records is never touched.
                    let of_none = folder.words_of_none(at);
                    for index in rows[task.shard].iter().filter(|_| of_none.iter().any(|&word| word != 0)) {
                        copy_words(&of_none, &mut all[width * index..]);
                    }
                }
                for (&index, words) in task.indices.iter().zip(words[at].chunks_exact(width)) {
                    copy_words(words, &mut all[width * index as usize..]);
                }
            }
        });
    }
    Some(all.into_iter().map(|shards| shards.into_iter().map(|it| Ok(Arc::new(it))).collect()).collect())
}

/// Copies a record to the start of a slice. Most are too short for a call to be worth it.
#[inline(always)]
fn copy_words(record: &[u64], to: &mut [u64]) {
    match record.len() {
        1 => to[0] = record[0],
        2 => to[..2].copy_from_slice(&record[..2]),
        3 => to[..3].copy_from_slice(&record[..3]),
        width => to[..width].copy_from_slice(record),
    }
}

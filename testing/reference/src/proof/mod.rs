//! Checking results without holding the edges, for graphs beyond the reference's reach.
//!
//! A result is read into an array, and one sweep over the edges tests [conditions](conditions) on it. The memory
//! is ten bytes a vertex, and four to eight more for each job. A job for cores also keeps its subgraph's edges.

mod conditions;
mod slots;

use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Error, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use phantom_format::jobs::{Id, Job};
use phantom_tables::{Chunk, Chunks, Ids, Plan};
use rayon::prelude::*;

use self::conditions::{Conditions, NO_ROW, OUTSIDE};
use self::slots::Slots;
use crate::partial::from_chunks;
use crate::results::files_in;
use crate::source::or_uncut;
use crate::{Source, filter};

/// Gives a verdict on each job's result in `folder/<name>/`. Ids must be integers, and all in the vertex table.
pub fn prove(source: &Source, jobs: &[Job], folder: &Path) -> Result<Vec<Result<()>>> {
    let is_beyond_proof = |job: &&Job| {
        job.sources_where.is_some()
            || job.stop_where.is_some()
            || job.edge_where.is_some()
            || job.params.get("weight").is_some_and(|weight| !weight.is_null())
            || job.drops_isolated()
            || job.skips_missing_sources()
            || !job.uses.is_empty()
    };
    if let Some(job) = jobs.iter().find(is_beyond_proof) {
        bail!(
            "job {:?} has `uses`, `sources_where`, `stop_where`, `edge_where`, `isolated`, `weight` or `missing_sources`, \
             which only the whole reference can check",
            job.name
        );
    }
    match source {
        Source::Files(input) => {
            or_uncut(&input.plan()?, |plan| sweep(plan, |split| split.read(), jobs, folder))
        }
        Source::Generated(spec) => sweep(&spec.plan()?, |split| split.read(), jobs, folder),
    }
}

/// What one result says of each slot, and the first edge that was found to contradict it.
struct Claim {
    values: Vec<u32>,
    conditions: Conditions,
    violation: OnceLock<Error>,
}

/// Reads the vertices to find each job's subgraph, then the results, and then every edge once for all jobs.
fn sweep<S: Sync>(
    plan: &Plan<S>,
    read: impl Fn(&S) -> Chunks + Sync,
    jobs: &[Job],
    folder: &Path,
) -> Result<Vec<Result<()>>> {
    let slots = Slots::new(plan.vertex_rows)?;
    let outside = |_| (0..slots.len()).map(|_| AtomicU32::new(OUTSIDE)).collect();
    let subgraphs: Vec<Vec<AtomicU32>> = jobs.par_iter().map(outside).collect();
    plan.vertices.par_iter().flat_map_iter(&read).try_for_each(|chunk| {
        let graph = from_chunks(plan, vec![chunk?])?;
        let insert =
            |id: &Id| if let Id::Int(id) = id { slots.insert(*id) } else { bail!("{id} is not an integer") };
        let places = graph.ids().iter().map(insert).collect::<Result<Vec<_>>>()?;
        for (job, values) in jobs.iter().zip(&subgraphs) {
            let selected = job.filter.as_deref().map(|filter| filter::select(&graph, filter)).transpose()?;
            let rows =
                (0..places.len()).filter(|&row| selected.as_ref().is_none_or(|selected| selected[row]));
            rows.for_each(|row| values[places[row]].store(NO_ROW, Relaxed));
        }
        anyhow::Ok(())
    })?;

    let claim = |(job, values): (&Job, Vec<AtomicU32>)| {
        let conditions = Conditions::new(job, &slots)?;
        let mut values: Vec<u32> = values.into_iter().map(AtomicU32::into_inner).collect();
        read_result(&folder.join(&job.name), &conditions, &slots, &mut values)?;
        Ok(Claim { values, conditions, violation: OnceLock::new() })
    };
    let claims: Vec<Result<Claim>> = jobs.par_iter().zip(subgraphs).map(claim).collect();

    plan.edges.par_iter().flat_map_iter(&read).try_for_each(|chunk| {
        let Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), .. } = chunk? else {
            bail!("ids are not integers")
        };
        let src = slots.find_all(&src)?;
        let dst = slots.find_all(&dst)?;
        for Claim { values, conditions, violation } in claims.iter().flatten() {
            // Reading all values before using any lets their cache misses overlap.
            let ends: Vec<_> =
                src.iter().zip(&dst).map(|(&u, &v)| [(u, values[u]), (v, values[v])]).collect();
            for [u, v] in ends.into_iter().filter(|[u, v]| u.0 != v.0 && u.1 != OUTSIDE && v.1 != OUTSIDE) {
                if let Err(reason) = conditions.edge(u, v) {
                    violation.get_or_init(|| {
                        Error::msg(format!("{} → {}: {reason}", slots.id(u.0), slots.id(v.0)))
                    });
                }
            }
        }
        Ok(())
    })?;

    let verdict = |claim: Result<Claim>| {
        let Claim { values, conditions, violation } = claim?;
        violation.into_inner().map_or_else(|| conditions.conclude(&values, &slots), Err)
    };
    Ok(claims.into_par_iter().map(verdict).collect())
}

/// Reads a result's rows into `values`, where the slots of the job's subgraph hold [`NO_ROW`].
fn read_result(folder: &Path, conditions: &Conditions, slots: &Slots, values: &mut [u32]) -> Result<()> {
    for file in files_in(folder)? {
        for batch in ParquetRecordBatchReaderBuilder::try_new(std::fs::File::open(file)?)?.build()? {
            let batch = batch?;
            let column = |i: usize| {
                let column = batch.columns().get(i).filter(|column| column.null_count() == 0);
                column
                    .and_then(|column| column.as_primitive_opt::<Int64Type>())
                    .context("a column is not int64")
            };
            let places = slots.find_all(column(0)?.values())?;
            for (row, place) in places.into_iter().enumerate() {
                ensure!(values[place] == NO_ROW, "vertex {} has a row too many", slots.id(place));
                values[place] = conditions.value(|| Ok(column(1)?.value(row)), slots)?;
            }
        }
    }
    Ok(())
}

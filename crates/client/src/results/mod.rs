//! Turns a job's stored parts into the table that its user sees.
//!
//! Nodes store values without ids. The client joins them with the shards' keys here, a few shards at a time, so a
//! result may be far larger than the client's memory. How blobs are fetched is left to a [`Fetch`].
//!
//! - `shard` decodes one shard's part into typed columns, and fetches its ids and properties.
//! - `pieces` does that for a result that is not keyed by vertex.
//! - `ids` shows vertices' keys as the ids that their user wrote.
//! - [`for_each_table`] hands out all the rows, [`download`] writes them through `file`, and [`top`] keeps only the leading ones.
//! - [`Resuming`] renews a manifest under either, and [`pick`] has the nodes find a few rows with no manifest at all.
//! - [`label`] is what a file's footer says of it.

mod file;
mod ids;
mod label;
mod picked;
mod pieces;
mod resume;
mod shard;
mod source;
mod table;
mod top;

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Error, Manifest, ManifestPart, Result};
use phantom_publish::output::LABEL_KEY;
use phantom_tables::ParquetWriter;

pub use file::Destination;
pub use label::label;
pub use picked::{pick, pick_edges, table_of};
pub use resume::Resuming;
pub use source::Fetch;
pub use table::Table;
pub use top::top;

use file::ResultFile;
use ids::IdLookup;
use shard::ShardRows;
use source::{SHARDS_AHEAD, damaged};

/// Writes a whole result as `result.parquet`, whole or not at all, and then `_SUCCESS`. `with` names the property
/// columns that `manifest` was asked for. It is one file because a file system replaces nothing larger atomically.
pub async fn download(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    destination: Destination<'_>,
) -> Result<()> {
    let mut file = None;
    for_all_rows(manifest, with, fetch, async |table| {
        let open = file.take().map_or_else(|| ResultFile::create(destination, &table.fields), Ok)?;
        file = Some(open.append(table.columns).await?);
        Ok(())
    })
    .await?;
    file.ok_or_else(|| damaged("it has no parts"))?.commit().await
}

/// The bytes of the file that [`download`] would write. It computes on the caller's thread.
pub async fn in_memory(manifest: &Manifest, fetch: &impl Fetch, label: &str) -> Result<Vec<u8>> {
    let mut writer = None;
    for_all_rows(manifest, &[], fetch, async |table| {
        let open = writer.take().map_or_else(|| ParquetWriter::for_result(Vec::new(), &table.fields), Ok);
        writer.insert(open.map_err(damaged)?).write(table.columns).map_err(damaged)
    })
    .await?;
    let mut writer = writer.ok_or_else(|| damaged("it has no parts"))?;
    writer.annotate(LABEL_KEY, label);
    writer.finish().map_err(damaged)
}

/// As [`for_each_table`], but fails unless the rows are as many as the manifest says.
async fn for_all_rows(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    mut visit: impl AsyncFnMut(Table) -> Result<()>,
) -> Result<()> {
    let mut rows = 0;
    for_each_table(manifest, with, fetch, async |table| {
        rows += table.columns[0].len() as u64;
        visit(table).await
    })
    .await?;
    let mismatch = || damaged(format!("it has {rows} rows where its manifest says {}", manifest.rows));
    (rows == manifest.rows).then_some(()).ok_or_else(mismatch)
}

/// The numbers of so many parts, in an order that is the same for every download. Neighbouring shards have the same holders,
/// so those that are fetched together are far apart. Otherwise a few nodes at a time would gather columns, and the rest idle.
fn spread(parts: usize) -> impl Iterator<Item = usize> {
    let stride = parts.div_ceil(SHARDS_AHEAD);
    (0..stride).flat_map(move |first| (first..parts).step_by(stride))
}

/// A part whose columns are asked first of the holder whose `turn` it is. The manifest names the same one first for many shards.
fn in_turn(part: &ManifestPart, turn: usize) -> ManifestPart {
    let mut part = part.clone();
    let series = part.with_series.iter_mut().map(|series| &mut series.chunks).chain(&mut part.names);
    let blobs = part.with.iter_mut().flatten().chain(series).filter(|blob| blob.holders.len() > 1);
    blobs.for_each(|blob| blob.holders.swap(0, turn % 2));
    part
}

/// Gives `visit` the rows of each of the manifest's parts in turn.
pub async fn for_each_table<E: From<Error>>(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    mut visit: impl AsyncFnMut(Table) -> Result<(), E>,
) -> Result<(), E> {
    if !manifest.pieces.is_empty() {
        return pieces::for_each_table(manifest, fetch, visit).await;
    }
    let mut lookup = IdLookup::new(manifest, fetch);
    let mut shards = stream::iter(spread(manifest.parts.len()))
        .enumerate()
        .map(|(turn, number)| async move {
            let part = &in_turn(&manifest.parts[number], turn);
            ShardRows::fetch(part, fetch).await?.complete(part, fetch).await
        })
        .buffered(SHARDS_AHEAD);

    while let Some(rows) = shards.try_next().await? {
        let types = rows.types.clone();
        let columns = rows.into_columns(&mut lookup).await?;
        visit(Table::new(manifest, &types, with, columns)?).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_part_is_fetched_once_and_those_fetched_together_are_of_all_holders() {
        for parts in 0..100 {
            assert_eq!(spread(parts).count(), parts);
            assert!(BTreeSet::from_iter(spread(parts)).into_iter().eq(0..parts));
        }
        let holders = Vec::from_iter(spread(32).map(|part| part / 8));
        assert!(holders.windows(SHARDS_AHEAD).all(|together| BTreeSet::from_iter(together).len() == 4));
    }
}

//! Turns a job's stored parts into the table that its user sees.
//!
//! Nodes store values without ids. The client joins them with the shards' keys here, a few shards at a time, so a
//! result may be far larger than the client's memory. How blobs are fetched is left to a [`Fetch`].
//!
//! - `shard` decodes one shard's part into typed columns, and fetches its ids and properties.
//! - `ids` shows vertices' keys as the ids that their user wrote.
//! - [`for_each_table`] hands out all the rows, [`download`] writes them through `file`, and [`top`] keeps only the leading ones.
//! - [`Resuming`] renews a manifest under either, and [`pick`] has the nodes find a few rows with no manifest at all.
//! - `ring` finds the payments of a cycle.

mod file;
mod ids;
mod picked;
mod resume;
mod ring;
mod shard;
mod source;
mod table;
mod top;

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Error, Manifest, Result};

pub use file::Destination;
pub use picked::{pick, pick_edges};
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
    let mut written = 0;
    for_each_table(manifest, with, fetch, async |table| {
        written += table.columns[0].len() as u64;
        let open = file.take().map_or_else(|| ResultFile::create(destination, &table.fields), Ok)?;
        file = Some(open.append(table.columns).await?);
        Ok::<_, Error>(())
    })
    .await?;
    match file {
        Some(file) if written == manifest.rows => file.commit().await,
        _ => Err(damaged(format!("it has {written} rows where its manifest says {}", manifest.rows))),
    }
}

/// Gives `visit` the rows of each of the manifest's parts in turn.
pub async fn for_each_table<E: From<Error>>(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    mut visit: impl AsyncFnMut(Table) -> Result<(), E>,
) -> Result<(), E> {
    let mut lookup = IdLookup::new(manifest, fetch);
    let mut shards = stream::iter(0..manifest.parts.len())
        .map(|number| async move {
            let part = &manifest.parts[number];
            let rows = ShardRows::fetch(part, fetch).await?;
            let properties = shard::properties(part, &rows.indices, fetch);
            let (ids, properties) = futures::try_join!(rows.ids(part, fetch), properties)?;
            Ok::<_, Error>((ids, rows.values, properties))
        })
        .buffered(SHARDS_AHEAD);

    while let Some((ids, values, properties)) = shards.try_next().await? {
        let columns = [ids].into_iter().chain(lookup.show(values).await?).chain(properties).collect();
        visit(Table::new(manifest, with, columns)?).await?;
    }
    Ok(())
}

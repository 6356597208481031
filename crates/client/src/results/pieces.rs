//! The rows of a result that is not keyed by vertex. Its pieces hold their own ids.

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Error, Manifest};
use phantom_format::graph::RowBatch;

use super::source::{Fetch, SHARDS_AHEAD, damaged};
use super::{Table, spread};

/// Gives `visit` each batch of each of the manifest's pieces in turn.
pub async fn for_each_table<E: From<Error>>(
    manifest: &Manifest,
    fetch: &impl Fetch,
    mut visit: impl AsyncFnMut(Table) -> Result<(), E>,
) -> Result<(), E> {
    let fetches = spread(manifest.pieces.len()).map(|number| fetch.fetch(&manifest.pieces[number]));
    let mut pieces = stream::iter(fetches).buffered(SHARDS_AHEAD);
    while let Some(piece) = pieces.try_next().await? {
        for batch in RowBatch::all_in(&piece) {
            let (fields, columns) = batch.and_then(|it| it.into_table(&manifest.columns)).map_err(damaged)?;
            visit(Table { fields, columns }).await?;
        }
    }
    Ok(())
}

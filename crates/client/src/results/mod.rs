//! Turns a job's stored parts into the table that its user sees.
//!
//! Nodes store values without ids. The client joins them with the shards' keys here, a few shards at a time,
//! so a result may be far larger than the client's memory. This crate does not know how blobs are fetched.

mod file;
mod names;
mod rows;
mod top;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Blob, Error, ErrorKind, Manifest, Result};
use phantom_format::columns::{Column, Field};

pub use file::Destination;
pub use top::top;

use crate::results::file::ResultFile;
use crate::results::names::Names;
use crate::results::rows::Rows;

/// How many shards are on their way while one is being written.
const SHARDS_AHEAD: usize = 8;

/// Where blobs come from.
pub trait Fetch: Sync {
    /// The bytes of `blob`, from any of its holders.
    fn fetch(&self, blob: &Blob) -> impl Future<Output = Result<Bytes>> + Send;
}

/// Rows in memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// `id`, the job's value if it has one, and then the properties that were asked for.
    pub fields: Vec<Field>,
    /// One for each field.
    pub columns: Vec<Column>,
}

impl Table {
    /// Writes `result.parquet`, whole or not at all, and then `_SUCCESS`.
    pub async fn save(self, destination: Destination<'_>) -> Result<()> {
        ResultFile::create(destination, &self.fields)?.append(self.columns).await?.commit().await
    }

    fn new(manifest: &Manifest, with: &[String], columns: Vec<Column>) -> Result<Self> {
        let names =
            ["id"].into_iter().chain(manifest.column.as_deref()).chain(with.iter().map(String::as_str));
        if names.clone().count() != columns.len() {
            return Err(damaged("its columns are not those of its manifest"));
        }
        let fields = names.zip(&columns).map(|(name, column)| Field::new(name, column.kind())).collect();
        Ok(Self { fields, columns })
    }
}

/// Writes a whole result as `result.parquet`, whole or not at all, and then `_SUCCESS`. `with` names the property
/// columns that `manifest` was asked for. One file is the only thing that a file system replaces atomically.
pub async fn download(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    destination: Destination<'_>,
) -> Result<()> {
    let mut names = Names::new(manifest, fetch);
    let mut shards = stream::iter(0..manifest.parts.len())
        .map(|shard| async move {
            let part = &manifest.parts[shard];
            let rows = Rows::fetch(part, fetch).await?;
            let (ids, properties) =
                futures::try_join!(rows.ids(part, fetch), rows::properties(part, &rows.indices, fetch))?;
            Ok::<_, Error>((ids, rows.values, properties))
        })
        .buffered(SHARDS_AHEAD);

    let (mut file, mut written) = (None, 0);
    while let Some((ids, values, properties)) = shards.try_next().await? {
        written += ids.len() as u64;
        let columns = [ids].into_iter().chain(names.show(values).await?).chain(properties).collect();
        let table = Table::new(manifest, with, columns)?;
        let open = file.map_or_else(|| ResultFile::create(destination, &table.fields), Ok)?;
        file = Some(open.append(table.columns).await?);
    }
    match file {
        Some(file) if written == manifest.rows => file.commit().await,
        _ => Err(damaged(format!("it has {written} rows where its manifest says {}", manifest.rows))),
    }
}

fn damaged(reason: impl std::fmt::Display) -> Error {
    ErrorKind::Lost.because(format!("the result cannot be read: {reason}; run the job again"))
}

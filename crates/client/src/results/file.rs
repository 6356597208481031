//! A result's Parquet file, which appears whole or not at all, and the marker that follows it.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::Path;

use phantom_api::{Error, ErrorKind, Result};
use phantom_format::columns::{Column, Field};
use phantom_publish::output::{self, DRAFT_PREFIX, DRAFT_SUFFIX_LENGTH, LABEL_KEY, Origin, Publisher};
use phantom_runtime::private;
use phantom_tables::ParquetWriter;
use tempfile::NamedTempFile;

/// The bytes of one column that the writer is given at once. It takes no more than 2 GiB of text.
const MOST_WRITTEN_AT_ONCE: usize = 64 << 20;

/// Where a result is saved.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    /// The folder, which is made if it is missing, or an `s3://` prefix.
    pub folder: &'a Path,
    /// Says which download this is. It is kept in the file's footer.
    pub label: &'a str,
    /// Whether an earlier table there may be deleted.
    pub replace: bool,
}

/// Written under a hidden name, which is removed if it is dropped before [`commit`](Self::commit).
pub struct ResultFile {
    writer: ParquetWriter<BufWriter<File>>,
    draft: NamedTempFile,
    folder: Folder,
    publisher: Publisher,
}

/// Removes a folder that was made for a result that never came.
struct Folder {
    path: String,
    is_new: bool,
}

impl Drop for Folder {
    fn drop(&mut self) {
        if self.is_new {
            // This fails, as it should, if the folder holds anything.
            let _ = fs::remove_dir(&self.path);
        }
    }
}

impl Folder {
    fn error(&self, cause: impl std::fmt::Display) -> Error {
        ErrorKind::Invalid.because(format!("cannot write to {}: {cause}", self.path))
    }
}

impl ResultFile {
    pub fn create(destination: Destination, fields: &[Field]) -> Result<Self> {
        let path = destination.folder.to_str().ok_or_else(|| {
            ErrorKind::Invalid.because(format!("the path {} is not UTF-8", destination.folder.display()))
        })?;
        let drafts = output::drafts_folder(path);
        let folder = Folder { path: path.into(), is_new: drafts.is_some_and(|folder| !folder.exists()) };
        output::create_folder(path).map_err(|cause| folder.error(cause))?;
        let drafts = drafts.map_or_else(std::env::temp_dir, Into::into);
        let draft = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .rand_bytes(DRAFT_SUFFIX_LENGTH)
            .make_in(drafts, create_private);
        let draft = draft.map_err(|cause| folder.error(cause))?;
        // The lock tells others that this draft is not left over from a download that was killed.
        let _ = draft.as_file().try_lock();
        let file = draft.as_file().try_clone().map_err(|cause| folder.error(cause))?;
        let writer = ParquetWriter::for_result(BufWriter::with_capacity(1 << 20, file), fields);
        let mut writer = writer.map_err(|cause| folder.error(cause))?;
        writer.annotate(LABEL_KEY, destination.label);
        let publisher =
            Publisher { table: Origin::labelled(destination.label), replace: destination.replace };
        Ok(Self { writer, draft, folder, publisher })
    }

    pub async fn append(mut self, columns: Vec<Column>) -> Result<Self> {
        blocking(move || {
            self.write(columns).map_err(|cause| self.folder.error(cause))?;
            Ok(self)
        })
        .await
    }

    fn write(&mut self, columns: Vec<Column>) -> io::Result<()> {
        let rows = columns.first().map_or(0, Column::len);
        if rows <= 1 || columns.iter().all(|column| column.memory() <= MOST_WRITTEN_AT_ONCE) {
            return self.writer.write(columns);
        }
        [(0, rows / 2), (rows / 2, rows - rows / 2)].into_iter().try_for_each(|(first, count)| {
            self.write(columns.iter().map(|it| it.slice(first, count)).collect())
        })
    }

    pub async fn commit(self) -> Result<()> {
        blocking(move || {
            let Self { folder, draft, writer, publisher } = self;
            let buffered = writer.finish().map_err(|cause| folder.error(cause))?;
            buffered.into_inner().map_err(|cause| folder.error(cause))?;
            if output::drafts_folder(&folder.path).is_some() {
                draft.as_file().sync_all().map_err(|cause| folder.error(cause))?;
            }
            output::publish(&folder.path, draft.path(), publisher)
                .map_err(|cause| ErrorKind::Invalid.because(cause))
        })
        .await
    }
}

fn create_private(path: &Path) -> io::Result<File> {
    private::file_options().write(true).create_new(true).open(path)
}

async fn blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(call).await.expect("writing a file does not panic")
}

//! A result's Parquet file, which appears whole or not at all, and the marker that follows it.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use phantom_api::{Error, ErrorKind, Result};
use phantom_format::columns::{Column, Field};
use phantom_io::tables::ParquetWriter;
use phantom_io::tables::output::{DRAFT_PREFIX, DRAFT_SUFFIX_LENGTH, LABEL_KEY, RESULT_FILE, SUCCESS_FILE};
use phantom_runtime::private;
use tempfile::NamedTempFile;

/// Where a result is saved.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    /// The folder, which is made if it is missing.
    pub folder: &'a Path,
    /// Says which download this is. It is kept in the file's footer.
    pub label: &'a str,
}

/// Written under a hidden name, which is removed if it is dropped before [`commit`](Self::commit).
pub struct ResultFile {
    writer: ParquetWriter<BufWriter<File>>,
    draft: NamedTempFile,
    folder: Folder,
}

/// Removes a folder that was made for a result that never came.
struct Folder {
    path: PathBuf,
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
        ErrorKind::Invalid.because(format!("cannot write to {}: {cause}", self.path.display()))
    }
}

impl ResultFile {
    pub fn create(destination: Destination, fields: &[Field]) -> Result<Self> {
        let path = destination.folder;
        let folder = Folder { path: path.into(), is_new: !path.exists() };
        private::create_folder(path).map_err(|cause| folder.error(cause))?;
        let draft = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .rand_bytes(DRAFT_SUFFIX_LENGTH)
            .make_in(path, create_private);
        let draft = draft.map_err(|cause| folder.error(cause))?;
        let file = draft.as_file().try_clone().map_err(|cause| folder.error(cause))?;
        let writer = ParquetWriter::for_result(BufWriter::with_capacity(1 << 20, file), fields);
        let mut writer = writer.map_err(|cause| folder.error(cause))?;
        writer.annotate(LABEL_KEY, destination.label);
        Ok(Self { writer, draft, folder })
    }

    pub async fn append(mut self, columns: Vec<Column>) -> Result<Self> {
        blocking(move || {
            self.writer.write(columns).map_err(|cause| self.folder.error(cause))?;
            Ok(self)
        })
        .await
    }

    pub async fn commit(self) -> Result<()> {
        blocking(move || {
            let Self { folder, draft, writer } = self;
            let buffered = writer.finish().map_err(|cause| folder.error(cause))?;
            buffered.into_inner().map_err(|cause| folder.error(cause))?;
            publish(draft, &folder.path).map_err(|cause| folder.error(cause))
        })
        .await
    }
}

/// Renames a whole draft into place, and then writes the marker. The syncs keep that order through a power cut.
fn publish(draft: NamedTempFile, folder: &Path) -> io::Result<()> {
    let marker = folder.join(SUCCESS_FILE);
    draft.as_file().sync_all()?;
    if marker.exists() {
        fs::remove_file(&marker)?;
    }
    draft.persist(folder.join(RESULT_FILE))?;
    // Some network and user-space file systems cannot sync a folder, and keep renames in order anyway.
    let _ = File::open(folder).and_then(|folder| folder.sync_all());
    create_private(&marker).map(drop)
}

fn create_private(path: &Path) -> io::Result<File> {
    private::file_options().write(true).create_new(true).open(path)
}

async fn blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(call).await.expect("writing a file does not panic")
}

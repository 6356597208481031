//! A Parquet file that appears whole or not at all.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use phantom_api::{Error, ErrorKind, Result};
use phantom_format::columns::{Column, Field};
use phantom_io::tables::ParquetWriter;
use tempfile::NamedTempFile;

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
    pub fn create(path: &Path, fields: &[Field]) -> Result<Self> {
        let folder = Folder { path: path.into(), is_new: !path.exists() };
        fs::create_dir_all(path).map_err(|cause| folder.error(cause))?;
        // Unlike the default for temporary files, this leaves permissions to the user's umask.
        let draft = tempfile::Builder::new().prefix(".draft-").make_in(path, |path| File::create_new(path));
        let draft = draft.map_err(|cause| folder.error(cause))?;
        let file = draft.as_file().try_clone().map_err(|cause| folder.error(cause))?;
        let writer = ParquetWriter::new(BufWriter::with_capacity(1 << 20, file), fields);
        Ok(Self { writer: writer.map_err(|cause| folder.error(cause))?, draft, folder })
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
            draft.persist(folder.path.join("result.parquet")).map_err(|cause| folder.error(cause))?;
            Ok(())
        })
        .await
    }
}

async fn blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(call).await.expect("writing a file does not panic")
}

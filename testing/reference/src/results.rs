//! Reading a downloaded result, as any user of Parquet would.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_array::{Array, RecordBatch};
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use phantom_format::jobs::Id;

use crate::answer::Values;
use crate::{Answer, Cell};

impl Answer<'_> {
    /// Checks that the Parquet files in `folder` hold exactly this answer, under the promised column names.
    pub fn check_folder(&self, folder: &Path) -> Result<()> {
        let files = files_in(folder)?;
        let batches = files.iter().map(|file| self.open(file)).flatten_ok();
        let rows = batches.map(|batch| self.rows_of(&batch??)).flatten_ok();
        rows.process_results(|rows| self.check(rows))?
    }

    fn open(&self, file: &Path) -> Result<ParquetRecordBatchReader> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?)?;
        let found: Vec<_> = reader.schema().fields().iter().map(|field| field.name().as_str()).collect();
        let expected: Vec<_> = ["id"].into_iter().chain(self.table.column.as_deref()).collect();
        ensure!(found == expected, "{} has the columns {found:?}, not {expected:?}", file.display());
        Ok(reader.build()?)
    }

    fn rows_of(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = (Id, Cell)> + use<>> {
        ensure!(batch.columns().iter().all(|column| column.null_count() == 0), "the result holds a NULL");
        let cells = match self.table.values {
            Values::Members => vec![Cell::Member; batch.num_rows()],
            Values::Labels(_) => ids(batch.column(1))?.into_iter().map(Cell::Label).collect(),
            Values::Counts(_) => {
                let counts =
                    batch.column(1).as_primitive_opt::<Int64Type>().context("counts are not int64")?;
                counts.values().iter().map(|&count| Cell::Count(count as u64)).collect()
            }
            Values::Reals { .. } => {
                let reals =
                    batch.column(1).as_primitive_opt::<Float64Type>().context("values are not doubles")?;
                reals.values().iter().copied().map(Cell::Real).collect()
            }
        };
        Ok(ids(batch.column(0))?.into_iter().zip(cells))
    }
}

pub(crate) fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let mut files: Vec<_> = entries.map_ok(|entry| entry.path()).try_collect()?;
    files.retain(|file| file.extension() == Some(OsStr::new("parquet")));
    ensure!(!files.is_empty(), "{} holds no Parquet file", folder.display());
    Ok(files)
}

pub(crate) fn ids(column: &dyn Array) -> Result<Vec<Id>> {
    if let Some(ids) = column.as_primitive_opt::<Int64Type>() {
        Ok(ids.values().iter().copied().map(Id::Int).collect())
    } else if let Some(ids) = column.as_string_opt::<i32>() {
        Ok(ids.iter().flatten().map(|id| Id::Text(id.to_owned())).collect())
    } else {
        bail!("ids are {}, neither int64 nor strings", column.data_type())
    }
}

//! Reading a downloaded result, as any user of Parquet would.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Decimal128Type, Decimal256Type, Float64Type, Int64Type, TimestampMicrosecondType,
};
use arrow_array::{Array, RecordBatch};
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use phantom_format::columns::Kind;
use phantom_format::jobs::Id;

use crate::answer::Values;
use crate::filter::exact;
use crate::{Answer, Cell, Value};

impl Answer<'_> {
    /// Checks that the Parquet files in `folder` hold exactly this answer, under the promised column names.
    pub fn check_folder(&self, folder: &Path) -> Result<()> {
        let files = files_in(folder)?;
        let batches = files.iter().map(|file| self.open(file)).flatten_ok();
        if self.table.is_by_row {
            let rows = batches.map(|batch| cells_by_row(&batch??)).flatten_ok();
            return rows.process_results(|rows| self.check_by_row(rows))?;
        }
        let rows = batches.map(|batch| self.rows_of(&batch??)).flatten_ok();
        rows.process_results(|rows| self.check(rows))?
    }

    fn open(&self, file: &Path) -> Result<ParquetRecordBatchReader> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?)?;
        let found: Vec<_> = reader.schema().fields().iter().map(|field| field.name().as_str()).collect();
        let names = self.table.columns.iter().map(|(name, _)| name.as_str());
        let expected: Vec<_> = (!self.table.is_by_row).then_some("id").into_iter().chain(names).collect();
        ensure!(found == expected, "{} has the columns {found:?}, not {expected:?}", file.display());
        Ok(reader.build()?)
    }

    fn rows_of(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = (Id, Vec<Cell>)> + use<>> {
        let ids: Option<Vec<Id>> = ids(batch.column(0))?.into_iter().collect();
        let mut columns = Vec::new();
        for ((_, values), column) in self.table.columns.iter().zip(&batch.columns()[1..]) {
            columns.push(cells(values, column)?.into_iter());
        }
        let row = move |id| (id, columns.iter_mut().flat_map(Iterator::next).collect());
        Ok(ids.context("an id is NULL")?.into_iter().map(row))
    }
}

fn cells_by_row(batch: &RecordBatch) -> Result<Vec<Vec<Cell>>> {
    let cells = |row| batch.columns().iter().map(|column| Cell::of_value(&value(column, row)?)).collect();
    (0..batch.num_rows()).map(cells).collect()
}

/// Reads a column, which must have the type of the `expected` values.
fn cells(expected: &Values, column: &dyn Array) -> Result<Vec<Cell>> {
    Ok(match expected {
        Values::Labels(_) | Values::LabelsOrNulls(_) | Values::Communities { .. } => {
            ids(column)?.into_iter().map(|id| id.map_or(Cell::Null, Cell::Label)).collect()
        }
        Values::Counts(_) | Values::LargeCounts(_) | Values::Lasting { .. } => {
            let counts = column.as_primitive_opt::<Int64Type>().context("counts are not int64")?;
            counts.iter().map(|count| count.map_or(Cell::Null, |count| Cell::Count(count as u64))).collect()
        }
        &Values::Times(kind, _) => {
            let times: Option<Vec<Option<i64>>> = match kind {
                Kind::Date => column
                    .as_primitive_opt::<Date32Type>()
                    .map(|it| it.iter().map(|day| day.map(i64::from)).collect()),
                Kind::Timestamp => {
                    column.as_primitive_opt::<TimestampMicrosecondType>().map(|it| it.iter().collect())
                }
                _ => column.as_primitive_opt::<Int64Type>().map(|it| it.iter().collect()),
            };
            let times = times.with_context(|| {
                format!("times are {}, and their column's kind is {kind}", column.data_type())
            })?;
            times.into_iter().map(|time| time.map_or(Cell::Null, |time| Cell::of_time(kind, time))).collect()
        }
        Values::Totals(_) => {
            (0..column.len()).map(|row| Cell::of_value(&value(column, row)?)).try_collect()?
        }
        Values::Reals { .. } | Values::Bounded(_) => {
            let reals = column.as_primitive_opt::<Float64Type>().context("values are not doubles")?;
            reals.iter().map(|real| real.map_or(Cell::Null, Cell::Real)).collect()
        }
    })
}

pub(crate) fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let mut files: Vec<_> = entries.map_ok(|entry| entry.path()).try_collect()?;
    files.retain(|file| file.extension() == Some(OsStr::new("parquet")));
    ensure!(!files.is_empty(), "{} holds no Parquet file", folder.display());
    Ok(files)
}

pub(crate) fn ids(column: &dyn Array) -> Result<Vec<Option<Id>>> {
    if let Some(ids) = column.as_primitive_opt::<Int64Type>() {
        Ok(ids.iter().map(|id| id.map(Id::Int)).collect())
    } else if let Some(ids) = column.as_string_opt::<i32>() {
        Ok(ids.iter().map(|id| id.map(|id| Id::Text(id.to_owned()))).collect())
    } else {
        bail!("ids are {}, neither int64 nor strings", column.data_type())
    }
}

pub(crate) fn value(column: &dyn Array, row: usize) -> Result<Value> {
    Ok(if column.is_null(row) {
        Value::Null
    } else if let Some(integers) = column.as_primitive_opt::<Int64Type>() {
        Value::Int(integers.value(row))
    } else if let Some(floats) = column.as_primitive_opt::<Float64Type>() {
        Value::Float(floats.value(row))
    } else if let Some(times) = column.as_primitive_opt::<TimestampMicrosecondType>() {
        Value::Time(times.value(row))
    } else if let Some(days) = column.as_primitive_opt::<Date32Type>() {
        Value::Date(days.value(row).into())
    } else if let Some(truths) = column.as_boolean_opt() {
        Value::Bool(truths.value(row))
    } else if let Some(decimals) = column.as_primitive_opt::<Decimal128Type>() {
        exact(&decimals.value_as_string(row).parse()?)?
    } else if let Some(decimals) = column.as_primitive_opt::<Decimal256Type>() {
        exact(&decimals.value_as_string(row).parse()?)?
    } else if let Some(texts) = column.as_string_opt::<i32>() {
        texts.value(row).into()
    } else if let Some(strings) = column.as_binary_opt::<i32>() {
        Value::Text(strings.value(row).into())
    } else {
        bail!("no job computes a column of {}", column.data_type())
    })
}

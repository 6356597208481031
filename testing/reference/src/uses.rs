//! The results that a job uses, as columns that its filters can name.
//!
//! They are read from the downloaded files, which are checked in their own right, and not computed again. A rank that is
//! right to 1e-6 may lie on either side of a threshold, and the job was bound to follow the stored one.

use std::collections::BTreeMap;
use std::fs::File;
use std::mem::discriminant;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use arrow_schema::DataType;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use phantom_format::columns::Origin;
use phantom_format::jobs::{Id, Job, Target};

use crate::filter::Used;
use crate::results::{files_in, ids, value};
use crate::{Answer, Cell, Graph, Value};

impl Used {
    /// Reads what `job` uses: the jobs of its batch from `batch/<name>/`, and `earlier` ones from a folder each.
    pub fn read(graph: &Graph, job: &Job, batch: &Path, earlier: &BTreeMap<u64, PathBuf>) -> Result<Self> {
        let mut used = Self::default();
        for (alias, target) in &job.uses {
            let folder = match target {
                Target::Name(name) => &batch.join(name),
                Target::Id(id) => earlier
                    .get(id)
                    .with_context(|| format!("it uses job {id}; download that, and give --used {id}=DIR"))?,
            };
            files_in(folder)?.iter().try_for_each(|file| used.add(graph, alias, file))?;
        }
        Ok(used)
    }

    /// Adds the reference's own answer under an alias. That is sound only for a job whose answer is exact.
    pub fn add_answer(&mut self, alias: &str, answer: &Answer) {
        let graph = answer.graph;
        let names = ["id"].into_iter().chain(answer.table.columns.iter().map(|(name, _)| name.as_str()));
        let mut columns = vec![vec![Value::Null; graph.ids().len()]; names.clone().count()];
        for (id, cells) in answer.rows() {
            let vertex = graph.numbering.vertex(&id);
            for (column, cell) in columns.iter_mut().zip([Cell::Label(id)].into_iter().chain(cells)) {
                column[vertex] = match cell {
                    Cell::Null => Value::Null,
                    Cell::Count(count) => Value::Int(count as i64),
                    Cell::Label(id) => Value::from(&id),
                    Cell::Real(real) => Value::Float(real),
                    Cell::Time(time) => Value::Time(time),
                    Cell::Bool(truth) => Value::Bool(truth),
                    Cell::Decimal(text) => {
                        Value::Exact(text.parse().expect("it is a number"), Some(text.into()))
                    }
                };
            }
        }
        self.columns.extend(names.map(|name| format!("{alias}.{name}")).zip(columns));
    }

    fn add(&mut self, graph: &Graph, alias: &str, file: &Path) -> Result<()> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?)?;
        let names: Vec<_> =
            reader.schema().fields().iter().map(|field| format!("{alias}.{}", field.name())).collect();
        let origins = reader.schema().metadata().get(Origin::KEY).map(|it| serde_json::from_str(it));
        let origins: BTreeMap<String, Origin> = origins.transpose()?.unwrap_or_default();
        let origins =
            Vec::from_iter(reader.schema().fields().iter().map(|it| origins.get(it.name()).copied()));
        for ((name, field), &origin) in names.iter().zip(reader.schema().fields()).zip(&origins) {
            self.from_text.extend((origin == Some(Origin::Text)).then(|| (name.clone(), 1)));
            let mut column = vec![Value::Null; graph.ids().len()];
            column.push(narrowed(example(field.data_type()), origin));
            self.columns.entry(name.clone()).or_insert(column);
        }
        for batch in reader.build()? {
            let batch = batch?;
            for (row, id) in ids(batch.column(0))?.iter().enumerate() {
                let id = id.as_ref().context("an id is NULL")?;
                let has_own_type = |own: &Id| discriminant(own) == discriminant(id);
                ensure!(
                    graph.ids().first().is_none_or(has_own_type),
                    "the ids of `{alias}` are of another type"
                );
                // A result of another snapshot may have vertices that this one has not.
                let Some(vertex) = graph.numbering.find(id) else { continue };
                for ((name, column), &origin) in names.iter().zip(batch.columns()).zip(&origins) {
                    self.columns.get_mut(name).expect("it was just added")[vertex] =
                        narrowed(value(column, row)?, origin);
                }
            }
        }
        Ok(())
    }
}

fn narrowed(value: Value, origin: Option<Origin>) -> Value {
    match (value, origin) {
        (Value::Float(float), Some(Origin::Float32)) => Value::Float32(float as f32),
        (value, _) => value,
    }
}

/// Any value of a type that can widen what it meets, even where it is NULL.
fn example(data_type: &DataType) -> Value {
    match data_type {
        DataType::Decimal128(..) | DataType::Decimal256(..) => Value::Exact(0.0, None),
        DataType::Float64 => Value::Float(0.0),
        DataType::Timestamp(..) => Value::Time(0),
        _ => Value::Null,
    }
}

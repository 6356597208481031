//! The leading rows of a result, when they are too many for the nodes to pick.
//!
//! Each shard's rows pass through a heap that keeps the best so far. Ids and properties are fetched only for the rows
//! that are left at the end.

use std::collections::{BTreeMap, BinaryHeap};

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{ErrorKind, Manifest, Result};
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, ColumnBuilder, Kind, Origin, Value};
use phantom_format::graph::{Ranking, ResultColumn, Standing};

use super::ids::IdLookup;
use super::shard::ShardRows;
use super::source::{Fetch, SHARDS_AHEAD, damaged};
use super::table::Table;

/// A row that is among the best so far. The least is the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    rank: Standing,
    key: i64,
    shard: usize,
    index: u32,
    /// Its value in each of the job's columns.
    numbers: Vec<Number>,
}

/// A job's value, in a form that outlives its shard's column and that can be ordered.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Number {
    Null,
    Int(i64),
    FloatBits(u64),
    Decimal(Box<[u8]>),
}

impl Number {
    fn of(value: Value) -> Self {
        match value {
            Value::Int(value) => Self::Int(value),
            Value::Float(value) => Self::FloatBits(value.to_bits()),
            Value::Null => Self::Null,
            Value::String(plain) => Self::Decimal(plain.into()),
        }
    }

    fn value(&self) -> Value<'_> {
        match *self {
            Self::Decimal(ref plain) => Value::String(plain),
            Self::Null => Value::Null,
            Self::Int(value) => Value::Int(value),
            Self::FloatBits(bits) => Value::Float(f64::from_bits(bits)),
        }
    }
}

/// The first `count` rows of a result by the column `by`, or else as its [`Ranking`] has it. Ties go to the smaller id.
///
/// `with` names the property columns that `manifest` was asked for. Only the chunks of them that hold a
/// leading row are fetched.
pub async fn top(
    manifest: &Manifest,
    with: &[String],
    fetch: &impl Fetch,
    count: usize,
    by: Option<&str>,
) -> Result<Table> {
    let invalid = |reason| ErrorKind::Invalid.because(reason);
    if !manifest.pieces.is_empty() {
        return Err(invalid(phantom_api::NOT_BY_VERTEX.to_owned()));
    }
    let by = by.or(manifest.first_value.as_deref());
    let ranking = Ranking::new(&manifest.columns, manifest.has_chosen_columns, by).map_err(invalid)?;
    let mut shards = stream::iter(0..manifest.parts.len())
        .map(|shard| async move {
            ShardRows::fetch(&manifest.parts[shard], fetch).await.map(|rows| (shard, rows))
        })
        .buffered(SHARDS_AHEAD);
    let mut best: BinaryHeap<Candidate> = BinaryHeap::new();
    let mut schema = None;
    while let Some((shard, rows)) = shards.try_next().await? {
        let found: Vec<_> = rows
            .values
            .iter()
            .map(|value| (value.column.kind(), value.holds_keys, value.precision, value.origin))
            .collect();
        if *schema.get_or_insert_with(|| found.clone()) != found {
            return Err(damaged("its shards have different columns"));
        }
        let standing = ranking.standings(&rows.values).map_err(invalid)?;
        for (row, (&key, &index)) in rows.keys.iter().zip(&rows.indices).enumerate() {
            let rank = standing(row, key);
            if best.len() == count {
                if best.peek().is_none_or(|worst| (worst.rank, worst.key) < (rank, key)) {
                    continue;
                }
                best.pop();
            }
            let numbers = rows.values.iter().map(|value| Number::of(value.column.get(row))).collect();
            best.push(Candidate { rank, key, shard, index, numbers });
        }
    }

    let schema = schema.unwrap_or_default();
    let types = Vec::from_iter(schema.iter().map(|&(.., precision, origin)| (precision, origin)));
    Table::new(manifest, &types, with, columns(manifest, fetch, &schema, &best.into_sorted_vec()).await?)
}

/// Completes the `best` rows shard by shard, and puts them back in their order. The `schema` has each of the job's columns' kind,
/// whether it holds keys, its precision and its origin.
async fn columns(
    manifest: &Manifest,
    fetch: &impl Fetch,
    schema: &[(Kind, bool, Option<Precision>, Option<Origin>)],
    best: &[Candidate],
) -> Result<Vec<Column>> {
    let mut positions_by_shard = BTreeMap::<_, Vec<_>>::new();
    for (position, row) in best.iter().enumerate() {
        positions_by_shard.entry(row.shard).or_default().push(position);
    }
    if best.is_empty() && !manifest.parts.is_empty() {
        // An empty table still has typed columns.
        positions_by_shard.insert(0, Vec::new());
    }
    let mut gathered_rows = vec![0; best.len()];
    for (&position, gathered_row) in positions_by_shard.values().flatten().zip(0..) {
        gathered_rows[position] = gathered_row;
    }

    let mut shards = stream::iter(positions_by_shard)
        .map(|(shard, positions)| async move {
            let rows = || positions.iter().map(|&position| &best[position]);
            let values = schema.iter().enumerate().map(|(number, &(kind, holds_keys, precision, origin))| {
                let column = Column::from_values(kind, rows().map(|row| row.numbers[number].value()));
                ResultColumn { column, holds_keys, precision, origin }
            });
            let (indices, keys) = rows().map(|row| (row.index, row.key)).unzip();
            ShardRows { indices, keys, values: values.collect() }
                .complete(&manifest.parts[shard], fetch)
                .await
        })
        .buffered(SHARDS_AHEAD);
    let mut gathered = Vec::new();
    let mut lookup = IdLookup::new(manifest, fetch);
    while let Some(rows) = shards.try_next().await? {
        let columns = rows.into_columns(&mut lookup).await?;
        if gathered.is_empty() {
            gathered.extend(columns.iter().map(|column| ColumnBuilder::new(column.kind())));
        }
        if !columns.iter().map(Column::kind).eq(gathered.iter().map(ColumnBuilder::kind)) {
            return Err(damaged("its shards have different columns"));
        }
        gathered.iter_mut().zip(&columns).for_each(|(all, more)| all.append(more));
    }
    let gathered_rows = gathered_rows.into();
    Ok(gathered.iter_mut().map(|column| column.finish().take_rows(&gathered_rows)).collect())
}

//! Shows one expression the columns that it names in one shard: properties, `id`, and other jobs' results.
//!
//! Rows come in the order in which properties are stored, a chunk at a time or as many as are [read](crate::used) at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_filter::Error;
use phantom_format::columns::{Column, Field, Kind, decimal};
use phantom_format::jobs::UsedResult;
use phantom_protocol::{Fault, Snapshot};

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::used::{Elsewhere, UsedColumns};

/// How many vertices are read together, if they are picked from any chunks.
const PICKED_AT_ONCE: usize = 8192;

/// Some vertices of one shard, and some of their columns.
pub struct Rows<'a> {
    pub indices: &'a [u32],
    pub columns: BTreeMap<&'a str, Arc<Column>>,
}

/// One reading of the columns with some `names`.
pub struct Scan<'a> {
    pub shard: &'a ShardColumns<'a>,
    pub elsewhere: &'a Elsewhere,
    pub used: &'a [UsedResult],
    pub names: &'a BTreeSet<String>,
    /// The indices of the vertices that are read, unless all are.
    pub only: Option<&'a [u32]>,
}

/// Why an expression has no values. It fails only its own jobs.
pub enum Failure {
    Expression(Error),
    Columns(String),
}

impl Failure {
    pub fn describe(self, error_of_expression: impl FnOnce(&Error) -> String) -> String {
        match self {
            Self::Expression(error) => error_of_expression(&error),
            Self::Columns(reason) => reason,
        }
    }
}

impl Scan<'_> {
    /// `begin` is given the fields, since only a stored part says what types a result has. What it makes is shown every row.
    pub async fn run<T>(
        self,
        begin: impl FnOnce(&[Field]) -> Result<T, Error>,
        visit: impl Fn(&mut T, &Rows) -> Result<(), Error>,
    ) -> Result<Result<T, Failure>, Fault> {
        let Self { shard, elsewhere, used, names, only } = self;
        let chunks = match only {
            Some(indices) => Arc::new(indices.chunks(PICKED_AT_ONCE).map(<[u32]>::to_vec).collect()),
            None => shard.chunks().await?,
        };
        let order = chunks.concat();
        let mut used = UsedColumns::open(shard, elsewhere, used, names, &order, only.is_none()).await?;
        let mut fields = shard.snapshot.filterable();
        // An expression reads a decimal as its floats and its digits.
        let mut decimals = Vec::new();
        for field in used.fields() {
            if field.precision.is_none() {
                fields.push(field);
                continue;
            }
            let digits = decimal::digits_name(&field.name);
            decimals.push([field.name.clone(), digits.clone()]);
            fields.extend([Field { kind: Kind::Float, ..field }, Field::new(digits, Kind::Text)]);
        }
        let mut state = match begin(&fields) {
            Ok(state) => state,
            Err(error) => return Ok(Err(Failure::Expression(error))),
        };
        let (properties, fields) = properties_among(names, shard.snapshot);
        let prepared = match shard.prepare(&fields).await {
            Err(Fault::NoRoom(reason)) => return Ok(Err(Failure::Columns(reason))),
            prepared => prepared?,
        };
        if let Some((_, reason)) = prepared.damaged().next() {
            return Ok(Err(Failure::Columns(reason.clone())));
        }
        for (chunk, indices) in chunks.iter().enumerate() {
            let of_chunk = match only {
                Some(_) => picked_properties(shard, &fields, indices).await?,
                None => shard.properties(&fields, &chunks, chunk..chunk + 1).await?,
            };
            let mut done = 0;
            while done < indices.len() {
                let (count, columns) = used.next(indices.len() - done).await?;
                if let Some(reason) = used.refusal() {
                    return Ok(Err(Failure::Columns(reason)));
                }
                let mut columns = BTreeMap::from_iter(columns);
                for names in &decimals {
                    let Column::Text(merged) = &*columns[names[0].as_str()] else {
                        unreachable!("it is text")
                    };
                    let both = decimal::split(merged).map(Arc::new);
                    columns.extend(names.iter().map(String::as_str).zip(both));
                }
                let cut = of_chunk.iter().map(|column| column.slice(done, count).into());
                columns.extend(properties.iter().copied().zip(cut));
                if let Err(error) =
                    visit(&mut state, &Rows { indices: &indices[done..done + count], columns })
                {
                    return Ok(Err(Failure::Expression(error)));
                }
                done += count;
                // Nothing else here need wait, and a run that has been stopped ends only where it does.
                tokio::task::yield_now().await;
            }
        }
        Ok(Ok(state))
    }
}

/// Some properties of the vertices at some indices.
async fn picked_properties(
    shard: &ShardColumns<'_>,
    fields: &[usize],
    indices: &[u32],
) -> Result<Vec<Arc<Column>>, Fault> {
    let mut columns = Vec::new();
    for &field in fields {
        let order = shard.order().await?;
        columns.push(shard.property_of(field, &order, indices, &mut { Allowance::UNLIMITED }).await?.into());
    }
    Ok(columns)
}

/// Those of the `names` that are properties, and their positions among the snapshot's fields.
pub fn properties_among<'n>(names: &'n BTreeSet<String>, snapshot: &Snapshot) -> (Vec<&'n str>, Vec<usize>) {
    let field_of = |name: &str| snapshot.fields.iter().position(|field| field.name == name && name != "id");
    names.iter().filter_map(|name| Some((name.as_str(), field_of(name)?))).unzip()
}

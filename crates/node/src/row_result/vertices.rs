//! The columns that a job reads at the ends of its rows, for every vertex of this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_bsp::Error;
use phantom_format::columns::{Bitmap, Column, Field, decimal};
use phantom_runtime::memory::with_room;

use super::{Asked, Halt};
use crate::columns::ShardColumns;
use crate::row_reader::RowReader;
use crate::scan::{Rows, Scan};

/// What a row calls the column that says whether each of its ends passes the job's `where`. No table has such a name.
pub const IN_GRAPH: [&str; 2] = ["self.\0", "other.\0"];
const IN_GRAPH_AT_VERTEX: &str = "\0";

/// Columns by name, in index order.
type Table = BTreeMap<String, Column>;

pub struct Vertices {
    /// All that a vertex has, with the columns of used results that the job names.
    pub fields: Vec<Field>,
    /// By local shard. Each has `id`.
    pub shards: Vec<Table>,
}

impl Vertices {
    pub async fn read(reader: &RowReader<'_>, asked: &Asked<'_>) -> Result<Self, Halt> {
        let mut fields = reader.graph.snapshot.filterable();
        let mut names = asked.rows.vertex_columns().map_err(Error::Input)?;
        names.remove("id");
        let has_digits =
            |field: &&Field| decimal::owner(&field.name).is_some_and(|owner| names.contains(owner));
        names.extend(Vec::from_iter(fields.iter().filter(has_digits).map(|field| field.name.clone())));
        let mut shards = Vec::new();
        for (position, route) in reader.routes.iter().enumerate() {
            let shard = reader.columns(route);
            let mut table = Table::new();
            if !names.is_empty() {
                (fields, table) = scan(reader, asked, &shard, &names).await?;
            }
            table.insert("id".into(), Arc::unwrap_or_clone(shard.ids().await?));
            let in_graph =
                asked.in_graph.map(|shards| Column::Bool(shards[position].as_arrow().clone().into()));
            table.extend(in_graph.map(|column| (IN_GRAPH_AT_VERTEX.into(), column)));
            shards.push(table);
        }
        Ok(Self { fields, shards })
    }

    /// The rows that have both ends in the job's graph, given the columns [`IN_GRAPH`].
    pub fn both_in_graph<'a>(column: impl Fn(&str) -> &'a Column) -> Bitmap {
        match IN_GRAPH.map(column) {
            [Column::Bool(source), Column::Bool(target)] => (source.values() & target.values()).into(),
            _ => unreachable!("they are booleans"),
        }
    }
}

async fn scan(
    reader: &RowReader<'_>,
    asked: &Asked<'_>,
    shard: &ShardColumns<'_>,
    names: &BTreeSet<String>,
) -> Result<(Vec<Field>, Table), Halt> {
    type Read = (Vec<Field>, Vec<u32>, BTreeMap<String, Vec<Column>>);
    let begin = |fields: &[Field]| Ok((fields.to_vec(), Vec::new(), BTreeMap::new()));
    let keep = |(_, indices, parts): &mut Read, rows: &Rows| {
        indices.extend(rows.indices);
        for (&name, column) in &rows.columns {
            parts.entry(name.to_owned()).or_default().push(Column::clone(column));
        }
        Ok(())
    };
    let scan = Scan { shard, elsewhere: &reader.elsewhere, used: &asked.job.used, names, only: None };
    let scanned = scan.run(begin, keep).await?;
    let (fields, indices, mut parts) =
        scanned.map_err(|failure| Error::Input(failure.describe(ToString::to_string)))?;

    let mut rows = vec![0u32; indices.len()];
    (0..).zip(indices).for_each(|(row, index)| rows[index as usize] = row);
    let rows = rows.into();
    let in_order = |field: &Field| {
        let parts = parts.remove(&field.name).unwrap_or_default();
        let bytes: usize = parts.iter().map(Column::memory).sum();
        (field.name.clone(), with_room(2 * bytes, || Column::concat(field.kind, &parts).take_rows(&rows)))
    };
    let is_named = |field: &&Field| names.contains(decimal::owner(&field.name).unwrap_or(&field.name));
    let table = fields.iter().filter(is_named).map(in_order).collect();
    Ok((fields, table))
}

//! Building the graph from chunks of its tables.
//!
//! Ids are numbered first, so that an edge never takes more than the eight bytes of two vertex numbers. If the edges
//! name ids that the vertex table lacks, those are numbered too, and the edges are read again.

use std::hash::BuildHasher;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashSet;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use phantom_format::columns::{self as columns, Kind};
use phantom_format::jobs::Id;
use phantom_tables::{Chunk, Chunks, Error, Ids, SeenAmounts};
use rayon::prelude::*;

use crate::graph::{Edge, Vertex};
use crate::numbering::Numbering;
use crate::property::{Property, PropertyBuilder};
use crate::{Graph, Value};

/// Builds the graph from the chunks that `read` gives for each split of its two tables. `edge_rows` only reserves memory.
/// If the vertex table `is_joined` from several, a vertex may have more than one row.
pub(crate) fn build<S: Sync>(
    [fields, edge_fields]: [&[columns::Field]; 2],
    vertices: &[S],
    edges: &[S],
    edge_rows: u64,
    is_joined: bool,
    read: impl Fn(&S) -> Chunks + Sync,
) -> Result<Graph> {
    let ids = Distinct::new();
    vertices.par_iter().flat_map_iter(&read).try_for_each(|chunk| {
        let Chunk::Vertices { ids: listed, .. } = chunk? else { bail!("the vertex table holds edges") };
        ids.add(each_id(&listed));
        Ok(())
    })?;
    let mut ids = ids.into_ids();
    let splits = edges;
    let (numbering, edges) = loop {
        let numbering = Numbering::new(ids)?;
        match read_edges(edges.par_iter().flat_map_iter(&read), edge_rows, &numbering)? {
            Edges::All(edges) => break (numbering, edges),
            Edges::UnknownEnds(ends) => ids = [numbering.ids(), &ends].concat(),
        }
    };
    let mut graph = Graph::new(numbering, edges);
    if !edge_fields.is_empty() {
        read_rows(&mut graph, splits.iter().flat_map(&read), edge_fields)?;
    }
    let properties =
        read_properties(vertices.par_iter().flat_map_iter(&read), fields, &graph.numbering, is_joined)?;
    Ok(Graph { columns: fields.iter().map(|field| field.name.clone()).zip(properties).collect(), ..graph })
}

enum Edges {
    All(Vec<Edge>),
    /// The ids that must be numbered before the edges can be read.
    UnknownEnds(Vec<Id>),
}

fn read_edges(
    chunks: impl ParallelIterator<Item = Result<Chunk, Error>>,
    rows: u64,
    numbering: &Numbering,
) -> Result<Edges> {
    let edges = Mutex::new(Vec::with_capacity(rows as usize));
    let unknown = Distinct::new();
    let find = |ids: &Ids| -> Option<Vec<Vertex>> {
        let ids: Vec<_> = each_id(ids).collect();
        let vertices = numbering.find_all(&ids);
        unknown.add(ids.into_iter().zip(&vertices).filter(|(_, vertex)| vertex.is_none()).map(|(id, _)| id));
        vertices.into_iter().collect()
    };
    chunks.try_for_each(|chunk| {
        let Chunk::Edges { src, dst, .. } = chunk? else { bail!("the edge table holds vertices") };
        if let (Some(src), Some(dst)) = (find(&src), find(&dst)) {
            edges.lock().extend(src.into_iter().zip(dst).map(|(src, dst)| Edge::new(src as u32, dst as u32)));
        }
        Ok(())
    })?;
    let unknown = unknown.into_ids();
    Ok(if unknown.is_empty() { Edges::All(edges.into_inner()) } else { Edges::UnknownEnds(unknown) })
}

/// Gives a graph its rows, self-loops included, with their columns.
fn read_rows(
    graph: &mut Graph,
    chunks: impl Iterator<Item = Result<Chunk, Error>>,
    fields: &[columns::Field],
) -> Result<()> {
    let mut ends = Vec::new();
    let mut values = vec![Vec::new(); fields.len()];
    let mut amounts = SeenAmounts::default();
    for chunk in chunks {
        let Chunk::Edges { src, dst, columns } = chunk? else { bail!("the edge table holds vertices") };
        let number = |id: Id| {
            graph.numbering.find(&id).map(|v| v as u32).context("the edge table changed while it was read")
        };
        for (src, dst) in each_id(&src).zip(each_id(&dst)) {
            ends.push([number(src)?, number(dst)?]);
        }
        amounts.merge(&SeenAmounts::of(fields, &columns));
        for ((values, field), column) in values.iter_mut().zip(fields).zip(&columns) {
            values.extend(column.iter().map(|cell| value(field, cell)));
        }
    }
    graph.rows = ends.into();
    let column = |(field, values): (&columns::Field, _)| {
        (field.name.clone(), Property::of_each(values).like(example(field), field))
    };
    graph.edge_columns = amounts.settle(fields).iter().zip(values).map(column).collect();
    Ok(())
}

/// Any value that a field could have.
fn example(field: &columns::Field) -> Value {
    match field.kind {
        Kind::Float => value(field, columns::Value::Float(0.0)),
        Kind::Text | Kind::Bytes => "".into(),
        _ => value(field, columns::Value::Int(0)),
    }
}

fn read_properties(
    chunks: impl ParallelIterator<Item = Result<Chunk, Error>>,
    fields: &[columns::Field],
    numbering: &Numbering,
    is_joined: bool,
) -> Result<Vec<Property>> {
    let is_listed = Mutex::new(vec![false; numbering.len()]);
    let properties: Vec<_> = fields
        .iter()
        .map(|field| Mutex::new(PropertyBuilder::new(numbering.len(), example(field), field)))
        .collect();
    chunks.try_for_each(|chunk| {
        let Chunk::Vertices { ids, columns } = chunk? else { bail!("the vertex table holds edges") };
        let ids: Vec<_> = each_id(&ids).collect();
        let vertices: Option<Vec<_>> = numbering.find_all(&ids).into_iter().collect();
        let vertices = vertices.context("the vertex table changed while it was read")?;
        let mut listed = is_listed.lock();
        for (id, &v) in ids.iter().zip(&vertices) {
            ensure!(
                !std::mem::replace(&mut listed[v], true) || is_joined,
                "{id} is repeated in the vertex table"
            );
        }
        drop(listed);
        for ((column, field), property) in columns.iter().zip(fields).zip(&properties) {
            let mut property = property.lock();
            vertices.iter().zip(column.iter()).for_each(|(&v, cell)| property.set(v, value(field, cell)));
        }
        Ok(())
    })?;
    Ok(properties.into_iter().map(|property| property.into_inner().finish()).collect())
}

pub(crate) fn each_id(ids: &Ids) -> impl Iterator<Item = Id> {
    (0..ids.len()).map(move |row| match ids {
        Ids::Int(ids) => Id::Int(ids[row]),
        Ids::Text(ids) => Id::Text(String::from_utf8_lossy(ids.get(row)).into_owned()),
    })
}

fn value(field: &columns::Field, cell: columns::Value) -> Value {
    match (field.kind, cell) {
        (_, columns::Value::Null) => Value::Null,
        (Kind::Bool, columns::Value::Int(truth)) => Value::Bool(truth != 0),
        (Kind::Date, columns::Value::Int(days)) => Value::Date(days),
        (Kind::Timestamp, columns::Value::Int(microseconds)) => Value::Time(microseconds),
        (_, columns::Value::Int(number)) => Value::Int(number),
        (_, columns::Value::Float(number)) if field.is_float32 => Value::Float32(number as f32),
        (_, columns::Value::Float(number)) => Value::Float(number),
        (_, columns::Value::String(bytes)) => Value::Text(bytes.into()),
    }
}

/// A concurrent set of ids. It is partitioned by hash, so that threads seldom wait for the same lock.
struct Distinct {
    partitions: Vec<Mutex<HashSet<Id>>>,
    hasher: RandomState,
}

impl Distinct {
    const PARTITIONS: usize = 256;

    fn new() -> Self {
        Self {
            partitions: (0..Self::PARTITIONS).map(|_| Mutex::default()).collect(),
            hasher: RandomState::default(),
        }
    }

    fn add(&self, ids: impl Iterator<Item = Id>) {
        let mut by_partition = vec![Vec::new(); Self::PARTITIONS];
        ids.for_each(|id| by_partition[self.hasher.hash_one(&id) as usize % Self::PARTITIONS].push(id));
        self.partitions.iter().zip(by_partition).for_each(|(partition, ids)| partition.lock().extend(ids));
    }

    fn into_ids(self) -> Vec<Id> {
        self.partitions.into_iter().flat_map(Mutex::into_inner).collect()
    }
}

//! Building the graph from chunks of its tables.
//!
//! The input is read twice, first for its ids and then for its edges, so that an edge never takes more
//! than the eight bytes of two vertex numbers.

use std::hash::BuildHasher;

use anyhow::{Result, ensure};
use foldhash::HashSet;
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use phantom_format::columns::{self as columns, Kind};
use phantom_format::jobs::Id;
use phantom_io::tables::{Chunk, Chunks, Ids};
use rayon::prelude::*;

use crate::graph::Numbering;
use crate::{Graph, Value};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Builds the graph from the chunks that `read` gives for each of `splits`. `edge_rows` only reserves memory.
pub(crate) fn build<'a, S: Sync + 'a>(
    fields: &[columns::Field],
    splits: impl ParallelIterator<Item = &'a S> + Clone,
    edge_rows: u64,
    read: impl Fn(&S) -> Chunks + Sync,
) -> Result<Graph> {
    let distinct = Distinct::new();
    splits.clone().flat_map_iter(&read).try_for_each(|chunk| {
        chunk.map(|chunk| match chunk {
            Chunk::Edges { src, dst } => distinct.add(each_id(&src).chain(each_id(&dst))),
            Chunk::Vertices { ids, .. } => distinct.add(each_id(&ids)),
        })
    })?;
    let numbering = Numbering::new(distinct.into_ids())?;

    let edges = Mutex::new(Vec::with_capacity(edge_rows as usize));
    let is_listed = Mutex::new(vec![false; numbering.len()]);
    let properties: Vec<_> = fields.iter().map(|_| Mutex::new(vec![Value::Null; numbering.len()])).collect();
    splits.flat_map_iter(&read).try_for_each(|chunk| {
        match chunk? {
            Chunk::Edges { src, dst } => {
                let chunk: Vec<_> =
                    each_id(&src).zip(each_id(&dst)).map(|(a, b)| numbering.edge(&a, &b)).collect();
                edges.lock().extend(chunk);
            }
            Chunk::Vertices { ids, columns } => {
                let vertices: Vec<_> = each_id(&ids).map(|id| numbering.vertex(&id)).collect();
                let mut listed = is_listed.lock();
                for (id, &v) in each_id(&ids).zip(&vertices) {
                    ensure!(!std::mem::replace(&mut listed[v], true), "{id} is repeated in the vertex table");
                }
                drop(listed);
                for (column, property) in columns.iter().zip(&properties) {
                    let mut property = property.lock();
                    vertices
                        .iter()
                        .zip(column.iter())
                        .for_each(|(&v, cell)| property[v] = value(column.kind(), cell));
                }
            }
        }
        Ok(())
    })?;

    let mut graph = Graph::new(numbering, edges.into_inner());
    let names = fields.iter().map(|field| field.name.clone());
    graph.columns.extend(names.zip(properties.into_iter().map(Mutex::into_inner)));
    Ok(graph)
}

pub(crate) fn each_id(ids: &Ids) -> impl Iterator<Item = Id> {
    (0..ids.len()).map(move |row| match ids {
        Ids::Int(ids) => Id::Int(ids[row]),
        Ids::Text(ids) => Id::Text(String::from_utf8_lossy(ids.get(row)).into_owned()),
    })
}

fn value(kind: Kind, cell: columns::Value) -> Value {
    match (kind, cell) {
        (_, columns::Value::Null) => Value::Null,
        (Kind::Bool, columns::Value::Int(truth)) => Value::Bool(truth != 0),
        (Kind::Date, columns::Value::Int(days)) => Value::Time(days.saturating_mul(MICROSECONDS_PER_DAY)),
        (Kind::Timestamp, columns::Value::Int(microseconds)) => Value::Time(microseconds),
        (_, columns::Value::Int(number)) => Value::Int(number),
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

//! Goes through the wanted rows that one shard answers for, block by block and a chunk at a time.
//!
//! A row is answered for by the shard of its source if that is among the vertices, and otherwise by that of its target.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use phantom_filter::{Filter, Predicate, check_times};
use phantom_format::columns::{Column, Field};
use phantom_format::graph::{Piece, ROWS_A_CHUNK, ShardId, Topology};
use phantom_protocol::{EdgeQuery, Fault};
use serde::{Deserialize, Serialize};

use super::cutoffs::{Candidates, Cutoffs, Knowledge};
use super::latest::Greatest;
use super::wanted::{Edge, Places, Row};
use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::edge_rows::EdgeRows;

/// Some of a shard's rows. They are cut short at about so many bytes, but not before the first.
#[derive(Clone, Serialize, Deserialize)]
pub struct Page {
    pub rows: Range<u64>,
    pub bytes: usize,
}

/// Where some rows of one block are.
#[derive(Clone, Copy)]
struct Origin<'a> {
    other: ShardId,
    /// Absent if the snapshot keeps no edge columns, so that each edge is one row.
    chunk: Option<(&'a EdgeRows<'a>, usize)>,
}

pub struct Scan<'a> {
    shard: ShardColumns<'a>,
    query: &'a EdgeQuery,
    places: &'a Places,
    fields: Vec<Field>,
    /// With the positions of the fields that it reads.
    filter: Option<(Predicate, Vec<usize>)>,
    knowledge: Knowledge<'a>,
    /// What is left of it.
    page: Option<Page>,
    /// How many rows have passed the filter.
    count: u64,
    /// Stretches of the page.
    parts: Vec<Vec<Column>>,
    /// The ids of this shard, and of the last other one that was needed.
    ids: [Option<(ShardId, Arc<Column>)>; 2],
}

impl<'a> Scan<'a> {
    pub fn new(
        node: &'a Context,
        query: &'a EdgeQuery,
        places: &'a Places,
        shard: u32,
    ) -> Result<Self, Fault> {
        let fields = query.snapshot.row_fields();
        let bind = |text| {
            let filter = Filter::parse(text)?;
            let names = filter.columns_in(&fields);
            let read = (0..fields.len()).filter(|&field| names.contains(&fields[field].name)).collect();
            Ok((filter.bind(&fields)?, read))
        };
        let filter = query.filter.as_deref().map(bind).transpose().map_err(refusal)?;
        let route = &query.routes[shard as usize];
        let shard = ShardColumns { node, snapshot: &query.snapshot, route, sharing: true };
        Ok(Self {
            shard,
            query,
            places,
            fields,
            filter,
            knowledge: Knowledge::Found(const { &Cutoffs::new() }),
            page: None,
            count: 0,
            parts: Vec::new(),
            ids: [None, None],
        })
    }

    /// Returns how many rows there are, or with a page, its columns.
    pub async fn run(self, cutoffs: &'a Cutoffs, page: Option<Page>) -> Result<(u64, Vec<Column>), Fault> {
        let mut scan = Self { knowledge: Knowledge::Found(cutoffs), page, ..self };
        scan.visit_blocks().await?;
        Ok((scan.count, join(scan.query, &scan.parts)))
    }

    /// Finds the cutoffs of the shard's vertices, from all their rows.
    pub async fn cutoffs(mut self) -> Result<Cutoffs, Fault> {
        let shard = self.shard.route.shard;
        let count = self.query.latest.map_or(u64::MAX, |latest| latest.count);
        self.knowledge = Knowledge::Seeking {
            latest: self.places[&shard].iter().map(|&index| (index, Greatest::new(count))).collect(),
            tests_all: self.filter.as_ref().is_some_and(|(filter, _)| filter.may_fail()),
        };
        self.visit_blocks().await?;
        let Knowledge::Seeking { latest, .. } = self.knowledge else { unreachable!("it has not changed") };
        Ok(latest.iter().filter_map(|(&index, rows)| Some(((shard, index), *rows.cutoff()?))).collect())
    }

    async fn visit_blocks(&mut self) -> Result<(), Fault> {
        let topology = Topology::decode_with_loops(self.shard.piece(Piece::TOPOLOGY).await?)?;
        let mut is_named = vec![false; topology.vertices() as usize];
        self.places[&topology.shard().0].iter().for_each(|&index| is_named[index as usize] = true);
        for other in (0..topology.shards()).map(ShardId) {
            if !self.is_page_full() {
                let edges = self.wanted_edges(&topology, &is_named, other);
                self.visit_block(other, &edges).await?;
            }
        }
        Ok(())
    }

    fn is_page_full(&self) -> bool {
        self.page.as_ref().is_some_and(|page| page.rows.is_empty())
    }

    fn wanted_edges(&self, topology: &Topology, is_named: &[bool], other: ShardId) -> Vec<Edge> {
        let needs_both_ends = self.query.needs_both_ends;
        // A cutoff goes by all of a vertex's rows, whoever answers for them.
        let named_there = self
            .places
            .get(&other.0)
            .filter(|_| matches!(self.knowledge, Knowledge::Found(_)))
            .map_or(&[][..], Vec::as_slice);
        let mut edges = Vec::new();
        if needs_both_ends && named_there.is_empty() {
            return edges;
        }
        let mut number = 0;
        topology.edges(other, |here, there, leaves_here| {
            let is_named_here = is_named[here as usize];
            let is_named_there = || named_there.binary_search(&there).is_ok();
            let is_wanted = match (other == topology.shard(), needs_both_ends) {
                (true, true) => is_named_here && is_named[there as usize],
                (true, false) => is_named_here || is_named[there as usize],
                (false, true) => is_named_here && leaves_here && is_named_there(),
                (false, false) => is_named_here && (leaves_here || !is_named_there()),
            };
            if is_wanted {
                edges.push(Edge { number, here, there, leaves_here });
            }
            number += 1;
        });
        edges
    }

    async fn visit_block(&mut self, other: ShardId, edges: &[Edge]) -> Result<(), Fault> {
        if edges.is_empty() || self.query.snapshot.edge_fields.is_empty() {
            for edges in edges.chunks(ROWS_A_CHUNK) {
                self.visit(Origin { other, chunk: None }, edges, |&edge| std::iter::once((edge, 0))).await?;
            }
            return Ok(());
        }
        let (stored, listed_as) = EdgeRows::of_block(&self.shard, other, &self.query.routes).await?;
        for span in stored.index.spans(listed_as) {
            let position = |number| edges.partition_point(|edge| edge.number < number);
            let wanted = &edges[position(span.edges.start)..position(span.edges.end)];
            if wanted.is_empty() || self.is_page_full() {
                continue;
            }
            let by_edge = span.rows_by_edge(&stored.starts(span.chunk).await?)?;
            let rows_of = |&edge: &Edge| {
                let (_, rows) = &by_edge[(edge.number - span.edges.start) as usize];
                rows.clone().map(move |row| (edge, row as u32))
            };
            self.visit(Origin { other, chunk: Some((&stored, span.chunk)) }, wanted, rows_of).await?;
        }
        Ok(())
    }

    /// Counts those of the `rows` of some edges that are in the answer, and keeps those that are on the page.
    async fn visit<R: Iterator<Item = Row>>(
        &mut self,
        origin: Origin<'_>,
        edges: &[Edge],
        rows: impl Fn(&Edge) -> R,
    ) -> Result<(), Fault> {
        let rows = self.picked(origin, edges, rows).await?;
        let first = self.count;
        self.count += rows.len() as u64;
        let Some(page) =
            self.page.clone().filter(|page| !page.rows.is_empty() && page.rows.start < self.count)
        else {
            return Ok(());
        };
        let rows =
            &rows[(page.rows.start - first) as usize..(page.rows.end.min(self.count) - first) as usize];
        let mut columns = Vec::new();
        for &field in &self.query.columns {
            columns.push(self.column(origin, rows, field).await?);
        }
        let kept = rows_within(&columns, page.bytes);
        let columns = Vec::from_iter(columns.iter().map(|column| column.slice(0, kept)));
        let bytes = page.bytes.saturating_sub(columns.iter().map(Column::memory).sum());
        let start =
            if kept < rows.len() || bytes == 0 { page.rows.end } else { page.rows.start + kept as u64 };
        self.page = Some(Page { rows: start..page.rows.end, bytes });
        self.parts.push(columns);
        Ok(())
    }

    /// Those that pass the filter, and that one of their ends picks.
    async fn picked<R: Iterator<Item = Row>>(
        &mut self,
        origin: Origin<'_>,
        edges: &[Edge],
        rows: impl Fn(&Edge) -> R,
    ) -> Result<Vec<Row>, Fault> {
        let Some(latest) = self.query.latest else {
            let rows = edges.iter().flat_map(rows).collect();
            return self.passing(origin, rows).await;
        };
        let times = match latest.time.zip(origin.chunk) {
            Some((time, (stored, chunk))) => {
                let times = stored.column(chunk, time).await?;
                check_times(&self.query.snapshot.edge_fields[time], &times).map_err(Fault::Input)?;
                Some(times)
            }
            None => None,
        };
        let shards = [ShardId(self.shard.route.shard), origin.other];
        let candidates =
            Candidates::new(latest, self.places, shards, origin.chunk.map_or(0, |(_, chunk)| chunk), times);
        let rows = candidates.picked(&self.knowledge, edges, rows);
        let rows = if rows.is_empty() { rows } else { self.passing(origin, rows).await? };
        if let Knowledge::Seeking { latest, .. } = &mut self.knowledge {
            candidates.offer(&rows, latest);
        }
        Ok(rows)
    }

    async fn passing(&mut self, origin: Origin<'_>, rows: Vec<Row>) -> Result<Vec<Row>, Fault> {
        let mut columns = BTreeMap::new();
        for field in self.filter.as_ref().map(|(_, read)| read.clone()).unwrap_or_default() {
            columns.insert(self.fields[field].name.clone(), self.column(origin, &rows, field).await?);
        }
        let Some((predicate, _)) = &self.filter else { return Ok(rows) };
        let passes = predicate.select(rows.len(), |name| &columns[name]).map_err(refusal)?;
        Ok(passes.iter().map(|row| rows[row]).collect())
    }

    /// One of the snapshot's row fields, for some rows.
    async fn column(&mut self, origin: Origin<'_>, rows: &[Row], field: usize) -> Result<Column, Fault> {
        let mut allowance = Allowance::UNLIMITED;
        if let Some((edge_field, (stored, chunk))) = field.checked_sub(2).zip(origin.chunk) {
            let column = stored.column(chunk, edge_field).await?;
            return allowance.take(&column, rows.iter().map(|&(_, row)| Some(row)));
        }
        let is_here = |edge: &Edge| edge.leaves_here == (field == 0);
        let edges = rows.iter().map(|(edge, _)| edge);
        let here = edges.clone().filter(|edge| is_here(edge)).map(|edge| Some(edge.here));
        let here = allowance.take(&*self.ids_of(ShardId(self.shard.route.shard)).await?, here)?;
        let there = edges.clone().filter(|edge| !is_here(edge)).map(|edge| Some(edge.there));
        let there = allowance.take(&*self.ids_of(origin.other).await?, there)?;
        let mut next = [here.len() as u32, 0];
        let interleaved = edges.map(|edge| {
            let next = &mut next[usize::from(is_here(edge))];
            *next += 1;
            Some(*next - 1)
        });
        Ok(Column::concat(here.kind(), &[here.clone(), there]).take(interleaved))
    }

    async fn ids_of(&mut self, shard: ShardId) -> Result<Arc<Column>, Fault> {
        let slot = &mut self.ids[usize::from(shard.0 != self.shard.route.shard)];
        if let Some((_, ids)) = slot.as_ref().filter(|(known, _)| *known == shard) {
            return Ok(ids.clone());
        }
        let ids = ShardColumns { route: &self.query.routes[shard.index()], ..self.shard }.ids().await?;
        *slot = Some((shard, ids.clone()));
        Ok(ids)
    }
}

pub fn refusal(error: phantom_filter::Error) -> Fault {
    Fault::Input(format!("--edge-where: {error}"))
}

/// The query's columns, from stretches of them.
pub fn join(query: &EdgeQuery, parts: &[Vec<Column>]) -> Vec<Column> {
    let fields = query.snapshot.row_fields();
    let join = |(position, &field): (usize, &usize)| {
        Column::concat(fields[field].kind, &Vec::from_iter(parts.iter().map(|part| part[position].clone())))
    };
    query.columns.iter().enumerate().map(join).collect()
}

/// How many of the first rows fit in so many bytes. It is at least one, if there are any.
pub fn rows_within(columns: &[Column], bytes: usize) -> usize {
    let fits = |rows| columns.iter().map(|column| column.memory_of_first(rows)).sum::<usize>() <= bytes;
    (1..=columns[0].len()).take_while(|&rows| rows == 1 || fits(rows)).count()
}

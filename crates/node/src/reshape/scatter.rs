//! A source's part in an exchange: it reads its rows, and sorts them by destination.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use phantom_format::columns::{Column, Field};
use phantom_format::graph::{
    Bundle, Form, Piece, Slab, SplitIndex, decode_column, decode_destinations, decode_splits,
};
use phantom_protocol::{Fault, HeldSplit, Route, RunId, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_tables::decode_excerpt;

use super::batch::{Lists, Sorter};
use super::shelf::Item;
use super::{Derived, mismatch, names};
use crate::context::Context;

/// The sorter for one source of a snapshot.
pub fn sorter<'a>(node: &'a Context, source: Item, snapshot: &Snapshot) -> Sorter<'a> {
    Sorter::new(node, node.reshaping.shelf.lane(source), snapshot.shards.len(), source.stage)
}

/// Sorts the rows that a source has stored.
pub async fn scatter(node: Arc<Context>, source: Item) -> Result<Lists, Fault> {
    let node = &*node;
    let sources = node.reshaping.whereabouts.sources(source.derived.home(source.snapshot)).await?;
    let snapshot = &*sources.snapshot;
    let route = sources.routes.get(source.number as usize).ok_or_else(mismatch)?;
    let mut sorter = sorter(node, source, snapshot);
    match source.derived {
        Derived::Column(column) => {
            let mut scatter = Scatter {
                node,
                source: Source { snapshot: snapshot.id, column },
                field: snapshot.fields.get(column).ok_or_else(mismatch)?,
                route,
                rows: 0,
                destinations: VecDeque::new(),
                next_destinations: 0,
                sorter,
            };
            scatter.add_splits().await?;
            sorter = scatter.sorter;
        }
        Derived::Ids => names::scatter_ids(node, snapshot, route, &mut sorter).await?,
        Derived::Questions(output) => {
            names::scatter_questions(node, snapshot, output, route.shard, &mut sorter).await?
        }
        Derived::Names(_) => unreachable!("names are stored nowhere"),
    }
    sorter.finish().await
}

struct Source {
    snapshot: RunId,
    column: usize,
}

/// One source's part of one column of the vertex table.
struct Scatter<'a> {
    node: &'a Context,
    source: Source,
    field: &'a Field,
    route: &'a Route,
    /// How many rows the present split has given.
    rows: u64,
    /// Those of the next rows, as far as they have been read, and the piece that follows.
    destinations: VecDeque<u32>,
    next_destinations: usize,
    sorter: Sorter<'a>,
}

impl Scatter<'_> {
    async fn add_splits(&mut self) -> Result<(), Fault> {
        let (numbers, counts): (Vec<_>, Vec<_>) =
            decode_splits(&self.piece(Piece::SPLITS).await?)?.into_iter().unzip();
        let splits = self.node.reshaping.whereabouts.splits(self.source.snapshot, numbers).await?;
        for (split, rows) in splits.iter().zip(counts) {
            self.add_split(split).await?;
            if std::mem::take(&mut self.rows) != rows {
                return Err(mismatch());
            }
        }
        Ok(())
    }

    async fn piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        let blob = Snapshot::blob(self.source.snapshot, self.route.shard, piece);
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }

    async fn add_split(&mut self, (split, holders): &HeldSplit) -> Result<(), Fault> {
        let replicas = &self.node.replicas;
        let index = SplitIndex::decode(&replicas.fetch(split.blob(0), holders).await?)?;
        for (columns, piece) in index.bundles.into_iter().zip(1..) {
            if columns.contains(&self.source.column) {
                let bundle = replicas.fetch(split.blob(piece), holders).await?;
                for slab in Bundle::slabs_of(self.source.column, &bundle)? {
                    self.add_slab(slab).await?;
                }
            }
        }
        Ok(())
    }

    async fn add_slab(&mut self, Slab { form, bytes, .. }: Slab) -> Result<(), Fault> {
        let field = self.field;
        if form == Form::Encoded {
            return self.add(with_room(bytes.len(), || decode_column(&bytes))?).await;
        }
        for rows in decode_excerpt(bytes, field).map_err(|error| fault_in(field, error))? {
            self.add(rows.map_err(|error| fault_in(field, error))?).await?;
        }
        Ok(())
    }

    async fn add(&mut self, rows: Column) -> Result<(), Fault> {
        if rows.kind() != self.field.kind {
            return Err(mismatch());
        }
        self.rows += rows.len() as u64;
        while self.destinations.len() < rows.len() {
            let piece = self.piece(Piece::destinations(self.next_destinations)).await?;
            self.destinations.extend(decode_destinations(&piece)?);
            self.next_destinations += 1;
        }
        let destinations = Vec::from_iter(self.destinations.drain(..rows.len()));
        self.sorter.add(&destinations, &[rows]).await
    }
}

/// The stored bytes have passed their own checksum, so whatever is wrong with them was wrong in the input.
fn fault_in(field: &Field, error: phantom_tables::Error) -> Fault {
    let name = &field.name;
    match error {
        phantom_tables::Error::Memory(reason) => Fault::OutOfMemory(reason),
        // A reader gives up when its work is stopped for want of memory, which says nothing of the column.
        _ if phantom_runtime::memory::is_overdue() => Fault::OutOfMemory(error.to_string()),
        _ => Fault::Input(format!(
            "the column `{name}` is damaged in the files that were loaded; mend them, and load them again"
        )),
    }
}

//! A source's part in an exchange: it reads its rows, and sorts them by destination.
//!
//! A small split has many columns in one piece, and fetching that costs more than decoding one of them. So a source whose splits are
//! small scatters a whole [`Band`](super::Band) at once.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use phantom_format::columns::{Column, Field};
use phantom_format::graph::{
    Bundle, Form, Piece, Slab, SplitIndex, decode_column, decode_destinations, decode_splits,
};
use phantom_protocol::{Fault, HeldSplit, Route, RunId, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_tables::decode_excerpt;

use super::batch::{Lists, Sorter};
use super::shelf::{self, Item, Product};
use super::{Derived, mismatch, names};
use crate::context::Context;

/// Splits are small if they have fewer rows on average.
const ROWS_OF_SMALL_SPLIT: u64 = 16 << 10;

/// Begins to scatter some `items` of one source, which differ only in their column if they are several.
pub fn begin(node: &Arc<Context>, items: &[Item]) -> Vec<Product> {
    let turns = &node.reshaping.scatter_turns;
    let together = (items.len() > 1).then(|| {
        let (context, items) = (node.clone(), items.to_vec());
        shelf::make(node, turns, ready(Ok(())), async move |()| scatter_columns(&context, &items).await)
            .outcome
    });
    let count = items.len();
    let begin_one = |(position, &item): (usize, &Item)| {
        let together = together.clone();
        let share = async move {
            let Some(together) = together else { return Ok(None) };
            match together.await {
                Ok(lists) => Ok(lists.chunks((lists.len() / count).max(1)).nth(position).map(<[_]>::to_vec)),
                // Only alone does each show whether it is the one that is damaged.
                Err(Fault::Input(_)) => Ok(None),
                Err(fault) => Err(fault),
            }
        };
        let context = node.clone();
        shelf::make(node, turns, share, async move |share| match share {
            Some(lists) => Ok(lists),
            None => scatter(&context, item).await,
        })
    };
    items.iter().enumerate().map(begin_one).collect()
}

async fn scatter(node: &Context, source: Item) -> Result<Lists, Fault> {
    if let Derived::Column(_) = source.derived {
        return scatter_columns(node, &[source]).await;
    }
    let sources = node.reshaping.whereabouts.sources(source.snapshot.ids()).await?;
    let route = sources.routes.get(source.number as usize).ok_or_else(mismatch)?;
    let mut sorter = Sorter::new(node, source, sources.routes.len(), 1);
    match source.derived {
        Derived::Questions(output) => {
            names::scatter_questions(node, &sources.snapshot, output, route.shard, &mut sorter).await?
        }
        _ => names::scatter_ids(node, &sources.snapshot, route, &mut sorter).await?,
    }
    sorter.finish().await
}

/// The lists of one column after those of another. There are none if the columns are several, and better scattered side by side.
async fn scatter_columns(node: &Context, items: &[Item]) -> Result<Lists, Fault> {
    let Item { snapshot, number, .. } = items[0];
    let sources = node.reshaping.whereabouts.sources(snapshot.body()).await?;
    let route = sources.routes.get(number as usize).ok_or_else(mismatch)?;
    let mut source = Source { node, snapshot, route, destinations: BTreeMap::new() };
    let (numbers, counts): (Vec<_>, Vec<_>) =
        decode_splits(&source.piece(Piece::SPLITS).await?)?.into_iter().unzip();
    if items.len() > 1 && counts.iter().sum::<u64>() >= ROWS_OF_SMALL_SPLIT * counts.len() as u64 {
        return Ok(Vec::new());
    }
    let mut scatters = Vec::new();
    for &item in items {
        let Derived::Column(column) = item.derived else { return Err(mismatch()) };
        scatters.push(Scatter {
            column,
            field: sources.snapshot.fields.get(column).ok_or_else(mismatch)?,
            rows: 0,
            destinations: Arc::default(),
            used_destinations: 0,
            next_piece: 0,
            sorter: Sorter::new(node, item, sources.routes.len(), items.len()),
        });
    }
    for (split, rows) in node.reshaping.whereabouts.splits(snapshot, numbers).await?.iter().zip(counts) {
        source.add_split(split, &mut scatters).await?;
        if scatters.iter_mut().any(|scatter| std::mem::take(&mut scatter.rows) != rows) {
            return Err(mismatch());
        }
    }
    let mut lists = Vec::new();
    for scatter in scatters {
        lists.extend(scatter.sorter.finish().await?);
    }
    Ok(lists)
}

/// One source of the vertex table.
struct Source<'a> {
    node: &'a Context,
    snapshot: RunId,
    route: &'a Route,
    /// By number, the pieces of destinations that some column is in.
    destinations: BTreeMap<usize, Weak<Vec<u32>>>,
}

impl Source<'_> {
    async fn piece(&self, piece: Piece) -> Result<Bytes, Fault> {
        let blob = Snapshot::blob(self.snapshot, self.route.shard, piece);
        Ok(self.node.replicas.fetch(blob, &self.route.sources).await?)
    }

    async fn destinations(&mut self, number: usize) -> Result<Arc<Vec<u32>>, Fault> {
        if let Some(destinations) = self.destinations.get(&number).and_then(Weak::upgrade) {
            return Ok(destinations);
        }
        let destinations = Arc::new(decode_destinations(&self.piece(Piece::destinations(number)).await?)?);
        self.destinations.insert(number, Arc::downgrade(&destinations));
        Ok(destinations)
    }

    async fn add_split(
        &mut self,
        (split, holders): &HeldSplit,
        scatters: &mut [Scatter<'_>],
    ) -> Result<(), Fault> {
        let replicas = &self.node.replicas;
        let index = SplitIndex::decode(&replicas.fetch(split.blob(0), holders).await?)?;
        for (columns, piece) in index.bundles.into_iter().zip(1..) {
            if scatters.iter().any(|scatter| columns.contains(&scatter.column)) {
                let bundle = replicas.fetch(split.blob(piece), holders).await?;
                for scatter in scatters.iter_mut().filter(|scatter| columns.contains(&scatter.column)) {
                    for slab in Bundle::slabs_of(scatter.column, &bundle)? {
                        scatter.add_slab(self, slab).await?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// One source's part of one column.
struct Scatter<'a> {
    column: usize,
    field: &'a Field,
    /// How many rows the present split has given.
    rows: u64,
    /// The piece of destinations that it is in, how many of those it has used, and the piece that follows.
    destinations: Arc<Vec<u32>>,
    used_destinations: usize,
    next_piece: usize,
    sorter: Sorter<'a>,
}

impl Scatter<'_> {
    async fn add_slab(
        &mut self,
        source: &mut Source<'_>,
        Slab { form, bytes, .. }: Slab,
    ) -> Result<(), Fault> {
        let field = self.field;
        if form == Form::Encoded {
            return self.add(source, with_room(bytes.len(), || decode_column(&bytes))?).await;
        }
        for rows in decode_excerpt(bytes, field).map_err(|error| fault_in(field, error))? {
            self.add(source, rows.map_err(|error| fault_in(field, error))?).await?;
        }
        Ok(())
    }

    async fn add(&mut self, source: &mut Source<'_>, mut rows: Column) -> Result<(), Fault> {
        if rows.kind() != self.field.kind {
            return Err(mismatch());
        }
        self.rows += rows.len() as u64;
        while !rows.is_empty() {
            if self.used_destinations == self.destinations.len() {
                self.destinations = source.destinations(self.next_piece).await?;
                self.used_destinations = 0;
                self.next_piece += 1;
            }
            let destinations = &self.destinations[self.used_destinations..];
            let count = rows.len().min(destinations.len());
            self.sorter.add(&destinations[..count], &[rows.slice(0, count)]).await?;
            self.used_destinations += count;
            rows = rows.slice(count, rows.len() - count);
        }
        Ok(())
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

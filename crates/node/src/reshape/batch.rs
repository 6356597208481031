//! Rows on their way between shards, and the sorter that puts them on the shelf by destination.

use std::sync::Arc;

use bytes::Bytes;
use phantom_bsp::Buckets;
use phantom_format::columns::{Bitmap, Column};
use phantom_protocol::Fault;
use phantom_protocol::memory::Shares;
use phantom_runtime::memory::with_room;

use super::grid::Grid;
use super::mismatch;
use super::room::{self, Kept, Lane};
use super::shelf::{Item, Stage};
use crate::context::Context;

/// How many bytes of rows are sorted at once: one part in so many of the node's slack, within these bounds.
const SORTED_ONE_IN: u64 = 64;
const LEAST_SORTED: u64 = 512 << 10;
const MOST_SORTED: u64 = 4 << 20;

/// About how many bytes are read from the shelf together, or put on it.
pub const KEPT_AT_ONCE: usize = 256 << 10;

/// Some rows, as one encoded column after another.
#[derive(Clone)]
pub struct Batch {
    pub kept: Kept,
    pub rows: usize,
    /// So many of the first are also in the batch before, which came from another holder.
    pub repeated: usize,
}

/// Lists of batches. What is to be pulled has one for each destination, and what has been gathered has only one.
pub type Lists = Vec<Vec<Batch>>;

/// Shards are dealt into eight pieces. This has a bit for each piece that has one of some `shards`.
pub fn pieces_of(shards: &[u32]) -> u8 {
    shards.iter().fold(0, |pieces, shard| pieces | 1 << (shard % u8::BITS))
}

/// Reads some batches in turn, without their repeated rows.
pub struct Reader<'a> {
    node: &'a Context,
    unread: &'a [Batch],
    read: std::iter::Zip<std::slice::Iter<'a, Batch>, std::vec::IntoIter<Bytes>>,
}

impl<'a> Reader<'a> {
    pub fn new(node: &'a Context, batches: &'a [Batch]) -> Self {
        Self { node, unread: batches, read: [].iter().zip(Vec::new()) }
    }

    /// The columns of the next batch.
    pub async fn next(&mut self) -> Result<Option<Vec<Column>>, Fault> {
        if self.read.len() == 0 && !self.unread.is_empty() {
            let mut bytes = 0;
            let together = self.unread.iter().take_while(|batch| {
                bytes += batch.kept.size();
                bytes <= KEPT_AT_ONCE
            });
            let (some, rest) = self.unread.split_at(together.count().max(1));
            self.read = some.iter().zip(room::read(self.node, some).await?);
            self.unread = rest;
        }
        let Some((batch, packed)) = self.read.next() else { return Ok(None) };
        let encoded = room::unpack(packed)?;
        let mut rest = &encoded[..];
        let mut columns = Vec::new();
        while !rest.is_empty() {
            let column = with_room(rest.len(), || Column::decode_from(&mut rest)).ok();
            let column = column.filter(|column| column.len() == batch.rows).ok_or_else(mismatch)?;
            columns.push(column.slice(batch.repeated, batch.rows - batch.repeated));
        }
        Ok(Some(columns))
    }

    /// The same, where each batch has so many columns.
    pub async fn next_of<const N: usize>(&mut self) -> Result<Option<[Column; N]>, Fault> {
        self.next().await?.map(|columns| columns.try_into().map_err(|_| mismatch())).transpose()
    }
}

/// Puts rows into a list for each destination, in the order in which they are added.
pub struct Sorter<'a> {
    node: &'a Context,
    lane: Arc<Lane>,
    /// With one, a list is for a group, and a row's first column names its shard.
    grid: Option<Grid>,
    /// The rows of other [pieces](pieces_of) are dropped.
    pieces: u8,
    sorted_at_once: usize,
    unsorted: Vec<Vec<Column>>,
    unsorted_bytes: usize,
    destinations: Vec<u32>,
    lists: Lists,
}

impl<'a> Sorter<'a> {
    /// It makes an `item`. So many are at work `together` in one task, and share a few times the memory of one.
    pub fn new(node: &'a Context, item: Item, destinations: usize, together: usize) -> Self {
        let stage = item.stage;
        let grid = if let Stage::Scattered(grid) = stage { grid } else { None };
        let sorted_at_once = Shares::of(node.config.memory).slack / SORTED_ONE_IN;
        Self {
            node,
            lane: node.reshaping.shelf.lane(item),
            grid,
            pieces: if let Stage::Partly(pieces) = stage { pieces } else { u8::MAX },
            sorted_at_once: sorted_at_once.clamp(LEAST_SORTED, MOST_SORTED) as usize / together.div_ceil(4),
            unsorted: Vec::new(),
            unsorted_bytes: 0,
            destinations: Vec::new(),
            lists: vec![Vec::new(); grid.map_or(destinations, |grid| grid.groups() as usize)],
        }
    }

    /// Adds any number of rows, with a destination for each.
    pub async fn add(&mut self, destinations: &[u32], columns: &[Column]) -> Result<(), Fault> {
        let bytes: usize = columns.iter().map(Column::memory).sum();
        let rows_at_once = destinations.len().div_ceil((bytes / self.sorted_at_once).max(1)).max(1);
        for (destinations, first) in destinations.chunks(rows_at_once).zip((0..).step_by(rows_at_once)) {
            let mut part =
                Vec::from_iter(columns.iter().map(|column| column.slice(first, destinations.len())));
            let is_wanted = |shard: u32| pieces_of(&[shard]) & self.pieces != 0;
            if self.pieces != u8::MAX {
                let wanted = Bitmap::matching(destinations, is_wanted);
                part.iter_mut().for_each(|column| *column = column.filter(&wanted));
            }
            self.destinations.extend(destinations.iter().copied().filter(|&shard| is_wanted(shard)));
            self.unsorted_bytes += part.iter().map(Column::memory).sum::<usize>();
            self.unsorted.push(part);
            if self.unsorted_bytes >= self.sorted_at_once {
                self.sort().await?;
            }
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Lists, Fault> {
        self.sort().await?;
        Ok(self.lists)
    }

    async fn sort(&mut self) -> Result<(), Fault> {
        let parts = std::mem::take(&mut self.unsorted);
        let bytes = std::mem::take(&mut self.unsorted_bytes);
        let mut destinations = std::mem::take(&mut self.destinations);
        let Some(first) = parts.first() else { return Ok(()) };
        let kinds = Vec::from_iter(first.iter().map(Column::kind));
        let shards = self.grid.map(|grid| {
            let shards = Column::ints(destinations.iter().map(|&shard| shard.into()).collect());
            destinations.iter_mut().for_each(|destination| *destination = grid.group_of(*destination));
            shards
        });
        let is_alike = |part: &Vec<Column>| part.iter().map(Column::kind).eq(kinds.iter().copied());
        if destinations.iter().any(|&list| list as usize >= self.lists.len()) || !parts.iter().all(is_alike) {
            return Err(mismatch());
        }
        let by_list = Buckets::new(self.lists.len(), &destinations, 0u32..);
        let with_rows = Vec::from_iter((0..self.lists.len()).filter(|&list| !by_list.get(list).is_empty()));
        let encoded = with_room(2 * bytes, || {
            let whole = |(at, &kind): (usize, _)| {
                Column::concat(kind, &Vec::from_iter(parts.iter().map(|part| part[at].clone())))
            };
            let columns = Vec::from_iter(shards.into_iter().chain(kinds.iter().enumerate().map(whole)));
            drop(parts);
            let encode = |&list: &usize| {
                let rows = by_list.get(list).to_vec().into();
                let mut encoded = Vec::new();
                columns.iter().for_each(|column| column.take_rows(&rows).encode_into(&mut encoded));
                (rows.len(), encoded)
            };
            with_rows.iter().map(encode).collect()
        });
        for (list, batch) in with_rows.into_iter().zip(self.lane.keep(self.node, encoded).await?) {
            self.lists[list].push(batch);
        }
        Ok(())
    }
}

/// The numbers in a column of shards or of keys.
pub fn numbers_in(column: &Column) -> Result<&[i64], Fault> {
    if let Column::Int(numbers) = column { Ok(numbers.values()) } else { Err(mismatch()) }
}

//! Joins the rows that several vertex tables have for one vertex. The load has made sure that at most one has a value.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column};
use phantom_protocol::Fault;

use super::batch::{Batch, Reader};
use super::mismatch;
use super::room::Lane;
use crate::context::Context;

/// Those of a shard's rows that are not the first of their vertex.
pub struct Repeats {
    /// For each that has yet to come, its place among all rows that come, and its vertex's row in the order.
    awaited: VecDeque<(u32, u32)>,
    arrived: u32,
    /// Those that have come with a value, and the row of each.
    values: Vec<Column>,
    rows: Vec<u32>,
}

impl Repeats {
    pub fn new(awaited: Vec<(u32, u32)>) -> Self {
        Self { awaited: awaited.into(), arrived: 0, values: Vec::new(), rows: Vec::new() }
    }

    /// Takes them out of the next `rows` to come, and returns the others.
    pub fn set_aside(&mut self, rows: Column) -> Column {
        let first = self.arrived;
        self.arrived += rows.len() as u32;
        let count = self.awaited.partition_point(|&(place, _)| place < self.arrived);
        if count == 0 {
            return rows;
        }
        let mut is_first = vec![true; rows.len()];
        let mut with_values = Vec::new();
        for (place, row) in self.awaited.drain(..count).map(|(place, row)| (place - first, row)) {
            is_first[place as usize] = false;
            if rows.as_array().is_valid(place as usize) {
                with_values.push(Some(place));
                self.rows.push(row);
            }
        }
        self.values.push(rows.take(with_values));
        rows.filter(&Bitmap::from_iter(is_first))
    }

    /// Puts their values into the shard's `chunks`.
    pub async fn fill(self, node: &Context, lane: &Arc<Lane>, chunks: &mut [Batch]) -> Result<(), Fault> {
        let Some(kind) = self.values.first().map(Column::kind) else { return Ok(()) };
        let values = Column::concat(kind, &{ self.values });
        let by_row = BTreeMap::from_iter(self.rows.into_iter().zip(0..));
        let mut start = 0;
        for chunk in chunks {
            let length = chunk.rows as u32;
            let own = by_row.range(start..start + length);
            if own.clone().next().is_some() {
                let [before] =
                    Reader::new(node, std::slice::from_ref(chunk)).next_of().await?.ok_or_else(mismatch)?;
                let both =
                    Column::concat(kind, &[before, values.take(own.clone().map(|(_, &value)| Some(value)))]);
                let mut taken = Vec::from_iter((0..length).map(Some));
                own.zip(length..).for_each(|((&row, _), place)| taken[(row - start) as usize] = Some(place));
                *chunk = lane.keep(node, vec![(chunk.rows, both.take(taken).encode())]).await?.remove(0);
            }
            start += length;
        }
        Ok(())
    }
}

//! Finds the string ids of the vertices that a stored result names, such as parents or components.
//!
//! A key is its id's rank among all ids, and does not say which shard has the string. So the keys are cut into as many ranges as there
//! are shards, and the holders of a shard's ids also answer for the range with its number. That takes three exchanges:
//!
//! 1. [`Derived::Ids`]: each shard sends its keys and their strings to their ranges. This serves all of a snapshot's results.
//! 2. [`Derived::Questions`]: each shard sends the keys that its part of a result names to their ranges, each once.
//! 3. [`Derived::Names`]: each range sends those back with their strings. A shard gathers them in ascending order of key.

use std::sync::Arc;

use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{Part, Piece};
use phantom_protocol::{Fault, Route, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_storage::Object;

use super::batch::{KEPT_AT_ONCE, Lists, Reader, Sorter, numbers_in};
use super::shelf::Item;
use super::{Band, Derived, gather, mismatch};
use crate::allowance::Allowance;
use crate::columns::decode_piece;
use crate::context::Context;

/// The range of each of some keys.
fn ranges_of(snapshot: &Snapshot, keys: &[i64]) -> Vec<u32> {
    let ranges = snapshot.shards.len() as u64;
    let width = snapshot.vertices().div_ceil(ranges).max(1);
    keys.iter().map(|&key| (key as u64 / width).min(ranges - 1) as u32).collect()
}

/// Adds the keys and the string ids of the shard of a `route`.
pub async fn scatter_ids(
    node: &Context,
    snapshot: &Snapshot,
    route: &Route,
    sorter: &mut Sorter<'_>,
) -> Result<(), Fault> {
    let mut columns = Vec::new();
    for piece in [Piece::KEYS, Piece::IDS] {
        let stored =
            node.replicas.fetch(Snapshot::blob(snapshot.id, route.shard, piece), &route.sources).await?;
        columns.push(decode_piece(piece, &stored)?);
    }
    if columns[0].len() != columns[1].len() {
        return Err(mismatch());
    }
    sorter.add(&ranges_of(snapshot, numbers_in(&columns[0])?), &columns).await
}

/// Adds the keys that one shard's part of an `output` names, each with that shard.
pub async fn scatter_questions(
    node: &Context,
    snapshot: &Snapshot,
    output: Object,
    shard: u32,
    sorter: &mut Sorter<'_>,
) -> Result<(), Fault> {
    let blob = output.blob(shard, 0);
    let stored = match node.store.get(blob).await {
        Ok(stored) => stored,
        Err(_) => {
            node.replicas.fetch(blob, &node.reshaping.whereabouts.holders(output, shard).await?).await?
        }
    };
    let vertices = snapshot.shards[shard as usize].0 as usize;
    let part = with_room(size_of::<u64>() * vertices, || Part::decode(&stored))?;
    let keys = with_room(2 * part.widened_bytes(), || {
        let mut keys = Vec::new();
        for column in part.into_columns().1.iter().filter(|column| column.holds_keys) {
            if let Column::Int(named) = &column.column {
                keys.extend(named.iter().flatten());
            }
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    });
    for keys in keys.chunks(KEPT_AT_ONCE / size_of::<i64>()) {
        let columns = [vec![shard.into(); keys.len()], keys.to_vec()].map(Column::ints);
        sorter.add(&ranges_of(snapshot, keys), &columns).await?;
    }
    Ok(())
}

/// What a range has been asked of an output, and its ids unless that is nothing.
pub async fn questions_and_ids(
    node: Arc<Context>,
    range: Item,
    output: Object,
) -> Result<[Arc<Lists>; 2], Fault> {
    let gathered = async |derived| {
        gather::gathered(&node, range.snapshot, derived, range.number, &Band::default()).await?.await
    };
    let questions = gathered(Derived::Questions(output)).await?;
    let ids = if questions[0].is_empty() { questions.clone() } else { gathered(Derived::Ids).await? };
    Ok([questions, ids])
}

/// Sorts a range's answers by the shards that have asked.
pub async fn answer(
    node: Arc<Context>,
    range: Item,
    [questions, ids]: [Arc<Lists>; 2],
) -> Result<Lists, Fault> {
    let node = &*node;
    let sources = node.reshaping.whereabouts.sources(range.derived.home(range.snapshot)).await?;
    let mut sorter = Sorter::new(node, range, sources.routes.len(), 1);
    let mut rows = RowsOfKeys::new(&sources.snapshot, range.number);
    let mut reader = Reader::new(node, &questions[0]);
    while let Some([_, keys]) = reader.next_of().await? {
        numbers_in(&keys)?.iter().try_for_each(|&key| rows.want(key))?;
    }

    let mut allowance = Allowance::UNLIMITED;
    let mut wanted = Vec::new();
    let mut reader = Reader::new(node, &ids[0]);
    while let Some([keys, ids]) = reader.next_of().await? {
        let positions = (0..).zip(numbers_in(&keys)?).filter(|&(_, &key)| rows.number_if_wanted(key));
        let positions = Vec::from_iter(positions.map(|(position, _)| Some(position)));
        wanted.push(allowance.take(&ids, positions.iter().copied())?);
    }
    let ids = with_room(wanted.iter().map(Column::memory).sum(), || Column::concat(Kind::Text, &{ wanted }));
    let (offsets, _) = ids.string_parts().expect("it is text");

    let mut reader = Reader::new(node, &questions[0]);
    while let Some([askers, keys]) = reader.next_of().await? {
        let askers = Vec::from_iter(numbers_in(&askers)?.iter().map(|&shard| shard as u32));
        let found = numbers_in(&keys)?.iter().map(|&key| rows.of(key)).collect::<Result<Vec<_>, _>>()?;
        // Every shard may have asked for one long id.
        let mut first = 0;
        while first < found.len() {
            let mut bytes = 0;
            let together = found[first..].iter().take_while(|&&row| {
                bytes += (offsets[row as usize + 1] - offsets[row as usize]) as usize;
                bytes <= KEPT_AT_ONCE
            });
            let some = first..first + together.count().max(1);
            let names = allowance.take(&ids, found[some.clone()].iter().copied().map(Some))?;
            sorter.add(&askers[some.clone()], &[keys.slice(first, some.len()), names]).await?;
            first = some.end;
        }
    }
    sorter.finish().await
}

/// For each key of a range that is wanted, its row among the ids of those.
struct RowsOfKeys {
    first_key: i64,
    rows: Vec<u32>,
    numbered: u32,
}

impl RowsOfKeys {
    const UNWANTED: u32 = u32::MAX;
    const AWAITED: u32 = u32::MAX - 1;

    fn new(snapshot: &Snapshot, range: u32) -> Self {
        let width = snapshot.vertices().div_ceil(snapshot.shards.len() as u64).max(1);
        Self { first_key: (width * u64::from(range)) as i64, rows: Vec::new(), numbered: 0 }
    }

    fn place(&self, key: i64) -> Option<usize> {
        u32::try_from(key.checked_sub(self.first_key)?).ok().map(|place| place as usize)
    }

    fn want(&mut self, key: i64) -> Result<(), Fault> {
        let place = self.place(key).ok_or_else(unknown_vertex)?;
        if place >= self.rows.len() {
            self.rows.resize(place + 1, Self::UNWANTED);
        }
        self.rows[place] = Self::AWAITED;
        Ok(())
    }

    /// Gives a key the next row if it is wanted, and says whether it is.
    fn number_if_wanted(&mut self, key: i64) -> bool {
        let row = self.place(key).and_then(|place| self.rows.get_mut(place));
        let Some(row) = row.filter(|row| **row == Self::AWAITED) else { return false };
        *row = self.numbered;
        self.numbered += 1;
        true
    }

    fn of(&self, key: i64) -> Result<u32, Fault> {
        let row = self.place(key).and_then(|place| self.rows.get(place).copied());
        row.filter(|&row| row < Self::AWAITED).ok_or_else(unknown_vertex)
    }
}

pub fn unknown_vertex() -> Fault {
    Fault::Unreadable("a result names an unknown vertex".into())
}

//! Ids of either kind, in lists and in tables that number them.
//!
//! Every id has a 64-bit *hash key*, which decides its hash shard: an integer is its own, and a string has its hash. Strings
//! are compared whole, so two with one hash key are still two. They get their final keys only once, when all are known.

mod key_order;
mod key_table;
mod prefixes;
mod string_table;

use phantom_bsp::{Frame, FrameReader, Result};
use phantom_format::columns::Strings;
use phantom_format::graph::{Piece, decode_column, decode_keys};
use phantom_runtime::Workers;
use phantom_tables::Ids;

pub use self::key_order::KeyOrder;
pub use self::key_table::{KeyEntry, KeyTable};
pub use self::prefixes::{PrefixIndex, Shortener, draw_secret};
use self::string_table::{StringTable, hash_key};
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::Loader;

/// Some ids.
pub struct IdList {
    pub hash_keys: Vec<i64>,
    /// Absent if they are integers.
    pub strings: Option<Strings>,
}

impl From<Ids> for IdList {
    fn from(ids: Ids) -> Self {
        match ids {
            Ids::Int(ids) => Self { hash_keys: ids, strings: None },
            Ids::Text(ids) => Self { hash_keys: ids.iter().map(hash_key).collect(), strings: Some(ids) },
        }
    }
}

impl IdList {
    /// The ids of a chunk of a `split`, unless they are not of the kind that was planned.
    pub fn of_split(loader: &Loader, split: usize, ids: Ids) -> Result<Self> {
        let is_as_planned = matches!(ids, Ids::Text(_)) == loader.source.has_text_ids();
        if is_as_planned { Ok(ids.into()) } else { Err(loader.source.changed(split)) }
    }

    /// The piece of a shard that has its ids.
    pub fn piece(loader: &Loader) -> Piece {
        if loader.source.has_text_ids() { Piece::IDS } else { Piece::KEYS }
    }

    /// Reads that piece.
    pub fn decode(loader: &Loader, stored: &[u8]) -> Option<Self> {
        let ids = match loader.source.has_text_ids() {
            true => Ids::Text(decode_column(stored).ok()?.to_strings()?),
            false => Ids::Int(decode_keys(stored).ok()?),
        };
        Some(ids.into())
    }

    /// Reads what [`write`](Self::write) added.
    pub fn read(loader: &Loader, frame: &mut FrameReader) -> Result<Self> {
        Ok(if loader.source.has_text_ids() {
            Ids::Text(frame.strings()?)
        } else {
            Ids::Int(frame.numbers()?)
        }
        .into())
    }

    /// Adds the ids in some `rows` to a frame.
    pub fn write(&self, frame: Frame, rows: impl ExactSizeIterator<Item = usize> + Clone) -> Frame {
        match &self.strings {
            None => frame.numbers(rows.map(|row| self.hash_keys[row])),
            Some(strings) => frame.strings(rows.map(|row| strings.get(row))),
        }
    }

    /// Adds `more` of the same kind.
    pub fn append(&mut self, more: Self) {
        self.hash_keys.extend(more.hash_keys);
        self.strings.iter_mut().zip(more.strings).for_each(|(strings, more)| strings.append(&more));
    }

    pub fn len(&self) -> usize {
        self.hash_keys.len()
    }

    /// The string in a row, which is empty if ids are integers.
    #[inline]
    pub fn string(&self, row: usize) -> &[u8] {
        self.strings.as_ref().map_or(&[], |strings| strings.get(row))
    }

    pub fn string_bytes(&self) -> usize {
        self.strings.as_ref().map_or(0, |strings| strings.bytes().len())
    }

    /// The id in a row, as a message names it.
    pub fn quote(&self, row: usize) -> String {
        match &self.strings {
            None => self.hash_keys[row].to_string(),
            Some(strings) => format!("{:?}", String::from_utf8_lossy(strings.get(row))),
        }
    }
}

/// Numbers distinct ids in the order in which they are first seen, and keeps a count for each.
pub enum IdTable {
    Int(KeyTable),
    Text(StringTable),
}

impl IdTable {
    /// So many tables for a load's ids, each with room for so many of them.
    pub fn several(loader: &Loader, tables: usize, ids: usize, workers: &Workers) -> Vec<Self> {
        let wrap = |table| {
            if loader.source.has_text_ids() { Self::Text(StringTable::new(table)) } else { Self::Int(table) }
        };
        KeyTable::several(tables, ids, workers).into_iter().map(wrap).collect()
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Int(table) => table.len(),
            Self::Text(table) => table.len(),
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Int(table) => table.memory(),
            Self::Text(table) => table.memory(),
        }
    }

    /// How many bytes its strings have.
    pub fn string_bytes(&self) -> usize {
        if let Self::Text(table) = self { table.string_bytes() } else { 0 }
    }

    /// Adds those ids that are new, and calls `visit(i, entry)` with the entry of each. `string(i)` is the string that
    /// has `hash_keys[i]`, and is not asked for if ids are integers.
    #[inline]
    pub fn add<'a>(
        &mut self,
        hash_keys: &[i64],
        string: impl Fn(usize) -> &'a [u8],
        visit: impl FnMut(usize, &mut KeyEntry),
    ) {
        match self {
            Self::Int(table) => table.add(hash_keys, visit),
            Self::Text(table) => table.add(hash_keys, string, visit),
        }
    }

    /// Calls `visit(row, ordinal)` for each of the `ids` that it has.
    pub fn find(&self, ids: &IdList, visit: impl FnMut(usize, u32)) {
        match self {
            Self::Int(table) => table.find(&ids.hash_keys, visit),
            Self::Text(table) => table.find(&ids.hash_keys, |row| ids.string(row), visit),
        }
    }

    /// Calls `visit` with each id's hash key, its string if it has one, and its ordinal.
    pub fn for_each(&self, mut visit: impl FnMut(i64, Option<&[u8]>, u32)) {
        match self {
            Self::Int(table) => table.entries().for_each(|entry| visit(entry.key, None, entry.ordinal())),
            Self::Text(table) => {
                table.strings().zip(0..).for_each(|(it, ordinal)| visit(hash_key(it), Some(it), ordinal))
            }
        }
    }

    /// In no particular order. The key of a string's entry means nothing.
    pub fn entries(&self) -> impl Iterator<Item = KeyEntry> {
        match self {
            Self::Int(table) => table.entries(),
            Self::Text(table) => table.table.entries(),
        }
    }

    /// Adds to the counts of the first ids.
    pub fn add_counts(&mut self, by_ordinal: &[u32]) {
        match self {
            Self::Int(table) => table.add_counts(by_ordinal),
            Self::Text(table) => table.table.add_counts(by_ordinal),
        }
    }

    /// The ids and their counts, each in order of ordinal.
    pub fn into_lists(self) -> (Ids, Vec<u32>) {
        match self {
            Self::Int(table) => {
                let (keys, counts) = table.by_ordinal();
                (Ids::Int(keys), counts)
            }
            Self::Text(table) => {
                let (strings, counts) = table.by_ordinal();
                (Ids::Text(strings), counts)
            }
        }
    }
}

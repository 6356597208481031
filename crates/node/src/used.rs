//! Reads the columns that a filter names of other jobs' results, for some of a shard's vertices at a time.
//!
//! A filter may name eighty such columns, and each row of each may show a long string id. No footprint has room for
//! that, so it is taken in three steps, each of which is bounded by itself:
//!
//! 1. A stored result can only be decoded whole. So results are decoded one at a time, and the numbers of a stretch of
//!    the vertices are copied out. The more columns there are, the shorter the stretch.
//! 2. The string ids that a part of that stretch names are looked up, each once.
//! 3. They are spelled out for as many rows as fill a [`FILTER_WINDOW`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, Field, Kind, Origin, Value};
use phantom_format::jobs::UsedResult;
use phantom_protocol::memory::FILTER_WINDOW;
use phantom_protocol::{Directory, Fault, used_output};
use phantom_runtime::memory::with_room;
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::directory::{Namer, Names};
use crate::join::Joined;

/// A stretch holds as many numbers as so many whole columns have, or a window's worth if that is more.
const WHOLE_COLUMNS: usize = 2;

/// The ids that a shard's keys stand for may take so much in all, or the node's memory limit if that is more, and
/// [`SPELLED_A_ROW`] on top. One long id that every row names could otherwise take hours to spell out, while other
/// users' jobs wait in the same pass, or for the node to answer their lookups.
const MOST_SPELLED: u64 = 1 << 30;
const SPELLED_A_ROW: u64 = 4 << 10;

/// What lies outside a shard, of the results that a pass uses.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Elsewhere {
    /// Where the string ids of the vertices that they name are.
    pub directory: Directory,
    /// Those of other snapshots. Only the node that computes on a shard has these.
    #[serde(skip)]
    pub joined: Arc<Joined>,
}

/// The columns of used results, and the vertices' own `id`, read from front to back.
pub struct UsedColumns<'a> {
    shard: &'a ShardColumns<'a>,
    elsewhere: &'a Elsewhere,
    /// The indices of the shard's vertices, in the order in which they are read. The ranges below are positions in it.
    order: &'a [u32],
    wanted: BTreeMap<Object, Vec<(&'a str, Wanted)>>,
    /// Empty unless some column is `id`, or names vertices.
    ids: Arc<Column>,
    reads_own_id: bool,
    stretch: Range<usize>,
    numbers: Vec<Numbers<'a>>,
    /// The part of the stretch whose keys are in `names`.
    named: Range<usize>,
    names: Names,
    namer: Namer<'a>,
    /// The outputs that have a wanted column of keys.
    with_keys: BTreeSet<Object>,
    /// The bytes of the ids of all keys up to the end of that part.
    spelled: u64,
    /// The id of a vertex that one of the results spells in another way.
    respelled: Option<String>,
    next: usize,
}

#[derive(Clone, Copy)]
enum Wanted {
    Id,
    /// By its position in the result.
    Column(usize),
}

/// One column, with a row for each vertex of the stretch. It is NULL for a vertex that has no row in the result.
struct Numbers<'a> {
    name: &'a str,
    column: Column,
    meaning: Meaning,
    origin: Option<Origin>,
}

#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    Themselves,
    /// The text of decimals.
    Decimals(Precision),
    /// Indices in this shard, which stand for ids.
    Indices,
    /// Keys, which stand for string ids.
    Keys,
}

impl<'a> UsedColumns<'a> {
    /// Reads those of the columns that have these `names`. The `order` has a few vertices, unless it `is_whole`.
    pub async fn open(
        shard: &'a ShardColumns<'a>,
        elsewhere: &'a Elsewhere,
        used: &[UsedResult],
        names: &'a BTreeSet<String>,
        order: &'a [u32],
        is_whole: bool,
    ) -> Result<Self, Fault> {
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for result in used {
            let computed = result.columns.iter().enumerate().map(|(at, name)| (&**name, Wanted::Column(at)));
            for (column, what) in [("id", Wanted::Id)].into_iter().chain(computed) {
                if let Some(name) = names.get(&format!("{}.{column}", result.alias)) {
                    wanted.entry(used_output(result)).or_default().push((name.as_str(), what));
                }
            }
        }
        let mut columns = Self {
            shard,
            elsewhere,
            order,
            wanted,
            ids: Column::new(Kind::Int).into(),
            reads_own_id: names.contains("id"),
            stretch: 0..0,
            numbers: Vec::new(),
            named: 0..0,
            names: Names::none(),
            namer: Namer::of_few(shard, &elsewhere.directory),
            with_keys: BTreeSet::new(),
            spelled: 0,
            respelled: None,
            next: 0,
        };
        let joined = |&output: &Object| elsewhere.joined.get(&(output, shard.route.shard))?.respelled;
        if let Some(index) = columns.wanted.keys().find_map(joined)
            && let Value::String(id) = shard.ids().await?.get(index as usize)
        {
            columns.respelled = Some(String::from_utf8_lossy(id).into());
        }
        columns.read_stretch().await?;
        if is_whole {
            columns.namer = Namer::of_results(shard, &elsewhere.directory, columns.with_keys.clone()).await?;
        }
        if columns.numbers.iter().any(|numbers| matches!(numbers.meaning, Meaning::Indices | Meaning::Keys)) {
            columns.ids = shard.ids().await?;
        }
        Ok(columns)
    }

    /// Those of the results. Only a stored part says what kinds they have. A decimal is text with a precision.
    pub fn fields(&self) -> impl Iterator<Item = Field> {
        let of_results = self.numbers.iter().filter(|numbers| numbers.name != "id");
        of_results.map(|numbers| Field {
            precision: if let Meaning::Decimals(precision) = numbers.meaning {
                Some(precision)
            } else {
                None
            },
            origin: numbers.origin,
            is_float32: numbers.origin == Some(Origin::Float32),
            // An aggregate of an untyped column is stored as integers.
            is_untyped: matches!(&numbers.column, Column::Int(_) if numbers.meaning == Meaning::Themselves)
                && numbers.column.null_count() == numbers.column.len(),
            ..Field::new(numbers.name, self.source(numbers).kind())
        })
    }

    /// The next rows, from one to `most` of them, and how many they are.
    pub async fn next(&mut self, most: usize) -> Result<(usize, Vec<(&'a str, Arc<Column>)>), Fault> {
        if self.next == self.stretch.end {
            self.read_stretch().await?;
        }
        if self.next == self.named.end {
            self.name_keys().await?;
        }
        let positions = self.one_window(self.next..self.named.end.min(self.next + most));
        let mut allowance = Allowance::UNLIMITED;
        let mut columns = Vec::new();
        for numbers in &self.numbers {
            let rows = positions.clone().map(|position| self.row(numbers, position));
            columns.push((numbers.name, allowance.take(self.source(numbers), rows)?.into()));
        }
        self.next = positions.end;
        Ok((positions.len(), columns))
    }

    /// Why the filter must fail, if a result has missed its vertex, or the rows that have been looked up name more than is worth spelling out.
    pub fn refusal(&self) -> Option<String> {
        if let Some(id) = &self.respelled {
            return Some(format!(
                "a result that it uses spells the id {id:?} in another way; load both snapshots with one spelling"
            ));
        }
        let limit = self.shard.node.config.memory.unwrap_or(0);
        let most = MOST_SPELLED.max(limit) + SPELLED_A_ROW * self.order.len() as u64;
        (self.spelled > most).then(|| {
            format!(
                "the ids that it reads from used results take more than {} MiB in one shard; \
                 use shorter ids, or read fewer columns that name vertices",
                most >> 20
            )
        })
    }

    async fn read_stretch(&mut self) -> Result<(), Fault> {
        let count = self.wanted.values().map(Vec::len).sum::<usize>().max(1);
        let cells = (FILTER_WINDOW / size_of::<u64>()).max(WHOLE_COLUMNS * self.order.len());
        self.stretch = self.next..self.order.len().min(self.next + cells.div_ceil(count));
        self.numbers.clear();
        let indices = &self.order[self.stretch.clone()];
        let mut add = |name, meaning, origin, copy: &dyn Fn() -> Column| {
            let column = with_room(2 * size_of::<u64>() * indices.len(), copy);
            self.numbers.push(Numbers { name, column, meaning, origin });
        };
        let as_numbers = |is_kept: &dyn Fn(u32) -> bool| {
            Column::Int(indices.iter().map(|&index| is_kept(index).then_some(i64::from(index))).collect())
        };
        if self.reads_own_id {
            add("id", Meaning::Indices, None, &|| as_numbers(&|_| true));
        }
        for (&output, wanted) in &self.wanted {
            let result = match self.elsewhere.joined.get(&(output, self.shard.route.shard)) {
                Some(joined) => joined.clone(),
                // Its verdicts are kept, so the result itself need not be.
                None => ShardColumns { sharing: false, ..*self.shard }.result(output).await?,
            };
            for &(name, what) in wanted {
                let Wanted::Column(at) = what else {
                    add(name, Meaning::Indices, None, &|| {
                        as_numbers(&|index| result.has_row.get(index as usize))
                    });
                    continue;
                };
                let Some(stored) = result.columns.get(at) else { continue };
                let names_strings = stored.holds_keys && self.shard.snapshot.text_ids;
                let meaning = if names_strings {
                    self.with_keys.insert(output);
                    Meaning::Keys
                } else {
                    stored.precision.map_or(Meaning::Themselves, Meaning::Decimals)
                };
                add(name, meaning, stored.origin, &|| {
                    stored.column.take(indices.iter().map(|&index| result.row_of(index)))
                });
            }
        }
        Ok(())
    }

    /// Looks up the keys of the next rows. Their ids may take about as much as the shard's own, and if they take more
    /// it looks up those of fewer rows.
    async fn name_keys(&mut self) -> Result<(), Fault> {
        self.names = Names::none();
        let with_keys = Vec::from_iter(self.numbers.iter().filter(|it| it.meaning == Meaning::Keys));
        let left = self.stretch.end - self.next;
        if with_keys.is_empty() {
            self.named = self.next..self.stretch.end;
            return Ok(());
        }
        let mut rows = if self.named.is_empty() { left } else { left.min(2 * self.named.len()) };
        loop {
            let first = self.next - self.stretch.start;
            let key_at = |numbers: &Numbers, row| match numbers.column.get(row) {
                Value::Int(key) => Some(key),
                _ => None,
            };
            let keys = with_room(2 * size_of::<i64>() * rows * with_keys.len(), || {
                let of_column = |&numbers| (first..first + rows).filter_map(move |row| key_at(numbers, row));
                with_keys.iter().flat_map(of_column).collect()
            });
            let allowance = match rows {
                1 => Allowance::UNLIMITED,
                _ => Allowance::of(FILTER_WINDOW + self.ids.memory()),
            };
            match self.namer.find(keys, allowance).await {
                Err(Fault::Input(_)) if rows > 1 => rows /= 2,
                names => {
                    self.names = names?;
                    self.named = self.next..self.next + rows;
                    let of_row =
                        |at| with_keys.iter().map(|keys| self.string_bytes(keys, at) as u64).sum::<u64>();
                    self.spelled += self.named.clone().map(of_row).sum::<u64>();
                    return Ok(());
                }
            }
        }
    }

    /// The first of these positions, up to the one whose row fills the window.
    fn one_window(&self, positions: Range<usize>) -> Range<usize> {
        let with_strings = Vec::from_iter(self.numbers.iter().filter_map(|numbers| {
            let (offsets, _) = self.source(numbers).string_parts()?;
            Some((numbers, offsets))
        }));
        let mut bytes = 0;
        let fills_it = |&position: &usize| {
            bytes += size_of::<u64>() * self.numbers.len();
            for &(numbers, offsets) in &with_strings {
                let row = self.row(numbers, position);
                bytes += row.map_or(0, |row| offsets[row as usize + 1] - offsets[row as usize]) as usize;
            }
            bytes >= FILTER_WINDOW
        };
        positions.start..positions.clone().find(fills_it).map_or(positions.end, |last| last + 1)
    }

    /// The length of the string id that these keys have for the vertex at a position.
    fn string_bytes(&self, keys: &Numbers, position: usize) -> usize {
        match self.row(keys, position).map(|row| self.names.ids().get(row as usize)) {
            Some(Value::String(id)) => id.len(),
            _ => 0,
        }
    }

    /// The column that has the values which these numbers stand for.
    fn source<'s>(&'s self, numbers: &'s Numbers) -> &'s Column {
        match numbers.meaning {
            Meaning::Themselves | Meaning::Decimals(_) => &numbers.column,
            Meaning::Indices => &self.ids,
            Meaning::Keys => self.names.ids(),
        }
    }

    /// The row of the [`source`](Self::source) for the vertex at a position.
    fn row(&self, numbers: &Numbers, position: usize) -> Option<u32> {
        let row = position - self.stretch.start;
        if matches!(numbers.meaning, Meaning::Themselves | Meaning::Decimals(_)) {
            return Some(row as u32);
        }
        let Value::Int(number) = numbers.column.get(row) else { return None };
        if numbers.meaning == Meaning::Keys { self.names.row_of(number) } else { Some(number as u32) }
    }
}

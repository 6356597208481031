//! One job's output for one shard. It holds no ids: its rows line up with the shard's keys.
//!
//! A part is the set of its rows, the number of its columns, and each column as a tag and its values. A column that may
//! hold NULLs has the set of its other rows between those. Version 1 had at most one column and no NULL: its tag stood
//! in place of the number, and was 0 if there was none.

use phantom_runtime::varint;
use phantom_runtime::version::OUTPUT;

use crate::columns::decimal::{self, Precision};
use crate::columns::{Bitmap, Column, Origin};
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::shard::MAX_SHARD_VERTICES;
use crate::graph::stretch::Stretch;
use crate::graph::{keys, packed};
use crate::jobs::{Cell, Number, Numbers, Units};

/// The most columns that a part may have.
const MAX_COLUMNS: usize = 32;

const COUNTS: u8 = 1;
const KEYS: u8 = 2;
const REALS: u8 = 3;
const INTEGERS: u8 = 4;
const DOUBLES: u8 = 5;
const DATES: u8 = 6;
const TIMESTAMPS: u8 = 7;
const BOOLEANS: u8 = 8;
const DECIMALS: u8 = 9;
const SINGLES: u8 = 10;
const AMOUNTS: u8 = 11;
/// Is added to the tag of a column that may hold NULLs.
const NULLABLE: u8 = 0x80;

/// One job's output for one shard.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// Which of the shard's vertices have a row.
    pub rows: Bitmap,
    /// There are none if the output is only a set of vertices.
    pub columns: Vec<PartColumn>,
}

/// One column of a [`Part`], as it is stored.
#[derive(Clone, Debug, PartialEq)]
pub struct PartColumn {
    /// Which of the part's rows are not NULL, if any may be.
    pub present: Option<Bitmap>,
    /// One value for each row that is not NULL, in index order.
    pub values: Values,
}

/// The values of a [`PartColumn`].
#[derive(Clone, Debug, PartialEq)]
pub enum Values {
    /// Distances, degrees or core numbers.
    Counts(Vec<u32>),
    /// The key of a vertex, which users see as its id.
    Keys(Vec<i64>),
    /// Ranks or scores, which users see as `f64`.
    Reals(Vec<f32>),
    /// Whole numbers that may not fit in 32 bits.
    Integers(Vec<i64>),
    /// Sums and the like, which keep all their bits. Version 2 had none.
    Doubles(Vec<f64>),
    /// Days since 1970. Version 3 had none.
    Dates(Vec<i32>),
    /// Microseconds since 1970. Version 3 had none.
    Timestamps(Vec<i64>),
    /// Version 4 had none.
    Booleans(Bitmap),
    /// Decimals, in units of their last place. Version 4 had none.
    Decimals(Precision, Vec<i128>),
    /// Floats of 32 bits, which expressions treat as such. Version 5 had none, and kept them as doubles.
    Singles(Vec<f32>),
    /// Decimals that come from amounts in text. Version 5 had none, and kept them as other decimals.
    Amounts(Precision, Vec<i128>),
}

/// One of the columns that a job computed, with a value for each row of its [`Part`].
#[derive(Clone, Debug)]
pub struct ResultColumn {
    /// In the type that users see, except that vertices are named by their keys.
    pub column: Column,
    /// Whether it names vertices, which the user must see as ids.
    pub holds_keys: bool,
    /// If it is a decimal, its precision. The column is then text, as a [merged](decimal::merge) decimal is.
    pub precision: Option<Precision>,
    /// Where its numbers come from, if that matters.
    pub origin: Option<Origin>,
}

impl From<Column> for ResultColumn {
    fn from(column: Column) -> Self {
        Self { column, holds_keys: false, precision: None, origin: None }
    }
}

impl Part {
    /// Which vertices have a row, and the job's columns. All that reads a result goes through this.
    pub fn into_columns(self) -> (Bitmap, Vec<ResultColumn>) {
        (self.rows, self.columns.into_iter().map(PartColumn::widen).collect())
    }

    /// About how much its columns take once they are [widened](Self::into_columns).
    pub fn widened_bytes(&self) -> usize {
        let text = |column: &PartColumn| match &column.values {
            Values::Decimals([_, scale], units) | Values::Amounts([_, scale], units) => {
                let digits = |units: &i128| units.unsigned_abs().checked_ilog10().unwrap_or(0) as usize + 1;
                units.iter().map(|units| digits(units).max((*scale).into()) + "-0.".len()).sum()
            }
            _ => 0,
        };
        self.columns.iter().map(|column| size_of::<u64>() * self.rows.count() + text(column)).sum()
    }

    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        assert!(self.columns.len() <= MAX_COLUMNS, "a part has at most {MAX_COLUMNS} columns");
        let mut out = Vec::new();
        put_version(&mut out, OUTPUT);
        varint::put(&mut out, self.rows.len() as u64);
        let rows = put_set(&mut out, &self.rows);
        varint::put(&mut out, self.columns.len() as u64);
        self.columns.iter().for_each(|column| column.put(&mut out, rows));
        out.shrink_to_fit();
        out
    }

    /// The inverse of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::decode_some(bytes, None)
    }

    /// The row of the vertex at an `index`, if it has one. That takes a small fraction of the time of decoding all.
    pub fn decode_row(bytes: &[u8], index: usize) -> Result<Option<Vec<ResultColumn>>, Malformed> {
        let (rows, columns) = Self::decode_some(bytes, Some(index))?.into_columns();
        Ok(rows.get(0).then_some(columns))
    }

    /// The part as if its shard had `only` the vertex at one index, if that is given.
    fn decode_some(bytes: &[u8], only: Option<usize>) -> Result<Self, Malformed> {
        let mut reader = Reader::of_blob(bytes, OUTPUT)?;
        let all = reader.count(MAX_SHARD_VERTICES as usize)?;
        ensure(only.is_none_or(|index| index < all), "a part does not match its shard")?;
        let wanted = only.map_or(Stretch::whole(all), |index| Stretch { all, start: index, end: index + 1 });
        let (rows, wanted) = read_set(&mut reader, wanted)?;
        let has_a_number = reader.version > 1 || reader.rest.first() == Some(&0);
        let columns = if has_a_number { reader.count(MAX_COLUMNS)? } else { 1 };
        let columns =
            (0..columns).map(|_| PartColumn::read(&mut reader, wanted)).collect::<Result<_, _>>()?;
        reader.finish().map(|()| Self { rows, columns })
    }
}

impl From<Values> for PartColumn {
    fn from(values: Values) -> Self {
        Self { present: None, values }
    }
}

impl PartColumn {
    /// The column of some `numbers`, unless one of them is an overflow.
    pub fn of_cells(numbers: Numbers, cells: &[Cell]) -> Option<Self> {
        let units = || cells.iter().filter_map(|&cell| Units(cell).get());
        let floats = || cells.iter().filter_map(|cell| Number(cell[0]).get());
        let values = match numbers {
            Numbers::Floats => Values::Doubles(floats().collect()),
            Numbers::Singles => Values::Singles(floats().map(|it| it as f32).collect()),
            Numbers::Amounts { .. } => Values::Amounts(numbers.precision()?, units().collect()),
            Numbers::Booleans => Values::Booleans(units().map(|it| it != 0).collect()),
            Numbers::Integers | Numbers::Nulls => Values::Integers(units().map(|it| it as i64).collect()),
            Numbers::Decimals(precision) => Values::Decimals(precision, units().collect()),
            Numbers::Dates => Values::Dates(units().map(|it| it as i32).collect()),
            Numbers::Timestamps => Values::Timestamps(units().map(|it| it as i64).collect()),
        };
        let [null, overflow] = numbers.null_and_overflow();
        (!cells.contains(&overflow))
            .then(|| Self { present: Some(Bitmap::matching(cells, |cell| cell != null)), values })
    }

    pub(super) fn widen(self) -> ResultColumn {
        let holds_keys = matches!(self.values, Values::Keys(_));
        let (precision, origin) = match self.values {
            Values::Decimals(precision, _) => (Some(precision), None),
            Values::Amounts(precision, _) => (Some(precision), Some(Origin::Text)),
            Values::Singles(_) => (None, Some(Origin::Float32)),
            _ => (None, None),
        };
        let mut column = match self.values {
            Values::Booleans(truths) => Column::Bool(truths.as_arrow().clone().into()),
            Values::Decimals([_, scale], units) | Values::Amounts([_, scale], units) => {
                Column::Text(units.into_iter().map(|it| Some(decimal::of_units(it, scale.into()))).collect())
            }
            Values::Counts(counts) => Column::ints(counts.into_iter().map(i64::from).collect()),
            Values::Reals(reals) | Values::Singles(reals) => {
                Column::floats(reals.into_iter().map(f64::from).collect())
            }
            Values::Doubles(doubles) => Column::floats(doubles),
            Values::Dates(days) => Column::Date(days.into()),
            Values::Timestamps(times) => Column::Timestamp(times.into()),
            Values::Keys(numbers) | Values::Integers(numbers) => Column::ints(numbers),
        };
        if let Some(present) = self.present {
            let mut positions = 0..;
            column = column.take((0..present.len()).map(|row| present.get(row).then(|| positions.next())?));
        }
        ResultColumn { column, holds_keys, precision, origin }
    }

    pub(super) fn put(&self, out: &mut Vec<u8>, rows: usize) {
        let (tag, len) = match &self.values {
            Values::Counts(counts) => (COUNTS, counts.len()),
            Values::Keys(keys) => (KEYS, keys.len()),
            Values::Reals(reals) => (REALS, reals.len()),
            Values::Integers(integers) => (INTEGERS, integers.len()),
            Values::Doubles(doubles) => (DOUBLES, doubles.len()),
            Values::Dates(days) => (DATES, days.len()),
            Values::Timestamps(times) => (TIMESTAMPS, times.len()),
            Values::Booleans(truths) => (BOOLEANS, truths.len()),
            Values::Decimals(_, units) => (DECIMALS, units.len()),
            Values::Singles(singles) => (SINGLES, singles.len()),
            Values::Amounts(_, units) => (AMOUNTS, units.len()),
        };
        if let Some(present) = &self.present {
            out.push(tag | NULLABLE);
            let size = put_set(out, present);
            assert_eq!((present.len(), size), (rows, len), "a column has a value or a NULL for each row");
        } else {
            out.push(tag);
            assert_eq!(len, rows, "a column has a value for each row");
        }
        match &self.values {
            Values::Counts(counts) => packed::put(out, counts),
            Values::Keys(keys) => put_around_mode(out, keys, keys::put),
            Values::Reals(reals) | Values::Singles(reals) => {
                put_around_mode(out, bytemuck::cast_slice(reals), packed::put)
            }
            Values::Integers(integers) => put_halves(out, integers),
            Values::Doubles(doubles) => put_around_mode(out, bytemuck::cast_slice(doubles), put_halves),
            Values::Dates(days) => packed::put(out, bytemuck::cast_slice(days)),
            Values::Timestamps(times) => put_halves(out, times),
            Values::Booleans(truths) => _ = put_set(out, truths),
            Values::Decimals(precision, units) | Values::Amounts(precision, units) => {
                out.extend(precision);
                // The sign goes last, so that a small negative number has no high bits either.
                for shift in [0, 64] {
                    put_halves(
                        out,
                        &Vec::from_iter(units.iter().map(|it| ((it << 1 ^ it >> 127) >> shift) as i64)),
                    );
                }
            }
        }
    }

    pub(super) fn read(reader: &mut Reader, rows: Stretch) -> Result<Self, Malformed> {
        let tag = reader.byte()?;
        let (present, wanted) = (tag & NULLABLE != 0).then(|| read_set(reader, rows)).transpose()?.unzip();
        let wanted = wanted.unwrap_or(rows);
        let values = match tag & !NULLABLE {
            COUNTS => Values::Counts(packed::read_some(reader, wanted)?),
            KEYS => Values::Keys(read_around_mode(reader, wanted, read_keys)?),
            REALS => Values::Reals(bytemuck::cast_vec(read_around_mode(reader, wanted, packed::read_some)?)),
            INTEGERS => Values::Integers(read_halves(reader, wanted)?),
            DOUBLES => Values::Doubles(bytemuck::cast_vec(read_around_mode(reader, wanted, read_halves)?)),
            DATES => Values::Dates(bytemuck::cast_vec(packed::read_some(reader, wanted)?)),
            TIMESTAMPS => Values::Timestamps(read_halves(reader, wanted)?),
            BOOLEANS => Values::Booleans(read_set(reader, wanted)?.0),
            DECIMALS => read_decimals(reader, wanted, Values::Decimals)?,
            SINGLES => {
                Values::Singles(bytemuck::cast_vec(read_around_mode(reader, wanted, packed::read_some)?))
            }
            AMOUNTS => read_decimals(reader, wanted, Values::Amounts)?,
            _ => return Err(Malformed::Invalid("a part's values are of no known kind")),
        };
        Ok(Self { present, values })
    }
}

fn read_keys(reader: &mut Reader, wanted: Stretch) -> Result<Vec<i64>, Malformed> {
    let mut keys = keys::read(reader)?;
    ensure(keys.len() == wanted.all, "a part's values are not as many as its rows")?;
    keys.truncate(wanted.end);
    keys.drain(..wanted.start);
    Ok(keys)
}

fn read_decimals(
    reader: &mut Reader,
    wanted: Stretch,
    values: fn(Precision, Vec<i128>) -> Values,
) -> Result<Values, Malformed> {
    let [digits, scale] = [reader.byte()?, reader.byte()?];
    ensure((scale.max(1)..=decimal::MOST_DIGITS as u8).contains(&digits), "a decimal has no such precision")?;
    let words = read_halves(reader, wanted)?.into_iter().zip(read_halves(reader, wanted)?);
    let signs_last = words.map(|(low, high)| u128::from(high as u64) << 64 | u128::from(low as u64));
    Ok(values([digits, scale], signs_last.map(|it| (it >> 1) as i128 ^ -((it & 1) as i128)).collect()))
}

/// The high halves of counts are mostly zero, as are the low halves of whole floats, and then pack into almost nothing.
fn put_halves(out: &mut Vec<u8>, words: &[i64]) {
    for shift in [0, 32] {
        packed::put(out, &Vec::from_iter(words.iter().map(|word| (word >> shift) as u32)));
    }
}

fn read_halves(reader: &mut Reader, wanted: Stretch) -> Result<Vec<i64>, Malformed> {
    let halves = packed::read_some(reader, wanted)?.into_iter().zip(packed::read_some(reader, wanted)?);
    Ok(halves.map(|(low, high)| i64::from(high) << 32 | i64::from(low)).collect())
}

/// Whether a set is stored as the gaps between its members, of about a byte each, rather than as bits.
fn is_sparse(members: usize, len: usize) -> bool {
    members < len / 10
}

/// Appends a set, but not its range, and returns its size.
fn put_set(out: &mut Vec<u8>, set: &Bitmap) -> usize {
    let size = set.count();
    let len = set.len();
    varint::put(out, size as u64);
    if is_sparse(size, len) {
        let mut next = 0;
        for member in set.iter() {
            varint::put(out, (member - next) as u64);
            next = member + 1;
        }
    } else if size < len {
        put_words(out, set.words());
    }
    size
}

/// Hubs come first, so a k-core or the reach of a search is full words, then mixed ones, then empty ones.
fn put_words(out: &mut Vec<u8>, words: &[u64]) {
    let full = words.iter().take_while(|&&word| word == !0).count();
    let end = words.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
    varint::put(out, full as u64);
    varint::put(out, (end - full) as u64);
    out.extend(words[full..end].iter().flat_map(|word| word.to_le_bytes()));
}

/// The `wanted` part of a set, and where its members are among all.
fn read_set(reader: &mut Reader, wanted: Stretch) -> Result<(Bitmap, Stretch), Malformed> {
    let len = wanted.all;
    let size = reader.count(len)?;
    let mut words = vec![0; len.div_ceil(64)];
    if is_sparse(size, len) {
        let mut next = 0;
        for _ in 0..size {
            let member = next + reader.count(len)?;
            ensure(member < len, "a row is out of range")?;
            words[member / 64] |= 1 << (member % 64);
            next = member + 1;
        }
    } else if size < len {
        let full = reader.count(words.len())?;
        let mixed = reader.count(words.len() - full)?;
        words[..full].fill(!0);
        for (word, bytes) in words[full..].iter_mut().zip(reader.take(mixed * 8)?.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
    } else {
        words.fill(!0);
    }
    let set = Bitmap::from_words(words, len);
    ensure(set.count() == size, "a part's rows are not as many as it says")?;
    Ok(wanted.of_set(&set))
}

/// Appends the commonest value once (the giant component's name, a score of zero), then the rows that
/// differ from it and their values.
fn put_around_mode<T: Copy + Ord>(out: &mut Vec<u8>, values: &[T], put: fn(&mut Vec<u8>, &[T])) {
    let mut sample: Vec<T> = values.iter().copied().step_by(values.len() / 64 + 1).collect();
    sample.sort_unstable();
    let Some(&[mode, ..]) = sample.chunk_by(|a, b| a == b).max_by_key(|run| run.len()) else { return };
    let differs = Bitmap::matching(values, |value| value != mode);
    let mut rest = Vec::with_capacity(put_set(out, &differs));
    for (&word, values) in differs.words().iter().zip(values.chunks(64)) {
        if word == u64::MAX {
            rest.extend_from_slice(values);
            continue;
        }
        let mut left = word;
        rest.extend((0..word.count_ones()).map(|_| {
            let value = values[left.trailing_zeros() as usize];
            left &= left - 1;
            value
        }));
    }
    put(out, &[mode]);
    put(out, &rest);
}

fn read_around_mode<T: Copy>(
    reader: &mut Reader,
    rows: Stretch,
    read: fn(&mut Reader, Stretch) -> Result<Vec<T>, Malformed>,
) -> Result<Vec<T>, Malformed> {
    if rows.all == 0 {
        return Ok(Vec::new());
    }
    let (differs, wanted) = read_set(reader, rows)?;
    let mode = read(reader, Stretch::whole(1))?;
    let rest = read(reader, wanted)?;
    let mut values = vec![mode[0]; differs.len()];
    differs.iter().zip(rest).for_each(|(row, value)| values[row] = value);
    Ok(values)
}

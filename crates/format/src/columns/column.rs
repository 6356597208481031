//! A column in memory.

use crate::columns::{Bitmap, Kind, Strings};

/// How a column's values are held. A NULL row holds some harmless value.
#[derive(Clone, Debug, PartialEq)]
pub enum Data {
    /// Integers, dates, timestamps, and booleans as 0 and 1.
    Ints(Vec<i64>),
    /// Floats.
    Floats(Vec<f64>),
    /// Text and bytes.
    Strings(Strings),
}

impl Data {
    fn empty(kind: Kind) -> Self {
        match kind {
            Kind::Bool | Kind::Int | Kind::Date | Kind::Timestamp => Self::Ints(Vec::new()),
            Kind::Float => Self::Floats(Vec::new()),
            Kind::Text | Kind::Bytes => Self::Strings(Strings::default()),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Ints(values) => values.len(),
            Self::Floats(values) => values.len(),
            Self::Strings(values) => values.len(),
        }
    }
}

/// One row of a column, as it is held; the column's [`Kind`] says what it means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// No value.
    Null,
    /// An integer, a date, a timestamp, or a boolean as 0 or 1.
    Int(i64),
    /// A float.
    Float(f64),
    /// Text or bytes.
    String(&'a [u8]),
}

/// Values of one kind, any of which may be NULL.
#[derive(Clone, Debug)]
pub struct Column {
    kind: Kind,
    data: Data,
    /// The rows that are not NULL; absent if that is all of them.
    valid: Option<Bitmap>,
}

impl Column {
    /// A column with no rows.
    pub fn new(kind: Kind) -> Self {
        Self { kind, data: Data::empty(kind), valid: None }
    }

    /// A column of `data`, NULL outside `valid`. Panics unless `data` suits `kind` and the lengths agree.
    pub fn from_parts(kind: Kind, data: Data, valid: Option<Bitmap>) -> Self {
        assert_eq!(std::mem::discriminant(&data), std::mem::discriminant(&Data::empty(kind)));
        assert!(valid.as_ref().is_none_or(|valid| valid.len == data.len()));
        Self { kind, data, valid: valid.filter(|valid| valid.count() < valid.len) }
    }

    /// A column of integers.
    pub fn ints(values: Vec<i64>) -> Self {
        Self::from_parts(Kind::Int, Data::Ints(values), None)
    }

    /// A column of floats.
    pub fn floats(values: Vec<f64>) -> Self {
        Self::from_parts(Kind::Float, Data::Floats(values), None)
    }

    /// A column of text.
    pub fn texts(values: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut strings = Strings::default();
        values.into_iter().for_each(|text| strings.push(text.as_ref().as_bytes()));
        Self::from_parts(Kind::Text, Data::Strings(strings), None)
    }

    /// A column of the given `values`, which must suit `kind`.
    pub fn from_values<'a>(kind: Kind, values: impl IntoIterator<Item = Value<'a>>) -> Self {
        let mut column = Self::new(kind);
        values.into_iter().for_each(|value| column.push(value));
        column
    }

    /// What the values mean.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The values, with placeholders in NULL rows.
    pub fn data(&self) -> &Data {
        &self.data
    }

    /// The values without a copy.
    pub fn into_data(self) -> Data {
        self.data
    }

    /// The rows that are not NULL, unless that is all of them.
    pub fn valid(&self) -> Option<&Bitmap> {
        self.valid.as_ref()
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.data.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how many bytes of memory the rows take.
    pub fn memory(&self) -> usize {
        let strings = if let Data::Strings(strings) = &self.data { strings.bytes().len() } else { 0 };
        8 * self.len() + strings
    }

    /// The value in `row`.
    #[inline]
    pub fn get(&self, row: usize) -> Value<'_> {
        match &self.data {
            _ if !self.is_valid(row) => Value::Null,
            Data::Ints(values) => Value::Int(values[row]),
            Data::Floats(values) => Value::Float(values[row]),
            Data::Strings(values) => Value::String(values.get(row)),
        }
    }

    /// Every row's value.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Value<'_>> {
        (0..self.len()).map(|row| self.get(row))
    }

    /// Adds a row. Panics if `value` does not suit the column's kind.
    #[inline]
    pub fn push(&mut self, value: Value<'_>) {
        let is_valid = !matches!(value, Value::Null);
        if !is_valid || self.valid.is_some() {
            self.valid_mut().push(is_valid);
        }
        match (&mut self.data, value) {
            (Data::Ints(values), Value::Int(value)) => values.push(value),
            (Data::Floats(values), Value::Float(value)) => values.push(value),
            (Data::Strings(values), Value::String(value)) => values.push(value),
            // Repeating the last value keeps the range, and so the encoding, narrow.
            (Data::Ints(values), Value::Null) => values.push(values.last().copied().unwrap_or(0)),
            (Data::Floats(values), Value::Null) => values.push(0.0),
            (Data::Strings(values), Value::Null) => values.push(&[]),
            _ => panic!("{value:?} does not belong in a {} column", self.kind),
        }
    }

    /// Adds all the rows of `other`, a column of the same kind.
    pub fn append(&mut self, other: &Self) {
        assert_eq!(self.kind, other.kind);
        if self.valid.is_some() || other.valid.is_some() {
            self.valid_mut().extend((0..other.len()).map(|row| other.is_valid(row)));
        }
        match (&mut self.data, &other.data) {
            (Data::Ints(mine), Data::Ints(theirs)) => mine.extend_from_slice(theirs),
            (Data::Floats(mine), Data::Floats(theirs)) => mine.extend_from_slice(theirs),
            (Data::Strings(mine), Data::Strings(theirs)) => mine.append(theirs),
            _ => unreachable!("columns of one kind are held alike"),
        }
    }

    /// The given `rows` in the given order; `None` gives a NULL.
    pub fn take(&self, rows: impl IntoIterator<Item = Option<u32>>) -> Self {
        let rows = rows.into_iter();
        let count = rows.size_hint().0;
        let mut taken = Self::new(self.kind);
        taken.data = match &self.data {
            Data::Ints(_) => Data::Ints(Vec::with_capacity(count)),
            Data::Floats(_) => Data::Floats(Vec::with_capacity(count)),
            Data::Strings(all) => {
                Data::Strings(Strings::with_capacity(count, count * (all.bytes().len() / all.len().max(1))))
            }
        };
        rows.for_each(|row| taken.push(row.map_or(Value::Null, |row| self.get(row as usize))));
        taken
    }

    /// The rows that are set in `keep`.
    pub fn filter(&self, keep: &Bitmap) -> Self {
        Self::from_values(self.kind, keep.iter().map(|row| self.get(row)))
    }

    #[inline]
    fn is_valid(&self, row: usize) -> bool {
        self.valid.as_ref().is_none_or(|valid| valid.get(row))
    }

    fn valid_mut(&mut self) -> &mut Bitmap {
        self.valid.get_or_insert_with(|| Bitmap::ones(self.data.len()))
    }
}

impl PartialEq for Column {
    /// Placeholders in NULL rows do not count.
    fn eq(&self, other: &Self) -> bool {
        self.kind == other.kind && self.iter().eq(other.iter())
    }
}

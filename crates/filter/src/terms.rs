//! How the terms of a [`Quantity`](crate::Quantity) lie in a vertex's record: after a word of flags, in one or two words each.
//!
//! A decimal takes two, to stay exact. Text is [`packed`] in one, and the second has what it means, if it is a UUID or a date.

use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::Value;
use phantom_format::jobs::End;
use phantom_format::uuids;

use crate::computed::{Computed, Type, if_any};
use crate::expression::Expression;
use crate::fixed::Fixed;
use crate::operand::Operand;
use crate::{cells, text_dates};

/// A term has two bits in its record's word of flags.
const NULL: u64 = 1;
const OVERFLOWED: u64 = 2;

/// How many words a term of this type takes.
pub fn width(of_type: Type) -> usize {
    1 + usize::from(of_type == Type::Decimal || of_type.is_string())
}

/// Puts one `row` of the term at a `position` in its `words`, and in its record's `flags`.
#[inline]
pub fn pack(computed: &Computed, row: usize, position: usize, flags: &mut u64, words: &mut [u64]) {
    let mut has_overflowed = computed.overflowed.as_ref().is_some_and(|rows| rows.value(row));
    match computed.column.get(row) {
        Value::Null => *flags |= NULL << (2 * position),
        _ if computed.of_type == Type::Decimal => match computed.fixed(row).and_then(Fixed::packed) {
            Some(packed) => words.copy_from_slice(&packed),
            None => has_overflowed = true,
        },
        value @ Value::String(text) => {
            let meaning = uuids::usual_spelling(text).map(Vec::from).or_else(|| text_dates::meaning(text));
            words[0] = packed::<1>(value)[0];
            words[1] = packed::<1>(meaning.as_deref().map_or(Value::Null, Value::String))[0];
        }
        value => words[0] = packed::<1>(value)[0],
    }
    *flags |= (OVERFLOWED * u64::from(has_overflowed)) << (2 * position);
}

/// A value in `N` words, which are equal only for equal values of one kind. Two words are never [`Measured::NO_KEY`] unless
/// it is NULL. Text that is too long for them is hashed.
#[inline]
pub fn packed<const N: usize>(value: Value) -> [u64; N] {
    let mut words = [1; N];
    match value {
        Value::Null => words = [0; N],
        Value::Int(number) => words[0] = number as u64,
        Value::Float(number) => words[0] = number.to_bits(),
        Value::String(text) if text.len() < 8 * N => {
            let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
            words = std::array::from_fn(|at| text.chunks(8).nth(at).map_or(0, word));
            words[N - 1] |= (1 + text.len() as u64) << 56;
        }
        Value::String(text) => {
            let hash = blake3::hash(text);
            words = std::array::from_fn(|at| u64::from_le_bytes(hash.as_bytes().as_chunks().0[at]));
            words[N - 1] |= 1 << 63;
        }
    }
    words
}

/// The number of the term of text that an expression stands for, if it does.
pub fn text_named(expression: &Expression, terms: &[Term]) -> Option<usize> {
    let Expression::Operand(Operand::Column(name)) = expression else { return None };
    terms.iter().position(|term| term.name == *name && term.of_type.is_string())
}

/// One term's place in the records.
#[derive(Clone)]
pub struct Term {
    pub name: String,
    pub end: End,
    pub position: usize,
    /// That of its first word.
    pub offset: usize,
    pub of_type: Type,
}

impl Term {
    pub fn packed_type(&self) -> Type {
        if self.of_type.is_string() { Type::Int } else { self.of_type }
    }

    /// Those of some `edges` on which its text and an `other` term's spell one thing in two ways.
    pub fn respelled(&self, other: &Self, records: [&[u64]; 2], edges: usize) -> Option<BooleanBuffer> {
        let [own, other] = [self, other].map(|term| {
            let records = records[term.end as usize];
            records.chunks_exact(records.len() / edges).map(|record| &record[term.offset..][..2])
        });
        if_any(own.zip(other).map(|(a, b)| a[0] != b[0] && a[1] == b[1] && a[1] != 0).collect())
    }

    /// Its values in so many records.
    pub fn unpack(&self, records: &[u64], rows: usize) -> Computed {
        let width = records.len() / rows;
        let records = || records.chunks_exact(width);
        let all_flags = records().fold(0, |all, record| all | record[0]) >> (2 * self.position);
        let records_with = |flag: u64| {
            let has_flag = |record: &[u64]| record[0] >> (2 * self.position) & flag != 0;
            (all_flags & flag != 0).then(|| records().map(has_flag).collect()).and_then(if_any)
        };
        let nulls = records_with(NULL).map(|rows| NullBuffer::new(!&rows));
        if self.of_type == Type::Decimal {
            let values =
                Vec::from_iter(records().map(|it| Fixed::unpacked([it[self.offset], it[self.offset + 1]])));
            let decimals = Computed::decimals(nulls, rows, |row| Some(values[row]));
            return Computed { overflowed: records_with(OVERFLOWED), ..decimals };
        }
        let words = records().map(|record| record[self.offset]);
        let column = cells::column_of_words(self.packed_type().kind(), words, nulls);
        Computed { overflowed: records_with(OVERFLOWED), ..Computed::new(self.packed_type(), column) }
    }
}

//! Evaluation, a column at a time.
//!
//! A column against literals is nearly every real filter, and runs as a branch-free loop over the column's
//! own type. Anything else goes row by row through [`Scalar`].

use std::cmp::Ordering;

use phantom_format::columns::{Bitmap, Column, Data, Strings};

use crate::filter::compare::Scalar;
use crate::filter::tree::{Accept, Condition, Literal, Operand};

/// Up to this many literals, a vectorised pass for each beats a binary search for each row.
const SHORT_LIST: usize = 16;

/// Where a condition is true and where it is false. It is unknown in the other rows.
pub struct Truth {
    pub yes: Bitmap,
    no: Bitmap,
}

impl Truth {
    /// True in the `known` rows that are `hits`, and false in the other `known` rows.
    fn new(hits: Bitmap, known: Option<&Bitmap>) -> Self {
        let mut truth = Self { no: !hits.clone(), yes: hits };
        if let Some(known) = known {
            truth.yes &= known;
            truth.no &= known;
        }
        truth
    }

    fn not(self) -> Self {
        Self { yes: self.no, no: self.yes }
    }

    fn or(mut self, other: Self) -> Self {
        self.yes |= &other.yes;
        self.no &= &other.no;
        self
    }
}

pub struct Table<'t, 'c> {
    pub rows: usize,
    pub column: &'t dyn Fn(&str) -> &'c Column,
}

impl Table<'_, '_> {
    pub fn evaluate(&self, condition: &Condition) -> Truth {
        match condition {
            Condition::Any(parts) => self.any(parts.iter().map(|part| self.evaluate(part))),
            Condition::All(parts) => self.any(parts.iter().map(|part| self.evaluate(part).not())).not(),
            Condition::Not(inner) => self.evaluate(inner).not(),
            Condition::Is(inner, wanted) => {
                let Truth { mut yes, no } = self.evaluate(inner);
                let hits = match wanted {
                    Some(true) => yes,
                    Some(false) => no,
                    None => {
                        yes |= &no;
                        !yes
                    }
                };
                Truth::new(hits, None)
            }
            Condition::IsNull(Operand::Column(name)) => match (self.column)(name).valid() {
                Some(valid) => Truth::new(!valid.clone(), None),
                None => self.constant(Some(false)),
            },
            Condition::IsNull(Operand::Literal(literal)) => self.constant(Some(*literal == Literal::Null)),
            Condition::Compare(left, accept, right) => self.compare(left, *accept, right),
            Condition::In(Operand::Column(name), list) => self.is_in((self.column)(name), list),
            Condition::In(left, list) => self.any(
                list.iter().map(|item| self.compare(left, Accept::EQUAL, &Operand::Literal(item.clone()))),
            ),
        }
    }

    fn constant(&self, truth: Option<bool>) -> Truth {
        let fill = |set| if set { Bitmap::ones(self.rows) } else { Bitmap::zeros(self.rows) };
        Truth { yes: fill(truth == Some(true)), no: fill(truth == Some(false)) }
    }

    fn any(&self, parts: impl Iterator<Item = Truth>) -> Truth {
        parts.reduce(Truth::or).unwrap_or_else(|| self.constant(Some(false)))
    }

    fn compare(&self, left: &Operand, accept: Accept, right: &Operand) -> Truth {
        let outcome = |a: Option<Scalar>, b: Option<Scalar>| Some(accept.accepts(a?.order(b?)));
        match (left, right) {
            (Operand::Literal(a), Operand::Literal(b)) => {
                self.constant(outcome(Scalar::of_literal(a, b.kind()), Scalar::of_literal(b, a.kind())))
            }
            (Operand::Literal(_), Operand::Column(_)) => self.compare(right, accept.mirrored(), left),
            (Operand::Column(name), Operand::Literal(literal)) => {
                let column = (self.column)(name);
                match Scalar::of_literal(literal, Some(column.kind())) {
                    Some(scalar) => Truth::new(scan(column, accept, scalar), column.valid()),
                    None => self.constant(None),
                }
            }
            (Operand::Column(a), Operand::Column(b)) => {
                let (a, b) = ((self.column)(a), (self.column)(b));
                let rows = (0..self.rows).map(|row| outcome(Scalar::of_row(a, row), Scalar::of_row(b, row)));
                let (yes, no) = rows.map(|truth| (truth == Some(true), truth == Some(false))).unzip();
                Truth { yes, no }
            }
        }
    }

    fn is_in(&self, column: &Column, list: &[Literal]) -> Truth {
        let kind = Some(column.kind());
        let items: Vec<_> = list.iter().filter_map(|item| Scalar::of_literal(item, kind)).collect();
        let has_null = items.len() < list.len();
        let found = Truth::new(find(column, items), column.valid());
        if has_null { found.or(self.constant(None)) } else { found }
    }
}

/// The rows whose value, NULL or not, compares with `scalar` in an accepted way.
fn scan(column: &Column, accept: Accept, scalar: Scalar) -> Bitmap {
    match column.data() {
        Data::Ints(values) => scan_numbers(values, accept, scalar.nearest_int(column.kind())),
        Data::Floats(values) => scan_numbers(values, accept, scalar.nearest_float()),
        Data::Strings(_) if accept == Accept::EQUAL => find(column, vec![scalar]),
        Data::Strings(_) if accept == Accept::EQUAL.opposite() => !find(column, vec![scalar]),
        Data::Strings(values) => {
            values.iter().map(|value| accept.accepts(Scalar::String(value).order(scalar))).collect()
        }
    }
}

fn scan_numbers<T: Copy + PartialOrd>(values: &[T], accept: Accept, (pivot, tie): (T, Ordering)) -> Bitmap {
    let at_pivot = accept.accepts(tie);
    // NaN fails every test below, so it falls on the side of the greater values.
    let differs_from_greater = match (accept.less != accept.greater, at_pivot != accept.greater) {
        (true, true) => Bitmap::matching(values, |value| value <= pivot),
        (true, false) => Bitmap::matching(values, |value| value < pivot),
        (false, true) => Bitmap::matching(values, |value| value == pivot),
        (false, false) => Bitmap::zeros(values.len()),
    };
    if accept.greater { !differs_from_greater } else { differs_from_greater }
}

/// The rows whose value is one of `items`.
fn find(column: &Column, mut items: Vec<Scalar>) -> Bitmap {
    let mut hits = Bitmap::zeros(column.len());
    match column.data() {
        Data::Ints(_) | Data::Floats(_) if items.len() <= SHORT_LIST => {
            items.iter().for_each(|&item| hits |= &scan(column, Accept::EQUAL, item));
        }
        Data::Strings(values) if items.len() <= SHORT_LIST => {
            let codes = codes_of(values);
            for item in items {
                if let Scalar::String(text) = item {
                    hits |= &find_string(values, &codes, text);
                }
            }
        }
        _ => {
            items.sort_by(|a, b| a.order(*b));
            let listed = |value: Scalar| items.binary_search_by(|item| item.order(value)).is_ok();
            hits = (0..column.len()).map(|row| Scalar::of_row(column, row).is_some_and(listed)).collect();
        }
    }
    hits
}

fn find_string(values: &Strings, codes: &[u64], text: &[u8]) -> Bitmap {
    let wanted = codes_of(&Strings::from_iter([text]))[0];
    let mut hits = Bitmap::matching(codes, |code| code == wanted);
    if text.len() > 7 {
        hits.clone().iter().filter(|&row| values.get(row) != text).for_each(|row| hits.clear(row));
    }
    hits
}

/// Each string's first seven bytes and its length, in one word. That settles most comparisons, and words
/// compare several times faster than slices.
fn codes_of(strings: &Strings) -> Vec<u64> {
    let code = |ends: &[usize]| {
        let (rest, length) = (&strings.bytes()[ends[0]..], ends[1] - ends[0]);
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word & ((1 << (8 * length.min(7))) - 1) | (length.min(255) as u64) << 56
    };
    strings.offsets().windows(2).map(code).collect()
}

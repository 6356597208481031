//! From sampled fields to a column's kind.

use phantom_format::columns::{Kind, time};

use super::amounts::Amounts;
use super::cell::excerpt;
use super::floats::Floats;
use super::notation::Notation;
use super::nulls::spells_null;
use super::value::{
    is_formatted_number, is_plain_integer, is_whole, is_zero_padded, parse, parse_int, whole_float,
};
use crate::IdKind;

/// What the sampled fields of a column looked like.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    kind: Option<Kind>,
    /// How many were numbers.
    pub numbers: u64,
    /// How many were neither numbers nor NULL.
    pub others: u64,
    /// Whether one of those was not even a [formatted number](is_formatted_number).
    pub has_word: bool,
    /// The first that was not a number.
    pub stray: Option<String>,
    /// How many were dates or times.
    times: u64,
    /// The first time of day without a zone, and the first with one.
    pub clocks: [Option<Box<str>>; 2],
    /// The first that was neither a number nor one of those.
    not_time: Option<Box<str>>,
    /// The first word that would be NULL outside a column of text.
    pub spelled_null: Option<String>,
    /// Whether one was a number that would not survive as one, such as `007`.
    pub has_code: bool,
    /// Whether one was a whole number in digits alone.
    pub has_integer: bool,
    /// Whether one was a number that is not whole.
    pub has_fraction: bool,
    pub floats: Floats,
    pub amounts: Amounts,
    /// Whether one was a whole number with a plus sign, as a telephone number is.
    has_plus: bool,
    /// Whether one was a whole number that is not [written as it is printed](is_plain_integer).
    has_odd_integer: bool,
}

impl Sample {
    /// Adds a field that is not known to be NULL.
    pub fn add(&mut self, field: &[u8], notation: Notation) {
        let plain = notation.plain(field);
        let text = plain.as_deref().unwrap_or(field);
        if spells_null(text) {
            self.spelled_null.get_or_insert_with(|| excerpt(text));
            return;
        }
        let mut kind = plain.as_deref().map_or(Kind::Text, narrowest_kind);
        if matches!(kind, Kind::Int | Kind::Float) {
            let is_integer = kind == Kind::Int || is_whole(text);
            self.numbers += 1;
            self.amounts.add(text);
            self.has_integer |= is_integer;
            self.has_fraction = self.has_fraction || (!is_integer && whole_float(text).is_none());
            self.has_plus |= is_integer && text[0] == b'+';
            self.has_odd_integer |= is_integer && !is_plain_integer(text);
            if !is_integer {
                self.floats.add_number(text);
            }
            // A whole number too long for an int64 is a code too, and a float would lose its last digits.
            if is_zero_padded(text) || (is_integer && kind == Kind::Float) {
                self.has_code = true;
                kind = Kind::Text;
            }
        } else {
            self.others += 1;
            self.has_word = self.has_word || !is_formatted_number(text);
            self.floats.add_word(text);
            self.stray.get_or_insert_with(|| excerpt(text));
            if matches!(kind, Kind::Date | Kind::Timestamp) {
                self.times += 1;
                if let Some(has_zone) = str::from_utf8(text).ok().and_then(time::has_zone) {
                    self.clocks[usize::from(has_zone)].get_or_insert_with(|| excerpt(text).into());
                }
            } else {
                self.not_time.get_or_insert_with(|| excerpt(text).into());
            }
        }
        self.widen(Some(kind));
    }

    /// The narrowest kind that holds the fields as they were written, unless all were NULL. Among fractions, a plus is
    /// only a sign.
    pub fn kind(&self) -> Option<Kind> {
        self.kind.map(|kind| if kind == Kind::Int && self.has_plus { Kind::Text } else { kind })
    }

    pub fn is_mostly_numbers(&self) -> bool {
        self.numbers > 0 && self.numbers >= self.others
    }

    /// If most fields are numbers or times, which of the two, and the first field that is not.
    pub fn odd_field(&self) -> Option<(&'static str, &str)> {
        if self.is_mostly_numbers() && !self.has_code {
            Some(("numbers", self.stray.as_deref()?))
        } else if self.times > 0 && 2 * self.times >= self.numbers + self.others {
            Some(("times", self.not_time.as_deref()?))
        } else {
            None
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.widen(other.kind);
        self.numbers += other.numbers;
        self.others += other.others;
        self.times += other.times;
        self.not_time = self.not_time.take().or_else(|| other.not_time.clone());
        self.clocks = [0, 1].map(|at| self.clocks[at].take().or_else(|| other.clocks[at].clone()));
        self.stray = self.stray.take().or_else(|| other.stray.clone());
        self.spelled_null = self.spelled_null.take().or_else(|| other.spelled_null.clone());
        self.floats.merge(&other.floats);
        self.amounts.merge(&other.amounts);
        self.has_word |= other.has_word;
        self.has_code |= other.has_code;
        self.has_integer |= other.has_integer;
        self.has_fraction |= other.has_fraction;
        self.has_plus |= other.has_plus;
        self.has_odd_integer |= other.has_odd_integer;
    }

    fn widen(&mut self, kind: Option<Kind>) {
        self.kind = match (self.kind, kind) {
            (Some(mine), Some(theirs)) => wider(mine, theirs).or(Some(Kind::Text)),
            (mine, theirs) => mine.or(theirs),
        };
    }

    /// Ids go by majority: one bad line among integers must be reported, not turn every id into a string.
    pub fn id_kind(&self) -> IdKind {
        if self.others > self.numbers || self.has_odd_integer { IdKind::Text } else { IdKind::Int }
    }

    /// The kind of ids that the column could hold, as one of times or of fractions cannot.
    pub fn could_hold(&self) -> Option<IdKind> {
        match self.kind()? {
            Kind::Text => Some(IdKind::Text),
            Kind::Int | Kind::Float if !self.has_fraction => Some(IdKind::Int),
            _ => None,
        }
    }
}

/// Only ISO 8601 is taken for a time unasked, since `2022.1.1` may be a version. Nor is `f` taken for false.
fn narrowest_kind(text: &[u8]) -> Kind {
    if parse_int(text).is_some() {
        return Kind::Int;
    }
    let string = str::from_utf8(text).unwrap_or_default();
    match string {
        _ if parse(text, Kind::Float).is_some() => Kind::Float,
        _ if string.eq_ignore_ascii_case("true") || string.eq_ignore_ascii_case("false") => Kind::Bool,
        _ if time::parse_date(string).is_some() => Kind::Date,
        _ if time::parse_timestamp(string).is_some() && !time::is_finer_than_micros(string) => {
            Kind::Timestamp
        }
        _ => Kind::Text,
    }
}

/// The kind that holds the values of both `a` and `b`, if either does.
pub fn wider(a: Kind, b: Kind) -> Option<Kind> {
    let holds = |wide, narrow| {
        wide == narrow
            || matches!(
                (wide, narrow),
                (Kind::Float, Kind::Int) | (Kind::Timestamp, Kind::Date) | (Kind::Bytes, Kind::Text)
            )
    };
    if holds(a, b) { Some(a) } else { holds(b, a).then_some(b) }
}

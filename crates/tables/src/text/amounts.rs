//! Which numbers in text are exact decimals, and how many places those have.
//!
//! Money, rates and scores have few places. A number with more was computed and printed as a float, unless no float prints so.

use std::collections::BTreeMap;

use phantom_format::columns::decimal::{self, FLOAT_DIGITS, USUAL_DIGITS};
use phantom_format::columns::{Column, Field, Kind};
use serde::{Deserialize, Serialize};

use super::value::{LAST_DIGITS, loss, parse};

/// The most places that an amount has, unless it is too long for a float.
pub const MOST_PLACES: usize = 9;
/// The most digits that it has before its point.
const MOST_WHOLE_DIGITS: usize = 20;
/// No decimal has an exponent that is further from 0.
const LARGEST_EXPONENT: usize = 2 * USUAL_DIGITS;

/// What some numbers of a column show of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    /// The most digits before a point, and after one.
    whole_digits: usize,
    places: usize,
    /// Whether one is infinite, or far beyond any decimal.
    has_vast: bool,
    /// Whether a float would round one.
    needs_digits: bool,
    /// Whether one [is long](decimal::is_long).
    pub has_long: bool,
    /// Whether some rows of the column were not sampled.
    pub is_partial: bool,
}

impl Amounts {
    /// Adds a number, in any form that a float's parser takes.
    pub fn add(&mut self, text: &[u8]) {
        if is_nan(text) {
            return;
        }
        let Some(([whole_digits, places], plain)) = measure(text) else {
            self.has_vast = true;
            return;
        };
        // `12.50` has the places of its neighbours, though it needs only one.
        let written = short_size(text).map_or(0, |[_, written]| written.min(MOST_PLACES));
        self.whole_digits = self.whole_digits.max(whole_digits);
        self.places = self.places.max(places).max(written);
        if plain.is_some_and(|plain| decimal::is_long(&plain)) {
            self.has_long = true;
            self.needs_digits = self.needs_digits || loss(text, Kind::Float) == Some(LAST_DIGITS);
        }
    }

    /// Adds numbers that have been read as some `floats` and their `digits`.
    fn add_column(&mut self, floats: &Column, digits: &Column) {
        let Column::Float(floats) = floats else { return };
        let bounds = |it: &Self| {
            let places = it.places.min(MOST_PLACES);
            [places, it.whole_digits.min(FLOAT_DIGITS - places)].map(|digits| 10f64.powi(digits as i32))
        };
        let [mut unit, mut limit] = bounds(self);
        for (row, float) in floats.iter().enumerate() {
            match (float, decimal::lost_digits(digits, row)) {
                (_, Some(digits)) => self.add(digits.as_bytes()),
                (Some(float), _)
                    if float.abs() >= limit || (float * unit).round_ties_even() / unit != float =>
                {
                    self.add(decimal::spelling(float).as_bytes());
                }
                _ => continue,
            }
            [unit, limit] = bounds(self);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.whole_digits = self.whole_digits.max(other.whole_digits);
        self.places = self.places.max(other.places);
        self.has_vast |= other.has_vast;
        self.needs_digits |= other.needs_digits;
        self.has_long |= other.has_long;
        self.is_partial |= other.is_partial;
    }

    /// The places of the decimals that they are, unless they are floats. If the user has `chosen` decimals, they only have to fit.
    /// Rows that were not sampled may have as many as any amount.
    pub fn places(&self, is_chosen: bool) -> Option<usize> {
        let are_usual = self.places <= MOST_PLACES && self.whole_digits <= MOST_WHOLE_DIGITS;
        let room = USUAL_DIGITS.checked_sub(self.whole_digits).filter(|&room| self.places <= room)?;
        let spare = if self.is_partial { MOST_PLACES.min(room) } else { 0 };
        (!self.has_vast && (are_usual || self.needs_digits || is_chosen)).then_some(self.places.max(spare))
    }
}

/// What all the rows of some edge columns show, by name. Samples decide only how a column is read, and this settles its type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenAmounts(BTreeMap<String, Amounts>);

/// The positions of each decimal among some `fields` whose places nobody has declared, and of its digits.
fn undeclared(fields: &[Field]) -> impl Iterator<Item = [usize; 2]> {
    let unchosen = fields.iter().enumerate().filter(|(_, field)| field.places.is_none());
    unchosen.filter_map(|(digits, field)| {
        let owner = decimal::owner(&field.name)?;
        Some([fields.iter().position(|it| it.name == owner && it.places.is_some())?, digits])
    })
}

impl SeenAmounts {
    /// Those of some rows, which have a column for each of the `fields`.
    pub fn of(fields: &[Field], columns: &[Column]) -> Self {
        let of_column = |[floats, digits]: [usize; 2]| {
            let mut amounts = Amounts::default();
            amounts.add_column(&columns[floats], &columns[digits]);
            (fields[floats].name.clone(), amounts)
        };
        Self(undeclared(fields).map(of_column).collect())
    }

    /// Takes in those of further rows.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, more)| self.0.entry(name.clone()).or_default().merge(more));
    }

    /// The same `fields`, with the types that they would have had if every row had been sampled.
    pub fn settle(&self, fields: &[Field]) -> Vec<Field> {
        /// The rows no longer show the zeros that their amounts ended with.
        const CENTS: usize = 2;
        let mut settled = fields.to_vec();
        for [floats, digits] in undeclared(fields) {
            let Field { name, places, precision, .. } = &mut settled[floats];
            let Some(amounts) = self.0.get(name) else { continue };
            let sampled = places.map(usize::from).filter(|&it| it != MOST_PLACES).unwrap_or(CENTS);
            *places = amounts.places(false).map(|needed| needed.max(sampled) as u8);
            *precision = precision.and(*places).map(|places| [USUAL_DIGITS as u8, places]);
            if places.is_none() {
                // They stay among the stored columns, as the digits of no column.
                settled[digits].name = decimal::digits_name(&fields[digits].name);
            }
        }
        settled
    }
}

/// Whether `text` is how NumPy and pandas write a number that is missing.
#[inline]
pub fn is_nan(text: &[u8]) -> bool {
    matches!(text, nan | [b'-' | b'+', nan @ ..] if nan.eq_ignore_ascii_case(b"nan"))
}

/// The digits before and after the point of a number that has no exponent, and is too short to need its digits kept.
#[inline]
fn short_size(text: &[u8]) -> Option<[usize; 2]> {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    let whole = digits.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let fraction = if whole == digits.len() { &[] } else { digits[whole..].strip_prefix(b".")? };
    let is_short = whole + fraction.len() < FLOAT_DIGITS && fraction.iter().all(u8::is_ascii_digit);
    is_short.then_some([whole, fraction.len()])
}

/// How many digits a number needs before and after its point, and its [plain](decimal::plain) form unless it is short.
#[inline]
fn measure(text: &[u8]) -> Option<([usize; 2], Option<String>)> {
    if let Some([whole, written]) = short_size(text) {
        let zeros = text.iter().rev().take(written).take_while(|&&byte| byte == b'0').count();
        return Some(([whole, written - zeros], None));
    }
    let plain = without_exponent(str::from_utf8(text).ok()?)?;
    let [digits, places] = decimal::precision_of(&plain);
    Some(([digits - places, places], Some(plain)))
}

/// The [plain](decimal::plain) form of a number that may have an exponent, as Spark gives any amount from 1.0E7 on.
fn without_exponent(text: &str) -> Option<String> {
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else { return decimal::plain(text) };
    let exponent = exponent.parse::<isize>().ok().filter(|it| it.unsigned_abs() <= LARGEST_EXPONENT)?;
    let unsigned = mantissa.trim_start_matches(['-', '+']);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let zeros = "0".repeat(exponent.unsigned_abs());
    let digits = [&zeros, whole, fraction, &zeros].concat();
    let (whole, fraction) =
        digits.split_at_checked((zeros.len() + whole.len()).checked_add_signed(exponent)?)?;
    decimal::plain(&format!("{}{whole}.{fraction}", &mantissa[..mantissa.len() - unsigned.len()]))
}

/// What the column of a decimal's [digits](decimal) holds for `text`, which is nothing if its float spells it. If the decimal, which is called `name`, has so many `places`,
/// it fails for a number that does not fit. Whatever is no number is left to the decimal's own column.
#[inline]
pub fn digits(text: &[u8], name: &str, places: Option<u8>) -> Result<Option<String>, String> {
    let measured = measure(text);
    let fits = |places: usize| {
        measured
            .as_ref()
            .is_some_and(|&([whole, needed], _)| needed <= places && whole + places <= USUAL_DIGITS)
    };
    match places.filter(|&places| !fits(places.into())) {
        Some(places)
            if matches!(parse(text, Kind::Float), Some(phantom_format::columns::Value::Float(_))) =>
        {
            let wider =
                measured.map(|(size, _)| size).filter(|[whole, needed]| whole + needed <= USUAL_DIGITS);
            let wider = wider.map(|[_, needed]| {
                format!("--type '{name}=decimal({USUAL_DIGITS},{needed})' to keep it exact, or ")
            });
            Err(format!(
                "is {:?}, which a decimal of {USUAL_DIGITS} digits and {places} places cannot hold; pass {}--type {name}=float",
                super::cell::excerpt(text),
                wider.unwrap_or_default()
            ))
        }
        _ => {
            let is_lost =
                |digits: &String| !digits.parse().is_ok_and(|float| decimal::spelling(float) == *digits);
            Ok(measured.and_then(|(_, plain)| decimal::digits(&plain?)).filter(is_lost))
        }
    }
}

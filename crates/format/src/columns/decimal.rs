//! Decimals, which are kept as two columns so that they stay exact.
//!
//! The first has each value's nearest float. The second, its *digits*, is text. It has the
//! values that are too long to be told from their floats, in their [`plain`] form, and is NULL for the rest. Rounding keeps
//! order, so the digits matter only where two floats are equal.
//!
//! On the way out the two are [merged](merge) again.

use std::cmp::Ordering;

use arrow_array::LargeStringArray;

use super::{Column, Field, Kind, Value};

/// What the name of a column of digits adds to that of its decimal. No column of a file is read under such a name.
const MARK: &str = "\0digits";

/// A number of so many digits is the shortest spelling of its nearest float.
pub const FLOAT_DIGITS: usize = 15;

/// The name of the column that has the digits of the decimal called `name`.
pub fn digits_name(name: &str) -> String {
    format!("{name}{MARK}")
}

/// The name of the decimal whose digits the column called `name` has, if it is such a column.
pub fn owner(name: &str) -> Option<&str> {
    name.strip_suffix(MARK)
}

/// The number `text` without a plus, or a zero or a point that says nothing, unless it has an exponent or is no number.
pub fn plain(text: &str) -> Option<String> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let whole = whole.trim_start_matches('0');
    let fraction = fraction.trim_end_matches('0');
    let sign = if text.starts_with('-') && whole.len() + fraction.len() > 0 { "-" } else { "" };
    let whole = if whole.is_empty() { "0" } else { whole };
    Some([sign, whole, if fraction.is_empty() { "" } else { "." }, fraction].concat())
}

/// What a column of digits holds for the number `text`.
pub fn digits(text: &str) -> Option<String> {
    plain(text).filter(|plain| plain.bytes().filter(u8::is_ascii_digit).count() > FLOAT_DIGITS)
}

/// The [`plain`] form of the decimal that has this `float` and no digits.
pub fn spelling(float: f64) -> String {
    // Adding zero takes the sign off a zero.
    (float + 0.0).to_string()
}

/// The [`plain`] form of so many `units` of the last of `scale` places.
pub fn of_units(units: i128, scale: usize) -> String {
    let digits = format!("{:0>width$}", units.unsigned_abs(), width = scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    let fraction = fraction.trim_end_matches('0');
    [if units < 0 { "-" } else { "" }, whole, if fraction.is_empty() { "" } else { "." }, fraction].concat()
}

/// The inverse of [`of_units`].
pub fn units(plain: &str, scale: usize) -> Option<i128> {
    let (whole, fraction) = plain.split_once('.').unwrap_or((plain, ""));
    let padding = 10i128.checked_pow(scale.checked_sub(fraction.len())? as u32)?;
    [whole, fraction].concat().parse::<i128>().ok()?.checked_mul(padding)
}

/// Orders two numbers by their [`plain`] forms.
pub fn order(a: &str, b: &str) -> Ordering {
    let size = |text: &str| text.find('.').unwrap_or(text.len());
    match (a.strip_prefix('-'), b.strip_prefix('-')) {
        (None, None) => (size(a), a).cmp(&(size(b), b)),
        (Some(a), Some(b)) => (size(b), b).cmp(&(size(a), a)),
        (None, Some(_)) => Ordering::Greater,
        (Some(_), None) => Ordering::Less,
    }
}

/// SQL's precision and scale: how many digits a decimal has at most, and how many of those follow its point.
pub type Precision = [u8; 2];

/// The most digits that Arrow's decimals have.
pub const MOST_DIGITS: usize = 76;

/// The most digits that Spark, DuckDB and Polars read as a decimal.
pub const USUAL_DIGITS: usize = 38;

/// The narrowest precision that holds some others, if any does. It has over 38 digits only if one of them has, and
/// otherwise gives up digits before the point, which values seldom need. [`merge`] fails at one that does.
pub fn covering(precisions: impl IntoIterator<Item = [usize; 2]>) -> Option<Precision> {
    let sizes = precisions.into_iter().map(|[all, scale]| [all, all.saturating_sub(scale), scale]);
    let [widest, whole, scale] = sizes.reduce(|a, b| std::array::from_fn(|i| a[i].max(b[i])))?;
    let all = if widest.max(scale) <= USUAL_DIGITS { USUAL_DIGITS.min(whole + scale) } else { whole + scale };
    (all <= MOST_DIGITS).then_some([all as u8, scale as u8])
}

/// The precision that a number in [`plain`] form needs.
pub fn precision_of(plain: &str) -> [usize; 2] {
    let (whole, fraction) = plain.split_once('.').unwrap_or((plain, ""));
    [(whole.trim_start_matches(['-', '0']).len() + fraction.len()).max(1), fraction.len()]
}

/// Fails if a `number` of the column `name` has more digits before or after its point than a precision leaves there.
fn check_fit(name: &str, [all, scale]: Precision, number: &str) -> Result<(), String> {
    let [needed, places] = precision_of(number);
    if places > scale.into() || !number.ends_with(|last: char| last.is_ascii_digit()) {
        return Err(format!(
            "`{name}` has {number:.80}, which DECIMAL({all},{scale}) cannot hold; load the snapshot again with a type that has more \
             places, as in --type '{name}=decimal(38,18)', or with --type {name}=float"
        ));
    }
    if number == "0" || needed - places + usize::from(scale) <= usize::from(all) {
        return Ok(());
    }
    Err(format!(
        "`{name}` has {number:.80} and also values of {scale} places, and DECIMAL({all},{scale}) cannot hold both; load the \
         snapshot again from files that have one type there, or with --type {name}=float"
    ))
}

/// Whether a number in [`plain`] form has so many significant digits that its nearest float may be spelled as another.
pub fn is_long(plain: &str) -> bool {
    plain.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count() > FLOAT_DIGITS
}

/// The [`plain`] form of the decimal in a row of a column of `digits`, if it [is long](is_long).
pub fn lost_digits(digits: &Column, row: usize) -> Option<&str> {
    let Value::String(digits) = digits.get(row) else { return None };
    str::from_utf8(digits).ok().filter(|digits| is_long(digits))
}

/// What must be read to show the `fields` at some `positions`: each of them, and after a decimal that may be long, its digits.
pub fn with_digits(fields: &[Field], positions: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let digits =
        fields.iter().enumerate().filter_map(|(position, field)| Some((owner(&field.name)?, position)));
    let digits = std::collections::BTreeMap::from_iter(digits);
    let digits_of = |field: &Field| {
        let is_short = field.precision.is_some_and(|[all, _]| usize::from(all) <= FLOAT_DIGITS);
        digits.get(field.name.as_str()).copied().filter(|_| !is_short)
    };
    positions
        .into_iter()
        .flat_map(|position| [Some(position), digits_of(&fields[position])])
        .flatten()
        .collect()
}

/// Pairs each visible one of some fields, which were read [with their digits](with_digits), with its item and that of its digits.
pub fn paired<T>(
    fields: &[Field],
    items: impl IntoIterator<Item = T>,
) -> impl Iterator<Item = (&Field, T, Option<T>)> {
    let mut all = fields.iter().zip(items).peekable();
    std::iter::from_fn(move || {
        let (field, item) = all.next()?;
        Some((field, item, all.next_if(|(next, _)| !next.is_visible()).map(|(_, digits)| digits)))
    })
}

/// The fields of the columns that [`merge`] gives. A long decimal is text with a precision, which a file holds as a decimal.
pub fn merged_fields(fields: &[Field]) -> Vec<Field> {
    let merged = |(field, (), digits): (&Field, (), Option<()>)| match digits.and(field.precision) {
        Some(precision) => Field { precision: Some(precision), ..Field::new(&field.name, Kind::Text) },
        None if field.kind == Kind::Text => {
            Field { precision: field.precision, ..Field::new(&field.name, Kind::Text) }
        }
        None => Field::new(&field.name, field.kind),
    };
    paired(fields, std::iter::repeat(())).map(|it| Field { origin: it.0.origin, ..merged(it) }).collect()
}

/// Makes one column of each decimal and its digits. One of unknown precision stays floats, and fails if that would round it.
pub fn merge(fields: &[Field], columns: Vec<Column>) -> Result<Vec<Column>, String> {
    let merged = |(field, floats, digits): (&Field, Column, Option<Column>)| {
        let Some(digits) = digits else { return Ok(floats) };
        let lost = |row| lost_digits(&digits, row);
        if let Some(precision) = field.precision {
            let text = |row| {
                let Value::Float(float) = floats.get(row) else { return None };
                Some(lost(row).map_or_else(|| spelling(float), str::to_owned))
            };
            let texts: LargeStringArray = (0..floats.len()).map(text).collect();
            texts.iter().flatten().try_for_each(|number| check_fit(&field.name, precision, number))?;
            return Ok(Column::Text(texts));
        }
        match (0..floats.len()).find_map(lost) {
            Some(digits) => Err(format!(
                "`{name}` has {digits:.80}, which a float would round, and its precision is not known; load the snapshot again \
                 with a type such as --type '{name}=decimal(38,2)', or with --type {name}=float",
                name = field.name
            )),
            None => Ok(floats),
        }
    };
    paired(fields, columns).map(merged).collect()
}

/// The floats and the digits of a [merged](merge) decimal.
pub fn split(merged: &LargeStringArray) -> [Column; 2] {
    let floats = merged.iter().map(|plain| plain?.parse::<f64>().ok());
    [Column::Float(floats.collect()), Column::Text(merged.iter().map(|plain| digits(plain?)).collect())]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(precision: Option<Precision>, number: &str) -> Result<Vec<Column>, String> {
        let fields =
            [Field { precision, ..Field::new("x", Kind::Float) }, Field::new(digits_name("x"), Kind::Text)];
        let digits = Column::Text([digits(number)].into_iter().collect());
        merge(&fields, vec![Column::floats(vec![number.parse().unwrap()]), digits])
    }

    #[test]
    fn a_decimal_comes_out_with_all_its_digits_or_not_at_all() {
        for number in ["12.34", "-900719925474099.31"] {
            assert_eq!(merged(Some([18, 2]), number), Ok(vec![Column::texts(vec![number])]));
        }
        assert_eq!(merged(None, "12.34"), Ok(vec![Column::floats(vec![12.34])]));
        assert!(merged(None, "900719925474099.31").unwrap_err().contains("load the snapshot again"));
    }

    #[test]
    fn decimals_of_up_to_38_digits_come_out_in_so_many_or_not_at_all() {
        assert_eq!(covering([[38, 2], [38, 4]]), Some([38, 4]));
        assert_eq!(covering([[38, 2], [40, 4]]), Some([40, 4]));
        let largest = format!("-{}.99", "9".repeat(34));
        assert_eq!(covering([precision_of(&largest), precision_of("0.0001")]), Some([38, 4]));
        for (precision, number) in [([38, 4], largest.as_str()), ([38, 38], "0"), ([38, 38], "-0.5")] {
            assert_eq!(merged(Some(precision), number), Ok(vec![Column::texts(vec![number])]));
        }
        assert!(merged(Some([38, 4]), &"9".repeat(35)).unwrap_err().contains("cannot hold both"));
    }
}

//! What is known of a filter before it meets any row, which lets a caller test only some.

use std::ops::RangeInclusive;

use crate::bind::Test;
use crate::scalar::Operator;

impl Test {
    /// Values of a column of integers, dates or timestamps, outside which it is never true.
    pub fn bounds_on(&self, column: &str) -> RangeInclusive<i64> {
        let join = |parts: &[Self], of_starts: fn(i64, i64) -> i64, of_ends: fn(i64, i64) -> i64| {
            let bounds = parts.iter().map(|part| part.bounds_on(column).into_inner());
            bounds.reduce(|a, b| (of_starts(a.0, b.0), of_ends(a.1, b.1))).map(|(start, end)| start..=end)
        };
        let bounds = match self {
            Self::All(parts) => join(parts, i64::max, i64::min),
            Self::Any(parts) => join(parts, i64::min, i64::max),
            &Self::CompareInt(ref name, Operator { less, equal, greater }, pivot) if name == column => {
                let first = if less { i64::MIN } else { pivot.saturating_add((!equal).into()) };
                Some(first..=if greater { i64::MAX } else { pivot.saturating_sub((!equal).into()) })
            }
            _ => None,
        };
        bounds.unwrap_or(i64::MIN..=i64::MAX)
    }

    /// Whether it is true of every value of that column within those bounds.
    pub fn is_only_bounds_on(&self, column: &str) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.is_only_bounds_on(column)),
            Self::CompareInt(name, operator, pivot) => {
                name == column
                    && (operator.orders() || operator.equal)
                    && ![i64::MIN, i64::MAX].contains(pivot)
            }
            _ => false,
        }
    }

    /// Whether some row could make it fail or overflow, where another does not.
    pub fn may_fail(&self) -> bool {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::may_fail),
            Self::Not(test) | Self::Is(test, _) | Self::Trimmed(_, test) => test.may_fail(),
            Self::With(formulas, test) => {
                // Two columns can mislead only if both are text.
                let is_no_text =
                    |name: &str| formulas.iter().any(|it| it.0 == name && !it.1.of_type.is_string());
                let is_safe = matches!(&**test, Self::CompareColumns(left, _, right, _) if is_no_text(left) || is_no_text(right));
                (!is_safe && test.may_fail())
                    || formulas.iter().any(|(_, formula)| formula.may_fail(Self::may_fail))
            }
            Self::CompareString(_, operator, text, time, _) => {
                time.is_some() || operator.orders() || crate::text_dates::looks_like_date(text)
            }
            Self::In(_, _, dates) => !dates.is_empty(),
            Self::CompareColumns(..) | Self::Unless(..) | Self::UnlessBetween(..) | Self::UnlessDays(..) => {
                true
            }
            Self::Constant(_)
            | Self::IsNull(_)
            | Self::CompareInt(..)
            | Self::CompareFloat(..)
            | Self::CompareDecimal(..)
            | Self::CompareNumbers(..)
            | Self::InDecimals(..) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use phantom_format::columns::{Field, Kind};

    use crate::{Filter, Predicate};

    fn bound(text: &str) -> Predicate {
        let fields = [("t", Kind::Int), ("x", Kind::Float), ("kind", Kind::Text), ("ts", Kind::Timestamp)];
        Filter::parse(text).unwrap().bind(&fields.map(|(name, kind)| Field::new(name, kind))).unwrap()
    }

    #[test]
    fn bounds_hold_every_value_that_can_pass() {
        let all = i64::MIN..=i64::MAX;
        let cases = [
            ("t >= 3 AND x > 1 AND t <= 9", 3..=9),
            ("t BETWEEN 3 AND 5 OR t = 8", 3..=8),
            ("4 <= t", 4..=i64::MAX),
            ("t > 2 AND t < 6.5", 3..=6),
            ("t <> 4", all.clone()),
            ("NOT t > 4", all.clone()),
            ("t > 4 OR x > 1", all.clone()),
            ("t > 4 OR t IS NULL", all.clone()),
            ("t + 10 > 4", all),
        ];
        cases
            .into_iter()
            .for_each(|(text, bounds)| assert_eq!(bound(text).test.bounds_on("t"), bounds, "{text}"));
    }

    #[test]
    fn only_whole_numbers_and_text_that_may_mislead_can_fail_on_a_row() {
        let safe =
            ["x * 2 > 1 AND t IN (1, 2)", "kind = 'card'", "ts > TIMESTAMP '2026-03-10' - INTERVAL 7 DAY"];
        safe.into_iter().for_each(|text| assert!(!bound(text).test.may_fail(), "{text}"));
        for text in ["NOT t * 2 > 1", "x + (t * t) > 1", "kind > '2026-03-01'", "ts + INTERVAL 1 DAY > ts"] {
            assert!(bound(text).test.may_fail(), "{text}");
        }
    }
}

//! What is left of a filter for rows of which something is known, such as their first and last day.

use std::collections::BTreeMap;

use phantom_format::columns::{Column, Field};

use crate::Filter;
use crate::bind::bind;
use crate::computed::Type;
use crate::expression::{Expression, Operation};
use crate::formula::Formula;
use crate::operand::{Literal, Operand};
use crate::scalar::Operator;

impl Filter {
    /// A filter that keeps the same rows, without the tests that have one outcome for all. Each of `extremes` has two rows: the
    /// least and the greatest value of a column that has no NULL. Unless they are equal, they are integers, dates or times.
    pub fn within(&self, fields: &[Field], extremes: &BTreeMap<&str, Column>) -> Self {
        Self(Known { fields, extremes }.simplify(&self.0))
    }

    /// Filters for which this is equal keep the same rows. It may be another in the next release.
    pub fn signature(&self) -> String {
        format!("{:?}", self.0)
    }
}

struct Known<'a> {
    fields: &'a [Field],
    extremes: &'a BTreeMap<&'a str, Column>,
}

fn truth(value: bool) -> Expression {
    Expression::literal(Literal::Bool(value))
}

fn truth_of(expression: &Expression) -> Option<bool> {
    if let Expression::Operand(Operand::Literal(Literal::Bool(value))) = expression {
        Some(*value)
    } else {
        None
    }
}

impl Known<'_> {
    fn simplify(&self, expression: &Expression) -> Expression {
        match expression {
            Expression::Operation(operation @ (Operation::All | Operation::Any), parts) => {
                let neutral = matches!(operation, Operation::All);
                let mut parts = Vec::from_iter(parts.iter().map(|part| self.simplify(part)));
                parts.retain(|part| truth_of(part) != Some(neutral));
                match parts.len() {
                    _ if parts.iter().any(|part| truth_of(part).is_some()) => truth(!neutral),
                    0 => truth(neutral),
                    1 => parts.remove(0),
                    _ => Expression::Operation(operation.clone(), parts),
                }
            }
            Expression::Operation(Operation::Not, parts) => {
                let part = self.simplify(&parts[0]);
                match truth_of(&part) {
                    Some(value) => truth(!value),
                    None => Expression::Operation(Operation::Not, vec![part]),
                }
            }
            Expression::Operation(Operation::Between, parts)
                if parts[0].parts().is_empty() && parts[1..].iter().all(|limit| self.is_no_float(limit)) =>
            {
                let compare = |operator, limit: &Expression| {
                    Expression::Operation(Operation::Compare(operator), vec![parts[0].clone(), limit.clone()])
                };
                let both =
                    vec![compare(Operator::AT_LEAST, &parts[1]), compare(Operator::AT_MOST, &parts[2])];
                self.simplify(&Expression::Operation(Operation::All, both))
            }
            _ => self.outcome(expression).map_or_else(|| expression.clone(), truth),
        }
    }

    /// A limit that is a float decides how the other one is compared too, so the two cannot be parted.
    fn is_no_float(&self, limit: &Expression) -> bool {
        Formula::bind(limit, self.fields, bind)
            .is_ok_and(|it| !matches!(it.of_type, Type::Float32 | Type::Float))
    }

    /// The outcome of a test, if it is certain to be the same for every row.
    fn outcome(&self, test: &Expression) -> Option<bool> {
        let extremes = test.columns().into_iter().map(|name| self.extremes.get(name));
        let is_constant = extremes.collect::<Option<Vec<_>>>()?.iter().all(|it| it.get(0) == it.get(1));
        if !is_constant && !is_threshold(test) {
            return None;
        }
        let holds_at_both = |test| {
            let passing =
                Filter(test).bind(self.fields).and_then(|it| it.select(2, |name| &self.extremes[name]));
            passing.is_ok_and(|rows| rows.count() == 2)
        };
        let opposite = Expression::Operation(Operation::Not, vec![test.clone()]);
        if holds_at_both(test.clone()) { Some(true) } else { holds_at_both(opposite).then_some(false) }
    }
}

/// Whether a test asks on which side of a fixed value a column lies.
fn is_threshold(test: &Expression) -> bool {
    let Expression::Operation(Operation::Compare(operator), parts) = test else { return false };
    operator.less != operator.greater
        && parts.iter().any(|part| matches!(part, Expression::Operand(Operand::Column(_))))
        && parts.iter().any(|part| part.columns().is_empty())
}

#[cfg(test)]
mod tests {
    use phantom_format::columns::Kind;

    use super::*;

    #[test]
    fn only_tests_with_one_outcome_for_a_whole_range_are_left_out() {
        let fields = ["day", "month", "amount"].map(|name| Field::new(name, Kind::Int));
        let extremes = [("day", Column::ints(vec![3, 5])), ("month", Column::ints(vec![7, 7]))].into();
        let cases = [
            ("day >= 3", "true"),
            ("2 + 3 < day", "false"),
            ("day BETWEEN 1 AND 9 AND amount > 0", "amount > 0"),
            ("day BETWEEN 1 AND 4", "day <= 4"),
            ("NOT (day < 3) OR amount > 0", "true"),
            ("month * 2 IN (14, 16) AND NOT (amount > 0 OR day > 5)", "NOT amount > 0"),
        ];
        let undecided = [
            "amount BETWEEN 0 AND month * 1e0",
            "day >= 4",
            "day <> 4",
            "day = 4",
            "day IN (3, 5)",
            "abs(day - 4) > 0",
            "day > NULL",
        ];
        for (text, left) in cases.into_iter().chain(undecided.map(|text| (text, text))) {
            let simplified = Filter::parse(text).unwrap().within(&fields, &extremes);
            assert_eq!(simplified.signature(), Filter::parse(left).unwrap().signature(), "{text}");
        }
    }
}

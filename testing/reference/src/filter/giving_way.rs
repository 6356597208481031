//! Decimals from text are doubles in an operation in which one meets a 32-bit float, or makes a product of three decimals.

use super::{Expression, Width};
use crate::value::Value;

/// The operands of one operation, which may be a product, with doubles in place of any amounts that give way there.
pub(super) fn given_way<'g>(parts: Vec<Expression<'g>>, is_product: bool) -> Vec<Expression<'g>> {
    let has_single = parts.iter().any(|part| part.width() == Some(Width::Single));
    let decimals = parts.iter().filter(|part| part.width() == Some(Width::Decimal));
    let gives_way = has_single || (is_product && decimals.map(Expression::factors).sum::<usize>() > 2);
    let as_double = |part: Expression<'g>| match part.factors_of_text().filter(|_| gives_way) {
        Some(_) => Expression::Arithmetic(part.into(), vec![('*', Expression::Literal(Value::Float(1.0)))]),
        None => part,
    };
    parts.into_iter().map(as_double).collect()
}

impl Expression<'_> {
    /// Its factors, if it is a decimal that comes from text.
    pub(crate) fn factors_of_text(&self) -> Option<usize> {
        (self.width() == Some(Width::Decimal) && self.has_value(Self::is_from_text)).then(|| self.factors())
    }

    fn is_from_text(&self) -> bool {
        matches!(self, Self::Decimal(floats, _) if floats.is_from_text)
            || matches!(self, Self::Used(_, Some(_)))
    }

    /// Whether a column that its value is made of passes a `test`.
    fn has_value(&self, test: fn(&Self) -> bool) -> bool {
        test(self) || (!self.is_condition() && self.parts().0.iter().any(|part| part.has_value(test)))
    }

    /// The most decimal columns in one product of its value.
    fn factors(&self) -> usize {
        match self {
            Self::Used(_, Some(factors)) => *factors,
            Self::Decimal(..) | Self::Used(..) => usize::from(self.width() == Some(Width::Decimal)),
            Self::Arithmetic(first, rest) => rest.iter().fold(first.factors(), |all, (sign, next)| {
                if *sign == '*' { all + next.factors() } else { all.max(next.factors()) }
            }),
            _ if self.is_condition() => 0,
            _ => self.parts().0.iter().map(|part| part.factors()).max().unwrap_or(0),
        }
    }

    /// The values that it computes with or compares, and its conditions.
    fn parts(&self) -> (Vec<&Self>, Vec<&Self>) {
        let values = match self {
            Self::Other(inner)
            | Self::OfRow(inner)
            | Self::Abs(inner)
            | Self::Real(_, inner)
            | Self::Is(inner, _) => {
                vec![&**inner]
            }
            Self::Arithmetic(first, rest) => rest.iter().map(|(_, next)| next).chain([&**first]).collect(),
            Self::Shift(both, _) | Self::StartsWith(both) | Self::Compare(both, _) => both.iter().collect(),
            Self::Extreme(parts, _) | Self::Coalesce(parts, _) => parts.iter().collect(),
            Self::Case(branches) => {
                return branches.iter().map(|[condition, value]| (value, condition)).unzip();
            }
            Self::Not(inner) => return (Vec::new(), vec![&**inner]),
            Self::All(parts) | Self::Any(parts) => return (Vec::new(), parts.iter().collect()),
            _ => Vec::new(),
        };
        (values, Vec::new())
    }
}

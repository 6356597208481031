//! Short decimals from text are doubles throughout an expression in which one meets a 32-bit float, or is in a product of three decimals.

use super::{Expression, Width};

impl Expression<'_> {
    pub(super) fn gives_way(&self) -> bool {
        let (values, conditions) = self.parts();
        let any = |test: fn(&Self) -> bool| values.iter().any(|value| value.has_value(test));
        let has_text = any(Self::is_from_text);
        let has_single =
            any(|it| matches!(it, Self::Property(_) | Self::Used(..)) && it.width() == Some(Width::Single));
        let factors = values.iter().map(|value| value.factors()).fold(self.factors(), usize::max);
        (has_text && (has_single || factors > 2))
            || values.iter().chain(&conditions).any(|part| part.gives_way())
    }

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

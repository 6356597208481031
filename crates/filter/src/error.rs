//! What is wrong with a filter.

/// What is wrong with a filter, in words for its author.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad filter: {0}")]
pub struct Error(pub(super) String);

impl Error {
    /// That of a row in which arithmetic has overflowed, if its verdict or its value is needed.
    pub fn overflow() -> Self {
        Self("its arithmetic overflows in some row; multiply an operand by 1e0 to compute with floats".into())
    }

    /// The same in a measure. One that `is_exact` also counts as an overflow whatever it would have to round.
    pub fn overflow_of(is_exact: bool) -> Self {
        let reason = "in some row it overflows, or has more digits than its column would keep; \
                      multiply an operand by 1e0 to compute with floats";
        if is_exact { Self(reason.into()) } else { Self::overflow() }
    }

    /// The message for the one of a job's `values` that has this name.
    pub fn in_value(&self, name: &str) -> String {
        format!("bad value `{name}`: {:.1000}", self.0.replace('\0', ""))
    }

    /// The message for an expression with this text that is no filter.
    pub fn in_measure(&self, text: &str) -> String {
        format!("bad expression `{text:.200}`: {:.1000}", self.0)
    }

    /// That of a column which has values, though it was loaded as one that has none.
    pub(super) fn untyped(name: &str) -> Self {
        Self(format!(
            "`{name:.200}` had no value in the samples that its type was inferred from, so it was read as text; load it with --type"
        ))
    }

    pub(super) fn too_deep(limit: usize) -> Self {
        Self(format!("its parentheses and operators are nested more than {limit} deep"))
    }

    pub(super) fn unsupported() -> Self {
        Self(format!("it has an expression that is not supported; {LANGUAGE}"))
    }
}

pub(super) const LANGUAGE: &str = "an expression is made of columns, literals, + - * / %, INTERVAL, comparisons, AND, OR, NOT, IN, \
    BETWEEN, IS, CASE, abs, ln, exp, sqrt, coalesce, least, greatest and starts_with";

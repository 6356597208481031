//! What is wrong with a filter.

/// What is wrong with a filter, in words for its author.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad filter: {0}")]
pub struct Error(pub(super) String);

impl Error {
    pub(super) fn too_deep(limit: usize) -> Self {
        Self(format!("its parentheses and operators are nested more than {limit} deep"))
    }

    pub(super) fn unsupported() -> Self {
        Self(format!("it has an expression that is not supported; {LANGUAGE}"))
    }
}

pub(super) const LANGUAGE: &str =
    "a filter is made of columns, literals, comparisons, AND, OR, NOT, IN, BETWEEN and IS";

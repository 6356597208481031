//! The names of the aggregate functions.

use phantom_format::jobs::Function;

pub const FUNCTIONS: [(&str, Function); 7] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("avg", Function::Average),
    ("min", Function::Least),
    ("max", Function::Greatest),
    ("stddev", Function::Deviation),
    ("stddev_samp", Function::Deviation),
];

/// Whether a function is an aggregate one.
pub fn is_aggregate(name: &str) -> bool {
    FUNCTIONS.iter().any(|(known, _)| known.eq_ignore_ascii_case(name))
}

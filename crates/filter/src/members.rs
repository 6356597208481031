//! The literals of an `IN`, as a sorted set of their column's own type.
//!
//! A number takes eight bytes, and a string eight more than its length. Looking a row up is a binary search, so a
//! chunk of rows costs nothing that grows with the list but the logarithm.

use std::cmp::Ordering;

use phantom_format::columns::{Kind, Strings};

use super::scalar::Scalar;

/// The distinct members of a list, ascending.
#[derive(Debug)]
pub enum Members {
    /// For integers, booleans, dates and timestamps.
    Ints(Vec<i64>),
    Floats(Vec<f64>),
    Strings(Strings),
}

impl Members {
    /// An empty set for a column of `kind`.
    pub fn new(kind: Kind) -> Self {
        match kind {
            Kind::Bool | Kind::Int | Kind::Date | Kind::Timestamp => Self::Ints(Vec::new()),
            Kind::Float => Self::Floats(Vec::new()),
            Kind::Text | Kind::Bytes => Self::Strings(Strings::default()),
        }
    }

    /// Adds `item`, unless no value of a column of `kind` can equal it. The set must be [sorted](Self::sorted) after.
    pub fn add(&mut self, item: Scalar, kind: Kind) {
        match (self, item) {
            (Self::Ints(members), _) => {
                if let (member, Ordering::Equal) = item.nearest_int(kind) {
                    members.push(member);
                }
            }
            (Self::Floats(members), _) => {
                if let (member, Ordering::Equal) = item.nearest_float() {
                    members.push(member);
                }
            }
            (Self::Strings(members), Scalar::String(member)) => members.push(member),
            (Self::Strings(_), _) => {}
        }
    }

    /// The same members, in order and without repeats.
    pub fn sorted(self) -> Self {
        match self {
            Self::Ints(members) => Self::Ints(distinct(members, Ord::cmp)),
            Self::Floats(members) => Self::Floats(distinct(members, f64::total_cmp)),
            Self::Strings(members) => {
                let positions = (0..members.len() as u32).collect();
                let positions =
                    distinct(positions, |&a, &b| members.get(a as usize).cmp(members.get(b as usize)));
                Self::Strings(positions.into_iter().map(|position| members.get(position as usize)).collect())
            }
        }
    }
}

fn distinct<T>(mut members: Vec<T>, order: impl Fn(&T, &T) -> Ordering) -> Vec<T> {
    members.sort_unstable_by(&order);
    members.dedup_by(|a, b| order(a, b).is_eq());
    members.shrink_to_fit();
    members
}

/// Whether `value` is among the sorted `members`. NaN never is, and the two zeros are equal.
#[inline]
pub fn has_number<T: Copy + PartialOrd>(members: &[T], value: T) -> bool {
    members.get(members.partition_point(|&member| member < value)) == Some(&value)
}

/// Whether `value` is among the sorted `members`.
pub fn has_string(members: &Strings, value: &[u8]) -> bool {
    let mut range = 0..members.len();
    while !range.is_empty() {
        let middle = range.start + range.len() / 2;
        match members.get(middle).cmp(value) {
            Ordering::Less => range.start = middle + 1,
            Ordering::Equal => return true,
            Ordering::Greater => range.end = middle,
        }
    }
    false
}

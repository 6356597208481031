//! An aggregate function of any range of a list of terms, from a segment tree.

use std::ops::Range;

use anyhow::{Result, bail};

use super::moments::{Estimate, Moments};
use super::totals::order;
use crate::filter::Width;
use crate::times::Time;
use crate::value::Value;

/// What one function needs to know of some terms that are not NULL.
#[derive(Clone)]
enum Summary {
    Nothing,
    Overflow,
    Count(i64),
    Moments(Box<Moments>),
    /// The one that wins, and its time.
    Best(Time, Value),
}

pub struct Tree<'a> {
    function: &'a str,
    /// The second half are the terms, and the children of node `n` are `2n` and `2n + 1`.
    nodes: Vec<Summary>,
}

impl<'a> Tree<'a> {
    /// That of a function, in lower case, over terms with their times.
    pub fn new(function: &'a str, terms: Vec<(Time, Value)>) -> Result<Self> {
        let count = terms.len();
        let mut tree = Self { function, nodes: vec![Summary::Nothing; count] };
        for (time, term) in terms {
            tree.nodes.push(tree.leaf(time, term)?);
        }
        for node in (1..count).rev() {
            tree.nodes[node] = tree.merge(tree.nodes[2 * node].clone(), &tree.nodes[2 * node + 1]);
        }
        Ok(tree)
    }

    fn leaf(&self, time: Time, term: Value) -> Result<Summary> {
        Ok(match (self.function, Width::of(&term)) {
            _ if term == Value::Null => Summary::Nothing,
            ("last", _) => Summary::Best(time, term),
            _ if term == Value::Overflow => Summary::Overflow,
            ("count", _) => Summary::Count(1),
            ("min" | "max", Some(_)) => Summary::Best(0, term),
            ("sum" | "avg" | "stddev" | "stddev_samp", _) => {
                Summary::Moments(Moments::of(self.function, &term)?.into())
            }
            (other, _) => bail!("there is no function {other:?} of {term:?}"),
        })
    }

    fn merge(&self, one: Summary, other: &Summary) -> Summary {
        use Summary::*;
        match (one, other) {
            (one, Nothing) => one,
            (Nothing, other) => other.clone(),
            (Count(a), Count(b)) => Count(a + b),
            (Moments(one), Moments(other)) => Moments(one.plus(other).into()),
            (Best(time, value), Best(other_time, other_value)) => {
                let overflows = |value: &Value| *value == Value::Overflow;
                let by_value =
                    || overflows(&value).cmp(&overflows(other_value)).then(order(&value, other_value));
                let is_greater = time.cmp(other_time).then_with(by_value).is_gt();
                if is_greater == (self.function == "min") { other.clone() } else { Best(time, value) }
            }
            _ => Overflow,
        }
    }

    pub fn fold(&self, range: Range<usize>) -> Result<Estimate> {
        let [mut left, mut right] = [range.start, range.end].map(|term| term + self.nodes.len() / 2);
        let mut all = Summary::Nothing;
        while left < right {
            for node in
                [(left % 2 == 1).then_some(left), (right % 2 == 1).then(|| right - 1)].into_iter().flatten()
            {
                all = self.merge(all, &self.nodes[node]);
            }
            [left, right] = [left.div_ceil(2), right / 2];
        }
        Ok(match all {
            Summary::Nothing if self.function == "count" => (Value::Int(0), 0.0),
            Summary::Nothing => (Value::Null, 0.0),
            Summary::Overflow => (Value::Overflow, 0.0),
            Summary::Count(count) => (Value::Int(count), 0.0),
            Summary::Moments(moments) => moments.finish(self.function)?,
            Summary::Best(_, value) => (value, 0.0),
        })
    }
}

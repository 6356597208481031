//! `sum`, `avg` and `stddev`, from sums that round nothing. Only the result is rounded.

use anyhow::Result;
use bigdecimal::{BigDecimal, Zero};

use crate::filter::{Width, decimal, double, exact};
use crate::value::Value;

/// The promised error of a sum of floats, relative to the sum of its terms' sizes.
const SUM_ERROR: f64 = 1e-9;

/// A value, and the error that it may have if it is a float.
pub type Estimate = (Value, f64);

/// What one of those functions needs to know of one or more numbers.
#[derive(Clone)]
pub struct Moments {
    width: Width,
    count: u64,
    /// These two are of the finite ones.
    sum: BigDecimal,
    squares: BigDecimal,
    /// The sum of the others, or 0.
    unbounded: f64,
    /// The mean of their sizes.
    size: f64,
}

impl Moments {
    /// Those of one `term` of a function.
    pub fn of(function: &str, term: &Value) -> Result<Self> {
        let float = double(term)?;
        let is_spread = function.starts_with("stddev");
        let width = Width::of(term).filter(|_| !is_spread).unwrap_or(Width::Double);
        let (sum, unbounded) = match width {
            Width::Integer | Width::Decimal => (decimal(term)?, 0.0),
            _ => BigDecimal::try_from(float).map_or((BigDecimal::zero(), float), |sum| (sum, 0.0)),
        };
        let squares = if is_spread { sum.square() } else { BigDecimal::zero() };
        Ok(Self { width, count: 1, sum, squares, unbounded, size: float.abs() })
    }

    pub fn plus(self, other: &Self) -> Self {
        let count = self.count + other.count;
        let share = |it: &Self| it.size * (it.count as f64 / count as f64);
        Self {
            size: share(&self) + share(other),
            width: self.width.max(other.width),
            count,
            sum: self.sum + &other.sum,
            squares: self.squares + &other.squares,
            unbounded: self.unbounded + other.unbounded,
        }
    }

    /// The value of that function. A sum of integers may be an overflow.
    pub fn finish(self, function: &str) -> Result<Estimate> {
        let Self { width, count, sum, squares, unbounded, size } = self;
        let error = if width > Width::Decimal { SUM_ERROR * size } else { 0.0 };
        let nearest = |number: &BigDecimal| number.to_string().parse::<f64>();
        Ok(match (function, width) {
            ("sum", Width::Integer) => {
                (sum.to_plain_string().parse().map_or(Value::Overflow, Value::Int), 0.0)
            }
            ("sum", Width::Decimal) => (exact(&sum)?, 0.0),
            ("sum" | "avg", _) if unbounded != 0.0 => (Value::Float(unbounded), 0.0),
            ("sum", _) => (Value::Float(nearest(&sum)?), error * count as f64),
            // The last bit of a subnormal mean is more than any share of it.
            ("avg", Width::Single | Width::Double) if size < f64::MIN_POSITIVE => {
                (Value::Float(nearest(&(sum / BigDecimal::from(count)))?), error.max(0f64.next_up()))
            }
            ("avg", _) => (Value::Float(nearest(&(sum / BigDecimal::from(count)))?), error),
            _ if count == 1 => (Value::Null, 0.0),
            _ if unbounded != 0.0 => (Value::Float(f64::NAN), 0.0),
            _ => {
                let count = BigDecimal::from(count);
                let variance = (squares * &count - sum.square()) / (count.square() - count);
                let deviation = match nearest(&variance)? {
                    rounded if rounded.is_normal() => rounded.sqrt(),
                    _ => nearest(&variance.sqrt().unwrap_or_default())?,
                };
                (Value::Float(deviation), 1e-6 * deviation.max(1.0) + 1e-12 * size)
            }
        })
    }
}

/// A function of some `terms`, of which none is NULL. It is NULL if there are none.
pub fn apply(function: &str, terms: &[Value]) -> Result<Estimate> {
    let Some((first, rest)) = terms.split_first() else { return Ok((Value::Null, 0.0)) };
    let add = |all: Moments, term| Moments::of(function, term).map(|more| all.plus(&more));
    rest.iter().try_fold(Moments::of(function, first)?, add)?.finish(function)
}

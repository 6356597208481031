//! Arithmetic on single values, with DuckDB's types. Decimals have any number of digits here.

use anyhow::{Result, bail};
use bigdecimal::BigDecimal;

use super::times;
use crate::value::Value;

/// The types of number, and of time. The result of an operation has the later type of its operands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Width {
    Integer,
    Decimal,
    Single,
    Double,
    Date,
    Timestamp,
}

impl Width {
    pub fn of(value: &Value) -> Option<Self> {
        match value {
            Value::Bool(_) | Value::Int(_) => Some(Self::Integer),
            Value::Decimal(_, text) if text.contains(['e', 'E']) => Some(Self::Double),
            Value::Decimal(..) | Value::Exact(..) => Some(Self::Decimal),
            Value::Float32(_) => Some(Self::Single),
            Value::Float(_) => Some(Self::Double),
            Value::Date(_) => Some(Self::Date),
            Value::Time(_) | Value::Instant(..) => Some(Self::Timestamp),
            _ => None,
        }
    }

    /// That of the result of an operator, between this and an `other`.
    pub fn with(self, operator: char, other: Self) -> Self {
        match (self.min(other), self.max(other)) {
            (Self::Date, Self::Date) => Self::Integer,
            (Self::Date | Self::Timestamp, _) => Self::Double,
            (_, Self::Integer | Self::Decimal) if operator == '/' => Self::Double,
            (_, wider) => wider,
        }
    }

    /// A number or a time in this type. Any other value stays as it is.
    pub fn convert(self, value: Value) -> Result<Value> {
        Ok(match self {
            _ if Self::of(&value).is_none() => value,
            Self::Integer => Value::Int(integer(&value)),
            Self::Decimal => exact(&decimal(&value)?)?,
            Self::Single => Value::Float32(single(&value)?),
            Self::Double => Value::Float(double(&value)?),
            Self::Date => value,
            Self::Timestamp => Value::Time(times::microseconds(&value)?),
        })
    }
}

pub fn apply(left: &Value, operator: char, right: &Value) -> Result<Value> {
    let width = match (left, right) {
        (Value::Overflow, _) | (_, Value::Overflow) => return Ok(Value::Overflow),
        (Value::Null, _) | (_, Value::Null) => return Ok(Value::Null),
        _ if let Some((a, b)) = Width::of(left).zip(Width::of(right)) => match a.max(b) {
            Width::Date | Width::Timestamp => return times::apply(left, operator, right),
            _ => a.with(operator, b),
        },
        _ => bail!("{left:?} {operator} {right:?} is not arithmetic on numbers"),
    };
    macro_rules! compute {
        ($a:expr, $b:expr) => {
            match operator {
                '+' => $a + $b,
                '-' => $a - $b,
                '*' => $a * $b,
                '%' => $a % $b,
                _ => $a / $b,
            }
        };
    }
    let divides = matches!(operator, '/' | '%');
    Ok(match width {
        _ if divides && double(right)? == 0.0 => Value::Null,
        Width::Integer => {
            let wide = compute!(i128::from(integer(left)), i128::from(integer(right)));
            wide.try_into().map_or(Value::Overflow, Value::Int)
        }
        Width::Decimal => exact(&compute!(decimal(left)?, decimal(right)?))?,
        Width::Single if divides && single(right)? == 0.0 => Value::Null,
        Width::Single => Value::Float32(compute!(single(left)?, single(right)?)),
        _ => Value::Float(compute!(double(left)?, double(right)?)),
    })
}

pub fn abs(value: &Value) -> Result<Value> {
    let is_negative = Width::of(value).is_some() && double(value)? < 0.0;
    apply(value, '*', &Value::Int(if is_negative { -1 } else { 1 }))
}

/// `ln`, `exp` or `sqrt`. It is NULL outside the function's domain.
pub fn real_function(name: &str, value: Value) -> Result<Value> {
    if matches!(value, Value::Null | Value::Overflow) {
        return Ok(value);
    }
    Ok(match (name, double(&value)?) {
        ("ln", x) if x <= 0.0 => Value::Null,
        ("sqrt", x) if x < 0.0 => Value::Null,
        ("ln", x) => Value::Float(x.ln()),
        ("sqrt", x) => Value::Float(x.sqrt()),
        (_, x) => Value::Float(x.exp()),
    })
}

/// The nearest double of any number.
pub fn double(value: &Value) -> Result<f64> {
    Ok(match value {
        Value::Bool(_) | Value::Int(_) => integer(value) as f64,
        Value::Float(float) | Value::Decimal(float, _) | Value::Exact(float, _) => *float,
        Value::Float32(float) => (*float).into(),
        _ => bail!("{value:?} is not a number"),
    })
}

fn single(value: &Value) -> Result<f32> {
    Ok(match value {
        Value::Int(integer) => *integer as f32,
        Value::Exact(_, Some(digits)) => digits.parse()?,
        _ => double(value)? as f32,
    })
}

fn integer(value: &Value) -> i64 {
    match value {
        Value::Bool(truth) => (*truth).into(),
        Value::Int(integer) => *integer,
        _ => unreachable!("only integers and booleans are asked"),
    }
}

pub fn decimal(value: &Value) -> Result<BigDecimal> {
    Ok(if Width::of(value) == Some(Width::Integer) {
        integer(value).into()
    } else {
        value.digits().parse()?
    })
}

pub fn exact(decimal: &BigDecimal) -> Result<Value> {
    let text = decimal.to_plain_string();
    Ok(Value::Exact(text.parse()?, Some(Box::new(text))))
}

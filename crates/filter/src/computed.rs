//! The values of an expression in some rows, and arithmetic on them.
//!
//! Types are DuckDB's. An integer widens to a decimal, that to a 32-bit float, and that to a double, and the result has
//! the wider type of its operands. A boolean counts as 1 or 0. Division gives a float. By zero it gives NULL, as `%` does.
//!
//! An overflow is no error here. Its row is marked, and only whoever needs that row fails.

use std::ops::Range;

use arrow_array::{Array, Float64Array, Int64Array, LargeBinaryArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use phantom_format::columns::{Column, Field, Kind, Value, decimal, time};

use crate::error::Error;
use crate::expression::Sign;
use crate::fixed::Fixed;
use crate::operand::Literal;

/// What the values of an expression mean. Each type of number is wider than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    Null,
    Bool,
    Int,
    Decimal,
    Float32,
    Float,
    Date,
    Timestamp,
    Text,
    Bytes,
}

impl Type {
    pub const ALL: [Self; 10] = {
        use Type::*;
        [Null, Bool, Int, Decimal, Float32, Float, Date, Timestamp, Text, Bytes]
    };

    /// That of one of some fields.
    pub fn of(field: &Field, fields: &[Field]) -> Self {
        match field.kind {
            Kind::Bool => Self::Bool,
            Kind::Int => Self::Int,
            Kind::Float if field.is_float32 => Self::Float32,
            Kind::Float if crate::decimals::is_decimal(&field.name, fields) => Self::Decimal,
            Kind::Float => Self::Float,
            Kind::Date => Self::Date,
            Kind::Timestamp => Self::Timestamp,
            Kind::Text => Self::Text,
            Kind::Bytes => Self::Bytes,
        }
    }

    /// The kind of column that holds it.
    pub fn kind(self) -> Kind {
        match self {
            Self::Bool => Kind::Bool,
            Self::Null | Self::Int => Kind::Int,
            Self::Decimal | Self::Float32 | Self::Float => Kind::Float,
            Self::Date => Kind::Date,
            Self::Timestamp => Kind::Timestamp,
            Self::Text => Kind::Text,
            Self::Bytes => Kind::Bytes,
        }
    }

    /// The fields of a column of this type.
    pub fn fields(self, name: &str) -> impl Iterator<Item = Field> + use<> {
        let digits = (self == Self::Decimal).then(|| Field::new(decimal::digits_name(name), Kind::Text));
        let field = Field {
            is_float32: self == Self::Float32,
            is_untyped: self == Self::Null,
            ..Field::new(name, self.kind())
        };
        [field].into_iter().chain(digits)
    }

    pub fn is_number(self) -> bool {
        self <= Self::Float
    }

    pub fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp)
    }

    pub fn is_string(self) -> bool {
        self >= Self::Text
    }
}

/// Some values of one type.
#[derive(Clone)]
pub struct Computed {
    pub of_type: Type,
    pub column: Column,
    /// A decimal's [digits](decimal).
    pub digits: Option<Column>,
    /// The rows that have overflowed, if there are any. Their values mean nothing.
    pub overflowed: Option<BooleanBuffer>,
}

impl Computed {
    /// A decimal is given no digits.
    pub fn new(of_type: Type, column: Column) -> Self {
        let digits = (of_type == Type::Decimal).then(|| Column::nulls(Kind::Text, column.len()));
        Self { of_type, column, digits, overflowed: None }
    }

    pub fn of_literal(literal: &Literal, rows: usize) -> Self {
        let floats = |of_type, float: f64| Self::new(of_type, Column::floats(vec![float; rows]));
        let exact = |plain: &str, nearest: f64| match Fixed::parse(plain).map(Fixed::stored) {
            Some((_, None)) => floats(Type::Decimal, nearest),
            Some((_, Some(digits))) => {
                Self { digits: Some(Column::texts(vec![&digits; rows])), ..floats(Type::Decimal, nearest) }
            }
            None => floats(Type::Float, nearest),
        };
        match literal {
            Literal::Null => Self::new(Type::Null, Column::nulls(Kind::Int, rows)),
            Literal::Bool(truth) => Self::new(Type::Bool, Column::Bool(vec![*truth; rows].into())),
            Literal::Int(number) => match i64::try_from(*number) {
                Ok(number) => Self::new(Type::Int, Column::ints(vec![number; rows])),
                Err(_) => exact(&number.to_string(), *number as f64),
            },
            Literal::Float(nearest, _, Some(plain), _) => exact(plain, *nearest),
            Literal::Float(float, ..) => floats(Type::Float, *float),
            Literal::Text(text) => Self::new(Type::Text, Column::texts(vec![text; rows])),
            Literal::Date(day) => Self::new(Type::Date, Column::Date(vec![*day; rows].into())),
            Literal::Time(micros) => {
                Self::new(Type::Timestamp, Column::Timestamp(vec![micros.floor as i64; rows].into()))
            }
        }
    }

    /// The same values in a wider type of their family.
    pub fn widened(self, wider: Type) -> Self {
        let rows = self.column.len();
        let widened = match (&self.column, wider) {
            _ if self.of_type == wider => return self,
            _ if self.of_type == Type::Null => Self::new(wider, Column::nulls(wider.kind(), rows)),
            (Column::Bool(truths), _) => {
                let numbers = Int64Array::from_unary(truths, i64::from);
                Self::new(Type::Int, Column::Int(numbers)).widened(wider)
            }
            (Column::Int(_), Type::Decimal) => {
                Self::decimals(self.nulls().cloned(), rows, |row| self.fixed(row))
            }
            (Column::Int(ints), Type::Float32) => Self::floats(wider, ints.unary(|int| (int as f32).into())),
            (Column::Int(ints), _) => Self::floats(wider, ints.unary(|int| int as f64)),
            // Through its double, a long decimal would be rounded twice.
            (Column::Float(floats), Type::Float32) if let Some(digits) = &self.digits => {
                let long = |row| decimal::lost_digits(digits, row)?.parse::<f32>().ok();
                let rounded = (0..rows).map(|row| long(row).map_or(floats.value(row), f64::from));
                Self::floats(wider, Float64Array::new(rounded.collect(), floats.nulls().cloned()))
            }
            (Column::Float(floats), _) => Self::floats(wider, floats.clone()),
            (Column::Date(days), _) => {
                let micros = days.unary(|days| time::DAY.saturating_mul(days.into()));
                Self::new(wider, Column::Timestamp(micros))
            }
            (Column::Text(texts), _) => {
                Self::new(wider, Column::Bytes(LargeBinaryArray::from(texts.clone())))
            }
            _ => unreachable!("nothing is wider"),
        };
        Self { overflowed: self.overflowed, ..widened }
    }

    /// The same numbers, in a type that has arithmetic.
    pub fn number(self) -> Result<Self, Error> {
        if !self.of_type.is_number() {
            return Err(Error(format!(
                "arithmetic needs numbers, and one operand is {}",
                self.column.kind()
            )));
        }
        let wider = self.of_type.max(Type::Int);
        Ok(self.widened(wider))
    }

    pub fn apply(self, sign: Sign, other: Self) -> Result<Self, Error> {
        let (left, right) = (self.number()?, other.number()?);
        let of_type = match left.of_type.max(right.of_type) {
            Type::Int | Type::Decimal if sign == Sign::Over => Type::Float,
            wider => wider,
        };
        let mut nulls = NullBuffer::union(left.nulls(), right.nulls());
        if matches!(sign, Sign::Over | Sign::Remainder) {
            let divisors =
                right.clone().widened(if of_type == Type::Float32 { of_type } else { Type::Float });
            let divisors = divisors.float_values();
            let is_defined = BooleanBuffer::collect_bool(divisors.len(), |row| divisors[row] != 0.0);
            nulls = NullBuffer::union(nulls.as_ref(), Some(&is_defined.into()));
        }
        let inherited = union(left.overflowed.as_ref(), right.overflowed.as_ref());
        let result = match of_type {
            Type::Int => match sign {
                Sign::Plus => left.ints_with(&right, nulls, i64::overflowing_add),
                Sign::Minus => left.ints_with(&right, nulls, i64::overflowing_sub),
                Sign::Remainder => {
                    left.ints_with(&right, nulls, |a, b| (a.checked_rem(b).unwrap_or(0), false))
                }
                _ => left.ints_with(&right, nulls, i64::overflowing_mul),
            },
            Type::Decimal => Self::decimals(nulls, left.column.len(), |row| match sign {
                Sign::Plus => left.fixed(row)?.plus(right.fixed(row)?),
                Sign::Minus => left.fixed(row)?.plus(right.fixed(row)?.negated()?),
                Sign::Remainder => left.fixed(row)?.remainder(right.fixed(row)?),
                _ => left.fixed(row)?.times(right.fixed(row)?),
            }),
            _ => {
                let (left, right) = (left.widened(of_type), right.widened(of_type));
                let pairs = left.float_values().iter().zip(right.float_values());
                let values: Vec<f64> = match sign {
                    Sign::Plus => pairs.map(|(a, b)| a + b).collect(),
                    Sign::Minus => pairs.map(|(a, b)| a - b).collect(),
                    Sign::Times => pairs.map(|(a, b)| a * b).collect(),
                    Sign::Over => pairs.map(|(a, b)| a / b).collect(),
                    Sign::Remainder => pairs.map(|(a, b)| a % b).collect(),
                    Sign::Interval(_) => unreachable!("only a time is moved"),
                };
                Self::floats(of_type, Float64Array::new(values.into(), nulls))
            }
        };
        Ok(Self { overflowed: union(inherited.as_ref(), result.overflowed.as_ref()), ..result })
    }

    pub fn negated(self) -> Result<Self, Error> {
        let minus_one = Self::of_literal(&Literal::Int(-1), self.column.len());
        self.apply(Sign::Times, minus_one)
    }

    pub fn abs(self) -> Result<Self, Error> {
        let number = self.number()?;
        let signs: Vec<i64> = match &number.column {
            Column::Int(ints) => ints.values().iter().map(|int| int.signum()).collect(),
            _ => number
                .float_values()
                .iter()
                .map(|float| if float.is_sign_negative() { -1 } else { 1 })
                .collect(),
        };
        number.apply(Sign::Times, Self::new(Type::Int, Column::ints(signs)))
    }

    /// Those of some rows.
    pub fn of_rows(&self, rows: Range<usize>) -> Self {
        Self {
            of_type: self.of_type,
            column: rows_of(&self.column, rows.clone()),
            digits: self.digits.as_ref().map(|digits| rows_of(digits, rows.clone())),
            overflowed: self.overflowed.as_ref().and_then(|it| if_any(it.slice(rows.start, rows.len()))),
        }
    }

    /// The values of one or more `pieces` of one type, in turn.
    pub fn concat(pieces: &[Self]) -> Self {
        let join = |columns: Vec<Column>| Column::concat(columns[0].kind(), &columns);
        let overflows = pieces.iter().flat_map(|piece| {
            (0..piece.column.len()).map(|row| piece.overflowed.as_ref().is_some_and(|it| it.value(row)))
        });
        Self {
            of_type: pieces[0].of_type,
            column: join(pieces.iter().map(|it| it.column.clone()).collect()),
            digits: pieces.iter().map(|it| it.digits.clone()).collect::<Option<_>>().map(join),
            overflowed: if_any(overflows.collect()),
        }
    }

    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.column.as_array().nulls()
    }

    pub fn float_values(&self) -> &[f64] {
        let Column::Float(floats) = &self.column else { unreachable!("it has been widened to floats") };
        floats.values()
    }

    /// Rounding the exact double of one operation gives what 32-bit arithmetic would.
    fn floats(of_type: Type, floats: Float64Array) -> Self {
        let floats =
            if of_type == Type::Float32 { floats.unary(|float| (float as f32).into()) } else { floats };
        Self::new(of_type, Column::Float(floats))
    }

    fn ints_with(
        &self,
        other: &Self,
        nulls: Option<NullBuffer>,
        apply: impl Fn(i64, i64) -> (i64, bool),
    ) -> Self {
        let (Column::Int(left), Column::Int(right)) = (&self.column, &other.column) else {
            unreachable!("both are integers");
        };
        let (left, right) = (left.values(), right.values());
        let values = Vec::from_iter(left.iter().zip(right).map(|(&a, &b)| apply(a, b).0));
        let overflows = BooleanBuffer::collect_bool(values.len(), |row| apply(left[row], right[row]).1);
        let overflowed = if_any(nulls.iter().fold(overflows, |rows, nulls| &rows & nulls.inner()));
        Self { overflowed, ..Self::new(Type::Int, Column::Int(Int64Array::new(values.into(), nulls))) }
    }

    /// `value` is asked for the rows that are not NULL, and gives none for one that overflows.
    pub fn decimals(nulls: Option<NullBuffer>, rows: usize, value: impl Fn(usize) -> Option<Fixed>) -> Self {
        let mut floats = vec![0.0; rows];
        let mut digits = vec![None; rows];
        let overflows = BooleanBuffer::collect_bool(rows, |row| {
            let mut store = |value: Fixed| (floats[row], digits[row]) = value.stored();
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) && value(row).map(&mut store).is_none()
        });
        Self {
            of_type: Type::Decimal,
            column: Column::Float(Float64Array::new(floats.into(), nulls)),
            digits: Some(Column::Text(digits.into_iter().collect())),
            overflowed: if_any(overflows),
        }
    }

    /// The integer or the decimal in a row that is not NULL.
    pub fn fixed(&self, row: usize) -> Option<Fixed> {
        match (&self.digits, self.column.get(row)) {
            (Some(Column::Text(digits)), _) if digits.is_valid(row) => Fixed::parse(digits.value(row)),
            (_, Value::Int(number)) => Some(Fixed::whole(number)),
            (_, Value::Float(float)) => Fixed::of_float(float),
            _ => unreachable!("it is a number"),
        }
    }
}

pub fn rows_of(column: &Column, rows: Range<usize>) -> Column {
    column.take(rows.map(|row| Some(row as u32)))
}

/// The rows that are in either set. One that is absent is empty.
pub fn union(one: Option<&BooleanBuffer>, other: Option<&BooleanBuffer>) -> Option<BooleanBuffer> {
    match (one, other) {
        (Some(one), Some(other)) => Some(one | other),
        _ => one.or(other).cloned(),
    }
}

/// A set of rows, unless it is empty.
pub fn if_any(rows: BooleanBuffer) -> Option<BooleanBuffer> {
    (rows.count_set_bits() > 0).then_some(rows)
}

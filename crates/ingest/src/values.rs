//! The values of edge columns, while they wait and travel.
//!
//! Amounts are mostly whole cents, and times whole seconds. Where that is exactly so, a frame has those, in a third of the
//! bytes.

use phantom_bsp::{Error, Frame, FrameReader, Result};
use phantom_format::columns::{Column, ColumnBuilder, Field, Kind};
use serde::{Deserialize, Serialize};

use crate::columns::{ReadColumns, WriteColumns};

const CENTS: f64 = 100.0;

/// How a frame has one column.
#[derive(Serialize, Deserialize)]
enum Coding {
    Plain,
    /// Integers or times, divided by this.
    Multiples(i64),
    Cents,
}

/// Adds some `rows` of `columns` to a frame, for a [`Batch`] to read.
pub fn write_values(
    frame: Frame,
    columns: &[Column],
    rows: impl ExactSizeIterator<Item = u32> + Clone,
) -> Frame {
    columns.iter().fold(frame, |frame, column| match narrow(column, rows.clone()) {
        Some((coding, numbers)) => frame.value(coding).numbers(numbers.iter().copied()),
        None => frame.value(Coding::Plain).column(&column.take_rows(&Vec::from_iter(rows.clone()).into())),
    })
}

/// Some rows of a column as small integers, if they can be.
fn narrow(column: &Column, rows: impl Iterator<Item = u32> + Clone) -> Option<(Coding, Vec<i64>)> {
    let integers = match column {
        _ if column.null_count() > 0 => return None,
        Column::Int(array) => array.values(),
        Column::Timestamp(array) => array.values(),
        Column::Float(array) => {
            let amounts = rows.map(|row| array.values()[row as usize]);
            let cents =
                Vec::from_iter(amounts.clone().map(|amount| (amount * CENTS).round_ties_even() as i64));
            let is_exact =
                amounts.zip(&cents).all(|(amount, &cents)| from_cents(cents).to_bits() == amount.to_bits());
            return is_exact.then_some((Coding::Cents, cents));
        }
        _ => return None,
    };
    let mut numbers = Vec::from_iter(rows.map(|row| integers[row as usize]));
    let unit = divide::<1_000_000>(&mut numbers).or_else(|| divide::<1000>(&mut numbers)).unwrap_or(1);
    Some((Coding::Multiples(unit), numbers))
}

/// Divides `numbers` by a unit and returns it, if they are all multiples of it.
fn divide<const UNIT: i64>(numbers: &mut [i64]) -> Option<i64> {
    numbers.iter().all(|number| number % UNIT == 0).then(|| {
        numbers.iter_mut().for_each(|number| *number /= UNIT);
        UNIT
    })
}

fn read_column(frame: &mut FrameReader, kind: Kind) -> Result<Column> {
    Ok(match frame.value()? {
        Coding::Plain => frame.column()?,
        Coding::Cents => Column::floats(frame.numbers()?.into_iter().map(from_cents).collect()),
        Coding::Multiples(unit) => {
            let numbers =
                Vec::from_iter(frame.numbers()?.into_iter().map(|number| number.wrapping_mul(unit)));
            if kind == Kind::Timestamp { Column::Timestamp(numbers.into()) } else { Column::ints(numbers) }
        }
    })
}

fn from_cents(cents: i64) -> f64 {
    cents as f64 / CENTS
}

/// The edge columns of some rows, while more are added. It takes no time or memory if there are no such columns.
pub struct Batch(Vec<ColumnBuilder>);

impl Batch {
    pub fn new(fields: &[Field]) -> Self {
        Self(fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect())
    }

    pub fn memory(&self) -> usize {
        self.0.iter().map(ColumnBuilder::memory).sum()
    }

    pub fn append(&mut self, columns: &[Column]) {
        self.0.iter_mut().zip(columns).for_each(|(builder, column)| builder.append(column));
    }

    /// Adds so many `rows`, which [`write_values`] wrote.
    pub fn read(&mut self, frame: &mut FrameReader, rows: usize) -> Result<()> {
        for builder in &mut self.0 {
            let column = read_column(frame, builder.kind())?;
            if column.kind() != builder.kind() || column.len() != rows {
                return Err(Error::malformed());
            }
            builder.append(&column);
        }
        Ok(())
    }

    /// Takes all the rows out.
    pub fn finish(&mut self) -> Vec<Column> {
        self.0.iter_mut().map(ColumnBuilder::finish).collect()
    }
}

#[cfg(test)]
mod tests {
    use phantom_format::columns::Value;

    use super::*;

    /// The bytes that a column takes in a frame, once it has come back from there to the bit.
    fn bytes_of(column: Column) -> usize {
        let rows = (0..column.len() as u32).rev();
        let frame = write_values(Frame::default(), std::slice::from_ref(&column), rows.clone());
        let mut batch = Batch::new(&[Field::new("c", column.kind())]);
        batch.read(&mut FrameReader::new(&frame), column.len()).unwrap();
        assert_eq!(batch.finish()[0].encode(), column.take(rows.map(Some)).encode());
        frame.len()
    }

    fn times(micros: impl IntoIterator<Item = i64>) -> Column {
        Column::from_values(Kind::Timestamp, micros.into_iter().map(Value::Int))
    }

    #[test]
    fn cents_and_seconds_take_few_bytes() {
        assert!(
            bytes_of(Column::floats((0..1000).map(|i| f64::from(i * 37 - 500) / 100.0).collect())) < 2100
        );
        assert!(bytes_of(times((0..1000).map(|i| (1_700_000_000 + 60 * i) * 1_000_000))) < 2100);
    }

    #[test]
    fn values_that_are_no_whole_cents_or_seconds_come_back_to_the_bit() {
        for odd in [-0.0, 0.1 + 0.2, 0.005, 1e300, 9.3e16, f64::NAN, f64::INFINITY, f64::MIN_POSITIVE] {
            bytes_of(Column::floats(vec![1.25, odd]));
        }
        for odd in [1, -1000, i64::MIN, i64::MAX] {
            bytes_of(times([5_000_000, odd]));
            bytes_of(Column::ints(vec![odd, -5_000_000]));
        }
        bytes_of(Column::from_values(Kind::Float, [Value::Float(1.0), Value::Null]));
        bytes_of(Column::texts(["a", ""]));
    }
}

//! Adds up the parts that the pieces of one job have made for one shard.

use crate::columns::Bitmap;
use crate::graph::part::{Part, PartColumn, Values};

/// A running sum of parts that have the same rows, and only columns of real numbers with no NULL.
///
/// It is kept in 64 bits. If no term is negative, the sum is therefore as close to the truth as its worst term, apart
/// from one more rounding to 32 bits, however many terms there are.
pub struct PartSum {
    rows: Bitmap,
    columns: Vec<Vec<f64>>,
}

/// Why parts have no sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the job's pieces cannot be added up, because they differ in their rows or hold more than real numbers"
)]
pub struct NotSummable;

impl PartSum {
    /// The sum of one part.
    pub fn of(part: Part) -> Result<Self, NotSummable> {
        let widen = |column: &PartColumn| Ok(reals(column)?.iter().copied().map(f64::from).collect());
        Ok(Self { columns: part.columns.iter().map(widen).collect::<Result<_, _>>()?, rows: part.rows })
    }

    /// Adds another.
    pub fn add(&mut self, part: &Part) -> Result<(), NotSummable> {
        if part.rows != self.rows || part.columns.len() != self.columns.len() {
            return Err(NotSummable);
        }
        for (sums, column) in self.columns.iter_mut().zip(&part.columns) {
            sums.iter_mut().zip(reals(column)?).for_each(|(sum, &term)| *sum += f64::from(term));
        }
        Ok(())
    }

    /// The sum, as a part.
    pub fn into_part(self) -> Part {
        let narrow = |sums: Vec<f64>| Values::Reals(sums.into_iter().map(|sum| sum as f32).collect()).into();
        Part { rows: self.rows, columns: self.columns.into_iter().map(narrow).collect() }
    }
}

fn reals(column: &PartColumn) -> Result<&[f32], NotSummable> {
    match column {
        PartColumn { present: None, values: Values::Reals(reals) } => Ok(reals),
        _ => Err(NotSummable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(rows: [bool; 2], values: Values) -> Part {
        Part { rows: rows.into_iter().collect(), columns: vec![values.into()] }
    }

    fn score(score: f32) -> Part {
        part([true, false], Values::Reals(vec![score]))
    }

    #[test]
    fn terms_that_are_too_small_to_change_a_32_bit_sum_still_count() {
        let large = (1 << 24) as f32;
        let mut sum = PartSum::of(score(large)).unwrap();
        (0..62).for_each(|_| sum.add(&score(1.0)).unwrap());
        assert_eq!(sum.into_part(), score(large + 62.0));
    }

    #[test]
    fn parts_with_other_rows_or_other_values_have_no_sum() {
        for other in
            [part([false, true], Values::Reals(vec![1.0])), part([true, false], Values::Counts(vec![1]))]
        {
            assert_eq!(PartSum::of(score(1.0)).unwrap().add(&other), Err(NotSummable));
        }
    }
}

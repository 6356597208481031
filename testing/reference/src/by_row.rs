//! Compares a result that has a row for each stored row with its answer. Rows have no key, and some may be equal.
//!
//! Both sides are grouped by the columns that must be exact. Within a group, each row that was found must be matched with an expected one
//! of its own, whose tolerances it meets.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};

use crate::answer::{Answer, Cell, Total, Values};

/// A text that is equal for any two cells of which one may stand for the other.
fn key_of(cell: &Cell) -> String {
    match cell {
        Cell::Bool(truth) => key_of(&Cell::Count((*truth).into())),
        Cell::Decimal(text) => key_of(&Cell::Real(text.parse().unwrap_or(f64::NAN))),
        Cell::Real(real) => format!("{:?}", real + 0.0),
        other => format!("{other:?}"),
    }
}

/// A decimal whose precision is not known is written as the float that spells it.
fn accepts(expected: &Total, found: &Cell) -> bool {
    matches!((expected, found), (Total::Exactly(Cell::Decimal(text)), Cell::Real(real)) if *text == (real + 0.0).to_string())
        || expected.accepts(found)
}

impl Answer<'_> {
    /// Checks that `rows`, in any order, are this answer to a job of `rows`: none missing, extra or wrong.
    pub fn check_by_row(&self, rows: impl IntoIterator<Item = Vec<Cell>>) -> Result<()> {
        let totals = self.table.columns.iter().filter_map(|(_, values)| match values {
            Values::Totals(totals) => Some(totals),
            _ => None,
        });
        let columns = Vec::from_iter(totals);
        let expected = |row: usize| Vec::from_iter(columns.iter().map(|column| column[row].cell()));
        let is_exact = |total: &Total| matches!(total, Total::Exactly(_) | Total::Near(_, 0.0));
        let exact = Vec::from_iter((0..columns.len()).filter(|&column| columns[column].iter().all(is_exact)));
        let key =
            |cells: &[Cell]| Vec::from_iter(exact.iter().map(|&column| key_of(&cells[column]))).join("\0");

        let mut groups = BTreeMap::<String, (Vec<usize>, Vec<Vec<Cell>>)>::new();
        (0..columns[0].len()).for_each(|row| groups.entry(key(&expected(row))).or_default().0.push(row));
        for found in rows {
            ensure!(found.len() == columns.len(), "the row {found:?} has other columns");
            let Some((_, of_group)) = groups.get_mut(&key(&found)) else {
                let like = (0..columns[0].len()).map(expected).filter(|cells| cells[..2] == found[..2]);
                let differences =
                    |cells: &Vec<Cell>| cells.iter().zip(&found).filter(|(a, b)| a != b).count();
                bail!(
                    "there should be no row {found:?}; the most like it is {:?}",
                    like.min_by_key(differences)
                );
            };
            of_group.push(found);
        }
        for (mut rows, mut found) in groups.into_values() {
            let [times, wanted] = [found.len(), rows.len()];
            ensure!(times == wanted, "rows like {:?} come {times} times, not {wanted}", expected(rows[0]));
            rows.sort_by_cached_key(|&row| ranks(&expected(row)));
            found.sort_by_cached_key(|cells| ranks(cells));
            let fits = |row: usize, at: usize| {
                columns.iter().zip(&found[at]).all(|(it, cell)| accepts(&it[rows[row]], cell))
            };
            if let Some(row) = first_unmatched(rows.len(), fits) {
                bail!("there is no row {:?}; in its place is {:?}", expected(rows[row]), found[row]);
            }
        }
        Ok(())
    }
}

/// Numbers that sort as a row's floats do.
fn ranks(cells: &[Cell]) -> Vec<i64> {
    let rank = |bits: i64| bits ^ ((bits >> 63) as u64 >> 1) as i64;
    cells
        .iter()
        .map(|cell| if let Cell::Real(real) = cell { rank(real.to_bits() as i64) } else { i64::MIN })
        .collect()
}

/// Matches so many rows with as many others, by augmenting paths. Most fit the one at their own position.
fn first_unmatched(count: usize, fits: impl Fn(usize, usize) -> bool) -> Option<usize> {
    let mut partners = Vec::from_iter((0..count).map(|row| fits(row, row).then_some(row)));
    let mut free = Vec::from_iter((0..count).rev().filter(|&row| partners[row].is_none()));
    for row in free.clone().into_iter().rev() {
        // Each step is a row that seeks a partner, the position that it would give up, and the step that wants that.
        let mut steps = vec![(row, usize::MAX, 0)];
        let mut unseen = None;
        let mut step = 0;
        let taken = loop {
            let Some(&(seeker, ..)) = steps.get(step) else { return Some(row) };
            if let Some(position) = free.iter().rposition(|&at| fits(seeker, at)) {
                break free.remove(position);
            }
            let held = || Vec::from_iter((0..count).filter_map(|at| Some((at, partners[at]?))));
            let wanted = unseen.get_or_insert_with(held).extract_if(.., |&mut (at, _)| fits(seeker, at));
            steps.extend(wanted.map(|(at, holder)| (holder, at, step)));
            step += 1;
        };
        let mut at = taken;
        while at != usize::MAX {
            let (seeker, given_up, earlier) = steps[step];
            partners[at] = Some(seeker);
            (at, step) = (given_up, earlier);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::first_unmatched;

    #[test]
    fn a_row_gives_up_its_partner_to_one_that_has_no_other() {
        assert_eq!(first_unmatched(3, |row, at| [[0, 1], [1, 2], [0, 0]][row].contains(&at)), None);
        assert_eq!(first_unmatched(3, |row, at| [[0, 1], [1, 1], [0, 0]][row].contains(&at)), Some(2));
    }
}

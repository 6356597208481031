//! Checking a result's rows without holding them.
//!
//! Each row is checked by itself: it is a vertex that should have a row, and has its fibre's value. That none is missing or
//! repeated is checked by a sum of hashes, so the rows may be checked in any order, on any number of machines.

use std::ops::Add;

use anyhow::{Context, Result, bail, ensure};
use phantom_format::columns::{Column, Field};
use phantom_generate::LiftedPlace;
use rayon::prelude::*;

use super::Quotient;
use super::components::Components;
use crate::algorithms::splitmix64;
use crate::answer::RELATIVE_ERROR;
use crate::graph::Vertex;

/// The right answer to one job on a lifted graph.
pub struct Expected<'q> {
    pub(super) quotient: &'q Quotient,
    /// Which fibres' members have rows.
    pub(super) present: Vec<bool>,
    pub(super) wanted: Wanted,
}

/// The column beside `id`, by fibre.
pub(super) enum Wanted {
    Nothing,
    Counts(&'static str, Vec<u32>),
    /// Errors are relative to the value, or to `floor` where that is larger.
    Reals {
        name: &'static str,
        values: Vec<f64>,
        floor: f64,
    },
    Labels(Components),
}

/// What remains to be known of some rows that were each found right. The tallies of a result's parts add up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// How many rows there were.
    pub rows: u64,
    /// A sum of hashes, modulo 2^128.
    pub fingerprint: u128,
    /// The largest relative error of a rank or a score.
    pub largest_error: f64,
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            fingerprint: self.fingerprint.wrapping_add(other.fingerprint),
            largest_error: self.largest_error.max(other.largest_error),
        }
    }
}

impl Expected<'_> {
    /// Checks some rows of the result, whose columns must have the promised names and types.
    pub fn check(&self, fields: &[Field], columns: &[Column]) -> Result<Tally> {
        let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
        ensure!(columns.iter().all(|column| column.null_count() == 0), "a value is NULL");
        match (&self.wanted, &names[..], columns) {
            (Wanted::Nothing, ["id"], [Column::Int(ids)]) => {
                self.check_each(ids.values(), |_, _| Ok(Tally::default()))
            }
            (Wanted::Counts(name, counts), ["id", second], [Column::Int(ids), Column::Int(found)])
                if name == second =>
            {
                self.check_each(ids.values(), |row, place| {
                    let right = counts[place.fibre as Vertex];
                    ensure!(
                        found.value(row) == i64::from(right),
                        "its {name} is {}, not {right}",
                        found.value(row)
                    );
                    Ok(Tally::default())
                })
            }
            (
                Wanted::Reals { name, values, floor },
                ["id", second],
                [Column::Int(ids), Column::Float(found)],
            ) if name == second => self.check_each(ids.values(), |row, place| {
                let right = values[place.fibre as Vertex];
                let error = (found.value(row) - right).abs() / right.max(*floor);
                ensure!(error <= RELATIVE_ERROR, "its {name} is {:e}, not {right:e}", found.value(row));
                Ok(Tally { largest_error: error, ..Tally::default() })
            }),
            (Wanted::Labels(components), ["id", "component"], [Column::Int(ids), Column::Int(labels)]) => {
                self.check_each(ids.values(), |row, place| {
                    self.check_label(components, ids.value(row), place, labels.value(row))
                })
            }
            _ => bail!("the result has the wrong columns: {fields:?}"),
        }
    }

    /// The tally of the whole right result.
    pub fn total(&self) -> Tally {
        let most_bits = self.quotient.bits.iter().copied().max().unwrap_or(0);
        let all_members: Vec<u128> =
            (0..=most_bits).map(|bits| (0..1 << bits).map(hash_of_member).sum()).collect();
        let tally = |fibre: Vertex| Tally {
            rows: self.quotient.members(fibre),
            fingerprint: hash_of_fibre(fibre as u64)
                .wrapping_mul(all_members[self.quotient.bits[fibre] as usize]),
            largest_error: 0.0,
        };
        (0..self.present.len())
            .filter(|&fibre| self.present[fibre])
            .map(tally)
            .fold(Tally::default(), Add::add)
    }

    /// Checks the sum of the tallies of all the result's rows.
    pub fn conclude(&self, found: Tally) -> Result<()> {
        let right = self.total();
        ensure!(found.rows == right.rows, "it has {} rows, not {}", found.rows, right.rows);
        ensure!(
            found.fingerprint == right.fingerprint,
            "some rows are repeated in place of others, or a component has two labels"
        );
        Ok(())
    }

    /// Checks that each id should have a row, and has `check_value` check the rest of that row.
    fn check_each(
        &self,
        ids: &[i64],
        check_value: impl Fn(usize, LiftedPlace) -> Result<Tally> + Sync,
    ) -> Result<Tally> {
        const ROWS_A_TASK: usize = 1 << 14;
        let check_row = |row: usize| {
            let place = self.quotient.lift.locate(ids[row]).context("it is not in the graph")?;
            ensure!(self.present[place.fibre as Vertex], "it should have no row");
            // A product, so that `total` need not visit every member.
            let fingerprint = hash_of_fibre(place.fibre) * hash_of_member(place.member);
            Ok(check_value(row, place)? + Tally { rows: 1, fingerprint, largest_error: 0.0 })
        };
        let check_from = |first: usize| {
            (first..ids.len().min(first + ROWS_A_TASK)).try_fold(Tally::default(), |sum, row| {
                anyhow::Ok(sum + check_row(row).with_context(|| format!("vertex {}", ids[row]))?)
            })
        };
        let tasks = (0..ids.len()).into_par_iter().step_by(ROWS_A_TASK);
        tasks.map(check_from).try_reduce(Tally::default, |a, b| Ok(a + b))
    }

    /// A label must be a vertex of the row's component, and no larger than the row's id. It is then the smallest if all of the
    /// component has it. So each use of a label adds its hash, and the vertex that is its own label takes away one hash for each
    /// vertex of its component. These cancel only if every label is used by a whole component.
    #[inline]
    fn check_label(&self, components: &Components, id: i64, place: LiftedPlace, label: i64) -> Result<Tally> {
        ensure!(label <= id, "it is smaller than its label, {label}");
        let size = self.quotient.lift.locate(label).and_then(|other| components.size_if_joined(place, other));
        let size = size.with_context(|| format!("it is not joined to its label, {label}"))?;
        let hash = u128::from(splitmix64(splitmix64(label as u64)));
        let taken = if label == id { hash * u128::from(size) } else { 0 };
        Ok(Tally { fingerprint: hash.wrapping_sub(taken), ..Tally::default() })
    }
}

fn hash_of_fibre(fibre: u64) -> u128 {
    splitmix64(fibre).into()
}

fn hash_of_member(member: u64) -> u128 {
    splitmix64(!member).into()
}

//! Adds to a file's rows the values that its folders or its table's log give it.

use std::iter::repeat_n;

use phantom_format::columns::{Column, Field};
use phantom_store::file::File;

use crate::Error;
use crate::split::Batches;

/// A file's rows, with its partition's values in the columns that it lacks.
pub struct Filled {
    batches: Box<dyn Batches>,
    /// The number of each such column, and its one value.
    constants: Vec<(usize, Column)>,
    /// The same for the columns that it has, and that must agree with its folder, each with its name.
    claims: Vec<(usize, Column, String)>,
    path: String,
}

impl Filled {
    /// Fills those of the `fields` that have a `constant`. One that the `file` has is compared with that, if it `must_agree`.
    pub fn wrap(
        batches: Box<dyn Batches>,
        file: &File,
        fields: &[Field],
        constant: impl Fn(&Field) -> Result<Option<Column>, Error>,
        must_agree: impl Fn(&Field) -> bool,
    ) -> Result<Box<dyn Batches>, Error> {
        let mut constants = Vec::new();
        let mut claims = Vec::new();
        for (number, field) in fields.iter().enumerate() {
            if !batches.has(number) {
                constants.extend(constant(field)?.map(|column| (number, column)));
            } else if must_agree(field) {
                claims.extend(constant(field)?.map(|column| (number, column, field.name.clone())));
            }
        }
        if constants.is_empty() && claims.is_empty() {
            return Ok(batches);
        }
        Ok(Box::new(Self { batches, constants, claims, path: file.path.clone() }))
    }
}

impl Batches for Filled {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let Some(mut columns) = self.batches.next_batch()? else { return Ok(None) };
        let rows = columns[0].len();
        for (number, claim, name) in &self.claims {
            if (0..rows).any(|row| columns[*number].get(row) != claim.get(0)) {
                let reason = format!(
                    "its column `{name:.200}` disagrees with its folder, which gives other files theirs; move its rows to \
                     their folders, or give every file that column"
                );
                return Err(Error::at(&self.path, reason));
            }
        }
        for (number, constant) in &self.constants {
            columns[*number] = constant.take(repeat_n(Some(0), rows));
        }
        Ok(Some(columns))
    }

    fn has(&self, field: usize) -> bool {
        self.batches.has(field) || self.constants.iter().any(|&(number, _)| number == field)
    }
}

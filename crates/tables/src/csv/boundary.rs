//! Finds where a split's first record starts, though the first line break in it may be inside quotes.
//!
//! Only reading a file from its start could tell for certain. But a reader that starts anywhere falls into step at the
//! end of the record that it is in, so it is enough to start somewhat early. The reader of the split before checks that
//! it has ended at the same place, so a wrong guess never loses or repeats a row. It is an error, after which the file
//! is read [in one piece](crate::Plan::uncut).

use phantom_store::file::File;

use super::records::{LONGEST_RECORD, Records};
use crate::Error;
use crate::text::dialect::Dialect;

/// How far before a boundary to start. The next is tried if the text does not come out as rows.
const RUN_UPS: [u64; 3] = [64 << 10, 1 << 20, LONGEST_RECORD + (1 << 20)];

/// The records of a file that is not compressed, from the first line that starts at `boundary` or later outside quotes.
/// That line depends on nothing but the file's bytes.
pub fn records_from(file: &File, dialect: &Dialect, boundary: u64) -> Result<Records, Error> {
    let after_line_at = |offset: u64| {
        let mut records = Records::open(file, dialect.syntax, offset)?;
        records.skip_line()?;
        Ok::<_, Error>(records)
    };
    for run_up in RUN_UPS {
        let is_exact = boundary <= dialect.first_row + run_up;
        let mut records = match is_exact {
            true => Records::open(file, dialect.syntax, dialect.first_row)?,
            false => after_line_at(boundary - run_up)?,
        };
        records.width = dialect.names.len();
        // The first record may be the tail of one.
        let mut rows = 0;
        let mut misfits = 0;
        let is_well_formed = loop {
            match records.advance(boundary) {
                Ok(true) => {
                    misfits += usize::from(rows > 0 && records.len() != dialect.names.len());
                    rows += 1;
                }
                Ok(false) => break true,
                Err(_) if records.is_malformed => break false,
                Err(error) => return Err(error),
            }
        };
        if is_well_formed && (is_exact || (rows > 1 && misfits == 0)) {
            return Ok(records);
        }
        if is_exact {
            break;
        }
    }
    // Backing up a byte keeps the record that starts exactly at the boundary.
    after_line_at(boundary - 1)
}

//! Files such as `_b.csv` and `_late/a.csv`, which Spark passes over and DuckDB reads.

use std::collections::BTreeSet;

use phantom_store::file::File;

use super::lacks::Needs;
use super::surveys::{MOST_COLUMN_BYTES, survey_table};
use crate::Error;
use crate::folders::Folders;
use crate::paths::extension;
use crate::split::Format;
use crate::survey::{Reading, Survey};

/// Fails if one of the `hidden` files would give rows to the table that has these `surveys`. It would if it names the table's
/// ids, or has no header and is named or laid out as some text of the table is.
pub fn refuse_rows(
    hidden: &[File],
    surveys: &[Survey],
    reading: &Reading,
    folders: &Folders,
) -> Result<(), Error> {
    let needs = Needs { is_read: &|_| false, needed: &[], kept: &[], folders, in_logs: BTreeSet::new() };
    let has_rows = |Survey { file, format, rows, .. }: &Survey| match format {
        Format::Csv(own) if !own.has_header && *rows > 0 => surveys.iter().any(|other| {
            let Format::Csv(theirs) = &other.format else { return false };
            extension(&other.file) == extension(file)
                || (theirs.syntax.delimiter, theirs.names.len()) == (own.syntax.delimiter, own.names.len())
        }),
        _ => *rows > 0,
    };
    for file in hidden.chunks(1) {
        match survey_table(file, file, reading, &needs, &mut MOST_COLUMN_BYTES.clone()) {
            Err(error) if error.outage().is_some() => return Err(error),
            Ok((own, _)) if own.iter().any(has_rows) => {
                let reason = "it has rows like its table's, but some readers pass over a file or a folder whose name starts with `_`; to load it, \
                              rename it or give its path too, and to leave it out, choose the others with a glob such as '[!_]*'";
                return Err(Error::at(&file[0], reason));
            }
            _ => {}
        }
    }
    Ok(())
}

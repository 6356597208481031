//! Iceberg's deletes by position: files that list the path of a data file and the number of a row in it.

use std::collections::BTreeSet;

use phantom_format::columns::{Field, Kind, Value};
use phantom_lake::RowSet;
use phantom_store::file::File;

use crate::{Error, parquet};

/// What a plan may take to read one such file.
const PLANNING_ALLOWANCE: usize = 8 << 20;

/// The rows that a `file` lists for the data file at one `path`.
pub fn rows(file: File, path: &str, allowance: usize) -> Result<RowSet, Error> {
    let mut rows = RowSet::new();
    visit(file, allowance, |of, row| rows.extend((of == path.as_bytes()).then_some(row)))?;
    Ok(rows)
}

/// The wanted paths of which a `file` lists any row.
pub fn paths(file: File, is_wanted: impl Fn(&str) -> bool) -> Result<BTreeSet<String>, Error> {
    let mut paths = BTreeSet::new();
    visit(file, PLANNING_ALLOWANCE, |path, _| {
        let new = str::from_utf8(path).ok().filter(|&path| !paths.contains(path) && is_wanted(path));
        paths.extend(new.map(str::to_owned));
    })?;
    Ok(paths)
}

fn visit(file: File, allowance: usize, mut take: impl FnMut(&[u8], u64)) -> Result<(), Error> {
    let fields = vec![Field::new("file_path", Kind::Text), Field::new("pos", Kind::Int)];
    for columns in parquet::read_whole(file.clone(), file.open()?, fields, allowance)? {
        let columns = columns?;
        for pair in columns[0].iter().zip(columns[1].iter()) {
            let (Value::String(path), Value::Int(row @ 0..)) = pair else {
                return Err(Error::at(
                    file,
                    "it should list deleted rows by `file_path` and `pos`, and does not",
                ));
            };
            take(path, row as u64);
        }
    }
    Ok(())
}

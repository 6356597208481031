//! Stands in for `delta` and `iceberg` in a build without them. It refuses every table, since its files alone would give
//! deleted and uncommitted rows too.

use phantom_store::Error;

use crate::names::SCHEME;
use crate::{Reason, Storage, Table};

const ADVICE: &str = "this Phantom was built without its feature `lake`; use a build that has the default features, or write the \
                      table's current rows to plain Parquet, and load that";

pub fn read(_path: &str, _version: crate::Wanted, _storage: &Storage) -> Result<Table, Reason> {
    Err(ADVICE.into())
}

pub fn possibly_current(_table: &str, _storage: &Storage) -> Result<Vec<String>, Reason> {
    Err(ADVICE.into())
}

/// Refuses a table that is `named` as one in a catalogue. There is no path for a name of any other kind.
pub fn find_in_catalogue(named: &str) -> Result<Option<String>, Error> {
    match named.starts_with(SCHEME) {
        true => Err(Error::at(named, format!("this Iceberg table cannot be read: {ADVICE}"))),
        false => Ok(None),
    }
}

//! Reads the embedded store of catalogue format 1, which was one redb file.

use std::path::Path;

use bytes::Bytes;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::store::memory::State;

const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
const RECORDS: TableDefinition<u64, &[u8]> = TableDefinition::new("records");

/// Reads the file without changing it. redb repairs a file that was not closed, so it is given a copy.
pub(super) fn read(path: &Path) -> Result<State, Box<dyn std::error::Error>> {
    let bytes = std::fs::read(path)?;
    let copy = InMemoryBackend::new();
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    let database = Database::builder().create_with_backend(copy)?;
    let transaction = database.begin_read()?;
    let head = transaction.open_table(HEAD)?.get(())?.map(|head| Bytes::copy_from_slice(head.value()));
    let mut state = State { head, ..State::default() };
    for entry in transaction.open_table(RECORDS)?.iter()? {
        let (number, record) = entry?;
        state.records.insert(number.value(), Bytes::copy_from_slice(record.value()));
    }
    Ok(state)
}

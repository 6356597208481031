//! Writing under a memory limit. The limit is the process's, so this has a process of its own.

#![cfg(target_os = "linux")]

use std::io;

use phantom_format::columns::{Column, Field, Kind};
use phantom_runtime::{Workers, memory};
use phantom_tables::ParquetWriter;

#[global_allocator]
static ALLOCATOR: memory::CountingAllocator = memory::CountingAllocator;

const LIMIT: usize = 256 << 20;

#[tokio::test]
async fn encoding_a_string_that_fits_only_once_is_stopped_within_the_limit() {
    memory::set_limit(LIMIT as u64);
    let write = async {
        let column = Column::Text(vec!["x".repeat(LIMIT / 3)].into());
        let writer = ParquetWriter::new(io::sink(), &[Field::new("id", Kind::Text)])?;
        writer.columnwise()?.row_group()?.write(column)
    };
    let outcome = Workers::new(1).drive_within_budget(write).await;
    let peak = memory::usage().peak_resident;
    assert!(peak <= LIMIT as u64, "it reached {peak} bytes");
    assert!(outcome.is_err());
}

//! Tells amounts from integers among the decimals that have no fraction.
//!
//! Warehouses write every integer as a `DECIMAL(38, 0)`, so such a column is one of integers, unless its statistics show a value
//! that no int64 holds.

use std::collections::BTreeSet;

use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaDataReader};
use parquet::schema::types::ColumnDescriptor;

/// Whether a column is of decimals that have no fraction, and more digits than an int64.
pub fn may_be_wide(column: &ColumnDescriptor) -> bool {
    column.type_precision() > 18 && column.type_scale() == 0
}

/// The names of the columns in which a `footer` shows such a value.
pub fn names_in(footer: &[u8]) -> Result<BTreeSet<String>, ParquetError> {
    let metadata = ParquetMetaDataReader::decode_metadata(footer)?;
    let is_wide = |chunk: &&ColumnChunkMetaData| {
        let ends = chunk.statistics().into_iter().flat_map(|it| [it.min_bytes_opt(), it.max_bytes_opt()]);
        may_be_wide(chunk.column_descr()) && ends.flatten().any(passes_int64)
    };
    let chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
    Ok(chunks.filter(is_wide).map(|chunk| chunk.column_path().string()).collect())
}

/// `number` is in two's complement, with its highest byte first.
fn passes_int64(number: &[u8]) -> bool {
    let Some((high, [first, ..])) = number.split_last_chunk::<8>() else { return false };
    let sign = if *first < 0x80 { 0 } else { 0xff };
    high.iter().any(|&byte| byte != sign)
}

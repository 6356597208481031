//! Parquet, through the `parquet` crate and its Arrow reader.

mod contain;
mod convert;
mod read;
mod write;

pub use read::{Reader, result_label, survey};
pub use write::ParquetWriter;

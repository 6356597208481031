//! Delta-encoded integers of 32 bits.
//!
//! DuckDB takes their differences in 64 bits, so that one may need 33, which the decoder refuses. The encoding does not depend
//! on the width. So such a column is decoded as 64 bits, of which the lower half is right whoever wrote it.

use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_array::types::{Date32Type, Int32Type, Int64Type, UInt32Type};
use parquet::basic::ConvertedType::{DATE, INT_32, NONE, UINT_32};
use parquet::basic::Type;
use polars_parquet_format::Encoding;

use super::layout::Layout;

/// Whether a chunk is decoded so. Narrower values have no such differences.
pub fn is_widened(Layout { chunk, pages, .. }: &Layout) -> bool {
    let column = chunk.column_descr();
    chunk.column_type() == Type::INT32
        && matches!(
            (column.converted_type(), column.logical_type_ref()),
            (INT_32 | UINT_32 | DATE, _) | (NONE, None)
        )
        && pages.iter().all(|page| page.encoding == Encoding::DELTA_BINARY_PACKED)
}

/// What was `decoded` of a chunk, in the type that its file declares.
pub fn narrowed(layout: &Layout, decoded: &ArrayRef) -> ArrayRef {
    let wide = decoded.as_primitive_opt::<Int64Type>().filter(|_| layout.chunk.column_type() == Type::INT32);
    let Some(wide) = wide else { return decoded.clone() };
    match layout.chunk.column_descr().converted_type() {
        UINT_32 => Arc::new(wide.unary::<_, UInt32Type>(|value| value as u32)),
        DATE => Arc::new(wide.unary::<_, Date32Type>(|value| value as i32)),
        _ => Arc::new(wide.unary::<_, Int32Type>(|value| value as i32)),
    }
}

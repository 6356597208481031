//! How many bytes the rows of one answer may still take. They are counted before they are copied, since one request can
//! name gigabytes of them.

use phantom_api::MAX_ROWS_BYTES;
use phantom_format::columns::{Column, Value};
use phantom_protocol::Fault;
use phantom_runtime::memory;
use serde::{Deserialize, Serialize};

/// In the bytes of [`Column::memory`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Allowance(usize);

impl Allowance {
    /// For the rows that a user picks.
    pub const OF_PICKED_ROWS: Self = Self(MAX_ROWS_BYTES);
    /// For work that only the memory limit bounds.
    pub const UNLIMITED: Self = Self(usize::MAX);

    pub fn of(bytes: usize) -> Self {
        Self(bytes)
    }

    /// For the string ids that an export shows at once, of a row group of so many rows. Its grant has room for these.
    pub fn of_exported_ids(rows: usize) -> Self {
        Self(MAX_ROWS_BYTES + 256 * rows)
    }

    /// Takes so many bytes from it, or refuses the request.
    pub fn spend(&mut self, bytes: usize) -> Result<(), Fault> {
        let most = MAX_ROWS_BYTES >> 20;
        let reason = || format!("the rows take more than {most} MiB; ask for fewer, or export the result");
        self.0 = self.0.checked_sub(bytes).ok_or_else(|| Fault::Input(reason()))?;
        Ok(())
    }

    /// As [`Column::take`], if both it and the node's memory have room for those rows.
    pub fn take(
        &mut self,
        column: &Column,
        rows: impl Iterator<Item = Option<u32>> + Clone,
    ) -> Result<Column, Fault> {
        let size_of_row = |row: Option<u32>| match row.map(|row| column.get(row as usize)) {
            Some(Value::String(string)) => size_of::<u64>() + string.len(),
            _ => size_of::<u64>(),
        };
        let bytes = rows.clone().map(size_of_row).sum();
        self.spend(bytes)?;
        Ok(memory::with_room(bytes, || column.take(rows)))
    }
}

//! The limits of one request. They hold for everyone, the operator too, because they bound what one request
//! can cost the coordinator. What a user may accumulate over many requests is a [quota](crate::Resource).

/// The most bytes in the body of a submission or of a request for an estimate.
pub const MAX_BATCH_BYTES: usize = 32 << 20;

/// The most jobs in one batch.
pub const MAX_BATCH_JOBS: usize = 10_000;

/// The most bytes of JSON in one job. That is about 400,000 sources of 19 digits.
pub const MAX_JOB_BYTES: usize = 8 << 20;

/// The most bytes in the body of a request for a load.
pub const MAX_LOAD_REQUEST_BYTES: usize = 2 << 20;

/// The most bytes in the body of a request for an export.
pub const MAX_EXPORT_REQUEST_BYTES: usize = 512 << 10;

/// The most columns in an exported table.
pub const MAX_EXPORT_COLUMNS: usize = 2000;

/// The most bytes in an export's destination. That is the longest key in S3.
pub const MAX_DESTINATION_BYTES: usize = 1024;

/// The most bytes in the paths, labels and column names of an export's tables. Every node is sent all of them.
pub const MAX_EXPORT_PLAN_BYTES: usize = 8 << 20;

/// The most parts that an export reads: its results times their snapshot's shards. The leader keeps track of each.
pub const MAX_EXPORT_PARTS: usize = 2 << 20;

/// The most chunks of vertex columns that a result's manifest lists.
pub const MAX_MANIFEST_CHUNKS: usize = 250_000;

/// The most text that the ids of one job's sampled sources may have. Its report lists them.
pub const MAX_SAMPLED_ID_BYTES: usize = 32 << 20;

/// The most rows of a result that the nodes pick for one request.
pub const MAX_ROWS: usize = 10_000;

/// The most bytes that those rows may take, counting eight for each value besides its text.
pub const MAX_ROWS_BYTES: usize = 4 << 20;

/// The most bytes in the body of a request for rows.
pub const MAX_ROWS_REQUEST_BYTES: usize = 1 << 20;

/// The most values, ids included, in a result that the coordinator itself hands out as a file.
pub const MAX_DOWNLOAD_VALUES: u64 = 4_000_000;

/// The most bytes in that file, and in the blobs that it is made from.
pub const MAX_DOWNLOAD_BYTES: usize = 64 << 20;

/// The longest job that a result's footer quotes.
pub const MAX_QUOTED_BYTES: usize = 64 << 10;

/// The most failed loads that are listed.
pub const MAX_FAILED_LOADS: usize = 1000;

//! How a node's memory limit is divided.
//!
//! The node bounds its own buffers and caches by these shares. The coordinator hands out the rest to loads,
//! layouts and passes, before they start, so that a node seldom has to stop work under way. It does so only if an
//! estimate was too low: see [`phantom_runtime::memory`].

pub use phantom_runtime::memory::Usage;

const MIB: u64 = 1 << 20;

/// The program, its threads and sockets, and the index of its disk.
pub const PROCESS: u64 = 24 * MIB;

/// A node reads one in so many of its shards at once for the inputs of a pass.
pub const SHARDS_FOR_ONE_AT_ONCE: usize = 4;

/// About how many bytes of a shard's columns are read together before filters run on them, unless one chunk has more.
pub const FILTER_WINDOW: usize = 2 << 20;

/// About the most that a thread holds for its task in a pass or in building a layout, and that its heap then keeps.
const THREAD: u64 = 2 * MIB;

/// The shares of one node's memory, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    /// Work messages in flight.
    pub buffers: u64,
    /// The same when a node sends directly to hundreds of others. What exceeds `buffers` comes out of the slack.
    pub direct_buffers: u64,
    /// Columns and selections kept for later jobs.
    pub cache: u64,
    /// The tables that locate blobs on the disk. They come out of the slack.
    pub tables: u64,
    /// Blobs on their way to and from disks, and what the allocator has not yet given back.
    pub slack: u64,
    /// Loads, layouts and passes.
    pub work: u64,
}

impl Shares {
    /// Divides a limit, if there is one.
    pub fn of(limit: Option<u64>) -> Self {
        let limit = limit.unwrap_or(u64::MAX / 2);
        let buffers = (limit / 16).clamp(MIB, 32 * MIB);
        let cache = (limit / 32).min(1024 * MIB);
        let slack = 8 * MIB + limit / 16;
        let tables = (limit / 128).clamp(MIB, 1024 * MIB);
        Self {
            buffers,
            direct_buffers: limit / 16,
            cache,
            tables,
            slack,
            work: limit.saturating_sub(PROCESS + buffers + cache + slack),
        }
    }

    /// How many threads may work on a pass or a layout. No footprint has their buffers, which come out of the slack.
    pub fn threads(self) -> usize {
        (self.slack / THREAD) as usize
    }

    /// The least limit, in whole mebibytes, that leaves `work` bytes for work.
    pub fn limit_for(work: u64) -> u64 {
        let mut short = 0;
        let mut enough = 1 << 40;
        while short + 1 < enough {
            let middle = (short + enough) / 2;
            *(if Self::of(Some(middle * MIB)).work >= work.max(1) { &mut enough } else { &mut short }) =
                middle;
        }
        enough * MIB
    }
}

/// A size as people read it.
pub fn mebibytes(bytes: u64) -> String {
    format!("{} MiB", bytes.div_ceil(MIB))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_named_in_a_refusal_is_just_enough() {
        for work in [1, 100 * MIB, 1 << 40] {
            let limit = Shares::limit_for(work);
            assert!(Shares::of(Some(limit)).work >= work);
            assert!(Shares::of(Some(limit - MIB)).work < work);
        }
    }
}

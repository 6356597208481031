//! The edge counters of LLVM's SanitizerCoverage, if the program was built with them.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

/// One byte for each edge, read eight at a time: scanning them is most of the cost of a case.
static COUNTERS: OnceLock<&[AtomicU64]> = OnceLock::new();

/// Instrumented code calls this before `main`.
// SAFETY: only a sanitizer's runtime defines the same symbol, and none is linked.
#[unsafe(no_mangle)]
unsafe extern "C" fn __sanitizer_cov_8bit_counters_init(start: *const AtomicU8, end: *const AtomicU8) {
    // SAFETY: LLVM passes the bounds of a writable section of bytes that lasts as long as the program, and
    // any eight bytes are a valid word.
    let (_, words, _) =
        unsafe { std::slice::from_raw_parts(start, end.offset_from_unsigned(start)).align_to() };
    let _ = COUNTERS.set(words);
}

/// Which edges have been taken.
#[derive(Default)]
pub struct Coverage {
    /// All ones in the byte of each.
    seen: Vec<u64>,
}

impl Coverage {
    /// Whether an edge was first taken since the last call.
    pub fn has_grown(&mut self) -> bool {
        let counters = COUNTERS.get().copied().unwrap_or_default();
        self.seen.resize(counters.len(), 0);
        let mut grown = false;
        for (counters, seen) in counters.iter().zip(&mut self.seen) {
            let new = counters.load(Relaxed) & !*seen;
            if new != 0 {
                *seen |= u64::from_ne_bytes(new.to_ne_bytes().map(|count| if count == 0 { 0 } else { 0xff }));
                grown = true;
            }
        }
        grown
    }

    pub fn edges(&self) -> u32 {
        self.seen.iter().map(|seen| seen.count_ones() / 8).sum()
    }
}

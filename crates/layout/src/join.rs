//! Lays sorted parts end to end as lists.
//!
//! The lists' pages become resident only as they are written, and the parts are freed on the way, so the two never
//! take much more memory than one of them.

use phantom_runtime::Workers;

use crate::lists::Lists;
use crate::offsets::{Offsets, ShortOffset};
use crate::packed::Packed;
use crate::sort::Part;

/// In how many steps the parts are freed.
const STEPS: usize = 8;

/// Fewer bytes than this are not worth a step of their own.
const LEAST_STEP: usize = 1 << 20;

impl Lists {
    /// Joins parts that are in order and leave out no row. Entries' numbers are below `limit`.
    pub(crate) fn join(parts: Vec<Part>, limit: usize, workers: &Workers) -> Self {
        let rows = parts.iter().map(|part| part.lengths.len()).sum();
        let lengths = parts.iter().flat_map(|part| part.lengths.to_vec());
        let offsets = Offsets::from_lengths(rows, lengths.map(|length| length as ShortOffset));

        let mut entries = Packed::zeroed(offsets.start(rows), limit);
        let width = entries.width;
        let write = [write::<1>, write::<2>, write::<3>, write::<4>][width - 1];
        let step = (parts.iter().map(|part| part.deltas.size()).sum::<usize>() / STEPS).max(LEAST_STEP);
        let mut unwritten = &mut entries.bytes[..];
        let mut tasks = Vec::new();
        let mut size = 0;
        for part in parts {
            size += part.deltas.size();
            let bytes =
                unwritten.split_off_mut(..part.deltas.len() * width).expect("the parts fill the lists");
            tasks.push((part, bytes));
            if size >= step {
                workers.map(tasks.drain(..), |(part, bytes)| write(&part, bytes));
                workers.release_memory();
                size = 0;
            }
        }
        workers.map(tasks, |(part, bytes)| write(&part, bytes));
        Self { offsets, entries }
    }
}

fn write<const WIDTH: usize>(part: &Part, bytes: &mut [u8]) {
    let deltas = part.deltas.to_vec();
    let mut cells = bytes.as_chunks_mut::<WIDTH>().0.iter_mut().zip(deltas);
    for length in part.lengths.to_vec() {
        let mut entry = 0u32;
        for (cell, delta) in cells.by_ref().take(length as usize) {
            entry = entry.wrapping_add(delta);
            cell.copy_from_slice(&entry.to_le_bytes()[..WIDTH]);
        }
    }
}

//! Bundles the slabs of one split into pieces, and keeps its index.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_format::graph::{Bundle, Form, SplitIndex};

use crate::output::Output;

/// Slabs share a piece up to this size. Whoever wants one of them reads them all.
const BUNDLE_BYTES: usize = 256 << 10;

pub struct SplitWriter<'a> {
    output: &'a Output,
    split: usize,
    bundle: Bundle,
    bundles: Vec<Range<usize>>,
    /// By row, how much wider it is than the one before.
    steps: BTreeMap<u64, i64>,
}

impl<'a> SplitWriter<'a> {
    pub fn new(output: &'a Output, split: usize) -> Self {
        Self { output, split, bundle: Bundle::default(), bundles: Vec::new(), steps: BTreeMap::new() }
    }

    /// Adds the next rows of a column.
    pub fn add(&mut self, column: usize, form: Form, bytes: &[u8]) {
        if self.bundle.size() + bytes.len() > BUNDLE_BYTES {
            self.end_bundle();
        }
        self.bundle.add(column, form, bytes);
    }

    /// Notes that so many `rows` from `next_row` on each take `width` more bytes, and steps over them.
    pub fn widen(&mut self, next_row: &mut u64, rows: usize, width: usize) {
        *self.steps.entry(*next_row).or_default() += width as i64;
        *next_row += rows as u64;
        *self.steps.entry(*next_row).or_default() -= width as i64;
    }

    pub fn finish(mut self) -> SplitIndex {
        self.end_bundle();
        let index = SplitIndex { widths: self.widths(), bundles: self.bundles };
        self.output.push_split(self.split, 0, index.encode());
        self.output.end_split(self.split);
        index
    }

    fn end_bundle(&mut self) {
        if self.bundle.size() > 0 {
            let (columns, bytes) = std::mem::take(&mut self.bundle).finish();
            self.bundles.push(columns);
            self.output.push_split(self.split, self.bundles.len() as u64, bytes);
        }
    }

    /// Widths are rounded up to four binary digits, so that rows which are much alike make one stretch.
    fn widths(&self) -> Vec<(u64, u32)> {
        let mut widths: Vec<(u64, u32)> = Vec::new();
        let mut exact = 0;
        for ((&start, step), &end) in self.steps.iter().zip(self.steps.keys().skip(1)) {
            exact += step;
            let unit = 1 << exact.max(1).ilog2().saturating_sub(3);
            let width = u32::try_from((exact as u64).next_multiple_of(unit)).unwrap_or(u32::MAX);
            match widths.last_mut() {
                Some((rows, last)) if *last == width => *rows += end - start,
                _ => widths.push((end - start, width)),
            }
        }
        widths
    }
}

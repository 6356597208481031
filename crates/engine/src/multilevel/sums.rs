//! Adding up the weights of links that lead to blocks of the same name.

use std::hint::select_unpredictable;

use phantom_runtime::prefetch;

use super::level::Links;
use crate::adjacency::Name;

/// Some rows of sums, one after another. One thread uses it again and again.
#[derive(Default)]
pub(super) struct Sums {
    /// A hash table of the last row. A cell counts all sums since the table was emptied, so those of earlier rows are stale
    /// without being cleared.
    cells: Vec<u32>,
    shift: u32,
    /// What a cell would have for the first of the sums.
    base: u32,
    /// Both go on beyond `len`, where the weights are zero.
    names: Vec<Name>,
    weights: Vec<u64>,
    len: usize,
    row_start: usize,
    renamed: Vec<Name>,
}

impl Sums {
    /// So many links are renamed before any is added, which lets their cache misses overlap.
    const CHUNK: usize = 256;

    #[inline]
    pub fn names(&self) -> &[Name] {
        &self.names[..self.len]
    }

    #[inline]
    pub fn weights(&self) -> &[u64] {
        &self.weights[..self.len]
    }

    pub fn clear(&mut self) {
        self.weights[..self.len].fill(0);
        self.base += std::mem::take(&mut self.len) as u32;
    }

    /// Starts a row of at most so many links. Its first sum is that for the name `own`, even if no link leads there.
    #[inline(always)]
    pub fn start_row(&mut self, own: Name, links: usize) {
        let cells = (16 * links)
            .clamp(2048, 4096)
            .max((4 * links).min(1 << 16))
            .max(links + links / 2)
            .next_power_of_two()
            .min(1 << 31);
        let end = self.len + links + 1;
        if self.cells.len() < cells || self.names.len() < end || self.base as usize + end > u32::MAX as usize
        {
            self.make_room(cells, end);
        }
        self.shift = u32::BITS - cells.ilog2();
        self.row_start = self.len;
        self.cells[cell_of(own, self.shift)] = self.base + self.len as u32;
        self.names[self.len] = own;
        self.len += 1;
    }

    #[cold]
    fn make_room(&mut self, cells: usize, sums: usize) {
        self.cells = vec![0; cells.max(self.cells.len())];
        self.base = 1;
        if self.names.len() < sums {
            // New arrays take memory only as far as they are used.
            let mut names = bytemuck::zeroed_vec(2 * sums);
            let mut weights = vec![0; 2 * sums];
            names[..self.len].copy_from_slice(self.names());
            weights[..self.len].copy_from_slice(self.weights());
            (self.names, self.weights) = (names, weights);
        }
    }

    /// Adds links to the last row, each under the name that `rename` gives for its far end.
    #[inline(always)]
    pub fn add(&mut self, links: Links, rename: impl Fn(u32) -> Name) {
        for first in (0..links.to.len()).step_by(Self::CHUNK) {
            let chunk = links.slice(first..links.to.len().min(first + Self::CHUNK));
            (0..chunk.weights.len()).step_by(8).for_each(|link| prefetch(chunk.weights, link));
            let next = first + Self::CHUNK..links.to.len().min(first + 2 * Self::CHUNK);
            next.step_by(16).for_each(|link| prefetch(links.to, link));
            self.renamed.clear();
            self.renamed.extend(chunk.to.iter().map(|&to| rename(to)));
            match chunk.weights {
                [] => self.add_renamed(std::iter::repeat(1)),
                weights => self.add_renamed(weights.iter().copied()),
            }
        }
    }

    #[inline(always)]
    fn add_renamed(&mut self, weights: impl Iterator<Item = u64>) {
        let Self { shift, base, mut len, .. } = *self;
        let fresh = base + self.row_start as u32;
        let last_cell = (u32::MAX >> shift) as usize;
        let cells = &mut self.cells[..=last_cell];
        let names = &mut self.names[..];
        let sums = &mut self.weights[..names.len()];
        for (&name, weight) in self.renamed.iter().zip(weights) {
            // Whether a name is new cannot be predicted. It is written as if it were, and then always found.
            names[len] = name;
            let mut cell = cell_of(name, shift);
            let position = loop {
                let held = cells[cell & last_cell];
                let position = select_unpredictable(held >= fresh, held.wrapping_sub(base) as usize, len);
                if names[position] == name {
                    break position;
                }
                cell += 1;
            };
            cells[cell & last_cell] = base + position as u32;
            sums[position] += weight;
            len += usize::from(position == len);
        }
        self.len = len;
    }
}

#[inline(always)]
fn cell_of(name: Name, shift: u32) -> usize {
    (name.0.wrapping_mul(0x9e37_79b1) >> shift) as usize
}

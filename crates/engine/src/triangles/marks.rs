//! Finding the higher neighbours that a middle corner shares with each of its lower ones.

use phantom_layout::Entry;

use crate::merge::Sum;

/// A vertex's triangles, and then those of them whose other two corners have an edge each way.
pub type Corners = [Sum<u64>; 2];

/// A hash table of one middle's higher neighbours. It is so sparse that most other vertices fall on an empty cell.
#[derive(Default)]
pub(super) struct Marks {
    /// One more than a position among those neighbours, or 0.
    cells: Vec<u32>,
    shift: u32,
    /// By position: its cell, and the triangles that it has closed.
    marked: Vec<(u32, [u32; 2])>,
    hits: Vec<Entry>,
}

impl Marks {
    #[inline(always)]
    fn cell(shift: u32, entry: Entry) -> usize {
        ((entry.number() as u32).wrapping_mul(0x9e37_79b1) >> shift) as usize
    }

    #[inline]
    pub fn mark(&mut self, higher: &[Entry]) {
        let len = (32 * higher.len()).next_power_of_two().max(2048);
        self.shift = u32::BITS - len.ilog2();
        // A search goes on to the next empty cell, and never wraps around.
        self.cells.resize(self.cells.len().max(len + higher.len()), 0);
        for (&entry, position) in higher.iter().zip(1..) {
            let mut cell = Self::cell(self.shift, entry);
            while self.cells[cell] != 0 {
                cell += 1;
            }
            self.cells[cell] = position;
            self.marked.push((cell as u32, [0; 2]));
        }
    }

    /// Finds the marked vertices in the `list` of a `low` corner. If there are any, gives that corner's count and the middle's.
    #[inline]
    pub fn close(&mut self, higher: &[Entry], low: Entry, list: &[Entry]) -> Option<[Corners; 2]> {
        if self.hits.len() < list.len() {
            self.hits.resize(list.len(), Entry::default());
        }
        let shift = self.shift;
        let cells = &self.cells[..];
        let hits = &mut self.hits[..];
        let mut len = 0;
        for &entry in list {
            hits[len] = entry;
            len += usize::from(cells[Self::cell(shift, entry)] != 0);
        }
        let mut triangles = 0;
        let mut facing_low = 0;
        let mut facing_middle = 0;
        for &entry in &hits[..len] {
            let positions =
                cells[Self::cell(shift, entry)..].iter().map_while(|&it| (it as usize).checked_sub(1));
            if let Some(position) = positions.into_iter().find(|&it| higher[it].number() == entry.number()) {
                triangles += 1;
                facing_low += u64::from(higher[position].mutual());
                facing_middle += u64::from(entry.mutual());
                let [all, facing] = &mut self.marked[position].1;
                *all += 1;
                *facing += u32::from(low.mutual());
            }
        }
        (triangles > 0).then_some([facing_low, facing_middle].map(|mutual| [Sum(triangles), Sum(mutual)]))
    }

    /// Empties the table, and credits the higher corners.
    #[inline]
    pub fn unmark(&mut self, higher: &[Entry], mut credit: impl FnMut(usize, Corners)) {
        for (entry, (cell, closed)) in higher.iter().zip(self.marked.drain(..)) {
            self.cells[cell as usize] = 0;
            if closed[0] > 0 {
                credit(entry.number(), closed.map(|count| Sum(count.into())));
            }
        }
    }
}

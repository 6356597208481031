//! Edges that are listed, given the records of their ends and folded together.

use std::cell::Cell;

use phantom_format::jobs::End;
use phantom_layout::Sweep;

/// Some edges, in runs that are each at one vertex.
pub struct EdgeRuns<'a> {
    /// For each [`End`], its record at each edge.
    pub records: [&'a [u64]; 2],
    /// Where each run ends. None is empty.
    pub ends: &'a [u32],
}

/// Appends one value for each run.
pub(crate) type Fold<'a, M> = dyn Fn(EdgeRuns, &mut Vec<M>) + Sync + 'a;

/// Edges that wait to be folded.
pub(super) struct Chunk<M> {
    /// For each end, where each edge's record is.
    pub places: [Vec<u32>; 2],
    /// For each run, the place of its own record, and where it ends.
    owners: Vec<u32>,
    ends: Vec<u32>,
    records: [Vec<u64>; 2],
    folded: Vec<M>,
}

impl<M> Default for Chunk<M> {
    fn default() -> Self {
        let (places, records) = Default::default();
        Self { places, owners: Vec::new(), ends: Vec::new(), records, folded: Vec::new() }
    }
}

impl<M> Chunk<M> {
    /// Adds an edge, and says whether that fills it.
    #[inline]
    pub fn add(&mut self, own: usize, other: usize) -> bool {
        self.places[End::Other as usize].push(other as u32);
        self.end_run(own);
        self.places[End::Other as usize].len() >= Sweep::CHUNK
    }

    /// Gives a vertex the neighbours that have been listed since the last run ended.
    #[inline]
    pub fn end_run(&mut self, own: usize) {
        let end = self.places[End::Other as usize].len() as u32;
        if self.owners.last() == Some(&(own as u32)) {
            *self.ends.last_mut().expect("each run has an end") = end;
        } else if end > self.ends.last().copied().unwrap_or(0) {
            self.owners.push(own as u32);
            self.ends.push(end);
        }
    }

    /// Folds the edges, hands over each run's owner and value, and empties itself. Each end's records are `from` somewhere.
    pub fn flush(
        &mut self,
        from: [(&[Cell<u64>], usize); 2],
        fold: &Fold<M>,
        take: impl FnOnce(&[u32], &[M]),
    ) {
        if self.ends.is_empty() {
            return;
        }
        if let [(_, 1..), _] = from {
            for (&owner, &end) in self.owners.iter().zip(&self.ends) {
                self.places[End::Own as usize].resize(end as usize, owner);
            }
        }
        for ((records, places), (words, width)) in self.records.iter_mut().zip(&mut self.places).zip(from) {
            records.clear();
            if width == 1 {
                records.extend(places.iter().map(|&place| words[place as usize].get()));
            } else {
                records.resize(places.len() * width, 0);
                // A word at a time, so that the first loop has many cache misses under way at once.
                for word in 0..width {
                    let copies = records[word..].iter_mut().step_by(width).zip(places.iter());
                    copies.for_each(|(copy, &place)| *copy = words[place as usize * width + word].get());
                }
            }
            places.clear();
        }
        self.folded.clear();
        fold(EdgeRuns { records: [&self.records[0], &self.records[1]], ends: &self.ends }, &mut self.folded);
        assert_eq!(self.folded.len(), self.ends.len(), "a fold gives one value for each run");
        take(&self.owners, &self.folded);
        self.owners.clear();
        self.ends.clear();
    }
}

//! One job's value for each edge of a node, and how threads fill those in.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::columns::Kind;
use phantom_format::jobs::Wanted;
use phantom_runtime::memory::with_room;
use phantom_runtime::{Pages, Workers};

use super::exact_sum::ExactSum;
use super::fold::{Folded, TimesWord, weight_word};

/// What a job has [wanted](Wanted) of each edge, by the edge's [number](super::EdgeOrder). The job's `edge_where` has been applied, and its
/// `where` has not.
pub struct EdgeValues {
    wanted: Wanted,
    kind: Kind,
    /// As in [`Folded`].
    words: Pages<u64>,
    /// The times that the words point at.
    arrays: Vec<Vec<u64>>,
}

impl EdgeValues {
    /// So many edges, of which none has a passing row yet.
    pub fn new(wanted: Wanted, kind: Kind, edges: usize, workers: &Workers) -> Self {
        let len = if wanted == Wanted::Presence { edges.div_ceil(64) } else { edges };
        Self { wanted, kind, words: Pages::resident(len, len, workers), arrays: Vec::new() }
    }

    /// What the values are. That of times is their column's.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of::<u64>() * (self.words.len() + self.arrays.iter().map(Vec::len).sum::<usize>())
    }

    /// If only presence was wanted, a bit for each edge.
    pub fn bits(&self) -> Option<&[u64]> {
        matches!(self.wanted, Wanted::Presence).then_some(&self.words)
    }

    /// Whether an edge has a passing row.
    #[inline]
    pub fn has(&self, edge: u32) -> bool {
        match self.bits() {
            Some(bits) => bits[edge as usize / 64] >> (edge % 64) & 1 == 1,
            None => self.words[edge as usize] != 0,
        }
    }

    /// If weights were wanted, that of an edge. It is NaN if no row passes.
    #[inline]
    pub fn weight(&self, edge: u32) -> f64 {
        f64::from_bits(!self.words[edge as usize])
    }

    /// If times were wanted, shows `look` those of an edge. If only presence was, an edge that is there has the time 0.
    #[inline(always)]
    pub fn with_times<R>(&self, edge: u32, look: impl FnOnce(&[i64]) -> R) -> R {
        let word = if self.bits().is_some() { self.has(edge).into() } else { self.words[edge as usize] };
        TimesWord(word).read(|array| &self.arrays[array], look)
    }

    /// Starts loading an edge's weight or times.
    #[inline]
    pub fn prefetch(&self, edge: u32) {
        phantom_runtime::prefetch(&self.words, edge as usize);
    }

    /// Lets many threads fill it in.
    pub fn filling(&mut self) -> Filling<'_> {
        let words = &mut *self.words;
        // SAFETY: the words are borrowed exclusively and aligned to a page, and an atomic has the layout of its integer.
        let words = unsafe { std::slice::from_raw_parts(words.as_mut_ptr().cast(), words.len()) };
        Filling { wanted: &self.wanted, words, arrays: Mutex::new(&mut self.arrays), parts: Mutex::default() }
    }
}

/// Takes what was folded, from any thread and in any order.
pub struct Filling<'a> {
    wanted: &'a Wanted,
    words: &'a [AtomicU64],
    arrays: Mutex<&'a mut Vec<Vec<u64>>>,
    /// For each edge that may have rows in several chunks, the sum or the times that each of those has given it.
    parts: Mutex<BTreeMap<usize, Vec<Vec<u64>>>>,
}

impl Filling<'_> {
    /// Adds the values of the edges from the `first` on.
    pub fn add(&self, first: usize, Folded { words, rest }: Folded) {
        if *self.wanted == Wanted::Presence {
            let mut carried = 0;
            for (offset, &word) in words.iter().chain([&0]).enumerate() {
                let wide = u128::from(word) << (first % 64) | carried;
                carried = wide >> 64;
                // Only the words at either end can also hold edges of another chunk.
                match (wide as u64, (1..words.len() - 1).contains(&offset)) {
                    (0, _) => {}
                    (bits, true) => self.words[first / 64 + offset].store(bits, Relaxed),
                    (bits, false) => _ = self.words[first / 64 + offset].fetch_or(bits, Relaxed),
                }
            }
            return;
        }

        let last = words.len() - 1;
        for (end, at) in [0, last].into_iter().enumerate().take(words.len()).filter(|&(_, at)| words[at] != 0)
        {
            let part = match self.wanted {
                Wanted::Sum(_) => rest[end * rest.len() / 2..][..rest.len() / 2].to_vec(),
                Wanted::Times(_) => {
                    TimesWord(words[at]).read(|_| &rest, |it| bytemuck::cast_slice(it).to_vec())
                }
                _ => {
                    self.words[first + at].fetch_max(words[at], Relaxed);
                    continue;
                }
            };
            self.parts.lock().entry(first + at).or_default().push(part);
        }
        if last < 2 {
            return;
        }
        let mut array = 0;
        if let Wanted::Times(_) = self.wanted {
            let mut arrays = self.arrays.lock();
            array = arrays.len();
            arrays.push(rest);
        }
        for (place, &word) in self.words[first + 1..first + last].iter().zip(&words[1..]) {
            place.store(TimesWord(word).moved_to(array).0, Relaxed);
        }
    }

    /// Joins the parts of each edge, once all have been added.
    pub fn finish(self, workers: &Workers) {
        workers.map(self.parts.into_inner(), |(edge, parts)| {
            let word = if let Wanted::Sum(_) = self.wanted {
                let sums = parts.iter().map(|part| bytemuck::cast_slice(part)[0]);
                weight_word(sums.fold(ExactSum::default(), ExactSum::plus).value())
            } else {
                // Each part is freed as its copy is touched, so the times of a very long edge are not held twice.
                let mut times = Vec::with_capacity(parts.iter().map(Vec::len).sum());
                parts.into_iter().for_each(|part| with_room(size_of_val(&*part), || times.extend(part)));
                times.sort_unstable_by_key(|&time| time as i64);
                times.dedup();
                let mut arrays = self.arrays.lock();
                arrays.push(times);
                TimesWord::pointing_at(0..TimesWord::WHOLE).moved_to(arrays.len() - 1).0
            };
            self.words[edge].store(word, Relaxed);
        });
    }
}

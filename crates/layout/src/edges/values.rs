//! One job's value for each edge of a node, and how threads fill those in.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_format::columns::{Bitmap, Kind};
use phantom_format::jobs::{FloatSum, Wanted};
use phantom_runtime::memory::with_room;
use phantom_runtime::{Pages, Workers};

use super::differences::Shared;
use super::fold::{Folded, TimesWord, sum_word};

/// What a job has [wanted](Wanted) of each edge, by the edge's [number](super::EdgeOrder). The job's `edge_where` has been applied, and its
/// `where` has not.
pub struct EdgeValues {
    wanted: Wanted,
    kind: Kind,
    /// As in [`Folded`], with 0 for an edge that has no passing row. For presence, a bit for each edge.
    words: Pages<u64>,
    /// If it shares its weights with other jobs, the words are there instead.
    shared: Option<Shared>,
    /// The times that the words point at.
    arrays: Vec<Vec<u64>>,
    range: WeightRange,
}

/// One more than the word of the least weight that is not 0, and the bits of the greatest. Both are 0 if there is none.
#[derive(Default)]
struct WeightRange([AtomicU64; 2]);

impl WeightRange {
    fn add(&self, words: &[u64]) {
        // The word of 0 is the greatest, and one more wraps.
        let ends = words
            .iter()
            .fold([0, 0], |[least, most], &word| [least.max(word.wrapping_add(1)), most.max(!word)]);
        self.0.iter().zip(ends).for_each(|(all, end)| _ = all.fetch_max(end, Relaxed));
    }
}

impl EdgeValues {
    /// So many edges, of which none has a passing row yet.
    pub fn new(wanted: Wanted, kind: Kind, edges: usize, workers: &Workers) -> Self {
        let len = if wanted == Wanted::Presence { edges.div_ceil(64) } else { edges };
        Self {
            wanted,
            kind,
            words: Pages::resident(len, len, workers),
            shared: None,
            arrays: Vec::new(),
            range: WeightRange::default(),
        }
    }

    pub(super) fn take_words(&mut self) -> Pages<u64> {
        std::mem::replace(&mut self.words, Pages::zeroed(0))
    }

    pub(super) fn with_words_in(self, shared: Shared) -> Self {
        Self { shared: Some(shared), ..self }
    }

    #[inline(always)]
    fn word(&self, edge: u32) -> u64 {
        self.shared.as_ref().map_or_else(|| self.words[edge as usize], |shared| shared.word(edge as usize))
    }

    /// What the values are. That of times is their column's.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of::<u64>() * (self.words.len() + self.arrays.iter().map(Vec::len).sum::<usize>())
            + self.shared.as_ref().map_or(0, Shared::size)
    }

    /// If only presence was wanted, a bit for each edge.
    #[inline]
    pub fn bits(&self) -> Option<&[u64]> {
        matches!(self.wanted, Wanted::Presence).then_some(&self.words)
    }

    /// Whether an edge has a passing row.
    #[inline]
    pub fn has(&self, edge: u32) -> bool {
        match self.bits() {
            Some(bits) => bits[edge as usize / 64] >> (edge % 64) & 1 == 1,
            None => self.word(edge) != 0,
        }
    }

    /// If weights were wanted, that of an edge. It is NaN if no row passes.
    #[inline]
    pub fn weight(&self, edge: u32) -> f64 {
        f64::from_bits(!self.word(edge))
    }

    /// Reads those of consecutive edges, from a multiple of 64 on.
    #[inline]
    pub fn read_weights(&self, first: usize, weights: &mut [f64]) {
        let words: &mut [u64] = bytemuck::cast_slice_mut(weights);
        match &self.shared {
            Some(shared) => shared.read(first, words),
            None => words.copy_from_slice(&self.words[first..first + words.len()]),
        }
        words.iter_mut().for_each(|word| *word = !*word);
    }

    /// If weights were wanted, bounds on those that are not 0, if there are any.
    pub fn range_of_weights(&self) -> Option<[f64; 2]> {
        let [least, most] = self.range.0.each_ref().map(|end| end.load(Relaxed));
        (most > 0).then(|| [!(least - 1), most].map(f64::from_bits))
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
        match &self.shared {
            Some(shared) => shared.prefetch(edge as usize),
            None => phantom_runtime::prefetch(&self.words, edge as usize),
        }
    }

    /// Lets many threads fill it in.
    pub fn filling(&mut self) -> Filling<'_> {
        let words = &mut *self.words;
        // SAFETY: the words are borrowed exclusively and aligned to a page, and an atomic has the layout of its integer.
        let words = unsafe { std::slice::from_raw_parts(words.as_mut_ptr().cast(), words.len()) };
        Filling {
            wanted: &self.wanted,
            words,
            arrays: Mutex::new(&mut self.arrays),
            range: &self.range,
            parts: Mutex::default(),
        }
    }
}

/// Takes what was folded, from any thread and in any order.
pub struct Filling<'a> {
    wanted: &'a Wanted,
    words: &'a [AtomicU64],
    arrays: Mutex<&'a mut Vec<Vec<u64>>>,
    range: &'a WeightRange,
    /// For each edge that may have rows in several chunks, the sum or the times that each of those has given it.
    parts: Mutex<BTreeMap<usize, Vec<Vec<u64>>>>,
}

impl Filling<'_> {
    /// Adds the values of the edges from the `first` on.
    pub fn add(&self, first: usize, Folded { present, words, rest }: Folded) {
        if *self.wanted == Wanted::Presence {
            return self.add_bits(first, &present);
        }
        let Some(last) = words.len().checked_sub(1) else { return };
        let bits = present.words();
        let ends = [bits.iter().position(|&word| word != 0), bits.iter().rposition(|&word| word != 0)];
        let [low, high] = ends.map(|at| at.expect("an edge is present for each word"));
        let outer = [64 * low + bits[low].trailing_zeros() as usize, 64 * high + bits[high].ilog2() as usize];
        for (end, at) in [0, last].into_iter().enumerate().take(words.len()) {
            let part = match self.wanted {
                Wanted::Sum(_) => rest[end * rest.len() / 2..][..rest.len() / 2].to_vec(),
                Wanted::Times(_) => {
                    TimesWord(words[at]).read(|_| &rest, |it| bytemuck::cast_slice(it).to_vec())
                }
                _ => {
                    self.words[first + outer[end]].fetch_max(words[at], Relaxed);
                    self.range.add(&words[at..=at]);
                    continue;
                }
            };
            self.parts.lock().entry(first + outer[end]).or_default().push(part);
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
        let mut words = &words[1..last];
        if let Wanted::Sum(_) | Wanted::Least(_) = self.wanted {
            self.range.add(words);
        }
        for (at, places) in self.words[first..].chunks(64).enumerate().take(high + 1).skip(low) {
            let mut left = bits[at]
                & !(u64::from(at == low) << (outer[0] % 64))
                & !(u64::from(at == high) << (outer[1] % 64));
            for &word in
                words.split_off(..left.count_ones() as usize).expect("a word for each edge that is present")
            {
                places[left.trailing_zeros() as usize].store(TimesWord(word).moved_to(array).0, Relaxed);
                left &= left - 1;
            }
        }
    }

    pub(super) fn add_bits(&self, first: usize, present: &Bitmap) {
        let words = present.words();
        let mut carried = 0;
        for (offset, &word) in words.iter().chain([&0]).enumerate() {
            let wide = u128::from(word) << (first % 64) | carried;
            carried = wide >> 64;
            // Only the words at either end can also hold edges of another chunk.
            match (wide as u64, (1..words.len().saturating_sub(1)).contains(&offset)) {
                (0, _) => {}
                (bits, true) => self.words[first / 64 + offset].store(bits, Relaxed),
                (bits, false) => _ = self.words[first / 64 + offset].fetch_or(bits, Relaxed),
            }
        }
    }

    /// Joins the parts of each edge, once all have been added.
    pub fn finish(self, workers: &Workers) {
        workers.map(self.parts.into_inner(), |(edge, parts)| {
            let word = if let Wanted::Sum(_) = self.wanted {
                let sums = parts.iter().map(|part| bytemuck::cast_slice(part)[0]);
                let word = sum_word(sums.fold(FloatSum::NOTHING, FloatSum::plus));
                self.range.add(&[word]);
                word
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

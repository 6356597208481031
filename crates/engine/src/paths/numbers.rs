//! Rows of numbers with one for each lane, which are read and written a cache line at a time.
//!
//! A vertex may be a sender in one lane and a target in the next, so one thread may read a line while another writes
//! it. The writer then leaves the reader's lanes as they were, and each number is read and written whole.

use std::array::from_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::{Workers, prefetch};

use super::arrays::Lanes;
use crate::cells::Words;

/// The most lanes in a cache line. The widest rows have two lines, and all others one.
pub(super) const LINE: usize = 8;

/// Calls a function whose first generic parameter is the number of lanes in a line, given the width of a row.
macro_rules! for_width {
    ($width:expr, $this:ident . $function:ident $arguments:tt) => {
        match $width {
            1 => $this.$function::<1> $arguments,
            2 => $this.$function::<2> $arguments,
            4 => $this.$function::<4> $arguments,
            _ => $this.$function::<{ super::numbers::LINE }> $arguments,
        }
    };
}

pub(super) use for_width;

pub(super) struct Numbers {
    words: Words,
    width: usize,
}

impl Numbers {
    /// The width is a power of two.
    pub fn new(rows: usize, width: usize, workers: &Workers) -> Self {
        Self { words: Words::zeroed(rows * width, workers), width }
    }

    pub fn size(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// A view that a loop can hold in registers.
    #[inline]
    pub fn view(&self) -> View<'_> {
        View { words: &self.words, width: self.width }
    }
}

#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    words: &'a [AtomicU64],
    pub width: usize,
}

impl<'a> View<'a> {
    #[inline(always)]
    pub fn get(self, row: usize, lane: usize) -> f64 {
        f64::from_bits(self.words[row * self.width + lane].load(Relaxed))
    }

    #[inline(always)]
    pub fn set(self, row: usize, lane: usize, value: f64) {
        self.words[row * self.width + lane].store(value.to_bits(), Relaxed);
    }

    /// The lines of all rows, end to end.
    #[inline(always)]
    pub fn lines<const N: usize>(self) -> &'a [[AtomicU64; N]] {
        self.words.as_chunks().0
    }

    /// The logarithm of the number of lines in a row.
    #[inline(always)]
    pub fn shift(self) -> usize {
        usize::from(self.width > LINE)
    }

    /// A row's numbers in some lanes, and zero in the rest, as two lines. It reads no line that has none of the lanes.
    #[inline(always)]
    pub fn row<const N: usize>(self, row: usize, lanes: Lanes) -> [[f64; N]; 2] {
        let lines = self.lines::<N>();
        let [first, last] = self.lines_of(row, lanes);
        [only(lanes_in(0, lanes), load(&lines[first])), only(lanes_in(1, lanes), load(&lines[last]))]
    }

    /// The first and the last line of a row that hold any of some lanes.
    #[inline(always)]
    fn lines_of(self, row: usize, lanes: Lanes) -> [usize; 2] {
        let last = usize::from(lanes_in(1, lanes) != 0);
        let first = usize::from(lanes_in(0, lanes) == 0) & last;
        [first, last].map(|line| row << self.shift() | line)
    }

    /// Starts loading those lines of a row that hold any of some lanes.
    #[inline(always)]
    pub fn prefetch<const N: usize>(self, row: usize, lanes: Lanes) {
        self.lines_of(row, lanes).into_iter().for_each(|line| prefetch(self.lines::<N>(), line));
    }
}

/// Those of some lanes that are in a line of their row, counted from its first.
#[inline(always)]
pub(super) fn lanes_in(line: usize, lanes: Lanes) -> u8 {
    (lanes >> (line * LINE)) as u8
}

/// For each set of four lanes, all the bits of those that are in it.
#[repr(align(64))]
struct Selectors([[u64; 4]; 16]);

static SELECTORS: Selectors = {
    let mut selectors = [[0; 4]; 16];
    let mut place = 0;
    while place < 64 {
        let (lanes, lane) = (place / 4, place % 4);
        selectors[lanes][lane] = if lanes >> lane & 1 == 1 { u64::MAX } else { 0 };
        place += 1;
    }
    Selectors(selectors)
};

/// The numbers of some lanes, and zero in the rest.
#[inline(always)]
pub(super) fn only<const N: usize>(lanes: u8, numbers: [f64; N]) -> [f64; N] {
    let selectors = [lanes % 16, lanes / 16].map(|lanes| &SELECTORS.0[usize::from(lanes)]);
    from_fn(|lane| f64::from_bits(numbers[lane].to_bits() & selectors[lane / 4][lane % 4]))
}

/// Adds lane by lane. Adding zero leaves the bits of a number that is not negative as they were.
#[inline(always)]
pub(super) fn plus<const N: usize>(one: [f64; N], other: [f64; N]) -> [f64; N] {
    from_fn(|lane| one[lane] + other[lane])
}

#[inline(always)]
pub(super) fn load<const N: usize>(line: &[AtomicU64; N]) -> [f64; N] {
    #[cfg(all(target_feature = "avx2", not(miri)))]
    if N >= 4 {
        let mut numbers = [0.0; N];
        for (numbers, words) in numbers.as_chunks_mut::<4>().0.iter_mut().zip(line.as_chunks::<4>().0) {
            let vector: std::arch::x86_64::__m256d;
            // SAFETY: this does what four relaxed loads do, which the compiler would not join.
            unsafe {
                std::arch::asm!(
                    "vmovupd {}, [{}]",
                    out(ymm_reg) vector,
                    in(reg) words,
                    options(readonly, nostack, preserves_flags),
                );
            }
            *numbers = bytemuck::cast(vector);
        }
        return numbers;
    }
    line.each_ref().map(|word| f64::from_bits(word.load(Relaxed)))
}

/// No other thread may be writing the line.
#[inline(always)]
pub(super) fn store<const N: usize>(line: &[AtomicU64; N], numbers: [f64; N]) {
    #[cfg(all(target_feature = "avx2", not(miri)))]
    if N >= 4 {
        for (&numbers, words) in numbers.as_chunks::<4>().0.iter().zip(line.as_chunks::<4>().0) {
            let vector: std::arch::x86_64::__m256d = bytemuck::cast(numbers);
            // SAFETY: this does what four relaxed stores do.
            unsafe {
                std::arch::asm!(
                    "vmovupd [{}], {}",
                    in(reg) words,
                    in(ymm_reg) vector,
                    options(nostack, preserves_flags),
                );
            }
        }
        return;
    }
    line.iter().zip(numbers).for_each(|(word, number)| word.store(number.to_bits(), Relaxed));
}

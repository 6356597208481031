//! Rows of numbers with one for each lane, which are read and written a cache line at a time.
//!
//! A vertex may be a sender in one lane and a target in the next, so one thread may read a line while another writes
//! it. The writer then leaves the reader's lanes as they were, and each number is read and written whole.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::{Workers, prefetch};

use super::arrays::Lanes;
use crate::cells::Words;

/// The most lanes in a cache line.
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

    /// The first or the second line of a row.
    #[inline(always)]
    pub fn line<const N: usize>(self, row: usize, line: usize) -> Line<'a, N> {
        Line(self.words[row * self.width + line * LINE..].first_chunk().expect("the row has that line"))
    }

    #[inline(always)]
    pub fn prefetch_line(self, row: usize, line: usize) {
        prefetch(self.words, row * self.width + line * LINE);
    }

    /// Starts loading those lines of a row that hold any of some lanes.
    #[inline(always)]
    pub fn prefetch(self, row: usize, lanes: Lanes) {
        self.prefetch_line(row, usize::from(lanes_in(0, lanes) == 0));
        self.prefetch_line(row, usize::from(lanes_in(1, lanes) != 0));
    }
}

/// Those of some lanes that are in a line, counted from its first.
#[inline(always)]
pub(super) fn lanes_in(line: usize, lanes: Lanes) -> u8 {
    (lanes >> (line * LINE)) as u8
}

/// The lines that hold any of some lanes, each with those.
#[inline(always)]
pub(super) fn lines_of(lanes: Lanes) -> impl Iterator<Item = (usize, u8)> {
    (0..2).map(move |line| (line, lanes_in(line, lanes))).filter(|&(_, lanes)| lanes != 0)
}

/// The numbers of `one` in some lanes, and those of `other` in the rest.
#[inline(always)]
pub(super) fn blend<const N: usize>(lanes: u8, one: [f64; N], other: [f64; N]) -> [f64; N] {
    std::array::from_fn(
        |lane| if u64::from(lanes) & 1 << lane == 1 << lane { one[lane] } else { other[lane] },
    )
}

/// The numbers of `N` consecutive lanes.
#[derive(Clone, Copy)]
pub(super) struct Line<'a, const N: usize>(&'a [AtomicU64; N]);

impl<const N: usize> Line<'_, N> {
    #[inline(always)]
    pub fn load(self) -> [f64; N] {
        #[cfg(target_feature = "avx2")]
        if N >= 4 {
            let mut numbers = [0.0; N];
            for (numbers, words) in numbers.as_chunks_mut::<4>().0.iter_mut().zip(self.0.as_chunks::<4>().0) {
                let vector: std::arch::x86_64::__m256d;
                // SAFETY: this does what four relaxed loads do, which the compiler would not join.
                unsafe {
                    std::arch::asm!("vmovupd {}, [{}]", out(ymm_reg) vector, in(reg) words, options(readonly, nostack, preserves_flags));
                }
                *numbers = bytemuck::cast(vector);
            }
            return numbers;
        }
        self.0.each_ref().map(|word| f64::from_bits(word.load(Relaxed)))
    }

    /// No other thread may be writing the line.
    #[inline(always)]
    pub fn store(self, numbers: [f64; N]) {
        #[cfg(target_feature = "avx2")]
        if N >= 4 {
            for (&numbers, words) in numbers.as_chunks::<4>().0.iter().zip(self.0.as_chunks::<4>().0) {
                let vector: std::arch::x86_64::__m256d = bytemuck::cast(numbers);
                // SAFETY: this does what four relaxed stores do.
                unsafe {
                    std::arch::asm!("vmovupd [{}], {}", in(reg) words, in(ymm_reg) vector, options(nostack, preserves_flags));
                }
            }
            return;
        }
        self.0.iter().zip(numbers).for_each(|(word, number)| word.store(number.to_bits(), Relaxed));
    }
}

//! Cuts many plain rows into fields at once, 64 bytes at a time, in the block where they lie.
//!
//! A row is *plain* if it is one line of the right width whose quotes, if it has any, only surround whole fields. That is
//! nearly every row. Any other ends the run and is left to [`Records`](super::records::Records), which decides what it is.

use wide::u8x32;

use crate::text::cell::Cell;
use crate::text::dialect::Syntax;

const LANES: usize = 64;
/// An integer is read from so many bytes that end where it does.
const WINDOW: usize = 24;
/// A run's text and its fields' ends stay in the cache while each of its columns is read.
pub const RUN_BYTES: usize = 32 << 10;

/// Some consecutive plain rows.
pub struct Run<'a> {
    text: &'a [u8],
    /// Where each field starts, row by row, and then where the next row would.
    starts: &'a [u32],
    width: usize,
    quote: Option<u8>,
}

impl<'a> Run<'a> {
    /// The plain rows of this `width` that `text` starts with. `starts` is only memory to use.
    pub fn find(text: &'a [u8], syntax: &Syntax, width: usize, starts: &'a mut Vec<u32>) -> Self {
        starts.clear();
        starts.push(0);
        let mut scanner =
            Scanner { syntax, follows_end: 1, follows_close: 0, follows_return: 0, is_quoted: 0 };
        let mut rows = 0;
        'scan: for (number, bytes) in text.as_chunks().0.iter().enumerate() {
            let Marks { mut ends, line_ends, odd } = scanner.marks(bytes);
            // Only what comes before the first odd byte counts.
            ends &= odd.wrapping_sub(1) & !odd;
            while ends != 0 {
                let lane = ends.trailing_zeros();
                ends &= ends - 1;
                starts.push((number * LANES) as u32 + lane + 1);
                let is_full = starts.len() - 1 == (rows + 1) * width;
                if is_full != (line_ends >> lane & 1 == 1) {
                    break 'scan;
                }
                rows += usize::from(is_full);
            }
            if odd != 0 {
                break;
            }
        }
        Self { text, starts: &starts[..=rows * width], width, quote: syntax.quote }
    }

    #[inline]
    pub fn rows(&self) -> usize {
        (self.starts.len() - 1) / self.width
    }

    pub fn is_utf8(&self) -> bool {
        let text = &self.text[..self.start_of(self.rows())];
        text.is_ascii() || str::from_utf8(text).is_ok()
    }

    /// Keeps only the first `rows`.
    pub fn truncate(&mut self, rows: usize) {
        self.starts = &self.starts[..=rows * self.width];
    }

    /// Where a `row` starts, or the run ends.
    #[inline]
    pub fn start_of(&self, row: usize) -> usize {
        self.starts[row * self.width] as usize
    }

    /// That of a field, or what ends it if it is empty.
    #[inline]
    pub fn first_byte(&self, row: usize, position: usize) -> u8 {
        self.text[self.bounds(row, position).0]
    }

    #[inline]
    fn bounds(&self, row: usize, position: usize) -> (usize, usize) {
        let field = row * self.width + position;
        (self.starts[field] as usize, self.starts[field + 1] as usize - 1)
    }

    #[inline(always)]
    pub fn cell(&self, row: usize, position: usize) -> Cell<'a> {
        let (start, end) = self.bounds(row, position);
        match self.text[start..end].trim_ascii() {
            [first, text @ .., _] if Some(*first) == self.quote => Cell { text, quoted: true },
            text => Cell { text: super::records::without_padding(text), quoted: false },
        }
    }

    /// A cell's value if it is up to 18 digits with no leading zero.
    #[inline(always)]
    pub fn integer(&self, row: usize, position: usize) -> Option<i64> {
        let (start, end) = self.bounds(row, position);
        let text = &self.text[..end];
        let text = text.strip_suffix(b"\r").unwrap_or(text);
        match text.last_chunk() {
            Some(window) => last_number(window, text.len() - start),
            None => early_number(text, text.len() - start),
        }
    }
}

/// As [`last_number`], where `text` is shorter than a window.
#[cold]
fn early_number(text: &[u8], length: usize) -> Option<i64> {
    let mut window = [0; WINDOW];
    window[WINDOW - text.len()..].copy_from_slice(text);
    last_number(&window, length)
}

/// The number in the last `length` bytes of a `window`. All lengths up to 16 take the same branches.
#[inline(always)]
fn last_number(window: &[u8; WINDOW], length: usize) -> Option<i64> {
    const ONES: u64 = u64::MAX / 255;
    const MASKS: [[u8; WINDOW]; 2] = [[0; WINDOW], [u8::MAX; WINDOW]];
    if !(1..=18).contains(&length) {
        return None;
    }
    let (words, _) = window.as_chunks();
    let (masks, _) = MASKS.as_flattened()[length..length + WINDOW].as_chunks();
    let mut strays = u64::from((window[WINDOW - length] == b'0') & (length > 1));
    let mut eight_digits = |number: usize| {
        let digits = (u64::from_le_bytes(words[number]) ^ (ONES * 0x30)) & u64::from_le_bytes(masks[number]);
        // A byte is a digit if neither it nor it plus 118 reaches 128. Then neighbours are joined into pairs, fours and eight.
        strays |= (digits | digits.wrapping_add(ONES * 118)) & (ONES * 128);
        let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
        let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
        fours.wrapping_mul(10_000 << 32 | 1) >> 32
    };
    let highest = if length > 16 { eight_digits(0) } else { 0 };
    let join = |high: u64, low: u64| high.wrapping_mul(100_000_000).wrapping_add(low);
    let number = join(join(highest, eight_digits(1)), eight_digits(2));
    (strays == 0).then_some(number as i64)
}

/// What 64 bytes have in them, with a bit for each.
struct Marks {
    /// The delimiters outside quotes, and the `line_ends`.
    ends: u64,
    line_ends: u64,
    /// The bytes that no plain row has.
    odd: u64,
}

/// Each of its bits says something of the last byte that it has seen.
struct Scanner<'a> {
    syntax: &'a Syntax,
    follows_end: u64,
    follows_close: u64,
    follows_return: u64,
    is_quoted: u64,
}

impl Scanner<'_> {
    #[inline]
    fn marks(&mut self, bytes: &[u8; LANES]) -> Marks {
        let (halves, _) = bytes.as_chunks();
        let halves = [halves[0], halves[1]].map(u8x32::from_array);
        let find = |byte: u8| {
            let [low, high] = halves.map(|half| u64::from(half.simd_eq(u8x32::splat(byte)).to_bitmask()));
            low | high << 32
        };
        // The bytes that follow some, with the help of the bit that is carried from one call to the next.
        let after = |bits: u64, carry: &mut u64| bits << 1 | std::mem::replace(carry, bits >> 63);
        let Syntax { delimiter, quote, escape, comment, .. } = *self.syntax;

        let quotes = quote.map_or(0, find);
        // A byte is within quotes if an odd number of them come before it, itself included.
        let parity = [1, 2, 4, 8, 16, 32].iter().fold(quotes, |bits, shift| bits ^ bits << shift);
        let quoted = parity ^ self.is_quoted.wrapping_neg();
        self.is_quoted = quoted >> 63;
        let line_ends = find(b'\n');
        let returns = find(b'\r');
        let ends = (find(delimiter) & !quoted) | line_ends;
        let starts = after(ends, &mut self.follows_end);

        let mut odd = find(0) | escape.map_or(0, |escape| find(escape.byte));
        odd |= (line_ends | returns) & quoted;
        odd |= after(returns, &mut self.follows_return) & !line_ends;
        odd |= quotes & quoted & !starts;
        odd |= after(quotes & !quoted, &mut self.follows_close) & !(ends | returns);
        if delimiter == b' ' {
            odd |= (starts & (ends | returns)) | find(b'\t') | find(b'\x0c') | comment.map_or(0, find);
        }
        Marks { ends, line_ends, odd }
    }
}

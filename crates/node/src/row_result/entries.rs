//! What a row leaves on one side of a vertex or of a link: its place, its home, and the words that frames fold there.

use phantom_algorithms::rows::{Facts, Place};
use phantom_bsp::{Error, Frame, FrameReader, sort_words};

/// Where a row is, and whether its frames are wanted. No two entries on one side of one place have the same.
#[derive(Clone, Copy)]
pub struct Home(pub i64);

impl Home {
    const ROW_BITS: u32 = 17;
    const CHUNK_BITS: u32 = 28;

    /// That of a row that is only in others' frames has its position in the chunk, and that of a *probe* has its position among the chunk's
    /// selected rows.
    #[inline]
    pub fn new(rank: usize, chunk: usize, row: u32, is_probe: bool) -> Self {
        Self(
            ((rank << Self::CHUNK_BITS | chunk) as i64) << Self::ROW_BITS
                | i64::from(row) << 1
                | i64::from(is_probe),
        )
    }

    #[inline]
    pub fn is_probe(self) -> bool {
        self.0 & 1 == 1
    }

    #[inline]
    pub fn row(self) -> u32 {
        (self.0 % (1 << Self::ROW_BITS)) as u32 >> 1
    }

    #[inline]
    pub fn rank_and_chunk(self) -> (usize, usize) {
        let both = (self.0 >> Self::ROW_BITS) as usize;
        (both >> Self::CHUNK_BITS, both % (1 << Self::CHUNK_BITS))
    }
}

const KEYS: usize = 0;
const TIMES: usize = 1;
const HOMES: usize = 2;
const FIRST_WORD: usize = 3;

/// Some entries, as a column each of keys, times and homes, and one for each word of their side.
pub struct Entries(Vec<Vec<i64>>);

/// The order of all entries, in which no two are equal.
pub type Position = (Place, i64);

/// Entries in order of place.
pub struct Sorted {
    pub places: Vec<Place>,
    /// The position that each had before.
    pub arrivals: Vec<u32>,
    /// By position among all the plan's words.
    words: Vec<Vec<i64>>,
}

impl Sorted {
    pub fn facts(&self) -> Facts<'_> {
        Facts { places: &self.places, words: &self.words }
    }
}

/// Adds some rows of `columns` to a frame, from which [`Entries::append`] can read them.
pub fn put<'a>(frame: Frame, columns: impl IntoIterator<Item = &'a Vec<i64>>, rows: &[u32]) -> Frame {
    let mut picked = Vec::with_capacity(rows.len());
    columns.into_iter().fold(frame, |frame, column| {
        picked.clear();
        picked.extend(rows.iter().map(|&row| column[row as usize]));
        frame.numbers(picked.iter().copied())
    })
}

impl Entries {
    /// None, on a side that has so many words.
    pub fn new(words: usize) -> Self {
        Self(vec![Vec::new(); FIRST_WORD + words])
    }

    pub fn len(&self) -> usize {
        self.0[KEYS].len()
    }

    pub fn columns(&self) -> &[Vec<i64>] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(Vec::clear);
    }

    pub fn append(&mut self, frame: &mut FrameReader) -> Result<(), Error> {
        self.0.iter_mut().try_for_each(|column| frame.numbers_after(column))
    }

    #[inline]
    pub fn position(&self, entry: usize) -> Position {
        (self.place(entry), self.0[HOMES][entry])
    }

    #[inline]
    fn place(&self, entry: usize) -> Place {
        (self.0[KEYS][entry], self.0[TIMES][entry])
    }

    #[inline]
    pub fn home(&self, entry: u32) -> Home {
        Home(self.0[HOMES][entry as usize])
    }

    /// `words` has the position of each of its side's words among the plan's.
    pub fn sort(&self, words: &[usize]) -> Sorted {
        let arrivals = self.order();
        let mut all = vec![Vec::new(); words.last().map_or(0, |last| last + 1)];
        for (&word, column) in words.iter().zip(&self.0[FIRST_WORD..]) {
            all[word] = arrivals.iter().map(|&entry| column[entry as usize]).collect();
        }
        Sorted {
            places: arrivals.iter().map(|&entry| self.place(entry as usize)).collect(),
            arrivals,
            words: all,
        }
    }

    /// Each entry becomes one word: its key, as many high bits of its time as fit, and its number. The times that those bits do not
    /// tell apart are compared afterwards.
    fn order(&self) -> Vec<u32> {
        let [(least_key, key_bits), (earliest, time_bits)] = [KEYS, TIMES].map(|column| {
            let (least, most) =
                self.0[column].iter().fold((i64::MAX, i64::MIN), |(a, b), &it| (a.min(it), b.max(it)));
            (least, u64::BITS - most.abs_diff(least).leading_zeros())
        });
        let entry_bits = usize::BITS - self.len().leading_zeros();
        let kept_bits = time_bits.min(u64::BITS.saturating_sub(key_bits + entry_bits));
        let word = |(entry, (&key, &time)): (u64, (&i64, &i64))| {
            let time = time.abs_diff(earliest).unbounded_shr(time_bits - kept_bits);
            (key.abs_diff(least_key) << kept_bits | time) << entry_bits | entry
        };
        let mut words = Vec::from_iter((0..).zip(self.0[KEYS].iter().zip(&self.0[TIMES])).map(word));
        sort_words(&mut words, &mut Vec::new());
        let entry = |word: u64| (word % (1 << entry_bits)) as u32;
        if kept_bits < time_bits {
            for alike in
                words.chunk_by_mut(|a, b| a >> entry_bits == b >> entry_bits).filter(|it| it.len() > 1)
            {
                alike.sort_unstable_by_key(|&word| self.0[TIMES][entry(word) as usize]);
            }
        }
        words.into_iter().map(entry).collect()
    }
}

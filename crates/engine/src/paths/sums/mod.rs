//! Adding up, for each row of some links, the numbers of its senders. The sums of a row are made in one place, and are complete
//! when they are handed on. `wide` keeps them in registers, if the processor allows.

#[cfg(all(target_arch = "x86_64", not(miri)))]
mod wide;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_runtime::{prefetch, prefetch_address};

use super::arrays::{Lanes, Link, MOST_SOURCES, Member, position_among};
use super::levels::Numbers;
use super::senders::{Head, Senders};
use crate::lanes::ones;

/// Sums are handed on once they are this many, or are of this many rows. That makes one batch, or one part of a level.
const MOST_NUMBERS: usize = 8192;
pub(super) const MOST_ROWS: usize = 2048;

/// A sender's numbers are fetched this many links ahead, and its head twice as many.
const AHEAD: usize = 32;

/// Is given rows in ascending order, each with the lanes that it has sums in, and those sums.
pub(super) type Sink<'a> = dyn FnMut(&[Member], &[f64]) + 'a;

/// What a thread reuses from task to task. It must be [finished](Self::finish) before it is given other senders.
pub(super) struct Sums {
    rows: Vec<Member>,
    /// The first `len` are those rows'. There is room for all lanes of one more, and for a vector beyond that.
    numbers: Vec<f64>,
    len: usize,
    /// The last row, which later links may add to, and its sums by lane.
    open: Member,
    open_sums: [f64; MOST_SOURCES],
    /// Where rows of one lane are listed, before it is known how many they are.
    lone_rows: [u32; MOST_ROWS],
}

/// The sums of one row, by lane.
trait Accumulator {
    fn load(sums: &[f64; MOST_SOURCES]) -> Self;

    fn store(self, sums: &mut [f64; MOST_SOURCES]);

    /// Starts loading what [`add`](Self::add) reads.
    fn fetch(numbers: Numbers, lanes: Lanes);

    /// Adds the `wanted` ones of some numbers, which are those of some lanes.
    ///
    /// # Safety
    /// There must be a number for each of the lanes, which no thread is writing.
    unsafe fn add(&mut self, numbers: Numbers, lanes: Lanes, wanted: Lanes);

    /// Moves the sums of some lanes, which are all that are not zero, to the start of a list. It may overwrite the rest.
    fn drain(&mut self, lanes: Lanes, out: &mut [f64; ROW_ROOM]);
}

const ROW_ROOM: usize = MOST_SOURCES + 8;

impl Accumulator for [f64; MOST_SOURCES] {
    #[inline(always)]
    fn load(sums: &Self) -> Self {
        *sums
    }

    #[inline(always)]
    fn store(self, sums: &mut Self) {
        *sums = self;
    }

    #[inline(always)]
    fn fetch(numbers: Numbers, lanes: Lanes) {
        let last = (lanes.count_ones() as usize).saturating_sub(1);
        prefetch_address(numbers.start);
        prefetch_address(numbers.skip(last / 2).start);
        prefetch_address(numbers.skip(last).start);
    }

    #[inline(always)]
    unsafe fn add(&mut self, numbers: Numbers, lanes: Lanes, wanted: Lanes) {
        // SAFETY: by the caller's promise.
        ones(wanted).for_each(|lane| self[lane] += unsafe { numbers.get(position_among(lanes, lane)) });
    }

    #[inline(always)]
    fn drain(&mut self, lanes: Lanes, out: &mut [f64; ROW_ROOM]) {
        ones(lanes).zip(out).for_each(|(lane, out)| *out = std::mem::take(&mut self[lane]));
    }
}

impl Default for Sums {
    fn default() -> Self {
        let numbers = vec![0.0; MOST_NUMBERS + 2 * ROW_ROOM];
        Self {
            rows: Vec::new(),
            numbers,
            len: 0,
            open: Member::default(),
            open_sums: [0.0; _],
            lone_rows: [0; _],
        }
    }
}

impl Sums {
    /// Adds along links that go on in ascending order of row, each in those of its lanes that its sender has. They have none but
    /// `lanes`, and their senders must be in the set.
    pub fn add(&mut self, mut links: &[Link], senders: &Senders, lanes: Lanes, sink: &mut Sink) {
        while !links.is_empty() {
            let added = match senders.have_one_lane {
                true => self.add_in_one_lane(links, senders.numbers(), lanes),
                false => self.add_until_full(links, senders.heads(), lanes),
            };
            links = &links[added..];
            if self.len >= MOST_NUMBERS || self.rows.len() >= MOST_ROWS * 7 / 8 {
                self.hand_on(sink);
            }
        }
    }

    /// Hands on all that is left.
    pub fn finish(&mut self, sink: &mut Sink) {
        let mut sums = self.open_sums;
        self.close_row(&mut sums);
        self.open_sums = sums;
        self.hand_on(sink);
    }

    fn hand_on(&mut self, sink: &mut Sink) {
        if !self.rows.is_empty() {
            sink(&self.rows, &self.numbers[..self.len]);
        }
        self.rows.clear();
        self.len = 0;
    }

    /// As [`add_until_full`](Self::add_until_full), given each sender's only number. Rows are short, so nothing branches where one ends.
    #[inline(never)]
    fn add_in_one_lane(&mut self, links: &[Link], numbers: &[AtomicU64], lanes: Lanes) -> usize {
        let first = self.rows.len();
        let added = links.len().min(MOST_ROWS - 1 - first);
        let open_sum = &mut self.open_sums[lanes.trailing_zeros() as usize % MOST_SOURCES];
        let mut sum = *open_sum;
        let mut row = if self.open.lanes == 0 { links[0].row } else { self.open.number };
        let sums: &mut [f64; MOST_ROWS] = self.numbers.first_chunk_mut().expect("there is room for more");
        self.lone_rows[first] = row;
        sums[first] = sum;
        let mut last = first;
        links.iter().take(2 * AHEAD).for_each(|link| prefetch(numbers, link.far as usize));
        for (position, link) in links[..added].iter().enumerate() {
            prefetch(numbers, links.get(position + 2 * AHEAD).unwrap_or(link).far as usize);
            // It is 1 within a row and 0 at the start of one. The compiler would turn any comparison of rows into a branch.
            let is_same = (1.0 - f64::from(link.row.wrapping_sub(row))).max(0.0);
            let number = f64::from_bits(numbers[link.far as usize].load(Relaxed));
            sum = sum.mul_add(is_same, number);
            last += usize::from(link.row != row);
            row = link.row;
            self.lone_rows[last % MOST_ROWS] = row;
            sums[last % MOST_ROWS] = sum;
        }
        self.open = Member { number: row, lanes };
        *open_sum = sum;
        self.rows.extend(self.lone_rows[first..last].iter().map(|&number| Member { number, lanes }));
        self.len = last;
        added
    }

    /// Says how many of the links it has added.
    #[inline(never)]
    fn add_until_full(&mut self, links: &[Link], heads: &[Head], _lanes: Lanes) -> usize {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if _lanes.count_ones() > 1 && wide::is_available() {
            // SAFETY: the processor has the instructions.
            return unsafe { wide::add_until_full(self, links, heads, _lanes) };
        }
        self.add_with::<[f64; MOST_SOURCES]>(links, heads)
    }

    #[inline(always)]
    fn add_with<A: Accumulator>(&mut self, links: &[Link], heads: &[Head]) -> usize {
        let fetch_head = |link: &Link| prefetch(heads, link.far as usize);
        let fetch_numbers = |link: &Link| {
            let head = &heads[link.far as usize];
            A::fetch(head.numbers(), head.lanes());
        };
        links.iter().take(2 * AHEAD).for_each(fetch_head);
        links.iter().take(AHEAD).for_each(fetch_numbers);
        let mut sums = A::load(&self.open_sums);
        let mut added = 0;
        for link in links {
            if link.row != self.open.number {
                self.close_row(&mut sums);
                self.open.number = link.row;
                if self.len >= MOST_NUMBERS || self.rows.len() + 1 >= MOST_ROWS {
                    break;
                }
            }
            if let Some(later) = links.get(added + 2 * AHEAD) {
                fetch_head(later);
            }
            if let Some(later) = links.get(added + AHEAD) {
                fetch_numbers(later);
            }
            let head = &heads[link.far as usize];
            let wanted = head.lanes() & link.lanes;
            // SAFETY: a sender has those numbers until the step is over.
            unsafe { sums.add(head.numbers(), head.lanes(), wanted) };
            self.open.lanes |= wanted;
            added += 1;
        }
        sums.store(&mut self.open_sums);
        added
    }

    #[inline(always)]
    fn close_row(&mut self, sums: &mut impl Accumulator) {
        if self.open.lanes != 0 {
            sums.drain(self.open.lanes, self.numbers[self.len..].first_chunk_mut().expect("a row has room"));
            self.len += self.open.count();
            self.rows.push(self.open);
            self.open.lanes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use phantom_layout::{Assignment, Layout, Mirroring};
    use phantom_runtime::Workers;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::paths::arrays::first_lanes;

    const SENDERS: usize = 40;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn with_either_set_of_instructions_each_row_gets_the_sums_of_the_lanes_that_it_shares(
            of_senders in vec((any::<Lanes>(), 0..64u32, any::<bool>()), SENDERS),
            entries in vec((0..3u32, 0..SENDERS as u32, any::<Lanes>()), 1..900),
            width in 2..=64usize,
        ) {
            let workers = Workers::inline();
            let shards = phantom_format::graph::build_shards(&Vec::from_iter(0..SENDERS as i64), &[], 1);
            let assignment = Assignment { ranks: vec![0], sizes: vec![SENDERS as u32], nodes: 1 };
            let layout = Layout::build(&assignment, 0, shards, Mirroring::Partial, &workers).unwrap();
            let senders = Senders::new(&layout, width, &workers);
            let number = |sender: usize, lane: usize| (1 + sender * 64 + lane) as f64;
            let mut words = vec![[0u32; 2 * MOST_SOURCES]; SENDERS];
            for (sender, (words, &(lanes, shift, are_narrow))) in words.iter_mut().zip(&of_senders).enumerate() {
                let member = Member::new(sender, (lanes | 1) << shift);
                let numbers = Numbers { start: words.as_mut_ptr(), are_narrow };
                // SAFETY: the words have room for all lanes, and outlive the senders' use.
                unsafe {
                    ones(member.lanes).enumerate().for_each(|(at, lane)| numbers.set(at, number(sender, lane)));
                    senders.add([(member, numbers)].into_iter());
                }
            }
            let mut row = 0;
            let links = Vec::from_iter(entries.iter().map(|&(gap, far, lanes)| {
                row += gap / 2;
                Link { row, far, lanes: lanes & first_lanes(width) }
            }));
            let mut expected = std::collections::BTreeMap::new();
            for link in &links {
                for lane in ones(link.lanes & senders.heads()[link.far as usize].lanes()) {
                    *expected.entry((link.row, lane)).or_insert(0.0) += number(link.far as usize, lane);
                }
            }
            // One lane is always added in plain instructions.
            for lanes in [first_lanes(width), 1] {
                let mut got = Vec::new();
                let mut sink = |rows: &[Member], sums: &[f64]| {
                    let pairs = rows.iter().flat_map(|row| ones(row.lanes).map(|lane| (row.number, lane)));
                    got.extend(pairs.zip(sums.iter().copied()));
                };
                let mut sums = Sums::default();
                links.chunks(700).for_each(|links| sums.add(links, &senders, lanes, &mut sink));
                sums.finish(&mut sink);
                prop_assert_eq!(got, Vec::from_iter(expected.clone()));
            }
        }
    }
}

//! Adding up, for each row of some lists, the values that its entries point at.
//!
//! The rows are cut into *blocks* that one thread sums at a time. A block is read from the layout's compressed lists,
//! or from a plain copy if there is memory for one. That copy leaves out each edge that no lane has, so a job with a
//! narrow filter pays for its own subgraph, and has its rows in order of length, so their ends are easy to predict.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_format::groups::GROUP;
use phantom_layout::{Entry, Lists, Piece, Sweep};

use super::MOST_LANES;
use super::code::Code;
use super::edges::{Listed, masked};
use super::vectors::with_widest_vectors;
use super::weights::Effects;

/// The most rows and entries in a block. What it is expanded to fits in a core's own cache.
const WEIGHT: usize = 1 << 14;

/// How many reads at random are started before the first is used.
const AHEAD: usize = 128;

/// Rows that are at least this long are not put in order, since one wrong prediction is little beside their entries.
const LONG: usize = 64;

/// Lists to be summed, and perhaps others with the same rows whose entries stand for the values from an index on.
#[derive(Clone, Copy)]
pub(super) struct Table<'a> {
    pub lists: &'a Lists,
    pub edges: Listed<'a>,
    pub beside: Option<(&'a Lists, Listed<'a>, usize)>,
    /// The lanes of a row of values.
    pub width: usize,
}

pub(super) struct Block {
    pub piece: Piece,
    plain: Option<Plain>,
    /// Present if it is one of several that share a row.
    hub: Option<Arc<Hub>>,
}

/// Some rows' entries, as the indices of values.
#[derive(Default)]
struct Plain {
    indices: Vec<i32>,
    effects: Effects,
    /// A row, counted from the block's first, and where its indices end. A row may come more than once.
    ends: Vec<(u32, u32)>,
}

/// A row that is too long for one block. Whoever adds the last part has the whole sum.
struct Hub {
    parts: usize,
    /// How many parts have been added, and their sum.
    so_far: Mutex<(usize, [f64; MOST_LANES])>,
}

/// The values that indices stand for.
#[derive(Clone, Copy)]
pub(super) struct Values<'a, R> {
    pub rows: &'a [Cell<R>],
    /// How many indices are masters'. The values of the others start at twice as many rows.
    pub masters: usize,
    /// Whether the masters' values are the first rows, or else those that follow them.
    pub is_first_half: bool,
}

/// What a thread reuses from block to block.
#[derive(Default)]
pub(super) struct Scratch {
    expanded: Plain,
    chunk: Vec<Entry>,
    chunk_ends: Vec<(u32, u32)>,
    lanes: Vec<u16>,
    sums: Vec<f64>,
}

impl Block {
    /// Cuts some rows into blocks of at most `most_rows`.
    pub fn cut(lists: &Lists, rows: Range<usize>, most_rows: usize) -> Vec<Self> {
        let windows = rows.clone().step_by(most_rows).map(|first| first..rows.end.min(first + most_rows));
        let pieces: Vec<Piece> = windows.flat_map(|window| lists.pieces(window, WEIGHT)).collect();
        let mut blocks = Vec::new();
        for parts in pieces.chunk_by(|a, b| a.rows == b.rows) {
            let hub = (parts.len() > 1).then(|| Hub { parts: parts.len(), so_far: Mutex::default() }.into());
            blocks.extend(parts.iter().map(|piece| Self {
                piece: piece.clone(),
                plain: None,
                hub: hub.clone(),
            }));
        }
        blocks
    }

    /// The memory of its plain copy.
    pub fn size(&self) -> usize {
        self.plain.as_ref().map_or(0, |plain| {
            size_of_val(&plain.indices[..]) + plain.effects.size() + size_of_val(&plain.ends[..])
        })
    }

    /// Makes a plain copy of the entries that have a lane in common with their row, if those are at most `most_eighths`
    /// of all, and takes its memory from `room`. Says whether it did.
    pub fn make_plain(
        &mut self,
        table: Table,
        lanes_of_row: impl Fn(usize) -> u16,
        lanes_at: impl Fn(usize) -> u16,
        most_eighths: usize,
        room: &AtomicUsize,
        scratch: &mut Scratch,
    ) -> bool {
        self.expand(table, scratch);
        let Plain { indices, effects, ends } = &mut scratch.expanded;
        // These reads are at random, and overlap only in a loop of their own.
        scratch.lanes.clear();
        scratch.lanes.extend(indices.iter().map(|&index| lanes_at(index as usize)));
        effects.restrict(&mut scratch.lanes);
        // Effects go where their entries do, so it is the entries' places that are sifted and put in order.
        let originals =
            (effects.size() > 0).then(|| std::mem::replace(indices, (0..indices.len() as i32).collect()));
        let mut lengths = vec![0u32; self.piece.rows.len()];
        let mut kept = 0;
        let mut start = 0;
        for (row, end) in ends.iter_mut() {
            let lanes = lanes_of_row(self.piece.rows.start + *row as usize);
            let first_kept = kept;
            // Which entries stay is too random for a branch, so each is written and only those are counted.
            for position in start..if lanes == 0 { start } else { *end as usize } {
                indices[kept] = indices[position];
                kept += usize::from(scratch.lanes[position] & lanes != 0);
            }
            lengths[*row as usize] += (kept - first_kept) as u32;
            start = *end as usize;
            *end = kept as u32;
        }
        let rows = lengths.iter().filter(|&&length| length > 0).count();
        let bytes = kept * size_of::<i32>() + effects.most_bytes_of(kept) + rows * size_of::<(u32, u32)>();
        if kept * 8 <= start * most_eighths
            && room.try_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok()
        {
            let plain = self.plain.insert(Plain::by_length(&indices[..kept], ends, lengths, rows));
            if let Some(originals) = originals {
                plain.effects = effects.select(&plain.indices, table.width);
                plain.indices.iter_mut().for_each(|place| *place = originals[*place as usize]);
            }
        }
        self.plain.is_some()
    }

    /// The sum of each of its rows, lane by lane, which is zero if there are no values. A hub's sum is given for only one
    /// of its blocks.
    pub fn sums<'s, C: Code, const W: usize>(
        &self,
        table: Table,
        values: Option<Values<[C; W]>>,
        scratch: &'s mut Scratch,
    ) -> Option<&'s mut [[f64; W]]> {
        scratch.sums.clear();
        scratch.sums.resize(self.piece.rows.len() * W, 0.0);
        if let Some(values) = values {
            self.add_up(table, values, scratch);
        }
        let sums = scratch.sums.as_chunks_mut().0;
        self.hub.as_ref().is_none_or(|hub| hub.add(&mut sums[0])).then_some(sums)
    }

    fn add_up<C: Code, const W: usize>(&self, table: Table, values: Values<[C; W]>, scratch: &mut Scratch) {
        let locate = values.locator();
        let (ends, effects) = match &self.plain {
            Some(plain) => {
                scratch.expanded.indices.clear();
                scratch.expanded.indices.extend(plain.indices.iter().copied().map(locate));
                (&plain.ends, &plain.effects)
            }
            None => {
                self.expand(table, scratch);
                scratch.expanded.indices.iter_mut().for_each(|index| *index = locate(*index));
                (&scratch.expanded.ends, &scratch.expanded.effects)
            }
        };
        let places = &mut scratch.expanded.indices;
        places.extend([0; AHEAD]);
        let sums = scratch.sums.as_chunks_mut().0;
        // SAFETY: the locator gives only places within the rows, counted from the start of their second half.
        unsafe {
            let origin = values.rows.as_ptr().add(values.masters);
            match (&effects.lanes[..], &effects.weights[..]) {
                // Only a walk of several lanes in full precision has these.
                _ if const { W > 1 && size_of::<C>() == size_of::<f64>() }
                    && !effects.lane_weights.is_empty() =>
                {
                    let (weights, lists) = (&effects.lane_weights[..], &effects.lists[..]);
                    add_rows(origin, places, ends, sums, move |at, row| {
                        let weights = weights[at].spread::<W>(lists);
                        std::array::from_fn(|lane| row[lane].term() * weights[lane])
                    })
                }
                ([], []) => add_rows(origin, places, ends, sums, |_, row| row.map(C::term)),
                (lanes, []) => {
                    add_rows(origin, places, ends, sums, |at, row| masked(row, lanes[at]).map(C::term))
                }
                (_, weights) => {
                    add_rows(origin, places, ends, sums, |at, row| row.map(|it| it.term() * weights[at]))
                }
            }
        }
    }

    /// Reads its entries from the compressed lists.
    fn expand(&self, table: Table, scratch: &mut Scratch) {
        let Scratch { expanded, chunk, chunk_ends, .. } = scratch;
        expanded.indices.clear();
        expanded.ends.clear();
        expanded.effects.clear();
        chunk.resize(Sweep::CHUNK + GROUP, Entry::default());
        chunk_ends.resize(Sweep::CHUNK + 1, (0, 0));
        let chunk_ends = chunk_ends.first_chunk_mut().expect("there is room for a chunk's rows");
        let rows = self.piece.rows.clone();
        let mut append = |lists: &Lists, edges: Listed, piece: &Piece, first_index: usize| {
            let mut sweep = lists.sweep(piece);
            while let Some((positions, chunk_rows)) = sweep.next_chunk(chunk, chunk_ends) {
                let before = expanded.indices.len() as u32;
                let ends = chunk_ends[..chunk_rows]
                    .iter()
                    .map(|&(row, end)| (row - rows.start as u32, before + end));
                expanded.ends.extend(ends);
                let entries = &chunk[..positions.len()];
                expanded.indices.extend(entries.iter().map(|entry| (first_index + entry.number()) as i32));
                expanded.effects.extend(edges, positions, entries);
            }
        };
        append(table.lists, table.edges, &self.piece, 0);
        // Of a hub's blocks, the first has the entries of the other lists.
        if let Some((lists, edges, first_index)) = table.beside
            && (self.hub.is_none() || self.piece.entries.start == table.lists.span(rows.clone()).start)
        {
            append(lists, edges, &lists.piece(rows.clone()), first_index);
        }
    }
}

impl Plain {
    /// The same rows, each once and in order of length. So many of the `lengths` are not zero.
    fn by_length(indices: &[i32], ends: &[(u32, u32)], lengths: Vec<u32>, rows: usize) -> Self {
        let mut next_of_length = [0; LONG + 2];
        lengths.iter().for_each(|&length| next_of_length[LONG.min(length as usize) + 1] += 1);
        (1..next_of_length.len()).for_each(|length| next_of_length[length] += next_of_length[length - 1]);
        let mut order = vec![0; lengths.len()];
        for (row, &length) in lengths.iter().enumerate() {
            let next = &mut next_of_length[LONG.min(length as usize)];
            order[*next] = row;
            *next += 1;
        }

        let mut plain = Self {
            indices: vec![0; indices.len()],
            effects: Effects::default(),
            ends: Vec::with_capacity(rows),
        };
        let mut cursors = lengths;
        let mut end = 0;
        for &row in &order[order.len() - rows..] {
            end += std::mem::replace(&mut cursors[row], end);
            plain.ends.push((row as u32, end));
        }
        let mut start = 0;
        for &(row, end) in ends {
            let part = &indices[start as usize..end as usize];
            plain.indices[cursors[row as usize] as usize..][..part.len()].copy_from_slice(part);
            cursors[row as usize] += end - start;
            start = end;
        }
        plain
    }
}

impl Hub {
    /// Adds one block's part. If that was the last, it is replaced by the whole sum.
    fn add(&self, part: &mut [f64]) -> bool {
        let mut so_far = self.so_far.lock();
        so_far.0 += 1;
        for (part, sum) in part.iter_mut().zip(&mut so_far.1) {
            *sum += *part;
            *part = *sum;
        }
        let is_last = so_far.0 == self.parts;
        if is_last {
            *so_far = Default::default();
        }
        is_last
    }
}

impl<R> Values<'_, R> {
    /// Tells where an index's value is, counted from the second half of the masters' rows. An index that is beyond the
    /// rows stands for the last, so where mirrors hold no values, one row of zeros does for them all.
    fn locator(&self) -> impl Fn(i32) -> i32 + Copy + use<R> {
        assert!(self.rows.len() > 2 * self.masters, "there are rows for both halves, and at least one more");
        let masters = self.masters as i32;
        let last = (self.rows.len() - self.masters - 1).min(i32::MAX as usize) as u32;
        let shift = if self.is_first_half { masters } else { 0 };
        move |index| {
            let index = (index as u32).min(last) as i32;
            index - if index < masters { shift } else { 0 }
        }
    }
}

/// Adds to each row's sum the values at its places, which are followed by [`AHEAD`] more. `terms` is given the number of each place
/// and its values.
///
/// # Safety
/// Each place, counted from `origin`, must be that of a value which no other thread writes.
#[inline(never)]
unsafe fn add_rows<C: Code, const W: usize>(
    origin: *const Cell<[C; W]>,
    places: &[i32],
    ends: &[(u32, u32)],
    sums: &mut [[f64; W]],
    terms: impl Fn(usize, [C; W]) -> [f64; W],
) {
    // SAFETY: by the caller's promise.
    with_widest_vectors(
        #[inline(always)]
        move || unsafe { add_rows_inline(origin, places, ends, sums, terms) },
    )
}

/// # Safety
/// As for [`add_rows`].
#[inline(always)]
unsafe fn add_rows_inline<C: Code, const W: usize>(
    origin: *const Cell<[C; W]>,
    places: &[i32],
    ends: &[(u32, u32)],
    sums: &mut [[f64; W]],
    terms: impl Fn(usize, [C; W]) -> [f64; W],
) {
    let load = |place: i32| phantom_runtime::prefetch_address(origin.wrapping_offset(place as isize));
    let mut count = 0;
    let mut read = |place: i32, later: i32| {
        load(later);
        count += 1;
        // SAFETY: by the caller's promise.
        terms(count - 1, unsafe { (*origin.offset(place as isize)).get() })
    };
    let add = |a: [f64; W], b: [f64; W]| std::array::from_fn(|lane| a[lane] + b[lane]);
    places[..AHEAD].iter().copied().for_each(load);
    let mut start = 0;
    for &(row, end) in ends {
        let mut now = &places[start..end as usize];
        let mut later = &places[start + AHEAD..end as usize + AHEAD];
        let mut sum = sums[row as usize];
        // With few lanes, each addition would wait for the one before.
        while W <= 4
            && let Some(([a, b, c, d], rest)) = now.split_first_chunk()
            && let Some(([e, f, g, h], later_rest)) = later.split_first_chunk()
        {
            sum = add(sum, add(add(read(*a, *e), read(*b, *f)), add(read(*c, *g), read(*d, *h))));
            now = rest;
            later = later_rest;
        }
        sums[row as usize] =
            now.iter().zip(later).fold(sum, |sum, (&place, &later)| add(sum, read(place, later)));
        start = end as usize;
    }
}

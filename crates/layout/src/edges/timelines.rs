//! A shard's *timelines*: the rows that leave each of its vertices and those that arrive there, in order of time.
//!
//! Stored rows are in the order of the blocks, so one vertex's are spread over every chunk of many shards. Here they lie together,
//! with all their columns. Vertices are dealt to *bands* by their indices, so that threads share one shard and each sorts within its cache.

use std::ops::{Range, RangeInclusive};

use phantom_format::columns::{Bitmap, Column, Field, Kind, Narrow};
use phantom_format::graph::{Malformed, ROWS_A_CHUNK, ShardId, Topology};
use phantom_runtime::Workers;
use phantom_runtime::memory::with_room;

use crate::numbering::Address;

/// About how many rows a band has, unless that would make too many bands.
const BAND_ROWS: usize = 1 << 16;
const MOST_BANDS: usize = 1024;

/// Consecutive stored rows of the block between a shard and another.
#[derive(Clone)]
pub struct BlockRows {
    /// The block's other shard.
    pub other: ShardId,
    /// The number in the block of the first row's edge.
    pub first_edge: u64,
    /// The number of its chunk at the block's holder, and of its first row there.
    pub place: [usize; 2],
    /// A bit for each row, which is set for the first and wherever another edge's rows begin.
    pub starts: Bitmap,
    /// Every edge column.
    pub columns: Vec<Narrow>,
}

impl BlockRows {
    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(self.starts.words()) + self.columns.iter().map(Narrow::memory).sum::<usize>()
    }
}

/// The rows at the vertices of one shard. A row within the shard is there twice.
pub struct Timelines {
    shard: ShardId,
    /// They are a power of two.
    bands: Vec<Band>,
    /// The position among the edge columns of the one that orders the rows.
    time: Option<usize>,
}

/// The rows at the vertices whose indices have the same lowest bits. Each has a *position*.
pub struct Band {
    /// Where the rows that leave each vertex start, and then those that arrive there. One more says where the last end.
    starts: Vec<u32>,
    /// The index of each row's other end, and below that so many bits of its shard.
    far: Narrow,
    shard_bits: u32,
    columns: Vec<Narrow>,
}

/// One end of a row, on its way to its position.
#[derive(Clone, Copy)]
struct End {
    /// Its place in its band's starts.
    list: u32,
    /// The row's number among all of the shard's.
    row: u32,
    far: i64,
}

impl Timelines {
    /// The edge column that orders a snapshot's timelines: its first timestamp, or else its first date, or else its last integer.
    pub fn time_among(fields: &[Field]) -> Option<usize> {
        let first = |kind| fields.iter().position(|field| field.kind == kind);
        let last_integer = || fields.iter().rposition(|field| field.kind == Kind::Int);
        first(Kind::Timestamp).or(first(Kind::Date)).or_else(last_integer)
    }

    /// Those of a shard, from the rows of all its blocks in any order, which have these `fields`. Without any field, each edge is one row
    /// and none need be given.
    pub fn new(
        topology: &Topology,
        mut stored: Vec<BlockRows>,
        fields: &[Field],
        workers: &Workers,
    ) -> Result<Self, Malformed> {
        let others = (0..topology.shards()).map(ShardId);
        let edges = workers.map(others.clone(), |other| edges_of(topology, other));
        if fields.is_empty() {
            stored = others.zip(&edges).flat_map(|(other, edges)| one_row_each(other, edges.len())).collect();
        }
        let rows: usize = stored.iter().map(|it| it.starts.len()).sum();
        let fits = |it: &BlockRows| {
            it.first_edge.saturating_add(it.starts.count() as u64) <= edges[it.other.index()].len() as u64
        };
        if rows > u32::MAX as usize / 2 || !stored.iter().all(fits) {
            return Err(Malformed::Invalid("rows lack their edges, or are too many"));
        }
        let bands = (rows / BAND_ROWS).clamp(1, MOST_BANDS).next_power_of_two();
        let shard_bits = topology.shards().next_power_of_two().ilog2();

        let firsts = stored.iter().scan(0, |next, it| Some(std::mem::replace(next, *next + it.starts.len())));
        let mut piles = vec![Vec::new(); bands];
        let deal = |(rows, first): (&BlockRows, usize)| {
            deal(rows, first, &edges[rows.other.index()], topology.shard(), bands, shard_bits)
        };
        for dealt in workers.map(stored.iter().zip(firsts), deal) {
            piles.iter_mut().zip(dealt).for_each(|(piles, pile)| piles.push(pile));
        }
        drop(edges);

        let whole_column = |at: usize| {
            let parts = workers.map(&stored, |it| it.columns[at].widen());
            with_room(parts.iter().map(Column::memory).sum(), || Column::concat(fields[at].kind, &parts))
        };
        let time = Self::time_among(fields);
        let mut times = time.map(whole_column);
        let lists = 2 * (topology.vertices() as usize).div_ceil(bands);
        let mut sorted = workers.map(piles, |piles| sort(piles, lists, times.as_ref(), shard_bits));
        for at in 0..fields.len() {
            let column = times.take_if(|_| time == Some(at)).unwrap_or_else(|| whole_column(at));
            workers.map(&mut sorted, |(band, rows)| {
                band.columns.push(Narrow::of(&column.take_rows(&rows.clone().into())));
            });
        }
        Ok(Self { shard: topology.shard(), bands: sorted.into_iter().map(|(band, _)| band).collect(), time })
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        let columns = self.bands.iter().flat_map(|band| band.columns.iter().chain([&band.far]));
        let starts = self.bands.iter().map(|band| size_of_val(&*band.starts));
        columns.map(Narrow::memory).chain(starts).sum()
    }

    /// The address of the vertex at an index, which is the far end of its self-loops. It has those on both sides.
    #[inline]
    pub fn address(&self, index: u32) -> Address {
        Address(u64::from(index) << 32 | u64::from(self.shard.0))
    }

    /// Its bands.
    pub fn bands(&self) -> &[Band] {
        &self.bands
    }

    /// The number of the band that has the vertex at an index.
    #[inline]
    pub fn band_of(&self, index: u32) -> usize {
        index as usize & (self.bands.len() - 1)
    }

    /// The positions in its band of the rows that leave a vertex, on side 0, or that arrive at it. They are all those whose
    /// [time](Self::time_among) is among some `times`, and those without one if that may be the least.
    #[inline]
    pub fn rows(&self, index: u32, side: usize, times: &RangeInclusive<i64>) -> Range<u32> {
        let band = &self.bands[self.band_of(index)];
        let list = 2 * (index as usize >> self.bands.len().ilog2()) + side;
        let all = band.starts[list]..band.starts[list + 1];
        let Some(column) = self.time.map(|time| &band.columns[time]) else { return all };
        let rows = column.within(all.start as usize..all.end as usize, times);
        rows.start as u32..rows.end as u32
    }

    /// The same for each of some vertices of one band.
    pub fn rows_of_each(
        &self,
        band: usize,
        indices: &[u32],
        side: usize,
        times: &RangeInclusive<i64>,
    ) -> Vec<Range<u32>> {
        let Band { starts, columns, .. } = &self.bands[band];
        let lists = indices.iter().map(|&index| 2 * (index as usize >> self.bands.len().ilog2()) + side);
        let mut lists = Vec::from_iter(lists.map(|list| starts[list]..starts[list + 1]));
        self.time.into_iter().for_each(|time| columns[time].narrow_each(&mut lists, times));
        lists
    }
}

impl Band {
    /// One edge column of the rows at some positions.
    pub fn column(&self, column: usize, positions: &[u32]) -> Column {
        self.columns[column].take(positions)
    }

    /// The other end of the row at a position.
    #[inline]
    pub fn far_end(&self, position: u32) -> Address {
        self.address(self.far.integer(position as usize).expect("every row has two ends"))
    }

    /// Those of the rows at some positions.
    pub fn far_ends(&self, positions: &[u32]) -> Vec<Address> {
        self.map_far_ends(positions, |far| far)
    }

    /// What `map` makes of each of those.
    #[inline]
    pub fn map_far_ends<T>(&self, positions: &[u32], map: impl Fn(Address) -> T) -> Vec<T> {
        self.far.map_integers(positions, |far| map(self.address(far)))
    }

    #[inline]
    fn address(&self, far: i64) -> Address {
        Address(far as u64 >> self.shard_bits << 32 | far as u64 & ((1 << self.shard_bits) - 1))
    }
}

/// For each edge of a block, its index here with its side below that, and its index there.
fn edges_of(topology: &Topology, other: ShardId) -> Vec<[u32; 2]> {
    let links = topology.link_count(other);
    let mut edges = with_room(size_of::<[u32; 2]>() * links, || Vec::with_capacity(links + links / 8));
    topology
        .edges(other, |here, there, leaves_here| edges.push([here << 1 | u32::from(!leaves_here), there]));
    edges
}

fn one_row_each(other: ShardId, edges: usize) -> impl Iterator<Item = BlockRows> {
    (0..edges).step_by(ROWS_A_CHUNK).map(move |first| BlockRows {
        other,
        first_edge: first as u64,
        place: [0, first],
        starts: Bitmap::ones(ROWS_A_CHUNK.min(edges - first)),
        columns: Vec::new(),
    })
}

/// By band, the ends in a shard of some rows, which are numbered from the `first` on.
fn deal(
    rows: &BlockRows,
    first: usize,
    edges: &[[u32; 2]],
    shard: ShardId,
    bands: usize,
    shard_bits: u32,
) -> Vec<Vec<End>> {
    let is_own = rows.other == shard;
    let expected = (1 + usize::from(is_own)) * rows.starts.len() / bands;
    let mut piles = Vec::from_iter((0..bands).map(|_| Vec::with_capacity(expected + expected / 8)));
    let mut add = |index: u32, side: u32, far: u32, row: usize| {
        let far = i64::from(far) << shard_bits | i64::from(rows.other.0);
        let end = End { list: index >> bands.ilog2() << 1 | side, row: (first + row) as u32, far };
        piles[index as usize & (bands - 1)].push(end);
    };
    let starts = rows.starts.words();
    let mut next_edge = rows.first_edge as usize;
    for row in 0..rows.starts.len() {
        next_edge += (starts[row / 64] >> (row % 64)) as usize & 1 | usize::from(row == 0);
        let [here, there] = edges[next_edge - 1];
        add(here >> 1, here & 1, there, row);
        if is_own {
            add(there, !here & 1, here >> 1, row);
        }
    }
    piles
}

/// A band of so many lists that has no columns yet, and the number of the row at each of its positions.
fn sort(piles: Vec<Vec<End>>, lists: usize, times: Option<&Column>, shard_bits: u32) -> (Band, Vec<u32>) {
    let count: usize = piles.iter().map(Vec::len).sum();
    // The ends, their times, their entries, and what is made of those.
    let (ends, mut entries) = with_room(64 * count, || (piles.concat(), vec![(0, 0); count]));
    drop(piles);
    let times: Vec<i64> = match times.map(|it| it.take_rows(&ends.iter().map(|end| end.row).collect())) {
        Some(Column::Timestamp(times)) => times.iter().map(|it| it.unwrap_or(i64::MIN)).collect(),
        Some(Column::Int(times)) => times.iter().map(|it| it.unwrap_or(i64::MIN)).collect(),
        Some(Column::Date(days)) => days.iter().map(|it| it.map_or(i64::MIN, i64::from)).collect(),
        _ => vec![0; count],
    };
    // A list's count is two places on, and its cursor one, so that the cursors end up as the starts.
    let mut starts = vec![0u32; lists + 2];
    ends.iter().for_each(|end| starts[end.list as usize + 2] += 1);
    (1..starts.len()).for_each(|list| starts[list] += starts[list - 1]);
    for ((end, time), number) in ends.iter().zip(times).zip(0u32..) {
        let cursor = &mut starts[end.list as usize + 1];
        entries[*cursor as usize] = (time, number);
        *cursor += 1;
    }
    starts.pop();
    for bounds in starts.windows(2) {
        entries[bounds[0] as usize..bounds[1] as usize].sort_unstable_by_key(|&(time, _)| time);
    }
    let ends = entries.iter().map(|&(_, number)| ends[number as usize]);
    let far = Narrow::of(&Column::ints(ends.clone().map(|end| end.far).collect()));
    (Band { starts, far, shard_bits, columns: Vec::new() }, ends.map(|end| end.row).collect())
}

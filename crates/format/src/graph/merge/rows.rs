//! Cuts the live rows of a holder's segments into chunks that follow its merged blocks.
//!
//! No value is read for that. A merged chunk is a list of *runs* of rows in the segments' own chunks, which are its *sources*.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_runtime::{Workers, varint};

use super::{SegmentBlocks, StoredLinks, Stream, bit, merge_block};
use crate::columns::{Bitmap, Column, Kind};
use crate::graph::block::{Link, Way};
use crate::graph::codec::{Malformed, ensure};
use crate::graph::edits::BlockEdits;
use crate::graph::rows::{RowIndex, Span, holder};
use crate::graph::shard::ShardId;

/// Where the rows of one segment are in one shard.
pub struct SegmentRows {
    /// As it is stored.
    pub index: RowIndex,
    /// Those of each of its chunks.
    pub starts: Vec<Bitmap>,
}

/// A stored chunk, some of whose rows are in a merged one.
#[derive(Clone, Debug)]
pub struct SourceChunk {
    /// The segment's place in the snapshot's list.
    pub segment: usize,
    /// Its number there.
    pub chunk: usize,
    /// How many rows it has.
    pub rows: usize,
    /// A range with all that are taken.
    taken: Range<usize>,
}

/// All that is needed to read a shard's rows as if they were one segment. It takes one or two bytes a row.
#[derive(Default)]
pub struct MergedRows {
    index: RowIndex,
    chunks: Vec<MergedChunk>,
}

struct MergedChunk {
    starts: Bitmap,
    sources: Vec<SourceChunk>,
    /// For each run, as varints: its source, the step there from the end of the last run, and its length. A step wraps around.
    runs: Vec<u8>,
}

/// Consecutive rows of one edge.
#[derive(Clone, Copy)]
struct Run {
    /// It goes one way.
    link: Link,
    /// Numbered through the chunks of all segments.
    source: u32,
    first: u16,
    last: u16,
}

impl MergedRows {
    /// Both lists have all of a shard's segments, in the same order.
    pub fn new(
        shard: ShardId,
        blocks: &[SegmentBlocks],
        rows: &[SegmentRows],
        workers: &Workers,
    ) -> Result<Self, Malformed> {
        let shards = blocks[0].ranges.len();
        let mut sources = Vec::new();
        let mut first_sources = Vec::new();
        let mut spans = vec![vec![Vec::new(); rows.len()]; shards];
        for (segment, SegmentRows { index, starts }) in rows.iter().enumerate() {
            first_sources.push(sources.len() as u32);
            let source = |(chunk, starts): (usize, &Bitmap)| (segment, chunk, starts.len());
            sources.extend(starts.iter().enumerate().map(source));
            for span in index.chunks().iter().flatten() {
                ensure(span.other.index() < shards, "rows are of no block")?;
                spans[span.other.index()][segment].push(span);
            }
        }
        let merge = |others: Vec<ShardId>| {
            let mut cutter = Cutter::new(&sources);
            for other in others {
                phantom_runtime::memory::safe_point();
                let open = |segment: usize| {
                    Ok(StoredRuns {
                        links: StoredLinks { dead: &[], ..blocks[segment].links(other)? },
                        decoded: Vec::new(),
                        edits: blocks[segment].edits(other),
                        spans: &spans[other.index()][segment],
                        starts: &rows[segment].starts,
                        first_source: first_sources[segment],
                        rows: Vec::new(),
                        span: None,
                        edge: 0,
                        row: 0,
                        dead_rows_passed: 0,
                    })
                };
                cutter.begin_block(other);
                merge_block([shard, other], blocks, open, |runs| {
                    runs.iter().for_each(|&run| cutter.add(run))
                })?;
            }
            Ok(cutter.finish())
        };
        // The chunks must not depend on the number of threads, since a caller may have its index from an earlier merge.
        let held = (0..shards as u32).map(ShardId).filter(|&it| it != shard && holder(shard, it) == shard);
        let mut merged = Self::default();
        for chunks in workers.map([vec![shard], held.collect()], merge) {
            let chunks: Result<Vec<_>, Malformed> = chunks;
            for (spans, chunk) in chunks? {
                merged.index.push(spans);
                merged.chunks.push(chunk);
            }
        }
        Ok(merged)
    }

    /// Of the merged chunks.
    pub fn index(&self) -> &RowIndex {
        &self.index
    }

    /// Those of a merged chunk.
    pub fn starts(&self, chunk: usize) -> &Bitmap {
        &self.chunks[chunk].starts
    }

    /// The chunks that a merged one takes its rows from.
    pub fn sources(&self, chunk: usize) -> &[SourceChunk] {
        &self.chunks[chunk].sources
    }

    /// One column of a merged chunk, given that column of each of its [`sources`](Self::sources).
    pub fn gather(&self, chunk: usize, kind: Kind, columns: &[Column]) -> Column {
        let MergedChunk { starts, sources, runs } = &self.chunks[chunk];
        let mut parts = Vec::new();
        // By source, where its last run ended, and what to add to a row to find it in the parts.
        let mut places = Vec::new();
        let mut joined = 0;
        for (SourceChunk { taken, .. }, column) in sources.iter().zip(columns) {
            parts.push(column.slice(taken.start, taken.len()));
            places.push((0u16, (joined as u32).wrapping_sub(taken.start as u32)));
            joined += taken.len();
        }
        let mut rows = Vec::with_capacity(starts.len());
        let mut runs = &runs[..];
        while !runs.is_empty() {
            let [source, step, length] = [(); 3].map(|()| varint::read(&mut runs).expect("they are whole"));
            let (end, offset) = &mut places[source as usize];
            let first = end.wrapping_add(step as u16);
            *end = first.wrapping_add(length as u16);
            let first = offset.wrapping_add(first.into());
            rows.extend(first..first + length as u32);
        }
        Column::concat(kind, &parts).take_rows(&rows.into())
    }

    /// About how many bytes it takes.
    pub fn memory(&self) -> usize {
        let spans = self.index.chunks().iter().map(|spans| size_of_val(&spans[..]));
        let chunks =
            self.chunks.iter().map(|it| it.runs.len() + it.starts.len() / 8 + size_of_val(&*it.sources));
        spans.chain(chunks).sum()
    }
}

struct StoredRuns<'a> {
    /// All of them, since dead edges have rows too.
    links: StoredLinks<'a>,
    decoded: Vec<Link>,
    edits: &'a BlockEdits,
    /// The block's spans that have not been begun.
    spans: &'a [&'a Span],
    starts: &'a [Bitmap],
    first_source: u32,
    span: Option<&'a Span>,
    /// The edges of that span which are left, with their rows. The next is last.
    rows: Vec<(u64, Range<usize>)>,
    /// The next edge and the next row of the block.
    edge: u64,
    row: u64,
    dead_rows_passed: usize,
}

impl StoredRuns<'_> {
    /// Appends the live rows of the next edge, which may go on over several spans.
    #[inline]
    fn take_edge(&mut self, link: Link, runs: &mut Vec<Run>) -> Result<(), Malformed> {
        let first_row = self.row;
        let is_alive = bit(&self.edits.dead_edges, self.edge as usize) == 0;
        loop {
            if self.rows.is_empty()
                && let Some(&span) = self.spans.split_off_first()
            {
                self.rows = span.rows_by_edge(&self.starts[span.chunk])?;
                self.rows.reverse();
                self.span = Some(span);
            }
            let Some((_, mut rows)) = self.rows.pop_if(|(edge, _)| *edge == self.edge) else { break };
            let source = self.first_source + self.span.expect("it has been begun").chunk as u32;
            let mut push = |rows: Range<usize>| {
                if is_alive && !rows.is_empty() {
                    runs.push(Run { link, source, first: rows.start as u16, last: (rows.end - 1) as u16 });
                }
            };
            self.row += rows.len() as u64;
            while let Some(&dead) =
                self.edits.dead_rows.get(self.dead_rows_passed).filter(|&&it| it < self.row)
            {
                let dead = rows.end - (self.row - dead) as usize;
                push(rows.start..dead);
                rows.start = dead + 1;
                self.dead_rows_passed += 1;
            }
            push(rows);
        }
        self.edge += 1;
        ensure(self.row > first_row, "an edge lacks its rows")
    }
}

impl Stream for StoredRuns<'_> {
    type Item = Run;

    fn link(run: &mut Run) -> &mut Link {
        &mut run.link
    }

    fn pull(&mut self, runs: &mut Vec<Run>) -> Result<bool, Malformed> {
        let mut links = std::mem::take(&mut self.decoded);
        let has_more = self.links.pull(&mut links)?;
        for link in links.drain(..) {
            if link.way() == Way::Both {
                self.take_edge(Link::new(link.row(), link.column(), Way::Out), runs)?;
                self.take_edge(Link::new(link.row(), link.column(), Way::In), runs)?;
            } else {
                self.take_edge(link, runs)?;
            }
        }
        self.decoded = links;
        ensure(has_more || (self.rows.is_empty() && self.spans.is_empty()), "rows lack their edges")?;
        Ok(has_more)
    }
}

type Spans = Vec<(ShardId, Range<u64>, usize)>;

/// Takes the runs of some blocks in order, and cuts them into chunks.
struct Cutter<'a> {
    /// The segment, the number and the length of each stored chunk.
    stored: &'a [(usize, usize, usize)],
    /// Wide rows are stored in short chunks, and must be merged in such too.
    most_rows: usize,
    finished: Vec<(Spans, MergedChunk)>,
    other: ShardId,
    /// How many edges the block has had, and the link of the last.
    edges: u64,
    link: Option<Link>,
    /// The rest is of the chunk that is open.
    spans: Spans,
    starts: Vec<u64>,
    rows: usize,
    runs: Vec<(u32, Range<u32>)>,
}

impl<'a> Cutter<'a> {
    fn new(stored: &'a [(usize, usize, usize)]) -> Self {
        let most_rows = stored.iter().map(|&(.., rows)| rows).max().unwrap_or(0);
        Self {
            stored,
            most_rows,
            finished: Vec::new(),
            other: ShardId(0),
            edges: 0,
            link: None,
            spans: Vec::new(),
            starts: vec![0; most_rows.div_ceil(64)],
            rows: 0,
            runs: Vec::new(),
        }
    }

    fn begin_block(&mut self, other: ShardId) {
        self.other = other;
        self.edges = 0;
        self.link = None;
    }

    #[inline]
    fn add(&mut self, Run { link, source, first, last }: Run) {
        let rows = u32::from(first)..u32::from(last) + 1;
        if self.rows + rows.len() > self.most_rows {
            self.end_chunk();
        }
        let is_start = self.link.replace(link) != Some(link);
        self.edges += u64::from(is_start);
        let begins_span = self.spans.last().is_none_or(|(other, ..)| *other != self.other);
        if begins_span {
            self.spans.push((self.other, self.edges - 1..self.edges, 0));
        }
        let (_, edges, count) = self.spans.last_mut().expect("there is one now");
        edges.end = self.edges;
        *count += rows.len();
        self.starts[self.rows / 64] |= u64::from(is_start | begins_span) << (self.rows % 64);
        self.rows += rows.len();
        match self.runs.last_mut() {
            Some((same, before)) if *same == source && before.end == rows.start => before.end = rows.end,
            _ => self.runs.push((source, rows)),
        }
    }

    fn end_chunk(&mut self) {
        let mut sources = Vec::new();
        // By stored chunk, its place among the sources and where its last run ended.
        let mut places = BTreeMap::new();
        let mut runs = Vec::new();
        for (source, rows) in self.runs.drain(..) {
            let range = rows.start as usize..rows.end as usize;
            let (place, end) = places.entry(source).or_insert_with(|| {
                let (segment, chunk, rows) = self.stored[source as usize];
                sources.push(SourceChunk { segment, chunk, rows, taken: range.clone() });
                (sources.len() - 1, 0)
            });
            let taken = &mut sources[*place].taken;
            *taken = taken.start.min(range.start)..taken.end.max(range.end);
            let step = rows.start.wrapping_sub(std::mem::replace(end, rows.end)) as u16;
            [*place as u64, step.into(), range.len() as u64]
                .into_iter()
                .for_each(|it| varint::put(&mut runs, it));
        }
        runs.shrink_to_fit();
        let rows = std::mem::take(&mut self.rows);
        let starts = Bitmap::from_words(self.starts[..rows.div_ceil(64)].to_vec(), rows);
        self.starts.fill(0);
        self.finished.push((std::mem::take(&mut self.spans), MergedChunk { starts, sources, runs }));
    }

    fn finish(mut self) -> Vec<(Spans, MergedChunk)> {
        if self.rows > 0 {
            self.end_chunk();
        }
        self.finished
    }
}

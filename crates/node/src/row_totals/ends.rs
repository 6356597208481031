//! The vertices of one shard as the rows know them: all of a shard on this node, and of any other just the *far ends* of its rows.

use std::sync::Arc;

use parking_lot::Mutex;
use phantom_bsp::{Error, FrameReader};
use phantom_format::columns::Bitmap;
use phantom_format::graph::{ShardId, holder};
use phantom_format::jobs::{Fold, Measure, Measured, Numbers, Tallies};
use phantom_layout::EdgeOrder;

/// Everything in it goes by a vertex's position.
pub struct Ends {
    pub shard: ShardId,
    /// Without these, a vertex's position is its index.
    pub far: Option<FarEnds>,
    /// Those that are in the job's graph.
    pub in_graph: Bitmap,
    pub are_all_in_graph: bool,
    /// Those that are the job's sources, if it has any.
    pub sources: Option<Bitmap>,
    /// For each of the sweep's parts.
    pub records: Vec<Arc<Measured>>,
    /// For each of its measures.
    pub tallies: Vec<Mutex<Tallies>>,
}

impl Ends {
    pub fn new(shard: ShardId, in_graph: Bitmap, records: Vec<Arc<Measured>>, measures: &[Measure]) -> Self {
        let tallies = |(measure, numbers): (&Measure, _)| {
            Tallies::new(in_graph.len(), Fold::of(measure.purpose, numbers))
        };
        let tallies = measures.iter().zip(types(&records, measures)).map(tallies).map(Mutex::new).collect();
        let are_all_in_graph = in_graph.count() == in_graph.len();
        Self { shard, far: None, in_graph, are_all_in_graph, sources: None, records, tallies }
    }

    /// The shard and the index of the vertex at a position.
    pub fn locate(&self, position: u32) -> (ShardId, u32) {
        let index = self.far.as_ref().and_then(|far| far.indices().nth(position as usize));
        (self.shard, index.map_or(position, |index| index as u32))
    }

    /// Whether the totals at a position are wanted, if that is in the job's graph.
    #[inline]
    pub fn has_row(&self, position: u32) -> bool {
        self.sources.as_ref().is_none_or(|sources| sources.get(position as usize))
    }

    /// Appends those at some indices to a message.
    pub fn put(&self, indices: &[u32], out: &mut Vec<u8>) {
        out.push(self.sources.is_some().into());
        for set in [&self.in_graph].into_iter().chain(&self.sources) {
            let set = Bitmap::matching(indices, |index| set.get(index as usize));
            out.extend_from_slice(bytemuck::cast_slice(set.words()));
        }
        self.records.iter().for_each(|records| records.select(indices).put(out));
    }

    /// The inverse of [`put`](Self::put).
    pub fn take(mut bytes: &[u8], far: FarEnds, measures: &[Measure]) -> Option<Self> {
        let count = far.indices.count();
        let has_sources = *bytes.split_off_first()? == 1;
        let mut set = || {
            let words = bytes.split_off(..count.div_ceil(64) * size_of::<u64>())?;
            Some(Bitmap::from_words(bytemuck::pod_collect_to_vec(words), count))
        };
        let in_graph = set()?;
        let sources = if has_sources { Some(set()?) } else { None };
        let records = std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| Measured::take(&mut bytes, count).map(Arc::new))
        });
        let ends = Self::new(far.shard, in_graph, records.collect::<Option<_>>()?, measures);
        Some(Self { far: Some(far), sources, ..ends })
    }
}

/// The type of each of some measures, given the `records` of their parts.
pub fn types(records: &[Arc<Measured>], measures: &[Measure]) -> impl Iterator<Item = Numbers> {
    let parts = measures.iter().flat_map(|measure| &measure.rows).map(|rows| rows.roles.len());
    parts.scan(0, |first, parts| Some(records.get(std::mem::replace(first, *first + parts))?.numbers))
}

/// The vertices of a peer's shard that have rows on this node.
pub struct FarEnds {
    pub shard: ShardId,
    indices: Bitmap,
    /// For each word of that, how many come before it.
    before: Vec<u32>,
}

impl FarEnds {
    /// Those in a shard of so many vertices.
    pub fn find(order: &EdgeOrder, shard: ShardId, vertices: usize) -> Self {
        let mut words = vec![0u64; vertices.div_ceil(64)];
        for topology in order.topologies().iter().filter(|it| holder(it.shard(), shard) == it.shard()) {
            topology.links(shard, |_, there, _| words[there as usize / 64] |= 1 << (there % 64));
        }
        Self::marked(shard, words, vertices)
    }

    /// Those whose bits are set in some words.
    pub fn marked(shard: ShardId, words: Vec<u64>, vertices: usize) -> Self {
        let before =
            words.iter().scan(0, |count, word| Some(std::mem::replace(count, *count + word.count_ones())));
        Self { shard, before: before.collect(), indices: Bitmap::from_words(words, vertices) }
    }

    pub fn indices(&self) -> impl Iterator<Item = usize> {
        self.indices.iter()
    }

    pub fn count(&self) -> usize {
        self.indices.count()
    }

    /// The differences between their indices, which is how those are sent.
    pub fn gaps(&self) -> Vec<u32> {
        self.indices().scan(0, |last, index| Some((index - std::mem::replace(last, index)) as u32)).collect()
    }

    /// The indices, from a message that goes on with their [`gaps`](Self::gaps).
    pub fn read_indices(message: &mut FrameReader) -> Result<Vec<u32>, Error> {
        let mut indices = Vec::new();
        message.numbers_onto(&mut indices)?;
        (1..indices.len()).for_each(|at| indices[at] += indices[at - 1]);
        Ok(indices)
    }

    /// A bit for each of 64 indices at a time, with how many far ends come before those.
    pub fn words(&self) -> impl Iterator<Item = (u64, u32)> {
        self.indices.words().iter().copied().zip(self.before.iter().copied())
    }

    /// Replaces the indices of some of them by their positions.
    pub fn renumber(&self, indices: &mut [u32]) {
        let words = self.indices.words();
        for index in indices {
            let word = *index as usize / 64;
            *index = self.before[word] + (words[word] & ((1 << (*index % 64)) - 1)).count_ones();
        }
    }
}

//! Turning a program's state into a job's stored output.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_format::columns::Bitmap;
use phantom_format::graph::{Part, Values};

use crate::checkpoint::{Persist, take};
use crate::graph::Graph;
use crate::state::VertexSet;
use crate::vertex::{Shard, Vertex};

/// One job's output on one node. Checkpoints hold it, so a program may go on after making it.
pub struct Output {
    parts: Arc<Parts>,
    /// The keys of the sources that the job chose for itself.
    pub sampled: Vec<i64>,
}

impl Output {
    /// Notes the keys of the sources that the job chose.
    pub fn sampled_from(self, sampled: Vec<i64>) -> Self {
        Self { sampled, ..self }
    }

    /// For each owned shard, its number of rows and its encoded [`Part`].
    pub fn parts(&self) -> Vec<(u64, Bytes)> {
        self.parts.0.lock().clone()
    }
}

struct Parts(Mutex<Vec<(u64, Bytes)>>);

impl Persist for Parts {
    fn size(&self) -> usize {
        self.0.lock().iter().map(|(_, part)| part.len()).sum()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        let (rows, part) = self.0.lock()[shard.position].clone();
        out.extend(rows.to_ne_bytes());
        out.extend_from_slice(&part);
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        self.0.lock()[shard.position] = (take(saved)?, Bytes::copy_from_slice(std::mem::take(saved)));
        Some(())
    }
}

/// A value that names a vertex. Users see its id.
#[derive(Clone, Copy, Debug, Default)]
pub struct Key(pub i64);

/// What an output's rows can hold.
pub trait Value: Copy + Default + Send + Sync {
    /// Wraps a part's values.
    fn column(values: Vec<Self>) -> Values;
}

impl Value for () {
    fn column(_: Vec<()>) -> Values {
        Values::None
    }
}

impl Value for u32 {
    fn column(values: Vec<u32>) -> Values {
        Values::Counts(values)
    }
}

impl Value for f32 {
    fn column(values: Vec<f32>) -> Values {
        Values::Reals(values)
    }
}

impl Value for Key {
    fn column(values: Vec<Key>) -> Values {
        Values::Keys(values.into_iter().map(|Key(key)| key).collect())
    }
}

/// How many outputs are made in one sweep. Their values wait for the end of a shard to be packed.
const TOGETHER: usize = 16;

impl Graph {
    /// Makes an output with a row for each member of `set` that `row` gives a value.
    pub fn output<T: Value>(&mut self, set: &VertexSet, row: impl Fn(Vertex) -> Option<T> + Sync) -> Output {
        self.outputs(&[set], |_, v| row(v)).remove(0)
    }

    /// Makes an [output](Self::output) for each set, whose position `row` is told. State that they share is read from
    /// memory once.
    pub fn outputs<T: Value>(
        &mut self,
        sets: &[&VertexSet],
        row: impl Fn(usize, Vertex) -> Option<T> + Sync,
    ) -> Vec<Output> {
        let mut outputs = Vec::new();
        for group in sets.chunks(TOGETHER) {
            let (first, replaying) = (outputs.len(), self.checkpoints.replaying());
            let by_shard = Shard::map(&self.layout, &self.workers, |shard| match replaying {
                true => vec![Default::default(); group.len()],
                false => encode(shard, group, |i, v| row(first + i, v)),
            });
            outputs.extend((0..group.len()).map(|i| {
                let parts = by_shard.iter().map(|parts| parts[i].clone()).collect();
                Output { parts: self.checkpoints.track(Parts(Mutex::new(parts))), sampled: Vec::new() }
            }));
        }
        outputs
    }
}

/// One shard's part of each set's output, with its number of rows.
fn encode<T: Value>(
    shard: Shard,
    sets: &[&VertexSet],
    row: impl Fn(usize, Vertex) -> Option<T>,
) -> Vec<(u64, Bytes)> {
    let mut columns = vec![(Vec::new(), Vec::new()); sets.len()];
    let mut found = [T::default(); 64];
    for word in 0..shard.len.div_ceil(64) {
        for (i, (set, (words, values))) in sets.iter().zip(&mut columns).enumerate() {
            let (mut present, mut len) = (0, 0);
            for (bit, v) in shard.members(&set.0, word) {
                let value = row(i, v);
                found[len % 64] = value.unwrap_or_default();
                len += usize::from(value.is_some());
                present |= u64::from(value.is_some()) << bit;
            }
            words.push(present);
            values.extend_from_slice(&found[..len]);
        }
    }
    let pack = |(words, values): (_, Vec<T>)| {
        let rows = values.len() as u64;
        (rows, Part { rows: Bitmap::from_words(words, shard.len), values: T::column(values) }.encode().into())
    };
    columns.into_iter().map(pack).collect()
}

//! A list of what a disk holds, in a size that follows the number of passes and not the number of blobs.
//!
//! The outputs of one pass have consecutive numbers, and all passes over one snapshot leave the same shards on a
//! node. So a [`Stock`] stores each distinct list of shards once, and each run of consecutive objects as one span.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Holding, Object};

/// How much of one shard is held. The copy is whole if no piece is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardCopy {
    /// The shard.
    pub shard: u32,
    /// How many pieces are durable and not known to be damaged. It may be none.
    pub pieces: u32,
}

/// Which shards of which objects are held, in order of object and shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    shard_lists: Vec<Vec<ShardCopy>>,
    spans: Vec<Span>,
    /// Whether the disk has more, which it fails to read at present but is expected to.
    #[serde(default)]
    pub is_withholding: bool,
    /// The packs whose tables keep failing their checksums. Nobody knows what is in them, so they are kept until they are
    /// [discarded](crate::Store::discard).
    #[serde(default)]
    pub rotten_packs: Vec<u64>,
    /// Whether some of what is listed would be gone after a restart, because a table has rotted and has not been mended.
    #[serde(default)]
    pub is_endangered: bool,
}

/// Objects of one run that have consecutive numbers and the same shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    first: Object,
    /// How many objects follow the first. The narrow type bounds the work that a malformed span can cause.
    more: u8,
    /// An index into the stock's shard lists.
    shard_list: u32,
}

impl Span {
    fn last(&self) -> Object {
        Object { number: self.first.number.saturating_add(self.more.into()), ..self.first }
    }

    fn is_followed_by(&self, object: Object) -> bool {
        let next = self.last().number.checked_add(1).map(|number| Object { number, ..self.first });
        self.more < u8::MAX && next == Some(object)
    }
}

impl Stock {
    /// Each object, with the shards that are held of it.
    pub fn objects(&self) -> impl Iterator<Item = (Object, &[ShardCopy])> {
        self.spans.iter().flat_map(|span| {
            let numbers = span.first.number..=span.last().number;
            numbers.map(|number| (Object { number, ..span.first }, self.shards_in(span)))
        })
    }

    /// The shards that are held of one object.
    pub fn shards_of(&self, object: Object) -> &[ShardCopy] {
        let position = self.spans.partition_point(|span| span.last() < object);
        let span = self.spans.get(position).filter(|span| span.first <= object);
        span.map_or(&[], |span| self.shards_in(span))
    }

    /// Each shard of each object.
    pub fn holdings(&self) -> impl Iterator<Item = Holding> {
        self.objects().flat_map(|(object, shards)| {
            shards.iter().map(move |&ShardCopy { shard, pieces }| Holding { object, shard, pieces })
        })
    }

    /// Whether nothing is held.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Adds up stocks that have no piece in common.
    pub(crate) fn sum<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut builder = Builder::default();
        let merged = parts.map(Self::objects).kmerge_by(|a, b| a.0 < b.0);
        for (object, parts) in &merged.chunk_by(|&(object, _)| object) {
            builder.push(object, parts.flat_map(|(_, shards)| shards.iter().copied()));
        }
        builder.finish()
    }

    fn shards_in(&self, span: &Span) -> &[ShardCopy] {
        self.shard_lists.get(span.shard_list as usize).map_or(&[], Vec::as_slice)
    }
}

/// Collects holdings that come in order of object and shard. The pieces of a shard that comes twice add up.
impl FromIterator<Holding> for Stock {
    fn from_iter<I: IntoIterator<Item = Holding>>(holdings: I) -> Self {
        let mut builder = Builder::default();
        for (object, holdings) in &holdings.into_iter().chunk_by(|holding| holding.object) {
            builder.push(object, holdings.map(|Holding { shard, pieces, .. }| ShardCopy { shard, pieces }));
        }
        builder.finish()
    }
}

#[derive(Default)]
struct Builder {
    stock: Stock,
    /// Where each list of shards is in the stock.
    positions: BTreeMap<Vec<ShardCopy>, u32>,
    scratch: Vec<ShardCopy>,
}

impl Builder {
    /// Adds an object that follows all earlier ones. The pieces of a shard that comes twice add up.
    fn push(&mut self, object: Object, copies: impl Iterator<Item = ShardCopy>) {
        let shards = &mut self.scratch;
        shards.clear();
        shards.extend(copies);
        shards.sort_unstable();
        shards.dedup_by(|later, earlier| {
            let is_repeat = later.shard == earlier.shard;
            if is_repeat {
                earlier.pieces += later.pieces;
            }
            is_repeat
        });
        let shard_list = self.positions.get(shards).copied().unwrap_or_else(|| {
            let position = self.stock.shard_lists.len() as u32;
            self.stock.shard_lists.push(shards.to_vec());
            self.positions.insert(shards.to_vec(), position);
            position
        });
        match self.stock.spans.last_mut() {
            Some(span) if span.shard_list == shard_list && span.is_followed_by(object) => span.more += 1,
            _ => self.stock.spans.push(Span { first: object, more: 0, shard_list }),
        }
    }

    fn finish(mut self) -> Stock {
        self.stock.spans.shrink_to_fit();
        self.stock.shard_lists.shrink_to_fit();
        self.stock
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    fn holding(run: u64, number: u64, shard: u32, pieces: u32) -> Holding {
        Holding { object: Object { kind: Kind::Output, run, number }, shard, pieces }
    }

    #[test]
    fn a_stock_gives_back_exactly_what_it_was_given() {
        let long_run = (0..600).filter(|&number| number != 300).map(|number| holding(1, number, 4, 1));
        let odd_ones = [holding(1, 600, 4, 0), holding(1, 600, 5, 9), holding(2, u64::MAX, 4, 1)];
        let holdings: Vec<_> = long_run.chain(odd_ones).collect();
        let stock: Stock = holdings.iter().copied().collect();

        assert_eq!(stock.holdings().collect::<Vec<_>>(), holdings);
        for (object, shards) in stock.objects() {
            assert_eq!(stock.shards_of(object), shards);
        }
        assert_eq!(stock.shards_of(holding(1, 300, 4, 1).object), []);
    }

    #[test]
    fn a_pass_takes_a_few_bytes_however_many_jobs_and_shards_it_has() {
        let passes = 100;
        let outputs = (0..passes).flat_map(|run| (0..64).map(move |lane| (run, lane)));
        let holdings = outputs.flat_map(|(run, lane)| (0..32).map(move |shard| holding(run, lane, shard, 1)));
        let encoded = postcard::to_stdvec(&holdings.collect::<Stock>()).unwrap();
        assert!(encoded.len() < 10 * passes as usize, "{} bytes", encoded.len());
    }
}

//! Which of the stored rows are some vertex's [latest](super::latest).
//!
//! They are in no order of time, so a first scan finds each vertex's *cutoff*, the earliest of the rows that it picks. Later scans
//! then pass over every row that is before the cutoffs of both its ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_format::columns::Column;
use phantom_format::graph::ShardId;
use phantom_protocol::Latest;

use super::latest::{Greatest, time_in};
use super::wanted::{Edge, Places, Row};

/// A stored row's time, and what orders it among rows of that time. Both shards of its block come to the same.
pub type Recency = (Option<i64>, [u64; 3]);

const EARLIEST: Recency = (None, [0; 3]);

/// By shard and index. A vertex that has none picks all its rows.
pub type Cutoffs = BTreeMap<(u32, u32), Recency>;

/// What the scan of one shard knows of the cutoffs.
pub enum Knowledge<'a> {
    Found(&'a Cutoffs),
    /// By index, the latest rows so far of this shard's vertices. If a row can fail the question, each is tested however early it is.
    Seeking {
        latest: BTreeMap<u32, Greatest<Recency>>,
        tests_all: bool,
    },
}

/// Some rows of one block, as the named vertices at their ends see them.
pub struct Candidates<'a> {
    /// The scanned shard and the other, each with the indices of its named vertices.
    named: [(u32, &'a [u32]); 2],
    sides: [bool; 2],
    chunk: u64,
    times: Option<Arc<Column>>,
}

impl<'a> Candidates<'a> {
    /// Those in the `chunk` with some `times`, of the block between the scanned shard and another.
    pub fn new(
        latest: Latest,
        places: &'a Places,
        shards: [ShardId; 2],
        chunk: usize,
        times: Option<Arc<Column>>,
    ) -> Self {
        let named = shards.map(|shard| (shard.0, places.get(&shard.0).map_or(&[][..], Vec::as_slice)));
        Self { named, sides: latest.sides, chunk: chunk as u64, times }
    }

    /// Those of the `rows` of some edges that an end picks, or may yet pick.
    pub fn picked<R: Iterator<Item = Row>>(
        &self,
        knowledge: &Knowledge,
        edges: &[Edge],
        rows: impl Fn(&Edge) -> R,
    ) -> Vec<Row> {
        let cutoff = |(shard, index)| match knowledge {
            Knowledge::Found(cutoffs) => Some(cutoffs.get(&(shard, index))),
            Knowledge::Seeking { .. } if shard != self.named[0].0 => None,
            Knowledge::Seeking { latest, tests_all } => Some(latest[&index].cutoff().filter(|_| !tests_all)),
        };
        let mut picked = Vec::new();
        for edge in edges {
            if let Some(earliest) = self.pickers(edge).filter_map(cutoff).min() {
                let earliest = earliest.unwrap_or(&EARLIEST);
                picked.extend(rows(edge).filter(|row| self.recency(row) >= *earliest));
            }
        }
        picked
    }

    /// Offers some rows to those of their ends that are in the scanned shard.
    pub fn offer(&self, rows: &[Row], latest: &mut BTreeMap<u32, Greatest<Recency>>) {
        for row in rows {
            for (_, index) in self.pickers(&row.0).filter(|&(shard, _)| shard == self.named[0].0) {
                latest.get_mut(&index).expect("it is named").offer(self.recency(row));
            }
        }
    }

    /// The named ends of an edge that pick from the side which it is on.
    fn pickers(&self, edge: &Edge) -> impl Iterator<Item = (u32, u32)> {
        let ends = [(edge.here, !edge.leaves_here), (edge.there, edge.leaves_here)];
        let is_loop = self.named[0].0 == self.named[1].0 && edge.here == edge.there;
        let pickers = self.named.into_iter().zip(ends).filter_map(|((shard, named), (index, arrives))| {
            (self.sides[usize::from(arrives)] && named.binary_search(&index).is_ok())
                .then_some((shard, index))
        });
        pickers.take(if is_loop { 1 } else { 2 })
    }

    #[inline]
    fn recency(&self, &(edge, row): &Row) -> Recency {
        let [one, other] = self.named.map(|(shard, _)| u64::from(shard));
        let block = one.min(other) << 32 | one.max(other);
        (
            time_in(self.times.as_deref(), row as usize),
            [block, edge.number, self.chunk << 32 | u64::from(row)],
        )
    }
}

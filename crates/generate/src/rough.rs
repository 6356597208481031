//! A payments network with the untidy edges of a real one, so that searches differ widely in depth and reach.
//!
//! The vertex numbers fall into four parts, in this order:
//!
//! | part | share | what it is |
//! |---|---|---|
//! | core | 75% | the `payments` model, whose first merchants are also payment processors for everyone |
//! | dead ends | 15% | accounts that only pay the core, or are only paid by it, once or twice |
//! | chains | 5% | 3 to 96 accounts that hand money on from the core. Half of the chains return it |
//! | islands | 5% | 1 to 1,024 accounts that pay only each other |
//!
//! The last three parts are the *fringe*. Each of its vertices owns two of the first rows of the edge table, and
//! gives a row that it does not need to the core.

use std::ops::Range;

use crate::payments::{MERCHANT_ONE_IN, Payments};
use crate::random::{Random, Stream};

const ROWS_A_FRINGE_VERTEX: u64 = 2;
const PROCESSORS: u64 = 8;
/// How many of the core's payments have a processor at one end.
const PROCESSED_PERCENT: u64 = 3;
const SHORTEST_CHAIN: u64 = 3;
const LONGEST_CHAIN: u64 = 96;
const LARGEST_ISLAND: u64 = 1024;
/// The sizes of islands, and what share of the islands' accounts each size has.
const ISLAND_SIZES: [(u64, u64); 7] =
    [(1, 20), (2, 30), (3, 15), (6, 15), (20, 10), (128, 6), (LARGEST_ISLAND, 4)];
/// One account in this many has properties of its own, and not those of its chain or island.
const UNLIKE_ONE_IN: u64 = 50;

pub struct Rough {
    seed: u64,
    pub core: Payments,
    dead_ends: Range<u64>,
    chains: Range<u64>,
    islands: Range<u64>,
}

impl Rough {
    pub fn new(seed: u64, vertices: u64) -> Self {
        let after = |percent: u64| vertices * percent / 100;
        Self {
            seed,
            core: Payments::new(seed, after(75)),
            dead_ends: after(75)..after(90),
            chains: after(90)..after(95),
            islands: after(95)..vertices,
        }
    }

    /// The ends of edge number `row`.
    #[inline]
    pub fn edge(&self, row: u64, random: &mut Random) -> (u64, u64) {
        let fringe_rows = self.first_row_of(self.islands.end);
        if row < fringe_rows {
            return self.fringe_edge(row, random).unwrap_or_else(|| self.core.payment(random));
        }
        let (src, dst) = self.core.edge(row - fringe_rows, random);
        if self.core.is_ring_row(row - fringe_rows) || !random.percent(PROCESSED_PERCENT) {
            return (src, dst);
        }
        let processor = random.low(PROCESSORS);
        if random.percent(75) { (src, processor) } else { (processor, dst) }
    }

    pub fn is_in_core(&self, vertex: u64) -> bool {
        vertex < self.dead_ends.start
    }

    /// Whether an edge between two vertices would lie within a region, a ring or the fringe.
    pub fn are_near(&self, a: u64, b: u64) -> bool {
        if self.is_in_core(a.max(b)) { self.core.are_near(a, b) } else { !self.is_in_core(a.min(b)) }
    }

    /// The merchant at a `share` of the way from the busiest to the quietest, on a logarithmic scale. It is no processor.
    pub fn hub_at(&self, share: f64) -> u64 {
        let merchants = self.dead_ends.start / MERCHANT_ONE_IN;
        (libm::pow(merchants as f64, share) as u64).max(PROCESSORS)
    }

    /// The vertex whose properties this one has. The accounts of a chain or an island were opened together, so a
    /// filter keeps or drops nearly all of them, and does not cut every chain to pieces.
    pub fn takes_properties_from(&self, vertex: u64) -> u64 {
        if vertex < self.chains.start
            || Random::new(self.seed, Stream::Unlike, vertex).below(UNLIKE_ONE_IN) == 0
        {
            return vertex;
        }
        if vertex < self.islands.start { self.chain_of(vertex).start } else { self.island_of(vertex).start }
    }

    /// A row for an analyst to start from. Odd accounts draw attention, so the fringe has more than its share.
    pub fn row_of_interest(&self, edges: u64, random: &mut Random) -> u64 {
        let rows_of = |part: &Range<u64>| (self.first_row_of(part.start), self.first_row_of(part.end));
        let (start, end) = random.weighted(&[
            ((0, edges), 70),
            (rows_of(&self.dead_ends), 12),
            (rows_of(&self.chains), 12),
            (rows_of(&self.islands), 6),
        ]);
        (start + random.below(end - start)).min(edges - 1)
    }

    fn first_row_of(&self, fringe_vertex: u64) -> u64 {
        (fringe_vertex - self.dead_ends.start) * ROWS_A_FRINGE_VERTEX
    }

    fn fringe_edge(&self, row: u64, random: &mut Random) -> Option<(u64, u64)> {
        let vertex = self.dead_ends.start + row / ROWS_A_FRINGE_VERTEX;
        let is_first_row = row.is_multiple_of(ROWS_A_FRINGE_VERTEX);
        if self.dead_ends.contains(&vertex) {
            self.dead_end_edge(vertex, is_first_row, random)
        } else if self.chains.contains(&vertex) {
            self.chain_edge(vertex, is_first_row, random)
        } else {
            self.island_edge(vertex, is_first_row, random)
        }
    }

    /// A dead end deals with somebody in the core, and may also deal with a processor.
    fn dead_end_edge(&self, vertex: u64, is_first_row: bool, random: &mut Random) -> Option<(u64, u64)> {
        let (payer, payee) = match is_first_row {
            true => self.core.payment(random),
            false if random.percent(40) => (random.low(PROCESSORS), random.low(PROCESSORS)),
            false => return None,
        };
        let only_receives = Random::new(self.seed, Stream::DeadEnd, vertex).percent(60);
        Some(if only_receives { (payer, vertex) } else { (vertex, payee) })
    }

    /// Each account is paid by the one before it, and a few also by the one before that.
    fn chain_edge(&self, vertex: u64, is_first_row: bool, random: &mut Random) -> Option<(u64, u64)> {
        let chain = self.chain_of(vertex);
        let (payer, payee) = self.core.payment(random);
        if is_first_row {
            return Some((if vertex == chain.start { payer } else { vertex - 1 }, vertex));
        }
        if vertex + 1 == chain.end {
            return random.percent(50).then_some((vertex, payee));
        }
        (vertex >= chain.start + 2 && random.percent(10)).then(|| (vertex - 2, vertex))
    }

    /// The first rows join an island into a tree, and the second rows add payments between any of its accounts.
    fn island_edge(&self, vertex: u64, is_first_row: bool, random: &mut Random) -> Option<(u64, u64)> {
        let island = self.island_of(vertex);
        let others = if is_first_row { island.start..vertex } else { island };
        let other = others.start + random.low(others.end - others.start);
        (other != vertex).then(|| if random.percent(50) { (vertex, other) } else { (other, vertex) })
    }

    fn chain_of(&self, vertex: u64) -> Range<u64> {
        self.run_of(vertex, &self.chains, LONGEST_CHAIN, |random| {
            SHORTEST_CHAIN + random.low(LONGEST_CHAIN - SHORTEST_CHAIN + 1)
        })
    }

    fn island_of(&self, vertex: u64) -> Range<u64> {
        self.run_of(vertex, &self.islands, LARGEST_ISLAND, |random| random.weighted(&ISLAND_SIZES))
    }

    /// The run of consecutive vertices that holds `vertex`. To find it without a table, `part` is cut into blocks,
    /// and each block into runs of one length that it draws. A block's last run is whatever is left.
    fn run_of(
        &self,
        vertex: u64,
        part: &Range<u64>,
        block_size: u64,
        draw_length: impl Fn(&mut Random) -> u64,
    ) -> Range<u64> {
        let block = vertex - (vertex - part.start) % block_size;
        let length = draw_length(&mut Random::new(self.seed, Stream::Block, block));
        let start = vertex - (vertex - block) % length;
        start..(start + length).min(block + block_size).min(part.end)
    }
}

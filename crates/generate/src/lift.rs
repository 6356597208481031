//! A rough graph of any size whose answers follow exactly from those of a small one.
//!
//! It is a random lift of a small rough graph, the *base*, with branch points. Each vertex of the base has a copy in every
//! *sheet*, with the same properties. The sheets lie in *levels* of 1, 8, 64, … sheets, and the copies of a vertex in one
//! level are a *fibre*. Each row of the base's edge table gives one edge for each sheet:
//!
//! - An edge within a region, a ring or the fringe stays in its sheet, so the graph has the base's communities.
//! - Any other edge keeps its quieter end in that sheet. Its busier end goes to another sheet, in that level or a lower
//!   one. The busier the vertex, the fewer levels it may go to, so hubs grow with the graph as they do in `rough`.
//!
//! Member `a` of a fibre is joined to member `b` of another if `a ^ b` equals the pair's random *voltage*, in as many bits
//! as the smaller fibre has. So all members of a fibre have equally many neighbours in each other fibre: the fibres are an
//! *equitable partition*, and the graph of fibres is its *quotient*. The night's sources lie in level 0, where a fibre is
//! one vertex, so no job tells the members of a fibre apart, except by their ids.

use crate::random::{Random, Stream};
use crate::rough::Rough;

/// A level has 2^3 times the sheets of the one below.
pub const BITS_A_LEVEL: u32 = 3;
/// The base has at least this many vertices for each sheet, so that it grows with the graph.
const BASE_VERTICES_A_SHEET: u64 = 64;

/// Vertex `sheet × base_vertices + v` is a copy of the base's `v`.
pub struct Sheets {
    seed: u64,
    pub base: Rough,
    pub base_vertices: u64,
    /// The base's edge rows. The few rows of the lifted table that are left over are self-loops.
    pub base_rows: u64,
    pub levels: u32,
    /// For each level but the first, the busiest vertex whose edges from afar may end there.
    busiest_in_level: Vec<u64>,
}

impl Sheets {
    /// About so many `vertices`, unless the base would then have fewer than `fewest`.
    pub fn new(seed: u64, vertices: u64, edges: u64, fewest: u64) -> Self {
        let has_room_for =
            |levels| vertices / sheets_below(levels) >= BASE_VERTICES_A_SHEET * sheets_below(levels);
        let levels = (3..).take_while(|&levels| has_room_for(levels)).last().unwrap_or(2);
        let base_vertices = (vertices / sheets_below(levels)).max(fewest);
        let base = Rough::new(seed, base_vertices);
        let busiest_in_level =
            (1..levels).map(|level| base.hub_at(f64::from(level) / f64::from(levels))).collect();
        Self { seed, base, base_vertices, base_rows: edges / sheets_below(levels), levels, busiest_in_level }
    }

    #[inline]
    pub fn vertices(&self) -> u64 {
        self.base_vertices * sheets_below(self.levels)
    }

    /// The vertex of the base that a vertex is a copy of.
    #[inline]
    pub fn original_of(&self, vertex: u64) -> u64 {
        vertex % self.base_vertices
    }

    pub fn base_edge(&self, row: u64) -> (u64, u64) {
        self.base.edge(row, &mut Random::new(self.seed, Stream::Edge, row))
    }

    /// The vertex numbers of the ends of edge number `row`. Consecutive rows lie in unrelated sheets, so a part of the
    /// table is no more local than a part of `rough`'s.
    pub fn edge(&self, row: u64) -> (u64, u64) {
        let sheets = sheets_below(self.levels);
        if row >= self.base_rows * sheets {
            return (0, 0);
        }
        let base_row = row % self.base_rows;
        let first_sheet = Random::new(self.seed, Stream::Sheet, base_row).below(sheets);
        let sheet = (first_sheet + row / self.base_rows) % sheets;
        let level = level_of(sheet);
        let (src, dst) = self.base_edge(base_row);
        let busier = src.min(dst);
        let quieter = src.max(dst);
        let busier_level = self.level_of_busier_end(busier, quieter, level);
        let member = (sheet - sheets_below(level)) ^ self.voltage_in_base(busier, quieter);
        let busier_sheet = sheets_below(busier_level) + member % sheets_in(busier_level);
        let copy = |vertex| vertex + self.base_vertices * if vertex == busier { busier_sheet } else { sheet };
        (copy(src), copy(dst))
    }

    /// The level in which the busier end of a base's edge lies, when its quieter end lies in `level`.
    pub fn level_of_busier_end(&self, busier: u64, quieter: u64, level: u32) -> u32 {
        if self.base.are_near(busier, quieter) {
            return level;
        }
        let highest =
            self.busiest_in_level.iter().take(level as usize).filter(|&&first| busier >= first).count();
        let mut random = self.random_for(Stream::Level, busier, quieter);
        level_of(random.below(sheets_below(highest as u32 + 1)))
    }

    pub fn voltage_in_base(&self, busier: u64, quieter: u64) -> u64 {
        if self.base.are_near(busier, quieter) {
            return 0;
        }
        self.random_for(Stream::Voltage, busier, quieter).below(sheets_in(self.levels - 1))
    }

    /// What is drawn for a pair, and not for a row, leaves repeated edges repeated and mutual ones mutual.
    fn random_for(&self, stream: Stream, busier: u64, quieter: u64) -> Random {
        Random::new(self.seed, stream, busier * self.base_vertices + quieter)
    }
}

#[inline]
fn sheets_in(level: u32) -> u64 {
    1 << (BITS_A_LEVEL * level)
}

#[inline]
pub fn sheets_below(level: u32) -> u64 {
    (sheets_in(level) - 1) / (sheets_in(1) - 1)
}

#[inline]
pub fn level_of(sheet: u64) -> u32 {
    (sheet * (sheets_in(1) - 1) + 1).ilog2() / BITS_A_LEVEL
}

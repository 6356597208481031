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

use std::ops::Range;

use phantom_format::columns::Field;

use crate::generate::graph::{Graph, Shape};
use crate::generate::random::{Random, Stream};
use crate::generate::rough::Rough;
use crate::generate::{Model, Spec, properties};
use crate::tables::{Chunk, Error, Ids};

/// A level has 2^3 times the sheets of the one below.
const BITS_A_LEVEL: u32 = 3;
/// The base has at least this many vertices for each sheet, so that it grows with the graph.
const BASE_VERTICES_A_SHEET: u64 = 64;

/// The fibres of a lifted graph, and the edges between them. Fibre `level × base vertices + v` holds copies of `v`.
pub struct Lift {
    pub(super) base: Graph,
    /// The base's edge rows. The few rows of the lifted table that are left over are self-loops.
    base_rows: u64,
    levels: u32,
    /// For each level but the first, the busiest vertex whose edges from afar may end there.
    busiest_in_level: Vec<u64>,
}

/// Where a vertex of a lifted graph is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Its vertex in the quotient.
    pub fibre: u64,
    /// Its number among the fibre's members.
    pub member: u64,
}

impl Spec {
    /// The fibres of a `lifted` graph.
    pub fn lift(&self) -> Result<Lift, Error> {
        self.check()?;
        match Graph::new(&Self { pad_bytes: 0, ..self.clone() }).shape {
            Shape::Lifted(lift) => Ok(*lift),
            _ => Err(Error::Options("only --model lifted has a quotient".to_owned())),
        }
    }
}

impl Lift {
    pub(super) fn new(spec: &Spec, vertices: u64) -> Self {
        let has_room_for =
            |levels| vertices / sheets_below(levels) >= BASE_VERTICES_A_SHEET * sheets_below(levels);
        let levels = (3..).take_while(|&levels| has_room_for(levels)).last().unwrap_or(2);
        let sheets = sheets_below(levels);
        let base_rows = spec.edges / sheets;
        let base = Spec {
            model: Model::Rough,
            edges: base_rows.max(1),
            vertices: Some(vertices / sheets),
            ..spec.clone()
        };
        let base = Graph::new(&base);
        let busiest = |level| rough_of(&base).hub_at(f64::from(level) / f64::from(levels));
        Self { busiest_in_level: (1..levels).map(busiest).collect(), base, base_rows, levels }
    }

    #[inline]
    pub(super) fn vertices(&self) -> u64 {
        self.base.vertices * sheets_below(self.levels)
    }

    /// The vertex of the base that a vertex is a copy of.
    #[inline]
    pub(super) fn original_of(&self, vertex: u64) -> u64 {
        vertex % self.base.vertices
    }

    /// The vertex numbers of the ends of edge number `row`. Consecutive rows lie in unrelated sheets, so a part of the
    /// table is no more local than a part of `rough`'s.
    pub(super) fn edge(&self, row: u64) -> (u64, u64) {
        let sheets = sheets_below(self.levels);
        if row >= self.base_rows * sheets {
            return (0, 0);
        }
        let base_row = row % self.base_rows;
        let first_sheet = Random::new(self.base.spec.seed, Stream::Sheet, base_row).below(sheets);
        let sheet = (first_sheet + row / self.base_rows) % sheets;
        let level = level_of(sheet);
        let (src, dst) = self.base.edge(base_row);
        let busier = src.min(dst);
        let quieter = src.max(dst);
        let busier_level = self.level_of_busier_end(busier, quieter, level);
        let member = (sheet - sheets_below(level)) ^ self.voltage_in_base(busier, quieter);
        let busier_sheet = sheets_below(busier_level) + member % sheets_in(busier_level);
        let copy = |vertex| vertex + self.base.vertices * if vertex == busier { busier_sheet } else { sheet };
        (copy(src), copy(dst))
    }

    /// The level in which the busier end of a base's edge lies, when its quieter end lies in `level`.
    fn level_of_busier_end(&self, busier: u64, quieter: u64, level: u32) -> u32 {
        if rough_of(&self.base).are_near(busier, quieter) {
            return level;
        }
        let highest =
            self.busiest_in_level.iter().take(level as usize).filter(|&&first| busier >= first).count();
        let mut random = self.random_for(Stream::Level, busier, quieter);
        level_of(random.below(sheets_below(highest as u32 + 1)))
    }

    fn voltage_in_base(&self, busier: u64, quieter: u64) -> u64 {
        if rough_of(&self.base).are_near(busier, quieter) {
            return 0;
        }
        self.random_for(Stream::Voltage, busier, quieter).below(sheets_in(self.levels - 1))
    }

    /// What is drawn for a pair, and not for a row, leaves repeated edges repeated and mutual ones mutual.
    fn random_for(&self, stream: Stream, busier: u64, quieter: u64) -> Random {
        Random::new(self.base.spec.seed, stream, busier * self.base.vertices + quieter)
    }
}

/// The quotient.
impl Lift {
    /// How many fibres there are.
    pub fn fibres(&self) -> u64 {
        self.base.vertices * u64::from(self.levels)
    }

    /// A fibre has two to the power of this many members.
    pub fn bits_of(&self, fibre: u64) -> u32 {
        (fibre / self.base.vertices) as u32 * BITS_A_LEVEL
    }

    /// The place of the vertex with this id, if there is one.
    #[inline]
    pub fn locate(&self, id: i64) -> Option<Place> {
        let vertex = self.base.vertex_with(id).filter(|&vertex| vertex < self.vertices())?;
        let sheet = vertex / self.base.vertices;
        let level = level_of(sheet);
        let fibre = u64::from(level) * self.base.vertices + self.original_of(vertex);
        Some(Place { fibre, member: sheet - sheets_below(level) })
    }

    /// The voltage of two fibres that are joined, in either direction.
    pub fn voltage(&self, a: u64, b: u64) -> u64 {
        let a = self.original_of(a);
        let b = self.original_of(b);
        self.voltage_in_base(a.min(b), a.max(b))
    }

    /// The properties that the members of a fibre share.
    pub fn fields(&self) -> Vec<Field> {
        properties::fields(&self.base.spec)
    }

    /// Some rows of the quotient's vertex table, in which a fibre's number is its id.
    pub fn quotient_vertices(&self, fibres: Range<u64>) -> Chunk {
        let ids = Ids::Int(fibres.clone().map(|fibre| fibre as i64).collect());
        Chunk::Vertices {
            ids,
            columns: properties::columns(&self.base, fibres.map(|fibre| self.original_of(fibre))),
        }
    }

    /// How many rows the quotient's edge table has.
    pub fn quotient_rows(&self) -> u64 {
        self.base_rows * u64::from(self.levels)
    }

    /// Some rows of the quotient's edge table. As in any other, a few are repeats or self-loops.
    pub fn quotient_edges(&self, rows: Range<u64>) -> Chunk {
        let ends = |row| {
            let level = (row / self.base_rows) as u32;
            let (src, dst) = self.base.edge(row % self.base_rows);
            let busier = src.min(dst);
            let busier_level = self.level_of_busier_end(busier, src.max(dst), level);
            let level_of = |vertex| if vertex == busier { busier_level } else { level };
            let fibre = |vertex| (u64::from(level_of(vertex)) * self.base.vertices + vertex) as i64;
            (fibre(src), fibre(dst))
        };
        let (src, dst) = rows.map(ends).unzip();
        Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst) }
    }
}

fn rough_of(base: &Graph) -> &Rough {
    let Shape::Rough(rough) = &base.shape else { unreachable!("the base is rough") };
    rough
}

#[inline]
fn sheets_in(level: u32) -> u64 {
    1 << (BITS_A_LEVEL * level)
}

#[inline]
fn sheets_below(level: u32) -> u64 {
    (sheets_in(level) - 1) / (sheets_in(1) - 1)
}

#[inline]
fn level_of(sheet: u64) -> u32 {
    (sheet * (sheets_in(1) - 1) + 1).ilog2() / BITS_A_LEVEL
}

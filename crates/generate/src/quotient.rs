//! The quotient of a [lifted](super::lift) graph, for whoever checks answers on it.

use std::ops::Range;

use phantom_format::columns::Field;

use crate::graph::{Graph, Shape};
use crate::lift::{BITS_A_LEVEL, Sheets, level_of, sheets_below};
use crate::{Spec, properties};
use phantom_tables::{Chunk, Error, Ids};

/// The fibres of a lifted graph, and the edges between them. Fibre `level × base vertices + v` holds copies of `v`.
pub struct Lift {
    graph: Graph,
    sheets: Sheets,
}

/// Where a vertex of a lifted graph is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiftedPlace {
    /// Its vertex in the quotient.
    pub fibre: u64,
    /// Its number among the fibre's members.
    pub member: u64,
}

impl Spec {
    /// The fibres of a `lifted` graph.
    pub fn lift(&self) -> Result<Lift, Error> {
        self.check()?;
        let graph = Graph::new(&Self { pad_bytes: 0, ..self.clone() });
        match Graph::new(self).shape {
            Shape::Lifted(sheets) => Ok(Lift { graph, sheets }),
            _ => Err(Error::Options("only --model lifted has a quotient".to_owned())),
        }
    }
}

impl Lift {
    /// How many fibres there are.
    pub fn fibres(&self) -> u64 {
        self.sheets.base_vertices * u64::from(self.sheets.levels)
    }

    /// A fibre has two to the power of this many members.
    pub fn bits_of(&self, fibre: u64) -> u32 {
        (fibre / self.sheets.base_vertices) as u32 * BITS_A_LEVEL
    }

    /// The place of the vertex with this id, if there is one.
    #[inline]
    pub fn locate(&self, id: i64) -> Option<LiftedPlace> {
        let vertex = self.graph.vertex_with(id).filter(|&vertex| vertex < self.graph.vertices)?;
        let sheet = vertex / self.sheets.base_vertices;
        let level = level_of(sheet);
        let fibre = u64::from(level) * self.sheets.base_vertices + self.sheets.original_of(vertex);
        Some(LiftedPlace { fibre, member: sheet - sheets_below(level) })
    }

    /// The voltage of two fibres that are joined, in either direction.
    pub fn voltage(&self, a: u64, b: u64) -> u64 {
        let a = self.sheets.original_of(a);
        let b = self.sheets.original_of(b);
        self.sheets.voltage_in_base(a.min(b), a.max(b))
    }

    /// The properties that the members of a fibre share.
    pub fn fields(&self) -> Vec<Field> {
        properties::fields(&self.graph.spec)
    }

    /// Some rows of the quotient's vertex table, in which a fibre's number is its id.
    pub fn quotient_vertices(&self, fibres: Range<u64>) -> Chunk {
        let ids = Ids::Int(fibres.clone().map(|fibre| fibre as i64).collect());
        Chunk::Vertices {
            ids,
            columns: properties::columns(&self.graph, fibres.map(|fibre| self.sheets.original_of(fibre))),
        }
    }

    /// How many rows the quotient's edge table has.
    pub fn quotient_rows(&self) -> u64 {
        self.sheets.base_rows * u64::from(self.sheets.levels)
    }

    /// Some rows of the quotient's edge table. As in any other, a few are repeats or self-loops.
    pub fn quotient_edges(&self, rows: Range<u64>) -> Chunk {
        let ends = |row| {
            let level = (row / self.sheets.base_rows) as u32;
            let (src, dst) = self.sheets.base_edge(row % self.sheets.base_rows);
            let busier = src.min(dst);
            let busier_level = self.sheets.level_of_busier_end(busier, src.max(dst), level);
            let level_of = |vertex| if vertex == busier { busier_level } else { level };
            let fibre = |vertex| (u64::from(level_of(vertex)) * self.sheets.base_vertices + vertex) as i64;
            (fibre(src), fibre(dst))
        };
        let (src, dst) = rows.map(ends).unzip();
        Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), columns: Vec::new() }
    }
}

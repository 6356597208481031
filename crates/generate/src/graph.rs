//! A graph as a function from row numbers to rows.
//!
//! Models work on vertex numbers, `0..vertices`, in which busy vertices come first. Ids are a shuffle of
//! those numbers, so neither their order nor their hash says anything about the graph.

use std::ops::Range;

use crate::amounts::{DAYS, payment_columns};
use crate::chains::Chains;
use crate::lift::Sheets;
use crate::payments::Payments;
use crate::random::{Permutation, PowerLaw, Random, Stream};
use crate::rough::Rough;
use crate::spatial::Spatial;
use crate::{Model, Spec};
use phantom_tables::{Chunk, Ids};

const FEWEST_VERTICES: u64 = 256;

pub struct Graph {
    pub spec: Spec,
    pub vertices: u64,
    pub shape: Shape,
    ids: Permutation,
}

pub enum Shape {
    Rmat { scale: u32 },
    ChungLu(PowerLaw),
    Payments(Payments),
    Spatial(Spatial),
    Chains(Chains),
    Rough(Rough),
    Lifted(Sheets),
}

impl Graph {
    pub fn new(spec: &Spec) -> Self {
        let edge_factor = match spec.model {
            Model::Rmat | Model::Rough | Model::Lifted => 16,
            Model::Chains => 8,
            _ => 20,
        };
        let wanted = spec.vertices.unwrap_or(spec.edges / edge_factor).max(FEWEST_VERTICES);
        let (vertices, id_bits, shape) = match spec.model {
            Model::Rmat => {
                let scale = libm::log2(wanted as f64).round() as u32;
                (1 << scale, scale, Shape::Rmat { scale })
            }
            Model::ChungLu => {
                let weights = PowerLaw::new(wanted, spec.exponent.unwrap_or(2.2), 0.001);
                (wanted, wanted.next_power_of_two().ilog2(), Shape::ChungLu(weights))
            }
            Model::Payments => (wanted, 63, Shape::Payments(Payments::new(spec.seed, wanted))),
            Model::Geometric => {
                (wanted, 63, Shape::Spatial(Spatial::geometric(spec.seed, wanted, spec.edges)))
            }
            Model::Hyperbolic => {
                (wanted, 63, Shape::Spatial(Spatial::hyperbolic(spec.seed, wanted, spec.edges)))
            }
            Model::Chains => (wanted, 63, Shape::Chains(Chains::new(wanted))),
            Model::Rough => (wanted, 63, Shape::Rough(Rough::new(spec.seed, wanted))),
            Model::Lifted => {
                let sheets = Sheets::new(spec.seed, wanted, spec.edges, FEWEST_VERTICES);
                (sheets.vertices(), 63, Shape::Lifted(sheets))
            }
        };
        Self { spec: spec.clone(), vertices, shape, ids: Permutation::new(spec.seed, id_bits) }
    }

    #[inline]
    pub fn id(&self, vertex: u64) -> i64 {
        self.ids.apply(vertex) as i64
    }

    /// The number that has this id, which may be beyond the last vertex.
    #[inline]
    pub fn vertex_with(&self, id: i64) -> Option<u64> {
        self.ids.undo(id as u64)
    }

    /// The vertex numbers of the ends of edge number `row`.
    #[inline]
    pub fn edge(&self, row: u64) -> (u64, u64) {
        let random = &mut Random::new(self.spec.seed, Stream::Edge, row);
        match &self.shape {
            Shape::Rmat { scale } => rmat_edge(*scale, random),
            Shape::ChungLu(weights) => (weights.draw(random), weights.draw(random)),
            Shape::Payments(payments) => payments.edge(row, random),
            Shape::Spatial(spatial) => spatial.edge(random),
            Shape::Chains(chains) => chains.edge(random),
            Shape::Rough(rough) => rough.edge(row, random),
            Shape::Lifted(sheets) => sheets.edge(row),
        }
    }

    pub fn edge_chunk(&self, rows: Range<u64>) -> Chunk {
        let (src, dst) =
            rows.clone().map(|row| self.edge(row)).map(|(src, dst)| (self.id(src), self.id(dst))).unzip();
        let columns =
            if self.spec.amounts { payment_columns(&self.spec, DAYS, rows, |_| None) } else { Vec::new() };
        Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), columns }
    }
}

/// Descends `scale` times into a quadrant of the adjacency matrix (Chakrabarti, Zhan and Faloutsos, 2004).
#[inline]
fn rmat_edge(scale: u32, random: &mut Random) -> (u64, u64) {
    const fn share(percent: u32) -> u16 {
        (percent * (1 << 16) / 100) as u16
    }
    let mut src = 0;
    let mut dst = 0;
    for _ in 0..scale.div_ceil(4) {
        let bits = random.bits();
        for draw in [0, 16, 32, 48].map(|shift| (bits >> shift) as u16) {
            let lower_half = draw >= share(57 + 19);
            let right_half = (draw >= share(57)) ^ lower_half ^ (draw >= share(57 + 19 + 19));
            src = src << 1 | u64::from(lower_half);
            dst = dst << 1 | u64::from(right_half);
        }
    }
    let kept = (1 << scale) - 1;
    (src & kept, dst & kept)
}

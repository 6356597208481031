//! Graphs whose vertices have positions, and whose edges mostly join vertices that are near each other. Their
//! locality is smooth: there are no blocks for a placement to find, and every border cuts edges.
//!
//! Both are geometric inhomogeneous random graphs (Bringmann, Keusch and Lengler, 2019), in which a pair's
//! reach grows with the product of its weights. On a circle, that model is the hyperbolic random graph.
//!
//! To draw an edge without a table of positions, the vertices are put in layers of equal weight. Each layer is
//! half as large as the one below, and lies evenly over the whole space as a lattice with an offset of its own.
//! An edge draws the layers of its ends, then any vertex of the larger layer, then a point near that vertex,
//! and takes the vertex of the other layer whose cell holds the point.

use crate::random::{Random, Stream};

/// The layer of the busiest vertices has at least this many.
const SMALLEST_LAYER: u64 = 16;
/// Of the pairs within reach of each other, about one in this many is an edge. It keeps repeated edges few.
const PAIRS_AN_EDGE: f64 = 6.0;

/// Where the vertices lie.
#[derive(Clone, Copy, PartialEq)]
enum Space {
    /// A unit square whose opposite sides are joined. No edge is longer than its reach.
    Torus,
    /// A circle of length one. Lengths have a heavy tail, as at temperature 0.5.
    Circle,
}

pub struct Spatial {
    space: Space,
    edges: f64,
    layers: Vec<Layer>,
    senders: LayerShares,
    receivers: LayerShares,
}

impl Spatial {
    /// Senders are much alike, and most edges go to hubs, which draw from an area that grows with their size.
    pub fn geometric(seed: u64, vertices: u64, edges: u64) -> Self {
        Self::new(Space::Torus, seed, vertices, edges, [4.0, 2.2])
    }

    /// Busy senders are busy receivers.
    pub fn hyperbolic(seed: u64, vertices: u64, edges: u64) -> Self {
        Self::new(Space::Circle, seed, vertices, edges, [2.4, 2.4])
    }

    /// `exponents` are those of the out-degrees and of the in-degrees.
    fn new(space: Space, seed: u64, vertices: u64, edges: u64, exponents: [f64; 2]) -> Self {
        let mut layers = Vec::new();
        let mut end = vertices;
        while end > 0 {
            let first = if end / 2 >= SMALLEST_LAYER { end / 2 } else { 0 };
            let mut random = Random::new(seed, Stream::Layer, layers.len() as u64);
            layers.push(Layer::new(space, first, end - first, [random.unit(), random.unit()]));
            end = first;
        }
        let [senders, receivers] = exponents.map(|exponent| LayerShares::new(&layers, exponent));
        Self { space, edges: edges as f64, layers, senders, receivers }
    }

    #[inline]
    pub fn edge(&self, random: &mut Random) -> (u64, u64) {
        let (from, from_share) = self.senders.draw(random);
        let (to, to_share) = self.receivers.draw(random);
        let larger = &self.layers[from.min(to)];
        let smaller = &self.layers[from.max(to)];

        // The part of the space that is within reach, which is never less than a few cells.
        let edges_a_vertex = self.edges * from_share * to_share / larger.count as f64;
        let reach = (PAIRS_AN_EDGE * edges_a_vertex).max(2.0) / smaller.count as f64;
        let start = random.below(larger.count);
        let [x, y] = larger.position(start);
        let point = match self.space {
            Space::Torus => [x, y].map(|axis| axis + reach.sqrt() * (random.unit() - random.unit())),
            Space::Circle => {
                let unit = random.unit();
                let length = reach / 2.0 * unit / (1.0 - unit);
                [x, if random.percent(50) { y + length } else { y - length }]
            }
        };
        let ends = (larger.first + start, smaller.first + smaller.vertex_at(point));
        if from <= to { ends } else { (ends.1, ends.0) }
    }
}

/// Vertices of equal weight, in rows across the space. On the circle each row has one vertex.
struct Layer {
    first: u64,
    count: u64,
    columns: u64,
    rows: u64,
    offset: [f64; 2],
}

impl Layer {
    fn new(space: Space, first: u64, count: u64, offset: [f64; 2]) -> Self {
        let columns = if space == Space::Torus { count.isqrt() } else { 1 };
        Self { first, count, columns, rows: count.div_ceil(columns), offset }
    }

    #[inline]
    fn position(&self, vertex: u64) -> [f64; 2] {
        let x = ((vertex % self.columns) as f64 + 0.5) / self.columns as f64;
        let y = ((vertex / self.columns) as f64 + 0.5) / self.rows as f64;
        [x + self.offset[0], y + self.offset[1]]
    }

    #[inline]
    fn vertex_at(&self, point: [f64; 2]) -> u64 {
        let cell = |axis: usize, cells: u64| {
            let position = point[axis] - self.offset[axis];
            (((position - position.floor()) * cells as f64) as u64).min(cells - 1)
        };
        let vertex = cell(1, self.rows) * self.columns + cell(0, self.columns);
        // The last row may be short.
        if vertex < self.count { vertex } else { vertex - self.columns }
    }
}

/// Each layer's share of the edges' ends.
struct LayerShares(Vec<f64>);

impl LayerShares {
    /// The shares that give degrees a power law with this exponent.
    fn new(layers: &[Layer], exponent: f64) -> Self {
        let weight = |level: usize| libm::exp2(level as f64 / (exponent - 1.0));
        let masses: Vec<_> =
            layers.iter().enumerate().map(|(level, layer)| layer.count as f64 * weight(level)).collect();
        let total: f64 = masses.iter().sum();
        Self(masses.iter().map(|mass| mass / total).collect())
    }

    /// A layer, and its share.
    #[inline]
    fn draw(&self, random: &mut Random) -> (usize, f64) {
        let mut rest = random.unit();
        let is_drawn = |share: &f64| {
            rest -= share;
            rest < 0.0
        };
        let layer = self.0.iter().position(is_drawn).unwrap_or(0);
        (layer, self.0[layer])
    }
}

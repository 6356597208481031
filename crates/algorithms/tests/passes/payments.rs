//! Gives the edges of the rig's graphs rows with an `amount` and a `ts`, and folds those as a node does.

use std::sync::{Arc, OnceLock};

use phantom_algorithms::EdgeInput;
use phantom_filter::RowQuery;
use phantom_format::columns::{Bitmap, Column, Field, Kind};
use phantom_format::graph::Topology;
use phantom_format::jobs::EdgeQuery;
use phantom_layout::{EdgeOrder, EdgeValues, Folded, Layout};
use phantom_runtime::Workers;

pub const COLUMNS: [&str; 2] = ["amount", "ts"];

/// One to three rows. Amounts are below 100, and times below 1,000.
pub fn rows_of(src: i64, dst: i64) -> impl Iterator<Item = [i64; 2]> {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let draw = move |salt: i64| (mix(mix(mix(src as u64 + 1) ^ dst as u64) ^ salt as u64) >> 33) as i64;
    (0..1 + draw(0) % 4 % 3).map(move |row| [draw(2 * row + 1) % 100, draw(2 * row + 2) % 1000])
}

/// One node's rows, in the order of its edges.
pub struct Payments {
    order: Arc<EdgeOrder>,
    starts: Bitmap,
    columns: [Column; 2],
}

impl Payments {
    /// `keys` are those of every shard.
    pub fn new(layout: &Layout, topologies: Vec<Topology>, keys: &[Vec<i64>], workers: &Workers) -> Self {
        let order = EdgeOrder::new(&layout.numbering, topologies, workers).unwrap();
        let mut ends = vec![[0; 2]; order.edges()];
        for local_shard in 0..order.topologies().len() {
            order.for_ends(local_shard, |index, side, far, edge| {
                ends[edge as usize][side] = layout.key_at(local_shard, index);
                ends[edge as usize][1 - side] = keys[far.0 as u32 as usize][(far.0 >> 32) as usize];
            });
        }
        let rows = Vec::from_iter(ends.into_iter().flat_map(|[src, dst]| rows_of(src, dst).enumerate()));
        let columns = [0, 1].map(|column| Column::ints(rows.iter().map(|(_, row)| row[column]).collect()));
        Self { order: order.into(), starts: Bitmap::matching(&rows, |(number, _)| number == 0), columns }
    }

    pub fn input(&self, query: &EdgeQuery, layout: Arc<Layout>, workers: Workers) -> EdgeInput {
        const SPAN: usize = 5000;
        let bound = RowQuery::bind(query, &COLUMNS.map(|name| Field::new(name, Kind::Int))).unwrap();
        let rows = self.starts.len();
        let mut values = EdgeValues::new(query.wanted.clone(), bound.kind(), self.order.edges(), &workers);
        let filling = values.filling();
        for first in (0..rows).step_by(SPAN) {
            let len = SPAN.min(rows - first);
            let columns = self.columns.each_ref().map(|column| column.slice(first, len));
            let answers = bound.evaluate(len, |name| &columns[usize::from(name == COLUMNS[1])]).unwrap();
            let starts = (0..len).map(|row| row == 0 || self.starts.get(first + row)).collect();
            let edge = self.starts.as_arrow().slice(0, first + 1).count_set_bits() - 1;
            filling.add(edge, Folded::of(&query.wanted, 0..len, &starts, &answers.passing, &answers.values));
        }
        filling.finish(&workers);
        let order = self.order.clone();
        let numbers = OnceLock::new();
        let numbers =
            move || Arc::clone(numbers.get_or_init(|| layout.edge_numbers(&order, &workers).into()));
        EdgeInput { values: values.into(), order: self.order.clone(), numbers: Arc::new(numbers) }
    }
}

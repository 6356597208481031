//! The line on which vertices are placed, and how it is cut into shards.
//!
//! A position is any `u32`. The line is divided evenly into *cells* of a few thousand vertices, and a *part* is the run
//! of cells that is meant for one node. Refinement leaves some cells fuller than others, so shards are cut by weight
//! at the end.

use std::ops::Range;
use std::sync::OnceLock;

use phantom_bsp::{Result, Sums};
use wide::u32x8;

use crate::loader::Rounds;

const LENGTH: u64 = 1 << 32;

/// A cell's state fits a core's own caches.
const VERTICES_A_CELL: u64 = 4096;
const FEWEST_CELLS_A_SHARD: u64 = 8;
/// The line is cut by the weights of no more cells than this, since those go through one barrier.
const MOST_WEIGHED: u64 = 1 << 15;

/// A *spot* is a place, above so many bits for a stretch within its cell.
const SPOT_BITS: u32 = 4;

/// What the heaviest part may weigh at the end, against its even share.
const MOST_IMBALANCE: f64 = 1.04;

pub struct Line {
    shards: usize,
    parts: usize,
    cells_a_shard: usize,
    /// By cell.
    places: Vec<u32>,
    /// A place has this many bits for its cell, and the rest for its part.
    cell_bits: u32,
    total_weight: u64,
    /// How many of the graph's vertices there are for each that is searched.
    pub searched_one_in: f32,
    /// Against each other. Until they are set, all are alike.
    shard_sizes: OnceLock<Vec<u64>>,
}

impl Line {
    /// With more shards than this, the weights of their cells would be too much for a barrier.
    pub const MOST_SHARDS: usize = 1 << 14;

    pub fn new(shards: usize, nodes: usize, vertices: u64, total_weight: u64) -> Self {
        let cells = vertices / VERTICES_A_CELL;
        let cells_a_shard = (cells / shards as u64).max(FEWEST_CELLS_A_SHARD) as usize;
        let parts = nodes.min(shards);
        let cell_bits = (shards.div_ceil(parts) * cells_a_shard).next_power_of_two().ilog2();
        let mut line = Self {
            shards,
            parts,
            cells_a_shard,
            places: Vec::new(),
            cell_bits,
            total_weight,
            searched_one_in: 1.0,
            shard_sizes: OnceLock::new(),
        };
        for part in 0..parts {
            let cells = line.first_cell(part + 1) - line.first_cell(part);
            line.places.extend((0..cells).map(|cell| (part << cell_bits | cell) as u32));
        }
        line
    }

    pub fn parts(&self) -> usize {
        self.parts
    }

    pub fn cells(&self) -> usize {
        self.places.len()
    }

    pub fn total_weight(&self) -> u64 {
        self.total_weight
    }

    /// A position's *place*: its part, above its cell's number within that part.
    #[inline]
    pub fn place_at(&self, position: u32) -> u32 {
        self.places[self.cell_at(position) as usize]
    }

    /// The part of a place.
    #[inline]
    pub fn part_of(&self, place: u32) -> u32 {
        place >> self.cell_bits
    }

    #[inline]
    pub fn parts_of(&self, places: u32x8) -> u32x8 {
        places >> self.cell_bits
    }

    #[inline]
    pub fn spot_at(&self, position: u32) -> u32 {
        let stretch = (u64::from(position) * self.cells() as u64) as u32 >> (u32::BITS - SPOT_BITS);
        self.place_at(position) << SPOT_BITS | stretch
    }

    #[inline]
    pub fn places_of(spots: u32x8) -> u32x8 {
        spots >> SPOT_BITS
    }

    /// A position in a spot, which the low bits of `luck` choose.
    #[inline]
    pub fn position_in(&self, spot: u32, luck: u32) -> u32 {
        let cell = self.cell_of(spot >> SPOT_BITS);
        let start = self.cell_start(cell);
        let within = u64::from(spot % (1 << SPOT_BITS)) << 16 | u64::from(luck as u16);
        (start + ((within * (self.cell_start(cell + 1) - start)) >> (SPOT_BITS + 16))) as u32
    }

    #[inline]
    fn cell_of(&self, place: u32) -> usize {
        self.first_cell(self.part_of(place) as usize) + place as usize % (1 << self.cell_bits)
    }

    #[inline]
    fn cell_at(&self, position: u32) -> u32 {
        ((u64::from(position) * self.cells() as u64) >> 32) as u32
    }

    /// The positions of some parts.
    pub fn stretch(&self, parts: Range<usize>) -> Range<u64> {
        let start = |part| self.cell_start(self.first_cell(part));
        start(parts.start)..start(parts.end)
    }

    /// The share of the whole weight that some parts should have.
    pub fn share(&self, parts: Range<usize>) -> f64 {
        let shards = self.first_shard(parts.start)..self.first_shard(parts.end);
        match self.shard_sizes.get() {
            Some(sizes) => sizes[shards].iter().sum::<u64>() as f64 / sizes.iter().sum::<u64>() as f64,
            None => shards.len() as f64 / self.shards as f64,
        }
    }

    /// Says how large each shard is to be against the others, before any vertex has a position.
    pub fn set_shard_sizes(&self, sizes: Vec<u64>) {
        self.shard_sizes.set(sizes).expect("the sizes are chosen once");
    }

    /// How much of the line some weight takes.
    #[inline]
    pub fn length_of(&self, weight: u64) -> u32 {
        (weight as f64 / self.total_weight as f64 * LENGTH as f64) as u32
    }

    /// The position at some distance after another. What would pass the end of the part turns back from there.
    #[inline]
    pub fn advance(&self, position: u32, distance: u32) -> u32 {
        let part = self.part_of(self.place_at(position)) as usize;
        let further = u64::from(position) + u64::from(distance);
        if further < LENGTH && self.part_of(self.place_at(further as u32)) as usize == part {
            return further as u32;
        }
        let stretch = self.stretch(part..part + 1);
        (stretch.end - 1 - (further - stretch.end) % (stretch.end - stretch.start)) as u32
    }

    /// The position that lies as far into the cell of `place` as `position` does into its own.
    #[inline]
    pub fn moved_to(&self, place: u32, position: u32) -> u32 {
        let cell = self.cell_of(place);
        let offset = u64::from(position) - self.cell_start(self.cell_at(position) as usize);
        (self.cell_start(cell) + offset).min(self.cell_start(cell + 1) - 1) as u32
    }

    fn cell_start(&self, cell: usize) -> u64 {
        (cell as u64 * LENGTH).div_ceil(self.cells() as u64)
    }

    fn first_cell(&self, part: usize) -> usize {
        self.first_shard(part) * self.cells_a_shard
    }

    fn first_shard(&self, part: usize) -> usize {
        (part * self.shards).div_ceil(self.parts)
    }

    /// Chooses where each shard begins. Both lists are by local shard and rank.
    pub async fn cut_into_shards(
        &self,
        rounds: &mut Rounds,
        positions: &[Vec<u32>],
        weights: &[Vec<u32>],
    ) -> Result<ShardCuts> {
        let line = self.for_weighing();
        let mut by_cell = vec![0; line.cells()];
        for (&position, &weight) in positions.iter().flatten().zip(weights.iter().flatten()) {
            by_cell[line.cell_at(position) as usize] += u64::from(weight);
        }
        Ok(line.cut(&rounds.reduce(Sums(by_cell)).await?.0))
    }

    /// The same parts, in few enough cells.
    fn for_weighing(&self) -> Self {
        let vertices = VERTICES_A_CELL * MOST_WEIGHED.min(self.cells() as u64);
        Self {
            shard_sizes: self.shard_sizes.clone(),
            ..Self::new(self.shards, self.parts, vertices, self.total_weight)
        }
    }

    fn cut(&self, weight_by_cell: &[u64]) -> ShardCuts {
        let mut before_cell = vec![0.0];
        for &weight in weight_by_cell {
            before_cell.push(before_cell[before_cell.len() - 1] + weight as f64);
        }
        // Within a cell, the weight is taken to lie evenly.
        let position_after = |weight: f64| {
            let cell = before_cell.partition_point(|&before| before <= weight).clamp(1, self.cells()) - 1;
            let fraction =
                (weight - before_cell[cell]) / (before_cell[cell + 1] - before_cell[cell]).max(1.0);
            let start = self.cell_start(cell);
            start + (fraction * (self.cell_start(cell + 1) - start) as f64) as u64
        };

        let before_part = self.even_out((0..=self.parts).map(|part| before_cell[self.first_cell(part)]));
        let mut starts = Vec::with_capacity(self.shards);
        for (part, ends) in before_part.windows(2).enumerate() {
            let shards = self.first_shard(part + 1) - self.first_shard(part);
            let each = (ends[1] - ends[0]) / shards as f64;
            starts.extend((0..shards).map(|shard| position_after(ends[0] + shard as f64 * each)));
        }
        ShardCuts { starts }
    }

    /// Takes the weight before each part, and moves those borders no further than it must to leave no part too heavy.
    /// A border that moves cuts through whatever lies there, so one that need not stays where refinement left it.
    fn even_out(&self, before_part: impl Iterator<Item = f64>) -> Vec<f64> {
        let mut borders = Vec::from_iter(before_part);
        let most = |part| MOST_IMBALANCE * self.share(part..part + 1) * self.total_weight as f64;
        for part in 0..self.parts - 1 {
            borders[part + 1] = borders[part + 1].min(borders[part] + most(part));
        }
        for part in (1..self.parts).rev() {
            borders[part] = borders[part].max(borders[part + 1] - most(part));
        }
        borders
    }
}

/// The position at which each shard begins.
pub struct ShardCuts {
    starts: Vec<u64>,
}

impl ShardCuts {
    #[inline]
    pub fn shard_at(&self, position: u32) -> u32 {
        self.starts[1..].partition_point(|&start| start <= u64::from(position)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_stays_in_its_part_however_far_it_advances() {
        let line = Line::new(10, 3, 1 << 20, 1 << 24);
        let part_at = |position| line.part_of(line.place_at(position));
        for part in 0..3 {
            let stretch = line.stretch(part..part + 1);
            for position in [stretch.start as u32, (stretch.end - 1) as u32] {
                for distance in [0, 1, 1 << 30, u32::MAX] {
                    assert_eq!(part_at(line.advance(position, distance)), part as u32);
                }
                assert!(
                    line.places.iter().all(|&place| line.place_at(line.moved_to(place, position)) == place)
                );
            }
        }
    }

    #[test]
    fn three_billion_vertices_have_small_cells_and_are_cut_evenly_through_a_small_barrier() {
        const VERTICES: u64 = 3_000_000_000;
        let line = Line::new(1000, 128, VERTICES, 16 * VERTICES);
        assert!(VERTICES / line.cells() as u64 <= 4100);
        assert!(line.places.iter().all(|&place| line.place_at(line.moved_to(place, u32::MAX)) == place));
        let weighed = line.for_weighing();
        assert!(weighed.cells() as u64 <= MOST_WEIGHED);
        assert!((0..128).all(|part| weighed.stretch(part..part + 1) == line.stretch(part..part + 1)));
        let cuts = weighed.cut(&vec![16 * VERTICES / weighed.cells() as u64; weighed.cells()]);
        assert!((0..1000).all(|shard| cuts.starts[shard].abs_diff(shard as u64 * LENGTH / 1000) < 10));
    }

    #[test]
    fn a_part_of_smaller_shards_is_cut_down_to_its_share() {
        let line = Line::new(4, 2, 0, 400);
        line.set_shard_sizes(vec![1, 1, 3, 3]);
        assert_eq!(line.even_out([0.0, 200.0, 400.0].into_iter()), [0.0, 104.0, 400.0]);
    }

    #[test]
    fn only_the_borders_of_a_part_that_is_too_heavy_move() {
        let line = Line::new(4, 4, 0, 400);
        let even_out = |borders: [f64; 5]| line.even_out(borders.into_iter());
        assert_eq!(even_out([0.0, 103.0, 200.0, 298.0, 400.0]), [0.0, 103.0, 200.0, 298.0, 400.0]);
        assert_eq!(even_out([0.0, 120.0, 200.0, 280.0, 400.0]), [0.0, 104.0, 200.0, 296.0, 400.0]);
        assert_eq!(even_out([0.0, 0.0, 0.0, 0.0, 400.0]), [0.0, 88.0, 192.0, 296.0, 400.0]);
    }
}

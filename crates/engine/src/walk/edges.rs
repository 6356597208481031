//! What a walk's edges do to the shares that cross them: nothing, stop some lanes, or multiply all by a weight.
//!
//! It happens where a row is summed, so at a merging mirror before the wire, and at a read copy or a phantom after it.

use std::ops::Range;
use std::sync::Arc;

use phantom_layout::{Beside, EdgeValues, Entry, Side};

use super::code::Code;
use crate::edge::EdgeInput;
use crate::edge_masks::{LaneEdges, Masks, Meaning};
use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::graph::Graph;
use crate::merge::{Max, Merge};

/// The edges of a walk.
pub(super) enum Edges {
    All,
    Masked(LaneEdges),
    Weighted(Weights),
}

/// The weights that all lanes of a walk have.
pub(super) struct Weights {
    values: Arc<EdgeValues>,
    numbers: Arc<Beside<u32>>,
    pub scale: WeightScale,
    /// Whether any, on any node, is near either end of a float's range.
    pub are_extreme: bool,
    /// By side and terminal.
    is_phantom: [Vec<bool>; 2],
}

/// The same, for the entries of one list.
#[derive(Clone, Copy)]
pub(super) enum Listed<'a> {
    All,
    Masked(Masks<'a>),
    /// With the edges' numbers by position.
    Weighted(&'a Weights, &'a [u32]),
    /// The entries are terminals of this side.
    WeightedTerminals(&'a Weights, usize),
}

/// For each of some entries, its lanes or its weight. Both lists are empty if every share crosses unchanged.
#[derive(Default)]
pub(super) struct Effects {
    pub lanes: Vec<u16>,
    pub weights: Vec<f64>,
}

impl Edges {
    /// Those of a walk with a lane for each of some jobs. Weights take a barrier, which no replay needs.
    pub async fn of(graph: &mut Graph, jobs: &[usize]) -> Result<Self> {
        if let Some(masks) = graph.edge_masks(jobs, Meaning::Edge) {
            return Ok(Self::Masked(masks.whole()));
        }
        let Some(input) = jobs.iter().find_map(|&job| graph.edges_of_graph(job)) else {
            return Ok(Self::All);
        };
        let exponents = graph.engine.exponents_here(&input);
        let is_phantom = |side: &Side| {
            let mut flags = vec![false; side.terminal_count()];
            side.peers.iter().for_each(|slots| flags[slots.phantoms.clone()].fill(true));
            flags
        };
        let exponents = graph.engine.channel.reduce(&[exponents]).await?[0];
        Ok(Self::Weighted(Weights {
            scale: WeightScale::new(exponents)?,
            are_extreme: are_extreme(exponents),
            values: input.values,
            numbers: graph.edge_numbers().expect("a job has values"),
            is_phantom: graph.engine.context.layout.sides.each_ref().map(is_phantom),
        }))
    }

    pub fn masks(&self) -> Option<&LaneEdges> {
        if let Self::Masked(masks) = self { Some(masks) } else { None }
    }

    /// Those of a side's `neighbours`, `terminals_of` and `members`.
    pub fn listed(&self, side: usize) -> [Listed<'_>; 3] {
        match self {
            Self::All => [Listed::All; 3],
            Self::Masked(it) => {
                [it.neighbours(side), it.terminals(side), it.members(side)].map(Listed::Masked)
            }
            Self::Weighted(it) => [
                Listed::Weighted(it, &it.numbers.neighbours[side]),
                Listed::WeightedTerminals(it, side),
                Listed::Weighted(it, &it.numbers.members[side]),
            ],
        }
    }
}

impl Weights {
    /// It is 0 if no row passes. Only an edge outside the job's graph can be infinite.
    #[inline(always)]
    fn of(&self, edge: u32) -> f64 {
        let weight = self.values.weight(edge);
        std::hint::select_unpredictable(weight.is_finite(), weight, 0.0) * self.scale.factor
    }
}

impl Effects {
    pub fn clear(&mut self) {
        self.lanes.clear();
        self.weights.clear();
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&self.lanes[..]) + size_of_val(&self.weights[..])
    }

    /// Appends those of the entries at some positions.
    #[inline]
    pub fn extend(&mut self, listed: Listed, positions: Range<usize>, entries: &[Entry]) {
        match listed {
            Listed::All => {}
            Listed::Masked(masks) => masks.append_to(&mut self.lanes, positions, entries),
            Listed::Weighted(weights, numbers) => {
                const AHEAD: usize = 48;
                self.weights.extend(positions.map(|position| {
                    weights.values.prefetch(*numbers.get(position + AHEAD).unwrap_or(&0));
                    weights.of(numbers[position])
                }));
            }
            Listed::WeightedTerminals(weights, side) => {
                let weight = |terminal: usize| {
                    let of_phantom = weights.of(weights.numbers.terminals[side][terminal]);
                    std::hint::select_unpredictable(weights.is_phantom[side][terminal], of_phantom, 1.0)
                };
                self.weights.extend(entries.iter().map(|entry| weight(entry.number())));
            }
        }
    }

    /// Takes from each entry's lanes those in which nothing crosses it.
    pub fn restrict(&self, lanes: &mut [u16]) {
        lanes.iter_mut().zip(&self.lanes).for_each(|(lanes, mask)| *lanes &= mask);
        lanes.iter_mut().zip(&self.weights).for_each(|(lanes, &weight)| *lanes *= u16::from(weight > 0.0));
    }

    /// Those at some places. Masks that stop no lane are left out, as all are if the lanes have one filter.
    pub fn select(&self, places: &[i32], width: usize) -> Self {
        fn pick<T: Copy>(all: &[T], places: &[i32]) -> Vec<T> {
            let places = if all.is_empty() { &[] } else { places };
            places.iter().map(|&place| all[place as usize]).collect()
        }
        let lanes = pick(&self.lanes, places);
        let common = lanes.iter().fold(u16::MAX, |common, mask| common & mask);
        let stops_any = (common.trailing_ones() as usize) < width;
        Self { lanes: if stops_any { lanes } else { Vec::new() }, weights: pick(&self.weights, places) }
    }
}

/// A row with zeros in place of the lanes that a mask lacks.
#[inline(always)]
pub(super) fn masked<C: Code, const W: usize>(mut row: [C; W], lanes: u16) -> [C; W] {
    // Testing the bits themselves makes the compiler branch on the highest.
    static KEPT_WORDS: [[[u32; 8]; 256]; 2] = [kept_words(1), kept_words(2)];
    let words_a_lane = size_of::<C>() / size_of::<u32>();
    for (part, words) in bytemuck::cast_slice_mut::<C, u32>(&mut row).chunks_mut(8).enumerate() {
        let kept = &KEPT_WORDS[words_a_lane - 1][usize::from((lanes >> (part * 8 / words_a_lane)) as u8)];
        words.iter_mut().zip(kept).for_each(|(word, kept)| *word &= kept);
    }
    row
}

/// For each mask of eight lanes, ones in those of the first eight words whose lane it has.
const fn kept_words(words_a_lane: usize) -> [[u32; 8]; 256] {
    let mut table = [[0; 8]; 256];
    let mut i = 0;
    while i < 256 * 8 {
        table[i / 8][i % 8] = (((i / 8) >> (i % 8 / words_a_lane)) as u32 & 1).wrapping_neg();
        i += 1;
    }
    table
}

/// The binary exponent of the greatest weight, and minus that of the least which is not zero.
type Exponents = [Max<i64>; 2];

impl Engine {
    fn exponents_here(&self, input: &EdgeInput) -> Exponents {
        const TASK: usize = 1 << 18;
        let edges = input.order.edges();
        let parts = self.context.workers.map((0..edges).step_by(TASK), |first| {
            // The bits of floats that are not negative sort as they do, and NaN is above infinity.
            let bits =
                (first..edges.min(first + TASK)).map(|edge| input.values.weight(edge as u32).to_bits());
            let (least, most) = bits.fold((u64::MAX, 0), |(least, most), bits| {
                (
                    least.min(bits.wrapping_sub(1)),
                    most.max(if bits < f64::INFINITY.to_bits() { bits } else { 0 }),
                )
            });
            let exponent = |bits: u64| f64::from_bits(bits).log2() as i64;
            if most == 0 { Exponents::NOTHING } else { [Max(exponent(most)), Max(-exponent(least + 1))] }
        });
        parts.into_iter().fold(Exponents::NOTHING, Merge::merge)
    }
}

/// What keeps the sums of a job's weights, and the inverses of those, finite.
#[derive(Clone, Copy)]
pub struct WeightScale {
    /// A power of two by which to multiply them.
    pub factor: f64,
    /// If the rows of some pair add up to the largest float, a scaled degree that its source reaches if it is in the job's graph.
    /// The sum has stopped there, and the pair would get less than its share.
    pub ceiling: Option<f64>,
}

impl WeightScale {
    fn new(exponents @ [Max(most), _]: Exponents) -> Result<Self> {
        /// It allows for the rounding of a degree.
        const NEARLY: f64 = 0.999;
        let factor = scale_for(exponents)?;
        Ok(Self { factor, ceiling: (most >= f64::MAX_EXP.into()).then_some(f64::MAX * factor * NEARLY) })
    }

    /// Fails if the `greatest` scaled degree in the job's graph has reached the ceiling.
    pub fn check(self, greatest: f64) -> Result<()> {
        match self.ceiling.is_some_and(|ceiling| greatest >= ceiling) {
            true => Err(Error::Failed(
                "the `weight` of the rows at one vertex comes to the largest float or more; divide it".into(),
            )),
            false => Ok(()),
        }
    }
}

fn are_extreme([Max(most), Max(minus_least)]: Exponents) -> bool {
    most.max(minus_least) >= 500
}

fn scale_for(exponents @ [Max(most), Max(minus_least)]: Exponents) -> Result<f64> {
    /// Sums need this much more room above the weights than shares do below them.
    const HEADROOM: i64 = 20;
    if !are_extreme(exponents) {
        return Ok(1.0);
    }
    if most + minus_least > 2000 {
        return Err(Error::Failed(
            "the greatest `weight` is over 1e600 times the least; leave either out with `edge_where`".into(),
        ));
    }
    Ok(2f64.powi(((minus_least - most) / 2 - HEADROOM).clamp(-1000, 1000) as i32))
}

impl Graph {
    /// The scale of the job's weights.
    pub async fn weight_scale(&mut self) -> Result<WeightScale> {
        let input = self.edge_input().filter(|_| !self.engine.is_replaying());
        let here = input.map_or(Exponents::NOTHING, |input| self.engine.exponents_here(&input));
        WeightScale::new(self.engine.reduce(&[here]).await?[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_has_stopped_at_the_largest_float_fails_only_a_job_whose_graph_has_it() {
        let check = |most: f64, degree: f64| {
            let scale = WeightScale::new([Max(most.log2() as i64), Max(0)])?;
            scale.check(degree * scale.factor)
        };
        assert!(check(1.7e308, f64::MAX).is_ok());
        assert!(check(f64::MAX, 1.7e308).is_ok());
        assert!(check(f64::MAX, f64::MAX).is_err());
    }
}

//! How a level's arcs are held: in *runs* of vertices with consecutive ranks, each of which is one thread's task.
//!
//! Within a run, vertices are sorted by their number of arcs, and taken eight at a time. A *group* holds the first arc of each
//! of its vertices, then the second, and so on (SELL-C-σ: Kreutzer and others, 2014). So one vector instruction serves eight
//! vertices, and a loop over arcs nearly always runs as long as the last one did.

use std::ops::Range;

use phantom_bsp::Buckets;
use phantom_runtime::prefetch;
use wide::{f32x8, u32x8};

use super::halo::References;
use super::votes::{ArcWeight, LANES, LONGEST_ROW};

pub const VERTICES_A_RUN: usize = 1 << 14;

/// How many arcs ahead of the one in hand have their heads' values fetched from memory.
const LOOKAHEAD: usize = 96;

pub struct Run {
    pub local: usize,
    first_rank: usize,
    /// The vertices of the groups, each as its place in the run.
    places: Vec<u16>,
    /// By group, how many arcs its longest row has.
    lengths: Vec<u8>,
    /// Ids at first, and then places in the halo.
    heads: Vec<[u32; LANES]>,
    /// The bits above those, while any are wide ids.
    highs: Vec<[u8; LANES]>,
    /// Rows that are shorter than their group's longest end in arcs that weigh nothing.
    weights: Vec<[ArcWeight; LANES]>,
}

/// Up to eight vertices of a run, one in each lane.
pub struct Group<'a> {
    /// Their places in the run.
    pub places: &'a [u16],
    /// By arc, the heads' values.
    pub values: &'a [u32x8],
    pub weights: &'a [f32x8],
    pub bytes: &'a [[ArcWeight; LANES]],
}

impl Group<'_> {
    /// Each vertex's element of a list that is by place.
    #[inline]
    pub fn pick(&self, list: &[u32]) -> u32x8 {
        u32x8::from_array(std::array::from_fn(|lane| {
            self.places.get(lane).map_or(0, |&place| list[usize::from(place)])
        }))
    }

    /// What each vertex's arcs weigh in all, and on average. The second is not a number if it has none.
    #[inline]
    pub fn total_and_mean(&self) -> (f32x8, f32x8) {
        let add = |(total, count), &weights: &f32x8| (total + weights, count + weights.fast_min(f32x8::ONE));
        let (total, count): (f32x8, f32x8) = self.weights.iter().fold((f32x8::ZERO, f32x8::ZERO), add);
        (total, total / count)
    }

    /// The lane and the place of each vertex for which a comparison holds.
    #[inline]
    pub fn lanes_of(&self, mask: f32x8) -> impl Iterator<Item = (usize, usize)> {
        let mut bits = mask.to_bitmask();
        std::iter::from_fn(move || {
            let lane = bits.trailing_zeros() as usize;
            bits &= bits.wrapping_sub(1);
            Some((lane, usize::from(*self.places.get(lane)?)))
        })
    }

    /// Each vertex's lane and place.
    #[inline]
    pub fn lanes(&self) -> impl Iterator<Item = (usize, usize)> {
        self.places.iter().map(|&place| usize::from(place)).enumerate()
    }
}

impl Run {
    /// A run whose vertices have rows of these `lengths`. `arcs` has the rows end to end, and `read` gives an arc's head and weight.
    pub fn new(
        local: usize,
        first_rank: usize,
        lengths: &[u32],
        arcs: &[u64],
        read: impl Fn(u64) -> (u64, ArcWeight),
    ) -> Self {
        let mut end = 0;
        let starts = lengths.iter().map(|&length| {
            end += length;
            end - length
        });
        let by_length = Buckets::new(LONGEST_ROW + 1, lengths, (0u16..).zip(starts));
        let length = |&(place, _): &(u16, u32)| lengths[usize::from(place)] as usize;
        let groups = by_length.all().chunks(LANES).map(|group| (group, length(&group[group.len() - 1])));
        let room = groups.clone().map(|(_, longest)| longest).sum();
        // Any head will do for an arc that weighs nothing.
        let any = arcs.first().map_or(0, |&arc| read(arc).0);
        let is_wide = arcs.iter().any(|&arc| read(arc).0 > u32::MAX.into());
        let mut heads = vec![[any as u32; LANES]; room];
        let mut highs = vec![[(any >> u32::BITS) as u8; LANES]; if is_wide { room } else { 0 }];
        let mut weights = vec![[ArcWeight::NONE; LANES]; room];
        let mut first = 0;
        for (group, longest) in groups.clone() {
            for (lane, vertex) in (0..LANES).zip(group) {
                let row = &arcs[vertex.1 as usize..][..length(vertex)];
                for ((heads, weights), &arc) in heads[first..].iter_mut().zip(&mut weights[first..]).zip(row)
                {
                    let (head, weight) = read(arc);
                    (heads[lane], weights[lane]) = (head as u32, weight);
                }
                for (highs, &arc) in highs.iter_mut().skip(first).zip(row) {
                    highs[lane] = (read(arc).0 >> u32::BITS) as u8;
                }
            }
            first += longest;
        }
        let lengths = groups.map(|(_, longest)| longest as u8).collect();
        let places = by_length.all().iter().map(|&(place, _)| place).collect();
        Self { local, first_rank, places, lengths, heads, highs, weights }
    }

    pub fn ranks(&self) -> Range<usize> {
        self.first_rank..self.first_rank + self.places.len()
    }

    /// About how many arcs it has.
    pub fn arcs(&self) -> usize {
        LANES * self.heads.len()
    }

    pub fn heads_mut(&mut self) -> References<'_> {
        References { lows: self.heads.as_flattened_mut(), highs: self.highs.as_flattened_mut() }
    }

    /// Calls `visit` for each group. `fetched` has the halo's values.
    #[inline]
    pub fn for_each_group(&self, fetched: &[u32], mut visit: impl FnMut(Group)) {
        let mut values = [u32x8::splat(0); LONGEST_ROW];
        let mut weights = [f32x8::ZERO; LONGEST_ROW];
        let mut first = 0;
        for (places, &length) in self.places.chunks(LANES).zip(&self.lengths) {
            let arcs = first..first + usize::from(length);
            first = arcs.end;
            let values = &mut values[..arcs.len()];
            let weights = &mut weights[..arcs.len()];
            for ((arc, values), weights) in arcs.clone().zip(&mut *values).zip(&mut *weights) {
                if let Some(later) = self.heads.get(arc + LOOKAHEAD / LANES) {
                    later.iter().for_each(|&head| prefetch(fetched, head as usize));
                }
                *values =
                    u32x8::from_array(std::array::from_fn(|lane| fetched[self.heads[arc][lane] as usize]));
                *weights = ArcWeight::values(self.weights[arc]);
            }
            visit(Group { places, values, weights, bytes: &self.weights[arcs] });
        }
    }

    /// Calls `visit` with the tail's rank of each arc that has this `weight`.
    pub fn for_each_tail(&self, weight: ArcWeight, mut visit: impl FnMut(usize)) {
        let mut weights = self.weights.iter();
        for (places, &length) in self.places.chunks(LANES).zip(&self.lengths) {
            for weights in weights.by_ref().take(length.into()).filter(|weights| weights.contains(&weight)) {
                let tails = places.iter().zip(weights).filter(|(_, other)| **other == weight);
                tails.for_each(|(&place, _)| visit(self.first_rank + usize::from(place)));
            }
        }
    }

    /// Calls `visit` with the tail's rank, the head's value and the weight of each arc.
    pub fn for_each_arc(&self, fetched: &[u32], mut visit: impl FnMut(usize, u32, ArcWeight)) {
        self.for_each_group(fetched, |group| {
            for (values, weights) in group.values.iter().zip(group.bytes) {
                for (lane, place) in group.lanes().filter(|&(lane, _)| weights[lane] != ArcWeight::NONE) {
                    visit(self.first_rank + place, values.as_array()[lane], weights[lane]);
                }
            }
        });
    }
}

/// Cuts lists that are by local shard and rank into one for each of `runs`, which must be all of a level's.
pub fn cut<'a, T>(runs: &[Run], lists: &'a mut [Vec<T>]) -> Vec<&'a mut [T]> {
    let mut rests = Vec::from_iter(lists.iter_mut().map(Vec::as_mut_slice));
    let next = |run: &Run| rests[run.local].split_off_mut(..run.places.len()).expect("a list has every rank");
    runs.iter().map(next).collect()
}

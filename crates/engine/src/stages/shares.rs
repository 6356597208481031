//! Estimating how much of the snapshot some subgraphs hold together, from a sample of each node's vertices.

use std::ops::Range;

use phantom_transport::Broken;

use crate::bits::Bits;
use crate::engine::Engine;
use crate::merge::Sum;
use crate::vertex::Context;

/// This many of a node's first masters are all sampled, since they are its hubs. The gaps then widen in proportion.
const DENSITY: usize = 512;

/// The most counts that one barrier adds up.
const COUNTS_A_BARRIER: usize = 4096;

/// What part of the snapshot a set of vertices is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub vertices: f64,
    /// The part of all edges' ends that are at those vertices.
    pub ends: f64,
}

impl Share {
    pub const WHOLE: Self = Self { vertices: 1.0, ends: 1.0 };

    /// The part of the edges that have both ends in the set, if the two are independent.
    pub fn edges(self) -> f64 {
        self.ends * self.ends
    }
}

/// The share of the union of every range of a list of sets.
pub(crate) struct Unions {
    /// By the range's start, and then by its length less one.
    shares: Vec<Vec<Share>>,
}

/// Vertices and edges' ends.
type Counts = [u64; 2];

impl Unions {
    /// Takes a barrier, after which every node has the same estimates.
    pub async fn measure(engine: &mut Engine, sets: &[&Bits]) -> Result<Self, Broken> {
        let here: Vec<Sum<u64>> = sample(&engine.context, sets).into_iter().flatten().map(Sum).collect();
        let mut totals = Vec::new();
        for counts in here.chunks(COUNTS_A_BARRIER) {
            totals.extend(engine.channel.reduce(counts).await?.into_iter().map(|Sum(count)| count));
        }
        let (&whole, mut increments) = totals.as_chunks::<2>().0.split_first().expect("the whole is counted");
        let accumulate = |union: &mut Counts, &increment: &Counts| {
            add(union, increment);
            let [vertices, ends] = [0, 1].map(|i| union[i] as f64 / whole[i].max(1) as f64);
            Some(Share { vertices, ends })
        };
        let shares = (0..sets.len()).map(|start| {
            let of_start = increments.split_off(..sets.len() - start).expect("every range is counted");
            of_start.iter().scan([0; 2], accumulate).collect()
        });
        Ok(Self { shares: shares.collect() })
    }

    /// The share of the union of some sets, of which there must be at least one.
    pub fn of(&self, sets: Range<usize>) -> Share {
        self.shares[sets.start][sets.len() - 1]
    }
}

/// Counts all of this node's vertices, and then for each range of the sets those that only its last set holds.
fn sample(context: &Context, sets: &[&Bits]) -> Vec<Counts> {
    let mut whole = [0; 2];
    let mut increments: Vec<Vec<Counts>> =
        (0..sets.len()).map(|start| vec![[0; 2]; sets.len() - start]).collect();
    let gap = |master: usize| 1 + master / DENSITY;
    let masters = std::iter::successors(Some(0), |&master| Some(master + gap(master)));
    for master in masters.take_while(|&master| master < context.masters()) {
        if !context.vertices.contains(master) {
            continue;
        }
        let weight = gap(master) as u64;
        let counts = [weight, weight * u64::from(context.layout.degrees.undirected_of(master))];
        add(&mut whole, counts);
        let mut next_holder = None;
        for (start, set) in sets.iter().enumerate().rev() {
            next_holder = set.contains(master).then_some(start).or(next_holder);
            if let Some(holder) = next_holder {
                add(&mut increments[start][holder - start], counts);
            }
        }
    }
    std::iter::once(whole).chain(increments.into_iter().flatten()).collect()
}

fn add(total: &mut Counts, more: Counts) {
    *total = [total[0] + more[0], total[1] + more[1]];
}

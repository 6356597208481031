//! Long chains of accounts that hand money on, with a few links between chains. It has no hubs, and a search
//! takes hundreds of hops, so it is the generated graph on which supersteps cost more than edges.
//!
//! Vertex `v` is at place `v / chains` of chain `v % chains`.

use crate::random::Random;

const CHAIN_LENGTH: u64 = 4096;
/// An edge skips at most this many places, so that a chain stays connected under a filter that keeps half.
const LONGEST_STEP: u64 = 16;
const BACKWARD_PERCENT: u64 = 15;
/// One edge in this many goes to any vertex at all, which makes about three links from each chain.
const LINK_ONE_IN: u64 = 10_000;

pub struct Chains {
    vertices: u64,
    chains: u64,
}

impl Chains {
    pub fn new(vertices: u64) -> Self {
        Self { vertices, chains: vertices.div_ceil(CHAIN_LENGTH) }
    }

    #[inline]
    pub fn edge(&self, random: &mut Random) -> (u64, u64) {
        if random.below(LINK_ONE_IN) == 0 {
            return (random.below(self.vertices), random.below(self.vertices));
        }
        let step = random.between(1, LONGEST_STEP) * self.chains;
        let earlier = random.below(self.vertices - step);
        let later = earlier + step;
        if random.percent(BACKWARD_PERCENT) { (later, earlier) } else { (earlier, later) }
    }
}

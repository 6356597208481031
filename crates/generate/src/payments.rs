//! A payments network. It is made up to have the features that matter to an engine, and is not fitted to
//! any real one: hubs that receive far more than they send, communities at three scales, and dense rings.
//!
//! Vertex `v` lives in town `v % towns`, and town `t` is in region `t % regions`. So the busy low numbers,
//! the merchants, are spread over every town. The last numbers are the members of fraud rings, who also
//! pay and are paid like anyone else.

use crate::random::{PowerLaw, Random, Stream};

pub const MERCHANT_ONE_IN: u64 = 16;
const REGION_SIZE: u64 = 8192;
const TOWNS_A_REGION: u64 = 8;
/// Friends are at most this far apart in the numbering of their town's residents.
const FRIEND_DISTANCE: u64 = 24;
const VERTICES_A_RING: u64 = 5000;
const SMALLEST_RING: u64 = 8;
const LARGEST_RING: u64 = 12;
const EDGES_A_RING: u64 = 36;

pub struct Payments {
    seed: u64,
    vertices: u64,
    regions: u64,
    towns: u64,
    /// How many residents, and how many merchants, every town has at least.
    residents: u64,
    merchants: u64,
    rings: u64,
    activity: PowerLaw,
    popularity: PowerLaw,
}

impl Payments {
    pub fn new(seed: u64, vertices: u64) -> Self {
        let regions = (vertices / REGION_SIZE).max(1);
        let towns = regions * TOWNS_A_REGION;
        Self {
            seed,
            vertices,
            regions,
            towns,
            residents: vertices / towns,
            merchants: vertices / MERCHANT_ONE_IN / towns,
            rings: vertices.div_ceil(VERTICES_A_RING),
            activity: PowerLaw::new(vertices, 3.0, 0.001),
            popularity: PowerLaw::new(vertices / MERCHANT_ONE_IN, 2.1, 0.01),
        }
    }

    /// The ends of edge number `row`. The rings' edges come first.
    #[inline]
    pub fn edge(&self, row: u64, random: &mut Random) -> (u64, u64) {
        if self.is_ring_row(row) {
            return self.ring_edge(row / EDGES_A_RING, row % EDGES_A_RING);
        }
        self.payment(random)
    }

    #[inline]
    pub fn is_ring_row(&self, row: u64) -> bool {
        row < self.rings * EDGES_A_RING
    }

    /// The ends of an edge that is not a ring's.
    #[inline]
    pub fn payment(&self, random: &mut Random) -> (u64, u64) {
        let account = self.activity.draw(random);
        let resident = account / self.towns;
        let town = account % self.towns;
        let vertex = |resident, town| resident * self.towns + town;
        let nearby = town % self.regions + self.regions * random.below(TOWNS_A_REGION);
        match random.below(100) {
            // Purchases: in town, in the region, and from national merchants.
            0..20 => (account, vertex(random.low(self.merchants), town)),
            20..35 => (account, vertex(random.low(self.merchants), nearby)),
            35..62 => (account, self.popularity.draw(random)),
            // Transfers: to friends, to others in the region, and to anyone.
            62..74 => {
                let step = random.between(1, FRIEND_DISTANCE);
                let friend =
                    if random.percent(50) { resident + step } else { resident + self.residents - step };
                (account, vertex(friend % self.residents, town))
            }
            74..82 => (account, vertex(random.below(self.residents), nearby)),
            82..87 => (account, random.below(self.vertices)),
            // Wages and refunds, and then merchants paying their suppliers.
            87..93 => (vertex(random.low(self.merchants), nearby), account),
            93..97 => (self.popularity.draw(random), account),
            _ => (vertex(random.below(self.merchants), town), self.popularity.draw(random)),
        }
    }

    pub fn region(&self, vertex: u64) -> u64 {
        vertex % self.regions
    }

    /// Whether two vertices are both in rings, or in the same one of several regions.
    pub fn are_near(&self, a: u64, b: u64) -> bool {
        let first_in_a_ring = self.vertices - self.rings * LARGEST_RING;
        a.min(b) >= first_in_a_ring || (self.regions > 1 && self.region(a) == self.region(b))
    }

    /// The vertex's place in its fraud ring, if it is in one.
    pub fn place_in_ring(&self, vertex: u64) -> Option<u64> {
        let from_end = self.vertices - 1 - vertex;
        let ring = from_end / LARGEST_RING;
        let place = from_end % LARGEST_RING;
        (ring < self.rings && place < self.ring_size(ring)).then_some(place)
    }

    /// Edge `number` of a ring, in which each member pays the next three or more members.
    fn ring_edge(&self, ring: u64, number: u64) -> (u64, u64) {
        let size = self.ring_size(ring);
        let member = |place: u64| self.vertices - 1 - (ring * LARGEST_RING + place % size);
        (member(number), member(number + 1 + number / size))
    }

    fn ring_size(&self, ring: u64) -> u64 {
        Random::new(self.seed, Stream::Ring, ring).between(SMALLEST_RING, LARGEST_RING)
    }
}

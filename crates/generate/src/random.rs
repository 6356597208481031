//! Counter-based randomness: what is drawn for one thing never depends on what was drawn for another.
//!
//! Only integer and IEEE arithmetic and the `libm` crate are used, so every machine draws the same.

/// What a number is drawn for. Each purpose has a stream of its own.
#[derive(Clone, Copy)]
pub enum Stream {
    Ids,
    Edge,
    Vertex,
    Padding,
    Region,
    Ring,
    Night,
    Job,
    Filter,
    Source,
    Layer,
    DeadEnd,
    Block,
    Unlike,
    Sheet,
    Level,
    Voltage,
    Account,
    Payment,
    Wide,
}

/// SplitMix64 (Steele, Lea and Flood, 2014).
#[derive(Clone)]
pub struct Random(u64);

impl Random {
    /// The numbers for item `index` of a `stream`.
    #[inline]
    pub fn new(seed: u64, stream: Stream, index: u64) -> Self {
        let key = Self(Self(seed).bits() ^ stream as u64).bits();
        Self(Self(key.wrapping_add(index)).bits())
    }

    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    }

    /// Uniform in `0..bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// In `0..bound`, favouring small numbers: the lowest quarter gets half the draws.
    #[inline]
    pub fn low(&mut self, bound: u64) -> u64 {
        let unit = self.unit();
        (unit * unit * bound as f64) as u64
    }

    /// Uniform in `low..=high`.
    #[inline]
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.below(high - low + 1)
    }

    /// Uniform in `[0, 1)`.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }

    /// One of `choices`, in proportion to their weights.
    pub fn weighted<T: Copy>(&mut self, choices: &[(T, u64)]) -> T {
        let mut rest = self.below(choices.iter().map(|&(_, weight)| weight).sum());
        for &(choice, weight) in choices {
            match rest.checked_sub(weight) {
                Some(less) => rest = less,
                None => return choice,
            }
        }
        unreachable!("the draw is below the sum of the weights")
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).rev().for_each(|i| items.swap(i, self.below(i as u64 + 1) as usize));
    }
}

/// A shuffle of the numbers of some number of bits, which needs no table.
pub struct Permutation {
    bits: u32,
    keys: [u64; 3],
    /// What undoes a multiplication by each key, made odd.
    inverses: [u64; 3],
}

impl Permutation {
    pub fn new(seed: u64, bits: u32) -> Self {
        let mut random = Random::new(seed, Stream::Ids, 0);
        let keys = [random.bits(), random.bits(), random.bits()];
        // Newton's method. An odd number is its own inverse in three bits, and each step doubles them.
        let invert =
            |odd: u64| (0..5).fold(odd, |x, _| x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x))));
        Self { bits, keys, inverses: keys.map(|key| invert(key | 1)) }
    }

    /// Where `number` goes. Each step can be undone, so no two numbers collide: adding, multiplying by an odd
    /// number, and folding high bits onto low.
    #[inline]
    pub fn apply(&self, number: u64) -> u64 {
        self.keys.iter().fold(number, |number, key| {
            let mixed = number.wrapping_add(key >> 7).wrapping_mul(key | 1) & ((1 << self.bits) - 1);
            mixed ^ (mixed >> self.bits.div_ceil(2))
        })
    }

    /// The number that goes to `image`, if that has no more bits than the shuffle.
    #[inline]
    pub fn undo(&self, image: u64) -> Option<u64> {
        let mut number = image;
        for step in (0..self.keys.len()).rev() {
            let mixed = number ^ (number >> self.bits.div_ceil(2));
            number = mixed.wrapping_mul(self.inverses[step]).wrapping_sub(self.keys[step] >> 7)
                & ((1 << self.bits) - 1);
        }
        (image >> self.bits == 0).then_some(number)
    }
}

/// Draws `i` from `0..count` with weight `(i + shift)^(-1 / (exponent - 1))`, so that the number of times
/// each is drawn follows a power law with that exponent.
pub struct PowerLaw {
    /// The inverse of the distribution function at even steps. Interpolating spares a `pow` for each draw.
    quantiles: Vec<f64>,
    last: u64,
}

impl PowerLaw {
    const STEPS: usize = 4096;

    /// The shift is the least that keeps the share of number 0 near `top_share`.
    pub fn new(count: u64, exponent: f64, top_share: f64) -> Self {
        let n = count as f64;
        let power = 1.0 - 1.0 / (exponent - 1.0);
        let mass = |shift: f64| libm::pow(n + shift, power) - libm::pow(shift, power);
        let mut shift = 1.0;
        while power * libm::pow(shift, power - 1.0) / mass(shift) > top_share.max(10.0 / n) {
            shift *= 1.1;
        }
        let base = libm::pow(shift, power);
        let step = mass(shift) / Self::STEPS as f64;
        let quantile = |i| libm::pow(base + i as f64 * step, 1.0 / power) - shift;
        Self { quantiles: (0..=Self::STEPS).map(quantile).collect(), last: count - 1 }
    }

    #[inline]
    pub fn draw(&self, random: &mut Random) -> u64 {
        let position = random.unit() * Self::STEPS as f64;
        let low = self.quantiles[position as usize];
        let high = self.quantiles[position as usize + 1];
        ((low + position.fract() * (high - low)) as u64).min(self.last)
    }
}

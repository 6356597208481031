//! Many small searches at once, each from a *landmark* that has one bit of every message.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Address, Merge, Vertex};

/// How many landmarks are searched from at once.
pub const BITS: usize = u128::BITS as usize;

pub fn hash(v: Vertex, salt: u64) -> u64 {
    let mix = |x: u64| (x ^ x >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mix(mix(mix(v.address().0) ^ salt)) >> 32
}

/// The bit that stands for a vertex when it is a landmark.
pub fn bit_of(v: Vertex) -> usize {
    hash(v, 0) as usize % BITS
}

/// A set of landmarks, as their bits.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Landmarks(pub u128);

impl Landmarks {
    /// The bits that are set.
    pub fn bits(self) -> impl Iterator<Item = usize> {
        let others = |&left: &u128| Some(left & left.wrapping_sub(1));
        std::iter::successors(Some(self.0), others)
            .take_while(|&left| left != 0)
            .map(|left| left.trailing_zeros() as usize)
    }
}

impl Merge for Landmarks {
    const NOTHING: Self = Self(0);

    fn merge(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// A vertex's distance from each landmark that has reached it, in four bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Distances {
    landmarks: u128,
    /// `digits[d]` has the landmarks whose distance has its binary digit `d` set.
    digits: [u128; 4],
}

impl Distances {
    /// Gives a distance to those of some landmarks that have none, and returns them.
    pub fn insert(&mut self, landmarks: u128, distance: u8) -> u128 {
        let new = landmarks & !self.landmarks;
        self.landmarks |= new;
        (0..4).filter(|digit| distance >> digit & 1 == 1).for_each(|digit| self.digits[digit] |= new);
        new
    }

    /// Takes some landmarks out, and returns those that were in. Their distances can still be read.
    pub fn remove(&mut self, landmarks: u128) -> u128 {
        let found = landmarks & self.landmarks;
        self.landmarks &= !found;
        found
    }

    /// The landmarks that are in, and are at a distance.
    pub fn at(&self, distance: u8) -> u128 {
        let with_digit =
            |digit: usize| if distance >> digit & 1 == 1 { self.digits[digit] } else { !self.digits[digit] };
        (0..4).map(with_digit).fold(self.landmarks, |landmarks, matching| landmarks & matching)
    }

    /// The least of some landmarks' distances, found from its highest digit down.
    pub fn nearest(&self, mut landmarks: u128) -> u8 {
        let mut distance = 0;
        for digit in (0..4).rev() {
            match landmarks & !self.digits[digit] {
                0 => distance |= 1 << digit,
                nearer => landmarks = nearer,
            }
        }
        distance
    }
}

/// For each bit, the smallest address of a vertex that it stands for.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct FirstForEachBit(pub [Address; BITS]);

impl FirstForEachBit {
    pub fn of(v: Vertex) -> Self {
        let mut first = Self::NOTHING;
        first.0[bit_of(v)] = v.address();
        first
    }
}

impl Merge for FirstForEachBit {
    const NOTHING: Self = Self([Address(u64::MAX); BITS]);

    fn merge(self, other: Self) -> Self {
        Self(std::array::from_fn(|bit| self.0[bit].min(other.0[bit])))
    }
}

//! Path counts that do not overflow: a 600 × 600 grid already has more paths than an `f64` can count.

use std::ops::Add;

/// 2^256. Scaling by a power of two is exact.
const BASE: f64 = f64::from_bits((1023 + 256) << 52);

/// The number `digits` × `BASE`^`exponent`, with `digits` below `BASE`.
#[derive(Clone, Copy)]
pub struct Wide {
    digits: f64,
    exponent: i32,
}

impl Wide {
    pub const ZERO: Self = Self { digits: 0.0, exponent: 0 };
    pub const ONE: Self = Self { digits: 1.0, exponent: 0 };

    /// `self / whole`, for a `whole` that is no smaller.
    pub fn fraction_of(self, whole: Self) -> f64 {
        self.digits_at(whole.exponent) / whole.digits
    }

    /// The digits of this number when it is written with an `exponent` no smaller than its own.
    fn digits_at(self, exponent: i32) -> f64 {
        match exponent - self.exponent {
            0 => self.digits,
            shift => self.digits / BASE.powi(shift),
        }
    }
}

impl Add for Wide {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let exponent = self.exponent.max(other.exponent);
        let digits = self.digits_at(exponent) + other.digits_at(exponent);
        if digits < BASE {
            Self { digits, exponent }
        } else {
            Self { digits: digits / BASE, exponent: exponent + 1 }
        }
    }
}

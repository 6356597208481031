//! Path counts that do not overflow: a 600 × 600 grid already has more paths than an `f64` can count.

use std::ops::Add;

/// 2^256. Scaling by a power of two is exact.
const BASE: f64 = f64::from_bits((1023 + 256) << 52);

/// The number `mantissa` × `BASE`^`exponent`, with `mantissa` below `BASE`.
#[derive(Clone, Copy)]
pub struct Wide {
    mantissa: f64,
    exponent: i32,
}

impl Wide {
    pub const ZERO: Self = Self { mantissa: 0.0, exponent: 0 };
    pub const ONE: Self = Self { mantissa: 1.0, exponent: 0 };

    /// `self / whole`, for a `whole` that is no smaller.
    pub fn fraction_of(self, whole: Self) -> f64 {
        self.mantissa_at(whole.exponent) / whole.mantissa
    }

    /// The mantissa of this number when it is written with an `exponent` no smaller than its own.
    fn mantissa_at(self, exponent: i32) -> f64 {
        match exponent - self.exponent {
            0 => self.mantissa,
            shift => self.mantissa / BASE.powi(shift),
        }
    }
}

impl Add for Wide {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let exponent = self.exponent.max(other.exponent);
        let mantissa = self.mantissa_at(exponent) + other.mantissa_at(exponent);
        if mantissa < BASE {
            Self { mantissa, exponent }
        } else {
            Self { mantissa: mantissa / BASE, exponent: exponent + 1 }
        }
    }
}

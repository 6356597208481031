//! Decimals that were read from text give way to doubles in an operation that could not keep them exact.
//!
//! Beside a float of 32 bits they would be rounded to 7 digits, and a product of three could pass 38. Their files declare no type, so
//! nobody has asked for either. Their totals do the same, also in the jobs that use them.

use phantom_format::columns::{Field, Origin};

use crate::computed::Type;
use crate::expression::Sign;

/// The most decimal columns that are multiplied exactly.
const MOST_FACTORS: u8 = 2;

/// What a decimal is made of. Any other value is made of nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Makeup {
    has_text: bool,
    /// The most decimal columns in one product.
    factors: u8,
}

impl Makeup {
    /// That of a column of some type.
    pub fn of(field: &Field, of_type: Type) -> Self {
        let has_text = field.places.is_some() || field.origin == Some(Origin::Text);
        Self { has_text, factors: field.more_factors.saturating_add(1) }.if_of(of_type)
    }

    /// The same, if what it describes has this type.
    pub fn if_of(self, of_type: Type) -> Self {
        if of_type == Type::Decimal { self } else { Self::default() }
    }

    /// That of the result of an operation on two values. Without a `sign`, it is one of them.
    pub fn with(self, sign: Option<Sign>, other: Self) -> Self {
        let factors = match sign {
            Some(Sign::Times) => self.factors.saturating_add(other.factors),
            _ => self.factors.max(other.factors),
        };
        Self { has_text: self.has_text || other.has_text, factors }
    }

    /// The type in which an operation is done, if its operands together have this makeup and this `widest` type.
    pub fn widened(self, widest: Type) -> Type {
        let gives_way = widest == Type::Float32 || (widest == Type::Decimal && self.factors > MOST_FACTORS);
        if self.has_text && gives_way { Type::Float } else { widest }
    }

    /// Its factors, if any of it comes from text.
    pub fn factors_of_text(self) -> Option<u8> {
        self.has_text.then_some(self.factors)
    }

    /// Four bits that say the same.
    pub fn packed(self) -> u8 {
        self.factors.min(7) << 1 | u8::from(self.has_text)
    }

    pub fn unpacked(bits: u8) -> Self {
        Self { has_text: bits & 1 == 1, factors: bits >> 1 }
    }

    /// That of a total with so many [factors of text](Self::factors_of_text).
    pub fn of_text(factors: u8) -> Self {
        Self { has_text: true, factors }
    }

    /// A `field` that stands for such a value.
    pub fn on(self, field: Field) -> Field {
        Field {
            origin: self.has_text.then_some(Origin::Text),
            more_factors: self.factors.saturating_sub(1),
            ..field
        }
    }
}

//! Typed, nullable columns, held as Arrow arrays.
//!
//! Arrow has dozens of types, and Phantom has seven [`Kind`]s: readers of files convert to these, so nothing else
//! has to know the rest. A [`Column`] is immutable, and a [`ColumnBuilder`] makes one. A [`Bitmap`] is a set of rows.
//! `codec` gives a column its stored form and `compressed` a smaller one, a [`Narrow`] one takes less memory,
//! [`time`] reads and prints dates, and a [`decimal`] is two columns.
//! Nothing here does I/O.

mod bitmap;
pub mod bits;
mod builder;
mod codec;
mod column;
mod compressed;
pub mod decimal;
mod json;
mod narrow;
mod order;
mod strings;
pub mod time;
pub mod windows;
mod zones;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use bitmap::Bitmap;
pub use builder::ColumnBuilder;
pub use codec::Corrupt;
pub use column::{Column, Value};
pub use narrow::Narrow;
pub use order::TimeOrder;
pub use strings::Strings;

/// What a column's values mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// True or false.
    Bool,
    /// A signed 64-bit integer.
    Int,
    /// A 64-bit floating-point number.
    Float,
    /// A UTF-8 string.
    Text,
    /// Opaque bytes.
    Bytes,
    /// Days since 1970-01-01.
    Date,
    /// Microseconds since 1970-01-01 00:00 UTC.
    Timestamp,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Bool => "boolean",
            Self::Int => "integer",
            Self::Float => "float",
            Self::Text => "text",
            Self::Bytes => "bytes",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
        })
    }
}

impl std::str::FromStr for Kind {
    type Err = String;

    /// Takes a kind's name, or the start of it: `int` for `integer`.
    fn from_str(text: &str) -> Result<Self, String> {
        let all = [Self::Bool, Self::Int, Self::Float, Self::Text, Self::Bytes, Self::Date, Self::Timestamp];
        let named = all.iter().find(|kind| text.len() >= 3 && kind.to_string().starts_with(text));
        named.copied().ok_or_else(|| {
            format!("{text:?} is no type: use one of {}", all.map(|kind| kind.to_string()).join(", "))
        })
    }
}

/// Where the numbers of a result come from, if an expression treats them otherwise than their type says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    /// Doubles that are widened floats of 32 bits.
    Float32,
    /// Decimals that come from amounts in text.
    Text,
}

impl Origin {
    /// The key in a result's Parquet metadata whose value is a JSON object with that of each column that has one.
    pub const KEY: &str = "phantom.origins";
}

/// A column's name and kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// As the user's file spells it.
    pub name: String,
    /// What its values mean.
    pub kind: Kind,
    /// Whether it has floats of 32 bits. They are held widened, and expressions round what they meet as SQL does.
    #[serde(default)]
    pub is_float32: bool,
    /// Whether no file showed a value or a type for it. A table's is held as text, and any compares with anything as NULL.
    #[serde(default)]
    pub is_untyped: bool,
    /// What holds all its values, if it is a [`decimal`] and its files say so.
    #[serde(default)]
    pub precision: Option<decimal::Precision>,
    /// The most places that its values have, if it is a [`decimal`] that was read from text, or whose type its user chose. Integers
    /// have 0 here if their files declare them as decimals.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub places: Option<u8>,
    /// Whether it is text whose file says that its values are categories, with an order of their own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_ordered: bool,
    /// Whether it has timestamps that were read from text, and whose samples said their zones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_zoned: bool,
    /// What its integers count, if its files say that they are durations or periods and its user has chosen no type.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// Whether it has floats that were loaded by a release that made floats of decimals too, and did not record which.
    #[serde(default)]
    pub may_be_decimal: bool,
    /// Whether it is text of a `char(n)`, whose last spaces do not count beside a literal or another such column.
    #[serde(default)]
    pub is_padded: bool,
    /// Whether it stands for ids. Those of a `char(n)` have lost their padding, so any padded column does too beside them.
    #[serde(skip)]
    pub is_id: bool,
    /// That of a result's column, for its Parquet file to record.
    #[serde(skip)]
    pub origin: Option<Origin>,
    /// For a total of products, how many more decimal columns than one it stands for in a product.
    #[serde(skip)]
    pub more_factors: u8,
}

impl Field {
    /// A field called `name`.
    pub fn new(name: impl Into<String>, kind: Kind) -> Self {
        Self {
            name: name.into(),
            kind,
            is_float32: false,
            is_untyped: false,
            precision: None,
            places: None,
            is_ordered: false,
            may_be_decimal: false,
            is_padded: false,
            is_id: false,
            is_zoned: false,
            unit: None,
            origin: None,
            more_factors: 0,
        }
    }

    /// Whether users know of it, as they do not of a [`decimal`]'s digits.
    pub fn is_visible(&self) -> bool {
        decimal::owner(&self.name).is_none()
    }
}

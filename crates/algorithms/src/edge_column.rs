//! Parameters that name a column of the edges. No superstep can read one, so these are refused with that reason.

use serde::de::{Deserialize, Deserializer, Error};

/// The type of a parameter such as `weight` or `time`. It has no value, so a job that gives one cannot be read.
pub enum EdgeColumn {}

impl<'de> Deserialize<'de> for EdgeColumn {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(D::Error::custom(
            "it names an edge column, and only `aggregate` and `degree` read those yet; leave it out",
        ))
    }
}

//! Finds the columns that hold durations, pandas' periods, ordered categories or Polars' integers of 128 bits. Parquet has no such types, so
//! Arrow stores bare integers or bytes, and notes what they mean in a schema of its own.
//!
//! That schema is looked at where it lies. Its parts may refer to one another, so a parsed copy could be of any size.

use std::collections::BTreeMap;

use arrow_ipc::TimeUnit;
use base64::prelude::{BASE64_STANDARD, Engine};
use flatbuffers::VerifierOptions;
use serde::Deserialize;

/// How many times its own size a schema may have, once the parts that it uses more than once are counted for each use.
const MOST_EXPANSION: usize = 16;

/// What such a column holds.
pub enum Hint {
    /// Whole numbers of this unit.
    Duration(String),
    WideInteger,
    Ordered,
}

/// The hint for each such column among the columns, by their numbers. There are none if the `encoded` schema cannot be read.
pub fn read(encoded: &[u8]) -> Option<BTreeMap<usize, Hint>> {
    let bytes = BASE64_STANDARD.decode(encoded).ok()?;
    let message = match &bytes[..] {
        [0xff, 0xff, 0xff, 0xff, _, _, _, _, message @ ..] => message,
        message => message,
    };
    let options = VerifierOptions { max_apparent_size: MOST_EXPANSION * bytes.len(), ..Default::default() };
    let schema = arrow_ipc::root_as_message_with_opts(&options, message).ok()?.header_as_schema()?;
    let hint = |(number, field): (usize, arrow_ipc::Field)| {
        if field.type_as_int().is_some_and(|integer| integer.bitWidth() > 64) {
            return Some((number, Hint::WideInteger));
        }
        let noted = |key| field.custom_metadata()?.iter().find(|pair| pair.key() == Some(key))?.value();
        let is_enum = ["_PL_ENUM_VALUES", "_PL_ENUM_VALUES2"].into_iter().any(|key| noted(key).is_some());
        if is_enum || field.dictionary().is_some_and(|dictionary| dictionary.isOrdered()) {
            return Some((number, Hint::Ordered));
        }
        if noted("ARROW:extension:name") == Some("pandas.period") {
            let settings: BTreeMap<&str, &str> =
                serde_json::from_str(noted("ARROW:extension:metadata")?).ok()?;
            return Some((number, Hint::Duration(format!("periods of {:.20}", settings.get("freq")?))));
        }
        let unit = match field.type_as_duration()?.unit() {
            TimeUnit::SECOND => "seconds",
            TimeUnit::MILLISECOND => "milliseconds",
            TimeUnit::MICROSECOND => "microseconds",
            _ => "nanoseconds",
        };
        Some((number, Hint::Duration(unit.to_owned())))
    };
    Some(schema.fields()?.iter().enumerate().filter_map(hint).collect())
}

/// The ordered categories in pandas' own `note`. Unlike Arrow's schema, that also has the columns which became folders.
pub fn ordered_by_pandas(note: &[u8]) -> Vec<String> {
    #[derive(Deserialize)]
    struct Note {
        columns: Vec<Column>,
    }
    #[derive(Deserialize)]
    struct Column {
        field_name: Option<String>,
        metadata: Option<Categories>,
    }
    #[derive(Deserialize)]
    struct Categories {
        #[serde(default)]
        ordered: bool,
    }
    let note = serde_json::from_slice(note).ok();
    let columns = note.into_iter().flat_map(|Note { columns }| columns);
    columns
        .filter(|it| it.metadata.as_ref().is_some_and(|it| it.ordered))
        .filter_map(|it| it.field_name)
        .collect()
}

//! Reads a table's files of metadata. Each attempt to commit writes one, and `current` says which counts.

use std::collections::BTreeMap;
use std::io::Read;

use bytes::Bytes;
use iceberg::spec::{Schema, TableMetadata};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value, json};

use crate::storage::LARGEST_WHOLE;
use crate::{Reason, Storage};

const LATEST_FORMAT: u64 = 3;
/// The types of that format which the crate does not know.
const NEW_TYPES: [&str; 4] = ["unknown", "variant", "geometry", "geography"];

/// The last name in a path or a URL.
pub fn name_of(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or_default()
}

/// Also returns the schemas with their default values. pyiceberg writes those in any format, and the crate allows them only in the third.
pub fn read(file: &str, storage: &Storage) -> Result<(TableMetadata, Vec<Schema>), Reason> {
    let json = json_in(file, storage.read(file)?)?;
    let mut parts: BTreeMap<String, Box<RawValue>> = serde_json::from_slice(&json)?;
    let format: u64 =
        parts.get("format-version").ok_or("its metadata has no format version")?.get().parse()?;
    if format > LATEST_FORMAT {
        return Err(format!("it has format version {format}, and Phantom reads up to {LATEST_FORMAT}").into());
    }
    let mut schemas = Vec::new();
    if let Some(part) = parts.get_mut("schemas") {
        let mut json = serde_json::from_str(part.get())?;
        edit_objects(&mut json, replace_new_type);
        schemas = serde_json::from_str(&json.to_string())?;
        edit_objects(&mut json, |field| _ = field.remove("initial-default"));
        *part = to_raw_value(&json)?;
    }
    if let Some(part) = parts.get_mut("partition-specs") {
        // Only writers use the default spec, and the crate refuses one that names a dropped column, as it may in the first format.
        let mut specs: Vec<Value> = serde_json::from_str(part.get())?;
        specs.push(json!({"spec-id": i32::MAX, "fields": []}));
        *part = to_raw_value(&specs)?;
        parts.insert("default-spec-id".into(), to_raw_value(&i32::MAX)?);
    }
    if let Some(part) = parts.get_mut("snapshots").filter(|_| format > 1) {
        // Those of the first format have no sequence number, and stay so when their table is upgraded.
        let mut snapshots: Option<Vec<BTreeMap<String, Box<RawValue>>>> = serde_json::from_str(part.get())?;
        for snapshot in snapshots.iter_mut().flatten() {
            snapshot.entry("sequence-number".into()).or_insert(to_raw_value(&0)?);
        }
        *part = to_raw_value(&snapshots)?;
    }
    Ok((serde_json::from_slice(&serde_json::to_vec(&parts)?)?, schemas))
}

fn edit_objects(json: &mut Value, edit: fn(&mut Map<String, Value>)) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(|item| edit_objects(item, edit)),
        Value::Object(fields) => {
            edit(fields);
            fields.values_mut().for_each(|field| edit_objects(field, edit));
        }
        _ => {}
    }
}

/// Makes a time of day of any of the [`NEW_TYPES`] in a part of a schema. No property holds either.
fn replace_new_type(part: &mut Map<String, Value>) {
    for key in ["type", "element", "key", "value"] {
        let name = part.get(key).and_then(|declared| declared.as_str()?.split('(').next());
        if name.is_some_and(|name| NEW_TYPES.contains(&name)) {
            part.insert(key.into(), "time".into());
        }
    }
}

/// The text of a `file` that has these `bytes`.
pub fn json_in(file: &str, bytes: Bytes) -> Result<Bytes, Reason> {
    if !file.ends_with(".gz") && !file.ends_with(".gz.metadata.json") {
        return Ok(bytes);
    }
    let mut plain = Vec::new();
    flate2::read::GzDecoder::new(&bytes[..]).take(LARGEST_WHOLE).read_to_end(&mut plain)?;
    Ok(plain.into())
}

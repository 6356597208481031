//! The entries of a manifest.
//!
//! The `iceberg` crate finds a partition's values by name. But writers respell a name that Avro does not allow, such as
//! `pay day`, and it then gives NULL for every value. Here they go by position, and no statistics are decoded.

use apache_avro::types::Value;
use apache_avro::validator::{RecordFieldNameValidator, set_record_field_name_validator};
use iceberg::spec::{DataContentType, DataFileFormat, Literal, ManifestStatus, Struct};

use crate::Reason;

/// The field id of `file_path` in a file of deleted positions.
const FILE_PATH_ID: i64 = 2_147_483_546;

/// A file of rows or of deletes.
pub struct Listed {
    /// An entry that was added with its manifest has that one's number.
    pub sequence: Option<i64>,
    pub content: DataContentType,
    pub path: String,
    pub format: DataFileFormat,
    pub len: u64,
    pub partition: Struct,
    pub is_encrypted: bool,
    /// For deleted positions, the data file that all are in, if the manifest shows that there is only one.
    pub only_for: Option<String>,
    /// The offset and the length of a deletion vector.
    pub place: Option<(i64, i64)>,
    /// The field ids of the columns by which it deletes equal rows.
    pub equality_ids: Vec<i32>,
}

/// Writers leave letters such as `ä` in the name of a partition.
struct AnyName;

impl RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> apache_avro::AvroResult<()> {
        Ok(())
    }
}

/// This must come before any Avro is read. Later calls change nothing.
pub fn allow_any_name() {
    let _ = set_record_field_name_validator(Box::new(AnyName));
}

/// The files that a manifest lists, without those that it removes.
pub fn read(bytes: &[u8]) -> Result<Vec<Listed>, Reason> {
    let mut files = Vec::new();
    for entry in apache_avro::Reader::new(&without_uuids(bytes)[..])? {
        let entry = entry?;
        let status = number(&entry, "status").ok_or("an entry of a manifest has no status")?;
        if ManifestStatus::try_from(i32::try_from(status)?)? != ManifestStatus::Deleted {
            files.push(listed(&entry).ok_or("an entry of a manifest is not understood")?);
        }
    }
    Ok(files)
}

/// The same file, with a schema in which UUIDs are plain bytes. The Avro crate would decode them as text.
fn without_uuids(file: &[u8]) -> Vec<u8> {
    // The header ends with the 16 bytes that end every block.
    let header = file.windows(16).position(|mark| file.ends_with(mark)).unwrap_or(0);
    let mut file = file.to_vec();
    for spelling in [&br#""logicalType":"uuid""#[..], br#""logicalType": "uuid""#] {
        for start in 0..header {
            if file[start..].starts_with(spelling) {
                file[start + 1] = b'_';
            }
        }
    }
    file
}

fn listed(entry: &Value) -> Option<Listed> {
    let file = field(entry, "data_file")?;
    let Value::Record(partition) = field(file, "partition")? else { return None };
    let partition =
        partition.iter().map(|(_, value)| present(value).map_or(Some(None), |it| literal(it).map(Some)));
    let path_bound = |bounds| match field(
        items(file, bounds).iter().find(|it| number(it, "key") == Some(FILE_PATH_ID))?,
        "value",
    )? {
        Value::Bytes(path) => String::from_utf8(path.clone()).ok(),
        _ => None,
    };
    let only_path =
        || path_bound("lower_bounds").filter(|it| path_bound("upper_bounds").as_ref() == Some(it));
    let equality_ids = items(file, "equality_ids").iter().map(|id| integer(id)?.try_into().ok());
    Some(Listed {
        sequence: number(entry, "sequence_number"),
        content: i32::try_from(number(file, "content").unwrap_or(0)).ok()?.try_into().ok()?,
        path: text(file, "file_path")?.clone(),
        format: text(file, "file_format")?.parse().ok()?,
        len: number(file, "file_size_in_bytes")?.try_into().ok()?,
        partition: partition.collect::<Option<_>>()?,
        is_encrypted: field(file, "key_metadata").is_some_and(|key| *key != Value::Bytes(Vec::new())),
        only_for: text(file, "referenced_data_file").cloned().or_else(only_path),
        place: number(file, "content_offset").zip(number(file, "content_size_in_bytes")),
        equality_ids: equality_ids.collect::<Option<_>>()?,
    })
}

fn literal(value: &Value) -> Option<Literal> {
    Some(match value {
        &Value::Boolean(flag) => Literal::bool(flag),
        &Value::Int(number) | &Value::Date(number) => Literal::int(number),
        &Value::Long(number)
        | &Value::TimeMicros(number)
        | &Value::TimestampMicros(number)
        | &Value::TimestampNanos(number)
        | &Value::LocalTimestampMicros(number)
        | &Value::LocalTimestampNanos(number) => Literal::long(number),
        &Value::Float(number) => Literal::float(number),
        &Value::Double(number) => Literal::double(number),
        Value::String(text) => Literal::string(text),
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => Literal::binary(bytes.iter().copied()),
        Value::Decimal(decimal) => {
            let bytes = Vec::try_from(decimal).ok()?;
            let sign = -i128::from(bytes.first()? >> 7);
            Literal::decimal(bytes.iter().fold(sign, |number, &byte| number << 8 | i128::from(byte)))
        }
        _ => return None,
    })
}

/// A value outside its union, unless it is NULL.
fn present(value: &Value) -> Option<&Value> {
    match value {
        Value::Null => None,
        Value::Union(_, inner) => present(inner),
        _ => Some(value),
    }
}

fn field<'v>(record: &'v Value, name: &str) -> Option<&'v Value> {
    let Value::Record(fields) = record else { return None };
    present(&fields.iter().find(|(own, _)| own == name)?.1)
}

fn integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(number) => Some(number.into()),
        Value::Long(number) => Some(number),
        _ => None,
    }
}

fn number(record: &Value, name: &str) -> Option<i64> {
    integer(field(record, name)?)
}

fn text<'v>(record: &'v Value, name: &str) -> Option<&'v String> {
    if let Value::String(text) = field(record, name)? { Some(text) } else { None }
}

fn items<'v>(record: &'v Value, name: &str) -> &'v [Value] {
    if let Some(Value::Array(items)) = field(record, name) { items } else { &[] }
}

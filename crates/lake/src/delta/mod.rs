//! Delta Lake. The kernel replays the log, and refuses a protocol or a feature that it does not know.

mod engine;

use std::collections::BTreeMap;

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::scan::state::{DvInfo, ScanFile};
use delta_kernel::schema::{DataType, MetadataValue, PrimitiveType, StructField};
use delta_kernel::table_features::ColumnMappingMode;
use delta_kernel::{Engine, KernelError, Snapshot};
use phantom_format::columns::{Kind, time};
use url::Url;

use self::engine::{StoreEngine, path_at, url_of};
use crate::vectors::FRAME_BYTES;
use crate::{Column, DataFile, Deletion, Reason, Storage, Table, Type, Wanted, range_at};

/// Where Spark notes that a column of strings is a `char(n)`.
const SPARKS_TYPE: &str = "__CHAR_VARCHAR_TYPE_STRING";

pub fn read(path: &str, Wanted { version, .. }: Wanted, storage: &Storage) -> Result<Table, Reason> {
    replay(path, version, storage).map_err(|reason| {
        let Some(delta_kernel::Error::Kernel(error)) = reason.downcast_ref() else { return reason };
        match (error.without_backtrace(), version) {
            (KernelError::EmptyLog | KernelError::MissingVersion(_), Some(version)) => {
                format!("its log does not reach version {version}, or has been cleaned up since").into()
            }
            (error, _) => error.to_string().into(),
        }
    })
}

fn replay(path: &str, version: Option<i64>, storage: &Storage) -> Result<Table, Reason> {
    let engine = StoreEngine(storage.clone());
    let root = url_of(&format!("{path}/"))?;
    let mut builder = Snapshot::builder_for(&root);
    if let Some(version) = version {
        builder = builder.at_version(version.try_into().map_err(|_| format!("it has no version {version}"))?);
    }
    let snapshot = builder.build(&engine)?;
    let schema = snapshot.schema();
    let mapping = snapshot.table_configuration().column_mapping_mode();
    let partitioned_by = snapshot.table_configuration().logical_partition_columns();
    let is_of_partition =
        |field: &&StructField| partitioned_by.iter().any(|it| is_same_name(it, field.name()));

    let column = |field: &StructField| {
        let is_stored = !is_of_partition(&field);
        let id = field.column_mapping_id().filter(|_| is_stored && mapping == ColumnMappingMode::Id);
        Column {
            name: field.name().clone(),
            declared: type_of(field),
            id: id.and_then(|id| id.try_into().ok()),
            stored_names: Vec::from_iter(is_stored.then(|| field.physical_name(mapping).to_owned())),
        }
    };
    let data_file = |file: ScanFile| {
        // The protocol has an empty string stand for NULL, whatever the type.
        let value = |field: &StructField| {
            let name = field.physical_name(mapping);
            let text = file.partition_values.iter().find(|(key, _)| is_same_name(key, name));
            let text = text.map(|(_, text)| text).filter(|text| !text.is_empty());
            (field.name().clone(), text.map(|text| spelled_out(text, type_of(field))))
        };
        let partition = BTreeMap::from_iter(schema.fields().filter(is_of_partition).map(value));
        let times = schema.fields().filter(|field| *field.data_type() == DataType::TIMESTAMP);
        let is_local = |name: &&String| matches!(partition.get(*name), Some(Some(text)) if lacks_zone(text));
        Ok::<_, Reason>(DataFile {
            path: path_at(&root.join(&file.path)?)?,
            len: file.size.try_into()?,
            local_times: times.map(StructField::name).filter(is_local).cloned().collect(),
            partition,
            deletions: Vec::from_iter(deletion(&file.dv_info, &root, &engine)?),
            ..DataFile::default()
        })
    };
    let mut files = Vec::new();
    // The kernel parses the partitions that it is asked for, and fails at a date whose column has since become one of times.
    let stored = Vec::from_iter(schema.fields().filter(|it| !is_of_partition(it)).map(StructField::name));
    let scan = snapshot.clone().scan_builder().with_schema(schema.project(&stored)?).build()?;
    for found in scan.scan_metadata(&engine)? {
        for file in found?.visit_scan_files(Vec::new(), Vec::push)? {
            files.push(data_file(file)?);
        }
    }
    Ok(Table {
        schema: None,
        version: Some(snapshot.version().try_into()?),
        columns: schema.fields().map(column).collect(),
        files,
        ignores_capitals: true,
    })
}

/// The `text` of a partition as a text file would have its value.
fn spelled_out(text: &str, declared: Type) -> String {
    match declared {
        // The shortest spelling of 32 bits means another number in 64.
        Type::Float32 if let Ok(float) = text.parse::<f32>() => f64::from(float).to_string(),
        Type::Char(width) => format!("{text:0$}", width.into()),
        _ => text.to_owned(),
    }
}

fn lacks_zone(time: &str) -> bool {
    time::parse_year_first(&format!("{time}Z")).is_some()
}

fn is_same_name(a: &str, b: &str) -> bool {
    a == b || a.to_lowercase() == b.to_lowercase()
}

/// Only the place of a vector is wanted here, since the node that reads its file reads it too.
fn deletion(info: &DvInfo, root: &Url, engine: &StoreEngine) -> Result<Option<Deletion<String>>, Reason> {
    if !info.has_vector() {
        return Ok(None);
    }
    // The kernel gives the descriptor out only in this form, which is meant for sending it to other machines.
    let vector: DeletionVectorDescriptor =
        serde_json::from_value(serde_json::to_value(info)?["deletion_vector"].take())?;
    if let Some(url) = vector.absolute_path(root)? {
        // A file begins with a byte for its version.
        let range =
            range_at(vector.offset.unwrap_or(1).into(), i64::from(vector.size_in_bytes) + FRAME_BYTES)?;
        return Ok(Some(Deletion::Vector(path_at(&url)?, range)));
    }
    let mut bytes = Vec::new();
    vector.read(engine.storage_handler(), root)?.serialize_into(&mut bytes)?;
    Ok(Some(Deletion::Inline(bytes)))
}

/// The n of a `char(n)`.
fn width_of(field: &StructField) -> Option<u64> {
    let MetadataValue::String(declared) = field.metadata().get(SPARKS_TYPE)? else { return None };
    declared.strip_prefix("char(")?.strip_suffix(')')?.parse().ok()
}

fn type_of(field: &StructField) -> Type {
    use PrimitiveType::*;
    Type::Plain(match field.data_type().as_primitive_opt() {
        Some(Boolean) => Kind::Bool,
        Some(Byte | Short | Integer | Long) => Kind::Int,
        Some(Decimal(decimal)) if decimal.scale() == 0 => Kind::Int,
        Some(Decimal(decimal)) => return Type::Decimal([decimal.precision(), decimal.scale()]),
        Some(Float) => return Type::Float32,
        Some(Double) => Kind::Float,
        Some(String) if let Some(width) = width_of(field) => {
            return width.try_into().map_or(Type::Unsupported, Type::Char);
        }
        Some(String) => Kind::Text,
        Some(Binary) => Kind::Bytes,
        Some(Date) => Kind::Date,
        Some(Timestamp | TimestampNtz) => Kind::Timestamp,
        _ => return Type::Unsupported,
    })
}

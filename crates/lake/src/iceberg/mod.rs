//! Apache Iceberg, from its files alone. The `iceberg` crate parses the metadata and the lists of manifests of versions 1 to 3.
//!
//! Rows may be deleted by position, by vector or by equality. Encryption, and data in other formats than Parquet are refused.

mod current;
mod manifest;
mod metadata;
mod pointers;
mod rest;
mod values;

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::{
    self, DataContentType, DataFileFormat, ManifestList, NameMapping, NestedFieldRef, Schema, Struct,
    TableMetadata, Transform,
};
use phantom_format::columns::Kind;

pub use self::current::possibly_current;
use self::manifest::Listed;
pub use self::rest::find_in_catalogue;
use self::values::{bounds_of, bytes_of, promoted, text_of, type_of};
use crate::names::{iceberg_table_of, is_metadata};
use crate::positions::{MOST_PAIRS, SharedPositions};
use crate::storage::path_of;
use crate::{Column, DataFile, Deletion, KeyColumn, Reason, Storage, Table, Type, Wanted, range_at};

const NAME_MAPPING: &str = "schema.name-mapping.default";
const METADATA_FOLDER: &str = "write.metadata.path";
const TOTAL_FILES: &str = "total-data-files";
const MANIFESTS_AT_ONCE: usize = 8;

pub fn read(path: &str, Wanted { version, schema }: Wanted, storage: &Storage) -> Result<Table, Reason> {
    manifest::allow_any_name();
    let current = match is_metadata(path) {
        true => path.to_owned(),
        false => current::find(path, version, storage)?,
    };
    let (metadata, schemas) = metadata::read(&current, storage)?;
    // Metadata that is kept apart does not show where its table is.
    let usual_folder = format!("{}/metadata", metadata.location().trim_end_matches('/'));
    let is_usual = |folder: &String| folder.trim_end_matches('/') == usual_folder;
    let root = iceberg_table_of(&current)
        .filter(|_| metadata.properties().get(METADATA_FOLDER).is_none_or(is_usual));
    let snapshot = match version {
        Some(id) => {
            Some(metadata.snapshot_by_id(id).ok_or_else(|| format!("it has no snapshot with the id {id}"))?)
        }
        None => metadata.current_snapshot(),
    };
    // The schema may have changed since the last rows were written.
    let schema = match (schema, snapshot.filter(|_| version.is_some())) {
        (Some(id), _) => {
            metadata.schema_by_id(id).ok_or_else(|| format!("it has no schema with the id {id}"))?.clone()
        }
        (None, Some(snapshot)) => snapshot.schema(&metadata)?,
        (None, None) => metadata.current_schema().clone(),
    };
    let schema = schemas.iter().find(|it| it.schema_id() == schema.schema_id()).unwrap_or(&schema);
    let mapping: Option<NameMapping> =
        metadata.properties().get(NAME_MAPPING).map(|it| serde_json::from_str(it)).transpose()?;
    let column = |field: &NestedFieldRef| {
        let mapped = |mapping: &NameMapping| {
            let entries = mapping.fields().iter().filter(|entry| entry.field_id() == Some(field.id));
            entries.flat_map(|entry| entry.names()).cloned().collect()
        };
        Column {
            name: field.name.clone(),
            declared: type_of(&field.field_type),
            id: Some(field.id),
            stored_names: mapping.as_ref().map_or_else(|| vec![field.name.clone()], mapped),
        }
    };
    let log = Log { root, metadata: &metadata, schema, storage };
    Ok(Table {
        version: snapshot.map(|snapshot| snapshot.snapshot_id()),
        schema: Some(schema.schema_id()).filter(|&id| snapshot.is_some_and(|it| it.schema_id() != Some(id))),
        columns: schema.as_struct().fields().iter().map(column).collect(),
        files: snapshot.map(|snapshot| log.files(snapshot)).transpose()?.unwrap_or_default(),
        ignores_capitals: false,
    })
}

struct Log<'a> {
    /// Where the table is now, if that is known.
    root: Option<&'a str>,
    metadata: &'a TableMetadata,
    schema: &'a Schema,
    storage: &'a Storage,
}

/// Which data files a file of deletes may concern: one with this path, those in a partition of the spec with this id, or all.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Scope {
    File(String),
    Partition(i32, Struct),
    Table,
}

/// What is kept of a live entry of a manifest, after its sequence number.
enum Entry {
    /// With its path as the log spells it, and its partition.
    Data(DataFile, String, Scope),
    Deletes(Deletion<String>, Scope),
    /// A file of deleted positions that may be in any file of this partition.
    SharedPositions(String, Scope),
}

impl Log<'_> {
    fn files(&self, snapshot: &spec::Snapshot) -> Result<Vec<DataFile>, Reason> {
        if snapshot.encryption_key_id().is_some() {
            return Err("it is encrypted".into());
        }
        let list = self.storage.read(&self.locate(snapshot.manifest_list())?)?;
        let list = ManifestList::parse_with_version(&list, self.metadata.format_version())?;
        // Some writers' totals are off, so they show only that a list has lost all that follows its header.
        let total = snapshot.summary().additional_properties.get(TOTAL_FILES);
        if list.entries().is_empty() && total.is_some_and(|total| total.parse::<u64>().is_ok_and(|it| it > 0))
        {
            return Err(format!("{} has been cut short", snapshot.manifest_list()).into());
        }
        let mut files = Vec::new();
        let mut deletes = HashMap::<_, Vec<_>>::new();
        let mut positions = HashMap::<_, Vec<_>>::new();
        // A panic on another thread would not be contained by the caller.
        let read = |it: &_| {
            phantom_runtime::contain(|| self.entries(it))
                .unwrap_or_else(|_| Err("a manifest is damaged".into()))
        };
        for (sequence, entry) in
            phantom_store::at_once(MANIFESTS_AT_ONCE, list.entries(), read)?.into_iter().flatten()
        {
            match entry {
                Entry::Data(file, spelled, partition) => files.push((sequence, file, spelled, partition)),
                Entry::Deletes(deletion, scope) => {
                    deletes.entry(scope).or_default().push((sequence, deletion))
                }
                Entry::SharedPositions(path, partition) => {
                    positions.entry(partition).or_default().push((sequence, path))
                }
            }
        }
        let positions: HashMap<_, Arc<[_]>> =
            positions.into_iter().map(|(partition, files)| (partition, files.into())).collect();
        let mut equality_pairs = 0;
        let with_deletions = |(written, mut file, spelled, partition): (i64, DataFile, String, Scope)| {
            let shared = positions.get(&partition).cloned();
            file.shared_positions =
                shared.map(|files| SharedPositions { files, written, spelled: spelled.clone() });
            let scopes = [Scope::File(spelled), partition, Scope::Table];
            for (deleted, deletion) in scopes.iter().filter_map(|scope| deletes.get(scope)).flatten() {
                let is_equality = matches!(deletion, Deletion::Equal(..));
                // An upsert deletes a key and writes its new row in one commit.
                if *deleted < written || (*deleted == written && is_equality) {
                    continue;
                }
                equality_pairs += usize::from(is_equality);
                file.deletions.push(deletion.clone());
            }
            match equality_pairs {
                ..=MOST_PAIRS => Ok(file),
                _ => Err(format!(
                    "its equality deletes would have to be read more than {MOST_PAIRS} times; compact the table first"
                )
                .into()),
            }
        };
        files.into_iter().map(with_deletions).collect()
    }

    fn entries(&self, manifest: &spec::ManifestFile) -> Result<Vec<(i64, Entry)>, Reason> {
        let files = manifest::read(&self.storage.read(&self.locate(&manifest.manifest_path)?)?)?;
        // Avro has no mark at its end, so a manifest that is cut between two blocks looks whole.
        let counts = manifest.added_files_count.zip(manifest.existing_files_count);
        if counts.is_some_and(|(added, existing)| files.len() < added as usize + existing as usize) {
            return Err(format!("{} has been cut short", manifest.manifest_path).into());
        }
        let entry = |file: &Listed| {
            let sequence = file.sequence.unwrap_or(manifest.sequence_number);
            Ok((sequence, self.entry(file, manifest.partition_spec_id)?))
        };
        files.iter().map(entry).collect()
    }

    fn entry(&self, file: &Listed, spec_id: i32) -> Result<Entry, Reason> {
        let path = self.locate(&file.path)?;
        let spec = self.metadata.partition_spec_by_id(spec_id);
        let spec = spec.filter(|spec| spec.fields().len() == file.partition.fields().len());
        let spec = spec.ok_or("a manifest has an unknown partition spec")?;
        let partition = Scope::Partition(spec_id, file.partition.iter().map(|it| it.map(promoted)).collect());
        Ok(match (file.content, file.format) {
            _ if file.is_encrypted => return Err("it is encrypted".into()),
            (DataContentType::Data, DataFileFormat::Parquet) => {
                Entry::Data(self.data_file(path, file, spec)?, file.path.clone(), partition)
            }
            (DataContentType::PositionDeletes, DataFileFormat::Parquet) => match file.only_for.clone() {
                Some(spelled) => {
                    Entry::Deletes(Deletion::Positions(path, spelled.clone()), Scope::File(spelled))
                }
                None => Entry::SharedPositions(path, partition),
            },
            (DataContentType::PositionDeletes, DataFileFormat::Puffin) => {
                let only_for = file.only_for.clone().map(Scope::File);
                let ((offset, length), scope) =
                    file.place.zip(only_for).ok_or("a deletion vector has no place or no file")?;
                Entry::Deletes(Deletion::Vector(path, range_at(offset, length)?), scope)
            }
            (DataContentType::EqualityDeletes, DataFileFormat::Parquet) => {
                let key = self.key(&file.equality_ids).ok_or(
                    "it has equality deletes by a column that has been dropped, is nested or has fractions; compact the table first",
                )?;
                let scope = if spec.is_unpartitioned() { Scope::Table } else { partition };
                Entry::Deletes(Deletion::Equal(path, key), scope)
            }
            (_, format) => {
                return Err(format!("{path} is {format}, and Phantom reads only tables of Parquet").into());
            }
        })
    }

    /// The columns with these field `ids`, if all can be compared exactly.
    fn key(&self, ids: &[i32]) -> Option<Arc<[KeyColumn]>> {
        let column = |&id: &i32| {
            let field = self.schema.as_struct().field_by_id(id)?;
            let is_decimal =
                matches!(field.field_type.as_primitive_type(), Some(spec::PrimitiveType::Decimal { .. }));
            let kind = match type_of(&field.field_type) {
                // A whole decimal may be too wide for an integer.
                Type::Plain(_) if is_decimal => Kind::Text,
                Type::Plain(kind) if kind != Kind::Float => kind,
                Type::Uuid => Kind::Text,
                _ => return None,
            };
            Some(KeyColumn { id, name: field.name.clone(), kind })
        };
        ids.iter().map(column).collect::<Option<_>>().filter(|_| !ids.is_empty())
    }

    fn data_file(
        &self,
        path: String,
        listed: &Listed,
        spec: &spec::PartitionSpec,
    ) -> Result<DataFile, Reason> {
        let mut file = DataFile { path, len: listed.len, ..DataFile::default() };
        let is_read = |column: &&NestedFieldRef| type_of(&column.field_type) != Type::Unsupported;
        let columns = self.schema.as_struct();
        for column in columns.fields().iter().filter(is_read) {
            if let Some(value) = &column.initial_default {
                let text = bytes_of(value, &column.field_type).ok_or_else(|| {
                    format!("the default of `{}` is of a type that is not understood", column.name)
                })?;
                file.defaults.insert(column.name.clone(), text);
            }
        }
        for (field, value) in spec.fields().iter().zip(listed.partition.iter()) {
            let Some(column) = columns.field_by_id(field.source_id).filter(is_read) else { continue };
            let name = column.name.clone();
            match (field.transform, value) {
                (Transform::Identity, None) => _ = file.partition.insert(name, None),
                (Transform::Identity, Some(value)) => {
                    file.partition.extend(text_of(value, &column.field_type).map(|text| (name, Some(text))));
                }
                (transform, Some(value)) => {
                    file.bounds
                        .extend(bounds_of(transform, value, &column.field_type).map(|bounds| (name, bounds)));
                }
                (_, None) => {}
            }
        }
        Ok(file)
    }

    /// A log spells out every path, so those of a table that has been copied or mounted elsewhere are taken to have moved with it.
    fn locate(&self, location: &str) -> Result<String, Reason> {
        let below = location.strip_prefix(self.metadata.location().trim_end_matches('/'));
        match self.root.zip(below.filter(|below| below.starts_with('/'))) {
            Some((root, below)) => Ok(format!("{root}{below}")),
            None => path_of(location),
        }
    }
}

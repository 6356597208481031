//! Apache Iceberg, from its files alone. The `iceberg` crate parses the metadata and the manifests of versions 1 to 3.
//!
//! Rows may be deleted by position or by vector. Deletes by equality, encryption, and data in other formats than Parquet are refused.

mod current;
mod metadata;
mod pointers;
mod values;

use std::collections::HashMap;

use iceberg::spec::{
    self, DataContentType, DataFileFormat, Manifest, ManifestList, NameMapping, NestedFieldRef,
    PrimitiveLiteral, Schema, Struct, TableMetadata, Transform,
};

use self::current::Current;
pub use self::metadata::is_metadata;
use self::values::{bounds_of, text_of, type_of};
use crate::storage::path_of;
use crate::{Column, DataFile, Deletion, Reason, Storage, Table, Type, range_at};

const NAME_MAPPING: &str = "schema.name-mapping.default";
/// The field id of `file_path` in a file of deleted positions.
const FILE_PATH_ID: i32 = 2_147_483_546;
const MANIFESTS_AT_ONCE: usize = 8;

pub fn read(path: &str, version: Option<i64>, storage: &Storage) -> Result<Table, Reason> {
    let current = match is_metadata(path) {
        true => Current { path: path.to_owned(), is_confirmed: true },
        false => current::find(path, version, storage)?,
    };
    let root = metadata::table_of(&current.path);
    let metadata = metadata::read(&current.path, storage)?;
    let snapshot = match version {
        Some(id) => {
            Some(metadata.snapshot_by_id(id).ok_or_else(|| format!("it has no snapshot with the id {id}"))?)
        }
        None => metadata.current_snapshot(),
    };
    // The schema may have changed since the last rows were written.
    let schema = match snapshot.filter(|_| version.is_some()) {
        Some(snapshot) => snapshot.schema(&metadata)?,
        None => metadata.current_schema().clone(),
    };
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
    let log = Log { root, metadata: &metadata, schema: &schema, storage };
    Ok(Table {
        version: snapshot.map(|snapshot| snapshot.snapshot_id()),
        columns: schema.as_struct().fields().iter().map(column).collect(),
        files: snapshot.map(|snapshot| log.files(snapshot)).transpose()?.unwrap_or_default(),
        warning: (!current.is_confirmed).then(|| {
            format!(
                "{path:.200} was read at its newest metadata, {:.100}, and no catalogue was found to confirm that; to be sure, \
                 give the path that its catalogue has",
                metadata::name_of(&current.path)
            )
        }),
    })
}

struct Log<'a> {
    /// Where the table is now, if that is known.
    root: Option<&'a str>,
    metadata: &'a TableMetadata,
    schema: &'a Schema,
    storage: &'a Storage,
}

/// Which data files a file of deletes may concern: one with this path, or all in a partition of the spec with this id.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Scope {
    File(String),
    Partition(i32, Struct),
}

/// What is kept of a live entry of a manifest, after its sequence number.
enum Entry {
    /// With its path as the log spells it, and its partition.
    Data(DataFile, String, Scope),
    Deletes(Deletion<String>, Scope),
}

impl Log<'_> {
    fn files(&self, snapshot: &spec::Snapshot) -> Result<Vec<DataFile>, Reason> {
        if snapshot.encryption_key_id().is_some() {
            return Err("it is encrypted".into());
        }
        let list = self.storage.read(&self.locate(snapshot.manifest_list())?)?;
        let list = ManifestList::parse_with_version(&list, self.metadata.format_version())?;
        let mut files = Vec::new();
        let mut deletes = HashMap::<_, Vec<_>>::new();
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
            }
        }
        let with_deletions = |(written, file, spelled, partition): (i64, DataFile, String, Scope)| {
            let scopes = [Scope::File(spelled.clone()), partition];
            let later = scopes
                .iter()
                .filter_map(|scope| deletes.get(scope))
                .flatten()
                .filter(|(at, _)| *at >= written);
            let deletions = later.map(|(_, deletion)| match deletion {
                Deletion::Positions(path, _) => Deletion::Positions(path.clone(), spelled.clone()),
                vector => vector.clone(),
            });
            DataFile { deletions: deletions.collect(), ..file }
        };
        Ok(files.into_iter().map(with_deletions).collect())
    }

    fn entries(&self, listed: &spec::ManifestFile) -> Result<Vec<(i64, Entry)>, Reason> {
        let manifest = Manifest::parse_avro(&self.storage.read(&self.locate(&listed.manifest_path)?)?)?;
        let live = manifest.entries().iter().filter(|entry| entry.is_alive());
        // An entry that was added with its manifest has that one's number.
        live.map(|entry| {
            let sequence = entry.sequence_number().unwrap_or(listed.sequence_number);
            Ok((sequence, self.entry(entry.data_file(), listed.partition_spec_id)?))
        })
        .collect()
    }

    fn entry(&self, file: &spec::DataFile, spec_id: i32) -> Result<Entry, Reason> {
        let path = self.locate(file.file_path())?;
        let partition = Scope::Partition(spec_id, file.partition().clone());
        let scope = || only_file_named_by(file).map_or(partition.clone(), Scope::File);
        Ok(match (file.content_type(), file.file_format()) {
            _ if file.key_metadata().is_some_and(|key| !key.is_empty()) => {
                return Err("it is encrypted".into());
            }
            (DataContentType::Data, DataFileFormat::Parquet) => {
                Entry::Data(self.data_file(path, file, spec_id)?, file.file_path().to_owned(), partition)
            }
            (DataContentType::PositionDeletes, DataFileFormat::Parquet) => {
                Entry::Deletes(Deletion::Positions(path, String::new()), scope())
            }
            (DataContentType::PositionDeletes, DataFileFormat::Puffin) => {
                let place =
                    file.content_offset().zip(file.content_size_in_bytes()).zip(file.referenced_data_file());
                let ((offset, length), of) = place.ok_or("a deletion vector has no place or no file")?;
                Entry::Deletes(Deletion::Vector(path, range_at(offset, length)?), Scope::File(of))
            }
            (DataContentType::EqualityDeletes, _) => {
                return Err(
                    "it has equality deletes, which Phantom does not apply; compact the table first".into()
                );
            }
            (_, format) => {
                return Err(format!("{path} is {format}, and Phantom reads only tables of Parquet").into());
            }
        })
    }

    fn data_file(&self, path: String, listed: &spec::DataFile, spec_id: i32) -> Result<DataFile, Reason> {
        let mut file = DataFile { path, len: listed.file_size_in_bytes(), ..DataFile::default() };
        let is_read = |column: &&NestedFieldRef| type_of(&column.field_type) != Type::Unsupported;
        let columns = self.schema.as_struct();
        for column in columns.fields().iter().filter(is_read) {
            if let Some(value) = &column.initial_default {
                let text = text_of(value, &column.field_type);
                let text = text.ok_or_else(|| {
                    format!("the default of `{}` is of a type that is not understood", column.name)
                })?;
                file.defaults.insert(column.name.clone(), text);
            }
        }
        let spec =
            self.metadata.partition_spec_by_id(spec_id).ok_or("a manifest has an unknown partition spec")?;
        for (field, value) in spec.fields().iter().zip(listed.partition().iter()) {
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

/// The data file that all of a file's deleted positions are in, if the manifest shows that there is only one.
fn only_file_named_by(deletes: &spec::DataFile) -> Option<String> {
    let least = deletes.lower_bounds().get(&FILE_PATH_ID);
    match least.filter(|_| least == deletes.upper_bounds().get(&FILE_PATH_ID)).map(spec::Datum::literal) {
        Some(PrimitiveLiteral::String(path)) => Some(path.clone()),
        _ => deletes.referenced_data_file(),
    }
}

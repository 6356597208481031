//! A plan as it is sent, in which splits refer by number to what they have in common.
//!
//! A table's filter may run to a megabyte, and so may its columns' names. They are shared in memory, and must not be
//! repeated for each of thousands of splits on the way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use phantom_format::columns::Field;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::split::{Format, Table};
use crate::{Checks, ColumnPlaces, Contents, IdKind, Join, Plan, Split};
use phantom_store::file::File;

#[derive(Serialize, Deserialize)]
struct PackedPlan {
    ids: IdKind,
    fields: Vec<Field>,
    edge_fields: Vec<Field>,
    edges: PackedSplits,
    vertices: PackedSplits,
    edge_rows: u64,
    vertex_rows: u64,
    property_bytes: u64,
    checks: Checks,
    warnings: Vec<String>,
    versions: BTreeMap<String, i64>,
    join: Join,
    contents: Option<Contents>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    places: Option<ColumnPlaces>,
}

#[derive(Default, Serialize, Deserialize)]
struct PackedSplits {
    tables: Vec<Arc<Table>>,
    names: Vec<Arc<Vec<String>>>,
    /// Those of text have the number of their names, in place of the names.
    formats: Vec<(Format, Option<usize>)>,
    /// Each has the number of its table and that of its format.
    splits: Vec<(Arc<File>, Range<u64>, usize, usize)>,
}

impl PackedSplits {
    fn new(splits: &[Split]) -> Self {
        let mut packed = Self::default();
        let mut numbers = BTreeMap::new();
        let mut numbers_of_names = BTreeMap::new();
        for Split { file, format, range, table } in splits {
            if packed.tables.last().is_none_or(|last| !Arc::ptr_eq(last, table)) {
                packed.tables.push(table.clone());
            }
            let format = *numbers.entry(format).or_insert_with(|| {
                let mut bare = format.clone();
                let names = names_of(&mut bare).map(std::mem::take).map(|names| {
                    *numbers_of_names.entry(names.clone()).or_insert_with(|| {
                        packed.names.push(names);
                        packed.names.len() - 1
                    })
                });
                packed.formats.push((bare, names));
                packed.formats.len() - 1
            });
            packed.splits.push((file.clone(), range.clone(), packed.tables.len() - 1, format));
        }
        packed
    }

    fn unpack<E: de::Error>(self) -> Result<Vec<Split>, E> {
        let Self { tables, names, formats, splits } = self;
        let with_names = |(mut format, number): (Format, Option<usize>)| {
            if let Some(own) = names_of(&mut format) {
                *own = names.get(number?)?.clone();
            }
            Some(format)
        };
        let formats: Vec<_> = formats.into_iter().map(with_names).collect();
        let unpack = |(file, range, table, format): (_, _, usize, usize)| {
            Some(Split {
                file,
                range,
                table: tables.get(table)?.clone(),
                format: formats.get(format)?.clone()?,
            })
        };
        splits
            .into_iter()
            .map(unpack)
            .collect::<Option<_>>()
            .ok_or_else(|| E::custom("a split refers to nothing"))
    }
}

fn names_of(format: &mut Format) -> Option<&mut Arc<Vec<String>>> {
    match format {
        Format::Csv(dialect) => Some(&mut Arc::make_mut(dialect).names),
        Format::Logged(entry) => Some(&mut Arc::make_mut(entry).names),
        Format::Parquet => None,
    }
}

impl Serialize for Plan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packed = PackedPlan {
            ids: self.ids,
            fields: self.fields.clone(),
            edge_fields: self.edge_fields.clone(),
            edges: PackedSplits::new(&self.edges),
            vertices: PackedSplits::new(&self.vertices),
            edge_rows: self.edge_rows,
            vertex_rows: self.vertex_rows,
            property_bytes: self.property_bytes,
            checks: self.checks.clone(),
            warnings: self.warnings.clone(),
            versions: self.versions.clone(),
            join: self.join.clone(),
            contents: self.contents,
            places: self.places.clone(),
        };
        packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Plan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = PackedPlan::deserialize(deserializer)?;
        Ok(Self {
            ids: packed.ids,
            fields: packed.fields,
            edge_fields: packed.edge_fields,
            edges: packed.edges.unpack()?,
            vertices: packed.vertices.unpack()?,
            edge_rows: packed.edge_rows,
            vertex_rows: packed.vertex_rows,
            property_bytes: packed.property_bytes,
            checks: packed.checks,
            warnings: packed.warnings,
            versions: packed.versions,
            join: packed.join,
            contents: packed.contents,
            places: packed.places,
        })
    }
}

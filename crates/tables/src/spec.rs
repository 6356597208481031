//! A graph that is made of several kinds of table.
//!
//! The splits of each have a [`Shape`], which gives their rows the prefixes and the
//! columns of the whole. Rows of different vertex tables may have the same id, and are [joined](Join) by whoever loads them.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use phantom_filter::Filter;
use phantom_format::columns::{Column, Field, Strings};
use serde::{Deserialize, Serialize};

use crate::{Chunk, Error, IdKind, Ids, Input};

/// The most tables that a spec may list.
const MOST_TABLES: usize = 64;
const LONGEST_TEXT: usize = 256;
/// The column that has an edge table's `type`.
pub(crate) const TYPE: &str = "type";

/// One table of a spec.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpecTable {
    /// Its files and folders.
    pub paths: Vec<String>,
    /// For each column of ids, its name unless that is the usual one, and what goes before each id. Edges have two.
    pub ids: Vec<(Option<String>, Option<String>)>,
    /// For each of those, the columns that come before it in a compound id. A plan finds them in its name.
    #[serde(skip)]
    pub leading: Vec<Vec<String>>,
    /// The value that its edges have in the column `type`.
    pub edge_type: Option<String>,
    /// As [`Input::edge_filter`].
    pub filter: Option<String>,
}

/// What a load must check of the rows that several vertex tables have for one id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Join {
    /// How many tables there are, if there are several. None may have an id twice.
    pub tables: usize,
    /// The numbers of the properties that more than one has. Only one may give a vertex a value there.
    pub shared: Vec<usize>,
}

/// What makes one table's rows those of the whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shape {
    /// Its place among the edge tables, or among the vertex tables.
    pub number: usize,
    /// For each column of ids, if those of the whole are strings.
    prefixes: Option<Vec<String>>,
    edge_type: Option<String>,
    /// The columns of the whole. Those that the table lacks are NULL.
    pub fields: Vec<Field>,
}

impl Shape {
    /// That of a `table` in a graph that has these `ids` and `fields`.
    pub fn new(table: &SpecTable, number: usize, ids: IdKind, fields: &[Field]) -> Self {
        let prefixes =
            (ids == IdKind::Text).then(|| (0..2).map(|column| table.prefix(column).to_owned()).collect());
        Self { number, prefixes, edge_type: table.edge_type.clone(), fields: fields.to_vec() }
    }

    /// Reshapes a chunk whose columns are the first of the table's `own` fields.
    pub fn apply(&self, chunk: Chunk, own: &[Field]) -> Chunk {
        let widen = |columns: Vec<Column>, rows: usize| {
            let own = BTreeMap::from_iter(own.iter().map(|field| &field.name).zip(columns));
            let column = |field: &Field| match &self.edge_type {
                Some(text) if field.name == TYPE => Column::texts(repeat_n(text, rows)),
                _ => own.get(&field.name).cloned().unwrap_or_else(|| Column::nulls(field.kind, rows)),
            };
            self.fields.iter().map(column).collect()
        };
        match chunk {
            Chunk::Vertices { ids, columns } => {
                Chunk::Vertices { columns: widen(columns, ids.len()), ids: self.prefixed(0, ids) }
            }
            Chunk::Edges { src, dst, columns } => Chunk::Edges {
                columns: widen(columns, src.len()),
                src: self.prefixed(0, src),
                dst: self.prefixed(1, dst),
            },
        }
    }

    fn prefixed(&self, column: usize, ids: Ids) -> Ids {
        let Some(prefix) = self.prefixes.as_ref().map(|prefixes| &prefixes[column]) else { return ids };
        let whole: Vec<_> = match &ids {
            Ids::Text(_) if prefix.is_empty() => return ids,
            Ids::Text(bare) => bare.iter().map(|id| [prefix.as_bytes(), id].concat()).collect(),
            Ids::Int(bare) => bare.iter().map(|id| format!("{prefix}{id}").into_bytes()).collect(),
        };
        Ids::Text(Strings::from_iter(whole.iter().map(Vec::as_slice)))
    }
}

impl SpecTable {
    pub(crate) fn has_edges(&self) -> bool {
        self.ids.len() == 2
    }

    pub(crate) fn has_compound_ids(&self) -> bool {
        self.leading.iter().any(|names| !names.is_empty())
    }

    /// The names of the columns that come before one of its columns of ids.
    pub(crate) fn leading(&self, column: usize) -> &[String] {
        self.leading.get(column).map_or(&[], Vec::as_slice)
    }

    /// Its `filter` sees the ids as its files have them, so one that spells out their prefix would never find them.
    pub(crate) fn refuse_prefixed_ids(&self, filter: &Filter) -> Result<(), Error> {
        let text = self.filter.as_deref().unwrap_or_default();
        for ((name, prefix), usual) in self.ids.iter().zip(["src", "dst"]) {
            let name = name.as_deref().unwrap_or(usual);
            if let Some(prefix) =
                prefix.as_deref().filter(|it| it.ends_with(|last: char| !last.is_alphanumeric()))
                && filter.columns().contains(&name)
                && text.contains(&format!("'{prefix}"))
            {
                return Err(Error::Options(format!(
                    "--spec: a `where` sees `{name:.200}` as the files have it; leave the prefix {prefix:?} out of its ids"
                )));
            }
        }
        Ok(())
    }

    /// What goes before each id in one of its columns of ids.
    pub(crate) fn prefix(&self, column: usize) -> &str {
        self.ids.get(column).and_then(|(_, prefix)| prefix.as_deref()).unwrap_or_default()
    }
}

impl Input {
    /// Its tables, with those of edges first. Without a spec, its flags describe one of each kind.
    pub(crate) fn tables(&self) -> Result<Vec<SpecTable>, Error> {
        if !self.spec.is_empty() {
            self.check_spec().map_err(|reason| Error::Options(format!("--spec: {reason}")))?;
            let mut tables = self.spec.clone();
            tables.sort_by_key(|table| !table.has_edges());
            return Ok(tables);
        }
        if self.edges.is_empty() {
            return Err(Error::Options("--edges: give at least one path".to_owned()));
        }
        let edges = SpecTable {
            paths: self.edges.clone(),
            ids: vec![(self.src.clone(), None), (self.dst.clone(), None)],
            filter: self.edge_filter.clone(),
            ..SpecTable::default()
        };
        let ids = vec![(self.id.clone(), None)];
        Ok(vec![edges, SpecTable { paths: self.vertices.clone(), ids, ..SpecTable::default() }])
    }

    fn check_spec(&self) -> Result<(), String> {
        let has_flags = [&self.src, &self.dst, &self.id, &self.edge_filter].iter().any(|flag| flag.is_some());
        let mut texts =
            self.spec.iter().flat_map(|it| it.ids.iter().map(|(_, prefix)| prefix).chain([&it.edge_type]));
        if has_flags || !self.edges.is_empty() || !self.vertices.is_empty() {
            Err("it takes the place of --edges, --vertices, --src, --dst, --id and --edge-where".into())
        } else if !self.spec.iter().any(SpecTable::has_edges) || self.spec.len() > MOST_TABLES {
            Err(format!("it needs an [[edges]] table, and may have {MOST_TABLES} tables in all"))
        } else if self.spec.iter().any(|table| table.paths.is_empty()) {
            Err("every table needs a path".into())
        } else if texts.any(|text| text.as_ref().is_some_and(|text| text.len() > LONGEST_TEXT)) {
            Err(format!("a type or a prefix may have {LONGEST_TEXT} bytes"))
        } else {
            Ok(())
        }
    }
}

//! A graph that is made of several kinds of table.
//!
//! Each is planned as if it were the only one. Its splits then get a [`Shape`], which gives their rows the prefixes and the
//! columns of the whole. Rows of different vertex tables may have the same id, and are [joined](Join) by whoever loads them.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::sync::Arc;

use phantom_format::columns::{Column, Field, Kind, Strings};
use serde::{Deserialize, Serialize};

use crate::ambiguities::Units;
use crate::split::{Format, Table};
use crate::{Checks, Chunk, Error, IdKind, Ids, Input, Plan, Split};

/// The most tables that a spec may list.
const MOST_TABLES: usize = 64;
const LONGEST_TEXT: usize = 256;
/// The column that has an edge table's `type`.
const TYPE: &str = "type";

/// One table of a spec.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpecTable {
    /// Its files and folders.
    pub paths: Vec<String>,
    /// For each column of ids, its name unless that is the usual one, and what goes before each id. Edges have two.
    pub ids: Vec<(Option<String>, Option<String>)>,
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
    prefixes: Vec<Option<String>>,
    edge_type: Option<String>,
    /// The columns of the whole. Those that the table lacks are NULL.
    pub fields: Vec<Field>,
}

impl Shape {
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
        let (Some(prefix), Ids::Text(bare)) = (&self.prefixes[column], &ids) else { return ids };
        let whole = Vec::from_iter((0..bare.len()).map(|row| [prefix.as_bytes(), bare.get(row)].concat()));
        Ids::Text(Strings::from_iter(whole.iter().map(Vec::as_slice)))
    }
}

/// What has been found in the tables that are planned so far.
#[derive(Default)]
pub(crate) struct Findings {
    /// The columns that `--type` names, and that none of them has.
    pub unused_types: BTreeSet<String>,
    pub edge_units: Units,
    pub vertex_units: Units,
}

/// One table, and its plan.
struct Planned<'a> {
    table: &'a SpecTable,
    input: Input,
    plan: Plan,
}

impl SpecTable {
    fn has_edges(&self) -> bool {
        self.ids.len() == 2
    }
}

impl Planned<'_> {
    fn place(&self) -> &str {
        &self.table.paths[0]
    }

    /// The columns that it gives the whole.
    fn fields(&self) -> Vec<Field> {
        let mut fields = [&self.plan.fields[..], &self.plan.edge_fields].concat();
        fields.extend(self.table.edge_type.as_ref().map(|_| Field::new(TYPE, Kind::Text)));
        fields
    }
}

impl Input {
    pub(crate) fn plan_spec(&self) -> Result<Plan, Error> {
        self.check_spec().map_err(|reason| Error::Options(format!("--spec: {reason}")))?;
        let mut findings =
            Findings { unused_types: self.types.keys().cloned().collect(), ..Findings::default() };
        let mut tables = Vec::new();
        for table in &self.spec {
            let input = self.for_only(table);
            tables.push(Planned { table, plan: input.plan_tables(Some(&mut findings))?, input });
        }
        if let Some(name) = findings.unused_types.first() {
            return Err(Error::Options(format!("--type: there is no column `{name}`")));
        }
        let fields = unite(tables.iter().filter(|it| !it.table.has_edges()))?;
        let edge_fields = self.kept_among(unite(tables.iter().filter(|it| it.table.has_edges()))?)?;
        let with_text = tables.iter().find(|it| it.plan.ids == IdKind::Text).map(|it| it.place().to_owned());
        for table in &mut tables {
            conform(
                table,
                with_text.as_deref(),
                if table.table.has_edges() { &edge_fields } else { &fields },
            )?;
        }

        let of_vertices = || tables.iter().filter(|it| !it.table.has_edges());
        let mut owners = BTreeMap::<_, usize>::new();
        of_vertices()
            .flat_map(|it| &it.plan.fields)
            .for_each(|field| *owners.entry(&field.name).or_default() += 1);
        let shared = (0..fields.len()).filter(|&number| owners[&fields[number].name] > 1).collect();
        let mut whole = Plan {
            ids: if with_text.is_some() { IdKind::Text } else { IdKind::Int },
            join: Join {
                tables: Some(of_vertices().count()).filter(|&count| count > 1).unwrap_or(0),
                shared,
            },
            fields,
            edge_fields,
            edges: Vec::new(),
            vertices: Vec::new(),
            edge_rows: 0,
            vertex_rows: 0,
            property_bytes: 0,
            checks: Checks::default(),
            warnings: Vec::new(),
            versions: BTreeMap::new(),
        };
        let (edges, vertices): (Vec<_>, Vec<_>) = tables.into_iter().partition(|it| it.table.has_edges());
        for (number, table) in edges.into_iter().enumerate().chain(vertices.into_iter().enumerate()) {
            whole.add(number, table);
        }
        Ok(whole)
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

    /// The input that has only one of the tables.
    fn for_only(&self, table: &SpecTable) -> Self {
        let has_prefix = self.spec.iter().flat_map(|it| &it.ids).any(|(_, prefix)| prefix.is_some());
        let mut input = Self { spec: Vec::new(), string_ids: self.string_ids || has_prefix, ..self.clone() };
        let name = |column: usize| table.ids.get(column).and_then(|(name, _)| name.clone());
        input.edge_columns.retain(|name| table.has_edges() && (name != TYPE || table.edge_type.is_none()));
        match table.has_edges() {
            true => Self {
                edges: table.paths.clone(),
                src: name(0),
                dst: name(1),
                edge_filter: table.filter.clone(),
                ..input
            },
            false => Self { vertices: table.paths.clone(), id: name(0), ..input },
        }
    }

    /// The edge columns in the order in which they were asked for, and then their decimals' digits.
    fn kept_among(&self, fields: Vec<Field>) -> Result<Vec<Field>, Error> {
        // No column has the empty name, so the ends are never chosen.
        let ends = vec![Field::new("", Kind::Int); 2];
        crate::edge_columns::choose(&self.edge_columns, ([ends, fields].concat(), Vec::new()))
    }
}

/// Every column of some tables, in order of first appearance.
fn unite<'a>(tables: impl Iterator<Item = &'a Planned<'a>>) -> Result<Vec<Field>, Error> {
    let mut all: Vec<Field> = Vec::new();
    let mut known = BTreeMap::new();
    for table in tables {
        for field in table.fields() {
            let (number, first) = known.entry(field.name.clone()).or_insert((all.len(), table.place()));
            match all.get_mut(*number) {
                None => all.push(field),
                Some(_) if field.is_untyped => {}
                Some(earlier) if earlier.is_untyped => (*earlier, *first) = (field, table.place()),
                Some(earlier) if earlier.kind == field.kind => earlier.is_float32 &= field.is_float32,
                Some(Field { name, kind, .. }) => {
                    let reason = format!(
                        "`{name}` is {} here, but {kind} in {first}; --type gives it one",
                        field.kind
                    );
                    return Err(Error::at(table.place(), reason));
                }
            }
        }
    }
    all.sort_by_key(|field| !field.is_visible());
    Ok(all)
}

/// Plans a table again if the others settle what its own files leave open: that its ids are text, as in the table `with_text`, or
/// the kind of a column in which no value was seen.
fn conform(table: &mut Planned, with_text: Option<&str>, fields: &[Field]) -> Result<(), Error> {
    let before = table.input.clone();
    if let Some(other) = with_text.filter(|_| table.plan.ids == IdKind::Int) {
        if table
            .plan
            .edges
            .iter()
            .chain(&table.plan.vertices)
            .any(|split| !matches!(split.format, Format::Csv(_)))
        {
            return Err(Error::Options(format!(
                "ids are integers in {} but strings in {other}; --string-ids reads them all as strings",
                table.place()
            )));
        }
        table.input.string_ids = true;
    }
    for own in table.fields().into_iter().filter(|own| own.is_untyped) {
        let typed = fields.iter().find(|field| field.name == own.name && !field.is_untyped);
        table.input.types.extend(typed.map(|field| (own.name, field.kind)));
    }
    if table.input != before {
        table.plan = table.input.plan_tables(Some(&mut Default::default()))?;
    }
    Ok(())
}

impl Plan {
    fn add(&mut self, number: usize, Planned { table, plan, .. }: Planned) {
        self.edge_rows = self.edge_rows.saturating_add(plan.edge_rows);
        self.vertex_rows = self.vertex_rows.saturating_add(plan.vertex_rows);
        self.property_bytes = self.property_bytes.saturating_add(plan.property_bytes);
        self.checks.keeps_an_edge |= plan.checks.keeps_an_edge;
        self.checks.shares_an_id |= plan.checks.shares_an_id;
        self.warnings.extend(plan.warnings);
        self.versions.extend(plan.versions);
        let (splits, all, fields) = match table.has_edges() {
            true => (plan.edges, &mut self.edges, &self.edge_fields),
            false => (plan.vertices, &mut self.vertices, &self.fields),
        };
        let Some(first) = splits.first() else { return };
        let prefixes = table.ids.iter().map(|(_, prefix)| prefix.clone()).collect();
        let shape = Shape { number, prefixes, edge_type: table.edge_type.clone(), fields: fields.clone() };
        let shaped = Arc::new(Table { shape: Some(shape), ..Table::clone(&first.table) });
        all.extend(splits.into_iter().map(|split| Split { table: shaped.clone(), ..split }));
    }
}

//! From paths to splits. Flags describe two tables and a spec any number, and all are planned alike: the [`Findings`] of every
//! table are gathered first, and then the ids and each column are judged once, on all that was found of them.
//!
//! `partitions` rules files out by their folders, and `surveys` folds what the rest show, as `logs` does for a table with a log.
//! `ids` and `schema` settle the columns. `ambiguities`, `lacks` and `hidden` refuse what could be read in two ways.

mod ambiguities;
mod edge_columns;
mod findings;
mod hidden;
mod ids;
mod lacks;
mod local_times;
mod logs;
mod naming;
mod partitions;
mod schema;
mod surveys;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_format::columns::Kind;
use phantom_store::outage;

use self::findings::Findings;
use self::ids::IdReading;
use self::schema::Properties;
use crate::checks::Check;
use crate::edge_rows::EdgeRows;
use crate::listing::finds;
use crate::listing::logged::LoggedTable;
use crate::spec::Shape;
use crate::split::{Format, Table};
use crate::survey::Survey;
use crate::{
    Checks, ColumnPlaces, Error, Input, Join, Places, Plan, SCHEMA_SUFFIX, SpecTable, Split, compound,
};

impl Input {
    /// Finds the files, settles their schema, and cuts them into splits. It reads little of a large file.
    pub fn plan(&self) -> Result<Plan, Error> {
        self.check_roots_hold_nothing_closed()?;
        let plan = |tables: &[SpecTable]| outage::await_descriptors(|| self.plan_tables(tables.to_vec()));
        let tables = self.tables()?;
        match compound::taken_apart(&tables).map(|apart| plan(&apart)) {
            None => plan(&tables),
            // One column may have a comma in its name.
            Some(Err(error @ (Error::File { .. } | Error::Options(_)))) => {
                plan(&tables).map_err(|other| if other.outage().is_some() { other } else { error })
            }
            Some(Ok(_)) if compound::has_bare_list(&tables) && plan(&tables).is_ok() => {
                Err(compound::ambiguity(&tables))
            }
            Some(outcome) => outcome,
        }
    }

    /// All paths that it names.
    pub fn paths(&self) -> Vec<String> {
        let of_spec = self.spec.iter().flat_map(|table| &table.paths);
        self.edges.iter().chain(&self.vertices).chain(of_spec).cloned().collect()
    }

    fn plan_tables(&self, mut tables: Vec<SpecTable>) -> Result<Plan, Error> {
        let roots = self.roots.as_deref().filter(|_| !self.keeps_links);
        finds::follow_links(tables.iter_mut().flat_map(|table| &mut table.paths), roots);
        let mut warnings = Vec::new();
        let all = Findings::gather(self, &tables, &mut warnings)?;
        if let Some(name) = self.types.keys().find(|name| !all.iter().any(|it| it.has(name))) {
            return Err(Error::Options(format!("--type: there is no column `{name}`")));
        }
        let (ids, id_readings) = ids::judge(self, &all)?;
        let edge_tables = all.partition_point(|it| it.table.has_edges());
        let (edges, vertices) = all.split_at(edge_tables);
        let (edge_fields, of_edges) = schema::of_edges(self, edges, &id_readings)?;
        warnings.extend(edge_columns::named_like_ends(self, edges, ids));
        let (fields, of_vertices) = schema::of_vertices(self, vertices, &mut warnings)?;
        for (tables, fields) in [(edges, &edge_fields), (vertices, &fields)] {
            warnings.extend(ambiguities::odd_fields(self, tables.iter().flat_map(Findings::offered), fields));
        }
        let mut plan = Plan {
            ids,
            join: Join::of(&fields, &of_vertices),
            fields,
            edge_fields,
            edges: Vec::new(),
            vertices: Vec::new(),
            edge_rows: total(edges, |survey| survey.rows).saturating_mul(1 + u64::from(self.undirected)),
            vertex_rows: total(vertices, |survey| survey.rows),
            property_bytes: total(vertices, |survey| survey.bytes),
            checks: Checks::default(),
            warnings,
            contents: None,
            places: None,
            versions: versions(&all),
        };
        let has_shapes = !self.spec.is_empty() || tables.iter().any(SpecTable::has_compound_ids);
        let numbers = (0..edge_tables).chain(0..);
        let readings = id_readings.into_iter().zip(of_edges.into_iter().chain(of_vertices));
        for ((findings, number), (ids, properties)) in all.into_iter().zip(numbers).zip(readings) {
            self.add_checks(&findings, number, &mut plan.checks);
            let (all_splits, fields) = match findings.table.has_edges() {
                true => (&mut plan.edges, &plan.edge_fields),
                false => (&mut plan.vertices, &plan.fields),
            };
            let shape = has_shapes.then(|| Shape::new(findings.table, number, plan.ids, fields));
            let table = self.reading_of(&findings, &ids, properties, shape);
            all_splits.append(&mut splits(findings.surveys, table));
        }
        plan.contents = plan.hash_contents(self.wants_contents)?;
        plan.places = self.wants_places.then(|| ColumnPlaces {
            edges: Places::of(&plan.edges, &self.load_roots),
            vertices: Places::of(&plan.vertices, &self.load_roots),
        });
        Ok(plan)
    }

    fn add_checks(&self, findings: &Findings, table: usize, checks: &mut Checks) {
        let place = findings.table.paths.first().filter(|_| !self.spec.is_empty()).cloned();
        let check = Check { table, place };
        let has_rows = findings.pruning.is_pruned || findings.surveys.iter().any(|survey| survey.rows > 0);
        if findings.filter.is_some() && has_rows && !self.allow_empty {
            checks.keeps_an_edge.push(check);
        } else if !findings.table.has_edges() && !findings.surveys.is_empty() && !self.allow_unmatched {
            checks.shares_an_id.push(check);
        }
    }

    /// What is read from every file of one table.
    fn reading_of(
        &self,
        findings: &Findings,
        ids: &[IdReading],
        properties: Properties,
        shape: Option<Shape>,
    ) -> Table {
        let Properties { kept, only_filtered } = properties;
        let edge_rows = EdgeRows { columns: kept.len(), is_undirected: self.undirected };
        let properties = [kept, only_filtered].concat();
        let typed = properties.iter().map(|field| &*field.name).filter(|&name| self.types.contains_key(name));
        let decimals = properties.iter().filter(|field| !field.is_visible()).map(|field| &*field.name);
        let name = |id: &IdReading| id.field.name.clone();
        let mut chosen = BTreeSet::from_iter(typed.chain(decimals).map(str::to_owned));
        chosen.extend(ids.iter().filter(|id| id.is_chosen).map(name));
        let leading = || ids.iter().flat_map(|id| &id.leading);
        chosen.extend(leading().filter(|it| it.is_chosen && it.field.kind == Kind::Int).map(name));
        let fields_of = |id: &IdReading| id.leading.iter().map(|it| it.field.clone()).collect();
        let has_edges = findings.table.has_edges();
        Table {
            fields: ids.iter().map(|id| id.field.clone()).chain(properties).collect(),
            ids: ids.len(),
            leading: if leading().next().is_some() {
                ids.iter().map(fields_of).collect()
            } else {
                Vec::new()
            },
            filter: findings.table.filter.clone(),
            chosen,
            is_escape_given: self.text.escape.is_some(),
            has_seen_escapes: findings.has_seen_escapes,
            nulls: self.text.nulls.clone(),
            notation: self.text.notation,
            doubts_points: ids.iter().chain(leading()).filter(|id| id.doubts_points).map(name).collect(),
            partitions: findings.partitions.folders.clone(),
            partly_in_folders: findings.remarks.partly_in_folders.clone(),
            in_folders: if has_edges { findings.pruning.in_folders.clone() } else { BTreeSet::new() },
            edge_rows: if has_edges { edge_rows } else { EdgeRows::default() },
            shape,
        }
    }
}

/// By path, the version that is read of each table that has a log. One that a spec names at further versions has those after an `@`.
fn versions(all: &[Findings]) -> BTreeMap<String, i64> {
    let mut tables = Vec::from_iter(all.iter().flat_map(|it| &it.logs));
    tables.sort_by_key(|table| table.is_at_named_version());
    let mut versions = BTreeMap::new();
    for LoggedTable { path, table, .. } in tables {
        let Some(version) = table.version else { continue };
        versions.extend(table.schema.map(|id| (format!("{path}{SCHEMA_SUFFIX}"), id.into())));
        if *versions.entry(path.clone()).or_insert(version) != version {
            versions.insert(format!("{path}@{version}"), version);
        }
    }
    versions
}

fn total(tables: &[Findings], amount: impl Fn(&Survey) -> u64) -> u64 {
    tables.iter().flat_map(|it| &it.surveys).map(amount).fold(0, u64::saturating_add)
}

fn splits(surveys: Vec<Survey>, table: Table) -> Vec<Split> {
    let table = Arc::new(table);
    let mut splits = Vec::new();
    let read: BTreeSet<_> =
        table.fields.iter().chain(table.leading.iter().flatten()).map(|field| &field.name).collect();
    // By the list that some files share. It is kept too, so that no other list can come to have its address.
    let mut blanked = BTreeMap::new();
    for Survey { file, mut format, ranges, .. } in surveys {
        if let Format::Csv(dialect) = &mut format {
            // Every node is sent these, and each file may have others.
            let names = &mut Arc::make_mut(dialect).names;
            let (_, blanked) = blanked.entry(Arc::as_ptr(names)).or_insert_with(|| {
                let if_read = |name: &String| if read.contains(name) { name.clone() } else { String::new() };
                let is_all_read = names.iter().all(|name| read.contains(name));
                (
                    names.clone(),
                    if is_all_read { names.clone() } else { Arc::new(names.iter().map(if_read).collect()) },
                )
            });
            *names = blanked.clone();
        }
        let file = Arc::new(file);
        let split = |range| Split { file: file.clone(), format: format.clone(), range, table: table.clone() };
        splits.extend(ranges.into_iter().map(split));
    }
    splits
}

//! From paths to splits: each file is surveyed, and the surveys are reconciled into one schema.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_format::columns::{Field, Kind, decimal};

use crate::csv::sample::{Sample, wider};
use crate::edge_columns::{self, EdgeRows};
use crate::logged::LoggedTable;
use crate::partitions::{Partitions, Pruning};
use crate::split::{Format, Table, bad_filter};
use crate::survey::{Evidence, Found, IdColumn, Reading, Survey, found, names, sampled};
use crate::surveys::{MOST_COLUMN_BYTES, survey_table};
use crate::{Checks, Error, IdKind, Input, Plan, Split, ambiguities, listing};
use phantom_filter::Filter;
use phantom_store::file::File;
use phantom_store::outage;

impl Input {
    /// Finds the files, settles their schema, and cuts them into splits. It reads little of a large file.
    pub fn plan(&self) -> Result<Plan, Error> {
        outage::await_descriptors(|| {
            if self.spec.is_empty() { self.plan_tables(None) } else { self.plan_spec() }
        })
    }

    /// All paths that it names.
    pub fn paths(&self) -> Vec<String> {
        let of_spec = self.spec.iter().flat_map(|table| &table.paths);
        self.edges.iter().chain(&self.vertices).chain(of_spec).cloned().collect()
    }

    /// One table of a spec need not have edges, or all columns that are named. It adds what it finds to `spec`.
    pub(crate) fn plan_tables(&self, mut spec: Option<&mut crate::spec::Findings>) -> Result<Plan, Error> {
        let is_of_spec = spec.is_some();
        let ends = [IdColumn::new("src", &self.src), IdColumn::new("dst", &self.dst)];
        let id = [IdColumn::new("id", &self.id)];
        if ends[0].name == ends[1].name {
            return Err(Error::Options(format!("--src and --dst are both `{}`", ends[0].name)));
        }
        if let Some(column) = ends.iter().chain(&id).find(|column| decimal::owner(column.name).is_some()) {
            return Err(Error::Options(format!("--{}: a column of that name cannot hold ids", column.flag)));
        }
        let filter = self.edge_filter.as_deref().map(Filter::parse).transpose().map_err(bad_filter)?;
        if self.edges.is_empty() && !is_of_spec {
            return Err(Error::Options("--edges: give at least one path".to_owned()));
        }
        let marks = self.text.marks()?;
        let mut filtered = filter.as_ref().map(Filter::columns).unwrap_or_default();
        // A filter that asks whether a column is NULL says what becomes of the rows of a file that lacks it.
        let mut needed = filtered.clone();
        needed.retain(|name| !filter.as_ref().is_some_and(|filter| filter.asks_for_null(name)));
        filtered.extend(self.edge_columns.iter().map(String::as_str));
        let mut warnings = Vec::new();
        let mut list = |paths| listing::list(paths, self.roots.as_deref(), &mut warnings);
        let mut edge_files = list(&self.edges)?;
        let vertex_files = list(&self.vertices)?;
        let edge_folders = Partitions::of(&self.edges, &edge_files.files, &self.types)?;
        let vertex_folders = Partitions::of(&self.vertices, &vertex_files.files, &self.types)?;
        let mut not_in_files = edge_folders.keys();
        not_in_files.extend(edge_files.tables.iter().flat_map(LoggedTable::names).cloned());
        let mut has_pruned_logs = false;
        if let Some(filter) = &filter {
            edge_files
                .tables
                .iter_mut()
                .for_each(|table| has_pruned_logs |= table.prune(filter, &self.types));
        }
        let survey_both = |has_no_headers| {
            let Self { missing_header, ref text, undirected, .. } = *self;
            let reading =
                |ids| Reading { ids, missing_header, text, marks, has_no_headers, is_undirected: undirected };
            let mut room = MOST_COLUMN_BYTES;
            let is_filtered = |name: &str| filtered.contains(&name);
            let (edges, pruning) = edge_folders.survey(&edge_files, filter.as_ref(), |files| {
                room = MOST_COLUMN_BYTES;
                survey_table(files, &reading(&ends), is_filtered, (&needed, &not_in_files), &mut room)
            })?;
            let survey = |files: &[File]| {
                survey_table(files, &reading(&id), |_| true, (&[], &BTreeSet::new()), &mut room)
            };
            Ok::<_, Error>((edges, vertex_folders.survey(&vertex_files, None, survey)?.0, pruning))
        };
        let (mut edges, mut vertices, mut pruning) = survey_both(false)?;
        let lacks_header =
            |survey: &Survey| matches!(&survey.format, Format::Csv(dialect) if !dialect.has_header);
        if self.text.header == Some(false) && !edges.iter().chain(&vertices).any(lacks_header) {
            // The flag is for no other file, so it is for those whose first lines name the ids.
            drop((edges, vertices));
            (edges, vertices, pruning) = survey_both(true)?;
        }
        let Pruning { is_pruned, mut in_folders } = pruning;
        let is_pruned = is_pruned || has_pruned_logs;
        for table in &mut edge_files.tables {
            edges.extend(table.survey(&ends, &needed)?);
            in_folders.clear();
        }
        for table in &mut vertex_files.tables {
            vertices.extend(table.survey(&id, &[])?);
        }
        let tables = edge_files.tables.iter().chain(&vertex_files.tables);
        let versions = tables.filter_map(|table| Some((table.path.clone(), table.version()?))).collect();
        crate::csv::headers::refuse_numbers_beside_words(edges.iter().chain(&vertices))?;
        let is_lacking = |name: &String| found(&edges, name).chain(found(&vertices, name)).count() == 0;
        if let Some(spec) = &mut spec {
            spec.unused_types.retain(is_lacking);
        } else if let Some(name) = self.types.keys().find(|name| is_lacking(name)) {
            return Err(Error::Options(format!("--type: there is no column `{name}`")));
        }

        let end_columns = ends.iter().flat_map(|end| found(&edges, end.name));
        let id_columns: Vec<_> = end_columns.chain(found(&vertices, id[0].name)).collect();
        let chosen_ids = self.chosen_id_kind(&id_columns)?;
        let ids = id_kind(chosen_ids, &id_columns)?;
        if chosen_ids.is_none() {
            ambiguities::refuse_respelled_uuids(&id_columns)?;
        }
        let is_typed = id_columns.iter().any(|(_, found)| self.types.contains_key(&found.name));
        let doubts_points = ids == IdKind::Text && !is_typed && ambiguities::may_be_integers(&id_columns);
        let mut edge_fields = ends.each_ref().map(|end| Field::new(end.name, ids.kind())).to_vec();
        let wanted =
            Vec::from_iter(self.edge_columns.iter().filter(|it| !(is_of_spec && is_lacking(it))).cloned());
        let kept = match wanted.is_empty() {
            true => Vec::new(),
            false => edge_columns::choose(&wanted, self.fields(&edges, &ends, ids)?)?,
        };
        edge_fields.extend(kept.iter().cloned());
        if let Some(filter) = filter.filter(|_| !edges.is_empty()) {
            let (all, _) = self.fields(&edges, &ends, ids)?;
            filter.check(&all).map_err(bad_filter)?;
            let read = filter.columns_in(&all);
            edge_fields.extend(
                all.into_iter().skip(2).filter(|field| read.contains(&field.name) && !kept.contains(field)),
            );
        }
        let (mut vertex_fields, skipped) = self.fields(&vertices, &id, ids)?;
        warnings.extend(left_out(&skipped));
        // In filters and results, `id` is the vertex's id, whatever the file calls that column.
        let is_called_id = |field: &mut Field| decimal::owner(&field.name).unwrap_or(&field.name) == "id";
        if vertex_fields.extract_if(1.., is_called_id).count() > 0 {
            let ids = id[0].name;
            warnings.push(format!(
                "the column `id` was left out, because `id` stands for `{ids:.200}` in filters and results; rename it to keep it"
            ));
        }
        ambiguities::refuse_properties(self, &edges, &edge_fields[2..])?;
        ambiguities::refuse_properties(self, &vertices, &vertex_fields[1..])?;
        if let Some(spec) = spec {
            spec.edge_units.add(&edges, &kept)?;
            spec.vertex_units.add(&vertices, &vertex_fields[1..])?;
        }
        let table = |fields: Vec<Field>, ids, filter| {
            let decimals = BTreeSet::from_iter(fields.iter().filter_map(|field| decimal::owner(&field.name)));
            let is_chosen = |number, name: &String| match number < ids {
                true => chosen_ids.is_some(),
                false => self.types.contains_key(name) || decimals.contains(name.as_str()),
            };
            let names = fields.iter().map(|field| &field.name).enumerate();
            let chosen = names
                .filter(|&(number, name)| is_chosen(number, name))
                .map(|(_, name)| name.clone())
                .collect();
            Table {
                fields,
                ids,
                filter,
                chosen,
                nulls: self.text.nulls.clone(),
                doubts_points,
                partitions: if ids == 1 { vertex_folders.keys() } else { edge_folders.keys() },
                in_folders: if ids == 1 { BTreeSet::new() } else { in_folders.clone() },
                edge_rows: EdgeRows::default(),
                shape: None,
            }
        };
        let rows = total(&edges, |survey| survey.rows);
        let checks = Checks {
            keeps_an_edge: self.edge_filter.is_some() && (rows > 0 || is_pruned) && !self.allow_empty,
            shares_an_id: !vertices.is_empty() && !self.allow_unmatched,
        };
        let edge_rows = EdgeRows { columns: kept.len(), is_undirected: self.undirected };
        Ok(Plan {
            ids,
            fields: vertex_fields[1..].to_vec(),
            edge_rows: rows.saturating_mul(1 + u64::from(self.undirected)),
            checks,
            vertex_rows: total(&vertices, |survey| survey.rows),
            property_bytes: total(&vertices, |survey| survey.bytes),
            edges: splits(edges, Table { edge_rows, ..table(edge_fields, 2, self.edge_filter.clone()) }),
            edge_fields: kept,
            vertices: splits(vertices, table(vertex_fields, 1, None)),
            warnings,
            versions,
            join: Default::default(),
        })
    }

    /// The kind of ids that `--string-ids` asks for, or a `--type` of one of their `columns`.
    fn chosen_id_kind(&self, columns: &[(&File, &Found)]) -> Result<Option<IdKind>, Error> {
        let mut chosen = self.string_ids.then_some(IdKind::Text);
        for (name, kind) in columns.iter().filter_map(|(_, found)| self.types.get_key_value(&found.name)) {
            let wanted = [IdKind::Int, IdKind::Text].into_iter().find(|ids| ids.kind() == *kind);
            if wanted.is_none() || chosen.is_some_and(|chosen| Some(chosen) != wanted) {
                return Err(Error::Options(format!(
                    "--type {name}={kind}: `{name}` holds ids, and a graph's ids are all integers or all text"
                )));
            }
            chosen = wanted;
        }
        Ok(chosen)
    }

    /// The id fields, the others and then the decimals' digits, and the names of those that cannot be held.
    fn fields(
        &self,
        surveys: &[Survey],
        id_columns: &[IdColumn],
        ids: IdKind,
    ) -> Result<(Vec<Field>, Vec<String>), Error> {
        let mut fields: Vec<_> =
            id_columns.iter().map(|column| Field::new(column.name, ids.kind())).collect();
        let mut skipped = Vec::new();
        for name in names(surveys) {
            if id_columns.iter().all(|column| column.name != name) {
                match self.kind(surveys, name)? {
                    Some(kind) => fields.push(Field {
                        is_float32: kind == Kind::Float && is_float32(surveys, name),
                        is_untyped: self.is_untyped(surveys, name),
                        ..Field::new(name, kind)
                    }),
                    None => skipped.push(name.to_owned()),
                }
            }
        }
        let floats = fields[id_columns.len()..].iter().filter(|field| field.kind == Kind::Float);
        let decimals = floats.filter(|field| self.is_decimal(surveys, &field.name));
        let digits = decimals.map(|field| Field::new(decimal::digits_name(&field.name), Kind::Text));
        fields.extend(Vec::from_iter(digits));
        Ok((fields, skipped))
    }

    /// Whether nothing says what kind a column is, since no value of it has been seen.
    fn is_untyped(&self, surveys: &[Survey], name: &str) -> bool {
        let is_blank =
            |found: &Found| matches!(&found.kind, Evidence::Sampled(sample) if sample.kind().is_none());
        !self.types.contains_key(name) && found(surveys, name).all(|(_, found)| is_blank(found))
    }

    /// Whether some file has decimals in a column, and neither another nor the user says that it has floats.
    fn is_decimal(&self, surveys: &[Survey], name: &str) -> bool {
        let evidence = || found(surveys, name).map(|(_, found)| &found.kind);
        !self.types.contains_key(name)
            && evidence().any(|evidence| matches!(evidence, Evidence::Decimal))
            && !evidence()
                .any(|evidence| matches!(evidence, Evidence::Declared(Kind::Float) | Evidence::Float32))
    }

    /// The narrowest kind that holds the column's values in every file.
    fn kind(&self, surveys: &[Survey], name: &str) -> Result<Option<Kind>, Error> {
        if decimal::owner(name).is_some() {
            return Ok(None);
        }
        let mut kinds = Vec::new();
        let sampled = sampled(surveys, name);
        for (file, found) in found(surveys, name) {
            match &found.kind {
                Evidence::Declared(kind) => kinds.push((file, *kind)),
                Evidence::Decimal | Evidence::Float32 => kinds.push((file, Kind::Float)),
                Evidence::Uuid => kinds.push((file, Kind::Text)),
                Evidence::Duration(_) => kinds.push((file, Kind::Int)),
                Evidence::Sampled(_) => {}
                Evidence::Unsupported => return Ok(None),
            }
        }
        if let Some(&chosen) = self.types.get(name) {
            return Ok(Some(chosen));
        }
        let Some(&(first, first_kind)) = kinds.first() else {
            return Ok(Some(sampled.kind().unwrap_or(Kind::Text)));
        };
        let declared = kinds.iter().try_fold(first_kind, |all, &(file, kind)| {
            let clash = || Error::at(file, format!("`{name}` is {kind} here, but {first_kind} in {first}"));
            wider(all, kind).ok_or_else(clash)
        })?;
        Ok(sampled.kind().and_then(|kind| wider(declared, kind)).or(Some(declared)))
    }
}

/// Whether some file has floats of 32 bits in a column, and none has other values there.
fn is_float32(surveys: &[Survey], name: &str) -> bool {
    let is_blank = |it: &&Evidence| matches!(it, Evidence::Sampled(sample) if sample.kind().is_none());
    let mut evidence =
        found(surveys, name).map(|(_, found)| &found.kind).filter(|it| !is_blank(it)).peekable();
    evidence.peek().is_some() && evidence.all(|it| matches!(it, Evidence::Float32))
}

/// Whether ids are integers or strings. Unless the user has `chosen`, Parquet files decide, or else sampled values.
fn id_kind(chosen: Option<IdKind>, columns: &[(&File, &Found)]) -> Result<IdKind, Error> {
    ambiguities::refuse_bare_uuids(columns)?;
    let mut int_file = None;
    let mut text_file = None;
    let mut sampled = Sample::default();
    for &(file, Found { name, kind, .. }) in columns {
        match kind {
            // pandas holds integers as floats once one is missing. Any that is not whole is refused when it is read.
            Evidence::Declared(Kind::Int | Kind::Float)
            | Evidence::Float32
            | Evidence::Decimal
            | Evidence::Duration(_) => int_file = Some(file),
            Evidence::Declared(Kind::Text | Kind::Bytes) | Evidence::Uuid => text_file = Some(file),
            Evidence::Sampled(sample) => sampled.merge(sample),
            _ => {
                return Err(Error::at(file, format!("the ids in `{name}` are neither integers nor strings")));
            }
        }
    }
    if let Some(chosen) = chosen {
        return Ok(chosen);
    }
    match (int_file, text_file) {
        (Some(ints), Some(texts)) => Err(Error::Options(format!(
            "ids are integers in {ints} but strings in {texts}; --string-ids reads them all as strings"
        ))),
        (Some(_), None) => Ok(IdKind::Int),
        (None, Some(_)) => Ok(IdKind::Text),
        (None, None) => Ok(sampled.id_kind()),
    }
}

/// Names the first few columns that no property can hold. A snapshot's warnings are in the catalogue and in every list of
/// snapshots, so each quotes only the start of a name too.
fn left_out(names: &[String]) -> Vec<String> {
    const MOST_NAMED: usize = 50;
    let warn = |name| format!("the column `{name:.200}` was left out; a property cannot have its type");
    let others = names.len().checked_sub(MOST_NAMED).filter(|&others| others > 0);
    let others = others
        .map(|count| format!("{count} more columns were left out, since a property cannot have their types"));
    names.iter().take(MOST_NAMED).map(warn).chain(others).collect()
}

fn total(surveys: &[Survey], amount: impl Fn(&Survey) -> u64) -> u64 {
    surveys.iter().map(amount).fold(0, u64::saturating_add)
}

fn splits(surveys: Vec<Survey>, table: Table) -> Vec<Split> {
    let table = Arc::new(table);
    let mut splits = Vec::new();
    let read: BTreeSet<_> = table.fields.iter().map(|field| &field.name).collect();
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
        let split = |range| Split { file: file.clone(), format: format.clone(), range, table: table.clone() };
        splits.extend(ranges.into_iter().map(split));
    }
    splits
}

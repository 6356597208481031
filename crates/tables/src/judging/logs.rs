//! Surveys a table that is read through its log. The log's schema is the table's.
//!
//! Its files are surveyed and read as any Parquet is, but each has an [`Entry`] that says what its log adds: what its columns
//! are called now, the values of those that it lacks, and which of its rows are deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_filter::Filter;
use phantom_format::columns::decimal::USUAL_DIGITS;
use phantom_format::columns::{Column, Field, Kind};
use phantom_lake::{DataFile, Type};
use phantom_store::at_once;
use phantom_store::file::File;

use super::lacks::lacks_filtered;
use super::local_times::{self, Known};
use super::naming::Naming;
use super::surveys::check_names;
use crate::Error;
use crate::entry::{Entry, value_of};
use crate::listing::logged::LoggedTable;
use crate::parquet::{self, Described};
use crate::reading::positions;
use crate::split::Format;
use crate::survey::{Evidence, Found, IdColumn, SURVEY_THREADS, Survey, Weight};

impl LoggedTable {
    /// Leaves out the files that `filter` rules out by their partitions, and says whether there were any.
    pub fn prune(&mut self, filter: &Filter, types: &BTreeMap<String, Kind>) -> bool {
        let named = filter.columns();
        let field = |phantom_lake::Column { name, declared, .. }: &phantom_lake::Column| {
            let field = match *declared {
                Type::Plain(kind) => Field::new(name, kind),
                Type::WholeDecimal => Field::new(name, Kind::Int),
                Type::Char(_) => Field { is_padded: true, ..Field::new(name, Kind::Text) },
                _ => return None,
            };
            let is_as_declared = types.get(name).is_none_or(|kind| *kind == field.kind);
            (named.contains(&name.as_str()) && is_as_declared).then_some(field)
        };
        let fields = Vec::from_iter(self.table.columns.iter().filter_map(field));
        let before = self.table.files.len();
        let mut verdicts = BTreeMap::new();
        self.table.files.retain(|file| {
            let verdict = verdicts.entry(local_times::in_any_zone(file, types));
            !*verdict.or_insert_with_key(|known| is_ruled_out(known, filter, &fields))
        });
        self.table.files.len() < before
    }

    /// A survey with the table's columns and no rows, and then one for each file. It must have the `ids` and what is `needed`.
    /// A column `must_be_exact` if it is read, and its kind was not chosen.
    pub fn survey(
        &mut self,
        ids: &[IdColumn],
        needed: &[&str],
        must_be_exact: impl Fn(&str) -> bool,
    ) -> Result<Vec<Survey>, Error> {
        let whole = File::unpinned(self.path.clone(), 0);
        check_names(&whole, self.names(), ids)?;
        if let Some(name) = needed.iter().find(|&name| !self.names().any(|own| own == name)) {
            return Err(lacks_filtered(&self.path, name));
        }
        let found = |column: &phantom_lake::Column| Found {
            name: column.name.clone(),
            kind: evidence(column.declared),
        };
        let columns = self.table.columns.iter().map(found).collect();
        let mut surveys = vec![Survey {
            file: whole,
            format: Format::Parquet,
            columns,
            id_names: Vec::new(),
            ordered: Vec::new(),
            ranges: Vec::new(),
            rows: 0,
            bytes: 0,
        }];

        self.table
            .place_positions(|path, is_wanted| positions::paths(self.storage.find(path)?, is_wanted))?;
        let naming = Naming::of(&self.table);
        let widths =
            BTreeMap::from_iter(self.table.columns.iter().filter_map(|column| match column.declared {
                // Ids lose their padding, so they are given none.
                _ if ids.iter().any(|id| id.name.eq_ignore_ascii_case(&column.name)) => None,
                Type::Char(width) => Some((column.name.clone(), width)),
                _ => None,
            }));
        let mut lists = BTreeSet::<Arc<Vec<String>>>::new();
        let survey_if_light = |listed: &DataFile| {
            let weight = Weight::light();
            Ok::<_, Error>(Some(self.footer(listed, &weight)).filter(|_| !weight.was_exceeded()))
        };
        for files in self.table.files.chunks(SURVEY_THREADS) {
            for (listed, outcome) in files.iter().zip(at_once(SURVEY_THREADS, files, survey_if_light)?) {
                let footer = outcome.unwrap_or_else(|| self.footer(listed, &Weight::any()))?;
                local_times::refuse(&footer, listed, &must_be_exact)?;
                let names = Arc::new(naming.present_names(&footer, listed)?);
                note_wide_wholes(&mut surveys[0].columns, &footer.survey.columns, &names);
                let uuids = naming.bare_uuids(&footer.survey, &names);
                lists.insert(names.clone());
                let names = lists.get(&names).cloned().unwrap_or(names);
                let entry = Entry::new(names, uuids, widths.clone(), listed, &self.storage)?;
                surveys.push(Survey {
                    format: Format::Logged(entry.into()),
                    columns: Vec::new(),
                    ..footer.survey
                });
            }
        }
        Ok(surveys)
    }

    fn footer(&self, listed: &DataFile, weight: &Weight) -> Result<Described, Error> {
        let file = self.storage.find(&listed.path)?.with_ends();
        if file.len != listed.len {
            return Err(Error::at(
                &file,
                format!("it has {} bytes, but its table's log says {}", file.len, listed.len),
            ));
        }
        parquet::describe(&file, weight)
    }
}

/// Takes a table's whole decimals for amounts where the statistics of a file, whose columns have these `names`, show that no int64 holds them.
fn note_wide_wholes(of_table: &mut [Found], of_file: &[Found], names: &[String]) {
    for (found, name) in of_file.iter().zip(names) {
        if let Evidence::Decimal([_, 0]) = found.kind
            && let Some(own) =
                of_table.iter_mut().find(|it| it.name == *name && it.kind == Evidence::WholeDecimal)
        {
            own.kind = Evidence::Decimal([USUAL_DIGITS as u8, 0]);
        }
    }
}

fn evidence(declared: Type) -> Evidence {
    match declared {
        Type::Plain(kind) => Evidence::Declared(kind),
        Type::Float32 => Evidence::Float32,
        Type::Decimal(precision) => Evidence::Decimal(precision),
        Type::WholeDecimal => Evidence::WholeDecimal,
        Type::Char(_) => Evidence::Padded,
        Type::Uuid => Evidence::Uuid,
        Type::Unsupported => Evidence::Unsupported,
    }
}

/// A mistake in the filter or in a value rules nothing out, and is reported once the file is read.
fn is_ruled_out(file: &Known, filter: &Filter, fields: &[Field]) -> bool {
    let mut bounds = BTreeMap::new();
    let mut constants = BTreeMap::new();
    for field @ Field { name, kind, .. } in fields {
        if let Some([Some(least), Some(most)]) =
            file.bounds.get(name).map(|it| it.each_ref().map(|text| value_of(Some(text.as_bytes()), field)))
        {
            bounds.insert(name.as_str(), Column::concat(*kind, &[least, most]));
        }
        constants.extend(
            file.partition.get(name).and_then(|text| {
                Some((name.as_str(), value_of(text.as_ref().map(String::as_bytes), field)?))
            }),
        );
    }
    let constant_fields =
        Vec::from_iter(fields.iter().filter(|field| constants.contains_key(&*field.name)).cloned());
    let predicate = filter.within(fields, &bounds).implied_on(&constant_fields).bind(&constant_fields);
    predicate.and_then(|it| it.select(1, |name| &constants[name])).is_ok_and(|passing| passing.count() == 0)
}

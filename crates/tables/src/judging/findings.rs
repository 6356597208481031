//! All that is found out about an input's tables before anything is judged.

use std::collections::BTreeSet;

use phantom_filter::Filter;
use phantom_format::columns::{Kind, decimal};
use phantom_store::file::File;

use super::hidden;
use super::lacks::Needs;
use super::partitions::{Partitions, Pruning};
use super::surveys::{MOST_COLUMN_BYTES, Remarks, check_names, survey_table};
use crate::csv::headers;
use crate::edge_rows::MOST_COLUMNS;
use crate::listing::logged::LoggedTable;
use crate::listing::{self, Listed};
use crate::paths::job_of;
use crate::spec::TYPE;
use crate::split::{Format, bad_filter};
use crate::survey::{Evidence, Found, IdColumn, Reading, Survey, by_name, found};
use crate::{Error, Input, MissingHeader, SpecTable, compound};

/// What has been found of one table.
pub struct Findings<'a> {
    pub table: &'a SpecTable,
    pub ids: Vec<IdColumn<'a>>,
    pub filter: Option<Filter>,
    pub partitions: Partitions,
    /// The tables with logs that are part of it.
    pub logs: Vec<LoggedTable>,
    pub surveys: Vec<Survey>,
    pub pruning: Pruning,
    /// Whether a text file of any table has shown Spark's escapes, or one of this table is named as Spark's are.
    pub has_seen_escapes: bool,
    pub remarks: Remarks,
    /// The column that its `type` gives it, as if a file had that.
    edge_type: Option<(File, Found)>,
}

impl<'a> Findings<'a> {
    /// Lists all `tables` of an `input`, and then surveys them.
    pub fn gather(
        input: &Input,
        tables: &'a [SpecTable],
        warnings: &mut Vec<String>,
    ) -> Result<Vec<Self>, Error> {
        let mut all = tables.iter().map(|table| Self::new(input, table)).collect::<Result<Vec<_>, _>>()?;
        let marks = input.text.marks()?;
        let paths = Vec::from_iter(tables.iter().map(|table| &table.paths[..]));
        let mut listings = listing::list(&paths, input, warnings)?;
        for (findings, listed) in all.iter_mut().zip(&mut listings) {
            findings.partitions = Partitions::of(&findings.table.paths, &listed.files, input)?;
            findings.logs = std::mem::take(&mut listed.tables);
        }
        let survey_files = |all: &mut [Self], has_no_headers, respelled: &[String]| {
            let Input { missing_header, ref text, undirected: is_undirected, .. } = *input;
            let reading =
                Reading { ids: &[], respelled, missing_header, text, marks, has_no_headers, is_undirected };
            let mut room = MOST_COLUMN_BYTES;
            all.iter_mut().for_each(|findings| findings.surveys = Vec::new());
            all.iter_mut()
                .zip(&listings)
                .try_for_each(|(it, listed)| it.survey_files(input, listed, &reading, &mut room))
        };
        survey_files(&mut all, false, &[])?;
        let lacks_header =
            |survey: &Survey| matches!(&survey.format, Format::Csv(dialect) if !dialect.has_header);
        if input.text.header == Some(false) && !all.iter().flat_map(|it| &it.surveys).any(lacks_header) {
            // The flag is for no other file, so it is for those whose first lines name the ids.
            survey_files(&mut all, true, &[])?;
        } else if let respelled @ [_, ..] = &only_in_other_capitals(input, &all)[..] {
            survey_files(&mut all, false, respelled)?;
        }
        all.iter_mut().try_for_each(|findings| findings.survey_logs(input))?;
        all.iter().try_for_each(Self::check_leading)?;
        let shows_escapes =
            |survey: &Survey| matches!(&survey.format, Format::Csv(dialect) if dialect.shows_escapes());
        let has_seen_escapes = all.iter().flat_map(|it| &it.surveys).any(shows_escapes);
        // Spark doubles a backslash in quotes unless it is told not to, though no value need show that.
        let is_by_spark = |survey: &Survey| {
            input.text.escape.is_none()
                && matches!(survey.format, Format::Csv(_))
                && job_of(&survey.file).is_some()
        };
        for findings in &mut all {
            findings.has_seen_escapes = has_seen_escapes || findings.surveys.iter().any(is_by_spark);
        }
        let mut surveys = all.iter().flat_map(|it| &it.surveys);
        headers::refuse_numbers_beside_words(surveys.clone())?;
        if input.missing_header == Some(MissingHeader::Shared)
            && !all.iter().any(|it| it.remarks.has_found_header)
            && let Some(Survey { file, .. }) = surveys.find(|survey| lacks_header(survey))
        {
            let reason = "it has no header, and no file of its table has one with as many columns to share; name that file \
                          too, name its ids with --src, --dst and --id, or if ids come first, pass --missing-header positions";
            return Err(Error::at(file, reason));
        }
        Ok(all)
    }

    fn new(input: &Input, table: &'a SpecTable) -> Result<Self, Error> {
        let flags = if table.has_edges() { &["src", "dst"][..] } else { &["id"] };
        let name = |column: usize| table.ids.get(column).map_or(&None, |(name, _)| name);
        let ids =
            Vec::from_iter(flags.iter().zip(0..).map(|(flag, column)| IdColumn::new(flag, name(column))));
        if let [src, dst] = &ids[..]
            && src.name == dst.name
        {
            let name = src.name;
            let advice = format!("; if a header has that name twice, the second is `{name}.1`");
            return Err(Error::Options(format!("--src and --dst are both `{name}`{advice}")));
        }
        if let Some(column) = ids.iter().find(|column| decimal::owner(column.name).is_some()) {
            return Err(Error::Options(format!("--{}: a column of that name cannot hold ids", column.flag)));
        }
        if table.leading.iter().any(|names| names.len() >= compound::MOST_COLUMNS) {
            return Err(Error::Options(format!("an id may have {} columns at most", compound::MOST_COLUMNS)));
        }
        let filter = table.filter.as_deref().map(Filter::parse).transpose();
        if let Ok(Some(filter)) = &filter {
            table.refuse_prefixed_ids(filter)?;
        }
        let column = Found { name: TYPE.to_owned(), kind: Evidence::Declared(Kind::Text) };
        Ok(Self {
            table,
            ids,
            filter: filter.map_err(|error| input.bad_filter(table, error))?,
            partitions: Partitions::default(),
            logs: Vec::new(),
            surveys: Vec::new(),
            pruning: Pruning::default(),
            has_seen_escapes: false,
            remarks: Remarks::default(),
            edge_type: table.edge_type.as_ref().map(|_| (File::unpinned(table.paths[0].clone(), 0), column)),
        })
    }

    /// Fails if no file has some column of a compound id. One that only some files lack is NULL there, and is refused as that.
    fn check_leading(&self) -> Result<(), Error> {
        let Some(Survey { file, .. }) = self.surveys.first() else { return Ok(()) };
        let wanted = self.ids.iter().enumerate().flat_map(|(column, id)| {
            self.table.leading(column).iter().map(|name| IdColumn { flag: id.flag, name })
        });
        let wanted = Vec::from_iter(
            wanted.filter(|column| !self.has(column.name) || decimal::owner(column.name).is_some()),
        );
        if wanted.is_empty() {
            return Ok(());
        }
        let names = by_name(self.properties()).into_iter().map(|forms| &forms[0].1.name);
        check_names(file, names.filter(|name| decimal::owner(name).is_none()), &wanted)
    }

    /// Whether one of its files has a column with this `name`.
    pub fn has(&self, name: &str) -> bool {
        found(&self.surveys, name).next().is_some()
    }

    /// The columns of its files, apart from the ids.
    pub fn properties(&self) -> impl Iterator<Item = (&File, &Found)> {
        let all =
            self.surveys.iter().flat_map(|survey| survey.columns.iter().map(|found| (&survey.file, found)));
        all.filter(|(_, found)| self.ids.iter().all(|id| id.name != found.name))
    }

    /// Whether its `type` takes the place of a column with this `name`.
    pub fn overrides(&self, name: &str) -> bool {
        self.edge_type.is_some() && name == TYPE
    }

    /// The columns that it can give the graph.
    pub fn offered(&self) -> impl Iterator<Item = (&File, &Found)> {
        let edge_type = self.edge_type.iter().map(|(file, found)| (file, found));
        self.properties().filter(|(_, found)| !self.overrides(&found.name)).chain(edge_type)
    }

    /// Says by a column's name whether it is wanted.
    fn is_read(&self, input: &Input) -> impl Fn(&str) -> bool + use<> {
        let named = self.filter.iter().flat_map(Filter::columns).chain(self.ids.iter().map(|id| id.name));
        let named = named.chain(self.table.leading.iter().flatten().map(String::as_str));
        let read = BTreeSet::from_iter(named.map(str::to_owned).chain(input.edge_columns.clone()));
        let has_edges = self.table.has_edges();
        move |name| !has_edges || read.contains(name)
    }

    /// Surveys the files that no log lists. What their columns take is subtracted from `room`.
    fn survey_files(
        &mut self,
        input: &Input,
        listed: &Listed,
        reading: &Reading,
        room: &mut usize,
    ) -> Result<(), Error> {
        let respelled = if self.table.has_edges() { reading.respelled } else { &[] };
        let respelled = &[respelled, &self.table.leading.concat()].concat();
        let reading = Reading { ids: &self.ids, respelled, ..*reading };
        let is_read = self.is_read(input);
        let is_settled = |name: &str| self.filter.as_ref().is_some_and(|filter| filter.asks_for_null(name));
        let kept = input.edge_columns.iter().take(MOST_COLUMNS).map(String::as_str);
        let kept = Vec::from_iter(
            kept.filter(|name| self.table.has_edges() && !is_settled(name) && !self.overrides(name)),
        );
        let needs = Needs {
            kept: &kept,
            is_read: &is_read,
            needed: &needed_by(&self.filter),
            folders: &self.partitions.folders,
            in_logs: self.logs.iter().flat_map(LoggedTable::names).map(String::as_str).collect(),
        };
        let before = *room;
        (self.surveys, self.pruning) =
            self.partitions.survey(listed, self.filter.as_ref(), &is_read, |kept| {
                *room = before;
                let (surveys, remarks) = survey_table(kept, &listed.files, &reading, &needs, room)?;
                self.remarks = remarks;
                Ok(surveys)
            })?;
        listed.recorded.check(&self.surveys)?;
        let hidden = self.partitions.not_ruled_out(&listed.passed_over, self.filter.as_ref());
        hidden::refuse_rows(&hidden, &self.surveys, &reading, &self.partitions.folders)
    }

    fn survey_logs(&mut self, input: &Input) -> Result<(), Error> {
        let is_read = self.is_read(input);
        let must_be_exact = |name: &str| is_read(name) && !input.types.contains_key(name);
        for log in &mut self.logs {
            self.pruning.is_pruned |=
                self.filter.as_ref().is_some_and(|filter| log.prune(filter, &input.types));
            self.pruning.in_folders.clear();
            self.surveys.extend(log.survey(&self.ids, &needed_by(&self.filter), must_be_exact)?);
        }
        Ok(())
    }
}

/// The edge columns that an `input` keeps or filters by, and that its `tables` have only in other capitals.
fn only_in_other_capitals(input: &Input, tables: &[Findings]) -> Vec<String> {
    let of_edges = || tables.iter().filter(|it| it.table.has_edges());
    let in_logs = of_edges().flat_map(|it| &it.logs).flat_map(LoggedTable::names);
    let known = of_edges().flat_map(Findings::offered).map(|(_, found)| &found.name).chain(in_logs);
    let known = BTreeSet::from_iter(known.map(String::as_str));
    let filtered = of_edges().flat_map(|it| &it.filter).flat_map(Filter::columns);
    let asked = BTreeSet::from_iter(filtered.chain(input.edge_columns.iter().map(String::as_str)));
    let unasked = BTreeSet::from_iter(known.difference(&asked).map(|name| name.to_ascii_lowercase()));
    let respelled = asked.difference(&known).filter(|name| unasked.contains(&name.to_ascii_lowercase()));
    respelled.take(MOST_COLUMNS).map(|&name| name.to_owned()).collect()
}

/// The columns that every file must have. A filter that asks whether one is NULL says what becomes of a file that lacks it.
fn needed_by(filter: &Option<Filter>) -> Vec<&str> {
    filter.iter().flat_map(|it| it.columns().into_iter().filter(|name| !it.asks_for_null(name))).collect()
}

impl Input {
    /// The error of a filter that does not suit its `table`.
    pub(crate) fn bad_filter(&self, table: &SpecTable, error: phantom_filter::Error) -> Error {
        match self.spec.is_empty() {
            true => bad_filter(error),
            false => Error::Options(format!("--spec: the `where` of {:.200}: {error}", table.paths[0])),
        }
    }
}

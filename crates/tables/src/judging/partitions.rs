//! Rules a table's files out by the values that their [`Folders`] give them.
//!
//! A file that has a column of its own by that name keeps it. Otherwise its folder's value stands in every row. So a filter can
//! rule files out before they are opened, unless some that it keeps turn out to have such a column. Where only some files have
//! it, the folders decide, and a file that is read must agree with its own.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::Path;

use phantom_filter::Filter;
use phantom_format::columns::{Field, Kind};
use phantom_store::file::File;

use crate::folders::Folders;
use crate::listing::{Listed, refuse_emptied};
use crate::survey::{Evidence, Found, Survey, found};
use crate::{Error, Input};

/// The columns that the folders of one table give.
#[derive(Default)]
pub struct Partitions {
    pub folders: Folders,
    fields: Vec<Field>,
}

/// What a survey has made of the folders.
#[derive(Default)]
pub struct Pruning {
    /// Whether any file was ruled out.
    pub is_pruned: bool,
    /// The columns that no surveyed file has itself.
    pub in_folders: BTreeSet<String>,
}

impl Partitions {
    /// Those of the `files` that were listed for some `paths`.
    pub fn of(paths: &[String], files: &[File], input: &Input) -> Result<Self, Error> {
        Folders::of(paths, files, input).map(|(folders, fields)| Self { folders, fields })
    }

    /// Surveys those of the `files` of which `filter` may keep a row, or the first if it can keep none, since the table still
    /// needs its columns. The folders' columns are added to the surveys.
    pub fn survey(
        &self,
        Listed { files, emptied, spellings, .. }: &Listed,
        filter: Option<&Filter>,
        is_read: impl Fn(&str) -> bool,
        mut survey: impl FnMut(&[File]) -> Result<Vec<Survey>, Error>,
    ) -> Result<(Vec<Survey>, Pruning), Error> {
        let files = without(files, &self.idle_spellings(spellings));
        let mut only_in_folders = self.fields.clone();
        let mut kept = self.candidates(&files, filter, &only_in_folders);
        if kept.is_empty() {
            kept = Vec::from_iter(files.iter().find(|file| file.len > 0).cloned()).into();
        }
        loop {
            self.candidates(emptied, filter, &only_in_folders).iter().try_for_each(refuse_emptied)?;
            let mut surveys = survey(&without(&kept, &self.repeats(&kept, spellings, &is_read)?))?;
            only_in_folders.retain(|field| found(&surveys, &field.name).next().is_none());
            let more = self.candidates(&files, filter, &only_in_folders);
            if more.is_empty() || more == kept {
                let in_folders = only_in_folders.iter().map(|field| field.name.clone()).collect();
                only_in_folders.into_iter().for_each(|field| self.add_column(field, &mut surveys));
                return Ok((surveys, Pruning { is_pruned: kept.len() < files.len(), in_folders }));
            }
            kept = more;
        }
    }

    /// Those of some `files` of which `filter` may keep a row, as far as their folders say.
    pub fn not_ruled_out<'f>(&self, files: &'f [File], filter: Option<&Filter>) -> Cow<'f, [File]> {
        self.candidates(files, filter, &self.fields)
    }

    /// Gives a folder's column to the survey of the first file that lies in such a folder, or else to the first of all.
    fn add_column(&self, Field { name, kind, is_untyped, .. }: Field, surveys: &mut [Survey]) {
        let first = surveys.iter().position(|it| self.folders.text_of(&it.file.path, &name).is_some());
        let kind = match kind {
            _ if is_untyped => Evidence::Sampled(Default::default()),
            Kind::Text if surveys.iter().any(|it| it.ordered.contains(&name)) => Evidence::Ordered,
            kind => Evidence::Declared(kind),
        };
        if let Some(survey) = surveys.get_mut(first.unwrap_or(0)) {
            survey.columns.push(Found { name, kind });
        }
    }

    /// The paths to a file that only say less of it than another, as the link `current` does beside `day=2`.
    fn idle_spellings<'s>(&self, spellings: &'s [Vec<String>]) -> BTreeSet<&'s String> {
        let mut idle = BTreeSet::new();
        for paths in spellings {
            let texts = paths.iter().map(|path| self.folders.texts_of(path));
            let fullest = texts.max_by_key(|texts| texts.len()).unwrap_or_default();
            idle.extend(paths.iter().filter(|path| {
                let own = self.folders.texts_of(path);
                own.len() < fullest.len() && own.iter().all(|(key, text)| fullest.get(key) == Some(text))
            }));
        }
        idle
    }

    /// The paths among the `kept` that lead to the same file as an earlier one. They must agree on every column that is read.
    fn repeats<'s>(
        &self,
        kept: &[File],
        spellings: &'s [Vec<String>],
        is_read: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<&'s String>, Error> {
        let kept = BTreeSet::from_iter(kept.iter().map(|file| &file.path));
        let mut repeats = BTreeSet::new();
        for paths in spellings {
            let mut paths = paths.iter().filter(|path| kept.contains(path));
            let Some(first) = paths.next() else { continue };
            for path in paths {
                let differs = |key: &str| self.folders.text_of(first, key) != self.folders.text_of(path, key);
                if let Some(Field { name, .. }) =
                    self.fields.iter().find(|it| is_read(&it.name) && differs(&it.name))
                {
                    let reason = format!(
                        "it is the same file as {first}, where its folder gives `{name}` another value; name only one of \
                         the two folders, or if its rows belong in both, put a copy in place of the link"
                    );
                    return Err(Error::at(path, reason));
                }
                repeats.insert(path);
            }
        }
        Ok(repeats)
    }

    /// The `files` that `filter` does not rule out by these columns of their folders.
    fn candidates<'f>(
        &self,
        files: &'f [File],
        filter: Option<&Filter>,
        fields: &[Field],
    ) -> Cow<'f, [File]> {
        let mut kept = Vec::new();
        // A mistake in the filter or in a value is reported once the files are read.
        let predicate =
            filter.filter(|_| !fields.is_empty()).and_then(|it| it.implied_on(fields).bind(fields).ok());
        let Some(predicate) = predicate else { return files.into() };
        for files in files.chunk_by(|a, b| Path::new(&a.path).parent() == Path::new(&b.path).parent()) {
            let path = &files[0].path;
            let column = |field: &Field| self.folders.constant(path, field, true).ok()?;
            // A file that lacks one of the folders may have that column itself.
            let is_ruled_out = fields.iter().map(column).collect::<Option<Vec<_>>>().is_some_and(|columns| {
                let named = |name: &str| {
                    &columns[fields.iter().position(|it| it.name == name).expect("it was bound")]
                };
                predicate.select(1, named).is_ok_and(|passing| passing.iter().next().is_none())
            });
            if !is_ruled_out {
                kept.extend_from_slice(files);
            }
        }
        kept.into()
    }
}

/// The `files` apart from those at some `paths`.
fn without<'f>(files: &'f [File], paths: &BTreeSet<&String>) -> Cow<'f, [File]> {
    match paths.is_empty() {
        true => files.into(),
        false => files.iter().filter(|file| !paths.contains(&file.path)).cloned().collect(),
    }
}

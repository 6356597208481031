//! Divides the files of an edge table into *origins*. A snapshot knows the origin of each of its rows, so a later load can take
//! the rows of the origins that have not changed from there.
//!
//! Each doubling of the origins costs a bit a row. So many files share one, in runs whose bounds depend only on their paths, and
//! mostly stay where they are as other files come and go. A load like an earlier one keeps those of its runs that have not changed,
//! and divides only the rest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use phantom_filter::Filter;
use phantom_format::columns::{Column, Field};
use serde::{Deserialize, Serialize};

use crate::split::{Format, Table};
use crate::{Extents, Identity, Plan, Split};

/// The most origins that a table is divided into at once.
pub const MOST_ORIGINS: usize = 128;
/// The most that are kept of an earlier load, which is enough for one for each day of a year.
const MOST_KEPT: usize = 3 * MOST_ORIGINS;
/// Too many files are divided by their folders alone, if they are in at least so many.
const FEWEST_FOLDERS: usize = 16;

/// Enough of an origin to find its files among those of a later load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    /// That of its first path.
    first: Identity,
    files: usize,
}

/// Some consecutive files of the edge table.
#[derive(Clone, Debug)]
pub struct Origin {
    /// Their splits, among those of all edges.
    pub splits: Range<usize>,
    /// Their size.
    pub bytes: u64,
    /// That of their rows before `--edge-where`. There is none if nothing would show that one of them has changed.
    pub identity: Option<Identity>,
    /// Where its files are.
    pub run: Run,
    /// The number of their table.
    pub table: usize,
    /// Those of the columns that only their folders give.
    folders: Extents,
    /// Its first split in the plan, however a caller numbers `splits`.
    first_split: usize,
}

impl Plan {
    /// The origins of the edge tables, in order. Each is of one table, so there are none if a spec has too many of those.
    pub fn origins(&self) -> Vec<Origin> {
        self.origins_like(&[])
    }

    /// The same, with those of some `earlier` origins that still have their identities.
    pub fn origins_like(&self, earlier: &[(Run, Identity)]) -> Vec<Origin> {
        let tables = Vec::from_iter(self.edges.chunk_by(|a, b| a.table_number() == b.table_number()));
        let mut origins = Vec::<Origin>::new();
        for splits in tables.iter().filter(|_| tables.len() <= MOST_ORIGINS) {
            let first = origins.last().map_or(0, |origin| origin.splits.end);
            origins.extend(origins_of_table(splits, first, tables.len(), earlier));
        }
        origins
    }

    /// For each origin, whose rows were `measured` when they were read, the identity of what `--edge-where` asks of them. A
    /// window that slides asks nothing of the days inside it, so that stays the same from night to night.
    pub fn selections<'a>(&self, measured: impl Iterator<Item = (&'a Origin, &'a Extents)>) -> Vec<Identity> {
        let mut filters = BTreeMap::new();
        let selection = |(origin, measured): (&Origin, &Extents)| {
            let split @ Split { table, .. } = &self.edges[origin.first_split];
            let parse =
                || Filter::parse(table.filter.as_deref().unwrap_or("true")).expect("it has been planned");
            let filter = filters.entry(split.table_number()).or_insert_with(parse);
            let extremes = table.fields.iter().filter_map(|field| {
                let extremes = origin.folders.extremes(field).or_else(|| measured.extremes(field));
                Some((field.name.as_str(), extremes?))
            });
            let left = filter.within(&table.fields, &BTreeMap::from_iter(extremes));
            let named = left.columns_in(&table.fields);
            // Reading refuses a bad value even where the filter does not depend on it, so such a column counts too.
            let only_filtered = &table.fields[table.ids + table.edge_rows.columns..];
            let may_be_refused = |field: &Field| {
                let was_read_alike =
                    measured.extremes(field).is_some() && !table.chosen.contains(&field.name);
                only_filtered.contains(field) && origin.folders.extremes(field).is_none() && !was_read_alike
            };
            let fields =
                table.fields.iter().filter(|field| named.contains(&field.name) || may_be_refused(field));
            Identity::of(&(left.signature(), table.how_read(fields)))
        };
        measured.map(selection).collect()
    }
}

/// Divides the `splits` of one table, of which the `first` has this number, into its share of the origins of so many `tables`.
fn origins_of_table(
    splits: &[Split],
    first: usize,
    tables: usize,
    earlier: &[(Run, Identity)],
) -> Vec<Origin> {
    let table = &splits[0].table;
    let reading = table.identity_without_filter();
    let files = Vec::from_iter(splits.chunk_by(|a, b| a.file == b.file && a.range.start < b.range.start));
    let paths = Vec::from_iter(files.iter().map(|splits| splits[0].path()));
    let mut starts = vec![first];
    files.iter().for_each(|splits| starts.push(starts[starts.len() - 1] + splits.len()));
    let origin = |run: Range<usize>| {
        let files = &files[run.clone()];
        let files = Vec::from_iter(files.iter().map(|splits| &splits[0]));
        let describe = |split @ Split { file, format, range: _, table: _ }: &Split| {
            Some(Identity::of(&(&file.path, split.proofs()?, without_own_names(format))))
        };
        let described: Option<Vec<_>> = files.iter().copied().map(describe).collect();
        Origin {
            splits: starts[run.start]..starts[run.end],
            first_split: starts[run.start],
            run: Run { first: Identity::of(&paths[run.start]), files: files.len() },
            table: splits[0].table_number(),
            bytes: files.iter().map(|split| split.file.len).sum(),
            identity: described.map(|files| Identity::of(&(reading, files))),
            folders: table.extents_of_folders(&files),
        }
    };
    let mut kept = Vec::new();
    if !earlier.is_empty() && paths.len() > MOST_ORIGINS / tables {
        let earlier =
            BTreeMap::from_iter(earlier.iter().map(|&(run, identity)| (run.first, (run.files, identity))));
        let mut file = 0;
        while file < paths.len() {
            let found =
                earlier.get(&Identity::of(&paths[file])).filter(|(files, _)| file + files <= paths.len());
            let same = found.map(|&(files, identity)| (origin(file..file + files), identity));
            let same = same.filter(|(origin, identity)| origin.identity == Some(*identity));
            let end = file + same.as_ref().map_or(1, |(origin, _)| origin.run.files);
            kept.extend(same.map(|(origin, _)| (file..end, origin.bytes)));
            file = end;
        }
        kept.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        kept.truncate(MOST_KEPT / tables);
        kept.sort_by_key(|(run, _)| run.start);
    }
    let bounds = bounds_around(&paths, kept.into_iter().map(|(run, _)| run), MOST_ORIGINS / tables);
    bounds.windows(2).map(|ends| origin(ends[0]..ends[1])).collect()
}

/// As [`bounds`], where some runs are `kept`. The files between two of those get their share of the `most` origins, or one for each folder.
fn bounds_around(paths: &[&str], kept: impl Iterator<Item = Range<usize>>, most: usize) -> Vec<usize> {
    let mut all = Vec::new();
    let mut start = 0;
    for run in kept.chain(std::iter::once(paths.len()..paths.len())) {
        let gap = &paths[start..run.start];
        let folders = gap.chunk_by(|a, b| Path::new(a).parent() == Path::new(b).parent()).count();
        let share = (most * gap.len()).div_ceil(paths.len()).max(folders.min(most));
        all.extend(bounds(gap, share).into_iter().map(|bound| start + bound));
        start = run.end;
    }
    all.dedup();
    all
}

/// The first of these files in each origin, and then their number.
fn bounds(paths: &[&str], most: usize) -> Vec<usize> {
    let is_inside_folder =
        |file: usize| Path::new(paths[file]).parent() == Path::new(paths[file - 1]).parent();
    let mut bounds = Vec::from_iter(1..paths.len());
    if paths.len() > most {
        let folders = 1 + bounds.iter().filter(|&&file| !is_inside_folder(file)).count();
        bounds.sort_by_cached_key(|&file| (is_inside_folder(file), Identity::of(&paths[file])));
        bounds.truncate(if folders < FEWEST_FOLDERS { most } else { folders.min(most) } - 1);
    }
    bounds.extend([0, paths.len()]);
    bounds.sort_unstable();
    bounds
}

/// A split lists only the names that are read, which depend on the filter. Those of a file's own header need no listing.
fn without_own_names(format: &Format) -> Format {
    let mut format = format.without_stamps();
    if let Format::Csv(dialect) = &mut format
        && dialect.has_header
    {
        std::sync::Arc::make_mut(dialect).names = Default::default();
    }
    format
}

impl Table {
    fn identity_without_filter(&self) -> Identity {
        let Self {
            fields,
            ids,
            leading,
            edge_rows,
            nulls,
            notation,
            has_seen_escapes,
            doubts_points,
            partitions,
            filter: _,
            chosen: _,
            is_escape_given,
            partly_in_folders: _,
            in_folders: _,
            shape,
        } = self;
        let kept = self.how_read(fields[..ids + edge_rows.columns].iter());
        let escapes = (is_escape_given, has_seen_escapes);
        let plain =
            Identity::of(&(kept, edge_rows, nulls, notation, escapes, doubts_points, partitions, shape));
        let leading = Vec::from_iter(leading.iter().map(|fields| self.how_read(fields.iter())));
        if leading.is_empty() { plain } else { Identity::of(&(plain, leading)) }
    }

    fn how_read<'a>(&self, fields: impl Iterator<Item = &'a Field>) -> Vec<(&'a Field, bool)> {
        fields.map(|field| (field, self.chosen.contains(&field.name))).collect()
    }

    fn extents_of_folders(&self, files: &[&Split]) -> Extents {
        let fields = Vec::from_iter(self.fields.iter().filter(|field| self.in_folders.contains(&field.name)));
        let mut extents = Extents::default();
        for file in files {
            let value = |field: &&Field| {
                let constant = self.partitions.constant(file.path(), field, true).ok().flatten();
                constant.unwrap_or_else(|| Column::nulls(field.kind, 1))
            };
            let values = Vec::from_iter(fields.iter().map(value));
            extents.widen(Extents::of(fields.iter().map(|field| field.name.as_str()).zip(&values)));
        }
        extents
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn most_origins_stay_as_they_are_when_a_window_slides_by_a_day() {
        for (days, files, separator) in [(30, 1, '/'), (30, 200, '/'), (365, 3, '/'), (30, 200, '-')] {
            let origins = |first: usize| {
                let path = |file: usize| format!("t/day={:03}{separator}{}", file / files, file % files);
                let paths = Vec::from_iter((first * files..(first + days) * files).map(path));
                let bounds = bounds(&Vec::from_iter(paths.iter().map(String::as_str)), MOST_ORIGINS);
                BTreeSet::from_iter(bounds.windows(2).map(|ends| paths[ends[0]..ends[1]].to_vec()))
            };
            let kept: usize = origins(0).intersection(&origins(1)).map(Vec::len).sum();
            assert!(
                origins(1).len() <= MOST_ORIGINS && kept * 100 >= days * files * 85,
                "{days}, {files}: {kept}"
            );
        }
    }
}

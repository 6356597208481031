//! A graph and its nights as files.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use parquet::file::metadata::ParquetMetaDataReader;
use rayon::prelude::*;

use crate::graph::Graph;
use crate::night_files::NightFiles;
use crate::{Spec, Split, Table, Variant};
use phantom_tables::{Error, ParquetWriter};

/// A file holds at least this many splits, so that its row groups are of a usual size.
const SPLITS_A_FILE: usize = 4;
const MOST_FILES: usize = 256;

impl Spec {
    /// Writes `edges/`, `vertices/` and both nights into `folder`, replacing those of an earlier run.
    /// `progress` hears how many of how many pieces are done.
    pub fn write(&self, folder: &Path, progress: impl Fn(u64, u64) + Sync) -> Result<(), Error> {
        self.write_as(Variant::default(), folder, progress)
    }

    /// The same for a `variant` of the graph.
    pub fn write_as(
        &self,
        variant: Variant,
        folder: &Path,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<(), Error> {
        let plan = self.plan()?;
        // This is checked again at the end, since the tables may take hours.
        NightFiles::prepare(self, variant, folder)?;
        let tables = [("vertices", &plan.vertices), ("edges", &plan.edges)];

        // A table appears under its name only when it is whole, so an interrupted run cannot be loaded.
        let draft = |table: &str| folder.join(format!(".{table}.partial"));
        remove_old(tables.iter().flat_map(|(table, ..)| [folder.join(table), draft(table)]).collect())?;
        let mut files = Vec::new();
        for (table, splits) in tables {
            fs::create_dir_all(draft(table)).map_err(|error| Error::at(folder.display(), error))?;
            let parts = splits.chunks(splits.len().div_ceil(MOST_FILES).max(SPLITS_A_FILE)).enumerate();
            files.extend(parts.map(|(i, splits)| (draft(table).join(part_name(i)), splits)));
        }
        let done = Mutex::new(0);
        let total = (plan.edges.len() + plan.vertices.len()) as u64;
        let count_one = || {
            let mut done = done.lock().expect("reporting progress does not panic");
            *done += 1;
            progress(*done, total);
        };
        files.par_iter().with_max_len(1).try_for_each(|(path, splits)| {
            write_part(path, variant, splits, &count_one).map_err(|error| Error::at(path.display(), error))
        })?;
        for (table, ..) in tables {
            fs::rename(draft(table), folder.join(table))
                .map_err(|error| Error::at(folder.display(), error))?;
        }
        self.write_nights(variant, folder)
    }

    /// Writes only the two nights into `folder`, for a graph that is generated inside a cluster.
    pub fn write_nights(&self, variant: Variant, folder: &Path) -> Result<(), Error> {
        NightFiles::prepare(self, variant, folder)?.write()
    }
}

fn part_name(number: usize) -> String {
    format!("generated-{number:03}.parquet")
}

/// The `splits` are of one table, and there is at least one.
fn write_part(path: &Path, variant: Variant, splits: &[Split], count_one: &impl Fn()) -> io::Result<()> {
    let Split { spec, table, .. } = &splits[0];
    let graph = Graph::new(spec);
    let step = spec.chunk_rows(*table);
    let start = if variant.is_wide && *table == Table::Vertices {
        ParquetWriter::for_wide_table
    } else {
        ParquetWriter::new
    };
    let mut writer = start(fs::File::create(path)?, &variant.fields(spec, *table))?;
    for Split { rows, .. } in splits {
        for start in rows.clone().step_by(step as usize) {
            writer.write(variant.columns(&graph, *table, start..rows.end.min(start + step)))?;
        }
        count_one();
    }
    writer.finish().map(drop)
}

/// Removes the tables that an earlier run wrote, unless one of them holds somebody's own data.
fn remove_old(mut tables: Vec<PathBuf>) -> Result<(), Error> {
    tables.retain(|table| table.exists());
    let is_ours = |entry: io::Result<fs::DirEntry>| {
        let is_named =
            |entry: &fs::DirEntry| (0..MOST_FILES).any(|number| entry.file_name() == *part_name(number));
        entry.is_ok_and(|entry| is_named(&entry) && !has_other_writer(&entry.path()))
    };
    if let Some(table) =
        tables.iter().find(|table| !fs::read_dir(table).is_ok_and(|mut all| all.all(is_ours)))
    {
        return Err(Error::at(
            table.display(),
            "it holds files that were not generated, or have been changed; choose another --out",
        ));
    }
    tables
        .iter()
        .try_for_each(|table| fs::remove_dir_all(table).map_err(|error| Error::at(table.display(), error)))
}

/// Whether another program has written a part anew. One that was being generated has no footer, and begins as Parquet does, or
/// with the zeros that a loss of power leaves.
fn has_other_writer(part: &Path) -> bool {
    let Ok(file) = fs::File::open(part) else { return true };
    let mut start = Vec::new();
    if (&file).take(4).read_to_end(&mut start).is_err() {
        return true;
    }
    match ParquetMetaDataReader::new().parse_and_finish(&file) {
        Ok(footer) => !footer.file_metadata().created_by().is_some_and(|by| by.starts_with("parquet-rs ")),
        Err(_) => !b"PAR1".starts_with(&start) && start.iter().any(|&byte| byte != 0),
    }
}

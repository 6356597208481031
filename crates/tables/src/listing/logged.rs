//! Tables whose files are listed by a log, which `phantom_lake` interprets.

use std::path::PathBuf;

use phantom_lake::{Log, Storage, Wanted};
use phantom_store::file::File;

use crate::Error;
use crate::paths::identity;

/// One version of one table.
#[derive(Clone)]
pub struct LoggedTable {
    /// As its user gave it, without the version.
    pub path: String,
    mention: Mention,
    pub table: phantom_lake::Table,
    pub storage: Storage,
}

/// What a path asks for, however it is spelled.
#[derive(Clone, PartialEq)]
pub struct Mention {
    log: Log,
    folder: PathBuf,
    /// The file of metadata or the folder that names an Iceberg table.
    named_by: Option<PathBuf>,
    wanted: Wanted,
}

impl Mention {
    pub fn new(log: Log, path: &str, wanted: Wanted) -> Self {
        let named_by = (log == Log::Iceberg).then(|| identity(path));
        Self { log, folder: identity(Log::folder_of(path)), named_by, wanted }
    }
}

impl LoggedTable {
    /// Reads the log of the table at `path`, at or below which these `files` are.
    pub fn read(
        path: &str,
        mention: Mention,
        files: Vec<File>,
        roots: Option<&[String]>,
    ) -> Result<Self, Error> {
        let mut storage = Storage::new(files, roots);
        Ok(Self {
            path: path.to_owned(),
            table: mention.log.read(path, mention.wanted, &mut storage)?,
            mention,
            storage,
        })
    }

    /// The same version under a `path`, if that `mention` asks for what this one's did.
    pub fn if_meant_by(&self, path: &str, mention: &Mention) -> Option<Self> {
        let is_meant =
            self.mention == *mention || (self.path == path && self.mention.wanted == mention.wanted);
        is_meant.then(|| Self { path: path.to_owned(), ..self.clone() })
    }

    pub fn is_same_table(&self, other: &Self) -> bool {
        self.mention.folder == other.mention.folder
    }

    /// Iceberg can change a table's columns and keep its snapshot.
    pub fn is_same_version(&self, other: &Self) -> bool {
        self.version() == other.version() && self.table.columns == other.table.columns
    }

    pub fn is_at_named_version(&self) -> bool {
        self.mention.wanted.version.is_some()
    }

    pub fn version(&self) -> Option<i64> {
        self.table.version
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.table.columns.iter().map(|column| &column.name)
    }
}

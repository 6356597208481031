//! What a table's log says of one of its files.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use phantom_format::columns::{Column, Field, Value, decimal};
use phantom_lake::{DataFile, Deletion, Storage};
use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::text::value;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    /// What the table calls each of the file's columns. Most files share one list.
    pub names: Arc<Vec<String>>,
    /// Those in which any 16 bytes are a UUID, whatever the file says.
    pub uuids: Vec<String>,
    /// By column, how many characters its text is padded to.
    pub widths: BTreeMap<String, u16>,
    /// By column, the value of every row if the file lacks that column.
    constants: BTreeMap<String, Option<Vec<u8>>>,
    pub deletions: Vec<Deletion>,
}

impl Entry {
    pub fn new(
        names: Arc<Vec<String>>,
        uuids: Vec<String>,
        widths: BTreeMap<String, u16>,
        listed: &DataFile,
        storage: &Storage,
    ) -> Result<Self, Error> {
        let defaults = listed.defaults.iter().map(|(name, text)| (name.clone(), Some(text.clone())));
        let partition =
            listed.partition.iter().map(|(name, text)| (name.clone(), text.clone().map(Vec::from)));
        let find = |path: &String| storage.find(path);
        Ok(Self {
            names,
            uuids,
            widths,
            constants: defaults.chain(partition).collect(),
            deletions: listed.deletions.iter().map(|it| it.try_map(find)).collect::<Result<_, _>>()?,
        })
    }

    /// That of a file whose columns have these `names`, and to which nothing else is added.
    pub fn renaming(names: Vec<String>, uuids: Vec<String>) -> Self {
        Self { names: Arc::new(names), uuids, ..Self::default() }
    }

    /// The value of a `field` that its `file` lacks, as one row, if the log gives one.
    pub fn constant(&self, file: &File, field: &Field) -> Result<Option<Column>, Error> {
        let name = decimal::owner(&field.name).unwrap_or(&field.name);
        let Some(text) = self.constants.get(name) else { return Ok(None) };
        let misfit = || {
            let text = String::from_utf8_lossy(text.as_deref().unwrap_or_default());
            Error::at(
                file,
                format!("its table's log gives `{name}` the value {text:?}, which is no {}", field.kind),
            )
        };
        value_of(text.as_deref(), field).ok_or_else(misfit).map(Some)
    }

    pub fn has_deletions(&self) -> bool {
        !self.deletions.is_empty()
    }

    /// The files that list its deleted rows.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.deletions.iter().filter_map(Deletion::file)
    }

    /// The same as any machine would have made it.
    pub fn without_stamps(&self) -> Self {
        let bare = |file: &File| Ok::<_, Infallible>(File { stamp: None, ..file.clone() });
        let Ok(deletions) = self.deletions.iter().map(|it| it.try_map(bare)).collect();
        Self { deletions, ..self.clone() }
    }
}

/// A value that a log gives as `text`, as one row of a `field`, if it fits.
pub fn value_of(text: Option<&[u8]>, field: &Field) -> Option<Column> {
    let digits = text.filter(|_| !field.is_visible()).map(|text| decimal::digits(str::from_utf8(text).ok()?));
    let text = digits.as_ref().map_or(text, |digits| digits.as_ref().map(String::as_bytes));
    let value = text.map_or(Some(Value::Null), |text| value::parse(text, field.kind))?;
    Some(Column::from_values(field.kind, [value]))
}

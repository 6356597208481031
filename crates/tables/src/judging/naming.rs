//! Finds a table's columns in one of its files, which may have been written under other names.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::columns::Kind;
use phantom_lake::{DataFile, Table, Type};

use crate::Error;
use crate::parquet::Described;
use crate::survey::{Evidence, Found, Survey};

/// The present name of a column, by its field id and by its name in a file.
pub struct Naming<'t> {
    by_id: BTreeMap<i32, &'t str>,
    by_name: BTreeMap<&'t str, &'t str>,
    by_small_letters: BTreeMap<String, &'t str>,
    ignores_capitals: bool,
    uuids: BTreeSet<&'t str>,
}

impl<'t> Naming<'t> {
    pub fn of(table: &'t Table) -> Self {
        let columns = || table.columns.iter();
        let stored = || columns().flat_map(|it| it.stored_names.iter().map(|stored| (&**stored, &*it.name)));
        Self {
            by_id: columns().filter_map(|column| Some((column.id?, &*column.name))).collect(),
            by_name: stored().collect(),
            by_small_letters: stored().map(|(stored, name)| (stored.to_lowercase(), name)).collect(),
            ignores_capitals: table.ignores_capitals,
            uuids: columns().filter(|it| it.declared == Type::Uuid).map(|it| &*it.name).collect(),
        }
    }

    /// That of each column of the file that is `listed` so. One that is not to be read has the empty name.
    pub fn present_names(
        &self,
        Described { survey, ids, .. }: &Described,
        listed: &DataFile,
    ) -> Result<Vec<String>, Error> {
        let spell = |name: Option<&str>| name.unwrap_or_default().to_owned();
        if !self.by_id.is_empty() && ids.iter().any(Option::is_some) {
            return Ok(ids.iter().map(|id| spell(id.and_then(|id| self.by_id.get(&id).copied()))).collect());
        }
        // A partition's value goes before a column that is found only by its name.
        let names = self.by_names(survey)?.into_iter();
        Ok(names.map(|name| spell(name.filter(|&name| !listed.partition.contains_key(name)))).collect())
    }

    fn by_names(&self, Survey { file, columns, .. }: &Survey) -> Result<Vec<Option<&'t str>>, Error> {
        let exact = |found: &Found| self.by_name.get(&*found.name).copied();
        let mut spelled_exactly = BTreeSet::new();
        if let Some(name) = columns.iter().filter_map(exact).find(|&name| !spelled_exactly.insert(name)) {
            let advice = "leave only the right one's name in the table's schema.name-mapping.default, or rewrite the file";
            return Err(Error::at(
                file,
                format!("two of its columns may be the table's `{name:.200}`; {advice}"),
            ));
        }
        let mut respelled = BTreeSet::new();
        let name = |found: &Found| {
            let alike = self.by_small_letters.get(&found.name.to_lowercase());
            let Some(&name) = alike.filter(|&name| exact(found).is_none() && !spelled_exactly.contains(name))
            else {
                return Ok(exact(found));
            };
            let advice = match self.ignores_capitals {
                true if respelled.insert(name) => return Ok(Some(name)),
                true => "so may another of its columns, so write the file again with one of them",
                false => "if so, add that spelling to the table's schema.name-mapping.default",
            };
            Err(Error::at(
                file,
                format!("its `{:.200}` may be the table's `{name:.200}`; {advice}", found.name),
            ))
        };
        columns.iter().map(name).collect()
    }

    /// Those of a file's columns, which have these present `names`, that are UUIDs though the file calls them bytes.
    pub fn bare_uuids(&self, survey: &Survey, names: &[String]) -> Vec<String> {
        let is_bare = |(found, name): &(&Found, &String)| {
            matches!(found.kind, Evidence::Declared(Kind::Bytes)) && self.uuids.contains(name.as_str())
        };
        survey.columns.iter().zip(names).filter(is_bare).map(|(_, name)| name.clone()).collect()
    }
}

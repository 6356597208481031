//! Some rows of a result in memory, under their columns' names.

use std::collections::BTreeSet;

use phantom_api::{ErrorKind, Manifest, Result};
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, Field, Origin, decimal};

use super::file::{Destination, ResultFile};
use super::source::damaged;

/// Rows in memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// `id`, the job's own columns, and then the properties that were asked for.
    pub fields: Vec<Field>,
    /// One for each field.
    pub columns: Vec<Column>,
}

impl Table {
    /// Writes `result.parquet`, whole or not at all, and then `_SUCCESS`.
    pub async fn save(self, destination: Destination<'_>) -> Result<()> {
        ResultFile::create(destination, &self.fields)?.append(self.columns).await?.commit().await
    }

    /// `types` has one for each of the job's own columns. A result of an earlier release may lack the last that its job now names.
    pub(super) fn new(
        manifest: &Manifest,
        types: &[(Option<Precision>, Option<Origin>)],
        with: &[String],
        columns: Vec<Column>,
    ) -> Result<Self> {
        let names = ["id"]
            .into_iter()
            .chain(manifest.columns.iter().take(types.len()).chain(with).map(String::as_str));
        if names.clone().count() + manifest.decimals.len() != columns.len() {
            return Err(damaged("its columns are not those of its manifest"));
        }
        // Of two columns with one name, JSON and most readers of Parquet would keep only one.
        let mut seen = BTreeSet::new();
        if let Some(name) = names.clone().find(|name| !seen.insert(*name)) {
            return Err(ErrorKind::Invalid
                .because(format!("--with: the result would have two columns called `{name}`")));
        }
        let with_digits = |name: &str| {
            [Some(name.to_owned()), manifest.decimals.get(name).map(|_| decimal::digits_name(name))]
        };
        let field = |(name, column): (String, &Column)| Field {
            precision: manifest.decimals.get(&name).copied().flatten(),
            ..Field::new(name, column.kind())
        };
        let mut fields = Vec::from_iter(names.flat_map(with_digits).flatten().zip(&columns).map(field));
        fields[1..].iter_mut().zip(types).for_each(|(field, &it)| (field.precision, field.origin) = it);
        let columns =
            decimal::merge(&fields, columns).map_err(|reason| ErrorKind::Invalid.because(reason))?;
        Ok(Self { fields: decimal::merged_fields(&fields), columns })
    }
}

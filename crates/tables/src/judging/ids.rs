//! Decides how the columns of ids are read.
//!
//! Columns with the same prefix name the same vertices, whichever tables they are in. So they are judged together, and apart
//! from those with another prefix. In a compound id, so are the columns that stand equally far from its end.

use std::collections::BTreeMap;

use phantom_format::columns::{Field, Kind};
use phantom_store::file::File;

use super::ambiguities;
use super::findings::Findings;
use crate::survey::{Evidence, Found, found};
use crate::text::sample::Sample;
use crate::{Error, IdKind, Input};

/// How one column of ids is read.
pub struct IdReading {
    /// If it is padded, an id is its value without the last spaces.
    pub field: Field,
    /// Whether the user chose its kind.
    pub is_chosen: bool,
    /// Whether its ids are strings of which some are integers, so that `2.0` may be meant as `2`.
    pub doubts_points: bool,
    /// The columns that come before it in a compound id.
    pub leading: Vec<IdReading>,
}

/// The kind of the graph's ids, and by table how its own are read.
pub fn judge(input: &Input, tables: &[Findings]) -> Result<(IdKind, Vec<Vec<IdReading>>), Error> {
    let has_prefixes = input.spec.iter().flat_map(|table| &table.ids).any(|(_, prefix)| prefix.is_some())
        || tables.iter().any(|it| it.table.has_compound_ids());
    let mut by_prefix = BTreeMap::<_, Vec<_>>::new();
    for Findings { table, ids, surveys, .. } in tables {
        for (column, id) in ids.iter().enumerate() {
            let names = table.leading(column).iter().map(String::as_str).chain([id.name]);
            for (from_end, name) in names.rev().enumerate() {
                by_prefix.entry((table.prefix(column), from_end)).or_default().extend(found(surveys, name));
            }
        }
    }
    let mut verdicts = BTreeMap::new();
    for (prefix, columns) in by_prefix {
        let chosen = chosen_kind(input, &columns)?;
        let kind = id_kind(chosen.or(has_prefixes.then_some(IdKind::Text)), &columns)?;
        if chosen.is_none() {
            ambiguities::refuse_respelled_uuids(&columns)?;
        }
        let is_typed = columns.iter().any(|(_, found)| input.types.contains_key(&found.name));
        let doubts_points = kind == IdKind::Text && !is_typed && ambiguities::may_be_integers(&columns);
        // A column of strings may have been copied from a `char(n)` with its padding, or hold the same ids without.
        let is_padded =
            kind == IdKind::Text && columns.iter().any(|(_, it)| matches!(it.kind, Evidence::Padded));
        verdicts.insert(prefix, (kind, chosen.is_some(), doubts_points, is_padded));
    }
    let readings = |Findings { table, ids, .. }: &Findings| {
        Vec::from_iter(ids.iter().enumerate().map(|(column, id)| {
            let reading = |name: &str, from_end: usize| {
                let (kind, is_chosen, doubts_points, is_padded) = verdicts[&(table.prefix(column), from_end)];
                let field = Field { is_padded, ..Field::new(name, kind.kind()) };
                IdReading { field, is_chosen, doubts_points, leading: Vec::new() }
            };
            let names = table.leading(column);
            let leading = names.iter().enumerate().map(|(place, name)| reading(name, names.len() - place));
            IdReading { leading: leading.collect(), ..reading(id.name, 0) }
        }))
    };
    Ok((
        if has_prefixes { IdKind::Text } else { verdicts[&("", 0)].0 },
        tables.iter().map(readings).collect(),
    ))
}

/// The kind of ids that `--string-ids` asks for, or a `--type` of one of their `columns`.
fn chosen_kind(input: &Input, columns: &[(&File, &Found)]) -> Result<Option<IdKind>, Error> {
    let mut chosen = input.string_ids.then_some(IdKind::Text);
    for (name, kind) in columns.iter().filter_map(|(_, found)| input.types.get_key_value(&found.name)) {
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
            | Evidence::Decimal(_)
            | Evidence::WholeDecimal
            | Evidence::Duration(_) => int_file = Some(file),
            Evidence::Declared(Kind::Text | Kind::Bytes)
            | Evidence::Uuid
            | Evidence::Padded
            | Evidence::Ordered => text_file = Some(file),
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

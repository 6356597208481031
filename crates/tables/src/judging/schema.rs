//! Decides the kinds of the properties.
//!
//! A column that the graph keeps is judged on what all files of all tables show of it. One that only a table's filter reads is
//! that table's own affair.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::columns::{Field, Kind, decimal};
use phantom_store::file::File;

use super::findings::Findings;
use super::ids::IdReading;
use super::{ambiguities, edge_columns};
use crate::spec::{Join, TYPE};
use crate::survey::{Evidence, Found, by_name, sampled};
use crate::text::amounts::MOST_PLACES;
use crate::text::sample::wider;
use crate::{Error, Input, left_out_for_ids};

/// What is read from one table's files beside its ids.
pub struct Properties {
    pub kept: Vec<Field>,
    pub only_filtered: Vec<Field>,
}

/// The vertices' properties, and what each of their `tables` has of them.
pub fn of_vertices(
    input: &Input,
    tables: &[Findings],
    warnings: &mut Vec<String>,
) -> Result<(Vec<Field>, Vec<Properties>), Error> {
    let mut offers = Vec::new();
    for table in tables {
        let (mut fields, skipped) = fields(input, table.offered())?;
        warnings.extend(left_out(&skipped));
        // In filters and results, `id` is the vertex's id, whatever the file calls that column.
        if fields.extract_if(.., |field| column_of(field) == "id").count() > 0
            && !input.types.contains_key("id")
        {
            let ids = table.ids[0].name;
            warnings.push(format!(
                "{} `id` stands for `{ids:.200}` in results; rename it to keep it, or pass --type id=text to let \
                 filters call `{ids:.200}` so too",
                left_out_for_ids("id")
            ));
        }
        offers.push(fields);
    }
    let whole = judge_together(input, tables, &offers)?;
    let properties = |own: &Vec<Field>| Properties { kept: among(&whole, own), only_filtered: Vec::new() };
    let properties = offers.iter().map(properties).collect();
    Ok((whole, properties))
}

/// The edge columns that are kept, and what is read from each of their `tables`, which have these `ids`.
pub fn of_edges(
    input: &Input,
    tables: &[Findings],
    ids: &[Vec<IdReading>],
) -> Result<(Vec<Field>, Vec<Properties>), Error> {
    let wanted = &input.edge_columns;
    edge_columns::check(wanted, tables)?;
    let mut offers = Vec::new();
    for table in tables {
        let (fields, skipped) =
            fields(input, table.offered().filter(|(_, found)| wanted.contains(&found.name)))?;
        if let Some(name) = skipped.first() {
            let reason = format!("`{name:.200}` is of a type that cannot be held, such as a list");
            return Err(Error::Options(format!("--edge-columns: {reason}")));
        }
        if fields.iter().any(|field| table.overrides(&field.name) && field.kind != Kind::Text) {
            return Err(Error::Options(format!("--type: the `{TYPE}` that a spec gives is text")));
        }
        if let Some((file, _)) = table.properties().find(|(_, found)| table.overrides(&found.name))
            && wanted.iter().any(|name| name == TYPE)
            && !input.types.contains_key(TYPE)
        {
            let reason = format!(
                "it has a column `{TYPE}`, and the spec gives it one too; take that out of the spec to keep the table's own, or \
                 pass --type {TYPE}=text to replace it"
            );
            return Err(Error::at(file, reason));
        }
        offers.push(fields);
    }
    let mut whole = judge_together(input, tables, &offers)?;
    whole.sort_by_key(|field| (!field.is_visible(), wanted.iter().position(|name| name == column_of(field))));
    let mut properties = Vec::new();
    for ((table, own), ids) in tables.iter().zip(&offers).zip(ids) {
        let mut kept = among(&whole, own);
        kept.retain(|field| !table.overrides(&field.name));
        // Its filter goes by its own types, though another table's doubles widen the rows that it keeps.
        for field in own {
            match kept.iter_mut().find(|it| it.name == field.name) {
                Some(widened) => widened.is_float32 |= field.is_float32,
                None if !field.is_visible() => kept.push(field.clone()),
                None => {}
            }
        }
        properties.push(Properties { only_filtered: only_filtered(input, table, ids, &kept)?, kept });
    }
    Ok((whole, properties))
}

/// The fields that a `table`'s filter reads, beside its `ids` and those that are `kept`.
fn only_filtered(
    input: &Input,
    table: &Findings,
    ids: &[IdReading],
    kept: &[Field],
) -> Result<Vec<Field>, Error> {
    let Some(filter) = table.filter.as_ref().filter(|_| !table.surveys.is_empty()) else {
        return Ok(Vec::new());
    };
    let others = table.properties().filter(|(_, found)| kept.iter().all(|field| field.name != found.name));
    let (mut others, _) = fields(input, others)?;
    let all = Vec::from_iter(ids.iter().map(|id| &id.field).chain(kept).chain(&others).cloned());
    filter.check(&all).map_err(|error| input.bad_filter(table.table, error))?;
    let read = filter.columns_in(&all);
    others.retain(|field| read.contains(&field.name));
    ambiguities::refuse_properties(input, table.properties().collect(), &others)?;
    Ok(others)
}

/// One field for each column of some `tables`, whose `offers` are the fields that each would have by itself.
fn judge_together(input: &Input, tables: &[Findings], offers: &[Vec<Field>]) -> Result<Vec<Field>, Error> {
    let mut kinds = BTreeMap::new();
    let mut columns = Vec::new();
    for (findings, own) in tables.iter().zip(offers) {
        for Field { name, kind, .. } in own.iter().filter(|field| !field.is_untyped) {
            let place = &findings.table.paths[0];
            let (first_kind, first) = *kinds.entry(name).or_insert((kind, place));
            if kind != first_kind {
                let reason =
                    format!("`{name}` is {kind} here, but {first_kind} in {first}; --type gives it one");
                return Err(Error::at(place, reason));
            }
        }
        let names = BTreeSet::from_iter(own.iter().map(|field| &field.name));
        columns.extend(findings.offered().filter(|(_, found)| names.contains(&found.name)));
        if tables.len() > 1 {
            // Another writer's table can raise a doubt, but cannot settle one.
            ambiguities::refuse_properties(input, findings.offered().collect(), own)?;
        }
    }
    let (whole, _) = fields(input, columns.into_iter())?;
    ambiguities::refuse_properties(input, tables.iter().flat_map(Findings::offered).collect(), &whole)?;
    Ok(whole)
}

/// Those of the `whole`'s fields that are of a table's `own` columns.
fn among(whole: &[Field], own: &[Field]) -> Vec<Field> {
    let names = BTreeSet::from_iter(own.iter().map(column_of));
    whole.iter().filter(|field| names.contains(column_of(field))).cloned().collect()
}

/// The name of the column that a field is read from.
fn column_of(field: &Field) -> &str {
    decimal::owner(&field.name).unwrap_or(&field.name)
}

/// The fields of some `columns` and then their decimals' digits, and the names of those that cannot be held.
fn fields<'a>(
    input: &Input,
    columns: impl Iterator<Item = (&'a File, &'a Found)>,
) -> Result<(Vec<Field>, Vec<String>), Error> {
    let mut fields = Vec::new();
    let mut digits = Vec::new();
    let mut skipped = Vec::new();
    for forms in by_name(columns) {
        let name = &forms[0].1.name;
        let chosen = input.types.get(name).copied();
        let Some(kind) = kind(&forms, chosen)? else {
            skipped.push(name.clone());
            continue;
        };
        let is_blank = |it: &&Evidence| matches!(it, Evidence::Sampled(sample) if sample.kind().is_none());
        let evidence = || forms.iter().map(|(_, found)| &found.kind).filter(|it| !is_blank(it));
        let is_narrow = |it: &Evidence| matches!(it, Evidence::Float32);
        // As in DuckDB, doubles go before floats of 32 bits, those before decimals, and those before integers.
        let has_doubles =
            chosen.is_some() || evidence().any(|it| matches!(it, Evidence::Declared(Kind::Float)));
        let has_narrow = kind == Kind::Float && evidence().any(is_narrow);
        let size = match input.decimals.get(name) {
            Some(&Some(precision)) => Some(Size::chosen(precision)),
            Some(None) => Size::of(&forms, true),
            None if kind == Kind::Float && !has_doubles && !has_narrow => Size::of(&forms, false),
            None => None,
        };
        let is_whole_decimal = kind == Kind::Int
            && chosen.is_none()
            && evidence().any(|it| matches!(it, Evidence::WholeDecimal));
        if let Some(Size { places, .. }) = size {
            // Only a type that was asked for refuses a value. Any other keeps it whole, and fails the sums that cannot hold it.
            let places = places.filter(|_| chosen.is_some());
            digits.push(Field { places, ..Field::new(decimal::digits_name(name), Kind::Text) });
        }
        fields.push(Field {
            precision: size.and_then(|size| size.precision),
            places: size.map_or(is_whole_decimal.then_some(0), |size| size.places),
            is_ordered: chosen.is_none() && evidence().any(|it| matches!(it, Evidence::Ordered)),
            is_zoned: kind == Kind::Timestamp && chosen.is_none() && sampled(&forms).clocks[1].is_some(),
            unit: evidence().filter(|_| chosen.is_none()).find_map(|it| match it {
                Evidence::Duration(unit) => Some(unit.clone()),
                _ => None,
            }),
            is_float32: has_narrow && size.is_none() && (!has_doubles || evidence().all(is_narrow)),
            is_untyped: chosen.is_none() && evidence().next().is_none(),
            is_padded: kind == Kind::Text && evidence().any(|it| matches!(it, Evidence::Padded)),
            ..Field::new(name, kind)
        });
    }
    fields.extend(digits);
    Ok((fields, skipped))
}

/// What a decimal's [`Field`] says of its size.
#[derive(Clone, Copy)]
struct Size {
    precision: Option<decimal::Precision>,
    places: Option<u8>,
}

impl Size {
    /// That of text with so many `places`. It is given no precision unless it `is_long`, so that it is written as doubles.
    fn of_text(places: usize, is_long: bool) -> Self {
        let places = places as u8;
        Self { precision: is_long.then_some([decimal::USUAL_DIGITS as u8, places]), places: Some(places) }
    }

    fn chosen([digits, places]: decimal::Precision) -> Self {
        Self::of_text(places.into(), usize::from(digits) > decimal::FLOAT_DIGITS)
    }

    /// That which holds a column's numbers in all its `forms`, if they are decimals, as they are if that type `is_chosen`.
    fn of(forms: &[(&File, &Found)], is_chosen: bool) -> Option<Self> {
        // A decimal without a fraction passes for an integer.
        const OF_AN_INTEGER: [usize; 2] = [decimal::USUAL_DIGITS, 0];
        let mut declared = Vec::new();
        let mut is_decimal = is_chosen;
        // Whether some file has values that are neither declared nor sampled, and whether any has sampled ones.
        let mut has_unseen = false;
        let mut has_text = false;
        for (_, found) in forms {
            match &found.kind {
                Evidence::Decimal(precision) => {
                    declared.push(precision.map(usize::from));
                    is_decimal = true;
                }
                Evidence::Declared(Kind::Int) | Evidence::WholeDecimal => declared.push(OF_AN_INTEGER),
                Evidence::Sampled(sample) => has_text |= sample.kind().is_some(),
                _ => has_unseen = true,
            }
        }
        if !has_text && !has_unseen && !declared.is_empty() {
            return is_decimal.then(|| Self { precision: decimal::covering(declared), places: None });
        }
        let amounts = sampled(forms).amounts;
        let others = declared.iter().map(|&[_, places]| places).chain(has_unseen.then_some(MOST_PLACES));
        let places = amounts.places(is_chosen).map(|places| others.fold(places, usize::max));
        match places.filter(|&places| places <= decimal::USUAL_DIGITS) {
            Some(places) => Some(Self::of_text(places, amounts.has_long || (is_chosen && has_unseen))),
            // The reader then names the value that does not fit.
            None if is_chosen => Some(Self::of_text(MOST_PLACES, true)),
            None => is_decimal.then_some(Self { precision: None, places: None }),
        }
    }
}

/// The `chosen` kind of a column, or else the narrowest that holds its values in all its `forms`, unless none can.
fn kind(forms: &[(&File, &Found)], chosen: Option<Kind>) -> Result<Option<Kind>, Error> {
    let name = &forms[0].1.name;
    if decimal::owner(name).is_some() {
        return Ok(None);
    }
    let mut kinds = Vec::new();
    let sampled = sampled(forms);
    for &(file, found) in forms {
        match &found.kind {
            Evidence::Declared(kind) => kinds.push((file, *kind)),
            Evidence::Decimal(_) | Evidence::Float32 => kinds.push((file, Kind::Float)),
            Evidence::Uuid | Evidence::Padded | Evidence::Ordered => kinds.push((file, Kind::Text)),
            Evidence::Duration(_) | Evidence::WholeDecimal => kinds.push((file, Kind::Int)),
            Evidence::Sampled(_) => {}
            Evidence::Unsupported => return Ok(None),
        }
    }
    if chosen.is_some() {
        return Ok(chosen);
    }
    let Some(&(first, first_kind)) = kinds.first() else {
        return Ok(Some(sampled.kind().unwrap_or(Kind::Text)));
    };
    let declared = kinds.iter().try_fold(first_kind, |all, &(file, kind)| {
        let clash = || Error::at(file, format!("`{name}` is {kind} here, but {first_kind} in {first}"));
        wider(all, kind).ok_or_else(clash)
    })?;
    Ok(sampled.kind().and_then(|kind| wider(declared, kind)).or(Some(declared)))
}

/// Names the first few columns that no property can hold. A snapshot's warnings are in the catalogue and in every list of
/// snapshots, so each quotes only the start of a name too.
fn left_out(names: &[String]) -> Vec<String> {
    const MOST_NAMED: usize = 50;
    let warn = |name| format!("the column `{name:.200}` was left out; a property cannot have its type");
    let others = names.len().checked_sub(MOST_NAMED).filter(|&others| others > 0);
    let others = others
        .map(|count| format!("{count} more columns were left out, since a property cannot have their types"));
    names.iter().take(MOST_NAMED).map(warn).chain(others).collect()
}

impl Join {
    /// That of some vertex `tables`, which together have these `fields`.
    pub(crate) fn of(fields: &[Field], tables: &[Properties]) -> Self {
        let mut owners = BTreeMap::<_, usize>::new();
        for field in tables.iter().flat_map(|table| &table.kept) {
            *owners.entry(&field.name).or_default() += 1;
        }
        let shared = (0..fields.len()).filter(|&number| owners[&fields[number].name] > 1).collect();
        Self { tables: if tables.len() > 1 { tables.len() } else { 0 }, shared }
    }
}

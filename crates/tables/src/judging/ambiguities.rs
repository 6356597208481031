//! Columns whose surveys could be read in two ways that give different answers. Each is refused with the flag that settles it.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::columns::{Field, Kind};
use phantom_format::uuids;
use phantom_store::file::File;

use crate::survey::{self, Evidence, Found};
use crate::text::nulls;
use crate::text::sample::Sample;
use crate::{Error, Input};

/// A column of text with at least this many numbers for each other value was probably meant to hold numbers.
const NUMBERS_FOR_A_STRAY: u64 = 9;
/// So many spellings of one name are compared.
const MOST_SPELLINGS: usize = 50;

/// Fails if one of the `properties` is in doubt, which are read from some of these `columns`.
pub fn refuse_properties(
    input: &Input,
    columns: Vec<(&File, &Found)>,
    properties: &[Field],
) -> Result<(), Error> {
    let has_decimal_commas = columns
        .iter()
        .any(|(_, found)| matches!(&found.kind, Evidence::Sampled(it) if it.floats.has_decimal_comma));
    let read = BTreeMap::from_iter(properties.iter().map(|field| (&field.name, field.kind)));
    for forms in survey::by_name(columns.iter().copied().filter(|(_, found)| read.contains_key(&found.name)))
    {
        refuse_other_units(&forms)?;
        refuse_bare_uuids(&forms)?;
        let is_sampled = |(_, found): &(_, &Found)| matches!(found.kind, Evidence::Sampled(_));
        let Some((file, Found { name, .. })) = forms.iter().copied().find(is_sampled) else { continue };
        let doubt = match read[name] {
            _ if input.types.contains_key(name) => None,
            Kind::Text if forms.iter().all(is_sampled) => stray_words(name, survey::sampled(&forms)),
            Kind::Timestamp => mixed_zones(name, survey::sampled(&forms)),
            Kind::Float => {
                let sample = survey::sampled(&forms);
                sample.floats.doubt(name, has_decimal_commas, sample.has_integer)
            }
            _ => None,
        };
        doubt.map_or(Ok(()), |reason| Err(Error::at(file, reason)))?;
    }
    refuse_other_capitals(input, columns, |name| read.contains_key(name))
}

/// A warning for each of the first few `properties` that is text only because of some odd fields in these `columns`.
pub fn odd_fields<'a>(
    input: &Input,
    columns: impl Iterator<Item = (&'a File, &'a Found)>,
    properties: &[Field],
) -> Vec<String> {
    const MOST_NAMED: usize = 10;
    let inferred =
        properties.iter().filter(|it| it.kind == Kind::Text && !input.types.contains_key(&it.name));
    let names = BTreeSet::from_iter(inferred.map(|field| &field.name));
    let warning = |forms: Vec<(&File, &Found)>| {
        let name = &forms[0].1.name;
        let sample = survey::sampled(&forms);
        let is_sampled = forms.iter().all(|(_, found)| matches!(found.kind, Evidence::Sampled(_)));
        let (most, odd) = sample.odd_field().filter(|_| is_sampled)?;
        Some(format!(
            "`{name:.200}` is text, because it has {odd:?} among its {most}; correct that value, pass --null if it stands for \
             NULL, or --type {name:.200}=text if text is meant"
        ))
    };
    let columns = survey::by_name(columns.filter(|(_, found)| names.contains(&found.name)));
    columns.into_iter().filter_map(warning).take(MOST_NAMED).collect()
}

/// Why the column `name` may be in two zones, if only some of its times say theirs.
fn mixed_zones(name: &str, sample: Sample) -> Option<String> {
    let [Some(bare), Some(zoned)] = sample.clocks else { return None };
    Some(format!(
        "`{name:.200}` has {zoned:?} with a zone, and {bare:?} without one; give each time its zone, or pass \
         --type {name:.200}=timestamp if those without are in UTC"
    ))
}

/// Why the column `name` may not be text, if only a few words make it so.
fn stray_words(name: &str, sample: Sample) -> Option<String> {
    let Sample { numbers, others, stray, spelled_null, has_code, has_word, .. } = sample;
    if let Some(number) = stray.as_ref().filter(|_| numbers > 0 && !has_word && !has_code) {
        return Some(format!(
            "`{name:.200}` has {number:?} among its numbers, which would make all of them text; write it as plainly as \
             -1234.5, or pass --decimal-comma if commas come before fractions, or --type {name:.200}=text"
        ));
    }
    let is_stray = |word: &String| {
        let may_be_null = word == "?" || nulls::may_mean_null(word.as_bytes());
        !has_code && numbers >= others * if may_be_null { 1 } else { NUMBERS_FOR_A_STRAY }
    };
    let (word, place) = match numbers + others {
        0 => (spelled_null?, "and nothing else"),
        _ => (stray.filter(is_stray)?, "among its numbers"),
    };
    Some(format!(
        "`{name:.200}` has {word:?} {place}; if that stands for NULL, pass --null '{word}', and if not, --type {name:.200}=text"
    ))
}

/// Fails if one file spells a column that is read in other capitals than another, which would make two columns of it.
fn refuse_other_capitals(
    input: &Input,
    columns: Vec<(&File, &Found)>,
    is_read: impl Fn(&String) -> bool,
) -> Result<(), Error> {
    fn folded(name: &str) -> impl Iterator<Item = char> {
        name.chars().flat_map(char::to_lowercase)
    }
    let mut columns = Vec::from_iter(columns.into_iter().map(|(file, found)| (&found.name, file)));
    columns.sort_by(|(a, _), (b, _)| folded(a).cmp(folded(b)));
    let refusal = |alike: &[(&String, &File)]| {
        let (name, file) = alike.iter().find(|(name, _)| is_read(name))?;
        let is_in_file = |other| alike.iter().any(|(name, place)| name == other && place == file);
        let is_typed = |name| input.types.contains_key(name);
        let mut others = alike.iter().take(MOST_SPELLINGS);
        let (other, other_file) =
            others.find(|(other, _)| !(is_in_file(other) || (is_typed(*name) && is_typed(*other))))?;
        let reason = format!(
            "it has `{other:.200}`, and {file} has `{name:.200}`; spell them alike, or if they are two columns, give each a --type"
        );
        Some(Error::at(other_file, reason))
    };
    columns.chunk_by(|(a, _), (b, _)| folded(a).eq(folded(b))).find_map(refusal).map_or(Ok(()), Err)
}

/// Fails if text spells a UUID in another way than those are read which another of the `id_columns` declares.
pub fn refuse_respelled_uuids(id_columns: &[(&File, &Found)]) -> Result<(), Error> {
    let Some((first, _)) = id_columns.iter().find(|(_, found)| matches!(found.kind, Evidence::Uuid)) else {
        return Ok(());
    };
    let is_respelled =
        |id: &str| uuids::usual_spelling(id.as_bytes()).is_some_and(|usual| usual != id.as_bytes());
    id_columns.iter().try_for_each(|(file, found)| match &found.kind {
        Evidence::Sampled(Sample { stray: Some(id), .. }) if is_respelled(id) => Err(Error::at(
            file,
            format!(
                "the id {id:?} is none of the UUIDs in {first}, which are read in small letters and with hyphens; \
                 spell it so, or if it is another id, pass --string-ids"
            ),
        )),
        _ => Ok(()),
    })
}

/// Whether string ids in these `columns` may be integers, of which some have been written as floats.
pub fn may_be_integers(columns: &[(&File, &Found)]) -> bool {
    let sample = |(_, found): &(_, &Found)| match &found.kind {
        Evidence::Sampled(sample) => (sample.has_integer, sample.has_fraction),
        _ => (true, false),
    };
    columns.iter().map(sample).any(|(has_integer, _)| has_integer)
        && !columns.iter().map(sample).any(|(_, has_fraction)| has_fraction)
}

/// Fails if the `forms` of one column count time in different units.
fn refuse_other_units(forms: &[(&File, &Found)]) -> Result<(), Error> {
    let mut units = forms.iter().filter_map(|(file, Found { name, kind })| match kind {
        Evidence::Duration(unit) => Some((file, name, unit)),
        _ => None,
    });
    let Some((first, _, its_unit)) = units.next() else { return Ok(()) };
    let Some((file, name, unit)) = units.find(|(_, _, unit)| *unit != its_unit) else { return Ok(()) };
    Err(Error::at(file, format!("`{name}` counts {unit} here, but {its_unit} in {first}")))
}

/// Fails if some of the `columns` that become one hold UUIDs, which are spelled out, and others bytes, which are not.
pub fn refuse_bare_uuids(columns: &[(&File, &Found)]) -> Result<(), Error> {
    let uuids = columns.iter().find(|(_, found)| matches!(found.kind, Evidence::Uuid));
    let bytes = columns.iter().find(|(_, found)| matches!(found.kind, Evidence::Declared(Kind::Bytes)));
    let Some(((first, _), (file, Found { name, .. }))) = uuids.zip(bytes) else { return Ok(()) };
    Err(Error::at(file, format!("`{name}` is bytes here, which would not equal the UUIDs in {first}")))
}

//! Ids that are made of several columns, such as a bank and an account.
//!
//! The last column is read as any column of ids is. The *leading* ones are read after all of a table's other fields, and are put
//! before it with a colon after each.

use std::io::Write;

use phantom_format::columns::{Column, Strings, Value};

use crate::{Error, Ids, SpecTable};

/// What parts the names of an id's columns, and what parts their values.
const BETWEEN_NAMES: char = ',';
const BETWEEN_VALUES: u8 = b':';
/// The most columns that one id may have.
pub const MOST_COLUMNS: usize = 8;

/// The name of one column, if a `list` is that in double quotes.
fn unquoted(list: &str) -> Option<&str> {
    list.strip_prefix('"')?.strip_suffix('"').filter(|name| name.contains(BETWEEN_NAMES))
}

fn bare_lists(tables: &[SpecTable]) -> impl Iterator<Item = &String> {
    let names = tables.iter().flat_map(|table| &table.ids).filter_map(|(name, _)| name.as_ref());
    names.filter(|name| name.contains(BETWEEN_NAMES) && unquoted(name).is_none())
}

/// Whether some id's name could be that of one column or of several.
pub fn has_bare_list(tables: &[SpecTable]) -> bool {
    bare_lists(tables).next().is_some()
}

/// The error for `tables` that can be read in both ways.
pub fn ambiguity(tables: &[SpecTable]) -> Error {
    let list = bare_lists(tables).next().map_or("", String::as_str);
    Error::Options(format!(
        "`{list:.200}` names one column, and also several; write '\"{list:.200}\"' for the one, or '{:.200}' for the others",
        list.replace(BETWEEN_NAMES, " , ")
    ))
}

/// The same `tables` with each list of names taken apart and each quoted name without its quotes, if they have either.
pub fn taken_apart(tables: &[SpecTable]) -> Option<Vec<SpecTable>> {
    let has_comma =
        |(name, _): &(Option<String>, _)| name.as_ref().is_some_and(|name| name.contains(BETWEEN_NAMES));
    let mut tables = tables.iter().flat_map(|table| &table.ids).any(has_comma).then(|| tables.to_vec())?;
    for SpecTable { ids, leading, .. } in &mut tables {
        let take_leading = |(name, _): &mut (Option<String>, _)| {
            if let Some(one) = name.as_deref().and_then(unquoted) {
                *name = Some(one.to_owned());
                return Vec::new();
            }
            let Some((first, last)) = name.as_ref().and_then(|list| list.rsplit_once(BETWEEN_NAMES)) else {
                return Vec::new();
            };
            let first = Vec::from_iter(first.split(BETWEEN_NAMES).map(|name| name.trim().to_owned()));
            *name = Some(last.trim().to_owned());
            first
        };
        *leading = ids.iter_mut().map(take_leading).collect();
    }
    Some(tables)
}

/// The ids that some `leading` columns, each with its name, make with the `last`. None has a NULL.
pub fn join(leading: &[(&str, Column)], last: Ids) -> Result<Ids, String> {
    if leading.is_empty() {
        return Ok(last);
    }
    let last = Column::from(last);
    let mut bytes = Vec::new();
    let mut ends = vec![0];
    for row in 0..last.len() {
        for (name, column) in leading {
            let start = bytes.len();
            spell(column.get(row), &mut bytes);
            if bytes[start..].contains(&BETWEEN_VALUES) {
                let value = format!("{:.100}", String::from_utf8_lossy(&bytes[start..]));
                return Err(format!(
                    "`{name}` is {value:?}, and a colon may stand only in an id's last column, or two ids could become one"
                ));
            }
            bytes.push(BETWEEN_VALUES);
        }
        spell(last.get(row), &mut bytes);
        ends.push(bytes.len());
    }
    Ok(Ids::Text(Strings::from_iter(ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]))))
}

fn spell(value: Value, bytes: &mut Vec<u8>) {
    match value {
        Value::String(text) => bytes.extend_from_slice(text),
        Value::Int(number) => write!(bytes, "{number}").expect("a vector takes any bytes"),
        Value::Null | Value::Float(_) => unreachable!("ids are integers or text"),
    }
}

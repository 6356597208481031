//! Which of the edge table's columns may be kept.

use std::collections::BTreeSet;

use phantom_format::columns::Kind;

use super::findings::Findings;
use crate::edge_rows::MOST_COLUMNS;
use crate::survey::by_name;
use crate::{Error, IdKind, Input, left_out_for_ids};

/// Fails unless the edge `tables` have columns with these `names` that may be kept.
pub(crate) fn check(names: &[String], tables: &[Findings]) -> Result<(), Error> {
    let refuse = |reason: String| Err(Error::Options(format!("--edge-columns: {reason}")));
    if names.len() > MOST_COLUMNS {
        return refuse(format!("at most {MOST_COLUMNS} can be kept"));
    }
    let offered = || tables.iter().flat_map(Findings::offered);
    let mut seen = BTreeSet::new();
    for name in names {
        if tables.iter().flat_map(|table| &table.ids).any(|end| end.name == name) {
            return refuse(format!("`{name:.200}` holds ids, which are always kept; leave it out"));
        }
        if name == "src" || name == "dst" {
            return refuse(format!(
                "`{name}` stands for an edge's end in filters and answers; rename it to keep it"
            ));
        }
        if !seen.insert(name) {
            return refuse(format!("`{name:.200}` is named twice"));
        }
        if !offered().any(|(_, found)| found.name == *name) {
            let known = by_name(offered()).into_iter().take(20);
            let known = Vec::from_iter(known.map(|forms| format!("`{:.100}`", forms[0].1.name)));
            let known = if known.is_empty() { "only its ids".to_owned() } else { known.join(", ") };
            return refuse(format!("there is no column `{name:.200}`; the edge table has {known}"));
        };
    }
    Ok(())
}

/// A warning for `src` and for `dst`, if one of the edge `tables` has such a column and that end is read from another.
pub(crate) fn named_like_ends(input: &Input, tables: &[Findings], id_kind: IdKind) -> Vec<String> {
    let warning = |(end, name): (usize, &str)| {
        let table = tables.iter().find(|table| table.ids[end].name != name && table.has(name))?;
        let ids = table.ids[end].name;
        // With the ends swapped the column holds ids, whose type this must not change.
        let kind = if table.ids[1 - end].name == name { id_kind.kind() } else { Kind::Text };
        Some(format!(
            "{} `{name}` stands for `{ids:.200}` in answers; rename it to keep it, or pass --type {name}={kind} to let jobs call \
             `{ids:.200}` so too",
            left_out_for_ids(name)
        ))
    };
    let ends = ["src", "dst"].into_iter().enumerate();
    ends.filter(|(_, name)| !input.types.contains_key(*name)).filter_map(warning).collect()
}

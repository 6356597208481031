//! The names of some columns as one text, for a flag or a URL.
//!
//! Commas part them. A name that has one goes in double quotes, in which a quote is doubled.

/// The names in some `lists`.
pub fn split(lists: &[String]) -> Vec<String> {
    let mut names = Vec::new();
    for mut rest in lists.iter().map(|list| Some(list.as_str())) {
        while let Some(list) = rest {
            let (bare, after) = list.split_at(list.find(',').unwrap_or(list.len()));
            let (name, after) = quoted(list).unwrap_or((bare.to_owned(), after));
            names.push(name);
            rest = after.strip_prefix(',');
        }
    }
    names
}

/// The list of some `names`.
pub fn join(names: &[String]) -> String {
    let spell = |name: &String| match name.contains(',') || name.starts_with('"') {
        true => format!("\"{}\"", name.replace('"', "\"\"")),
        false => name.clone(),
    };
    Vec::from_iter(names.iter().map(spell)).join(",")
}

/// The first name of a `list` and what follows it, if all of that name is in quotes.
fn quoted(list: &str) -> Option<(String, &str)> {
    let mut parts = Vec::new();
    let mut rest = list;
    while parts.is_empty() || !(rest.is_empty() || rest.starts_with(',')) {
        let (part, after) = rest.strip_prefix('"')?.split_once('"')?;
        parts.push(part);
        rest = after;
    }
    Some((parts.join("\""), rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_comes_through_a_list() {
        let names = ["a", "b, c", "\"d\"", "5\" disk", "\",\"", "\"e"].map(String::from);
        assert_eq!(split(&[join(&names)]), names);
        assert_eq!(split(&["a,\"b,c\"".into(), "\"d\" e,f".into()]), ["a", "b,c", "\"d\" e", "f"]);
    }
}

//! The columns that a text could name.

use std::collections::BTreeSet;

use super::tokens::{Token, Tokens};
use crate::calls::Calculation;
use crate::parse::parse;

/// The columns that `text` reads as an expression or a value of aggregates, with their qualifiers, as in `other.risk`.
///
/// Of any other text it gives each word that is neither a function nor the type of a literal, so no later grammar is forgotten.
pub fn names_in(text: &str) -> impl Iterator<Item = String> {
    let parsed = in_expression(text).or_else(|| in_calculation(text));
    let mut tokens = Tokens::new(text).ok().filter(|_| parsed.is_none());
    parsed.into_iter().flatten().chain(std::iter::from_fn(move || next_name(tokens.as_mut()?)).fuse())
}

fn in_expression(text: &str) -> Option<BTreeSet<String>> {
    Some(parse(text).ok()?.columns().into_iter().map(str::to_owned).collect())
}

fn in_calculation(text: &str) -> Option<BTreeSet<String>> {
    let Calculation { calls, rest } =
        Calculation::parse(text).or_else(|_| Calculation::parse_over_frames(text)).ok()?;
    let is_call = |name: &&str| calls.iter().any(|(_, stand_in)| stand_in == name);
    let mut names = BTreeSet::from_iter(rest.columns().into_iter().filter(|it| !is_call(it)).map(Into::into));
    for (call, _) in calls.iter().filter(|(call, _)| !call.argument.is_empty()) {
        names.extend(in_expression(&call.argument)?);
    }
    Some(names)
}

fn next_name(tokens: &mut Tokens) -> Option<String> {
    let mut parts = Vec::new();
    loop {
        match tokens.advance().ok()? {
            Token::End => return None,
            Token::Word(_) if tokens.is("(") || matches!(tokens.peek(), Token::Text(_)) => parts.clear(),
            Token::Word(part) => parts.push(part.to_owned()),
            Token::QuotedName(part) => parts.push(part.into_owned()),
            _ => parts.clear(),
        }
        if !parts.is_empty() && !tokens.eat(".").ok()? {
            return Some(parts.join("."));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_found_however_they_are_written_and_literals_are_not_names() {
        let text = "abs(a) > `b c` /* ' */ OR other . \"d\"\"\" = 'e' -- f\n OR g < DATE '2026-01-01'";
        assert_eq!(Vec::from_iter(names_in(text)), ["a", "b c", "g", "other.d\""]);
    }

    #[test]
    fn a_word_of_sql_is_a_name_only_where_it_stands_for_a_column() {
        for (text, names) in [
            ("CASE WHEN ts > at - INTERVAL 7 DAY THEN TRUE END", &["at", "ts"][..]),
            ("CASE day WHEN 1 THEN end END + INTERVAL (hour) WEEK", &["day", "end", "hour"]),
            ("sum(a) FILTER (WHERE b > c - INTERVAL 1 DAY) / count(*)", &["a", "b", "c"]),
            ("amount / avg(other.pay) OVER day", &["amount", "other.pay"]),
            ("no such day", &["no", "such", "day"]),
        ] {
            assert_eq!(Vec::from_iter(names_in(text)), names, "{text}");
        }
    }
}

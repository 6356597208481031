//! The columns that a text could name, found from its tokens alone.
//!
//! This knows no grammar, so it holds for every kind of expression that is made of those tokens.

use super::tokens::{Token, Tokens};

/// Each name in `text` that is neither a function nor the type of a literal, with its qualifiers, as in `other.risk`.
/// Keywords are among them. They end where the text can no longer be cut into tokens, and so is no expression.
pub fn names_in(text: &str) -> impl Iterator<Item = String> {
    let mut tokens = Tokens::new(text).ok();
    std::iter::from_fn(move || next_name(tokens.as_mut()?)).fuse()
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
        assert_eq!(Vec::from_iter(names_in(text)), ["a", "b c", "OR", "other.d\"", "OR", "g"]);
    }
}

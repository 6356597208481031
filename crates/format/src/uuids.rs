//! The ways in which one UUID is written.
//!
//! Ids and text are compared by their bytes, and a column of UUIDs is read in the *usual* spelling: small letters, with hyphens. Other
//! systems print capitals, braces or no hyphens. Whatever fails to find a UUID asks here whether it has missed another spelling of it,
//! and then fails instead of answering that there is nothing.

const DIGITS: usize = 32;
/// With hyphens.
pub const LETTERS: usize = DIGITS + 4;

/// The usual spelling of `text`, if it is a UUID.
pub fn usual_spelling(text: &[u8]) -> Option<[u8; LETTERS]> {
    let text = Some(text).filter(|text| (DIGITS..=LETTERS + "{}".len()).contains(&text.len()))?;
    let mut digits = text.iter().filter(|byte| !b"-{}".contains(byte));
    let mut usual = [b'-'; LETTERS];
    for (_, letter) in usual.iter_mut().enumerate().filter(|(at, _)| ![8, 13, 18, 23].contains(at)) {
        *letter = digits.next().filter(|it| it.is_ascii_hexdigit())?.to_ascii_lowercase();
    }
    digits.next().is_none().then_some(usual)
}

/// The spellings in which systems print `text`, if it is a UUID.
pub fn spellings(text: &str) -> Vec<String> {
    let Some(usual) = usual_spelling(text.as_bytes()) else { return Vec::new() };
    let usual = String::from_iter(usual.map(char::from));
    let forms = [format!("{{{usual}}}"), usual.replace('-', ""), usual];
    forms.into_iter().flat_map(|form| [form.to_ascii_uppercase(), form]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_has_the_same_usual_one_and_other_text_has_none() {
        let usual = "550e8400-e29b-41d4-a716-446655440000";
        let all = spellings("{550E8400e29b41d4a716446655440000}");
        assert!(all.contains(&usual.to_uppercase()));
        assert!(all.iter().all(|it| usual_spelling(it.as_bytes()).unwrap() == usual.as_bytes()));
        for other in [&usual[1..], &format!("{usual}0"), &usual.replace('e', "g")] {
            assert_eq!(usual_spelling(other.as_bytes()), None, "{other}");
        }
    }
}

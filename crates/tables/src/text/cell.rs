//! One field of a record, before it has a kind.

/// One field of the current record.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub text: &'a [u8],
    pub quoted: bool,
}

/// As much of a field or a line as a message can hold.
pub fn excerpt(text: &[u8]) -> String {
    String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()).into()
}

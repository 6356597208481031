//! Lines that start with `#`, which may also be rows or headers whose first field does.

use super::records::{Cell, MOST_FIELDS};
use super::value;

/// A comment, cut into the fields that it would have as a row.
pub struct Comment<'a> {
    /// Without their outer quotes. The first starts with `#`.
    pub fields: Vec<&'a [u8]>,
    delimiter: u8,
    /// Whether it ends inside quotes, so that as a row it would go on in the next line.
    is_open: bool,
}

impl<'a> Comment<'a> {
    pub fn new(line: &'a [u8], delimiter: u8) -> Self {
        let is_spaced = delimiter == b' ';
        let mut is_open = false;
        let mut may_open = true;
        let ends_field = |&byte: &u8| {
            let is_delimiter = byte == delimiter || (is_spaced && byte.is_ascii_whitespace());
            if byte == b'"' && (is_open || may_open) {
                // Of two quotes that stand for one, the second opens the field again.
                is_open = !is_open;
                may_open = true;
            } else if !is_open {
                may_open = is_delimiter || (may_open && byte.is_ascii_whitespace());
            }
            is_delimiter && !is_open
        };
        let mut fields: Vec<_> = line.split(ends_field).map(<[u8]>::trim_ascii).take(MOST_FIELDS).collect();
        if is_spaced {
            fields.retain(|field| !field.is_empty());
            let remark = fields.iter().skip(1).position(|field| field.starts_with(b"#"));
            fields.truncate(remark.map_or(fields.len(), |before| before + 1));
        }
        for field in &mut fields {
            *field = field.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(field);
        }
        Self { fields, delimiter, is_open }
    }

    /// Whether a space follows its `#`, as in most remarks.
    pub fn is_prose(&self) -> bool {
        matches!(self.fields[0], [b'#', b' ' | b'\t', ..])
            || (self.delimiter == b' ' && self.fields[0] == b"#")
    }

    /// Whether it could be a row of a table that has numbers in the columns that are `numeric`.
    pub fn looks_like_row(&self, numeric: &[bool]) -> bool {
        let width = numeric.len();
        let has_width = self.fields.len() == width || (self.is_open && self.fields.len() < width);
        has_width && (!self.is_prose() || (width > 1 && self.delimiter != b' ' && self.has_numbers(numeric)))
    }

    /// Whether those of its fields that are in `numeric` columns could be numbers.
    pub fn has_numbers(&self, numeric: &[bool]) -> bool {
        let fits = |(&text, is_numeric): (_, &bool)| {
            !is_numeric || value::may_be_number(Cell { text, quoted: false })
        };
        self.fields.iter().zip(numeric).all(fits)
    }

    /// The names that it would give as a header that has been commented out.
    pub fn names(&self) -> Vec<&'a [u8]> {
        let first = self.fields[0][1..].trim_ascii();
        let first = first.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(first);
        let first = Some(first).filter(|name| !name.is_empty());
        first.into_iter().chain(self.fields[1..].iter().copied()).collect()
    }
}

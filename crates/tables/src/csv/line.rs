//! One line cut into fields by itself, to see whether it could be a row or a header.

use crate::text::dialect::Syntax;
use crate::text::value;

/// Bounds the list of a record's fields, which takes 24 bytes for each delimiter.
pub const MOST_FIELDS: usize = 1 << 16;

/// A line, as the fields that it would have as a row.
pub struct Line<'a> {
    /// Without their outer quotes.
    pub fields: Vec<&'a [u8]>,
    /// Whether it ends inside quotes, so that as a row it would go on in the next line.
    pub is_open: bool,
}

/// What a file's rows have in common.
#[derive(Clone)]
pub struct Shape {
    pub width: usize,
    /// The positions of the ids, if those are integers.
    pub integers: Vec<usize>,
}

impl Shape {
    /// Whether a row could begin with this `line`, with escapes or without. The samples need not have shown a file to have those.
    pub fn may_begin_with(&self, line: &[u8], syntax: &Syntax) -> bool {
        let escape = syntax.escape.map_or(b'\\', |escape| escape.byte);
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        let mut is_escaped = false;
        let mask = |&byte: &u8| {
            let was_escaped = is_escaped;
            is_escaped = byte == escape && !was_escaped;
            if was_escaped { b'_' } else { byte }
        };
        let masked = Vec::from_iter(line.strip_suffix(b"\r").unwrap_or(line).iter().map(mask));
        let mut escaped = Line::new(&masked, syntax.delimiter, syntax.quote);
        escaped.is_open |= is_escaped && syntax.escape.is_some();
        escaped.fits(self) || Line::new(line, syntax.delimiter, syntax.quote).fits(self)
    }
}

impl<'a> Line<'a> {
    pub fn new(line: &'a [u8], delimiter: u8, quote: Option<u8>) -> Self {
        let is_spaced = delimiter == b' ';
        let mut is_open = false;
        let mut may_open = true;
        let ends_field = |&byte: &u8| {
            let is_delimiter = byte == delimiter || (is_spaced && byte.is_ascii_whitespace());
            if Some(byte) == quote && (is_open || may_open) {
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
            let remark = fields.iter().skip(1).position(|field| field == b"#");
            fields.truncate(remark.map_or(fields.len(), |before| before + 1));
        }
        for field in &mut fields {
            *field = unquoted(field, quote);
        }
        Self { fields, is_open }
    }

    /// Whether it could be a row of this `shape`.
    pub fn fits(&self, shape: &Shape) -> bool {
        let has_width = self.fields.len() == shape.width || (self.is_open && self.fields.len() < shape.width);
        has_width && self.has_integers(shape)
    }

    /// Whether it has numbers, or nothing, wherever rows of this `shape` have integer ids.
    pub fn has_integers(&self, shape: &Shape) -> bool {
        let ids = shape.integers.iter().filter_map(|&position| self.fields.get(position));
        ids.copied().all(value::may_be_number)
    }

    /// Whether it starts with so many numbers.
    pub fn starts_with_numbers(&self, count: usize) -> bool {
        self.fields.get(..count).is_some_and(|ids| ids.iter().copied().all(value::is_number))
    }

    /// Whether as a header it would have this `name`, which may be that of a repeat, such as `Account.1`.
    fn has_name(&self, name: &str) -> bool {
        let count = |name: &str| self.fields.iter().filter(|field| **field == name.as_bytes()).count();
        let is_repeat = |(name, number): (&str, &str)| number.parse().is_ok_and(|it: usize| it < count(name));
        count(name) > 0 || name.rsplit_once('.').is_some_and(is_repeat)
    }

    /// Whether it has a field for each of these `names`.
    pub fn has_all<'n>(&self, mut names: impl Iterator<Item = &'n str>) -> bool {
        names.all(|name| self.has_name(name))
    }
}

fn unquoted(field: &[u8], quote: Option<u8>) -> &[u8] {
    match field {
        [first, text @ .., last] if Some(*first) == quote && first == last => text,
        _ => field,
    }
}

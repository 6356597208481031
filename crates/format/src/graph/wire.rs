//! Variable-length integers, and a reader that never runs off its bytes.

/// Bytes that are not what their decoder expects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stored data is malformed: {0}")]
pub struct Malformed(pub &'static str);

pub(crate) fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed(otherwise)) }
}

/// Appends `value` seven bits a byte, low bits first.
pub(crate) fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// What is left to decode.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed("it ends early"))
    }

    pub fn byte(&mut self) -> Result<u8, Malformed> {
        Ok(self.take(1)?[0])
    }

    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("a number is too long"))
    }

    /// A count that cannot exceed `limit`, so that it is safe to allocate for.
    pub fn count(&mut self, limit: usize) -> Result<usize, Malformed> {
        let count = self.varint()?;
        ensure(count <= limit as u64, "a count is too large")?;
        Ok(count as usize)
    }

    pub fn finish(self) -> Result<(), Malformed> {
        ensure(self.0.is_empty(), "it has bytes left over")
    }
}

//! Variable-length integers (unsigned LEB128), as used in stored shards and in messages.
//!
//! A number takes seven bits a byte, low bits first. The top bit of a byte says that another follows.

/// Appends `value` in its shortest form.
#[inline]
pub fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Reads a number from the front of `bytes` and moves past it. Returns `None` if the bytes end first, or if
/// the number does not fit in 64 bits.
#[inline]
pub fn read(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            // The tenth byte has room for one bit only.
            return (shift < 63 || byte <= 1).then_some(value);
        }
    }
    None
}

/// As [`read`], for a number that must fit in 32 bits.
#[inline]
pub fn read_u32(bytes: &mut &[u8]) -> Option<u32> {
    read(bytes)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_at_every_length_are_read_back_and_cut_ones_are_refused() {
        for value in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut bytes = Vec::new();
            put(&mut bytes, value);
            let mut rest = &bytes[..];
            assert_eq!(read(&mut rest), Some(value));
            assert!(rest.is_empty());
            assert_eq!(read(&mut &bytes[..bytes.len() - 1]), None);
            assert_eq!(read_u32(&mut &bytes[..]), u32::try_from(value).ok());
        }
    }

    #[test]
    fn a_number_beyond_64_bits_is_refused() {
        let mut bytes = [0xff; 10];
        bytes[9] = 2;
        assert_eq!(read(&mut &bytes[..]), None);
        assert_eq!(read(&mut &[0x80; 11][..]), None);
    }
}

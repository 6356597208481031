//! The one checksum that Phantom uses, on disk and on the network.

/// The CRC-32C (Castagnoli) of `bytes`. Stored data depends on it, so the function can never change.
#[inline]
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_gives_the_published_check_value() {
        assert_eq!(super::checksum(b"123456789"), 0xe306_9283);
    }
}

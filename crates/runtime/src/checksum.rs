//! The one checksum that Phantom uses, on disk and on the network.

/// The CRC-32C (Castagnoli) of `bytes`. Stored data depends on it, so the function can never change.
#[inline]
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The [`checksum`] of bytes that come a few at a time.
pub struct RunningChecksum(crc_fast::Digest);

impl Default for RunningChecksum {
    fn default() -> Self {
        Self(crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi))
    }
}

impl RunningChecksum {
    /// Takes in the next bytes.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The checksum of all so far.
    pub fn value(&self) -> u32 {
        self.0.finalize() as u32
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_gives_the_published_check_value() {
        assert_eq!(super::checksum(b"123456789"), 0xe306_9283);
        let mut running = super::RunningChecksum::default();
        ["1234", "", "56789"].iter().for_each(|part| running.add(part.as_bytes()));
        assert_eq!(running.value(), 0xe306_9283);
    }
}

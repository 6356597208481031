//! The unit on every connection: a length, a CRC-32, and that many bytes.

use std::io;

use bytes::BufMut;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The bytes that precede a frame's body.
pub(crate) const PREFIX_BYTES: usize = 8;

/// The longest encoded request, response or message.
pub(crate) const MAX_MESSAGE_BYTES: usize = 256 << 20;

pub(crate) fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// The length is part of the sum, so that a run of zeros is not a valid empty frame.
fn checksum(body: &[u8]) -> u32 {
    phantom_runtime::checksum(body) ^ !(body.len() as u32)
}

/// The bytes to send before `body`.
pub(crate) fn prefix(body: &[u8]) -> [u8; PREFIX_BYTES] {
    (u64::from(checksum(body)) << 32 | body.len() as u64).to_le_bytes()
}

/// The prefix of a frame whose body has yet to be read.
pub(crate) struct Prefix {
    pub len: usize,
    checksum: u32,
}

impl Prefix {
    /// Reads a prefix, refusing a body longer than `limit` before any memory is set aside for it.
    pub async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let prefix = from.read_u64_le().await?;
        let len = prefix as u32 as usize;
        if len > limit {
            return Err(invalid(format!("a frame of {len} bytes, where at most {limit} are allowed")));
        }
        Ok(Self { len, checksum: (prefix >> 32) as u32 })
    }

    /// Appends the body to `buffer`, and checks it.
    pub async fn read_body(
        self,
        from: &mut (impl AsyncRead + Unpin),
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let start = buffer.len();
        buffer.reserve(self.len);
        let mut rest = (&mut *buffer).limit(self.len);
        while rest.has_remaining_mut() {
            if from.read_buf(&mut rest).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        if checksum(&buffer[start..]) != self.checksum {
            return Err(invalid("a frame does not match its checksum"));
        }
        Ok(())
    }
}

/// Reads one frame of at most `limit` bytes, and returns its body.
pub(crate) async fn read(from: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Vec<u8>> {
    let mut body = Vec::new();
    Prefix::read(from, limit).await?.read_body(from, &mut body).await?;
    Ok(body)
}

/// Writes one frame, in one system call if the socket has room. The caller flushes.
pub(crate) async fn write(to: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
    to.write_all_buf(&mut bytes::Buf::chain(&prefix(body)[..], body)).await
}

/// The frames that have passed one way on a connection. Each has its number mixed into its checksum, so that one which is
/// repeated or left out is not taken for the next. Empty frames only show that their sender lives, and have no number.
#[derive(Default)]
pub(crate) struct Sequence(u32);

impl Sequence {
    /// As [`write`].
    pub async fn write(&mut self, to: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
        to.write_all_buf(&mut bytes::Buf::chain(&self.prefix(body)[..], body)).await
    }

    /// The bytes to send before `body`, which is counted as sent.
    pub fn prefix(&mut self, body: &[u8]) -> [u8; PREFIX_BYTES] {
        let prefix = u64::from_le_bytes(prefix(body)) ^ u64::from(self.number_for(body.len())) << 32;
        self.count(body.len());
        prefix.to_le_bytes()
    }

    /// Appends the body of the next frame, of at most `limit` bytes, to `buffer`.
    pub async fn read(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        limit: usize,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let Prefix { len, checksum } = Prefix::read(from, limit).await?;
        Prefix { len, checksum: checksum ^ self.number_for(len) }.read_body(from, buffer).await?;
        self.count(len);
        Ok(())
    }

    fn number_for(&self, len: usize) -> u32 {
        if len == 0 { 0 } else { self.0.wrapping_add(1) }
    }

    fn count(&mut self, len: usize) {
        self.0 = self.0.wrapping_add(u32::from(len > 0));
    }
}

/// Encodes a message as MessagePack with field names. That is self-describing, so that any Serde type survives the trip.
pub(crate) fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    rmp_serde::to_vec_named(value).map_err(invalid)
}

pub(crate) fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(body).map_err(invalid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_flipped_bit_or_cut_goes_unnoticed() {
        let mut wire = Vec::new();
        write(&mut wire, b"work messages").await.unwrap();
        assert_eq!(read(&mut &wire[..], 100).await.unwrap(), b"work messages");
        for bit in 0..wire.len() * 8 {
            let mut damaged = wire.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&mut &damaged[..], 100).await.is_err(), "bit {bit}");
            assert!(read(&mut &wire[..bit / 8], 100).await.is_err(), "cut at {}", bit / 8);
        }
    }

    #[tokio::test]
    async fn zeros_are_not_a_frame() {
        assert!(read(&mut &[0; 64][..], 100).await.is_err());
    }
}

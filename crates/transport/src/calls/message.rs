//! What one call sends each way: the length of an envelope, the envelope, and then each part of its bulk.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::streams::Stream;
use crate::frame::{self, MAX_MESSAGE_BYTES, invalid};

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    content: T,
    parts: Vec<usize>,
}

/// The pieces to send, none of them empty. The bulk is not copied.
pub(super) fn encode(content: impl Serialize, bulk: &[Bytes]) -> io::Result<VecDeque<Bytes>> {
    let envelope = frame::encode(&Envelope { content, parts: bulk.iter().map(Bytes::len).collect() })?;
    let first = [&(envelope.len() as u64).to_le_bytes()[..], &envelope].concat().into();
    Ok([first].into_iter().chain(bulk.iter().filter(|part| !part.is_empty()).cloned()).collect())
}

/// Receives what was [encoded](encode). The parts are allocated here, so that they are charged to the work that wants them.
pub(super) async fn receive<T: DeserializeOwned>(stream: &Stream) -> io::Result<(T, Vec<Bytes>)> {
    let mut from = Incoming { stream, unread: Bytes::new() };
    let len = from.read(size_of::<u64>()).await?.get_u64_le() as usize;
    if len > MAX_MESSAGE_BYTES {
        return Err(invalid(format!(
            "a message of {len} bytes, where at most {MAX_MESSAGE_BYTES} are allowed"
        )));
    }
    let Envelope { content, parts } = frame::decode(&from.read(len).await?)?;
    let mut bulk = Vec::with_capacity(parts.len());
    for len in parts {
        bulk.push(from.read(len).await?);
    }
    Ok((content, bulk))
}

struct Incoming<'a> {
    stream: &'a Stream,
    unread: Bytes,
}

impl Incoming<'_> {
    async fn read(&mut self, len: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(len).map_err(invalid)?;
        while bytes.len() < len {
            if self.unread.is_empty() {
                self.unread = self.stream.read().await?;
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - bytes.len())));
        }
        Ok(bytes.into())
    }
}

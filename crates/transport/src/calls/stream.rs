//! What one call sends each way: any number of counts, and then one envelope with its bulk.

use std::io;

use bytes::{Buf, Bytes};
use h2::{RecvStream, SendStream};
use phantom_runtime::progress;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{self, MAX_MESSAGE_BYTES, invalid};

/// Each is sent after its length.
#[derive(Serialize, Deserialize)]
enum Item<T> {
    /// The handler's progress.
    Count(u64),
    /// A request or a response. Its bulk parts follow.
    Envelope { content: T, parts: Vec<usize> },
}

pub(super) fn io_error(error: h2::Error) -> io::Error {
    match error.get_io() {
        Some(cause) => io::Error::new(cause.kind(), cause.to_string()),
        None => io::Error::new(io::ErrorKind::ConnectionReset, error),
    }
}

pub(super) fn send_count(to: &mut SendStream<Bytes>, count: u64) -> io::Result<()> {
    to.send_data(encode(&Item::<()>::Count(count))?, false).map_err(io_error)
}

/// Queues a message, uncopied. It leaves as the stream's window allows.
pub(super) fn send(to: &mut SendStream<Bytes>, content: impl Serialize, bulk: &[Bytes]) -> io::Result<()> {
    let envelope = encode(&Item::Envelope { content, parts: bulk.iter().map(Bytes::len).collect() })?;
    let mut pieces = [&envelope].into_iter().chain(bulk).filter(|piece| !piece.is_empty()).peekable();
    while let Some(piece) = pieces.next() {
        to.send_data(piece.clone(), pieces.peek().is_none()).map_err(io_error)?;
    }
    Ok(())
}

fn encode(item: &Item<impl Serialize>) -> io::Result<Bytes> {
    let body = frame::encode(item)?;
    Ok([&u32::try_from(body.len()).map_err(invalid)?.to_le_bytes()[..], &body].concat().into())
}

/// Receives what [`send`] sent. Its bytes raise the progress, and so does each count that differs from the last.
pub(super) async fn receive<T: DeserializeOwned>(stream: RecvStream) -> io::Result<(T, Vec<Bytes>)> {
    let mut from = Incoming { stream, unread: Bytes::new() };
    let mut last_count = 0;
    loop {
        let len = from.read(size_of::<u32>(), || ()).await?.get_u32_le() as usize;
        if len > MAX_MESSAGE_BYTES {
            return Err(invalid(format!(
                "a message of {len} bytes, where at most {MAX_MESSAGE_BYTES} are allowed"
            )));
        }
        match frame::decode(&from.read(len, || ()).await?)? {
            Item::Count(count) if count == last_count => {}
            Item::Count(count) => {
                last_count = count;
                progress::raise();
            }
            Item::Envelope { content, parts } => {
                let mut bulk = Vec::with_capacity(parts.len());
                for len in parts {
                    bulk.push(from.read(len, progress::raise).await?);
                }
                return Ok((content, bulk));
            }
        }
    }
}

struct Incoming {
    stream: RecvStream,
    unread: Bytes,
}

impl Incoming {
    async fn read(&mut self, len: usize, on_bytes: fn()) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(len).map_err(invalid)?;
        while bytes.len() < len {
            if self.unread.is_empty() {
                self.unread =
                    self.stream.data().await.ok_or(io::ErrorKind::UnexpectedEof)?.map_err(io_error)?;
                self.stream.flow_control().release_capacity(self.unread.len()).map_err(io_error)?;
                on_bytes();
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - bytes.len())));
        }
        Ok(bytes.into())
    }
}

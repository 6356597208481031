//! Moves the frames of some [`Streams`] over their connection.
//!
//! Each is a head of fixed size in a numbered, checksummed [frame](crate::frame), and any bytes follow in a second one. So the
//! length of those is checked before they are waited for. A damaged length would otherwise be filled with keep-alives, for hours.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::AsyncWriteExt;
use tokio::task::yield_now;

use super::streams::{Stream, Streams};
use crate::frame::{Sequence, invalid};
use crate::sockets::{Connection, Reader, Writer};

/// Bytes travel in pieces small enough to be still in cache when they are copied.
pub(super) const CHUNK: usize = 64 << 10;

/// Fewer bytes than this are copied, so that they share a write.
const GATHERED: usize = 16 << 10;

/// A kind, a stream and a number.
const HEAD_BYTES: usize = 1 + 8 + 8;

pub(super) enum Frame {
    Bytes(Bytes),
    /// So many bytes have been read, and as many more may be sent.
    Grant(usize),
    /// Asks the server for a sign of life. It belongs to no stream.
    Ping,
    /// The call has been given up.
    Reset,
    /// The server's sign of life, with how long the next ping is to be put off. It belongs to no stream.
    Alive(Duration),
}

/// Serves the connection until it fails. Each stream that the other end opens is handed to `accept`.
pub(super) async fn carry(
    connection: Connection,
    streams: &Streams,
    accept: impl FnMut(Stream),
) -> io::Error {
    let Connection { reader, writer, sent, received, .. } = connection;
    tokio::select! {
        biased;
        Err(error) = read(reader, received, streams, accept) => error,
        Err(error) = write(writer, sent, streams) => error,
    }
}

async fn read(
    mut from: Reader,
    mut received: Sequence,
    streams: &Streams,
    mut accept: impl FnMut(Stream),
) -> io::Result<Infallible> {
    let mut head = Vec::new();
    let mut unyielded = 0;
    loop {
        head.clear();
        received.read(&mut from, HEAD_BYTES, &mut head).await?;
        let mut fields = head.get(..HEAD_BYTES).ok_or_else(|| invalid("a frame's head is cut short"))?;
        let (kind, id, number) = (fields.get_u8(), fields.get_u64_le(), fields.get_u64_le());
        let frame = match kind {
            0 => {
                let mut bytes = Vec::new();
                received.read(&mut from, CHUNK.min(number as usize), &mut bytes).await?;
                unyielded += bytes.len();
                Frame::Bytes(bytes.into())
            }
            1 => Frame::Grant(number as usize),
            2 => Frame::Ping,
            3 => Frame::Reset,
            4 => Frame::Alive(Duration::from_millis(number)),
            _ => return Err(invalid("a frame of an unknown kind")),
        };
        if let Some(stream) = streams.receive(id, frame)? {
            accept(stream);
        }
        // Their reader then finds the bytes in cache, and the writer is not starved.
        if unyielded >= CHUNK {
            unyielded = 0;
            yield_now().await;
        }
    }
}

async fn write(mut to: Writer, mut sent: Sequence, streams: &Streams) -> io::Result<Infallible> {
    loop {
        let mut next = Poll::Ready(poll_fn(|context| streams.poll_frame(context)).await);
        // An idle connection holds no buffer.
        let mut gathered = Vec::new();
        let mut uncopied = Bytes::new();
        while let Poll::Ready((id, frame)) = next {
            let head = frame.head(id);
            gathered.extend(sent.prefix(&head).into_iter().chain(head));
            if let Frame::Bytes(bytes) = frame {
                gathered.extend(sent.prefix(&bytes));
                if bytes.len() < GATHERED { gathered.extend_from_slice(&bytes) } else { uncopied = bytes }
            }
            if gathered.len() + uncopied.len() >= GATHERED {
                break;
            }
            next = poll_fn(|context| Poll::Ready(streams.poll_frame(context))).await;
        }
        let is_long = !uncopied.is_empty();
        to.write_all_buf(&mut Buf::chain(&gathered[..], uncopied)).await?;
        to.flush().await?;
        if is_long {
            yield_now().await;
        }
    }
}

impl Frame {
    pub fn head(&self, id: u64) -> [u8; HEAD_BYTES] {
        let (kind, number) = match self {
            Self::Bytes(bytes) => (0, bytes.len() as u64),
            Self::Grant(bytes) => (1, *bytes as u64),
            Self::Ping => (2, 0),
            Self::Reset => (3, 0),
            Self::Alive(delay) => (4, delay.as_millis() as u64),
        };
        let mut head = [0; HEAD_BYTES];
        let mut fields = &mut head[..];
        fields.put_u8(kind);
        fields.put_u64_le(id);
        fields.put_u64_le(number);
        head
    }
}

//! A byte stream inside numbered frames, so that the bytes of HTTP/2 itself are checksummed too.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{StreamReader, poll_write_buf};

use super::CHUNK;
use crate::frame::Sequence;
use crate::sockets::{Connection, Writer};

/// HTTP/2 writes at most one chunk at a time, after the small frames that it has gathered.
const LONGEST_FRAME: usize = 2 * CHUNK;

/// The stream, and a second handle on its writing half. Both must be used by one task.
pub(super) fn framed(connection: Connection) -> (impl AsyncRead + AsyncWrite + Unpin + Send, FrameWriter) {
    let Connection { reader, writer, sent, received, .. } = connection;
    let frames = stream::try_unfold((reader, received), |(mut reader, mut received)| async move {
        let mut body = Vec::new();
        received.read(&mut reader, LONGEST_FRAME, &mut body).await?;
        io::Result::Ok(Some((Bytes::from(body), (reader, received))))
    });
    let writer = FrameWriter(Arc::new(Mutex::new(State { writer, sent, unwritten: Bytes::new() })));
    (tokio::io::join(StreamReader::new(frames.boxed()), writer.clone()), writer)
}

/// Makes a frame of each write.
#[derive(Clone)]
pub(super) struct FrameWriter(Arc<Mutex<State>>);

struct State {
    writer: Writer,
    sent: Sequence,
    /// What the socket has not taken of the last frame.
    unwritten: Bytes,
}

impl FrameWriter {
    /// Sends an empty frame, unless other bytes are waiting to say as much.
    pub async fn keep_alive(&mut self) {
        poll_fn(|context| {
            // HTTP/2 meets any error too, and flushes what is left.
            let _ = Pin::new(&mut *self).poll_write(context, &[]);
            let _ = Pin::new(&mut *self).poll_flush(context);
            Poll::Ready(())
        })
        .await
    }
}

impl State {
    fn poll_drain(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.unwritten.has_remaining() {
            if ready!(poll_write_buf(Pin::new(&mut self.writer), context, &mut self.unwritten))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        self.unwritten = Bytes::new();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FrameWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        ready!(state.poll_drain(context))?;
        let head = slices.first().map_or(&[][..], |slice| slice);
        let tail = slices.get(1).map_or(&[][..], |slice| slice);
        let prefix = state.sent.next_prefix(&[head, tail]);
        let mut frame = prefix.as_slice().chain(head).chain(tail);
        while frame.has_remaining()
            && let Poll::Ready(1..) = poll_write_buf(Pin::new(&mut state.writer), context, &mut frame)?
        {
        }
        state.unwritten = frame.copy_to_bytes(frame.remaining());
        Poll::Ready(Ok(head.len() + tail.len()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        ready!(state.poll_drain(context))?;
        Pin::new(&mut state.writer).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().writer).poll_shutdown(context)
    }
}

//! Long reads beneath TLS, which by itself asks the kernel for only 4 KiB at a time.
//!
//! A connection holds a buffer only while that has unread bytes, and then gives it back to its thread. So a thousand
//! idle connections cost nothing, and the one buffer that a thread uses stays in its cache.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

const BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    static SPARE: Cell<Vec<u8>> = Cell::default();
}

pub(crate) struct ReadAhead<R> {
    reader: R,
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl<R> ReadAhead<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, buffer: Vec::new(), unread: 0..0 }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<R> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { reader, buffer, unread } = self.get_mut();
        let mut outcome = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            *buffer = SPARE.take();
            buffer.resize(BUFFER_BYTES, 0);
            let mut room = ReadBuf::new(buffer);
            outcome = Pin::new(reader).poll_read(context, &mut room);
            *unread = 0..room.filled().len();
        }
        let len = unread.len().min(out.remaining());
        out.put_slice(&buffer[unread.start..][..len]);
        unread.start += len;
        if unread.start == unread.end {
            SPARE.set(std::mem::take(buffer));
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn connections_that_take_turns_keep_their_own_bytes_and_hold_no_buffer_when_idle() {
        let mut ends = Vec::new();
        for text in [b"abcd", b"wxyz"] {
            let (mut far, near) = duplex(4);
            far.write_all(text).await.unwrap();
            ends.push((far, ReadAhead::new(near)));
        }
        let mut got = Vec::new();
        for turn in 0..8 {
            got.push(ends[turn % 2].1.read_u8().await.unwrap());
        }
        assert_eq!(got, b"awbxcydz");
        for (_, near) in &mut ends {
            assert!(near.read_u8().now_or_never().is_none());
            assert_eq!(near.buffer.capacity(), 0);
        }
    }
}

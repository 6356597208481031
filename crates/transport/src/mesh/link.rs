//! One connection to a neighbour, shared by every exchange of an epoch.
//!
//! Whichever thread has something to send writes it to the socket itself. That saves a wake-up on every
//! barrier and spreads checksums and copies over the workers. Only when the socket is full does the link's
//! own task take over.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use super::pool::{Buffer, Pool, SLACK};
use super::wire::Frame;
use crate::Address;
use crate::frame::{self, Announced, PREFIX};
use crate::sockets::{Connection, Reader, Writer};

/// Far above a bundle, because a barrier's tally has no bound of its own.
const FRAME_LIMIT: usize = 64 << 20;
const FRAMES_PER_WRITE: usize = 16;

pub(super) struct Link {
    pub peer: Address,
    queue: Mutex<Queue>,
    attention: Arc<Attention>,
}

#[derive(Default)]
struct Queue {
    frames: Vec<Frame>,
    /// Absent until connected, and while some thread is writing.
    pen: Option<Pen>,
    /// Set when there may be something to write, and cleared by the thread that holds the pen.
    stirred: bool,
    failure: Option<io::Error>,
    closed: bool,
}

/// Calls the link's task: the socket has room again, or the link has failed.
#[derive(Default)]
struct Attention(Notify);

impl Wake for Attention {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Link {
    pub fn new(peer: Address) -> Arc<Self> {
        Arc::new(Self { peer, queue: Mutex::default(), attention: Arc::default() })
    }

    /// Fixes a frame's place in line. It leaves at the next [`flush`](Self::flush).
    pub fn push(&self, frame: Frame) {
        let mut queue = self.queue.lock();
        if !queue.closed {
            queue.frames.push(frame);
        }
    }

    /// Writes what the socket will take, without waiting for it or for another writer.
    pub fn flush(&self) {
        let mut queue = self.queue.lock();
        queue.stirred = true;
        let Some(mut pen) = queue.pen.take() else { return };
        let waker = Waker::from(self.attention.clone());
        while std::mem::take(&mut queue.stirred) {
            let frames = std::mem::take(&mut queue.frames);
            drop(queue);
            pen.lines.extend(frames.into_iter().map(Frame::encode).map(|body| (frame::prefix(&body), body)));
            // Tokio would otherwise refuse a busy task its 129th write, and leave that to the link's task.
            let write = std::future::poll_fn(|_| pen.write(&mut Context::from_waker(&waker)));
            if let Some(Err(error)) = tokio::task::unconstrained(write).now_or_never() {
                return self.close(error);
            }
            queue = self.queue.lock();
        }
        queue.pen = (!queue.closed).then_some(pen);
    }

    /// Gives the link up, with whatever has not been sent.
    pub fn close(&self, cause: io::Error) {
        let mut queue = self.queue.lock();
        if !queue.closed {
            *queue = Queue { closed: true, failure: Some(cause), ..Queue::default() };
            self.attention.0.notify_one();
        }
    }

    /// Carries frames both ways until the link fails, and returns why.
    pub async fn run(
        &self,
        connection: impl Future<Output = io::Result<Connection>>,
        pool: &Arc<Pool>,
        hear: impl Fn(Frame),
    ) -> io::Error {
        let _hang_up = HangUp(self);
        let read = async {
            let Connection { mut reader, writer, .. } = connection.await?;
            self.queue.lock().pen = Some(Pen { writer, lines: VecDeque::new(), written: 0 });
            self.flush();
            loop {
                hear(read_frame(&mut reader, pool).await?);
            }
        };
        let write = async {
            loop {
                self.attention.0.notified().await;
                self.flush();
                if let Some(cause) = self.queue.lock().failure.take() {
                    return Err(cause);
                }
            }
        };
        let Err(cause): io::Result<std::convert::Infallible> =
            tokio::select! { biased; ended = write => ended, ended = read => ended };
        cause
    }
}

/// Closes the socket however the link's task ends, even by being dropped.
struct HangUp<'a>(&'a Link);

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        *self.0.queue.lock() = Queue { closed: true, ..Queue::default() };
    }
}

async fn read_frame(reader: &mut Reader, pool: &Arc<Pool>) -> io::Result<Frame> {
    let announced = Announced::read(reader, FRAME_LIMIT).await?;
    let mut body = pool.take(announced.len.saturating_sub(SLACK));
    announced.append(reader, &mut body).await?;
    Frame::decode(body)
}

/// The right to write to the socket, with the frames that it has not taken yet.
struct Pen {
    writer: Writer,
    lines: VecDeque<([u8; PREFIX], Buffer)>,
    /// How much of the first line has been written.
    written: usize,
}

impl Pen {
    fn write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.lines.is_empty() {
            let lines = self.lines.iter().take(FRAMES_PER_WRITE);
            let mut slices: Vec<_> =
                lines.flat_map(|(prefix, body)| [IoSlice::new(prefix), IoSlice::new(body)]).collect();
            let mut slices = &mut slices[..];
            IoSlice::advance_slices(&mut slices, self.written);
            match ready!(Pin::new(&mut self.writer).poll_write_vectored(context, slices))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => self.written += bytes,
            }
            while let Some((_, body)) =
                self.lines.pop_front_if(|(_, body)| PREFIX + body.len() <= self.written)
            {
                self.written -= PREFIX + body.len();
            }
        }
        Pin::new(&mut self.writer).poll_flush(context)
    }
}

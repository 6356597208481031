//! One connection to a neighbour, shared by every exchange of an epoch.
//!
//! Whichever thread has something to send writes it to the socket itself. That saves a wake-up on every
//! barrier and spreads checksums and copies over the workers. Only when the socket is full does the link's
//! own task take over.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::pool::{Buffer, Pool, TRAILER_ROOM};
use super::progress::Progress;
use super::wire::{Frame, Header, Kind};
use crate::Address;
use crate::frame::{self, PREFIX_BYTES, Prefix};
use crate::silence::Arrivals;
use crate::sockets::{Connection, Reader, Writer};

/// This is far above the size of a bundle, because a barrier's value has no bound of its own.
const MAX_FRAME_BYTES: usize = 64 << 20;

/// How many frames one system call writes at most.
const FRAMES_PER_WRITE: usize = 16;

pub(super) struct Link {
    pub peer: Address,
    pub progress: Progress,
    queue: Mutex<Queue>,
    task: Arc<TaskWaker>,
}

#[derive(Default)]
struct Queue {
    frames: Vec<Frame>,
    /// Absent until the link is connected. A thread takes it out to write, so only one writes at a time.
    writer: Option<FrameWriter>,
    /// Set when there may be something to write, and cleared by the thread that holds the writer. That thread
    /// goes round again if it finds it set, so another that found no writer need not wait.
    needs_flush: bool,
    /// Why the link was closed, until its task has taken that.
    failure: Option<io::Error>,
    closed: bool,
}

/// Wakes the link's task, because the socket has room again or the link has failed.
#[derive(Default)]
struct TaskWaker(Notify);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Link {
    /// A link whose channels check on it at this `interval`.
    pub fn new(peer: Address, interval: Duration) -> Arc<Self> {
        Arc::new(Self {
            peer,
            progress: Progress::new(interval),
            queue: Mutex::default(),
            task: Arc::default(),
        })
    }

    /// Queues a frame, which fixes its order among the others. It leaves at the next [`flush`](Self::flush).
    pub fn push(&self, frame: Frame) {
        let mut queue = self.queue.lock();
        if !queue.closed {
            queue.frames.push(frame);
        }
    }

    /// Writes what the socket will take, without waiting for it or for another writer.
    pub fn flush(&self) {
        let mut queue = self.queue.lock();
        queue.needs_flush = true;
        let Some(mut writer) = queue.writer.take() else { return };
        let waker = Waker::from(self.task.clone());
        while std::mem::take(&mut queue.needs_flush) {
            let frames = std::mem::take(&mut queue.frames);
            drop(queue);
            writer
                .frames
                .extend(frames.into_iter().map(Frame::encode).map(|body| (frame::prefix(&body), body)));
            // Tokio makes a task yield after 128 operations, which would needlessly leave the write to the link's task.
            let write = std::future::poll_fn(|_| writer.write(&mut Context::from_waker(&waker)));
            if let Some(Err(error)) = tokio::task::unconstrained(write).now_or_never() {
                return self.close(error);
            }
            queue = self.queue.lock();
        }
        if !queue.closed {
            queue.writer = Some(writer);
        }
    }

    /// Gives the link up, with whatever has not been sent.
    pub fn close(&self, cause: io::Error) {
        let mut queue = self.queue.lock();
        if !queue.closed {
            *queue = Queue { closed: true, failure: Some(cause), ..Queue::default() };
            self.task.0.notify_one();
        }
    }

    /// Carries frames both ways until the link fails, and returns why.
    pub async fn run(
        &self,
        connection: impl Future<Output = io::Result<Connection>>,
        pool: &Arc<Pool>,
        on_frame: impl Fn(Frame),
    ) -> io::Error {
        let _close_on_drop = CloseOnDrop(self);
        let read = async {
            let Connection { mut reader, writer, arrivals, .. } = connection.await?;
            self.queue.lock().writer = Some(FrameWriter { writer, frames: VecDeque::new(), written: 0 });
            self.flush();
            loop {
                let frame = self.read_frame(&mut reader, &arrivals, pool).await?;
                match frame.header.kind {
                    Kind::Receiving => self.progress.note(),
                    _ => on_frame(frame),
                }
            }
        };
        let write = async {
            loop {
                self.task.0.notified().await;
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

    /// Waits for a `handshake` of several round trips, whose reads the `arrivals` count.
    pub async fn follow_handshake<T>(&self, arrivals: &Arrivals, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        loop {
            let step = arrivals.step(handshake.as_mut()).await;
            self.progress.note();
            if let Some(outcome) = step {
                return outcome;
            }
        }
    }

    async fn read_frame(
        &self,
        reader: &mut Reader,
        arrivals: &Arrivals,
        pool: &Arc<Pool>,
    ) -> io::Result<Frame> {
        let mut read = pin!(async {
            let prefix = Prefix::read(reader, MAX_FRAME_BYTES).await?;
            let mut body = pool.take(prefix.len.saturating_sub(TRAILER_ROOM));
            prefix.read_body(reader, &mut body).await?;
            Frame::decode(body)
        });
        let mut began = None;
        loop {
            let step = arrivals.step(read.as_mut()).await;
            if began.is_some_and(|began: Instant| began.elapsed() >= self.progress.interval) {
                self.note_inbound_progress(pool);
            }
            if let Some(frame) = step {
                return frame;
            }
            began.get_or_insert_with(Instant::now);
        }
    }

    /// Counts bytes that have come as [progress](super::progress), at both ends.
    pub fn note_inbound_progress(&self, pool: &Arc<Pool>) {
        self.progress.note();
        if self.progress.should_tell() {
            let header = Header { channel: 0, superstep: 0, number: 0, sender: 0, kind: Kind::Receiving };
            self.push(Frame { header, payload: pool.adopt(Vec::new()) });
            self.flush();
        }
    }
}

/// Closes the socket however the link's task ends, even by being dropped.
struct CloseOnDrop<'a>(&'a Link);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        *self.0.queue.lock() = Queue { closed: true, ..Queue::default() };
    }
}

/// The writing half of the socket, and the encoded frames that it has not taken yet, each with its prefix.
struct FrameWriter {
    writer: Writer,
    frames: VecDeque<([u8; PREFIX_BYTES], Buffer)>,
    /// How many bytes of the first frame have been written.
    written: usize,
}

impl FrameWriter {
    /// Writes until no frame is left or the socket is full.
    fn write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.frames.is_empty() {
            let frames = self.frames.iter().take(FRAMES_PER_WRITE);
            let mut slices: Vec<_> =
                frames.flat_map(|(prefix, body)| [IoSlice::new(prefix), IoSlice::new(body)]).collect();
            let mut slices = &mut slices[..];
            IoSlice::advance_slices(&mut slices, self.written);
            match ready!(Pin::new(&mut self.writer).poll_write_vectored(context, slices))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => self.written += bytes,
            }
            while let Some((_, body)) =
                self.frames.pop_front_if(|(_, body)| PREFIX_BYTES + body.len() <= self.written)
            {
                self.written -= PREFIX_BYTES + body.len();
            }
        }
        Pin::new(&mut self.writer).poll_flush(context)
    }
}

//! The streams of one connection: what each has to send, what has come for it, and whose turn it is. It does no I/O.
//!
//! Streams take turns of a [`CHUNK`] of bytes, in however many pieces. Each may have a [`WINDOW`] of bytes that its reader has not taken, so one that is not read
//! holds up no other. The caller numbers its streams, and sends their first chunks in that order, which is what opens them.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_runtime::progress;

use super::wire::{CHUNK, Frame};
use super::{MOST_CALLS, Pacer};
use crate::frame::invalid;

/// It lets one call move 500 MB/s at a round trip of 2 ms. More would only lengthen the queue that small calls wait in.
const WINDOW: usize = 1 << 20;

/// Clones are the same connection's.
#[derive(Clone)]
pub(super) struct Streams(Arc<Mutex<State>>);

pub(super) enum End {
    Caller,
    /// With the pacer of its port, and the caller's tick.
    Server(Pacer, Duration),
}

struct State {
    end: End,
    open: BTreeMap<u64, Entry>,
    last_opened: u64,
    /// The streams that have bytes to send and credit for them, in the order of their turns. Some may have closed since.
    turns: VecDeque<u64>,
    /// How many bytes the first of those has sent in its turn.
    turn_bytes: usize,
    /// These go before any bytes. There are only a few for each stream.
    urgent: VecDeque<(u64, Frame)>,
    /// A ping or a sign of life that is due.
    keep_alive: Option<Frame>,
    /// By how much the server has asked to have the next ping put off.
    delay: Duration,
    has_spoken: bool,
    writer: Option<Waker>,
    failure: Option<Arc<io::Error>>,
}

#[derive(Default)]
struct Entry {
    unsent: VecDeque<Bytes>,
    /// The bytes that have been sent and not granted back.
    in_flight: usize,
    /// Whether the other end knows of the stream.
    is_known: bool,
    /// Whether its owner has left it to close once all is sent.
    is_finished: bool,
    arrived: VecDeque<Bytes>,
    /// The bytes that have arrived and not been granted back, and how many of those have been read.
    ungranted: usize,
    read: usize,
    owner: Option<Waker>,
}

impl Entry {
    fn can_send(&self) -> bool {
        !self.unsent.is_empty() && self.in_flight < WINDOW
    }

    fn wake_owner(&mut self) {
        self.owner.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.wake_owner();
    }
}

impl Streams {
    pub fn new(end: End) -> Self {
        Self(Arc::new(Mutex::new(State {
            end,
            open: BTreeMap::new(),
            last_opened: 0,
            turns: VecDeque::new(),
            turn_bytes: 0,
            urgent: VecDeque::new(),
            keep_alive: None,
            delay: Duration::ZERO,
            has_spoken: false,
            writer: None,
            failure: None,
        })))
    }

    /// Opens a stream, as the caller, with all that it is to send.
    pub fn open(&self, pieces: VecDeque<Bytes>) -> Stream {
        let state = &mut *self.0.lock();
        state.last_opened += 1;
        let id = state.last_opened;
        if state.failure.is_none() {
            state.open.insert(id, Entry::default());
            state.send(id, pieces);
        }
        Stream { streams: self.clone(), id }
    }

    pub fn are_idle(&self) -> bool {
        self.0.lock().open.is_empty()
    }

    /// Fails every stream, and all that are opened later. What has arrived can still be read. The first cause stands.
    pub fn fail(&self, cause: io::Error) {
        let state = &mut *self.0.lock();
        state.failure.get_or_insert_with(|| cause.into());
        state.open.retain(|_, entry| !entry.arrived.is_empty());
    }

    pub fn ping(&self) {
        let state = &mut *self.0.lock();
        state.keep_alive = Some(Frame::Ping);
        state.wake_writer();
    }

    /// By how much the server wants the next ping put off.
    pub fn take_delay(&self) -> Duration {
        std::mem::take(&mut self.0.lock().delay)
    }

    /// Has a sign of life sent, unless anything has been since the last call of this.
    pub fn show_life(&self) {
        let state = &mut *self.0.lock();
        if !std::mem::take(&mut state.has_spoken) {
            state.keep_alive.get_or_insert(Frame::Alive(Duration::ZERO));
            state.wake_writer();
        }
    }

    /// The next frame to write, and its stream.
    pub fn poll_frame(&self, context: &mut Context) -> Poll<(u64, Frame)> {
        let state = &mut *self.0.lock();
        state.next_frame().map(Poll::Ready).unwrap_or_else(|| {
            state.writer = Some(context.waker().clone());
            Poll::Pending
        })
    }

    /// Takes in a frame. If it opens a stream, returns that.
    pub fn receive(&self, id: u64, frame: Frame) -> io::Result<Option<Stream>> {
        let state = &mut *self.0.lock();
        match (&frame, &state.end) {
            (Frame::Ping, End::Server(pacer, tick)) => {
                let delay = if state.open.is_empty() { Duration::ZERO } else { pacer.book(*tick) };
                state.keep_alive = Some(Frame::Alive(delay));
                state.has_spoken = true;
                state.wake_writer();
            }
            (&Frame::Alive(delay), End::Caller) => state.delay = state.delay.max(delay),
            _ => {}
        }
        let opens = matches!(state.end, End::Server(..))
            && id > state.last_opened
            && matches!(frame, Frame::Bytes(_));
        if opens {
            // A call closes here before its caller has the answer, and a reset goes before any bytes.
            if state.open.len() >= MOST_CALLS {
                return Err(invalid("too many calls at once"));
            }
            state.last_opened = id;
            state.open.entry(id).or_default().is_known = true;
        }
        // Frames may cross the reset of their stream.
        let Some(entry) = state.open.get_mut(&id) else { return Ok(None) };
        match frame {
            Frame::Bytes(bytes) => {
                entry.ungranted += bytes.len();
                if entry.ungranted > WINDOW {
                    return Err(invalid("a call has sent more than its window"));
                }
                entry.arrived.push_back(bytes);
                entry.wake_owner();
                return Ok(opens.then(|| Stream { streams: self.clone(), id }));
            }
            Frame::Grant(bytes) => {
                let had_turn = entry.can_send();
                entry.in_flight =
                    entry.in_flight.checked_sub(bytes).ok_or_else(|| invalid("too large a grant"))?;
                if !had_turn && entry.can_send() {
                    state.turns.push_back(id);
                    state.wake_writer();
                }
            }
            Frame::Reset => drop(state.open.remove(&id)),
            Frame::Ping | Frame::Alive(_) => {}
        }
        Ok(None)
    }
}

impl State {
    fn wake_writer(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    fn send_urgently(&mut self, id: u64, frame: Frame) {
        self.urgent.push_back((id, frame));
        self.wake_writer();
    }

    fn send(&mut self, id: u64, pieces: VecDeque<Bytes>) -> Option<&mut Entry> {
        self.turns.push_back(id);
        self.wake_writer();
        let entry = self.open.get_mut(&id)?;
        entry.unsent = pieces;
        Some(entry)
    }

    fn next_frame(&mut self) -> Option<(u64, Frame)> {
        if let Some(frame) = self.keep_alive.take() {
            return Some((0, frame));
        }
        let next = self.urgent.pop_front().or_else(|| self.next_chunk());
        self.has_spoken |= next.is_some();
        next
    }

    fn next_chunk(&mut self) -> Option<(u64, Frame)> {
        let id = std::iter::from_fn(|| self.turns.pop_front()).find(|id| self.open.contains_key(id))?;
        let entry = self.open.get_mut(&id).expect("it was found");
        let piece = entry.unsent.front_mut().expect("only a stream with bytes has a turn");
        let chunk = piece.split_to(piece.len().min(CHUNK).min(WINDOW - entry.in_flight));
        entry.unsent.pop_front_if(|piece| piece.is_empty());
        entry.in_flight += chunk.len();
        entry.is_known = true;
        let turn_bytes = std::mem::take(&mut self.turn_bytes) + chunk.len();
        if entry.can_send() && turn_bytes < CHUNK {
            self.turn_bytes = turn_bytes;
            self.turns.push_front(id);
        } else if entry.can_send() {
            self.turns.push_back(id);
        } else if entry.is_finished && entry.unsent.is_empty() {
            self.open.remove(&id);
        }
        Some((id, Frame::Bytes(chunk)))
    }

    fn why_closed(&self) -> io::Error {
        match &self.failure {
            Some(cause) => io::Error::new(cause.kind(), cause.clone()),
            None => io::Error::new(io::ErrorKind::ConnectionReset, "the other end has given the call up"),
        }
    }
}

/// One end of one call. Dropping it before its end resets it.
pub(super) struct Stream {
    streams: Streams,
    id: u64,
}

impl Stream {
    /// The next bytes, which raise the [progress].
    pub async fn read(&self) -> io::Result<Bytes> {
        poll_fn(|context| {
            let state = &mut *self.streams.0.lock();
            let Some(entry) = state.open.get_mut(&self.id) else {
                return Poll::Ready(Err(state.why_closed()));
            };
            let Some(bytes) = entry.arrived.pop_front() else {
                if state.failure.is_some() {
                    return Poll::Ready(Err(state.why_closed()));
                }
                entry.owner = Some(context.waker().clone());
                return Poll::Pending;
            };
            progress::raise();
            entry.read += bytes.len();
            if entry.read >= WINDOW / 4 {
                let granted = std::mem::take(&mut entry.read);
                entry.ungranted -= granted;
                state.send_urgently(self.id, Frame::Grant(granted));
            }
            Poll::Ready(Ok(bytes))
        })
        .await
    }

    /// Returns once the other end has reset it, or the connection has failed.
    pub async fn closed(&self) {
        poll_fn(|context| {
            let state = &mut *self.streams.0.lock();
            let Some(entry) = state.open.get_mut(&self.id) else { return Poll::Ready(()) };
            entry.owner = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Ends the server's part. The `pieces` leave as the window allows.
    pub fn answer(self, pieces: VecDeque<Bytes>) {
        if let Some(entry) = self.streams.0.lock().send(self.id, pieces) {
            entry.is_finished = true;
        }
    }

    /// Ends the caller's part, once it has the whole answer.
    pub fn finish(self) {
        self.streams.0.lock().open.remove(&self.id);
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let state = &mut *self.streams.0.lock();
        if state.open.get(&self.id).is_some_and(|entry| !entry.is_finished)
            && state.open.remove(&self.id).is_some_and(|entry| entry.is_known)
        {
            state.send_urgently(self.id, Frame::Reset);
        }
    }
}

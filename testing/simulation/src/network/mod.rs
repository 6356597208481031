//! A network that behaves like TCP on a bad day, and one step worse: it replays work messages.
//!
//! A cut link holds what is sent until it heals. A killed process closes its connections, but one that
//! loses power says nothing, and its peers find out only by silence or by a reset once it is back.

mod framing;
mod sockets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rand::rngs::SmallRng;

pub use sockets::Endpoint;

use framing::Framing;

/// A host's number. Each has one address, and runs one process at a time.
pub type HostId = usize;

/// A connection's number times two, plus one for the direction back to the caller.
type PipeId = usize;

/// How the network misbehaves all the time.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The longest that a packet normally takes, in milliseconds.
    pub latency: u64,
    /// The chance that one is held up for as much as a second.
    pub hiccups: f64,
    /// The chance that a frame between the members of a pass is followed by itself or by an earlier one.
    pub replays: f64,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

pub struct State {
    pub now: Duration,
    pub weather: Weather,
    /// Directed pairs between which nothing passes, once for each fault that cuts them.
    pub cuts: Vec<(HostId, HostId)>,
    /// Frames delivered between the members of loads and passes: a clock that runs only while there is work.
    pub work: u64,
    pub replayed: u64,
    pub random: SmallRng,
    pipes: BTreeMap<PipeId, Pipe>,
    /// The pipes with packets in flight.
    busy: BTreeSet<PipeId>,
    next_pipe: PipeId,
    ports: BTreeMap<HostId, Backlog>,
    unpowered: BTreeSet<HostId>,
}

#[derive(Default)]
struct Backlog {
    callers: VecDeque<PipeId>,
    waker: Option<Waker>,
}

#[derive(Default)]
struct Pipe {
    from: HostId,
    to: HostId,
    framing: Framing,
    in_flight: VecDeque<(Duration, Packet)>,
    arrived: VecDeque<Bytes>,
    /// How the stream ended, once that has arrived.
    end: Option<End>,
    waker: Option<Waker>,
    writer_gone: bool,
    reader_gone: bool,
}

enum Packet {
    Open,
    Data(Bytes),
    End(End),
}

#[derive(Clone, Copy)]
enum End {
    Closed,
    Reset,
}

impl Network {
    pub fn new(weather: Weather, random: SmallRng) -> Self {
        let (now, cuts, work, replayed, pipes, busy, next_pipe, ports, unpowered) = Default::default();
        let state =
            State { now, weather, cuts, work, replayed, random, pipes, busy, next_pipe, ports, unpowered };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }
}

impl State {
    /// Delivers what is due, and says when to call again: at once if there may now be answers.
    pub fn deliver(&mut self) -> Option<Duration> {
        let mut delivered = false;
        for id in self.busy.clone() {
            while self.next_due(id).is_some_and(|due| due <= self.now) {
                let (_, packet) = self.pipe(id).in_flight.pop_front().expect("one is due");
                self.receive(id, packet);
                delivered = true;
            }
            if self.pipe(id).in_flight.is_empty() {
                self.busy.remove(&id);
            }
        }
        self.busy.iter().filter_map(|&id| self.next_due(id)).chain(delivered.then_some(self.now)).min()
    }

    pub fn is_cut(&self, from: HostId, to: HostId) -> bool {
        self.cuts.contains(&(from, to))
    }

    pub fn latency(&mut self) -> Duration {
        let most = if self.random.random_bool(self.weather.hiccups) { 1000 } else { self.weather.latency };
        Duration::from_millis(self.random.random_range(0..=most))
    }

    /// Does what a kernel does when a process dies, or nothing of that if the power has gone.
    pub fn stop(&mut self, host: HostId, powered: bool) {
        self.ports.remove(&host);
        if !powered {
            self.unpowered.insert(host);
        }
        for id in self.pipes.keys().copied().collect::<Vec<_>>() {
            let pipe = self.pipe(id);
            pipe.reader_gone |= pipe.to == host;
            if pipe.from == host {
                if !powered {
                    pipe.in_flight.clear();
                    pipe.writer_gone = true;
                }
                self.close(id);
            }
        }
    }

    pub fn start(&mut self, host: HostId) {
        self.unpowered.remove(&host);
    }

    /// Breaks one of a host's connections at random, losing what is in flight on it.
    pub fn break_connection(&mut self, host: HostId) {
        let open = self.pipes.iter().filter(|(_, pipe)| pipe.from == host && !pipe.writer_gone);
        let open: Vec<_> = open.map(|(&id, _)| id).collect();
        let Some(&id) = open.get(self.random.random_range(0..open.len().max(1))) else { return };
        for id in [id, id ^ 1] {
            self.pipe(id).in_flight.clear();
            self.send(id, Packet::End(End::Reset));
        }
    }

    fn pipe(&mut self, id: PipeId) -> &mut Pipe {
        self.pipes.get_mut(&id).expect("a pipe is kept for the whole run")
    }

    fn next_due(&self, id: PipeId) -> Option<Duration> {
        let Pipe { from, to, in_flight, .. } = &self.pipes[&id];
        let passes =
            !self.is_cut(*from, *to) && !self.unpowered.contains(to) && !self.unpowered.contains(from);
        in_flight.front().filter(|_| passes).map(|&(due, _)| due)
    }

    fn open(&mut self, from: HostId, to: HostId) -> PipeId {
        let id = self.next_pipe;
        self.next_pipe += 2;
        self.pipes.insert(id, Pipe { from, to, ..Pipe::default() });
        self.pipes.insert(id + 1, Pipe { from: to, to: from, ..Pipe::default() });
        self.send(id, Packet::Open);
        id
    }

    fn write(&mut self, id: PipeId, bytes: &[u8]) {
        for frame in self.pipe(id).framing.cut(bytes) {
            self.send(id, Packet::Data(frame.clone()));
            if self.carries_work(id) && self.pipe(id).framing.remember(frame, id.is_multiple_of(2)) {
                let (replay, pick) = (self.random.random_bool(self.weather.replays), self.random.random());
                if replay {
                    self.replayed += 1;
                    let earlier = self.pipe(id).framing.earlier(pick);
                    self.send(id, Packet::Data(earlier));
                }
            }
        }
    }

    fn carries_work(&self, id: PipeId) -> bool {
        self.pipes[&(id & !1)].framing.is_mesh()
    }

    fn close(&mut self, id: PipeId) {
        if !std::mem::replace(&mut self.pipe(id).writer_gone, true) {
            self.send(id, Packet::End(End::Closed));
        }
    }

    fn send(&mut self, id: PipeId, packet: Packet) {
        let due = self.now + self.latency();
        self.pipe(id).in_flight.push_back((due, packet));
        self.busy.insert(id);
    }

    fn receive(&mut self, id: PipeId, packet: Packet) {
        self.work += u64::from(self.carries_work(id));
        let pipe = self.pipes.get_mut(&id).expect("a pipe is kept for the whole run");
        match (packet, self.ports.get_mut(&pipe.to)) {
            (Packet::Open, Some(backlog)) if !pipe.reader_gone => {
                backlog.callers.push_back(id);
                backlog.waker.take().into_iter().for_each(Waker::wake);
            }
            (Packet::Open, _) => {
                pipe.reader_gone = true;
                self.send(id ^ 1, Packet::End(End::Reset));
            }
            (Packet::Data(_), _) if pipe.reader_gone => self.send(id ^ 1, Packet::End(End::Reset)),
            (Packet::Data(bytes), _) if pipe.end.is_none() => pipe.arrived.push_back(bytes),
            (Packet::Data(_), _) => {}
            (Packet::End(end), _) => pipe.end = pipe.end.or(Some(end)),
        }
        self.pipe(id).waker.take().into_iter().for_each(Waker::wake);
    }
}

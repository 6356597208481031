//! A simulated TCP network with delays, cut links and resets. Unlike TCP, it also repeats work messages.
//!
//! A cut link holds what is sent until it heals. A killed process closes its connections, but one that
//! loses power says nothing, and its peers find out only by silence or by a reset once it is back.
//!
//! A connection is two *pipes*, one for each direction. `sockets` presents them to the transport as streams, and
//! `framing` finds the boundaries of frames in them.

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

/// A packet up to this size passes the queue of a limited link, as a connection's turn among the others would let it.
const SMALL_PACKET: usize = 1500;

/// A connection with a bandwidth of its own takes no more while so many bytes are on their way, as if its socket were full.
const SEND_BUFFER: usize = 32 << 10;

/// The delays and repeats that the network has even when no fault is injected.
#[derive(Clone, Copy, Debug)]
pub struct NetworkModel {
    /// The longest that a packet normally takes, in milliseconds.
    pub latency: u64,
    /// The chance that a packet is held up for as much as a second.
    pub delay_probability: f64,
    /// The chance that a frame between the members of a pass is followed by itself or by an earlier one.
    pub replay_probability: f64,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

pub struct State {
    pub now: Duration,
    pub model: NetworkModel,
    /// Directed pairs between which nothing passes, once for each fault that cuts them.
    pub cuts: Vec<(HostId, HostId)>,
    /// The hosts whose addresses lead to another host, each with that one.
    pub stale_addresses: BTreeMap<HostId, HostId>,
    /// Directed pairs between which a large packet never arrives, nor anything behind it on its connection.
    pub narrow_paths: Vec<(HostId, HostId)>,
    /// The hosts that can open no connection and accept none, as if they had no descriptor left.
    pub exhausted: BTreeSet<HostId>,
    /// How many frames the members of loads and passes have been delivered. Faults are timed by it.
    pub work: u64,
    /// How many of those frames were repeats.
    pub replayed: u64,
    /// How many bytes all hosts have sent.
    pub sent_bytes: u64,
    /// How many connections have been dialled, from one host to another.
    pub dials: BTreeMap<(HostId, HostId), usize>,
    /// The hosts whose links have a limit, and each limit in bytes a second, each way.
    pub bandwidths: BTreeMap<HostId, f64>,
    /// The bytes a second of each connection by itself. A short message then overtakes a long upload, as it does with TCP.
    pub connection_bandwidth: Option<f64>,
    /// When each pipe will have passed its bytes at that rate.
    pipe_free_at: BTreeMap<PipeId, Duration>,
    /// When each of those links will have passed all that is queued for it, outwards and inwards.
    free_at: BTreeMap<HostId, [Duration; 2]>,
    pub random: SmallRng,
    pipes: BTreeMap<PipeId, Pipe>,
    /// The pipes with packets in flight.
    busy: BTreeSet<PipeId>,
    next_pipe: PipeId,
    ports: BTreeMap<HostId, Backlog>,
    unpowered: BTreeSet<HostId>,
}

/// The connections that wait to be accepted at a host's port.
#[derive(Default)]
struct Backlog {
    callers: VecDeque<PipeId>,
    waker: Option<Waker>,
}

/// One direction of a connection.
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
    blocked_writer: Option<Waker>,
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
    pub fn new(model: NetworkModel, random: SmallRng) -> Self {
        let state = State {
            now: Duration::ZERO,
            model,
            cuts: Vec::new(),
            stale_addresses: BTreeMap::new(),
            narrow_paths: Vec::new(),
            exhausted: BTreeSet::new(),
            work: 0,
            replayed: 0,
            sent_bytes: 0,
            dials: BTreeMap::new(),
            bandwidths: BTreeMap::new(),
            connection_bandwidth: None,
            pipe_free_at: BTreeMap::new(),
            free_at: BTreeMap::new(),
            random,
            pipes: BTreeMap::new(),
            busy: BTreeSet::new(),
            next_pipe: 0,
            ports: BTreeMap::new(),
            unpowered: BTreeSet::new(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }
}

impl State {
    /// Delivers the packets that are due, and returns when to call again. That is now if any were delivered,
    /// because they may be answered.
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

    /// Draws whether a request to or from the catalogue's store is lost.
    pub fn loses_request(&mut self, from: HostId, to: HostId) -> bool {
        self.is_cut(from, to) || self.random.random_bool(self.model.delay_probability)
    }

    /// Draws how long one packet takes.
    pub fn latency(&mut self) -> Duration {
        let most =
            if self.random.random_bool(self.model.delay_probability) { 1000 } else { self.model.latency };
        Duration::from_millis(self.random.random_range(0..=most))
    }

    /// Closes the connections of a process that died, as its kernel would. Without power, nothing is sent.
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
        self.reset(id);
    }

    /// Breaks the connections over which a host works with others, and leaves those for calls.
    pub fn break_work_connections(&mut self, host: HostId) {
        let open = self.pipes.iter().filter(|(_, pipe)| pipe.from == host && !pipe.writer_gone);
        let open: Vec<_> = open.map(|(&id, _)| id).filter(|&id| self.carries_work(id)).collect();
        open.into_iter().for_each(|id| self.reset(id));
    }

    /// Breaks the connections for calls among some hosts.
    pub fn break_call_connections(&mut self, hosts: std::ops::Range<HostId>) {
        let is_among = |pipe: &Pipe| hosts.contains(&pipe.from) && hosts.contains(&pipe.to);
        let open = self.pipes.iter().filter(|(_, pipe)| is_among(pipe) && !pipe.writer_gone);
        let open: Vec<_> = open.map(|(&id, _)| id).filter(|&id| !self.carries_work(id)).collect();
        open.into_iter().for_each(|id| self.reset(id));
    }

    /// Breaks every connection between two hosts.
    pub fn break_connections_between(&mut self, one: HostId, other: HostId) {
        let open =
            self.pipes.iter().filter(|(_, pipe)| (pipe.from, pipe.to) == (one, other) && !pipe.writer_gone);
        let open: Vec<_> = open.map(|(&id, _)| id).collect();
        open.into_iter().for_each(|id| self.reset(id));
    }

    fn reset(&mut self, id: PipeId) {
        for id in [id, id ^ 1] {
            self.pipe(id).in_flight.clear();
            self.send(id, Packet::End(End::Reset));
        }
    }

    fn pipe(&mut self, id: PipeId) -> &mut Pipe {
        self.pipes.get_mut(&id).expect("a pipe is kept for the whole run")
    }

    /// When the pipe's next packet arrives, unless it has none or its link is down.
    fn next_due(&self, id: PipeId) -> Option<Duration> {
        let Pipe { from, to, in_flight, .. } = &self.pipes[&id];
        let passes =
            !self.is_cut(*from, *to) && !self.unpowered.contains(to) && !self.unpowered.contains(from);
        let (due, packet) = in_flight.front().filter(|_| passes)?;
        let is_large = matches!(packet, Packet::Data(bytes) if bytes.len() > SMALL_PACKET);
        (!is_large || !self.narrow_paths.contains(&(*from, *to))).then_some(*due)
    }

    fn open(&mut self, from: HostId, to: HostId) -> PipeId {
        let to = self.stale_addresses.get(&to).copied().unwrap_or(to);
        *self.dials.entry((from, to)).or_default() += 1;
        let id = self.next_pipe;
        self.next_pipe += 2;
        self.pipes.insert(id, Pipe { from, to, ..Pipe::default() });
        self.pipes.insert(id + 1, Pipe { from: to, to: from, ..Pipe::default() });
        self.send(id, Packet::Open);
        id
    }

    fn is_full(&self, id: PipeId) -> bool {
        let bytes =
            |(_, packet): &(_, Packet)| if let Packet::Data(bytes) = packet { bytes.len() } else { 0 };
        self.connection_bandwidth.is_some()
            && self.pipes[&id].in_flight.iter().map(bytes).sum::<usize>() >= SEND_BUFFER
    }

    fn write(&mut self, id: PipeId, bytes: &[u8]) {
        self.sent_bytes += bytes.len() as u64;
        for frame in self.pipe(id).framing.split(bytes) {
            // On a slow connection a large frame arrives bit by bit, or its reader would take that for silence.
            let most = self.connection_bandwidth.map_or(usize::MAX, |bytes_a_second| bytes_a_second as usize);
            frame.chunks(most).for_each(|chunk| self.send(id, Packet::Data(frame.slice_ref(chunk))));
            if self.carries_work(id) && self.pipe(id).framing.remember(frame, id.is_multiple_of(2)) {
                let replay = self.random.random_bool(self.model.replay_probability);
                let pick = self.random.random();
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
        let queued_until = match &packet {
            Packet::Data(bytes) if bytes.len() > SMALL_PACKET => self.occupy_links(id, bytes.len()),
            _ => self.now,
        };
        let due = queued_until + self.latency();
        self.pipe(id).in_flight.push_back((due, packet));
        self.busy.insert(id);
    }

    /// Queues bytes on the links at both ends of a pipe, and returns when both will have passed them.
    fn occupy_links(&mut self, id: PipeId, bytes: usize) -> Duration {
        let Pipe { from, to, .. } = self.pipes[&id];
        let mut passed_at = self.now;
        if let Some(bandwidth) = self.connection_bandwidth {
            let free_at = self.pipe_free_at.entry(id).or_default();
            *free_at = self.now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / bandwidth);
            passed_at = *free_at;
        }
        for (direction, host) in [from, to].into_iter().enumerate() {
            if let Some(bandwidth) = self.bandwidths.get(&host) {
                let free_at = &mut self.free_at.entry(host).or_default()[direction];
                *free_at = self.now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / bandwidth);
                passed_at = passed_at.max(*free_at);
            }
        }
        passed_at
    }

    fn receive(&mut self, id: PipeId, packet: Packet) {
        self.work += u64::from(self.carries_work(id));
        let pipe = self.pipes.get_mut(&id).expect("a pipe is kept for the whole run");
        match (packet, self.ports.get_mut(&pipe.to)) {
            (Packet::Open, Some(backlog)) if !pipe.reader_gone && !self.exhausted.contains(&pipe.to) => {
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
        let Pipe { waker, blocked_writer, .. } = self.pipe(id);
        waker.take().into_iter().chain(blocked_writer.take()).for_each(Waker::wake);
    }
}

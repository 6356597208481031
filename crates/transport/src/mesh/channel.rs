//! Connects one exchange's [`Protocol`] to the world: to links, to its consumer's wake-ups, and to a clock.
//!
//! The consumer's threads and the thread that reads sockets all run the protocol, under one lock, through
//! [`Channel::update`]. That sends the frames that the step produced, and wakes the consumer if it can now go on.
//!
//! A channel ends in one of two ways. Either it *breaks*, because a neighbour misbehaves or is silent for too long, or its
//! consumer leaves and its last bundles have gone out. [`Channel::watch`] then returns a [`Tombstone`], with which
//! the multiplexer answers any member that still sends to it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::config::MeshConfig;
use super::link::Link;
use super::liveness::{CHECKS_PER_TIMEOUT, Liveness};
use super::pool::Pool;
use super::protocol::Protocol;
use super::route::Router;
use super::unwritten::Unwritten;
use super::wire::{Frame, Header, Kind};
use super::{Broken, ExchangeStats};
use crate::{Address, Network};

/// The links of a channel's epoch.
pub(super) trait Peers: Send + Sync {
    /// The link from this member to `peer`, dialled in the background if there is none.
    fn link(self: Arc<Self>, caller: &Address, peer: &Address) -> Arc<Link>;

    /// A number that changes with the [progress](super::progress) of any link to one of `members`, whoever dialled it.
    fn progress(&self, members: &[Address]) -> u64;
}

/// All that remains of a channel that has ended: the frame that tells other members so.
pub(super) struct Tombstone {
    header: Header,
    reason: String,
}

impl Tombstone {
    pub fn frame(&self, pool: &Arc<Pool>) -> Frame {
        Frame { header: self.header, payload: pool.adopt(self.reason.as_bytes().to_vec()) }
    }
}

pub(super) struct Channel {
    pub pool: Arc<Pool>,
    pub id: u64,
    pub members: Arc<[Address]>,
    pub rank: usize,
    /// Wakes the consumer.
    pub changed: Notify,
    /// Wakes [`Self::watch`], to return.
    ended: Notify,
    peers: Arc<dyn Peers>,
    unwritten: Arc<Unwritten>,
    state: Mutex<State>,
}

struct State {
    protocol: Protocol,
    /// By rank. A neighbour keeps its first link for good, since a second could overtake frames or hide their loss.
    links: BTreeMap<usize, Arc<Link>>,
    liveness: Liveness,
    bytes_sent: u64,
    broken: Option<Broken>,
    /// Whether the consumer has left. The channel stays until its last bundles have gone out.
    abandoned: bool,
    /// Whether the consumer was told that there is no room, and so may be waiting for some.
    wants_room: bool,
}

impl Channel {
    pub fn new(
        id: u64,
        members: Arc<[Address]>,
        rank: usize,
        config: &MeshConfig,
        pool: Arc<Pool>,
        peers: Arc<dyn Peers>,
    ) -> Arc<Self> {
        let protocol = Protocol::new(id, rank, Router::new(&members, config, id), pool.clone());
        let unwritten = protocol.unwritten().clone();
        let state = Mutex::new(State {
            protocol,
            links: BTreeMap::new(),
            liveness: Liveness::default(),
            bytes_sent: 0,
            broken: None,
            abandoned: false,
            wants_room: false,
        });
        Arc::new(Self {
            pool,
            id,
            members,
            rank,
            changed: Notify::new(),
            ended: Notify::new(),
            peers,
            unwritten,
            state,
        })
    }

    /// Runs a step of the protocol and sends what it produced.
    pub fn step<T>(&self, step: impl FnOnce(&mut Protocol) -> T) -> T {
        self.update(|state| step(&mut state.protocol))
    }

    /// Changes the state, sends the frames that result, and wakes the consumer if it has something new to do.
    ///
    /// Frames are queued on their links under the lock, which fixes their order. They are written after it has been
    /// released, so that no thread waits for another's system call.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let bytes_before = state.protocol.bytes_worth_waking_for();
        let could_depart = state.protocol.may_depart();

        let result = change(state);
        let links_to_flush = self.queue_frames(state);

        let gained_room = state.wants_room && state.protocol.has_room_again();
        if gained_room {
            state.wants_room = false;
        }
        let should_wake = gained_room
            || state.protocol.bytes_worth_waking_for() > bytes_before
            || (!could_depart && state.protocol.may_depart());
        if state.abandoned && !state.protocol.has_unsent_bundles() {
            self.ended.notify_one();
        }
        drop(guard);

        for link in links_to_flush {
            link.flush();
        }
        if should_wake {
            self.changed.notify_one();
        }
        result
    }

    /// Moves the protocol's frames to their links, and returns those links. A broken channel drops its frames.
    fn queue_frames(&self, state: &mut State) -> Vec<Arc<Link>> {
        let mut links: Vec<Arc<Link>> = Vec::new();
        for (to, mut frame) in state.protocol.take_frames().filter(|_| state.broken.is_none()) {
            let link = state.links.entry(to).or_insert_with(|| self.link_to(to));
            state.bytes_sent += frame.size() as u64;
            if let Kind::Bundle(leg) = frame.header.kind {
                frame.payload.unwritten = Some(self.unwritten.count(leg, frame.payload.capacity()));
            }
            link.push(frame);
            if !links.last().is_some_and(|last| Arc::ptr_eq(last, link)) {
                links.push(link.clone());
            }
        }
        links
    }

    fn link_to(&self, rank: usize) -> Arc<Link> {
        self.peers.clone().link(&self.members[self.rank], &self.members[rank])
    }

    pub fn has_room(&self) -> bool {
        let mut state = self.state.lock();
        let test = if state.wants_room { Protocol::has_room_again } else { Protocol::has_room };
        let has_room = state.broken.is_none() && test(&state.protocol);
        state.wants_room |= !has_room;
        has_room
    }

    pub fn depart(&self) -> Result<Option<Vec<u8>>, Broken> {
        self.update(|state| match &state.broken {
            Some(broken) => Err(broken.clone()),
            None => Ok(state.protocol.depart()),
        })
    }

    pub fn stats(&self) -> ExchangeStats {
        let state = self.state.lock();
        ExchangeStats {
            bytes_sent: state.bytes_sent,
            peak_buffer_bytes: self.pool.peak() as u64,
            last_to_arrive: state.protocol.last_to_arrive,
        }
    }

    /// Whether its superstep has lasted long enough for it to probe its neighbours.
    pub fn is_held_up(&self) -> bool {
        self.state.lock().liveness.is_held_up
    }

    /// Notes that the consumer has left.
    pub fn abandon(&self) {
        self.update(|state| state.abandoned = true);
    }

    /// Takes in a frame. Those about liveness are handled here, and the rest go to the protocol.
    pub fn handle_frame(&self, frame: Frame) {
        let Header { sender, number, superstep, kind, .. } = frame.header;
        if sender >= self.members.len() {
            return self.fail(None, "the members of an exchange disagree on who they are".into());
        }
        match kind {
            Kind::Alive => self.state.lock().liveness.answered(sender),
            Kind::Left => {
                let is_needed = self.state.lock().note_leaver(sender, superstep);
                if is_needed {
                    self.fail(Some(sender), "it left before the others".into());
                }
            }
            Kind::Broke => self.fail(Some(number as usize), String::from_utf8_lossy(&frame.payload).into()),
            _ => {
                let handled = self.update(|state| {
                    state.liveness.frame_came();
                    state.protocol.handle_frame(frame)
                });
                if let Err(violation) = handled {
                    self.fail(Some(sender), violation.into());
                }
            }
        }
    }

    /// Breaks the exchange, blaming the rank `culprit`. The news spreads to all members along the barrier's tree.
    pub fn fail(&self, culprit: Option<usize>, reason: String) {
        let mut state = self.state.lock();
        if state.broken.is_some() {
            return;
        }
        let peer = culprit.and_then(|rank| self.members.get(rank)).cloned();
        state.broken = Some(Broken { peer, reason });
        let mut neighbours: Vec<_> = state.protocol.tree().neighbours().collect();
        neighbours.retain(|&neighbour| Some(neighbour) != culprit);
        drop(state);

        let tombstone = self.tombstone();
        for neighbour in neighbours {
            let link = self.link_to(neighbour);
            link.push(tombstone.frame(&self.pool));
            link.flush();
        }
        self.changed.notify_one();
        self.ended.notify_one();
    }

    fn tombstone(&self) -> Tombstone {
        let state = self.state.lock();
        let superstep = state.protocol.superstep();
        let left = Header { channel: self.id, superstep, number: 0, sender: self.rank, kind: Kind::Left };
        let Some(Broken { peer, reason }) = &state.broken else {
            return Tombstone { header: left, reason: String::new() };
        };
        let culprit = self.members.iter().position(|member| Some(member) == peer.as_ref());
        let number = culprit.map_or(u64::MAX, |rank| rank as u64);
        Tombstone { header: Header { number, kind: Kind::Broke, ..left }, reason: reason.clone() }
    }

    /// Resumes sending and forwarding whenever the links have written what held them back.
    async fn follow_writes(&self) -> ! {
        loop {
            self.unwritten.shrunk().await;
            self.step(Protocol::bundles_written);
        }
    }

    /// Runs the channel's [failure detector](super::liveness), and follows its links' writes, until the channel ends.
    pub async fn watch(&self, network: &Network) -> Tombstone {
        tokio::select! {
            biased;
            () = self.ended.notified() => self.tombstone(),
            never = self.detect_failures(network) => never,
            never = self.follow_writes() => never,
        }
    }

    async fn detect_failures(&self, network: &Network) -> ! {
        let mut superstep_at_last_check = 0;
        loop {
            let interval = network.silence_timeout() / CHECKS_PER_TIMEOUT;
            tokio::time::sleep(interval).await;
            let superstep = self.step(|protocol| protocol.superstep());
            if superstep != superstep_at_last_check {
                superstep_at_last_check = superstep;
                self.state.lock().liveness.barrier_passed();
            } else if let Some((rank, checks, link)) = self.update(State::probe_neighbours) {
                let silence = interval * checks;
                let is_borne = network.patience.bears(&link.peer, silence).await;
                // It may have spoken while the arbiter was asked.
                if !is_borne && self.state.lock().liveness.awaits(rank) {
                    let reason = format!("it was silent for {silence:?}");
                    self.fail(Some(rank), reason.clone());
                    link.close(io::Error::new(io::ErrorKind::TimedOut, reason));
                }
            } else if self.state.lock().check_for_lost_frame(|| self.peers.progress(&self.members)) {
                self.fail(None, "the others have finished, and some of what they sent never came".into());
            }
        }
    }
}

impl State {
    /// Notes that a member left before finishing the superstep `left_in`, and says whether this one still needs it.
    ///
    /// Members finish at different moments, so a leaver matters only to one that goes on further than it did.
    fn note_leaver(&mut self, leaver: usize, left_in: u64) -> bool {
        let superstep = self.protocol.superstep();
        self.liveness.answered(leaver);
        if left_in > superstep {
            self.liveness.neighbour_finished();
        }
        let needs_this_superstep = self.protocol.has_begun() && !self.abandoned;
        left_in < superstep + u64::from(needs_this_superstep)
    }

    /// Probes each neighbour that has no probe outstanding, and returns one that is silent, with for how many checks.
    fn probe_neighbours(&mut self) -> Option<(usize, u32, Arc<Link>)> {
        self.liveness.begin_check(|rank| self.links.get(&rank).map_or(0, |link| link.progress.count()));
        let neighbours: Vec<_> =
            self.protocol.tree().neighbours().chain(self.links.keys().copied()).collect();
        for neighbour in neighbours {
            if self.liveness.begin_probe(neighbour) {
                self.protocol.send_control(neighbour, Kind::Probe, neighbour as u64, Vec::new());
            }
        }
        let (rank, checks) = self.liveness.silent_neighbour()?;
        Some((rank, checks, self.links.get(&rank)?.clone()))
    }

    fn check_for_lost_frame(&mut self, progress: impl FnOnce() -> u64) -> bool {
        self.liveness.check_for_lost_frame(!self.abandoned && self.protocol.is_starved(), progress)
    }
}

//! Carries all the channels of one epoch over one link to each neighbour.
//!
//! Outward, it gives channels their links, and dials a neighbour the first time that one is needed. Inward, it
//! hands each frame to the channel that its header names. Members open and close a channel at different moments,
//! so it also keeps the frames of a channel that is not open here yet, and answers for one that has ended.
//!
//! Links belong to the epoch, so a frame from an older epoch has no way in.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::channel::{Channel, Peers, Tombstone};
use super::link::Link;
use super::liveness::CHECKS_PER_TIMEOUT;
use super::pool::Pool;
use super::threads::Threads;
use super::wire::{Frame, Header, Kind};
use super::{Epoch, MeshConfig};
use crate::network::Purpose;
use crate::silence::Arrivals;
use crate::sockets::Connection;
use crate::{Address, Network};

const SUPERSEDED: &str = "a newer epoch has begun";

/// Two members mostly need their link in the same instant. So the one with the greater address waits this long for the other's dial.
const RIGHT_OF_WAY: Duration = Duration::from_millis(20);

pub(super) struct Multiplexer {
    config: MeshConfig,
    pool: Arc<Pool>,
    network: Network,
    epoch: Epoch,
    threads: Arc<Threads>,
    /// A channel takes this lock while holding its own, so nothing else is ever locked under it.
    links: Mutex<Links>,
    channels: Mutex<BTreeMap<u64, ChannelState>>,
}

#[derive(Default)]
struct Links {
    /// New channels use a peer's first link. There is a second if both ends dialled at once.
    by_peer: BTreeMap<Address, Vec<Arc<Link>>>,
    /// The links that would rather take their peer's connection than dial.
    yielding: BTreeMap<Address, oneshot::Sender<Connection>>,
    superseded: bool,
}

enum ChannelState {
    /// Other members have begun before this one. Their windows bound how many frames are held.
    Early(Vec<Frame>),
    Open(Arc<Channel>),
    Ended(Tombstone),
}

impl Multiplexer {
    pub fn new(
        epoch: Epoch,
        network: Network,
        config: MeshConfig,
        pool: Arc<Pool>,
        threads: Arc<Threads>,
    ) -> Self {
        Self { config, pool, epoch, network, threads, links: Mutex::default(), channels: Mutex::default() }
    }

    /// A channel that sends on this epoch's links. It receives nothing unless it is [opened](Self::open).
    pub fn channel(self: &Arc<Self>, id: u64, members: Arc<[Address]>, rank: usize) -> Arc<Channel> {
        Channel::new(id, members, rank, &self.config, self.pool.clone(), self.clone())
    }

    /// Opens a channel, unless its id has been used.
    pub fn open(self: &Arc<Self>, id: u64, members: Arc<[Address]>, rank: usize) -> Option<Arc<Channel>> {
        let channel = self.channel(id, members, rank);
        let mut channels = self.channels.lock();
        let state = channels.entry(id).or_insert(ChannelState::Early(Vec::new()));
        let ChannelState::Early(early) = state else { return None };
        self.pool.exchange_opened();
        // Still under the lock, or a later frame could overtake these.
        std::mem::take(early).into_iter().for_each(|frame| channel.handle_frame(frame));
        *state = ChannelState::Open(channel.clone());
        drop(channels);

        let multiplexer = self.clone();
        let watched = channel.clone();
        self.threads
            .nth(id as usize)
            .spawn(async move { multiplexer.retire(id, watched.watch(&multiplexer.network).await) });
        if self.links.lock().superseded {
            channel.fail(None, SUPERSEDED.into());
        }
        Some(channel)
    }

    /// Replaces a channel that has ended with its tombstone.
    fn retire(&self, id: u64, tombstone: Tombstone) {
        self.channels.lock().insert(id, ChannelState::Ended(tombstone));
        self.pool.exchange_closed();
    }

    /// Breaks every exchange and closes every link, now and from now on.
    pub fn supersede(&self) {
        let links =
            std::mem::replace(&mut *self.links.lock(), Links { superseded: true, ..Links::default() });
        self.open_channels().iter().for_each(|channel| channel.fail(None, SUPERSEDED.into()));
        links.by_peer.values().flatten().for_each(|link| link.close(io::Error::other(SUPERSEDED)));
    }

    fn new_link(&self, peer: Address) -> Arc<Link> {
        Link::new(peer, self.network.silence_timeout.base / CHECKS_PER_TIMEOUT)
    }

    /// Runs a link that another node has dialled, until it fails.
    pub async fn accept(self: Arc<Self>, caller: Address, connection: Connection) {
        let yielding = self.links.lock().yielding.remove(&caller);
        let refused = match yielding {
            Some(link) => link.send(connection),
            None => Err(connection),
        };
        let Err(connection) = refused else { return };
        let link = self.new_link(caller);
        if self.links.lock().admit(&link) {
            let threads = self.threads.clone();
            threads.serve(async move { self.run(&link, async { Ok(connection) }).await }).await;
        }
    }

    /// Runs a link until it fails, and then breaks every channel of which its peer is a member.
    async fn run(&self, link: &Arc<Link>, connection: impl Future<Output = io::Result<Connection>>) {
        let connection = async { connection.await?.moved_here() };
        let cause = link.run(connection, &self.pool, |frame| self.dispatch(link, frame)).await;
        let reason = match cause.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
            _ => cause.to_string(),
        };
        if let Some(links) = self.links.lock().by_peer.get_mut(&link.peer) {
            links.retain(|other| !Arc::ptr_eq(other, link));
        }
        for channel in self.open_channels() {
            if let Some(rank) = channel.members.iter().position(|member| *member == link.peer) {
                channel.fail(Some(rank), reason.clone());
            }
        }
    }

    fn open_channels(&self) -> Vec<Arc<Channel>> {
        let channels = self.channels.lock();
        let open = |state: &ChannelState| {
            if let ChannelState::Open(channel) = state { Some(channel.clone()) } else { None }
        };
        channels.values().filter_map(open).collect()
    }

    /// Hands a frame to its channel, or answers it on the link that it came by.
    fn dispatch(&self, link: &Link, frame: Frame) {
        let Header { channel: id, kind, number, .. } = frame.header;
        let mut channels = self.channels.lock();
        let reply = match (channels.entry(id).or_insert(ChannelState::Early(Vec::new())), kind) {
            // Their senders wait for nothing, and two tombstones must not answer each other for ever.
            (ChannelState::Ended(_), Kind::Credit(_) | Kind::Alive | Kind::Left | Kind::Broke) => return,
            (ChannelState::Ended(tombstone), _) => tombstone.frame(&self.pool),
            // A member that has not opened the channel yet is alive too.
            (_, Kind::Probe) => Frame {
                header: Header { kind: Kind::Alive, sender: number as usize, ..frame.header },
                ..frame
            },
            (ChannelState::Early(early), _) => {
                early.push(frame);
                drop(channels);
                return link.note_inbound_progress(&self.pool);
            }
            (ChannelState::Open(channel), _) => {
                let channel = channel.clone();
                drop(channels);
                // Answers to probes come at every check, also from members that have left, and would hide a lost frame.
                if channel.is_held_up() && !matches!(kind, Kind::Alive | Kind::Left) {
                    link.note_inbound_progress(&self.pool);
                }
                return channel.handle_frame(frame);
            }
        };
        drop(channels);
        // What a cancelled exchange has left in the queue holds the others up too, and there is no more of it than a window.
        if matches!(kind, Kind::Bundle(_)) {
            link.note_inbound_progress(&self.pool);
        }
        link.push(reply);
        link.flush();
    }
}

impl Peers for Multiplexer {
    fn link(self: Arc<Self>, caller: &Address, peer: &Address) -> Arc<Link> {
        let mut links = self.links.lock();
        if let Some(link) = links.by_peer.get(peer).and_then(|links| links.first()) {
            return link.clone();
        }
        let link = self.new_link(peer.clone());
        if links.admit(&link) {
            let multiplexer = self.clone();
            let link = link.clone();
            let purpose = Purpose::Mesh { epoch: self.epoch, caller: caller.clone() };
            let network = self.network.clone();
            let peer = peer.clone();
            let dialled = link.clone();
            let call = async move {
                let arrivals = Arrivals::default();
                dialled.follow_handshake(&arrivals, network.call(&peer, &purpose, arrivals.clone())).await
            };
            let (offer, mut offered) = oneshot::channel();
            if *caller > link.peer {
                links.yielding.insert(link.peer.clone(), offer);
            }
            let threads = self.threads.clone();
            let connection = async move {
                let in_time = timeout(RIGHT_OF_WAY, &mut offered).await.map(Result::ok);
                offered.close();
                match in_time.unwrap_or_else(|_| offered.try_recv().ok()) {
                    Some(connection) => Ok(connection),
                    None => threads.dial(call).await,
                }
            };
            self.threads.next().spawn(async move { multiplexer.run(&link, connection).await });
        }
        link
    }

    fn progress(&self, members: &[Address]) -> u64 {
        let links = self.links.lock();
        members
            .iter()
            .filter_map(|member| links.by_peer.get(member))
            .flatten()
            .map(|link| link.progress.count())
            .sum()
    }
}

impl Links {
    /// Adds a link and returns true, unless the epoch is over.
    fn admit(&mut self, link: &Arc<Link>) -> bool {
        if !self.superseded {
            self.by_peer.entry(link.peer.clone()).or_default().push(link.clone());
        }
        !self.superseded
    }
}

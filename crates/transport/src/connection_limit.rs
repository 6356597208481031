//! A limit on open connections that nobody can use to lock others out.
//!
//! Refusing new connections at the limit would hand the port to whoever fills it first. So a new connection
//! always gets a [`Place`], and at the limit another is evicted for it: the oldest of whichever *party* holds
//! the most. A party is an IP address, or those of its connections that have come equally far.
//!
//! A thousand honest peers may dial in the same instant, and they must not evict each other in the middle of
//! their handshakes. So a connection is safe for a grace period, during which newcomers wait in the kernel's
//! backlog. An attacker could use that wait to delay everyone, so the period halves with each eviction and
//! doubles with each connection that authenticates. It starts well below the time for which a caller waits.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// While nobody is being evicted, the grace period is one part in this many of a caller's patience. That outlasts a
/// handshake on a starved machine, and leaves the caller who waits behind a flood time for its own.
const GRACES_IN_PATIENCE: u32 = 4;

/// The grace period under attack. It outlasts a handshake within a data centre.
const SHORTEST_GRACE: Duration = Duration::from_millis(20);

/// At most so many connections, shared among parties of type `P`. Clones share the limit.
pub struct ConnectionLimit<P>(Arc<Shared<P>>);

struct Shared<P> {
    capacity: usize,
    state: Mutex<State<P>>,
    place_freed: Notify,
}

struct State<P> {
    /// The connections that have not been evicted: by party, and then by ticket, which is their order of arrival.
    parties: BTreeMap<P, BTreeMap<u64, Holder>>,
    /// How many connections that is.
    holding: usize,
    /// How many evicted connections are still open.
    closing: usize,
    next_ticket: u64,
    grace: Duration,
    longest_grace: Duration,
}

struct Holder {
    since: Instant,
    eviction: Eviction,
}

/// Tells a connection's task to close it. Clones are the same signal.
#[derive(Clone, Default)]
pub struct Eviction(Arc<Notify>);

impl Eviction {
    /// Returns once the connection has been evicted. Its task must then drop the connection and its place.
    pub async fn happened(&self) {
        self.0.notified().await;
    }

    /// Evicts the connection for a reason other than the limit.
    pub fn order(&self) {
        self.0.notify_one();
    }
}

/// One connection's place under a limit, which is given up when this is dropped.
pub struct Place<P: Ord> {
    limit: Arc<Shared<P>>,
    party: P,
    ticket: u64,
}

/// The party of a connection from this address. One IPv6 host can use a whole /64, so that counts as one.
pub fn party_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl<P: Ord + Clone> ConnectionLimit<P> {
    /// A limit for connections that have not authenticated yet. Their parties come from [`party_at`]. An honest
    /// caller gives up if it hears nothing for as long as its `patience`.
    pub fn for_strangers(capacity: usize, patience: Duration) -> Self {
        let grace = patience / GRACES_IN_PATIENCE;
        assert!(capacity > 0, "a limit leaves room for one connection");
        let state = State {
            parties: BTreeMap::new(),
            holding: 0,
            closing: 0,
            next_ticket: 0,
            grace,
            longest_grace: grace,
        };
        Self(Arc::new(Shared { capacity, state: Mutex::new(state), place_freed: Notify::new() }))
    }

    /// Gives a connection a place, first evicting another and waiting for it to close if there is none.
    pub async fn admit(&self, party: P, eviction: &Eviction) -> Place<P> {
        loop {
            // This is created before the state is read, so that no place is freed unnoticed in between.
            let place_freed = self.0.place_freed.notified();
            let evictable_at = {
                let mut state = self.0.state.lock();
                if state.holding + state.closing < self.0.capacity {
                    let ticket = state.insert(party.clone(), eviction.clone());
                    return Place { limit: self.0.clone(), party, ticket };
                }
                state.evict_one()
            };
            match evictable_at {
                Some(deadline) => drop(timeout_at(deadline, place_freed).await),
                None => place_freed.await,
            }
        }
    }
}

impl<P> Clone for ConnectionLimit<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<P: Ord> State<P> {
    fn insert(&mut self, party: P, eviction: Eviction) -> u64 {
        self.next_ticket += 1;
        self.holding += 1;
        let holder = Holder { since: Instant::now(), eviction };
        self.parties.entry(party).or_default().insert(self.next_ticket, holder);
        self.next_ticket
    }

    fn remove(&mut self, party: &P, ticket: u64) -> Option<Holder> {
        let holders = self.parties.get_mut(party)?;
        let holder = holders.remove(&ticket)?;
        if holders.is_empty() {
            self.parties.remove(party);
        }
        self.holding -= 1;
        Some(holder)
    }
}

impl<P: Ord + Clone> State<P> {
    /// Evicts a connection, unless one is closing already. If it is too early, says when to try again.
    fn evict_one(&mut self) -> Option<Instant> {
        if self.closing > 0 {
            return None;
        }
        let oldest_of_each = self.parties.iter().filter_map(|(party, holders)| {
            let (&ticket, holder) = holders.first_key_value()?;
            Some((holders.len(), ticket, party, holder.since))
        });
        let (_, ticket, party, since) =
            oldest_of_each.max_by_key(|&(held, ticket, ..)| (held, std::cmp::Reverse(ticket)))?;
        let evictable_at = since + self.grace;
        if Instant::now() < evictable_at {
            return Some(evictable_at);
        }
        self.remove(&party.clone(), ticket)?.eviction.0.notify_one();
        self.closing += 1;
        self.grace = (self.grace / 2).max(SHORTEST_GRACE).min(self.longest_grace);
        None
    }
}

impl<P: Ord + Clone> Place<P> {
    /// Gives the place up because its connection has authenticated, which lengthens the grace period.
    pub fn authenticated(self) {
        self.note_honest();
    }

    /// As [`authenticated`](Self::authenticated), for a connection that needs the place a little longer.
    pub fn note_honest(&self) {
        let mut state = self.limit.state.lock();
        state.grace = (state.grace * 2).min(state.longest_grace);
    }

    /// Makes this the youngest connection of another party.
    pub fn move_to(&mut self, party: P) {
        let mut state = self.limit.state.lock();
        if let Some(holder) = state.remove(&self.party, self.ticket) {
            self.ticket = state.insert(party.clone(), holder.eviction);
            self.party = party;
        }
    }
}

impl<P: Ord> Drop for Place<P> {
    fn drop(&mut self) {
        let mut state = self.limit.state.lock();
        if state.remove(&self.party, self.ticket).is_none() {
            state.closing -= 1;
        }
        drop(state);
        self.limit.place_freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinHandle;
    use tokio::time::sleep;

    use super::*;

    type Strangers = ConnectionLimit<Option<IpAddr>>;

    /// Opens a connection whose handshake takes this long. Its task says whether the handshake ended.
    async fn dial(limit: &Strangers, host: u8, handshake: Duration) -> JoinHandle<bool> {
        let eviction = Eviction::default();
        let place = limit.admit(Some([10, 0, 0, host].into()), &eviction).await;
        tokio::spawn(async move {
            tokio::select! {
                () = eviction.happened() => return false,
                () = sleep(handshake) => place.authenticated(),
            }
            true
        })
    }

    const PATIENCE: Duration = Duration::from_secs(8);
    const NEVER: Duration = Duration::from_secs(1_000_000);

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_slow_honest_peers_evicts_nobody() {
        let limit = Strangers::for_strangers(8, PATIENCE);
        let mut peers = Vec::new();
        for _ in 0..1000 {
            peers.push(dial(&limit, 1, Duration::from_secs(1)).await);
        }
        for peer in peers {
            assert!(peer.await.unwrap());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_evicts_only_its_own_connections_and_is_drained_quickly() {
        let limit = Strangers::for_strangers(32, PATIENCE);
        let honest = dial(&limit, 1, Duration::from_secs(60)).await;
        let began = Instant::now();
        let mut flood = Vec::new();
        for _ in 0..4096 {
            flood.push(dial(&limit, 2, NEVER).await);
        }
        assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
        assert_eq!(flood.iter().filter(|connection| !connection.is_finished()).count(), 31);
        assert!(honest.await.unwrap());
    }

    #[test]
    fn the_addresses_of_one_ipv6_host_are_one_party() {
        let party = |address: &str| party_at(address.parse().unwrap());
        assert_eq!(party("2001:db8::1"), party("2001:db8::ffff:2"));
        assert_ne!(party("::ffff:10.0.0.1"), party("::ffff:10.0.0.2"));
    }
}

//! Shares a port's places among the connections of its users.
//!
//! At a full port a newcomer replaces an idle connection of someone who holds at least as many as its own user, and otherwise
//! waits for one. To cut an answer off would only have its client dial again, and cut off another. That is done only to someone
//! who holds more than her share, and has kept the newcomer waiting for a while.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_transport::Eviction;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// How long a newcomer waits before it may cost another user an answer.
const GRACE: Duration = Duration::from_secs(1);

/// For how long a port counts as crowded after a newcomer has found it full.
const CROWDED_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Places {
    capacity: usize,
    state: Mutex<State>,
    /// Tells that a connection has closed or become idle.
    released: Notify,
}

#[derive(Default)]
struct State {
    users: BTreeMap<String, Holding>,
    taken: usize,
    next_ticket: u64,
    full_at: Option<Instant>,
}

/// One user's connections, in the order in which they became busy or idle.
#[derive(Default)]
struct Holding {
    busy: BTreeMap<u64, Eviction>,
    idle: BTreeMap<u64, Eviction>,
}

impl Holding {
    fn len(&self) -> usize {
        self.busy.len() + self.idle.len()
    }
}

/// One connection's place, which is given up when this is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    user: String,
    ticket: u64,
}

impl Places {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, state: Mutex::default(), released: Notify::new() })
    }

    /// Waits for a place for a connection that is busy.
    pub async fn admit(self: &Arc<Self>, user: &str, eviction: &Eviction) -> Place {
        let began = Instant::now();
        loop {
            // This is created before the state is read, so that nothing is released unnoticed in between.
            let released = self.released.notified();
            {
                let state = &mut *self.state.lock();
                if state.taken == self.capacity {
                    state.evict_for(user, began.elapsed() >= GRACE);
                }
                if state.taken < self.capacity {
                    let ticket = state.insert(user, eviction.clone(), true);
                    return Place { places: self.clone(), user: user.to_owned(), ticket };
                }
            }
            let _ = timeout(GRACE / 2, released).await;
        }
    }

    /// Whether clients had better use fewer connections.
    pub fn is_crowded(&self) -> bool {
        self.state.lock().full_at.is_some_and(|at| at.elapsed() < CROWDED_FOR)
    }
}

impl State {
    fn insert(&mut self, user: &str, eviction: Eviction, is_busy: bool) -> u64 {
        self.taken += 1;
        self.next_ticket += 1;
        let Holding { busy, idle } = self.users.entry(user.to_owned()).or_default();
        if is_busy { busy } else { idle }.insert(self.next_ticket, eviction);
        self.next_ticket
    }

    fn remove(&mut self, user: &str, ticket: u64) -> Option<Eviction> {
        let holding = self.users.get_mut(user)?;
        let eviction = holding.busy.remove(&ticket).or_else(|| holding.idle.remove(&ticket))?;
        if holding.len() == 0 {
            self.users.remove(user);
        }
        self.taken -= 1;
        Some(eviction)
    }

    fn evict_for(&mut self, newcomer: &str, has_waited: bool) {
        self.full_at = Some(Instant::now());
        let own = self.users.get(newcomer).map_or(0, Holding::len);
        let oldest = |among: fn(&Holding) -> &BTreeMap<u64, Eviction>, least_held: usize| {
            let users = self.users.iter().filter(|(_, holding)| holding.len() >= least_held);
            let oldest =
                users.filter_map(|(user, it)| Some((it.len(), user, *among(it).first_key_value()?.0)));
            oldest.max_by_key(|&(held, _, ticket)| (held, std::cmp::Reverse(ticket)))
        };
        let over_her_share = || oldest(|holding| &holding.busy, own + 2).filter(|_| has_waited);
        if let Some((_, user, ticket)) = oldest(|holding| &holding.idle, own).or_else(over_her_share) {
            self.remove(&user.clone(), ticket).expect("it was found").order();
        }
    }
}

impl Place {
    /// Notes that a request has come, or that all of its answer has left.
    pub fn set_busy(&mut self, is_busy: bool) {
        let state = &mut *self.places.state.lock();
        if let Some(eviction) = state.remove(&self.user, self.ticket) {
            self.ticket = state.insert(&self.user, eviction, is_busy);
        }
        if !is_busy {
            self.places.released.notify_waiters();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.state.lock().remove(&self.user, self.ticket);
        self.places.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// A port that is full of busy connections, one for each letter, which names its user.
    async fn full_of(users: &str) -> (Arc<Places>, Vec<(Place, Eviction)>) {
        let places = Places::new(users.len());
        let mut held = Vec::new();
        for user in users.chars() {
            let eviction = Eviction::default();
            held.push((places.admit(&user.to_string(), &eviction).await, eviction));
        }
        (places, held)
    }

    fn evicted(held: &[(Place, Eviction)]) -> Vec<usize> {
        (0..held.len()).filter(|&index| held[index].1.happened().now_or_never().is_some()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_waits_for_an_idle_connection_and_the_port_is_crowded_meanwhile() {
        let (places, mut held) = full_of("abc").await;
        assert!(!places.is_crowded());
        let eviction = Eviction::default();
        let mut newcomer = std::pin::pin!(places.admit("d", &eviction));
        assert!(timeout(MINUTE, &mut newcomer).await.is_err() && places.is_crowded());
        held[1].0.set_busy(false);
        newcomer.now_or_never().unwrap();
        assert_eq!(evicted(&held), [1]);
        tokio::time::sleep(CROWDED_FOR).await;
        assert!(!places.is_crowded());
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_fills_the_port_keeps_nobody_out_and_closes_none_of_their_connections() {
        let (places, mut held) = full_of("abbb").await;
        held[0].0.set_busy(false);
        assert!(timeout(MINUTE, places.admit("b", &Eviction::default())).await.is_err());
        held[0].0.set_busy(true);
        timeout(2 * GRACE, places.admit("c", &Eviction::default())).await.unwrap();
        assert_eq!(evicted(&held), [1]);
    }
}

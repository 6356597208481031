//! Work that may outlast the request that asked for it, such as planning a load of thousands of files.
//!
//! A client waits a few seconds for an answer and then asks again. If each request began the work afresh,
//! none would ever see it end.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// How long a flight is kept after anyone last asked for it.
const ABANDONED: Duration = Duration::from_secs(600);

/// How many flights one user may have. Each may hold a thread, and its outcome holds memory. Only half may
/// wait for one place, which may hang.
const PER_USER: usize = 8;

/// The flights that are under way, by the keys of their requests.
pub struct SingleFlight<T>(Mutex<BTreeMap<String, Flight<T>>>);

struct Flight<T> {
    work: Shared<BoxFuture<'static, T>>,
    asked_at: Instant,
    user: Option<String>,
    place: String,
}

impl<T: Clone + Send + Sync> SingleFlight<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// The place that the flight with this key reads, if there is one.
    pub fn place_of(&self, key: &str) -> Option<String> {
        self.0.lock().get(key).filter(|it| it.asked_at.elapsed() < ABANDONED).map(|it| it.place.clone())
    }

    /// Starts `work`, unless that of an earlier call with this key is under way. Gives the outcome if it comes
    /// within `patience`. A user who has too many under way gets none, and asks again.
    pub async fn join(
        &self,
        key: &str,
        user: Option<&str>,
        place: &str,
        patience: Duration,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let work = {
            let mut flights = self.0.lock();
            flights.retain(|_, flight| flight.asked_at.elapsed() < ABANDONED);
            let is_full = |flights: &BTreeMap<_, Flight<T>>| {
                let own = flights.values().filter(|flight| flight.user.as_deref() == user);
                own.clone().count() >= PER_USER
                    || own.filter(|flight| flight.place == place).count() >= PER_USER / 2
            };
            if user.is_some() && !flights.contains_key(key) && is_full(&flights) {
                // Nobody is waiting for one that has ended and is still here.
                let has_ended = |flight: &Flight<T>| flight.work.clone().now_or_never().is_some();
                flights.retain(|_, flight| flight.user.as_deref() != user || !has_ended(flight));
            }
            let has_room = user.is_none() || flights.contains_key(key) || !is_full(&flights);
            has_room.then(|| {
                let user = user.map(str::to_owned);
                let work = flights.remove(key).map_or_else(|| work.boxed().shared(), |earlier| earlier.work);
                flights.insert(
                    key.into(),
                    Flight { work: work.clone(), asked_at: Instant::now(), user, place: place.into() },
                );
                work
            })
        };
        let Some(work) = work else {
            tokio::time::sleep(patience).await;
            return None;
        };
        let outcome = timeout(patience, work).await.ok()?;
        self.0.lock().remove(key);
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_that_outlasts_every_request_still_ends() {
        let flights = SingleFlight::new();
        let mut outcomes = Vec::new();
        for request in 0..3 {
            let work = async move { tokio::time::sleep(Duration::from_secs(25)).map(|()| request).await };
            outcomes.push(flights.join("key", None, "/", Duration::from_secs(10), work).await);
        }
        assert_eq!(outcomes, [None, None, Some(0)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_whose_flights_hang_in_one_place_can_begin_one_in_another() {
        let flights = SingleFlight::new();
        for key in 0..PER_USER {
            flights.join(&key.to_string(), Some("eve"), "/a", Duration::ZERO, std::future::pending()).await;
        }
        assert_eq!(flights.join("more", Some("eve"), "/b", Duration::ZERO, async {}).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_with_too_much_under_way_waits_and_others_do_not() {
        let flights = SingleFlight::new();
        for key in 0..PER_USER {
            let slow = tokio::time::sleep(Duration::from_secs(60));
            flights.join(&key.to_string(), Some("eve"), ["/a", "/b"][key % 2], Duration::ZERO, slow).await;
        }
        assert_eq!(flights.join("more", Some("eve"), "/", Duration::ZERO, async {}).await, None);
        assert_eq!(flights.join("other", Some("bob"), "/", Duration::ZERO, async {}).await, Some(()));
        tokio::time::sleep(Duration::from_secs(61)).await;
        assert_eq!(flights.join("more", Some("eve"), "/", Duration::ZERO, async {}).await, Some(()));
    }
}

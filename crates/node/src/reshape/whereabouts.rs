//! Asks the leader where a snapshot's vertex table and ids are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use phantom_protocol::{Fault, Found, HeldSplit, Report, RunId, Sought, Sources};
use phantom_storage::Object;
use phantom_transport::Address;
use tokio::time::Instant;

use crate::questions::Questions;
use crate::reports::ReportQueue;

/// One answer serves all who want a snapshot's sources for so long, or so long for each of its routes if that is more, since the nodes
/// that ask grow with those.
const FRESH_FOR: Duration = Duration::from_secs(1);
const FRESH_FOR_A_ROUTE: Duration = Duration::from_millis(5);

/// It is kept for so long, so that the leader need only say what has changed.
const KEPT_FOR: Duration = Duration::from_secs(600);

type AskedSources = Shared<BoxFuture<'static, Result<Arc<Sources>, Fault>>>;

#[derive(Default)]
pub struct Whereabouts(Mutex<State>);

#[derive(Default)]
struct State {
    questions: Questions<Found>,
    latest: BTreeMap<Object, Asked>,
}

struct Asked {
    at: Instant,
    is_doubted: bool,
    sources: AskedSources,
}

impl Whereabouts {
    /// Notes that a session has begun, or ended. The questions that are open fail.
    pub fn set_leader(&self, leader: Option<ReportQueue>) {
        *self.0.lock() = State { questions: Questions::to(leader), ..State::default() };
    }

    /// Takes the leader's next answer.
    pub fn hear(&self, found: Found) {
        self.0.lock().questions.hear(found);
    }

    /// The holders of a snapshot's body, or of its ids.
    pub fn sources(&self, object: Object) -> AskedSources {
        let mut state = self.0.lock();
        state.latest.retain(|_, asked| asked.at.elapsed() < KEPT_FOR);
        let mut known = None;
        if let Some(Asked { at, is_doubted, sources }) = state.latest.get(&object) {
            if still_serves(sources, if *is_doubted { KEPT_FOR } else { at.elapsed() }) {
                return sources.clone();
            }
            known = sources.clone().now_or_never().and_then(Result::ok);
        }
        let asked = state.ask(Sought::Sources(object, known.as_ref().map(|known| known.version)));
        let sources = asked.map(|found| update(known, found?).ok_or_else(gone)).boxed().shared();
        state
            .latest
            .insert(object, Asked { at: Instant::now(), is_doubted: false, sources: sources.clone() });
        sources
    }

    /// Has the leader asked afresh, because a holder has failed.
    pub fn doubt(&self) {
        self.0.lock().latest.values_mut().for_each(|asked| asked.is_doubted = true);
    }

    pub async fn holders(&self, output: Object, shard: u32) -> Result<Vec<Address>, Fault> {
        let asked = self.0.lock().ask(Sought::Part(output, shard));
        if let Found::Part(holders) = asked.await? { Ok(holders) } else { Err(gone()) }
    }

    pub async fn splits(&self, snapshot: RunId, numbers: Vec<usize>) -> Result<Vec<HeldSplit>, Fault> {
        let asked = self.0.lock().ask(Sought::Splits(snapshot, numbers));
        if let Found::Splits(splits) = asked.await? { Ok(splits) } else { Err(gone()) }
    }
}

impl State {
    fn ask(&mut self, sought: Sought) -> impl Future<Output = Result<Found, Fault>> + use<> {
        self.questions.ask(Report::Seek(sought)).map(|found| {
            found.ok_or_else(|| Fault::Network(None, "no leader can say where a column is".into()))
        })
    }
}

fn update(known: Option<Arc<Sources>>, found: Found) -> Option<Arc<Sources>> {
    match found {
        Found::Sources(sources) => Some(sources.into()),
        Found::Changes(_, changed) if changed.is_empty() => known,
        Found::Changes(version, changed) => {
            let known = known?;
            let mut routes = known.routes.to_vec();
            for route in changed {
                let shard = route.shard as usize;
                *routes.get_mut(shard)? = route;
            }
            Some(Sources { version, snapshot: known.snapshot.clone(), routes: routes.into() }.into())
        }
        _ => None,
    }
}

/// A question that is open always does, since a second one would only make a late leader later.
fn still_serves(asked: &AskedSources, age: Duration) -> bool {
    asked.clone().now_or_never().is_none_or(|answer| {
        let routes = answer.map_or(0, |sources| sources.routes.len());
        age < FRESH_FOR.max(FRESH_FOR_A_ROUTE * routes as u32)
    })
}

fn gone() -> Fault {
    Fault::Unreadable("the snapshot's columns are no longer stored".into())
}

#[cfg(test)]
mod tests {
    use phantom_protocol::{Route, Snapshot};

    use super::*;

    fn answered(shards: u32) -> AskedSources {
        let route = |shard| Route { shard, sources: Vec::new(), replicas: None };
        let routes = (0..shards).map(route).collect();
        let sources = Sources { version: 0, snapshot: Snapshot::empty(RunId(1)).into(), routes };
        futures::future::ok(sources.into()).boxed().shared()
    }

    #[test]
    fn a_question_is_not_repeated_while_it_is_open() {
        assert!(still_serves(&futures::future::pending().boxed().shared(), 100 * FRESH_FOR));
    }

    #[test]
    fn a_large_answer_serves_for_longer() {
        assert!(still_serves(&answered(32), FRESH_FOR / 2) && !still_serves(&answered(32), FRESH_FOR));
        assert!(still_serves(&answered(8000), 30 * FRESH_FOR));
        assert!(!still_serves(&answered(8000), 60 * FRESH_FOR));
    }
}

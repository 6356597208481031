//! Asks the leader where a snapshot's vertex table is.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use phantom_protocol::{Fault, Found, HeldSplit, Report, RunId, Sought, Sources};
use tokio::time::Instant;

use crate::questions::Questions;
use crate::reports::ReportQueue;

/// For how long one answer serves all who want a snapshot's sources.
const FRESH_FOR: Duration = Duration::from_secs(1);

type AskedSources = Shared<BoxFuture<'static, Result<Arc<Sources>, Fault>>>;

#[derive(Default)]
pub struct Whereabouts(Mutex<State>);

#[derive(Default)]
struct State {
    questions: Questions<Found>,
    recent: Vec<(RunId, Instant, AskedSources)>,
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

    pub fn sources(&self, snapshot: RunId) -> AskedSources {
        let mut state = self.0.lock();
        state.recent.retain(|(_, asked_at, _)| asked_at.elapsed() < FRESH_FOR);
        if let Some((.., asked)) = state.recent.iter().find(|&&(of, ..)| of == snapshot) {
            return asked.clone();
        }
        let asked = state.ask(Sought::Sources(snapshot)).map(|found| match found? {
            Found::Sources(sources) => Ok(Arc::new(sources)),
            _ => Err(gone()),
        });
        let asked = asked.boxed().shared();
        state.recent.push((snapshot, Instant::now(), asked.clone()));
        asked
    }

    /// Has the leader asked afresh, because a holder has failed.
    pub fn doubt(&self) {
        self.0.lock().recent.clear();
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

fn gone() -> Fault {
    Fault::Unreadable("the snapshot's columns are no longer stored".into())
}

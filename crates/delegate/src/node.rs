//! A node's side. It carries tasks out one call at a time, so it stays within its threads.

use phantom_runtime::mounts::{Mounts, SILENCE};
use phantom_runtime::{Workers, memory};
use phantom_store::Error;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::Task;
use crate::probe::{Probe, Prober};
use crate::tasks::{
    Abandon, Admit, Announce, Begin, Check, Claim, CountMissing, CreateDestination, Discard, FindFiles,
    Finish, Locate, Prepare, Survey,
};

/// Asks a node to carry out a task.
#[derive(Serialize, Deserialize)]
pub struct Run<T>(pub T);

impl<T: Task> Request for Run<T> {
    const NAME: &str = T::NAME;
    type Response = Result<T::Output, Error>;
}

/// Has a node answer the leader's tasks and probes. Tasks take the turns of its exports, and probes those of its loads, so that a
/// long task does not pass for a store that is silent.
pub fn serve(server: Server, workers: &Workers, export_turns: &Mounts, input_turns: &Mounts) -> Server {
    phantom_store::start_no_threads();
    let prober = Prober { turns: input_turns.clone(), drivers: Some(workers.clone()) };
    let server = server.handle(move |Probe(stores), _| {
        let prober = prober.clone();
        async move { (prober.reach(&stores).await, Vec::new()) }
    });
    let handlers = [
        handle::<Admit>,
        handle::<FindFiles>,
        handle::<Locate>,
        handle::<CountMissing>,
        handle::<Check>,
        handle::<Survey>,
        handle::<Claim>,
        handle::<CreateDestination>,
        handle::<Announce>,
        handle::<Prepare>,
        handle::<Discard>,
        handle::<Begin>,
        handle::<Finish>,
        handle::<Abandon>,
    ];
    handlers.into_iter().fold(server, |server, handle| handle(server, export_turns.clone()))
}

pub fn handle<T: Task>(server: Server, turns: Mounts) -> Server {
    server.handle(move |Run(task): Run<T>, _| {
        let turns = turns.clone();
        async move { (run(task, turns).await, Vec::new()) }
    })
}

async fn run<T: Task>(task: T, turns: Mounts) -> Result<T::Output, Error> {
    let (turn, _) = turns.turn_for(task.paths(), SILENCE).await.map_err(Error::Busy)?;
    let run = move || {
        if T::BYTES > 0 {
            memory::check(T::BYTES)
                .map_err(|shortage| Error::Memory(format!("no node can read the input: {shortage}")))?;
        }
        task.run()
    };
    turn.call(run).await
}

//! Puts a question about some shards to the nodes that store them, with one request for each node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use phantom_protocol::{Fault, Route};
use phantom_runtime::holders::first_answer;
use phantom_runtime::memory::Precedence;
use phantom_runtime::progress::Queue;
use phantom_transport::{Address, Client, Request, Server};
use tokio::time::sleep;

use crate::context::Context;
use crate::{probe, stalls};

/// How many other nodes a node asks at once.
const ASKED_AT_ONCE: usize = 16;

/// How many requests of one kind a node works on at once. Each takes a thread and a few of a shard's columns.
const ANSWERED_AT_ONCE: usize = 2;

/// The head start of a holder when asking twice costs little. A dead one refuses at once, but a frozen one is silent.
pub const HEAD_START: Duration = Duration::from_secs(1);

/// Calls `ask` for the first source of each route, and for the later ones too if that fails or takes longer than its `head_start`.
/// Returns all their answers, in no order.
pub async fn ask_holders<T: Send, F>(
    routes: Vec<Route>,
    head_start: Duration,
    ask: impl Fn(Address, Vec<Route>) -> F + Sync,
) -> Result<Vec<T>, Fault>
where
    F: Future<Output = Result<Vec<T>, Fault>> + Send,
{
    ask_sources(routes, head_start, &ask, 0).await
}

/// Asks each shard's source at position `choice`, and the later ones if that fails.
fn ask_sources<'a, T: Send + 'a, F>(
    routes: Vec<Route>,
    head_start: Duration,
    ask: &'a (impl Fn(Address, Vec<Route>) -> F + Sync),
    choice: usize,
) -> BoxFuture<'a, Result<Vec<T>, Fault>>
where
    F: Future<Output = Result<Vec<T>, Fault>> + Send + 'a,
{
    let mut by_source: BTreeMap<Option<Address>, Vec<Route>> = BTreeMap::new();
    for route in routes {
        by_source.entry(route.sources.get(choice).cloned()).or_default().push(route);
    }
    let ask_one = move |(source, routes): (Option<Address>, Vec<Route>)| async move {
        let Some(source) = source else {
            return Err(Fault::Unreadable(format!("no node has shard {}", routes[0].shard)));
        };
        // The later sources count as one holder, since they may differ from shard to shard.
        let has_later = routes.iter().all(|route| route.sources.len() > choice + 1);
        let ask = |place| match place {
            0 => Either::Left(ask(source.clone(), routes.clone())),
            _ => Either::Right(ask_sources(routes.clone(), head_start, ask, choice + 1)),
        };
        let is_final = |fault: &Fault| matches!(fault, Fault::Input(_));
        match first_answer(1 + usize::from(has_later), ask, |_| sleep(head_start), is_final).await {
            Ok((_, answers)) => Ok(answers),
            Err(mut faults) => Err(faults.pop().expect("a holder was asked")),
        }
    };
    stream::iter(by_source).map(ask_one).buffer_unordered(ASKED_AT_ONCE).try_concat().boxed()
}

/// Sends one request to a holder, and returns its answer with the bulk that came beside it. A run's `client` is [patient](Client::patient).
pub async fn call<R, T>(
    client: &Client,
    holder: &Address,
    request: &R,
    bulk: &[Bytes],
) -> Result<(T, Vec<Bytes>), Fault>
where
    R: Request<Response = Result<T, Fault>>,
{
    let reply = client.call_around_cut(holder, request, bulk).await;
    let (answer, bulk) = reply.map_err(|error| Fault::Network(Some(holder.clone()), error.to_string()))?;
    Ok((answer?, bulk))
}

/// Adds a handler that answers a few requests at a time, each on a driver. No memory was promised to them, so at the
/// node's limit they are stopped before any run is.
pub fn serve<R, T, F>(
    node: &Arc<Context>,
    server: Server,
    precedence: Precedence,
    answer: fn(Arc<Context>, R, Vec<Bytes>) -> F,
) -> Server
where
    R: Request<Response = Result<T, Fault>>,
    T: Send + 'static,
    F: Future<Output = Result<(T, Vec<Bytes>), Fault>> + Send + 'static,
{
    let node = node.clone();
    let turns = Queue::new(ANSWERED_AT_ONCE);
    server.handle(move |request: R, bulk| {
        let node = node.clone();
        let turns = turns.clone();
        async move {
            let in_turn = async {
                let turn = turns.turn().await;
                let answer = answer(node.clone(), request, bulk);
                // A driver whose caller has gone keeps its thread until its next await, and so it keeps the turn.
                let driver = async move {
                    let _turn = turn;
                    answer.await
                };
                let outcome = node.workers.drive_in_spare_memory(precedence, driver).await;
                outcome.map_err(|error| Fault::OutOfMemory(format!("at {} {error}", node.config.address)))?
            };
            match stalls::watched(&node, "a request", in_turn).await {
                Ok((answer, bulk)) => (Ok(answer), bulk),
                Err(fault) => {
                    // No run may have met the cut that has made it fail.
                    if let Some(reports) = node.permits.lock().leader() {
                        probe::investigate(&node, reports, &fault);
                    }
                    (Err(fault), Vec::new())
                }
            }
        }
    })
}

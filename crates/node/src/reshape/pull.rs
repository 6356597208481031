//! The calls of an exchange: a node pulls rows from the holders of their sources, or from the relays of a [`Grid`].
//!
//! Each holder is asked apart from the others, and its answers are put by as they come. So one that is slow delays only its own rows.

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, Route, Sources};
use phantom_runtime::progress::{self, Awaited};
use phantom_storage::Pace;
use phantom_transport::Address;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::batch::{Batch, Lists};
use super::grid::Grid;
use super::room::Lane;
use super::shelf::{self, Item, Making, Stage};
use super::supply::{Pull, Pulled};
use super::{Band, Derived, mismatch};
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

/// How many things are pulled at once. One whose holder hangs thus keeps no other waiting.
pub const PULLED_AT_ONCE: usize = 8;
/// How many questions are open at once.
const MOST_ASKED: usize = 64;

/// The answers that are on their way take one part in so many of the slack.
const SLACK_ONE_IN: u64 = 8;
/// More than this on the way would only queue on the link, where it would make holders look late.
const MOST_ON_THE_WAY: u64 = 16 << 20;

/// The bounds on the size of one answer.
const SMALLEST_ANSWER: usize = 16 << 10;
const LARGEST_ANSWER: usize = 2 << 20;

/// How long a holder may keep a question that it cannot answer yet. That doubles each time, so a long wait takes few calls.
const FIRST_PATIENCE: Duration = HEAD_START.checked_div(2).unwrap();
const MOST_PATIENCE: Duration = Duration::from_secs(4);

/// What a node's pulls share. A pull from relays waits for theirs, and one of names for those of ids. So that no wait is for a turn that
/// the waiter holds, each of those has turns of its own.
pub struct Pulling([[Asking; 2]; 2]);

struct Asking {
    pulls: Arc<Semaphore>,
    questions: Semaphore,
    /// How quickly other nodes' rows have lately come.
    pace: Pace,
}

/// Another node's batches are in the bulk, and this one's are on its shelf already.
enum Rows {
    Sent(Vec<bytes::Bytes>),
    Own(Vec<Batch>),
}

type Answer = (Pulled, Rows);

impl Pulling {
    pub fn new() -> Self {
        Self([(); 2].map(|()| [Asking::new(), Asking::new()]))
    }

    fn of(&self, derived: Derived, stage: Stage) -> &Asking {
        let is_of_names = matches!(derived, Derived::Names(_));
        &self.0[usize::from(is_of_names)][usize::from(matches!(stage, Stage::Relayed(..)))]
    }
}

impl Asking {
    fn new() -> Self {
        let pulls = Semaphore::new(PULLED_AT_ONCE).into();
        Self { pulls, questions: Semaphore::new(MOST_ASKED), pace: Pace::default() }
    }

    /// Does `ask` when not too many other questions are open.
    async fn in_turn<T>(&self, ask: impl Future<Output = T>) -> T {
        let _turn = progress::wait_for(Awaited::OtherWork, self.questions.acquire()).await;
        ask.await
    }
}

/// One pull, for the sake of a `wanted` item.
struct Plan {
    wanted: Item,
    band: Band,
    /// The stage of the items that are asked for.
    stage: Stage,
    /// Their numbers in order, in runs that go to the same holders, each with the shard of which those are the holders.
    suppliers: Vec<(u32, Vec<u32>)>,
    lists: Vec<u32>,
    /// A shard of this node.
    own: u32,
}

/// A list for each of some `shards`, which are in one group of any `grid`.
pub fn for_shards(
    node: &Arc<Context>,
    wanted: Item,
    band: Band,
    sources: Arc<Sources>,
    grid: Option<Grid>,
    shards: &[u32],
) -> Making {
    let own = shards[0];
    let plan = match grid {
        None => {
            let suppliers = runs_of_sources(&sources, wanted.derived, 0..sources.routes.len() as u32);
            Plan { wanted, band, stage: Stage::Scattered(None), suppliers, lists: shards.to_vec(), own }
        }
        Some(grid) => {
            let to = grid.group_of(own);
            let has_source =
                |&from: &u32| grid.shards_of(from).any(|it| is_source(&sources, wanted.derived, it));
            let suppliers =
                (0..grid.groups()).filter(has_source).map(|from| (grid.relay(from, to), vec![from]));
            let lists = shards.iter().map(|shard| shard - grid.shards_of(to).start).collect();
            Plan { wanted, band, stage: Stage::Relayed(grid, to), suppliers: suppliers.collect(), lists, own }
        }
    };
    plan.begin(node, sources)
}

/// The one list that a relay has to sort.
pub fn for_relay(
    node: &Arc<Context>,
    wanted: Item,
    band: Band,
    grid: Grid,
    to: u32,
) -> impl Future<Output = Result<Arc<Lists>, Fault>> + use<> {
    let node = node.clone();
    async move {
        let sources = node.reshaping.whereabouts.sources(wanted.derived.home(wanted.snapshot)).await?;
        let suppliers = runs_of_sources(&sources, wanted.derived, grid.shards_of(wanted.number));
        let own = grid.relay(wanted.number, to);
        let plan =
            Plan { wanted, band, stage: Stage::Scattered(Some(grid)), suppliers, lists: vec![to], own };
        plan.begin(&node, sources).await
    }
}

fn is_source(sources: &Sources, derived: Derived, shard: u32) -> bool {
    !matches!(derived, Derived::Column(_)) || sources.snapshot.is_source(shard)
}

/// The sources among some `shards`, in runs that have the same first holder. Any node can scatter any source, so any of theirs will do.
fn runs_of_sources(sources: &Sources, derived: Derived, shards: Range<u32>) -> Vec<(u32, Vec<u32>)> {
    let shards = Vec::from_iter(shards.filter(|&shard| is_source(sources, derived, shard)));
    let first_holder = |&shard: &u32| sources.routes[shard as usize].sources.first();
    shards.chunk_by(|a, b| first_holder(a) == first_holder(b)).map(|run| (run[0], run.to_vec())).collect()
}

impl Plan {
    fn begin(self, node: &Arc<Context>, sources: Arc<Sources>) -> Making {
        let turns = &node.reshaping.pulling.of(self.wanted.derived, self.stage).pulls;
        let context = node.clone();
        shelf::make(node, turns, ready(Ok(())), |()| self.pull(context, sources)).outcome
    }

    async fn pull(self, node: Arc<Context>, sources: Arc<Sources>) -> Result<Lists, Fault> {
        let Self { wanted, band, stage, suppliers, lists, own } = self;
        let Item { snapshot, derived, .. } = wanted;
        let on_the_way = (Shares::of(node.config.memory).slack / SLACK_ONE_IN).min(MOST_ON_THE_WAY);
        let share = on_the_way as usize / suppliers.len().clamp(1, MOST_ASKED);
        let enough = share.clamp(SMALLEST_ANSWER, LARGEST_ANSWER);
        // Only a column is cut once it has been gathered, and other rows stay as they have come.
        let are_final = wanted.stage == Stage::Gathered && !matches!(derived, Derived::Column(_));
        let lane = &if are_final { node.reshaping.shelf.lane(wanted) } else { Arc::default() };
        let own = suppliers.partition_point(|&(shard, _)| shard < own);
        let supply = |(shard, numbers): (u32, _)| {
            let pull = Pull {
                snapshot,
                band: band.clone(),
                derived,
                stage,
                numbers,
                lists: lists.clone(),
                after: 0,
                enough,
                patience: FIRST_PATIENCE,
            };
            let holders = sources.routes[shard as usize].sources.clone();
            Supplier { pull, route: Route { shard, sources: holders, replicas: None } }
                .all(&node, lane, are_final)
        };
        let mut arrivals = vec![Vec::new(); lists.len()];
        for (position, batch) in ask_all(suppliers, own, supply).await?.into_iter().flatten() {
            arrivals.get_mut(position).ok_or_else(mismatch)?.push(batch);
        }
        Ok(arrivals)
    }
}

/// Gives all suppliers' answers in their order. Each node begins with its `own`, or the whole cluster would queue at a few holders.
async fn ask_all<S, A, F: Future<Output = Result<A, Fault>>>(
    mut suppliers: Vec<S>,
    own: usize,
    ask: impl Fn(S) -> F,
) -> Result<Vec<A>, Fault> {
    suppliers.rotate_left(own);
    let mut answers: Vec<_> = FuturesOrdered::from_iter(suppliers.into_iter().map(ask)).try_collect().await?;
    answers.rotate_right(own);
    Ok(answers)
}

/// What is still to be pulled from the holders of one shard.
struct Supplier {
    pull: Pull,
    route: Route,
}

impl Supplier {
    /// The batches, each with the position of its list.
    async fn all(
        mut self,
        node: &Arc<Context>,
        lane: &Arc<Lane>,
        are_final: bool,
    ) -> Result<Vec<(usize, Batch)>, Fault> {
        let asking = node.reshaping.pulling.of(self.pull.derived, self.pull.stage);
        let mut arrivals = Vec::new();
        while !self.pull.numbers.is_empty() {
            let asked = async {
                let (holder, (pulled, rows)) = self.ask(node, &asking.pace).await?;
                let kept = match rows {
                    Rows::Sent(packed) if are_final => lane.store(node, packed).await?,
                    Rows::Sent(packed) => lane.put_by(node, packed).await?,
                    Rows::Own(batches) => batches.into_iter().map(|batch| batch.kept).collect(),
                };
                Ok::<_, Fault>((holder, pulled, kept))
            };
            let (holder, pulled, kept) = asking.in_turn(asked).await?;
            if pulled.is_not_yet() {
                self.pull.patience = MOST_PATIENCE.min(2 * self.pull.patience);
                // A holder whose disk hangs would never be done, but the leader comes to name it last.
                let sources = node.reshaping.whereabouts.sources(self.pull.derived.home(self.pull.snapshot));
                self.route = sources.await?.routes[self.route.shard as usize].clone();
                continue;
            }
            if pulled.batches.len() != kept.len() || pulled.ended > self.pull.numbers.len() {
                return Err(mismatch());
            }
            for ((position, rows, repeated), kept) in pulled.batches.into_iter().zip(kept) {
                arrivals.push((position, Batch { kept, rows, repeated: repeated.min(rows) }));
            }
            self.pull.numbers.drain(..pulled.ended);
            self.pull.after = pulled.after;
            self.route.sources.sort_by_key(|other| *other != holder);
        }
        Ok(arrivals)
    }

    async fn ask(&self, node: &Arc<Context>, pace: &Pace) -> Result<(Address, Answer), Fault> {
        let own = &node.config.address;
        let ask = |holder: Address| async move {
            if holder == *own {
                return self.pull.answer(node).await.map(|(pulled, batches)| (pulled, Rows::Own(batches)));
            }
            let (pulled, bulk) = holders::call(&node.client.patient(), &holder, &self.pull, &[]).await?;
            Ok((pulled, Rows::Sent(bulk)))
        };
        let answer =
            first_answer(self.route.clone(), own, pace, self.pull.patience - FIRST_PATIENCE, ask).await;
        answer.inspect_err(|_| node.reshaping.whereabouts.doubt())
    }
}

/// Asks a route's holders in turn. One is late only by the `pace` of the others, since the narrow link may be this node's `own`.
/// It may keep the question for some `leeway` longer than a first one.
async fn first_answer<F: Future<Output = Result<Answer, Fault>> + Send>(
    route: Route,
    own: &Address,
    pace: &Pace,
    leeway: Duration,
    ask: impl Fn(Address) -> F + Sync,
) -> Result<(Address, Answer), Fault> {
    let first = &route.sources.first().cloned();
    let first_may_answer = &AtomicBool::new(true);
    let ask = &ask;
    let timed = |holder: Address, _| async move {
        loop {
            let asked_at = Instant::now();
            let outcome = ask(holder.clone()).await;
            first_may_answer.fetch_and(first.as_ref() != Some(&holder), Relaxed);
            match outcome? {
                // That would cut off the rows that are on their way.
                (pulled, _) if pulled.is_not_yet() && first_may_answer.load(Relaxed) => {}
                answer => {
                    if holder != *own && !answer.0.is_not_yet() {
                        pace.note_answer(Instant::now().min(asked_at + leeway));
                    }
                    return Ok(vec![(holder, answer)]);
                }
            }
        }
    };
    Ok(ask_holders(vec![route], pace.hedge_delay() + leeway, timed).await?.remove(0))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;

    fn rows() -> Pulled {
        Pulled { ended: 1, ..Pulled::default() }
    }

    fn two_holders() -> (Route, [Address; 3]) {
        let [own, first, second] = ["own", "first", "second"].map(|host| Address::new(host, 1));
        let route = Route { shard: 0, sources: vec![first.clone(), second.clone()], replicas: None };
        (route, [own, first, second])
    }

    /// Of ten pulls from two holders that take these times, how many are put to the second as well.
    async fn asked_twice(times: [Duration; 2]) -> usize {
        let (route, [own, _, second]) = two_holders();
        let pace = Pace::default();
        let count = Mutex::new(0);
        let ask = |holder| {
            let place = usize::from(holder == second);
            *count.lock() += place;
            sleep(times[place]).map(|()| Ok((rows(), Rows::Sent(Vec::new()))))
        };
        for _ in 0..10 {
            first_answer(route.clone(), &own, &pace, Duration::ZERO, ask).await.unwrap();
        }
        count.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn rows_go_on_being_asked_for_twice_only_if_the_second_holder_is_quicker() {
        assert_eq!(asked_twice([20 * HEAD_START; 2]).await, 3);
        assert_eq!(asked_twice([20 * HEAD_START, HEAD_START / 10]).await, 10);
    }

    #[tokio::test(start_paused = true)]
    async fn rows_on_a_narrow_link_are_not_given_up_for_a_holder_that_has_none_yet() {
        let (route, [own, first, _]) = two_holders();
        let ask = |holder| {
            let (time, pulled) =
                if holder == first { (5 * HEAD_START, rows()) } else { (HEAD_START / 2, Pulled::default()) };
            sleep(time).map(|()| Ok((pulled, Rows::Sent(Vec::new()))))
        };
        assert_eq!(first_answer(route, &own, &Pace::default(), Duration::ZERO, ask).await.unwrap().0, first);
    }

    #[tokio::test(start_paused = true)]
    async fn the_nodes_of_a_large_cluster_do_not_queue_at_the_same_holders() {
        const NODES: u16 = 256;
        const AN_ANSWER: Duration = Duration::from_millis(10);
        let links = &[(); NODES as usize].map(tokio::sync::Mutex::new);
        let answer = async |holder: u16| {
            let asked = Instant::now();
            let _link = links[usize::from(holder)].lock().await;
            sleep(AN_ANSWER).await;
            assert!(asked.elapsed() <= AN_ANSWER * 2 * MOST_ASKED as u32, "{:?}", asked.elapsed());
            Ok(holder)
        };
        let pull = async |asker: usize| {
            let asking = Asking::new();
            let ask = async |holder| asking.in_turn(answer(holder)).await;
            ask_all(Vec::from_iter(0..NODES), asker, &ask).await.unwrap()
        };
        let answers = join_all((0..NODES.into()).map(&pull)).await;
        assert!(answers.into_iter().all(|answers| answers.into_iter().eq(0..NODES)));
    }
}

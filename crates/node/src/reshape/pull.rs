//! The exchange in reshaping a column: a node pulls the rows of several shards from the holders of all sources.
//!
//! Each holder is asked apart from the others, and its answers are put by as they come. So one that is slow delays only its own
//! rows. A node has one question at a time for each holder, whatever it pulls, and thus needs only one connection to it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, Route, RunId, Sources};
use phantom_storage::Pace;
use phantom_transport::Address;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::mismatch;
use super::scatter::{Pull, Pulled};
use super::shelf::{Kept, ShelfFile};
use crate::context::Context;
use crate::holders::{self, ask_holders};

/// How many holders a node has questions for at once.
const MOST_ASKED: usize = 64;

/// The answers that are on their way take one part in so many of the slack, and so do those that wait in memory.
const SLACK_ONE_IN: u64 = 8;
/// More than this on the way would only queue on the link, where it would make holders look late.
const MOST_ON_THE_WAY: usize = 16 << 20;

/// The bounds on the size of one answer.
const SMALLEST_ANSWER: usize = 16 << 10;
const LARGEST_ANSWER: usize = 2 << 20;

/// What all of a node's pulls share.
pub struct Asking {
    /// The turn to ask each holder.
    holders: Mutex<BTreeMap<Address, Weak<Semaphore>>>,
    turns: Semaphore,
    bytes_on_the_way: usize,
    /// A permit for each byte of answers that may wait in memory. The others go to the disk.
    room: Arc<Semaphore>,
    /// How quickly other nodes' rows have lately come.
    pace: Pace,
}

/// Some rows of a shard, as an encoded column.
pub struct Arrival {
    pub shard: u32,
    /// So many of the first have come before, from another holder.
    pub repeated: usize,
    pub rows: Kept,
    _room: Option<OwnedSemaphorePermit>,
}

type Answer = (Pulled, Vec<Kept>);

impl Asking {
    pub fn new(shares: Shares) -> Self {
        let bytes = (shares.slack / SLACK_ONE_IN).min(1 << 30) as usize;
        Self {
            holders: Mutex::default(),
            turns: Semaphore::new(MOST_ASKED),
            bytes_on_the_way: bytes.min(MOST_ON_THE_WAY),
            room: Semaphore::new(bytes).into(),
            pace: Pace::default(),
        }
    }

    /// Does `ask` when no other question is open to that `holder`, and not too many to others.
    async fn in_turn<T>(&self, holder: &Address, ask: impl Future<Output = T>) -> T {
        let turn = {
            let mut holders = self.holders.lock();
            holders.retain(|_, turn| turn.strong_count() > 0);
            let turn =
                holders.get(holder).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(1).into());
            holders.insert(holder.clone(), Arc::downgrade(&turn));
            turn
        };
        let _turns = (turn.acquire().await, self.turns.acquire().await);
        ask.await
    }
}

/// All the rows that some `shards` have of a column. Those of each shard are in order.
pub async fn pull(
    node: Arc<Context>,
    sources: Arc<Sources>,
    shards: Vec<u32>,
    column: usize,
) -> Result<Vec<Arrival>, Fault> {
    let snapshot = sources.snapshot.id;
    let routes =
        Vec::from_iter(sources.routes.iter().filter(|route| sources.snapshot.is_source(route.shard)));
    let runs = Vec::from_iter(routes.chunk_by(|a, b| a.sources.first() == b.sources.first()));
    let share = node.reshaping.asking.bytes_on_the_way / runs.len().clamp(1, MOST_ASKED);
    let enough = share.clamp(SMALLEST_ANSWER, LARGEST_ANSWER);
    let overflow = &Arc::default();
    let supply = |run: &[&Route]| {
        let sources = run.iter().map(|route| route.shard).collect();
        let pull = Pull { snapshot, column, shards: shards.clone(), sources, after: 0, enough };
        Supplier { pull, holders: run[0].sources.clone() }.all(&node, overflow)
    };
    let own = runs.partition_point(|run| run[0].shard < shards[0]);
    Ok(ask_all(runs, own, supply).await?.into_iter().flatten().collect())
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

/// Consecutive sources that have the same first holder. Any node can scatter any source, so any of their holders will do.
struct Supplier {
    pull: Pull,
    holders: Vec<Address>,
}

impl Supplier {
    async fn all(mut self, node: &Arc<Context>, overflow: &Arc<ShelfFile>) -> Result<Vec<Arrival>, Fault> {
        let mut arrivals = Vec::new();
        loop {
            let first = self.holders.first().ok_or_else(|| no_holder(self.pull.sources[0]))?.clone();
            let asked = async {
                let (holder, (pulled, rows)) = self.ask(node).await?;
                Ok::<_, Fault>((holder, pulled, put_by(node, overflow, rows).await))
            };
            let (holder, pulled, (rows, mut room)) = node.reshaping.asking.in_turn(&first, asked).await?;
            let Pulled::Rows { mut repeated, counts, are_last } = pulled else {
                // A holder whose disk hangs would never be done, but the leader comes to name it last.
                self.holders = holders_of(node, self.pull.snapshot, self.pull.sources[0]).await?;
                continue;
            };
            for ((shard, count), rows) in counts.into_iter().zip(rows) {
                self.pull.after += count.checked_sub(repeated).ok_or_else(mismatch)?;
                arrivals.push(Arrival { shard, repeated, rows, _room: room.take() });
                repeated = 0;
            }
            if are_last {
                return Ok(arrivals);
            }
            self.holders.sort_by_key(|other| *other != holder);
        }
    }

    async fn ask(&self, node: &Arc<Context>) -> Result<(Address, Answer), Fault> {
        let own = &node.config.address;
        let ask = |holder: Address| async move {
            if holder == *own {
                return self.pull.answer(node).await;
            }
            let (pulled, bulk) = holders::call(&node.client.patient(), &holder, &self.pull, &[]).await?;
            Ok((pulled, bulk.into_iter().map(Kept::InMemory).collect()))
        };
        let route = Route { shard: self.pull.sources[0], sources: self.holders.clone(), replicas: None };
        let answer = first_answer(route, own, &node.reshaping.asking.pace, ask).await;
        answer.inspect_err(|_| node.reshaping.whereabouts.doubt())
    }
}

async fn holders_of(node: &Context, snapshot: RunId, source: u32) -> Result<Vec<Address>, Fault> {
    Ok(node.reshaping.whereabouts.sources(snapshot).await?.routes[source as usize].sources.clone())
}

fn no_holder(source: u32) -> Fault {
    Fault::Unreadable(format!("no node has shard {source}"))
}

/// Leaves an answer where it is if there is room for that, and otherwise moves it to the `overflow`.
async fn put_by(
    node: &Context,
    overflow: &Arc<ShelfFile>,
    rows: Vec<Kept>,
) -> (Vec<Kept>, Option<OwnedSemaphorePermit>) {
    let Some(bytes) = rows.iter().map(Kept::in_memory).collect::<Option<Vec<_>>>() else {
        return (rows, None);
    };
    let size = u32::try_from(rows.iter().map(Kept::size).sum::<usize>()).unwrap_or(u32::MAX);
    match node.reshaping.asking.room.clone().try_acquire_many_owned(size) {
        Ok(room) => (rows, Some(room)),
        Err(_) => (overflow.keep(node, bytes).await, None),
    }
}

/// Asks a route's holders in turn. One is late only by the `pace` of the others, since the narrow link may be this node's `own`.
async fn first_answer<F: Future<Output = Result<Answer, Fault>> + Send>(
    route: Route,
    own: &Address,
    pace: &Pace,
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
                (Pulled::NotYet, _) if first_may_answer.load(Relaxed) => {}
                answer => {
                    if holder != *own && matches!(answer, (Pulled::Rows { .. }, _)) {
                        pace.note_answer(asked_at);
                    }
                    return Ok(vec![(holder, answer)]);
                }
            }
        }
    };
    Ok(ask_holders(vec![route], pace.hedge_delay(), timed).await?.remove(0))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::holders::HEAD_START;

    fn rows() -> Pulled {
        Pulled::Rows { repeated: 0, counts: Vec::new(), are_last: false }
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
            sleep(times[place]).map(|()| Ok((rows(), Vec::new())))
        };
        for _ in 0..10 {
            first_answer(route.clone(), &own, &pace, ask).await.unwrap();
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
                if holder == first { (5 * HEAD_START, rows()) } else { (HEAD_START / 2, Pulled::NotYet) };
            sleep(time).map(|()| Ok((pulled, Vec::new())))
        };
        assert_eq!(first_answer(route, &own, &Pace::default(), ask).await.unwrap().0, first);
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
            let asking = Asking::new(Shares::of(None));
            let ask = async |holder| asking.in_turn(&Address::new("holder", holder), answer(holder)).await;
            ask_all(Vec::from_iter(0..NODES), asker, &ask).await.unwrap()
        };
        let answers = join_all((0..NODES.into()).map(&pull)).await;
        assert!(answers.into_iter().all(|answers| answers.into_iter().eq(0..NODES)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_holder_has_one_question_at_a_time_and_delays_no_other() {
        const COLUMNS: u32 = 100;
        const AN_ANSWER: Duration = Duration::from_millis(10);
        let asking = &Asking::new(Shares::of(None));
        let began = Instant::now();
        let ask = |holder: u16| async move {
            let time = if holder == 0 { 1000 * AN_ANSWER } else { AN_ANSWER };
            asking.in_turn(&Address::new("holder", holder), async { sleep(time).await }).await;
            began.elapsed()
        };
        let ends = join_all((0..128).map(|holder| join_all((0..COLUMNS).map(move |_| ask(holder))))).await;
        assert_eq!(ends[0].iter().max(), Some(&(COLUMNS * 1000 * AN_ANSWER)));
        assert!(ends[1..].iter().flatten().all(|&end| end <= 3 * COLUMNS * AN_ANSWER));
    }
}

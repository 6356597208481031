//! The asker's part in reshaping a column: it pulls one shard's rows from every source in order, and cuts them into chunks.
//!
//! All shards need their rows in the same order. If all asked in that order too, the whole cluster would queue at a few holders.
//! So each begins at another holder, and keeps the first answers until their turns come. Usually those are all the rows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{Order, Piece, decode_column, decode_repeats};
use phantom_protocol::{Fault, Route, Snapshot};
use phantom_runtime::memory::with_room;
use phantom_storage::Pace;
use phantom_transport::Address;
use tokio::time::{Instant, timeout};

use super::repeats::Repeats;
use super::scatter::{Pull, Pulled};
use super::shelf::{Kept, Making, ShelfFile};
use super::{ShardColumn, mismatch};
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

/// How many holders are asked before the first has answered.
const ASKED_AHEAD: usize = 8;
/// How many are told at once to begin on a column.
const TOLD_AT_ONCE: usize = 32;

/// The bounds on the size of one answer.
const SMALLEST_ANSWER: usize = 32 << 10;
const LARGEST_ANSWER: usize = 2 << 20;

/// A gather asks for a window of so many bytes a row, which holds all of a column of numbers or short texts.
const USUAL_ROW: usize = 16;

/// About how many bytes of chunks go to the shelf together.
const KEPT_AT_ONCE: usize = 256 << 10;

/// One shard's chunks of a column, which are encoded.
pub fn chunks(node: &Arc<Context>, wanted: ShardColumn) -> Making<Vec<Kept>> {
    let shelf = node.reshaping.shelves.of(wanted.snapshot);
    let work =
        || gather(node.clone(), shelf.file.clone(), wanted, shelf.announced.lock().insert(wanted.column));
    shelf.gathered.make(node, wanted, &node.reshaping.gather_turns, work)
}

async fn gather(
    node: Arc<Context>,
    file: Arc<ShelfFile>,
    wanted: ShardColumn,
    is_first_of_column: bool,
) -> Result<Vec<Kept>, Fault> {
    let node = &node;
    let sources = node.reshaping.whereabouts.sources(wanted.snapshot).await?;
    let Some(own) = sources.routes.get(wanted.shard as usize) else { return Err(mismatch()) };
    let fetch =
        |piece| node.replicas.fetch(Snapshot::blob(wanted.snapshot, wanted.shard, piece), &own.sources);
    let lengths = Order::decode_lengths(&fetch(Piece::ORDER).await?)?;
    let mut repeats = Repeats::new(decode_repeats(&fetch(Piece::SPLITS).await?)?);
    let mut chunks = Chunks {
        kind: sources.snapshot.fields.get(wanted.column).ok_or_else(mismatch)?.kind,
        lengths: lengths.clone().into(),
        parts: Vec::new(),
        encoded: Vec::new(),
    };
    let routes =
        Vec::from_iter(sources.routes.iter().filter(|route| sources.snapshot.is_source(route.shard)));
    let runs = Vec::from_iter(routes.chunk_by(|a, b| a.sources.first() == b.sources.first()));
    let rows = lengths.iter().map(|&length| length as usize).sum::<usize>();
    let (window, _room) = node.reshaping.window(rows * USUAL_ROW).await;
    let enough = (window / runs.len().max(1)).clamp(SMALLEST_ANSWER, LARGEST_ANSWER);
    let suppliers = Vec::from_iter(runs.into_iter().map(|routes| Supplier::new(routes, wanted, enough)));
    if is_first_of_column {
        tokio::spawn(announce(node.clone(), suppliers.iter().skip(ASKED_AHEAD).cloned().collect()));
    }

    let mut kept = Vec::new();
    let begin = |mut supplier: Supplier| async move { Ok((supplier.next(node).await?, supplier)) };
    for suppliers in suppliers.chunks(ASKED_AHEAD.max(window / enough)) {
        for (mut answer, mut supplier) in
            ask_all(suppliers, wanted.shard as usize + wanted.column, begin).await?
        {
            loop {
                let Rows { mut repeated, are_last, bulk } = answer;
                for bytes in bulk {
                    let rows = with_room(bytes.len(), || decode_column(&bytes))?;
                    let new = rows.len().checked_sub(repeated).ok_or_else(mismatch)?;
                    chunks.add(repeats.set_aside(rows.slice(std::mem::take(&mut repeated), new)))?;
                    supplier.pull.after += new;
                }
                if chunks.encoded.iter().map(Vec::len).sum::<usize>() >= KEPT_AT_ONCE {
                    kept.extend(file.keep(node, std::mem::take(&mut chunks.encoded)).await);
                }
                if are_last {
                    break;
                }
                answer = supplier.next(node).await?;
            }
        }
    }
    // A shard that has no rows still has a chunk.
    chunks.add(Column::new(chunks.kind))?;
    if !chunks.lengths.is_empty() {
        return Err(mismatch());
    }
    kept.extend(file.keep(node, chunks.encoded).await);
    repeats.fill(node, &file, wanted.snapshot, &lengths, &mut kept).await?;
    Ok(kept)
}

/// Gives the answers of some suppliers in their order. Askers with consecutive numbers begin with different ones.
async fn ask_all<S: Clone, A, F: Future<Output = Result<A, Fault>>>(
    suppliers: &[S],
    asker: usize,
    ask: impl Fn(S) -> F,
) -> Result<Vec<A>, Fault> {
    let mut numbered = Vec::from_iter(suppliers.iter().cloned().enumerate());
    numbered.rotate_left(asker * ASKED_AHEAD % suppliers.len());
    let asked =
        stream::iter(numbered).map(|(number, supplier)| ask(supplier).map_ok(move |answer| (number, answer)));
    let answers: BTreeMap<_, _> = asked.buffer_unordered(ASKED_AHEAD).try_collect().await?;
    Ok(answers.into_values().collect())
}

/// Has holders begin to scatter, which they would otherwise do one after another as their turns came.
async fn announce(node: Arc<Context>, suppliers: Vec<Supplier>) {
    let node = &node;
    let tell = |Supplier { pull, holders }| async move {
        if let Some(holder) = holders.first() {
            let _ = timeout(HEAD_START, node.client.call(holder, &Pull { enough: 0, ..pull })).await;
        }
    };
    stream::iter(suppliers).for_each_concurrent(TOLD_AT_ONCE, tell).await;
}

/// Consecutive sources that have the same first holder. Any node can scatter any source, so any of their holders will do.
#[derive(Clone)]
struct Supplier {
    pull: Pull,
    holders: Vec<Address>,
}

/// See [`Pulled::Rows`].
struct Rows {
    repeated: usize,
    are_last: bool,
    bulk: Vec<Bytes>,
}

impl Supplier {
    fn new(routes: &[&Route], wanted: ShardColumn, enough: usize) -> Self {
        let sources = routes.iter().map(|route| route.shard).collect();
        Self { pull: Pull { wanted, sources, after: 0, enough }, holders: routes[0].sources.clone() }
    }

    async fn next(&mut self, node: &Arc<Context>) -> Result<Rows, Fault> {
        let Self { pull, holders } = self;
        let pull = &*pull;
        let whereabouts = &node.reshaping.whereabouts;
        let own = &node.config.address;
        let ask = |holder: Address| async move {
            match holder == *own {
                true => pull.answer(node).await,
                false => holders::call(&node.client.patient(), &holder, pull, &[]).await,
            }
        };
        loop {
            let route = Route { shard: pull.sources[0], sources: holders.clone(), replicas: Vec::new() };
            let answer = first_answer(route, own, &node.reshaping.pace, ask).await;
            let (holder, (pulled, bulk)) = answer.inspect_err(|_| whereabouts.doubt())?;
            if let Pulled::Rows { repeated, are_last } = pulled {
                holders.sort_by_key(|other| *other != holder);
                return Ok(Rows { repeated, are_last, bulk });
            }
            // A holder whose disk hangs would never be done, but the leader comes to name it last.
            let sources = whereabouts.sources(pull.wanted.snapshot).await?;
            holders.clone_from(&sources.routes[pull.sources[0] as usize].sources);
        }
    }
}

/// Asks a route's holders in turn. One is late only by the `pace` of the others, since the narrow link may be this node's `own`.
async fn first_answer<F: Future<Output = Result<(Pulled, Vec<Bytes>), Fault>> + Send>(
    route: Route,
    own: &Address,
    pace: &Pace,
    ask: impl Fn(Address) -> F + Sync,
) -> Result<(Address, (Pulled, Vec<Bytes>)), Fault> {
    let timed = |holder: Address, _| {
        let asked_at = Instant::now();
        ask(holder.clone()).map_ok(move |answer| {
            if holder != *own && matches!(answer, (Pulled::Rows { .. }, _)) {
                pace.note_answer(asked_at);
            }
            vec![(holder, answer)]
        })
    };
    Ok(ask_holders(vec![route], Some(pace.hedge_delay()), timed).await?.remove(0))
}

/// Cuts rows into chunks as they come.
struct Chunks {
    kind: Kind,
    /// How many more rows each chunk needs that is not whole yet.
    lengths: VecDeque<u32>,
    /// What the first of those has.
    parts: Vec<Column>,
    encoded: Vec<Vec<u8>>,
}

impl Chunks {
    fn add(&mut self, mut rows: Column) -> Result<(), Fault> {
        while let Some(missing) = self.lengths.front_mut().filter(|_| rows.kind() == self.kind) {
            let taken = rows.len().min(*missing as usize);
            self.parts.push(rows.slice(0, taken));
            rows = rows.slice(taken, rows.len() - taken);
            *missing -= taken as u32;
            if *missing > 0 {
                break;
            }
            self.lengths.pop_front();
            let parts = std::mem::take(&mut self.parts);
            let bytes: usize = parts.iter().map(Column::memory).sum();
            self.encoded.push(with_room(2 * bytes, || Column::concat(self.kind, &parts).encode()));
        }
        if rows.is_empty() { Ok(()) } else { Err(mismatch()) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::try_join_all;
    use tokio::sync::Mutex;
    use tokio::time::sleep;

    use super::*;

    /// Of ten pulls from two holders that take these times, how many are put to the second as well.
    async fn asked_twice(times: [Duration; 2]) -> usize {
        let [own, first, second] = ["own", "first", "second"].map(|host| Address::new(host, 1));
        let route = Route { shard: 0, sources: vec![first, second.clone()], replicas: Vec::new() };
        let pace = Pace::default();
        let count = parking_lot::Mutex::new(0);
        let ask = |holder| {
            let place = usize::from(holder == second);
            *count.lock() += place;
            sleep(times[place]).map(|()| Ok((Pulled::Rows { repeated: 0, are_last: false }, Vec::new())))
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
    async fn the_shards_of_a_large_cluster_do_not_queue_at_the_same_holders() {
        const NODES: usize = 128;
        const AN_ANSWER: Duration = Duration::from_millis(10);
        let holders = Vec::from_iter(0..NODES);
        let links = &[(); NODES].map(Mutex::new);
        let ask = |holder: usize| async move {
            let asked = Instant::now();
            let _link = links[holder].lock().await;
            sleep(AN_ANSWER).await;
            assert!(asked.elapsed() <= AN_ANSWER * 3 * ASKED_AHEAD as u32, "{:?}", asked.elapsed());
            Ok(holder)
        };
        let answers = try_join_all((0..NODES).map(|asker| ask_all(&holders, asker, ask))).await.unwrap();
        assert!(answers.iter().all(|answers| *answers == holders));
    }
}

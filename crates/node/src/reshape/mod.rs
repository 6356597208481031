//! Brings rows from the shards that store them to the shards that want them, when something first asks. Those are a column of the
//! vertex table, which a load leaves in the order of its input, or the string ids that a result [`names`].
//!
//! A node that wants one shard's rows must [`gather`] them: it asks the leader for the [`whereabouts`] of their sources, and [`pull`]s
//! them from the holders of those. The first such request has a holder [`scatter`] its source's rows by destination, and it can then
//! [`supply`] everybody. In a large cluster the rows take a second hop, through a [`grid`]. Each step keeps its [`batch`]es on the
//! [`shelf`] for as long as there is [`room`], so a column is decoded once, and is pulled once by each node that reads a shard of it.
//!
//! No run owns this work, and the leader does not know of it. Whatever is lost of it is made again on demand.

mod batch;
mod gather;
mod grid;
mod names;
mod pull;
mod repeats;
mod room;
mod scatter;
mod shelf;
mod supply;
#[cfg(test)]
mod tests;
mod whereabouts;

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_format::columns::Column;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, RunId};
use phantom_runtime::progress::{self, Awaited};
use phantom_storage::Object;
use phantom_transport::Server;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::{sleep, timeout};

use self::batch::{Batch, Lists, Reader};
pub use self::names::unknown_vertex;
use self::pull::Pulling;
use self::shelf::{Making, Shelf};
use self::whereabouts::Whereabouts;
use crate::context::Context;

/// How much of a node's slack it takes for one more source to be scattered at once, or one more shard to be gathered.
const SLACK_A_SCATTER: u64 = 32 << 20;
const SLACK_A_GATHER: u64 = 6 << 20;

/// The pauses before each further try, when some node has had no room. Other work may have had it only for a moment.
const PAUSES: [Duration; 4] =
    [Duration::from_millis(100), Duration::from_millis(400), Duration::from_secs(1), Duration::from_secs(2)];
/// For how long each of those tries waits until this node's other readers have let go of their columns.
const LONGEST_WAIT_FOR_READERS: Duration = Duration::from_secs(60);

/// What travels between shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Derived {
    /// A column of the vertex table.
    Column(usize),
    /// Keys and their string ids, by range of keys.
    Ids,
    /// The shards that name a key in this output, each with that key, by range of keys.
    Questions(Object),
    /// The keys that a shard names in this output, and their string ids.
    Names(Object),
}

impl Derived {
    /// The object of a snapshot whose holders make it.
    fn home(self, snapshot: RunId) -> Object {
        if let Self::Column(_) = self { snapshot.body() } else { snapshot.ids() }
    }
}

/// Some columns that one reader is about to want. Their sources may begin on them all.
pub type Band = Arc<[usize]>;

const COLUMNS_A_BAND: usize = 32;

/// The band of the column at this `position` among those of a reader.
fn band_of(columns: &[usize], position: usize) -> Band {
    columns.chunks(COLUMNS_A_BAND).nth(position / COLUMNS_A_BAND).unwrap_or_default().into()
}

/// A node's part in the exchanges.
pub struct Reshaping {
    pub shelf: Shelf,
    pub whereabouts: Whereabouts,
    /// The work outlasts whoever has asked for it.
    node: OnceLock<Weak<Context>>,
    scatter_turns: Arc<Semaphore>,
    gather_turns: Arc<Semaphore>,
    pulling: Pulling,
    /// Each [`Prepared`] subscribes to it.
    readers: watch::Sender<()>,
    /// Held by the reader who is waiting for room, so that two do not each take half of it.
    next_reader: Mutex<()>,
}

/// What has come to one shard. It stays on the shelf for as long as this exists.
pub struct Gathered {
    lists: Arc<Lists>,
    _pin: Making,
}

/// Some columns of one shard, which are being read side by side.
pub struct Prepared {
    /// For each, why it is damaged if it is. Nothing will mend that.
    columns: Vec<Result<Gathered, String>>,
    _reader: watch::Receiver<()>,
}

impl Prepared {
    /// The positions of those that are damaged, each with the reason.
    pub fn damaged(&self) -> impl Iterator<Item = (usize, &String)> {
        self.columns
            .iter()
            .enumerate()
            .filter_map(|(position, column)| Some((position, column.as_ref().err()?)))
    }
}

/// Adds the handler through which other nodes ask this one for rows.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    node.reshaping.node.get_or_init(|| Arc::downgrade(node));
    supply::serve(node, server)
}

/// A lack of room that has outlasted every try ends the work, as bad input does.
pub fn final_if_no_room(fault: Fault) -> Fault {
    if let Fault::NoRoom(reason) = fault { Fault::Input(reason) } else { fault }
}

impl Reshaping {
    pub fn new(memory: Option<u64>, threads: usize) -> Self {
        let slack = Shares::of(memory).slack;
        let gathers = ((slack / SLACK_A_GATHER) as usize).clamp(1, 4 * threads);
        let scatters = ((slack / SLACK_A_SCATTER) as usize).clamp(1, threads);
        Self {
            shelf: Shelf::new(memory),
            whereabouts: Whereabouts::default(),
            node: OnceLock::new(),
            scatter_turns: Semaphore::new(scatters).into(),
            gather_turns: Semaphore::new(gathers).into(),
            pulling: Pulling::new(),
            readers: watch::Sender::default(),
            next_reader: Mutex::default(),
        }
    }

    /// Gathers some columns of a shard. It fails with [`Fault::NoRoom`] if they do not fit even alone.
    pub async fn prepare(&self, snapshot: RunId, shard: u32, columns: &[usize]) -> Result<Prepared, Fault> {
        let gather = |position: usize, is_frugal: bool| async move {
            let band = if is_frugal { Band::default() } else { band_of(columns, position) };
            match self.try_once(snapshot, Derived::Column(columns[position]), shard, &band).await {
                Err(Fault::Input(reason)) => Ok(Err(reason)),
                outcome => outcome.map(Ok),
            }
        };
        let mut turn = None;
        let mut pauses = PAUSES.into_iter();
        loop {
            let attempt = async {
                let _reader =
                    if columns.is_empty() { watch::channel(()).1 } else { self.readers.subscribe() };
                let mut prepared = Prepared { columns: Vec::new(), _reader };
                while prepared.columns.len() < columns.len() {
                    let is_frugal = turn.is_some() || self.shelf.is_crowded();
                    let at_once = if is_frugal { 1 } else { pull::PULLED_AT_ONCE };
                    let next = (prepared.columns.len()..columns.len()).take(at_once);
                    prepared
                        .columns
                        .extend(try_join_all(next.map(|position| gather(position, is_frugal))).await?);
                }
                Ok(prepared)
            };
            let outcome = attempt.await;
            let (Err(Fault::NoRoom(_)), Some(pause)) = (&outcome, pauses.next()) else { return outcome };
            let _wait = progress::awaiting(Awaited::OtherWork);
            if turn.is_none() {
                turn = Some(self.next_reader.lock().await);
            }
            let _ = timeout(LONGEST_WAIT_FOR_READERS, self.readers.closed()).await;
            sleep(pause).await;
        }
    }

    /// Gathers the [names](Derived::Names) of one shard's part of an output, and fails as [`prepare`](Self::prepare) does.
    pub async fn names(&self, snapshot: RunId, output: Object, shard: u32) -> Result<Gathered, Fault> {
        self.gather(snapshot, Derived::Names(output), shard, Band::default()).await
    }

    /// One chunk of one shard of a `column`, encoded. Its reader may be about to want some others `beside` it. A [`Fault::Input`] says
    /// that there is no point in asking again.
    pub async fn chunk(
        &self,
        snapshot: RunId,
        shard: u32,
        (chunk, column): (usize, usize),
        beside: &[usize],
    ) -> Result<Bytes, Fault> {
        let band = beside.iter().position(|&other| other == column).map(|at| band_of(beside, at));
        let gathered = self.gather(snapshot, Derived::Column(column), shard, band.unwrap_or_default()).await;
        let gathered = gathered.map_err(final_if_no_room)?;
        let batch = gathered.lists[0].get(chunk..=chunk);
        let batch = batch.ok_or_else(|| Fault::Unreadable("there is no such chunk".into()))?;
        room::unpack(room::read(&self.node(), batch).await?.remove(0))
    }

    async fn gather(
        &self,
        snapshot: RunId,
        derived: Derived,
        shard: u32,
        band: Band,
    ) -> Result<Gathered, Fault> {
        for pause in PAUSES {
            match self.try_once(snapshot, derived, shard, &band).await {
                Err(Fault::NoRoom(_)) => progress::wait_for(Awaited::OtherWork, sleep(pause)).await,
                outcome => return outcome,
            }
        }
        self.try_once(snapshot, derived, shard, &band).await
    }

    async fn try_once(
        &self,
        snapshot: RunId,
        derived: Derived,
        shard: u32,
        band: &Band,
    ) -> Result<Gathered, Fault> {
        let making = gather::gathered(&self.node(), snapshot, derived, shard, band).await?;
        Ok(Gathered { lists: making.clone().await?, _pin: making })
    }

    fn node(&self) -> Arc<Context> {
        self.node.get().and_then(Weak::upgrade).expect("a node serves before it reads")
    }
}

impl Gathered {
    /// Shows `visit` the keys and the string ids in some `rows` of a shard's [names](Derived::Names), a few at a time.
    pub async fn for_each_name(
        &self,
        node: &Context,
        rows: std::ops::Range<usize>,
        mut visit: impl FnMut(&[i64], Column) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let length = |batch: &Batch| batch.rows - batch.repeated;
        let mut batches = &self.lists[0][..];
        let mut first = 0;
        while let Some((batch, rest)) =
            batches.split_first().filter(|(it, _)| first + length(it) <= rows.start)
        {
            first += length(batch);
            batches = rest;
        }
        let mut reader = Reader::new(node, batches);
        while first < rows.end
            && let Some([keys, ids]) = reader.next_of().await?
        {
            let some = rows.start.saturating_sub(first)..keys.len().min(rows.end - first);
            visit(&batch::numbers_in(&keys)?[some.clone()], ids.slice(some.start, some.len()))?;
            first += keys.len();
        }
        Ok(())
    }
}

fn mismatch() -> Fault {
    Fault::Unreadable("the vertex table does not match its shards".into())
}

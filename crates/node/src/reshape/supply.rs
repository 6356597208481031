//! A holder's part in an exchange: it has a source's rows sorted, or those of a group relayed, and hands them out.

use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Fault, RunId};
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::batch::{Batch, Lists, Reader, Sorter, numbers_in, pieces_of};
use super::grid::Grid;
use super::shelf::{self, Item, Making, Product, Stage};
use super::{Band, Derived, mismatch, names, pull, room, scatter};
use crate::context::Context;

/// Asks for some lists of some [items](Item): item by item, and in the order of the lists. The answer's bulk has their batches, packed.
/// Every holder has the same rows in the same order, though not in the same batches.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub snapshot: RunId,
    pub derived: Derived,
    pub band: Band,
    pub stage: Stage,
    pub numbers: Vec<u32>,
    pub lists: Vec<u32>,
    /// How many of the first item's rows the asker has already.
    pub after: usize,
    /// The answer ends once it has this many bytes.
    pub enough: usize,
    /// A holder that is still at work says so after this long, so that it is not taken for a frozen one.
    pub patience: Duration,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Pulled {
    /// For each batch, the position of its list in the request, how many rows it has, and how many of those the asker has already.
    pub batches: Vec<(usize, usize, usize)>,
    /// How many items the asker has in full with these.
    pub ended: usize,
    /// How many rows it has of the next.
    pub after: usize,
}

impl Pulled {
    /// Whether the first item is still being made.
    pub fn is_not_yet(&self) -> bool {
        self.batches.is_empty() && self.ended == 0
    }
}

impl Request for Pull {
    const NAME: &str = "node.pull_rows";
    type Response = Result<Pulled, Fault>;
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let node = node.clone();
    server.handle(move |pull: Pull, _| {
        let node = node.clone();
        async move {
            let answer = async {
                let (pulled, batches) = pull.answer(&node).await?;
                Ok((pulled, room::read(&node, &batches).await?))
            };
            match answer.await {
                Ok((pulled, bulk)) => (Ok(pulled), bulk),
                Err(fault) => (Err(fault), Vec::new()),
            }
        }
    })
}

impl Pull {
    pub async fn answer(&self, node: &Arc<Context>) -> Result<(Pulled, Vec<Batch>), Fault> {
        let Self { snapshot, derived, stage, .. } = *self;
        let shelf = &node.reshaping.shelf;
        let is_crowded = shelf.is_crowded();
        // On a crowded shelf a later item would push out the one that is being read, and so would rows that are not wanted yet.
        let at_once = if is_crowded { 1 } else { usize::MAX };
        let band = &if is_crowded { Band::default() } else { self.band.clone() };
        let begin = |&number| {
            let whole = Item { snapshot, derived, stage, number };
            let part = Item { stage: Stage::Partly(pieces_of(&self.lists)), ..whole };
            match is_crowded && stage == Stage::Scattered(None) {
                true => shelf.find(whole).unwrap_or_else(|| supply(node, part, band)),
                false => supply(node, whole, band),
            }
        };
        let makings = Vec::from_iter(self.numbers.iter().take(at_once).map(begin));
        let deadline = Instant::now() + self.patience;
        let mut pulled = Pulled { after: self.after, ..Pulled::default() };
        let mut chosen = Vec::new();
        let mut bytes = 0;
        for making in &makings {
            let Ok(made) = timeout_at(deadline, making.clone()).await else { break };
            let made = made?;
            let mut rows = 0;
            for (position, &list) in self.lists.iter().enumerate() {
                for batch in made.get(list as usize).ok_or_else(mismatch)? {
                    let repeated = pulled.after.saturating_sub(rows);
                    rows += batch.rows;
                    if repeated >= batch.rows {
                        continue;
                    }
                    if bytes >= self.enough {
                        return Ok((pulled, chosen));
                    }
                    bytes += batch.kept.size();
                    pulled.batches.push((position, batch.rows, repeated));
                    pulled.after = rows;
                    chosen.push(batch.clone());
                }
            }
            pulled.ended += 1;
            pulled.after = 0;
        }
        Ok((pulled, chosen))
    }
}

fn supply(node: &Arc<Context>, item: Item, band: &Band) -> Making {
    let shelf = &node.reshaping.shelf;
    match (item.stage, item.derived) {
        (Stage::Relayed(grid, to), _) => {
            shelf.find_or_make(item, [item], |_| vec![begin_relay(node, item, band, grid, to)])
        }
        (_, Derived::Names(output)) => shelf.find_or_make(item, [item], |_| {
            let input = names::questions_and_ids(node.clone(), item, output);
            let context = node.clone();
            let work = move |input| names::answer(context, item, input);
            vec![shelf::make(node, &node.reshaping.scatter_turns, input, work)]
        }),
        _ => {
            let others = band.iter().map(|&column| Item { derived: Derived::Column(column), ..item });
            let items = std::iter::once(item).chain(others.filter(|&other| other != item));
            shelf.find_or_make(item, items, |items| scatter::begin(node, items))
        }
    }
}

fn begin_relay(node: &Arc<Context>, item: Item, band: &Band, grid: Grid, to: u32) -> Product {
    let arrivals = pull::for_relay(node, item, band.clone(), grid, to);
    let context = node.clone();
    let work = move |arrivals| relay(context, item, grid, to, arrivals);
    shelf::make(node, &node.reshaping.gather_turns, arrivals, work)
}

async fn relay(
    node: Arc<Context>,
    item: Item,
    grid: Grid,
    to: u32,
    arrivals: Arc<Lists>,
) -> Result<Lists, Fault> {
    let shards = grid.shards_of(to);
    let mut sorter = Sorter::new(&node, item, shards.len(), 1);
    let mut reader = Reader::new(&node, &arrivals[0]);
    while let Some(columns) = reader.next().await? {
        let (destinations, columns) = columns.split_first().ok_or_else(mismatch)?;
        let lists = numbers_in(destinations)?.iter().map(|&shard| (shard as u32).wrapping_sub(shards.start));
        sorter.add(&Vec::from_iter(lists), columns).await?;
    }
    sorter.finish().await
}

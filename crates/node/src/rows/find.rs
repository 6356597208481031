//! The first round of picking rows: the holders of the shards say where the wanted rows are.

use std::collections::BinaryHeap;
use std::sync::Arc;

use phantom_format::columns::Value;
use phantom_format::graph::{Ranking, Standing};
use phantom_format::jobs::Id;
use phantom_protocol::{Fault, PARENT_COLUMN, PickRows, Route, StoredResult};
use phantom_runtime::memory::Precedence;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::cache::Key;
use crate::columns::{ShardColumns, ShardResult, numbers_of};
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

#[derive(Clone, Serialize, Deserialize)]
pub enum Search {
    /// Each holder's best so many rows.
    Top(usize, Ranking),
    Ids(Vec<Id>),
    /// The vertex with this key.
    Parent(i64),
}

/// A row of the result. They sort as the leading rows do.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Found {
    standing: Standing,
    key: i64,
    pub shard: u32,
    pub index: u32,
    /// Its position among the ids that were sought.
    pub asked_as: usize,
    /// The key of its parent, if it was sought by id or key and has one.
    pub parent: Option<i64>,
}

#[derive(Serialize, Deserialize)]
struct FindRows {
    result: StoredResult,
    search: Search,
    routes: Vec<Route>,
}

impl Request for FindRows {
    const NAME: &str = "node.find_rows";
    type Response = Result<Vec<Found>, Fault>;
}

/// Searches every shard.
pub async fn find(node: &Context, request: &PickRows, search: Search) -> Result<Vec<Found>, Fault> {
    let ask = |holder, routes| {
        let request = FindRows { result: request.result.clone(), search: search.clone(), routes };
        async move { Ok(holders::call(&node.client, &holder, &request, &[]).await?.0) }
    };
    ask_holders(request.routes.clone(), HEAD_START, ask).await
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(
        node,
        server,
        Precedence::ForClient,
        |node, FindRows { result, search, routes }, _| async move {
            let mut found = BinaryHeap::new();
            for route in &routes {
                let shard = ShardColumns { node: &node, snapshot: &result.snapshot, route, sharing: true };
                match &search {
                    &Search::Top(count, ranking) => {
                        keep_best(&shard, &result, count, ranking, &mut found).await?
                    }
                    Search::Ids(ids) => {
                        found.extend(rows_at(&shard, &result, locate(&shard, ids).await?).await?)
                    }
                    &Search::Parent(key) => {
                        found.extend(rows_at(&shard, &result, shard.find_keys(&[key]).await?).await?)
                    }
                }
            }
            Ok((found.into_vec(), Vec::new()))
        },
    )
}

/// Passes a shard's rows through a heap that keeps the `best` so many.
async fn keep_best(
    shard: &ShardColumns<'_>,
    stored: &StoredResult,
    count: usize,
    ranking: Ranking,
    best: &mut BinaryHeap<Found>,
) -> Result<(), Fault> {
    let result = shard.result(stored.output).await?;
    let standing_of = ranking.standings(&result.columns).map_err(Fault::Input)?;
    if count == 0 || result.has_row.count() == 0 {
        return Ok(());
    }
    let keys = shard.keys().await?;
    let keys = numbers_of(&keys);
    let place_of = |row: usize, index: usize| (standing_of(row, keys[index]), keys[index]);
    let leading = leading_rows(shard, &result, count, ranking, place_of);
    for &(row, index) in leading.iter().take(count) {
        let (standing, key) = place_of(row as usize, index as usize);
        if best.len() == count {
            if best.peek().is_none_or(|worst| (worst.standing, worst.key) < (standing, key)) {
                break;
            }
            best.pop();
        }
        best.push(Found { standing, key, shard: shard.route.shard, index, asked_as: 0, parent: None });
    }
    Ok(())
}

/// A shard's best rows in order, each with its vertex's index. They are at least so many, unless they are all.
fn leading_rows(
    shard: &ShardColumns<'_>,
    result: &ShardResult,
    count: usize,
    ranking: Ranking,
    place_of: impl Fn(usize, usize) -> (Standing, i64),
) -> Arc<Vec<(u32, u32)>> {
    let key = Key::Leading(shard.route.shard, result.output, ranking);
    let count = count.min(result.has_row.count());
    if let Some(leading) = shard.cached::<Vec<_>>(key.clone()).filter(|leading| leading.len() >= count) {
        return leading;
    }
    let mut best = BinaryHeap::new();
    for (row, index) in result.has_row.iter().enumerate() {
        let entry = (place_of(row, index), row as u32, index as u32);
        if best.len() < count {
            best.push(entry);
        } else if let Some(mut worst) = best.peek_mut().filter(|worst| entry < **worst) {
            *worst = entry;
        }
    }
    let leading = Vec::from_iter(best.into_sorted_vec().into_iter().map(|(_, row, index)| (row, index)));
    let bytes = size_of_val(&*leading);
    shard.keep(key, leading, bytes)
}

/// Those of the ids, which are of the snapshot's kind, that are in this shard, as their positions in the list and their indices.
pub async fn locate(shard: &ShardColumns<'_>, ids: &[Id]) -> Result<Vec<(usize, u32)>, Fault> {
    let mut texts = Vec::new();
    let mut keys = Vec::new();
    for id in ids {
        match id {
            Id::Text(text) => texts.push(text.clone()),
            &Id::Int(key) => keys.push(key),
        }
    }
    if shard.snapshot.text_ids { shard.locate(&texts).await } else { shard.find_keys(&keys).await }
}

/// The rows of those of the `located` vertices that have one.
async fn rows_at(
    shard: &ShardColumns<'_>,
    stored: &StoredResult,
    located: Vec<(usize, u32)>,
) -> Result<Vec<Found>, Fault> {
    if located.is_empty() {
        return Ok(Vec::new());
    }
    let result = shard.result(stored.output).await?;
    let found = |(asked_as, index)| {
        let parent = parent_in(&result, stored, result.row_of(index)?);
        Some(Found { standing: Standing::Null, key: 0, shard: shard.route.shard, index, asked_as, parent })
    };
    Ok(located.into_iter().filter_map(found).collect())
}

fn parent_in(result: &ShardResult, stored: &StoredResult, row: u32) -> Option<i64> {
    let (_, parents) = stored.columns.iter().zip(&result.columns).find(|(name, _)| *name == PARENT_COLUMN)?;
    if let Value::Int(key) = parents.column.get(row as usize) { Some(key) } else { None }
}

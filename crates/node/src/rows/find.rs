//! The first round of picking rows: the holders of the shards say where the wanted rows are.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use phantom_format::columns::Value;
use phantom_format::graph::Standing;
use phantom_format::jobs::Id;
use phantom_protocol::{Fault, PARENT_COLUMN, PickRows, Route, StoredResult};
use phantom_runtime::memory::Precedence;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::columns::{ShardColumns, ShardResult};
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

#[derive(Clone, Serialize, Deserialize)]
pub enum Search {
    /// Each holder's best so many rows.
    Top(usize),
    Ids(Vec<Id>),
    /// The vertex with this key. Further steps of the path will follow, so what is decoded for it is kept.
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
    ask_holders(request.routes.clone(), Some(HEAD_START), ask).await
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(
        node,
        server,
        Precedence::ForClient,
        |node, FindRows { result, search, routes }, _| async move {
            let sharing = matches!(search, Search::Parent(_));
            let mut found = BinaryHeap::new();
            for route in &routes {
                let shard = ShardColumns { node: &node, snapshot: &result.snapshot, route, sharing };
                match &search {
                    &Search::Top(count) => keep_best(&shard, &result, count, &mut found).await?,
                    Search::Ids(ids) => {
                        found.extend(rows_at(&shard, &result, locate(&shard, ids).await?).await?)
                    }
                    &Search::Parent(key) => {
                        let index = shard.kept_keys().await?.iter().position(|&other| other == key);
                        found.extend(
                            rows_at(&shard, &result, Vec::from_iter(index.map(|index| (0, index as u32))))
                                .await?,
                        );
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
    best: &mut BinaryHeap<Found>,
) -> Result<(), Fault> {
    let result = shard.result(stored.output).await?;
    let keys = shard.keys().await?;
    let standing_of = Standing::of_rows(&stored.columns, stored.has_chosen_columns, &result.columns);
    for (row, index) in result.has_row.iter().enumerate() {
        let standing = standing_of(row);
        let key = keys[index];
        if best.len() == count {
            if best.peek().is_none_or(|worst| (worst.standing, worst.key) < (standing, key)) {
                continue;
            }
            best.pop();
        }
        best.push(Found {
            standing,
            key,
            shard: shard.route.shard,
            index: index as u32,
            asked_as: 0,
            parent: None,
        });
    }
    Ok(())
}

/// Those of the ids that are in this shard, as their positions in the list and their indices.
pub async fn locate(shard: &ShardColumns<'_>, ids: &[Id]) -> Result<Vec<(usize, u32)>, Fault> {
    let mut texts = Vec::new();
    let mut positions = BTreeMap::new();
    for (position, id) in ids.iter().enumerate() {
        match id {
            Id::Text(text) => texts.push(text.clone()),
            &Id::Int(key) => _ = positions.insert(key, position),
        }
    }
    if shard.snapshot.text_ids {
        return shard.locate(&texts).await;
    }
    let keys = shard.keys().await?.into_iter().zip(0..);
    Ok(keys.filter_map(|(key, index)| Some((*positions.get(&key)?, index))).collect())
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

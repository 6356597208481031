//! Picks a few rows of a result, so that no others travel: the leading ones, those of given vertices, or a path.
//!
//! One node gathers the answer in two rounds. It has a holder of every shard [`find`] its candidates, which are a few
//! numbers each. It then has only the shards of the chosen ones [`read`] their ids, values and properties.

mod find;
mod read;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use phantom_api::MAX_ROWS;
use phantom_format::jobs::Id;
use phantom_protocol::{Fault, Pick, PickRows};
use phantom_runtime::memory::Precedence;
use phantom_transport::Server;
use tokio::time::Instant;

pub use self::find::locate;
use self::find::{Found, Search, find};
use crate::context::Context;
use crate::{holders, spellings};

/// How long a path is followed for one request. Each step is a round of its own, and a client waits only so long.
const PATH_TIME: Duration = Duration::from_secs(2);

/// Adds the handlers through which a coordinator asks this node, and other nodes do.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(
        node,
        read::serve(node, find::serve(node, server)),
        Precedence::ForClient,
        |node, request: PickRows, _| async move {
            let rows = choose(&node, &request).await?;
            let columns = read::read(&node, &request, &rows).await?;
            Ok(columns.iter().map(|it| (it.precision, Bytes::from(it.column.encode()))).unzip())
        },
    )
}

/// The rows of the answer, in order.
async fn choose(node: &Context, request: &PickRows) -> Result<Vec<Found>, Fault> {
    match &request.pick {
        &Pick::Top(count, ranking) => {
            let mut rows = find(node, request, Search::Top(count, ranking)).await?;
            rows.sort_unstable();
            rows.truncate(count);
            Ok(rows)
        }
        Pick::Ids(ids) => rows_of(node, request, ids).await,
        Pick::PathTo(end) => follow_parents(node, request, end).await,
    }
}

/// The rows of those of some `ids` that have one, in their order.
async fn rows_of(node: &Context, request: &PickRows, ids: &[Id]) -> Result<Vec<Found>, Fault> {
    let rows = find(node, request, Search::Ids(ids.to_vec())).await?;
    let in_order: BTreeMap<_, _> = rows.into_iter().map(|row| (row.asked_as, row)).collect();
    let without_rows =
        Vec::from_iter((0..ids.len()).filter(|at| !in_order.contains_key(at)).map(|at| &ids[at]));
    if !without_rows.is_empty() {
        let snapshot = request.result.snapshot.clone();
        spellings::refuse_respelled(node, &snapshot, without_rows, &request.routes[..].into()).await?;
    }
    Ok(in_order.into_values().collect())
}

async fn follow_parents(node: &Context, request: &PickRows, end: &Id) -> Result<Vec<Found>, Fault> {
    let deadline = Instant::now() + PATH_TIME;
    let mut path = rows_of(node, request, std::slice::from_ref(end)).await?;
    while let Some(parent) = path.last().and_then(|row| row.parent)
        && path.len() < MAX_ROWS
        && Instant::now() < deadline
    {
        let row = find(node, request, Search::Parent(parent)).await?.pop();
        path.push(row.ok_or_else(|| Fault::Input("the path leads to a parent that has no row".into()))?);
    }
    path.reverse();
    Ok(path)
}

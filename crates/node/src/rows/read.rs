//! The second round of picking rows: the holders of the chosen rows read them, and one node puts them in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::MAX_ROWS_BYTES;
use phantom_format::columns::Column;
use phantom_format::graph::ResultColumn;
use phantom_protocol::{Fault, PickRows, Route, StoredResult};
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use super::find::Found;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::directory;
use crate::holders::{self, HEAD_START, ask_holders};

/// Asks for the rows of the vertices at some indices of some shards. The bulk has each shard's encoded columns in turn.
#[derive(Serialize, Deserialize)]
struct ReadRows {
    result: StoredResult,
    shards: Vec<(Route, Vec<u32>)>,
}

impl Request for ReadRows {
    const NAME: &str = "node.read_rows";
    /// For each column, whether it holds keys.
    type Response = Result<Vec<bool>, Fault>;
}

/// The columns of these rows, as their user sees them.
pub async fn read(node: &Context, request: &PickRows, rows: &[Found]) -> Result<Vec<Column>, Fault> {
    let mut positions_by_shard = BTreeMap::<u32, Vec<usize>>::new();
    for (position, row) in rows.iter().enumerate() {
        positions_by_shard.entry(row.shard).or_default().push(position);
    }
    if rows.is_empty() {
        // An empty table still has typed columns.
        positions_by_shard.insert(0, Vec::new());
    }
    let ask = |holder, routes: Vec<Route>| {
        let indices =
            |route: &Route| positions_by_shard[&route.shard].iter().map(|&at| rows[at].index).collect();
        let shards = routes.iter().map(|route| (route.clone(), indices(route))).collect();
        let request = ReadRows { result: request.result.clone(), shards };
        async move {
            let (hold_keys, bulk) = holders::call(node, &holder, &request, &[]).await?;
            let shards = routes.iter().zip(bulk.chunks(hold_keys.len()));
            shards.map(|(route, encoded)| Ok((route.shard, decode(encoded, &hold_keys)?))).collect()
        }
    };
    let routes = positions_by_shard.keys().map(|&shard| request.routes[shard as usize].clone()).collect();
    let shards: BTreeMap<_, _> = ask_holders(routes, Some(HEAD_START), ask).await?.into_iter().collect();
    check_size(shards.values().flatten().map(|it| it.column.memory()).sum())?;

    let mut gathered_rows = vec![0; rows.len()];
    for (&position, gathered_row) in positions_by_shard.values().flatten().zip(0..) {
        gathered_rows[position] = gathered_row;
    }
    let gathered_rows = gathered_rows.into();
    let own_route = request.routes.iter().find(|route| route.sources.contains(&node.config.address));
    let route = own_route.unwrap_or(&request.routes[0]);
    let own_shard = ShardColumns { node, snapshot: &request.result.snapshot, route, sharing: false };
    let directory = request.routes.clone().into();
    let mut columns = Vec::new();
    for (number, first) in shards.values().next().ok_or_else(malformed)?.iter().enumerate() {
        let pieces: Vec<_> = shards.values().map(|columns| columns[number].column.clone()).collect();
        let column = Column::concat(first.column.kind(), &pieces).take_rows(&gathered_rows);
        let column = ResultColumn { column, holds_keys: first.holds_keys };
        columns.push(directory::show(&own_shard, &directory, column).await?);
    }
    Ok(columns)
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(node, server, |node, ReadRows { result, shards }, _| async move {
        let mut hold_keys = Vec::new();
        let mut bulk = Vec::new();
        let mut bytes = 0;
        for (route, indices) in &shards {
            let shard = ShardColumns { node: &node, snapshot: &result.snapshot, route, sharing: false };
            let columns = read_shard(&shard, &result, indices, &mut bytes).await?;
            hold_keys = columns.iter().map(|it| it.holds_keys).collect();
            bulk.extend(columns.iter().map(|it| Bytes::from(it.column.encode())));
        }
        Ok((hold_keys, bulk))
    })
}

/// It adds the size of the rows to `bytes`, and stops once that is too many.
async fn read_shard(
    shard: &ShardColumns<'_>,
    stored: &StoredResult,
    indices: &[u32],
    bytes: &mut usize,
) -> Result<Vec<ResultColumn>, Fault> {
    let mut columns = Vec::new();
    let mut add = |column: Column, holds_keys| {
        *bytes += column.memory();
        columns.push(ResultColumn { column, holds_keys });
        check_size(*bytes)
    };
    add(shard.ids().await?.take_rows(&indices.to_vec().into()), false)?;
    let result = shard.result(stored.output).await?;
    for ResultColumn { column, holds_keys } in &result.columns {
        add(column.take(indices.iter().map(|&index| result.row_of(index))), *holds_keys)?;
    }
    if !stored.properties.is_empty() {
        let order = shard.order().await?;
        for &field in &stored.properties {
            add(shard.property_of(field, &order, indices).await?, false)?;
        }
    }
    Ok(columns)
}

fn check_size(bytes: usize) -> Result<(), Fault> {
    let reason = || {
        format!("the rows take more than {} MiB; ask for fewer, or export the result", MAX_ROWS_BYTES >> 20)
    };
    if bytes > MAX_ROWS_BYTES { Err(Fault::Input(reason())) } else { Ok(()) }
}

fn decode(encoded: &[Bytes], hold_keys: &[bool]) -> Result<Vec<ResultColumn>, Fault> {
    let decode_one = |(bytes, &holds_keys): (&Bytes, _)| {
        Ok(ResultColumn { column: Column::decode(bytes).map_err(|_| malformed())?, holds_keys })
    };
    encoded.iter().zip(hold_keys).map(decode_one).collect()
}

fn malformed() -> Fault {
    Fault::Unreadable("a holder's rows are malformed".into())
}

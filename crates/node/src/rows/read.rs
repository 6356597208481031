//! The second round of picking rows: the holders of the chosen rows read them, and one node puts them in order.
//!
//! No node may hold more than an answer's worth of rows, and no holder knows how wide the others' are. So a holder first
//! sends its rows only if they are within their share of the limit, and otherwise their size. It is asked again if all fit.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::MAX_ROWS_BYTES;
use phantom_format::columns::Column;
use phantom_format::columns::decimal::Precision;
use phantom_format::graph::ResultColumn;
use phantom_protocol::{Fault, PickRows, Route, StoredResult};
use phantom_runtime::memory::Precedence;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use super::find::Found;
use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::directory::Namer;
use crate::holders::{self, HEAD_START, ask_holders};

/// Asks for the rows of the vertices at some indices of some shards. The bulk has each shard's encoded columns in turn.
#[derive(Serialize, Deserialize)]
struct ReadRows {
    result: StoredResult,
    shards: Vec<(Route, Vec<u32>)>,
    /// Rows that take more are only measured.
    most_bytes: usize,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Sent(Vec<Meaning>),
    /// How many bytes the rows take.
    Measured(usize),
}

/// Whether a column holds keys, and its precision if it is a decimal.
type Meaning = (bool, Option<Precision>);

/// What has come of asking a holder.
enum Gathered {
    Shard(u32, Vec<ResultColumn>),
    Withheld(Vec<Route>, usize),
}

impl Request for ReadRows {
    const NAME: &str = "node.read_rows";
    type Response = Result<Reply, Fault>;
}

/// The columns of these rows, as their user sees them.
pub async fn read(node: &Context, request: &PickRows, rows: &[Found]) -> Result<Vec<ResultColumn>, Fault> {
    let mut positions_by_shard = BTreeMap::<u32, Vec<usize>>::new();
    for (position, row) in rows.iter().enumerate() {
        positions_by_shard.entry(row.shard).or_default().push(position);
    }
    if rows.is_empty() {
        // An empty table still has typed columns.
        positions_by_shard.insert(0, Vec::new());
    }
    let ask = |holder, routes: Vec<Route>, is_known_to_fit: bool| {
        let indices =
            |route: &Route| Vec::from_iter(positions_by_shard[&route.shard].iter().map(|&at| rows[at].index));
        let shards = Vec::from_iter(routes.iter().map(|route| (route.clone(), indices(route))));
        let count: usize = shards.iter().map(|(_, indices)| indices.len()).sum();
        let most_bytes =
            if is_known_to_fit { MAX_ROWS_BYTES } else { MAX_ROWS_BYTES * count / rows.len().max(1) };
        let request = ReadRows { result: request.result.clone(), shards, most_bytes };
        async move {
            match holders::call(&node.client, &holder, &request, &[]).await? {
                (Reply::Measured(bytes), _) => Ok(vec![Gathered::Withheld(routes, bytes)]),
                (Reply::Sent(meanings), bulk) => {
                    let shards = routes.iter().zip(bulk.chunks(meanings.len()));
                    shards
                        .map(|(route, encoded)| Ok(Gathered::Shard(route.shard, decode(encoded, &meanings)?)))
                        .collect()
                }
            }
        }
    };
    let mut routes =
        Vec::from_iter(positions_by_shard.keys().map(|&shard| request.routes[shard as usize].clone()));
    let mut shards = BTreeMap::new();
    let mut allowance = Allowance::OF_PICKED_ROWS;
    for is_known_to_fit in [false, true] {
        let ask = |holder, routes| ask(holder, routes, is_known_to_fit);
        let mut withheld_bytes = 0;
        for gathered in ask_holders(std::mem::take(&mut routes), HEAD_START, ask).await? {
            match gathered {
                Gathered::Shard(shard, columns) => {
                    allowance.spend(columns.iter().map(|it| it.column.memory()).sum())?;
                    shards.insert(shard, columns);
                }
                Gathered::Withheld(withheld, bytes) => {
                    routes.extend(withheld);
                    withheld_bytes += bytes;
                }
            }
        }
        let mut if_all_came = allowance;
        if_all_came.spend(withheld_bytes)?;
    }
    if shards.len() < positions_by_shard.len() {
        return Err(malformed());
    }

    let mut gathered_rows = vec![0; rows.len()];
    for (&position, gathered_row) in positions_by_shard.values().flatten().zip(0..) {
        gathered_rows[position] = gathered_row;
    }
    let gathered_rows = gathered_rows.into();
    let own_route = request.routes.iter().find(|route| route.sources.contains(&node.config.address));
    let route = own_route.unwrap_or(&request.routes[0]);
    let own_shard = ShardColumns { node, snapshot: &request.result.snapshot, route, sharing: true };
    let directory = request.routes.clone().into();
    let mut columns = Vec::new();
    for (number, first) in shards.values().next().ok_or_else(malformed)?.iter().enumerate() {
        let pieces: Vec<_> = shards.values().map(|columns| columns[number].column.clone()).collect();
        let column = Column::concat(first.column.kind(), &pieces).take_rows(&gathered_rows);
        let stored_bytes = column.memory();
        let column = ResultColumn { column, ..*first };
        let shown = Namer::of_few(&own_shard, &directory).show(column, Allowance::OF_PICKED_ROWS).await?;
        allowance.spend(shown.memory().saturating_sub(stored_bytes))?;
        columns.push(ResultColumn { precision: first.precision, ..shown.into() });
    }
    Ok(columns)
}

pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(
        node,
        server,
        Precedence::ForClient,
        |node, ReadRows { result, shards, most_bytes }, _| async move {
            let mut meanings = Vec::new();
            let mut bulk = Vec::new();
            let mut bytes = 0;
            let mut allowance = Allowance::OF_PICKED_ROWS;
            for (route, indices) in &shards {
                let shard = ShardColumns { node: &node, snapshot: &result.snapshot, route, sharing: true };
                let columns = read_shard(&shard, &result, indices, &mut allowance).await?;
                bytes += columns.iter().map(|it| it.column.memory()).sum::<usize>();
                meanings = columns.iter().map(|it| (it.holds_keys, it.precision)).collect();
                bulk.extend(columns.iter().map(|it| Bytes::from(it.column.encode())));
            }
            Ok(if bytes <= most_bytes {
                (Reply::Sent(meanings), bulk)
            } else {
                (Reply::Measured(bytes), Vec::new())
            })
        },
    )
}

async fn read_shard(
    shard: &ShardColumns<'_>,
    stored: &StoredResult,
    indices: &[u32],
    allowance: &mut Allowance,
) -> Result<Vec<ResultColumn>, Fault> {
    let mut columns = vec![allowance.take(&*shard.ids().await?, indices.iter().copied().map(Some))?.into()];
    let result = shard.result(stored.output).await?;
    for stored in &result.columns {
        let column = allowance.take(&stored.column, indices.iter().map(|&index| result.row_of(index)))?;
        columns.push(ResultColumn { column, ..*stored });
    }
    if !stored.properties.is_empty() {
        if !indices.is_empty() {
            shard.look_ahead(&stored.properties).await?;
        }
        let order = shard.order().await?;
        for &field in &stored.properties {
            columns.push(shard.property_of(field, &order, indices, allowance).await?.into());
        }
    }
    Ok(columns)
}

fn decode(encoded: &[Bytes], meanings: &[Meaning]) -> Result<Vec<ResultColumn>, Fault> {
    let decode_one = |(bytes, &(holds_keys, precision)): (&Bytes, _)| {
        Ok(ResultColumn {
            column: Column::decode(bytes).map_err(|_| malformed())?,
            holds_keys,
            precision,
            origin: None,
        })
    };
    encoded.iter().zip(meanings).map(decode_one).collect()
}

fn malformed() -> Fault {
    Fault::Unreadable("a holder's rows are malformed".into())
}

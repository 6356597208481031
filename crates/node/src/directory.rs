//! Shows the vertices that a result names, such as components, by the ids that their user wrote.
//!
//! An int64 id is its own key. A string id has a number for a key, and only its shard holds the string. A key does not
//! say which shard that is, so the keys that a node cannot name itself go to a holder of every shard.

use std::sync::Arc;

use bytes::Bytes;
use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{ResultColumn, decode_keys, encode_keys};
use phantom_protocol::{Directory, Fault, Route, Snapshot};
use phantom_runtime::memory;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};

/// Asks for the string ids of the keys in the bulk, which ascend. For each shard, the answer's bulk has the keys that
/// are in it and then their ids.
#[derive(Serialize, Deserialize)]
struct NameKeys {
    snapshot: Snapshot,
    routes: Vec<Route>,
    allowance: Allowance,
}

impl Request for NameKeys {
    const NAME: &str = "node.name_keys";
    type Response = Result<(), Fault>;
}

/// Some keys, and the string id of each.
type Named = (Vec<i64>, Column);

/// The string ids of some keys, each once.
pub struct Names {
    /// The keys in ascending order, each with its row.
    rows: Vec<(i64, u32)>,
    ids: Column,
}

impl Names {
    pub fn none() -> Self {
        Self { rows: Vec::new(), ids: Column::new(Kind::Text) }
    }

    /// Names all these keys, which are sought first in the `shard`. What each holder sends must be within the `allowance`.
    pub async fn find(
        shard: &ShardColumns<'_>,
        directory: &Directory,
        mut keys: Vec<i64>,
        allowance: Allowance,
    ) -> Result<Self, Fault> {
        keys.sort_unstable();
        keys.dedup();
        keys.shrink_to_fit();
        let count = keys.len();
        let (found, ids): (Vec<_>, Vec<_>) =
            name(shard, directory, keys, allowance).await?.into_iter().unzip();
        let mut rows: Vec<(i64, u32)> = found.into_iter().flatten().zip(0..).collect();
        rows.sort_unstable();
        rows.dedup_by_key(|&mut (key, _)| key);
        if rows.len() != count {
            return Err(Fault::Unreadable("a result names an unknown vertex".into()));
        }
        let bytes = ids.iter().map(Column::memory).sum();
        Ok(Self { rows, ids: memory::with_room(bytes, || Column::concat(Kind::Text, &ids)) })
    }

    pub fn ids(&self) -> &Column {
        &self.ids
    }

    /// Which of those is a key's.
    pub fn row_of(&self, key: i64) -> Option<u32> {
        Some(self.rows[self.rows.binary_search_by_key(&key, |&(key, _)| key).ok()?].1)
    }
}

/// Adds the handler through which other nodes ask this one.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(
        node,
        server,
        memory::Precedence::ForRun,
        |node, NameKeys { snapshot, routes, mut allowance }, bulk| async move {
            let wanted = decode_keys(bulk.first().ok_or_else(malformed)?)?;
            let mut answer = Vec::new();
            for route in &routes {
                let shard = ShardColumns { node: &node, snapshot: &snapshot, route, sharing: true };
                let (keys, ids) = name_in_shard(&shard, &wanted, &mut allowance).await?;
                answer.extend([encode_keys(&keys), ids.encode()].map(Bytes::from));
            }
            Ok(((), answer))
        },
    )
}

/// A column of a result as its user sees it. The `shard` is the one in which its vertices are sought first. Its
/// string ids must be within the `allowance`.
pub async fn show(
    shard: &ShardColumns<'_>,
    directory: &Directory,
    result: ResultColumn,
    mut allowance: Allowance,
) -> Result<Column, Fault> {
    match result.column {
        Column::Int(keys) if result.holds_keys && shard.snapshot.text_ids => {
            let names = Names::find(shard, directory, keys.iter().flatten().collect(), allowance).await?;
            let rows = Vec::from_iter(keys.iter().map(|key| names.row_of(key?)));
            allowance.take(names.ids(), rows.iter().copied())
        }
        column => Ok(column),
    }
}

/// Names the `wanted` keys, which ascend.
async fn name(
    shard: &ShardColumns<'_>,
    directory: &Directory,
    mut wanted: Vec<i64>,
    mut allowance: Allowance,
) -> Result<Vec<Named>, Fault> {
    let own = name_in_shard(shard, &wanted, &mut allowance).await?;
    let mut own_keys = own.0.clone();
    own_keys.sort_unstable();
    wanted.retain(|key| own_keys.binary_search(key).is_err());
    if wanted.is_empty() {
        return Ok(vec![own]);
    }

    let bulk = &[Bytes::from(encode_keys(&wanted))];
    let ask = |holder, routes| async move {
        let request = NameKeys { snapshot: shard.snapshot.clone(), routes, allowance };
        let ((), answer) = holders::call(&shard.node.client.patient(), &holder, &request, bulk).await?;
        answer.as_chunks().0.iter().map(|[keys, ids]| decode(keys, ids)).collect()
    };
    let mut named = ask_holders(directory.to_vec(), HEAD_START, ask).await?;
    named.push(own);
    Ok(named)
}

async fn name_in_shard(
    shard: &ShardColumns<'_>,
    wanted: &[i64],
    allowance: &mut Allowance,
) -> Result<Named, Fault> {
    let found = shard.find_keys(wanted).await?.into_iter();
    let (indices, keys): (Vec<u32>, Vec<i64>) =
        found.map(|(position, index)| (index, wanted[position])).unzip();
    let ids = if keys.is_empty() {
        Column::new(Kind::Text)
    } else {
        allowance.take(&*shard.ids().await?, indices.iter().copied().map(Some))?
    };
    Ok((keys, ids))
}

fn decode(keys: &[u8], ids: &[u8]) -> Result<Named, Fault> {
    let keys = decode_keys(keys)?;
    let ids = Column::decode(ids).ok().filter(|ids| ids.kind() == Kind::Text && ids.len() == keys.len());
    Ok((keys, ids.ok_or_else(malformed)?))
}

fn malformed() -> Fault {
    Fault::Unreadable("a message about string ids is malformed".into())
}

//! Shows the vertices that a result names, such as components, by the ids that their user wrote.
//!
//! An int64 id is its own key. A string id has a number for a key, and only its shard holds the string. A key does not say which
//! shard that is. So the names of a stored result come to all its shards in one [exchange](crate::reshape), and a few other keys go
//! to a holder of every shard.

use std::sync::Arc;

use bytes::Bytes;
use phantom_format::columns::{Column, Kind};
use phantom_format::graph::{ResultColumn, decode_keys, encode_keys};
use phantom_protocol::{Directory, Fault, Route, Snapshot};
use phantom_runtime::memory;
use phantom_storage::Object;
use phantom_transport::{Request, Server};
use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::holders::{self, HEAD_START, ask_holders};
use crate::reshape::{Gathered, unknown_vertex};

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
    /// Where those begin that are the same but for their last `bucket_bits`, and where the last end. Keys are evenly spread.
    starts: Vec<u32>,
    bucket_bits: u32,
    ids: Column,
}

/// Finds the names of keys that one shard reads.
pub struct Namer<'a> {
    shard: &'a ShardColumns<'a>,
    directory: &'a Directory,
    /// The names of the results that the keys are from. Without them, every holder is asked.
    gathered: Option<Vec<Gathered>>,
}

impl<'a> Namer<'a> {
    /// For the keys of a few rows, which are sought first in the `shard`.
    pub fn of_few(shard: &'a ShardColumns<'a>, directory: &'a Directory) -> Self {
        Self { shard, directory, gathered: None }
    }

    /// For the keys in the `shard`'s parts of some outputs.
    pub async fn of_results(
        shard: &'a ShardColumns<'a>,
        directory: &'a Directory,
        outputs: impl IntoIterator<Item = Object>,
    ) -> Result<Self, Fault> {
        let mut gathered = Vec::new();
        for output in outputs {
            match shard.node.reshaping.names(shard.snapshot.id, output, shard.route.shard).await {
                // Asking takes far longer, but no disk.
                Err(Fault::NoRoom(_)) => return Ok(Self::of_few(shard, directory)),
                names => gathered.push(names?),
            }
        }
        Ok(Self { shard, directory, gathered: Some(gathered) })
    }

    /// All the names of its results, if they are at hand and within the `allowance`.
    pub async fn all(&self, mut allowance: Allowance) -> Result<Option<Names>, Fault> {
        let Some(gathered) = &self.gathered else { return Ok(None) };
        let mut named = Vec::new();
        for names in gathered {
            let add = |keys: &[i64], ids: Column| {
                allowance.spend(ids.memory()).map(|()| named.push((keys.to_vec(), ids)))
            };
            match names.for_each_name(self.shard.node, 0..usize::MAX, add).await {
                Err(Fault::Input(_)) => return Ok(None),
                outcome => outcome?,
            }
        }
        Ok(Some(Names::new(named)))
    }

    /// Names all these keys. What any one holder has for them must be within the `allowance`.
    pub async fn find(&self, mut keys: Vec<i64>, mut allowance: Allowance) -> Result<Names, Fault> {
        keys.sort_unstable();
        keys.dedup();
        keys.shrink_to_fit();
        let count = keys.len();
        let mut named = Vec::new();
        match &self.gathered {
            None => named = name(self.shard, self.directory, keys, allowance).await?,
            Some(gathered) => {
                for names in gathered {
                    // Both ascend.
                    let mut wanted = keys.iter().peekable();
                    let mut add = |keys: &[i64], ids: Column| {
                        let mut is_wanted = |key: i64| {
                            while wanted.next_if(|&&other| other < key).is_some() {}
                            wanted.peek() == Some(&&key)
                        };
                        let (keys, rows): (_, Vec<_>) =
                            keys.iter().copied().zip(0..).filter(|&(key, _)| is_wanted(key)).unzip();
                        named.push((keys, allowance.take(&ids, rows.iter().copied().map(Some))?));
                        Ok(())
                    };
                    names.for_each_name(self.shard.node, 0..usize::MAX, &mut add).await?;
                }
            }
        }
        Some(Names::new(named)).filter(|names| names.rows.len() == count).ok_or_else(unknown_vertex)
    }

    /// A column of a result as its user sees it. Its string ids must be within the `allowance`.
    pub async fn show(&self, result: ResultColumn, allowance: Allowance) -> Result<Column, Fault> {
        match result.column {
            Column::Int(keys) if result.holds_keys && self.shard.snapshot.text_ids => {
                self.find(keys.iter().flatten().collect(), allowance).await?.show(keys.iter(), allowance)
            }
            column => Ok(column),
        }
    }
}

impl Names {
    pub fn none() -> Self {
        Self::new(Vec::new())
    }

    fn new(named: Vec<Named>) -> Self {
        let (keys, ids): (Vec<_>, Vec<_>) = named.into_iter().unzip();
        let mut rows: Vec<(i64, u32)> = keys.into_iter().flatten().zip(0..).collect();
        rows.sort_unstable();
        rows.dedup_by_key(|&mut (key, _)| key);
        let last_key = rows.last().map_or(0, |&(key, _)| key as u64);
        let bucket_bits = (4 * (last_key / rows.len().max(1) as u64) + 1).ilog2();
        let mut starts = Vec::new();
        for (&(key, _), position) in rows.iter().zip(0..) {
            starts.resize((key >> bucket_bits) as usize + 1, position);
        }
        starts.push(rows.len() as u32);
        let bytes = ids.iter().map(Column::memory).sum();
        Self { rows, starts, bucket_bits, ids: memory::with_room(bytes, || Column::concat(Kind::Text, &ids)) }
    }

    pub fn ids(&self) -> &Column {
        &self.ids
    }

    /// Which of those is a key's.
    pub fn row_of(&self, key: i64) -> Option<u32> {
        let &[start, end] =
            self.starts.get(usize::try_from(key >> self.bucket_bits).ok()?..)?.first_chunk()?;
        let bucket = &self.rows[start as usize..end as usize];
        Some(bucket[bucket.binary_search_by_key(&key, |&(key, _)| key).ok()?].1)
    }

    /// The ids of some of its keys, which must be within the `allowance`.
    pub fn show(
        &self,
        keys: impl Iterator<Item = Option<i64>>,
        mut allowance: Allowance,
    ) -> Result<Column, Fault> {
        let row_of =
            |key: Option<i64>| key.map(|key| self.row_of(key).ok_or_else(unknown_vertex)).transpose();
        let rows = keys.map(row_of).collect::<Result<Vec<_>, _>>()?;
        allowance.take(&self.ids, rows.iter().copied())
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

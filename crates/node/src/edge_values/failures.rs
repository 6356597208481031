//! The members of a pass agree on why each job that has failed on some row has done so.

use std::collections::BTreeMap;

use phantom_bsp::{Reduce, Rounds};
use phantom_filter::Flaw;
use phantom_protocol::Fault;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// Why a job fails.
#[derive(Serialize, Deserialize)]
pub enum Failure {
    Reason(String),
    /// The number of a [`Flaw`], and the shard and the index of the row's source and of its target.
    Row {
        flaw: usize,
        ends: [(u32, u32); 2],
    },
}

/// For each number, the item of the first node that has one.
#[derive(Serialize, Deserialize)]
struct First<T>(BTreeMap<usize, T>);

impl<T> Default for First<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Serialize + DeserializeOwned + Send + Sync> Reduce for First<T> {
    fn merge(&mut self, later: Self) {
        later.0.into_iter().for_each(|(number, item)| _ = self.0.entry(number).or_insert(item));
    }
}

/// Turns the failures that each node has `found` into one message for each request that has any.
pub async fn agree(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    found: BTreeMap<usize, Failure>,
) -> Result<BTreeMap<usize, String>, Fault> {
    let First(failures) = rounds.reduce(First(found)).await.map_err(fault_of)?;
    if failures.is_empty() {
        return Ok(BTreeMap::new());
    }
    // Each end of a row is named by its own node.
    let mut ids = BTreeMap::new();
    for (&request, failure) in &failures {
        let Failure::Row { ends, .. } = failure else { continue };
        for (end, &(shard, index)) in ends.iter().enumerate() {
            if let Some(local_shard) = reader.local_shard(shard) {
                ids.insert(
                    2 * request + end,
                    reader.id_in(&reader.routes[local_shard], index).await?.to_string(),
                );
            }
        }
    }
    let First(ids) = rounds.reduce(First(ids)).await.map_err(fault_of)?;
    let describe = |(request, failure)| match failure {
        Failure::Reason(reason) => (request, reason),
        Failure::Row { flaw, .. } => {
            (request, Flaw::ALL[flaw].describe(&ids[&(2 * request)], &ids[&(2 * request + 1)]))
        }
    };
    Ok(failures.into_iter().map(describe).collect())
}

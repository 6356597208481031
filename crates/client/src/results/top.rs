//! The leading rows of a result.

use std::collections::{BTreeMap, BinaryHeap};

use futures::{StreamExt, TryStreamExt, stream};
use phantom_api::{Manifest, Result};
use phantom_format::columns::{Column, ColumnBuilder};
use phantom_format::graph::Values;

use crate::results::names::Names;
use crate::results::rows::{self, Rows};
use crate::results::{Fetch, SHARDS_AHEAD, Table, damaged};

/// A row that may be among the leaders. The least comes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    standing: i64,
    key: i64,
    /// The row's value, whatever its kind.
    bits: i64,
    shard: usize,
    index: u32,
}

/// The first `count` rows of a result: the highest ranks, scores and cores, the shortest distances, or the
/// first components. Ties go to the smaller id.
///
/// `with` names the property columns that `manifest` was asked for. Only the chunks of them that hold a
/// leading row are fetched.
pub async fn top(manifest: &Manifest, with: &[String], fetch: &impl Fetch, count: usize) -> Result<Table> {
    let sign = if manifest.column.as_deref() == Some("distance") { 1 } else { -1 };
    let mut shards = stream::iter(0..manifest.parts.len())
        .map(
            |shard| async move { Rows::fetch(&manifest.parts[shard], fetch).await.map(|rows| (shard, rows)) },
        )
        .buffered(SHARDS_AHEAD);
    let (mut leaders, mut kind) = (BinaryHeap::new(), Values::None);
    while let Some((shard, rows)) = shards.try_next().await? {
        for (row, (&key, &index)) in rows.keys.iter().zip(&rows.indices).enumerate() {
            let (standing, bits) = match &rows.values {
                Values::None => (0, 0),
                Values::Counts(counts) => (sign * i64::from(counts[row]), counts[row].into()),
                Values::Keys(keys) => (keys[row], keys[row]),
                Values::Reals(reals) => {
                    // The bits of a magnitude sort as it does.
                    let magnitude = i64::from(reals[row].abs().to_bits());
                    (if reals[row] < 0.0 { magnitude } else { -magnitude }, reals[row].to_bits().into())
                }
            };
            let candidate = Candidate { standing, key, bits, shard, index };
            if leaders.len() < count {
                leaders.push(candidate);
            } else if let Some(mut last) = leaders.peek_mut().filter(|last| candidate < **last) {
                *last = candidate;
            }
        }
        kind = rows.values;
    }

    let leaders = leaders.into_sorted_vec();
    let bits = leaders.iter().map(|leader| leader.bits);
    let values = match kind {
        Values::None => Values::None,
        Values::Counts(_) => Values::Counts(bits.map(|bits| bits as u32).collect()),
        Values::Keys(_) => Values::Keys(bits.collect()),
        Values::Reals(_) => Values::Reals(bits.map(|bits| f32::from_bits(bits as u32)).collect()),
    };
    let mut names = Names::new(manifest, fetch);
    let mut columns = vec![names.ids(leaders.iter().map(|leader| leader.key).collect()).await?];
    columns.extend(names.show(values).await?);
    columns.extend(properties(manifest, fetch, &leaders).await?);
    Table::new(manifest, with, columns)
}

/// Fetches the leaders' properties shard by shard, and puts them back in the leaders' order.
async fn properties(manifest: &Manifest, fetch: &impl Fetch, leaders: &[Candidate]) -> Result<Vec<Column>> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    leaders
        .iter()
        .enumerate()
        .for_each(|(place, leader)| by_shard.entry(leader.shard).or_default().push(place));
    if leaders.is_empty() && !manifest.parts.is_empty() {
        // An empty table still has typed columns.
        by_shard.insert(0, Vec::new());
    }
    let mut rows = vec![None; leaders.len()];
    by_shard.values().flatten().zip(0..).for_each(|(&place, row)| rows[place] = Some(row));

    let mut shards = stream::iter(by_shard)
        .map(|(shard, places)| async move {
            let indices: Vec<_> = places.into_iter().map(|place| leaders[place].index).collect();
            rows::properties(&manifest.parts[shard], &indices, fetch).await
        })
        .buffered(SHARDS_AHEAD);
    let mut gathered = Vec::new();
    while let Some(columns) = shards.try_next().await? {
        if gathered.is_empty() {
            gathered.extend(columns.iter().map(|column| ColumnBuilder::new(column.kind())));
        }
        if !columns.iter().map(Column::kind).eq(gathered.iter().map(ColumnBuilder::kind)) {
            return Err(damaged("its shards have different columns"));
        }
        gathered.iter_mut().zip(&columns).for_each(|(all, more)| all.append(more));
    }
    Ok(gathered.iter_mut().map(|column| column.finish().take(rows.iter().copied())).collect())
}

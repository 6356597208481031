//! A distributed sample sort of the distinct ids.
//!
//! All nodes choose the same splitters from a sample. One round sends each id from its hash shard to its *range partition*, of
//! which there is one for every shard, and counts the
//! partitions' sizes. In a second, each partition sorts its ids, whose ranks begin after those of the partitions before.

use parking_lot::Mutex;
use phantom_bsp::{
    Buckets, Error, Frame, FrameReader, Gathered, Outbox, Result, Round, SpillBuffer, Sums, Tasks,
};
use phantom_format::columns::Strings;

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::{Loader, Rounds};

/// The number of ids in the whole sample, and the bytes kept of each. They bound what a barrier carries.
const SAMPLE_IDS: usize = 8 << 10;
const SAMPLE_PREFIX: usize = 96;

/// Returns the key of every id in `partitions`, by local shard and ordinal.
pub async fn rank(loader: &Loader, rounds: &mut Rounds, partitions: &[Strings]) -> Result<Vec<Vec<i64>>> {
    let keys = Vec::from_iter(partitions.iter().map(|ids| Mutex::new(vec![0; ids.len()])));
    let splitters = choose_splitters(loader, rounds, partitions).await?;
    let ranges = loader.budget.spill_buffer(Portion::Blocks);
    let partition = PartitionByRange {
        loader,
        tasks: Tasks::new(partitions.len()),
        hash_partitions: partitions,
        splitters,
        sizes: Mutex::new(vec![0; loader.shards.count()]),
        ranges: &ranges,
    };
    let Sums(sizes) = rounds.run(&partition).await?;
    check_range_sizes(&sizes)?;

    let rank = RankRanges { loader, tasks: Tasks::new(loader.local_shards()), sizes, ranges: &ranges, keys };
    rounds.run(&rank).await?;
    Ok(rank.keys.into_iter().map(Mutex::into_inner).collect())
}

/// The least id of each range partition but the first.
async fn choose_splitters(
    loader: &Loader,
    rounds: &mut Rounds,
    partitions: &[Strings],
) -> Result<Vec<Vec<u8>>> {
    let ranges = loader.shards.count();
    let from_each = (SAMPLE_IDS / ranges).max(1);
    let chosen = partitions.iter().flat_map(|ids| ids.iter().step_by(ids.len() / from_each + 1));
    let prefixes = chosen.map(|id| id[..id.len().min(SAMPLE_PREFIX)].to_vec()).collect();
    let Gathered(mut sample) = rounds.reduce(Gathered(prefixes)).await?;
    sample.sort_unstable();
    Ok((1..ranges)
        .map(|range| sample.get(range * sample.len() / ranges).cloned().unwrap_or_default())
        .collect())
}

/// Splitters cannot part ids that share a long prefix, so one range may get more than it can number.
fn check_range_sizes(sizes: &[u64]) -> Result<()> {
    if sizes.iter().all(|&size| size <= u32::MAX.into()) {
        return Ok(());
    }
    Err(Error::Input(format!(
        "more than {} ids begin with the same {SAMPLE_PREFIX} bytes, and cannot be sorted; remove that prefix",
        u32::MAX
    )))
}

/// Sends each hash partition's ids to their range partitions, and adds up the sizes of those.
struct PartitionByRange<'a> {
    loader: &'a Loader,
    tasks: Tasks,
    hash_partitions: &'a [Strings],
    splitters: Vec<Vec<u8>>,
    /// How many ids this node has sent to each range.
    sizes: Mutex<Vec<u64>>,
    /// By range, frames of a hash partition, some of its ordinals, and their ids.
    ranges: &'a SpillBuffer,
}

impl Round for PartitionByRange<'_> {
    type Total = Sums;

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(local) = self.tasks.next() else { return Ok(false) };
        let shards = &self.loader.shards;
        let ids = &self.hash_partitions[local];
        let range_of = |id: &[u8]| self.splitters.partition_point(|splitter| &splitter[..] <= id) as u32;
        let by_range = Buckets::new(shards.count(), &Vec::from_iter(ids.iter().map(range_of)), 0u32..);
        for (range, size) in self.sizes.lock().iter_mut().enumerate() {
            *size += by_range.get(range).len() as u64;
        }
        shards.scatter(outbox, &by_range, |frame, ordinals| {
            frame
                .value(shards.local()[local])
                .numbers(ordinals.iter().copied())
                .strings(ordinals.iter().map(|&ordinal| ids.get(ordinal as usize)))
        })?;
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        self.ranges.put(message.value()?, message.rest())
    }

    fn contribution(&self) -> Sums {
        Sums(self.sizes.lock().clone())
    }
}

/// Sorts each range partition, and sends the keys to the hash partitions.
struct RankRanges<'a> {
    loader: &'a Loader,
    tasks: Tasks,
    /// The size of every range.
    sizes: Vec<u64>,
    ranges: &'a SpillBuffer,
    /// By local shard and ordinal.
    keys: Vec<Mutex<Vec<i64>>>,
}

/// Consecutive ids of a range that came from one hash partition.
struct Origin {
    hash_partition: usize,
    ordinals: Vec<i64>,
    first_row: usize,
}

impl RankRanges<'_> {
    fn take_range(&self, range: usize) -> Result<(Strings, Vec<Origin>)> {
        let mut ids = Strings::default();
        let mut origins = Vec::new();
        self.ranges.take(range as u64, |frame| {
            let hash_partition = self.loader.shards.read_shard(frame)?;
            let ordinals = frame.numbers()?;
            let more_ids = frame.strings()?;
            if ordinals.len() != more_ids.len() {
                return Err(Error::malformed());
            }
            origins.push(Origin { hash_partition, ordinals, first_row: ids.len() });
            ids.append(&more_ids);
            Ok(())
        })?;
        Ok((ids, origins))
    }

    /// The key of each of a range's ids.
    fn keys_of(&self, range: usize, ids: &Strings) -> Vec<i64> {
        // Most comparisons are settled by the first eight bytes in which any of the ids differ.
        let shared_with = |shared: usize, id: &[u8]| {
            ids.get(0)[..shared].iter().zip(id).take_while(|(a, b)| a == b).count()
        };
        let shared = ids.iter().fold(ids.iter().next().map_or(0, <[u8]>::len), shared_with);
        let lead = |id: &[u8]| {
            u64::from_be_bytes(std::array::from_fn(|at| id.get(shared + at).copied().unwrap_or(0)))
        };
        let mut sorted_rows: Vec<(u64, u32)> = ids.iter().map(lead).zip(0..).collect();
        sorted_rows.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| ids.get(a.1 as usize).cmp(ids.get(b.1 as usize)))
        });
        let first_key = self.sizes.iter().take(range).sum::<u64>() as i64;
        let mut keys = vec![0; ids.len()];
        for ((_, row), key) in sorted_rows.into_iter().zip(first_key..) {
            keys[row as usize] = key;
        }
        keys
    }
}

impl Round for RankRanges<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(local) = self.tasks.next() else { return Ok(false) };
        let shards = &self.loader.shards;
        let range = shards.local()[local];
        let (ids, origins) = self.take_range(range)?;
        let keys = self.keys_of(range, &ids);

        for Origin { hash_partition, ordinals, first_row } in origins {
            let keys = keys[first_row..][..ordinals.len()].iter().copied();
            let write = |frame: Frame| frame.numbers(ordinals.into_iter()).numbers(keys);
            shards.send(outbox, hash_partition, write)?;
        }
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        let mut keys = self.keys[self.loader.shards.recipient(message)?].lock();
        for (ordinal, key) in message.numbers()?.into_iter().zip(message.numbers()?) {
            *keys.get_mut(ordinal as usize).ok_or_else(Error::malformed)? = key;
        }
        Ok(())
    }
}

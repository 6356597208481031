//! A sample sort of the distinct ids.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_format::columns::Strings;
use serde::{Deserialize, Serialize};

use crate::Sink;
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::interner::Names;
use crate::loader::{Loader, Share};
use crate::rounds::{Output, Pieces, Round, Rounds, Tally, Tasks};
use crate::stash::Stash;
use crate::wire::{Fields, Frame};

/// The size of the whole sample, and the bytes kept of each id in it. They bound the barrier's tally.
const SAMPLE: usize = 8 << 10;
const SAMPLE_PREFIX: usize = 96;

/// Returns the key of each ordinal of each of `groups`, and leaves the ids of this node's shards in `ids`.
pub async fn sort(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    groups: Vec<Names>,
    ids: &Stash,
) -> Result<Vec<Vec<i64>>> {
    let keys: Vec<_> = groups.iter().map(|group| Mutex::new(vec![0; group.strings.len()])).collect();
    let memory = (groups.iter().map(Names::memory).sum(), groups.iter().map(|g| 8 * g.strings.len()).sum());
    loader.charge(memory.0, memory.1)?;
    let groups: Vec<_> = groups.into_iter().map(|group| group.strings).collect();

    let each = (SAMPLE / loader.shards()).max(1);
    let sample = groups.iter().flat_map(|ids| ids.iter().step_by(ids.len() / each + 1));
    let sample = sample.map(|id| id[..id.len().min(SAMPLE_PREFIX)].to_vec()).collect();
    let mut sample = rounds.barrier(Tally { sample, ..Tally::default() }).await?.sample;
    sample.sort_unstable();
    let splitter =
        |range: usize| sample.get(range * sample.len() / loader.shards()).map_or(&[][..], Vec::as_slice);

    let ranges = loader.stash(Share::Blocks);
    let scatter = Scatter {
        loader,
        tasks: Tasks::new(groups.len()),
        groups: groups.into_iter().map(Mutex::new).collect(),
        splitters: (1..loader.shards()).map(splitter).collect(),
        sizes: Mutex::new(vec![0; loader.shards()]),
        ranges: &ranges,
    };
    let sizes = rounds.run(&scatter).await?.sums;

    let rank = Rank { loader, tasks: Tasks::new(loader.owned.len()), sizes, ranges: &ranges, keys, ids };
    rounds.run(&rank).await?;
    Ok(rank.keys.into_iter().map(Mutex::into_inner).collect())
}

/// Sends each group's ids to their ranges.
struct Scatter<'a> {
    loader: &'a Loader,
    tasks: Tasks,
    groups: Vec<Mutex<Strings>>,
    /// The least id of each range but the first.
    splitters: Vec<&'a [u8]>,
    sizes: Mutex<Vec<u64>>,
    /// By range: a group, some of its ordinals, and their ids.
    ranges: &'a Stash,
}

impl Round for Scatter<'_> {
    const PROGRESS: Range<f64> = 0.15..0.16;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let loader = self.loader;
        self.tasks.next(|slot| {
            let ids = std::mem::take(&mut *self.groups[slot].lock());
            let range = |id| self.splitters.partition_point(|&splitter| splitter <= id) as u32;
            let ranges = Groups::new(loader.shards(), &Vec::from_iter(ids.iter().map(range)), 0u32..);
            for range in (0..loader.shards()).map(|turn| loader.in_turn(turn)) {
                let ordinals = ranges.get(range).iter().copied();
                if ordinals.len() > 0 {
                    self.sizes.lock()[range] += ordinals.len() as u64;
                    let frame = Frame::new((range, loader.owned[slot].index())).numbers(ordinals.clone());
                    out.send(loader.owner(range), &frame.strings(ordinals.map(|at| ids.get(at as usize))))?;
                }
            }
            Ok(())
        })
    }

    fn consume(&self, _: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        self.ranges.put(message.value()?, message.0)
    }

    fn tally(&self) -> Tally {
        Tally { sums: self.sizes.lock().clone(), ..Tally::default() }
    }
}

/// Sorts each range, and sends what that tells to the groups and the shards.
struct Rank<'a> {
    loader: &'a Loader,
    tasks: Tasks,
    sizes: Vec<u64>,
    ranges: &'a Stash,
    keys: Vec<Mutex<Vec<i64>>>,
    ids: &'a Stash,
}

#[derive(Serialize, Deserialize)]
enum Recipient {
    /// Ordinals follow, then their keys.
    Group(usize),
    /// Keys follow, then their ids.
    Shard(usize),
}

impl Round for Rank<'_> {
    const PROGRESS: Range<f64> = 0.16..0.18;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let loader = self.loader;
        self.tasks.next(|slot| {
            let range = loader.owned[slot].index();
            let (mut ids, mut senders) = (Strings::default(), Vec::new());
            self.ranges.take(range as u64, |frame| {
                let (group, ordinals, more): (usize, _, _) =
                    (frame.value()?, frame.numbers()?, frame.strings()?);
                if group >= loader.shards() || ordinals.len() != more.len() {
                    return Err(Error::garbled());
                }
                senders.push((group, ordinals, ids.len()));
                ids.append(&more);
                Ok(())
            })?;

            let mut sorted: Vec<_> = (0..ids.len() as u32).collect();
            sorted.sort_unstable_by_key(|&row| ids.get(row as usize));
            let first = self.sizes.iter().take(range).sum::<u64>() as i64;
            let mut keys = vec![0; ids.len()];
            sorted.into_iter().zip(first..).for_each(|(row, key)| keys[row as usize] = key);

            for (group, ordinals, start) in senders {
                let keys = keys[start..][..ordinals.len()].iter().copied();
                let frame = Frame::new(Recipient::Group(group)).numbers(ordinals.into_iter()).numbers(keys);
                out.send(loader.owner(group), &frame)?;
            }
            let shards: Vec<_> = keys.iter().map(|&key| loader.home_of(key) as u32).collect();
            let shards = Groups::new(loader.shards(), &shards, 0u32..);
            for shard in (0..loader.shards()).map(|turn| loader.in_turn(turn)) {
                let rows = shards.get(shard).iter().map(|&row| row as usize);
                if rows.len() > 0 {
                    let frame =
                        Frame::new(Recipient::Shard(shard)).numbers(rows.clone().map(|row| keys[row]));
                    out.send(loader.owner(shard), &frame.strings(rows.map(|row| ids.get(row))))?;
                }
            }
            Ok(())
        })
    }

    fn consume(&self, _: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        match message.value()? {
            Recipient::Shard(shard) => self.ids.put(shard as u64, message.0),
            Recipient::Group(group) => {
                let mut keys = self.keys[self.loader.slot(group)?].lock();
                for (ordinal, key) in message.numbers()?.into_iter().zip(message.numbers()?) {
                    *keys.get_mut(ordinal as usize).ok_or_else(Error::garbled)? = key;
                }
                Ok(())
            }
        }
    }
}

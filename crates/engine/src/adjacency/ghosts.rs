//! The vertices of other nodes that this node's rows mention, and the nodes that mention this one's.
//!
//! A node's own vertices and then its ghosts, in order of name, are numbered in one range: their *places*.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::Pod;
use phantom_layout::MAX_IDS;

use super::names::{Name, Names};
use super::parcels::{Packer, Parcel};
use super::talk::Talk;
use crate::bits::ones;
use crate::error::{Error, Result};
use crate::merge::Max;
use crate::plan::WEIGHT;

/// The names of a node's ghosts.
#[derive(Default)]
pub(crate) struct Ghosts {
    /// In order.
    names: Vec<Name>,
    /// Where those start that agree above their lowest `shift` bits.
    starts: Vec<u32>,
    shift: u32,
}

impl Ghosts {
    /// Finds the ghosts among some names, and replaces every name with its place.
    pub async fn take_from(talk: &mut Talk<'_>, names: &Names, arrays: Vec<&mut [u32]>) -> Result<Self> {
        if names.is_whole() {
            return Ok(Self::default());
        }
        let chunks = Vec::from_iter(arrays.into_iter().flat_map(|array| array.chunks_mut(WEIGHT)));
        let ghosts = Self::new(distinct_others(talk, names, &chunks), names.total());
        if talk.merge(names, Max((names.len() + ghosts.len()) as u64)).await?.0 >= MAX_IDS as u64 {
            return Err(Error::Failed("a node's vertices have too many neighbours; use more nodes".into()));
        }
        talk.workers.map(chunks, |chunk| {
            let mut others = Vec::with_capacity(chunk.len());
            others.extend((0..chunk.len() as u32).filter(|&it| !names.is_here(Name(chunk[it as usize]))));
            let places =
                Vec::from_iter(others.iter().map(|&it| ghosts.before(Name(chunk[it as usize])) as u32));
            chunk.iter_mut().for_each(|name| *name = names.index(Name(*name)) as u32);
            others
                .into_iter()
                .zip(places)
                .for_each(|(it, ghost)| chunk[it as usize] = names.len() as u32 + ghost);
        });
        Ok(ghosts)
    }

    fn new(names: Vec<Name>, total: usize) -> Self {
        let shift = (4 * total / names.len().max(1)).max(1).ilog2().min(31);
        let mut starts = vec![0; (total >> shift) + 2];
        names.iter().for_each(|name| starts[(name.0 >> shift) as usize + 1] += 1);
        (1..starts.len()).for_each(|it| starts[it] += starts[it - 1]);
        Self { names, starts, shift }
    }

    pub fn len(&self) -> usize {
        self.names.len()
    }

    /// How many have a smaller name.
    #[inline]
    fn before(&self, name: Name) -> usize {
        let bucket = (name.0 >> self.shift) as usize;
        let start = self.starts[bucket] as usize;
        let end = self.starts[bucket + 1] as usize;
        match self.names[start..].first_chunk::<8>().filter(|_| end - start <= 8) {
            Some(next) => start + next.iter().filter(|&&it| it < name).count(),
            None => start + self.names[start..end].partition_point(|&it| it < name),
        }
    }

    /// The place of a name, if it has one.
    #[inline]
    pub fn place(&self, names: &Names, name: Name) -> Option<usize> {
        if names.is_here(name) {
            return Some(names.index(name));
        }
        let ghost = self.before(name);
        (self.names.get(ghost) == Some(&name)).then_some(names.len() + ghost)
    }

    /// The name at a place.
    #[inline]
    pub fn name(&self, names: &Names, place: usize) -> Name {
        place.checked_sub(names.len()).map_or_else(|| names.name(place), |ghost| self.names[ghost])
    }

    /// Where each rank's start among them, and then their end.
    fn ranks(&self, names: &Names) -> Vec<usize> {
        (0..=names.nodes())
            .map(|rank| self.names.partition_point(|&it| it < names.name_on(rank, 0)))
            .collect()
    }

    /// Tells the other nodes which of their vertices are among the ghosts that are `wanted` here, and learns the same of them.
    pub async fn subscribe(
        &self,
        talk: &mut Talk<'_>,
        names: &Names,
        is_wanted: impl Fn(usize) -> bool + Sync,
    ) -> Result<Subscribers> {
        let parcels = talk.in_tasks(self.len(), |_, ghosts| {
            let mut packer = Packer::new(0);
            for (peer, index) in ghosts.filter(|&it| is_wanted(it)).map(|it| names.locate(self.names[it])) {
                packer.add(peer, index, ());
            }
            packer.finish()
        });
        let arrived = talk.post(names, parcels.into_iter().flatten().collect()).await?;
        let mut runs = vec![Vec::new(); names.nodes()];
        for (peer, indices) in talk.for_parcels(arrived, |parcel| (parcel.peer, parcel.open::<()>().slots)) {
            runs[peer].push(indices);
        }
        Ok(Subscribers(talk.workers.map(runs, |mut runs| {
            runs.sort_unstable_by_key(|indices| indices[0]);
            runs.concat()
        })))
    }
}

/// The names of other nodes in some arrays, in order. They are marked in a bitmap, which takes several passes if one for all
/// names would be out of proportion to this node's share.
fn distinct_others(talk: &Talk, names: &Names, chunks: &[&mut [u32]]) -> Vec<Name> {
    let window = (chunks.len() + 1) * WEIGHT * 16;
    let mut others = Vec::new();
    for first in (0..names.total()).step_by(window) {
        let marks = talk.map(window.min(names.total() - first).div_ceil(64), |_| AtomicU64::new(0));
        talk.workers.map(chunks, |chunk| {
            for &name in chunk.iter() {
                let bit = u64::from(!names.is_here(Name(name))) << (name % 64);
                if let Some(word) = marks.get((name as usize).wrapping_sub(first) / 64)
                    && bit & !word.load(Relaxed) != 0
                {
                    word.fetch_or(bit, Relaxed);
                }
            }
        });
        others.extend(talk.in_tasks(marks.len(), |_, words| {
            let marked = words.flat_map(|word| ones(first + 64 * word, marks[word].load(Relaxed)));
            Vec::from_iter(marked.map(|name| Name(name as u32)))
        }));
    }
    others.concat()
}

/// For each rank, the indices here of which it has ghosts, in order.
#[derive(Default)]
pub(crate) struct Subscribers(pub Vec<Vec<u32>>);

impl Subscribers {
    /// Gives each ghost among the `values`, which are by place, the value that its own node has. All must have subscribed.
    pub async fn share<T: Pod + Send + Sync>(
        &self,
        talk: &mut Talk<'_>,
        names: &Names,
        values: &mut [T],
    ) -> Result<()> {
        if names.is_whole() {
            return Ok(());
        }
        let (own, mut ghosts) = values.split_at_mut(names.len());
        let most = crate::wire::Batch::<T>::MOST;
        let of_peer = |peer: usize| self.0[peer].chunks(most).enumerate().map(move |chunk| (peer, chunk));
        let parcels = talk.workers.map((0..names.nodes()).flat_map(of_peer), |(peer, (number, indices))| {
            // The tag says where the parcel's values end among those for its peer.
            let mut packer = Packer::new(number * most + indices.len());
            indices.iter().for_each(|&index| packer.append(peer, own[index as usize]));
            packer.finish()
        });
        let mut arrived = talk.post(names, parcels.into_iter().flatten().collect()).await?;
        arrived.sort_unstable_by_key(|parcel| (parcel.peer, parcel.tag()));
        let with_room = |parcel: Parcel| (ghosts.split_off_mut(..(parcel.tag() - 1) % most + 1), parcel);
        talk.workers.map(arrived.into_iter().map(with_room), |(room, parcel)| {
            room.expect("every value has a ghost").copy_from_slice(&parcel.open().values);
        });
        Ok(())
    }

    /// Packs the new values of some indices, which are in order, for the nodes that have ghosts of them.
    pub fn pack<T: Pod + Sync>(&self, talk: &Talk, changes: &[(u32, T)]) -> Vec<Parcel> {
        if self.0.iter().all(Vec::is_empty) {
            return Vec::new();
        }
        let parcels = talk.in_tasks(changes.len(), |_, task| {
            let mut packer = Packer::new(0);
            for (peer, indices) in self.0.iter().enumerate() {
                let mut changes = &changes[task.clone()];
                let mut position = 0;
                while let (Some(&(changed, value)), Some(&index)) = (changes.first(), indices.get(position)) {
                    if index < changed {
                        position += gallop(&indices[position..], |&index| index < changed);
                    } else if changed < index {
                        changes = &changes[gallop(changes, |&(changed, _)| changed < index)..];
                    } else {
                        packer.add(peer, position as u32, value);
                        changes = &changes[1..];
                    }
                }
            }
            packer.finish()
        });
        parcels.into_iter().flatten().collect()
    }
}

impl Ghosts {
    /// The places and the values in parcels that other nodes have [packed](Subscribers::pack). All must have subscribed.
    pub fn unpack<T: Pod + Send>(&self, talk: &Talk, names: &Names, parcels: Vec<Parcel>) -> Vec<(u32, T)> {
        if parcels.is_empty() {
            return Vec::new();
        }
        let ranks = self.ranks(names);
        let changes = talk.for_parcels(parcels, |parcel| {
            let batch = parcel.open::<T>();
            let first = (names.len() + ranks[parcel.peer]) as u32;
            Vec::from_iter(batch.slots.into_iter().map(|position| first + position).zip(batch.values))
        });
        changes.concat()
    }
}

/// As `partition_point`, but quicker the nearer that is to the start.
#[inline]
fn gallop<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut end = 16;
    while items.get(end).is_some_and(&is_before) {
        end *= 4;
    }
    items[..end.min(items.len())].partition_point(is_before)
}

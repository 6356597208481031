//! Making the links of the next level.
//!
//! A new block's row is the sum of its members' rows. Members that are on another node are first added up there, and so are the
//! members of a block with too many links for one thread, a piece at a time. Those sums then come as parcels. On several nodes this
//! goes in waves, so that few parcels are held at once.

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use phantom_runtime::prefetch;

use super::coarsening::Coarsening;
use super::level::{Level, LinkArray, Links, Span, order_if_long};
use super::sums::Sums;
use crate::adjacency::{Name, Names, Packer, Parcel};
use crate::error::Result;

const WAVES: u32 = 8;

/// A level of fewer links takes one wave.
const FEW_LINKS: u64 = 1 << 17;

/// The most links of a piece.
const PIECE: usize = 1 << 16;

/// So many sums are moved to the new level together.
const SUMS_TOGETHER: usize = 2048;

/// A new block's name in the high half, and in the low half the number of a row that it takes in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member(u64);

impl Member {
    fn new(block: Name, row: usize) -> Self {
        Self(u64::from(block.0) << 32 | row as u64)
    }

    fn block(self) -> Name {
        Name((self.0 >> 32) as u32)
    }

    fn row(self) -> usize {
        self.0 as u32 as usize
    }
}

fn by_block(members: &[Member]) -> impl Iterator<Item = &[Member]> {
    members.chunk_by(|a, b| a.block() == b.block())
}

/// A link as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Link {
    to: Name,
    weight: u64,
}

/// The rows that are being merged: those of a level's blocks, and then those that have come in parcels.
struct Rows<'a> {
    level: &'a Level,
    /// By the level's places.
    successors: &'a [Name],
    arrived: Vec<Links<'a>>,
}

impl Rows<'_> {
    #[inline]
    fn links(&self, member: Member) -> Links<'_> {
        match member.row().checked_sub(self.level.blocks()) {
            Some(arrival) => self.arrived[arrival],
            None => self.level.links(member.row()),
        }
    }

    fn count_links(&self, members: &[Member]) -> usize {
        members.iter().map(|&member| self.links(member).to.len()).sum()
    }

    /// Starts loading the rows of some members that come a little later.
    #[inline]
    fn prefetch(&self, next: &[Member]) {
        if let Some(far) = next.get(12) {
            prefetch(&self.level.rows, far.row());
            self.links(next[4]).prefetch();
        }
    }

    /// Takes out the members of blocks that are large or on other nodes, as tasks for [`pack`](Self::pack). Leaves the rest, and counts their links.
    fn take_travellers(&self, members: &mut Vec<Member>, names: &Names) -> (Vec<Vec<Member>>, usize) {
        let mut kept = Vec::with_capacity(members.len());
        let mut kept_links = 0;
        let mut tasks: Vec<Vec<Member>> = Vec::new();
        let mut room = 0usize;
        for members in by_block(members) {
            let links = self.count_links(members);
            if names.is_here(members[0].block()) && links <= PIECE {
                kept.extend(members);
                kept_links += links;
                continue;
            }
            for &member in members {
                if room == 0 {
                    tasks.push(Vec::new());
                    room = PIECE;
                }
                tasks.last_mut().expect("there is a task").push(member);
                room = room.saturating_sub(self.level.degree(member.row()));
            }
        }
        *members = kept;
        (tasks, kept_links)
    }

    /// Adds up some members' rows for the nodes of their blocks.
    fn pack(&self, members: &[Member], names: &Names, sums: &mut Sums) -> Vec<Parcel> {
        let mut packer = Packer::new(0);
        let mut next = members;
        for members in by_block(members) {
            let block = members[0].block();
            let (peer, index) = names.locate(block);
            let most = self.count_links(members).min(2 * PIECE);
            let mut flush = |sums: &mut Sums| {
                for (&to, &weight) in sums.names().iter().zip(sums.weights()).skip(1) {
                    packer.add(peer, index, Link { to, weight });
                }
                sums.clear();
            };
            sums.start_row(block, most);
            for &member in members {
                next = &next[1..];
                self.prefetch(next);
                let links = self.links(member);
                for first in (0..links.to.len()).step_by(PIECE) {
                    if sums.names().len() > PIECE {
                        flush(sums);
                        sums.start_row(block, most);
                    }
                    let piece = links.slice(first..links.to.len().min(first + PIECE));
                    sums.add(piece, |place| self.successors[place as usize]);
                }
            }
            flush(sums);
        }
        packer.finish()
    }

    /// Adds up all the rows of some blocks. Gives each block with the start and the length of its row in the `room`.
    fn merge(&self, members: &[Member], room: &Mutex<Room>, sums: &mut Sums) -> Vec<(Name, usize, u32)> {
        let mut rows = Vec::new();
        let mut ends = Vec::new();
        let mut next = members;
        for members in by_block(members) {
            sums.start_row(members[0].block(), self.count_links(members));
            for &member in members {
                next = &next[1..];
                self.prefetch(next);
                match member.row() < self.level.blocks() {
                    true => sums.add(self.links(member), |place| self.successors[place as usize]),
                    false => sums.add(self.links(member), Name),
                }
            }
            ends.push(sums.names().len());
            if sums.names().len() < SUMS_TOGETHER && !next.is_empty() {
                continue;
            }

            // Each row's first sum is that of the links within its block.
            let mut room = room.lock().take(sums.names().len() - ends.len());
            let mut start = 0;
            for end in ends.drain(..) {
                let row = room.take(end - start - 1);
                row.to.copy_from_slice(bytemuck::cast_slice(&sums.names()[start + 1..end]));
                row.weights.copy_from_slice(&sums.weights()[start + 1..end]);
                rows.push((sums.names()[start], row.start, row.to.len() as u32));
                // Only the last row can be so long.
                if row.to.len() > 2 * PIECE {
                    *sums = Sums::default();
                }
                order_if_long(row.to, row.weights);
                start = end;
            }
            sums.clear();
        }
        rows
    }
}

/// What is still free of an array.
struct Room<'a> {
    start: usize,
    to: &'a mut [u32],
    weights: &'a mut [u64],
}

impl Room<'_> {
    fn take(&mut self, len: usize) -> Self {
        let (to, weights) = (self.to.split_off_mut(..len).zip(self.weights.split_off_mut(..len)))
            .expect("rows do not grow when they are merged");
        self.start += len;
        Self { start: self.start - len, to, weights }
    }
}

impl Coarsening<'_> {
    /// The rows of the blocks that have the new `names`, whose links lead to names too.
    pub(super) async fn merge_rows(
        &mut self,
        level: &Level,
        successors: &[Name],
        names: &Names,
    ) -> Result<(Vec<Span>, Vec<LinkArray>)> {
        let workers = self.talk.workers;
        let waves = if names.is_whole() || level.links < FEW_LINKS { 1 } else { WAVES };
        // A thread takes blocks that are close together, since their members have the same neighbours.
        let buckets =
            (level.links as usize / names.nodes() / waves as usize / 8192).clamp(1, 32 * workers.threads());
        let buckets = buckets.next_power_of_two();
        let shift = (names.len() / buckets / 2).max(1).ilog2();
        let bucket_of = |block: Name| (block.0 >> shift) as usize & (buckets - 1);
        let mut spans: Vec<Span> = bytemuck::zeroed_vec(names.len());
        let mut arrays = Vec::new();
        for wave in 0..waves {
            let dealt = self.in_tasks(level.blocks(), |indices| {
                let mut lists = vec![Vec::new(); buckets];
                for (index, &block) in indices.clone().zip(&successors[indices]) {
                    if block != Name::NONE && (block.0 / 16) & (waves - 1) == wave {
                        lists[bucket_of(block)].push(Member::new(block, index));
                    }
                }
                lists
            });
            let mut rows = Rows { level, successors, arrived: Vec::new() };
            let sorted = workers.map(0..buckets, |bucket| {
                let mut members = Vec::from_iter(dealt.iter().flat_map(|lists| &lists[bucket]).copied());
                members.sort_unstable();
                let others = rows.take_travellers(&mut members, names);
                (members, others)
            });
            drop(dealt);
            let (mut lists, (tasks, kept_links)): (Vec<_>, (Vec<_>, Vec<_>)) = sorted.into_iter().unzip();
            let pack = |members: Vec<Member>| self.with_sums(|sums| rows.pack(&members, names, sums));
            let parcels = workers.map(tasks.into_iter().flatten(), pack).into_iter().flatten().collect();

            let parcels = self.talk.post(names, parcels).await?;
            let arrived = self.talk.for_parcels(parcels, unpack);
            for (links, runs) in &arrived {
                for (index, run) in runs {
                    let block = names.name(*index as usize);
                    lists[bucket_of(block)].push(Member::new(block, level.blocks() + rows.arrived.len()));
                    rows.arrived.push(links.slice(run.start as usize..run.end as usize));
                }
            }

            let most = kept_links.into_iter().chain(arrived.iter().map(|(links, _)| links.to.len())).sum();
            let mut array = LinkArray { to: vec![0; most], weights: vec![0; most] };
            let room = Mutex::new(Room { start: 0, to: &mut array.to, weights: &mut array.weights });
            let merged = workers.map(lists, |mut members| {
                members.sort_unstable();
                self.with_sums(|sums| rows.merge(&members, &room, sums))
            });
            for (block, start, len) in merged.into_iter().flatten() {
                spans[names.index(block)] = Span { array: wave, len, start };
            }
            let used = room.into_inner().start;
            array.to.truncate(used);
            array.to.shrink_to_fit();
            array.weights.truncate(used);
            array.weights.shrink_to_fit();
            arrays.push(array);
        }
        Ok((spans, arrays))
    }
}

/// A parcel's links, and the index of each block with the run of them that is for it.
fn unpack(parcel: Parcel) -> (LinkArray, Vec<(u32, std::ops::Range<u32>)>) {
    let batch = parcel.open::<Link>();
    let to = batch.values.iter().map(|link| link.to.0).collect();
    let weights = batch.values.iter().map(|link| link.weight).collect();
    let mut end = 0;
    let runs = batch.slots.chunk_by(|a, b| a == b).map(|same| {
        end += same.len() as u32;
        (same[0], end - same.len() as u32..end)
    });
    (LinkArray { to, weights }, runs.collect())
}

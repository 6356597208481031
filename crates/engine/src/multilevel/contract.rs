//! Making the next level, by merging blocks.
//!
//! Each node adds up the links of its own members of a block before it sends them to the block's leader. That is done in waves,
//! so little is held beside the two levels.

use std::cmp::Reverse;
use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::level::{Block, Head, LONG_ROW, Level, Link, Weights};
use super::talk::{Coarsening, Wanted};
use crate::error::Result;
use crate::merge::Or;

const WAVES: usize = 16;

/// A row, or a part of a long one, and the block of the next level that it is for.
type Piece<'a> = (Block, &'a [Link]);

/// A row of the next level while it is being collected.
#[derive(Default)]
struct Collected {
    links: Mutex<Vec<Link>>,
    may_repeat: AtomicBool,
}

impl Collected {
    fn add(&self, links: &[Link]) {
        let mut row = self.links.lock();
        if row.is_empty() {
            *row = links.to_vec();
        } else {
            row.extend_from_slice(links);
            self.may_repeat.store(true, Relaxed);
        }
    }

    /// Adds up links that lead to the same block. It does so in place, since it may be a hub's row.
    fn tidy(&self) {
        if self.may_repeat.load(Relaxed) {
            self.may_repeat.store(false, Relaxed);
            let mut row = self.links.lock();
            row.sort_unstable_by_key(|link| link.to);
            row.dedup_by(|link, kept| {
                kept.weight += if link.to == kept.to { link.weight } else { 0 };
                link.to == kept.to
            });
            row.shrink_to_fit();
        }
    }

    fn take(&self) -> Vec<Link> {
        self.tidy();
        let mut row = std::mem::take(&mut *self.links.lock());
        if row.len() > LONG_ROW {
            row.sort_unstable_by_key(|link| Reverse(link.weight));
        }
        row
    }
}

impl Coarsening<'_> {
    /// Merges each block into the one that `parts` names for it, which must name itself. Blocks without links are left out of
    /// the next level, and must be parts by themselves. If this level [is small](Level::is_small), the next is replicated.
    ///
    /// Each part must lie within one of the `groups`. Those are returned too, each named by its block with the smallest key.
    pub async fn contract(
        &mut self,
        level: Level,
        parts: Vec<Block>,
        groups: Vec<Block>,
    ) -> Result<(Level, Vec<Block>)> {
        let leads = |&index: &usize| parts[index] == level.block(index) && !level.links(index).is_empty();
        let leaders = Vec::from_iter(level.indices().filter(leads).map(|index| index as u32));
        let successors = self.successors(&level, &parts, &leaders).await?;
        drop(parts);
        let mut groups = self.rename(&level, &groups, &leaders, &successors).await?;
        let heads = self.heads(&level, &leaders, &successors).await?;
        let is_replicated = level.is_replicated;
        let is_small = level.is_small();
        let mut next = Level { heads, is_replicated, ..Level::blank(level.rank, leaders.len()) };
        self.rows(level, &successors, &mut next).await?;
        self.measure(&mut next).await?;
        self.move_vertices(&successors, &next).await?;
        if is_small && !is_replicated {
            (next, groups) = self.replicate(next, groups).await?;
        }
        Ok((next, groups))
    }

    /// The block of the next level that each block goes into, if any.
    async fn successors(&mut self, level: &Level, parts: &[Block], leaders: &[u32]) -> Result<Vec<Block>> {
        let mut led = vec![Block::NONE; level.len()];
        for (next, &leader) in leaders.iter().enumerate() {
            led[leader as usize] = level.block(next);
        }
        let led =
            self.read(parts.len(), |index, wanted| wanted.add(parts[index]), |index| led[index]).await?;
        Ok(self.map(parts.len(), |index| led.get(parts[index])))
    }

    /// The groups of the next level's blocks.
    async fn rename(
        &mut self,
        level: &Level,
        groups: &[Block],
        leaders: &[u32],
        successors: &[Block],
    ) -> Result<Vec<Block>> {
        let group = |next: usize| groups[leaders[next] as usize];
        let key = |next: usize| level.key(leaders[next] as usize);
        let count = leaders.len();
        let smallest = Vec::from_iter(level.indices().map(|_| AtomicI64::new(i64::MAX)));
        let offer = |index: usize, key| _ = smallest[index].fetch_min(key, Relaxed);
        self.send(count, |next, outbox| outbox.send(group(next), key(next)), offer).await?;

        let names = Vec::from_iter(level.indices().map(|_| AtomicU64::new(0)));
        let claim = |next: usize| [key(next) as u64, successors[leaders[next] as usize].0];
        let judge = |index: usize, [key, name]: [u64; 2]| {
            if key as i64 == smallest[index].load(Relaxed) {
                names[index].store(name, Relaxed);
            }
        };
        self.send(count, |next, outbox| outbox.send(group(next), claim(next)), judge).await?;
        let name = |index: usize| Block(names[index].load(Relaxed));
        let names = self.read(count, |next, wanted| wanted.add(group(next)), name).await?;
        Ok(self.map(count, |next| names.get(group(next))))
    }

    async fn heads(&mut self, level: &Level, leaders: &[u32], successors: &[Block]) -> Result<Vec<Head>> {
        let volumes = Vec::from_iter(leaders.iter().map(|_| AtomicU64::new(0)));
        let add = |next: usize, volume| _ = volumes[next].fetch_add(volume, Relaxed);
        self.send(
            level.len(),
            |index, outbox| {
                if successors[index] != Block::NONE {
                    outbox.send(successors[index], level.volume(index));
                }
            },
            add,
        )
        .await?;
        let head = |next: usize| level.heads[leaders[next] as usize];
        Ok(self.map(leaders.len(), |next| Head { volume: volumes[next].load(Relaxed), ..head(next) }))
    }

    async fn rows(&mut self, level: Level, successors: &[Block], next: &mut Level) -> Result<()> {
        let collected = Vec::from_iter(next.indices().map(|_| Collected::default()));
        let (long_waves, waves) = waves(&level, successors);
        if self.merge(Or(u8::from(!long_waves[0].is_empty()))).await? != Or(0) {
            for pieces in long_waves {
                self.collect(pieces, successors, &collected).await?;
                self.in_tasks(collected.len(), |task| collected[task].iter().for_each(Collected::tidy));
            }
        }
        for (wave, pieces) in waves.into_iter().enumerate() {
            self.collect(pieces, successors, &collected).await?;
            let finished = Vec::from_iter(next.indices().skip(wave).step_by(WAVES));
            let rows = self.map(finished.len(), |item| collected[finished[item]].take());
            next.add_rows(rows.concat(), finished.into_iter().zip(rows.iter().map(|row| row.len() as u32)));
        }
        Ok(())
    }

    /// Adds one wave's pieces to the rows of the next level, wherever those are.
    async fn collect(
        &mut self,
        mut pieces: Vec<Piece<'_>>,
        successors: &[Block],
        collected: &[Collected],
    ) -> Result<()> {
        pieces.sort_unstable_by_key(|&(block, _)| block);
        let want =
            |piece: usize, wanted: &mut Wanted| pieces[piece].1.iter().for_each(|it| wanted.add(it.to));
        let successors = self.read(pieces.len(), want, |index| successors[index]).await?;
        let by_block = Vec::from_iter(pieces.chunk_by(|a, b| a.0 == b.0));
        let leaving = self.in_tasks(by_block.len(), |task| {
            let mut weights = Weights::default();
            let mut leaving = Vec::new();
            for pieces in &by_block[task] {
                let block = pieces[0].0;
                let sums = weights.add_up(pieces.iter().map(|&(_, links)| links), |to| {
                    let to = successors.get(to);
                    select_unpredictable(to == block, Block::NONE, to)
                });
                match block.rank() == self.rank {
                    true => collected[block.index()].add(sums),
                    false => leaving.extend(sums.iter().map(|&link| (block, link))),
                }
            }
            leaving
        });
        drop(successors);
        let leaving = Vec::from_iter(leaving.into_iter().flatten());
        let receive = |next: usize, link| collected[next].add(&[link]);
        self.send(leaving.len(), |item, outbox| outbox.send(leaving[item].0, leaving[item].1), receive).await
    }

    /// Notes each vertex's block in the next level, and that block's leader.
    async fn move_vertices(&mut self, successors: &[Block], next: &Level) -> Result<()> {
        let places = std::mem::take(&mut self.places);
        let place = |master: usize| Block(places[master].load(Relaxed));
        self.fetch_into(&places, place, |index| successors[index].0).await?;
        let leaders = std::mem::take(&mut self.leaders);
        self.fetch_into(&leaders, place, |index| next.heads[index].leader.0).await?;
        self.places = places;
        self.leaders = leaders;
        Ok(())
    }

    /// Gives each vertex that is still in a block the value of that block.
    async fn fetch_into(
        &mut self,
        by_master: &[AtomicU64],
        place: impl Fn(usize) -> Block + Sync,
        value: impl Fn(usize) -> u64 + Sync,
    ) -> Result<()> {
        let values = self.read(by_master.len(), |master, wanted| wanted.add(place(master)), value).await?;
        self.in_tasks(by_master.len(), |task| {
            for master in task.filter(|&master| place(master) != Block::NONE) {
                by_master[master].store(values.get(place(master)), Relaxed);
            }
        });
        Ok(())
    }
}

type Waves<'a> = Vec<Vec<Piece<'a>>>;

/// Spreads each long row over some first waves, and deals the other rows to later ones, in which those for one block meet.
fn waves<'a>(level: &'a Level, successors: &[Block]) -> (Waves<'a>, Waves<'a>) {
    let mut long_waves = vec![Vec::new(); WAVES];
    let mut waves = vec![Vec::new(); WAVES];
    for (index, &block) in successors.iter().enumerate() {
        let row = level.links(index);
        if row.len() > LONG_ROW {
            let parts = row.chunks(row.len().div_ceil(WAVES));
            long_waves.iter_mut().zip(parts).for_each(|(pieces, links)| pieces.push((block, links)));
        } else if !row.is_empty() {
            waves[block.index() % WAVES].push((block, row));
        }
    }
    (long_waves, waves)
}

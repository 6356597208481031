//! Making the blocks of the next level, by merging those of this one.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use super::coarsening::Coarsening;
use super::gather::{self, Share};
use super::level::{Head, Level};
use crate::adjacency::{Name, Names};
use crate::error::Result;
use crate::merge::{Min, Sum};

/// Is set beside the volume of a part that has a member, since a volume may be zero.
const HAS_MEMBER: u64 = 1 << 63;

impl Coarsening<'_> {
    /// Merges the blocks that have the same name in `parts`. The block of that name leads the new one, which is on its node.
    /// Blocks without links are left out. If this level [is small](Level::is_small), the next is [always whole](Level::is_always_whole).
    ///
    /// A new block is in the same of the `groups` as its leader. Those are returned too, each named by one of its blocks.
    /// A node gets neither if the first has taken over all of the level, and then has nothing more to do.
    pub async fn contract(
        &mut self,
        level: &Level,
        mut parts: Vec<Name>,
        groups: Vec<Name>,
    ) -> Result<Option<(Level, Vec<Name>)>> {
        self.talk.change(&mut parts, |index, part| {
            *part = if level.degree(index) > 0 { *part } else { Name::NONE }
        });
        let (leaders, heads) = self.heads(level, &parts).await?;
        let names = self.talk.name(heads.len(), level.names.rank(), level.names.nodes()).await?;
        let groups = self.rename(level, &names, &heads, &leaders, groups).await?;

        let mut led = vec![0; level.blocks()];
        leaders.into_iter().zip(0..).for_each(|(leader, next): (_, u32)| led[leader as usize] = next);
        self.talk.read(&level.names, &mut parts, |part| part, |it| names.name(led[it] as usize)).await?;
        drop(led);
        let successors = self.share(level, move |index| parts[index]).await?;
        self.lineage.note(&mut self.talk, level, |index| successors[index]).await?;

        let (rows, arrays) = self.merge_rows(level, &successors, &names).await?;
        drop(successors);
        let is_always_whole = level.is_always_whole || level.is_small();
        let Sum(links) =
            self.talk.merge(&names, Sum(rows.iter().map(|row| u64::from(row.len)).sum::<u64>())).await?;
        let fits = super::bytes_of_levels(true, names.total() as u64, links) <= self.room_to_gather;
        let mut next =
            if (is_always_whole && !names.is_whole()) || (fits && gather::is_worthwhile(&names, links)) {
                let mut share = Share::default();
                heads.into_iter().zip(rows).for_each(|(head, row)| share.add(head, row.of(&arrays), Name));
                drop(arrays);
                self.gather(share, names, groups).await?
            } else {
                Some((Level::of_names(&mut self.talk, names, heads, rows, arrays).await?, groups))
            };
        next.iter_mut().for_each(|(next, _)| next.is_always_whole = is_always_whole);
        Ok(next)
    }

    /// Says that no level follows this one.
    pub async fn finish(&mut self, level: &Level) -> Result<()> {
        self.lineage.note(&mut self.talk, level, |_| Name::NONE).await
    }

    /// The indices of the blocks that name a part, and the heads of those parts.
    async fn heads(&mut self, level: &Level, parts: &[Name]) -> Result<(Vec<u32>, Vec<Head>)> {
        let volumes = self.map(level.blocks(), |_| AtomicU64::new(0));
        let add = |index: usize, Sum(volume)| {
            if volumes[index].fetch_add(volume, Relaxed) < HAS_MEMBER {
                volumes[index].fetch_or(HAS_MEMBER, Relaxed);
            }
        };
        self.send(
            level,
            level.blocks(),
            |index, outbox| {
                if parts[index] != Name::NONE {
                    outbox.send(parts[index], Sum(level.volume(index)));
                }
            },
            add,
        )
        .await?;
        let volume = |index: usize| volumes[index].load(Relaxed);
        let leaders = self.in_tasks(level.blocks(), |task| {
            Vec::from_iter(task.filter(|&index| volume(index) > 0).map(|index| index as u32))
        });
        let leaders = leaders.concat();
        let head = |leader: usize| Head { volume: volume(leader) - HAS_MEMBER, ..level.heads[leader] };
        let heads = self.map(leaders.len(), |next| head(leaders[next] as usize));
        Ok((leaders, heads))
    }

    /// Names each group after the new block in it whose key, as a word, is least.
    async fn rename(
        &mut self,
        level: &Level,
        names: &Names,
        heads: &[Head],
        leaders: &[u32],
        groups: Vec<Name>,
    ) -> Result<Vec<Name>> {
        let group = |next: usize| groups[leaders[next] as usize];
        let key = |next: usize| heads[next].key as u64;
        let least = self.map(level.blocks(), |_| AtomicU64::new(u64::MAX));
        let offer = |index: usize, Min(key)| _ = least[index].fetch_min(key, Relaxed);
        self.send(level, heads.len(), |next, outbox| outbox.send(group(next), Min(key(next))), offer).await?;

        let winners = self.map(level.blocks(), |_| AtomicU32::new(0));
        let claim = |next: usize| Min([key(next), names.name(next).0.into()]);
        let judge = |index: usize, Min([key, name]): Min<[u64; 2]>| {
            if key == least[index].load(Relaxed) {
                winners[index].store(name as u32, Relaxed);
            }
        };
        self.send(level, heads.len(), |next, outbox| outbox.send(group(next), claim(next)), judge).await?;
        let mut groups = self.map(heads.len(), group);
        self.talk.read(&level.names, &mut groups, |it| it, |it| Name(winners[it].load(Relaxed))).await?;
        Ok(groups)
    }
}

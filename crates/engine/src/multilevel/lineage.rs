//! Which block of the latest level each vertex is in.
//!
//! Following every vertex through every contraction would cost as much on the last level as on the first. So a contraction is only
//! noted, and an earlier note is brought up to date when that costs no more than the later ones did.

use bytemuck::{Pod, Zeroable};
use phantom_layout::Address;

use super::level::Level;
use crate::adjacency::{Name, Names, Talk};
use crate::error::Result;

/// What has become of a block: the block of a later level that it is in, if any, and else its last leader.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Fate {
    block: Name,
    leader: Address,
}

/// The fates of the blocks of some levels, each in terms of the next of those.
#[derive(Default)]
pub(super) struct Lineage(Vec<(Names, Vec<Fate>)>);

impl Lineage {
    /// Notes the block of the next level that each block of the latest goes into.
    pub async fn note(
        &mut self,
        talk: &mut Talk<'_>,
        level: &Level,
        successor: impl Fn(usize) -> Name + Sync,
    ) -> Result<()> {
        let fates =
            talk.map(level.blocks(), |it| Fate { block: successor(it), leader: level.heads[it].leader });
        self.0.push((level.names.clone(), fates));
        while matches!(&self.0[..], [.., earlier, later] if earlier.0.total() < 2 * later.0.total()) {
            self.join_last_two(talk).await?;
        }
        Ok(())
    }

    /// Ends it with the level that has these `names`, whose blocks' last `leaders` have been found elsewhere.
    pub fn end_with(&mut self, names: Names, leaders: &[Address]) {
        self.0.push((names, leaders.iter().map(|&leader| Fate { block: Name::NONE, leader }).collect()));
    }

    /// The last leader of each block of the first level, once a level has been noted to have no successors.
    pub async fn leaders(mut self, talk: &mut Talk<'_>) -> Result<Vec<Address>> {
        while self.0.len() > 1 {
            self.join_last_two(talk).await?;
        }
        let fates = self.0.first().map_or(&[][..], |(_, fates)| fates);
        Ok(talk.map(fates.len(), |index| fates[index].leader))
    }

    async fn join_last_two(&mut self, talk: &mut Talk<'_>) -> Result<()> {
        let [.., (_, earlier), (names, later)] = &mut self.0[..] else { return Ok(()) };
        talk.read(names, earlier, |fate| fate.block, |index| later[index]).await?;
        self.0.pop();
        Ok(())
    }
}

//! Putting all of a level on the first node, which then works on it and on its successors with no barrier.
//!
//! A [small](Level::is_small) level always goes there. A larger one does if the node has room for it and its barriers would cost more
//! than the others' help is worth. That changes no answer.

use bytemuck::{Pod, Zeroable};

use super::coarsening::Coarsening;
use super::level::{Head, Level, LinkArray, Links, Span};
use super::lineage::Lineage;
use crate::adjacency::{Name, Names, Packer, Parcel, Talk};
use crate::error::Result;

/// The memory that is set aside on each node for a small level and its successors.
pub(super) const BYTES: u64 = 4 << 20;

/// What those take at most, for each block and each link of the first.
const BYTES_A_BLOCK: u64 = 160;
const BYTES_A_LINK: u64 = 24;

/// Barriers cost more among more nodes. A level is worth them if it has so many links for each node, or for four if they are fewer.
const LINKS_A_NODE: u64 = 1 << 20;

/// Whether a level of so many links is better worked on by one of the nodes that have these `names`.
pub(super) fn is_worthwhile(names: &Names, links: u64) -> bool {
    !names.is_whole() && links <= LINKS_A_NODE * names.nodes().max(4) as u64
}

impl Coarsening<'_> {
    /// Gives the first node the level that has all nodes' blocks, under the same `names`, and the `groups` of those.
    pub(super) async fn gather(
        &mut self,
        share: Share,
        names: Names,
        groups: Vec<Name>,
    ) -> Result<Option<(Level, Vec<Name>)>> {
        let level = share.join(&mut self.talk, &names).await?;
        let groups = concatenate(&mut self.talk, &names, 1, groups).await?;
        self.note_gathering(names);
        Ok(level.map(|level| (level, groups)))
    }

    /// Notes that the blocks with these names are on the first node from now on.
    pub(super) fn note_gathering(&mut self, names: Names) {
        if !names.is_whole() {
            self.before_gathering = Some((std::mem::take::<Lineage>(&mut self.lineage), names));
        }
    }
}

impl Level {
    /// Whether it would fit in the memory that every node sets aside. That does not depend on the cluster or on its memory.
    pub fn is_small(&self) -> bool {
        self.linked_blocks * BYTES_A_BLOCK + self.links * BYTES_A_LINK <= BYTES
    }
}

/// A block as it travels. Its links follow those of the block before it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Record {
    head: Head,
    links: u64,
}

/// One node's blocks of a level.
#[derive(Default)]
pub(super) struct Share {
    records: Vec<Record>,
    links: LinkArray,
}

impl Share {
    /// Adds the next block. `name` gives the name that a link leads to.
    pub fn add(&mut self, head: Head, links: Links, name: impl Fn(u32) -> Name) {
        self.records.push(Record { head, links: links.to.len() as u64 });
        self.links.to.extend(links.to.iter().map(|&to| name(to).0));
        self.links.weights.extend(links.weights);
    }

    /// Gives the first node one level of every node's blocks, with the same names. The others get none.
    pub async fn join(self, talk: &mut Talk<'_>, names: &Names) -> Result<Option<Level>> {
        let records = concatenate(talk, names, 1, self.records).await?;
        let to = concatenate(talk, names, 1, self.links.to).await?;
        let weights = concatenate(talk, names, 1, self.links.weights).await?;
        if names.rank() > 0 {
            return Ok(None);
        }
        let mut end = 0;
        let span = |record: &Record| {
            end += record.links as usize;
            Span { array: 0, len: record.links as u32, start: end - record.links as usize }
        };
        let rows = records.iter().map(span).collect();
        let heads = records.iter().map(|record| record.head).collect();
        Level::of_names(talk, names.whole(), heads, rows, vec![LinkArray { to, weights }]).await.map(Some)
    }
}

/// Gives the first so many `ranks` every node's items, in the order of the nodes.
pub(super) async fn concatenate<T: Pod>(
    talk: &mut Talk<'_>,
    names: &Names,
    ranks: usize,
    own: Vec<T>,
) -> Result<Vec<T>> {
    if names.is_whole() {
        return Ok(own);
    }
    let mut packer = Packer::new(0);
    own.into_iter().zip(0..).for_each(|(item, position)| packer.add(0, position, item));
    let to_each = |it: Parcel| (0..ranks).map(move |peer| Parcel { peer, bytes: it.bytes.clone() });
    let arrived = talk.post(names, packer.finish().into_iter().flat_map(to_each).collect()).await?;
    let mut batches = Vec::from_iter(arrived.into_iter().map(|parcel| (parcel.peer, parcel.open::<T>())));
    batches.sort_unstable_by_key(|(peer, batch)| (*peer, batch.slots[0]));
    Ok(batches.into_iter().flat_map(|(_, batch)| batch.values).collect())
}

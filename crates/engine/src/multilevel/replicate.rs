//! Giving every node the whole of a small level.

use bytemuck::{Pod, Zeroable};

use super::coarsening::Coarsening;
use super::level::{Head, Level, LinkArray, Span};
use crate::adjacency::{Name, Names, Packer, Parcel};
use crate::error::Result;

/// The memory that is set aside on each node for a replicated level and its successors.
pub(super) const BYTES: u64 = 4 << 20;

/// What those take at most, for each block and each link of the first.
const BYTES_A_BLOCK: u64 = 160;
const BYTES_A_LINK: u64 = 24;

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
    group: Name,
    links: u32,
}

impl Coarsening<'_> {
    /// Makes one level of every node's blocks, whose links lead to names, and gives all their groups.
    pub(super) async fn replicate(
        &mut self,
        names: &Names,
        heads: &[Head],
        rows: &[Span],
        arrays: &[LinkArray],
        groups: &[Name],
    ) -> Result<(Level, Vec<Name>)> {
        let mut records = Vec::new();
        let mut links = LinkArray::default();
        for ((&head, &group), span) in heads.iter().zip(groups).zip(rows) {
            let row = arrays[span.array as usize].slice(span.start..span.start + span.len as usize);
            records.push(Record { head, group, links: span.len });
            links.to.extend(row.to);
            links.weights.extend(row.weights);
        }
        let records = self.concatenate(names, records).await?;
        links.to = self.concatenate(names, links.to).await?;
        links.weights = self.concatenate(names, links.weights).await?;

        let mut end = 0;
        let span = |record: &Record| {
            end += record.links as usize;
            Span { array: 0, len: record.links, start: end - record.links as usize }
        };
        let rows = records.iter().map(span).collect();
        let heads = records.iter().map(|record| record.head).collect();
        let mut whole = Level::of_names(&mut self.talk, names.whole(), heads, rows, vec![links]).await?;
        whole.is_replicated = true;
        Ok((whole, records.iter().map(|record| record.group).collect()))
    }

    /// Every node's items, in the order of their ranks.
    async fn concatenate<T: Pod>(&mut self, names: &Names, own: Vec<T>) -> Result<Vec<T>> {
        if names.is_whole() {
            return Ok(own);
        }
        let mut packer = Packer::new(0);
        own.into_iter().zip(0..).for_each(|(item, position)| packer.add(0, position, item));
        let to_all =
            |it: Parcel| (0..names.nodes()).map(move |peer| Parcel { peer, bytes: it.bytes.clone() });
        let parcels = packer.finish().into_iter().flat_map(to_all).collect();
        let arrived = self.talk.post(names, parcels).await?;
        let mut batches = Vec::from_iter(arrived.into_iter().map(|parcel| (parcel.peer, parcel.open::<T>())));
        batches.sort_unstable_by_key(|(peer, batch)| (*peer, batch.slots[0]));
        Ok(batches.into_iter().flat_map(|(_, batch)| batch.values).collect())
    }
}

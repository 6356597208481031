//! Making a stage's compact copy of the layout, within the memory that the pass was promised.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_layout::{Census, Layout};
use phantom_transport::Broken;

use super::memory::StageMemory;
use crate::bits::{BLOCK, Bits, ones};
use crate::engine::Engine;
use crate::merge::Max;
use crate::sweep::{Grain, for_each_block};
use crate::vertex::Context;

impl Engine {
    /// The layout that holds only these vertices, and its size, if every node has room for its own and the stage.
    pub async fn copy_layout(
        &mut self,
        vertices: &Bits,
        members: &[usize],
        memory: &StageMemory<'_>,
    ) -> Result<Option<(Arc<Layout>, u64)>, Broken> {
        let context = self.context.clone();
        let marks = self.slots_into(vertices).await?;
        vertices.words(0..context.masters()).for_each(|(first, bits)| marks.insert_word(first, bits));
        let kept = marks.as_words().iter().map(|word| word.load(Relaxed)).collect();
        drop(marks);

        // Between stages, the only containers are outputs.
        let output_bytes = self.containers.size() as u64;
        let most_bytes = memory.room_beside(output_bytes).try_into().unwrap_or(usize::MAX);
        let copy = context.layout.induce(kept, most_bytes, &context.workers).and_then(|copy| {
            let census = census_for_state(&copy);
            memory.fits(members, &census, output_bytes).then(|| (Arc::new(copy), census.bytes))
        });
        // The two ends of a message slot must be numbered alike, so either all nodes use their copies or none does.
        let lacks_room = self.channel.reduce(&[Max(u32::from(copy.is_none()))]).await?;
        Ok(copy.filter(|_| lacks_room == [Max(0)]))
    }
}

/// A copy's census, as the footprint must see it.
fn census_for_state(copy: &Layout) -> Census {
    Census {
        vertices: copy.numbering.masters() as u64,
        // The footprint takes as many edges to arrive as leave, which need not hold for the vertices of a filter.
        edges: copy.degrees.undirected_in(0..copy.numbering.masters()).map(u64::from).sum(),
        ..copy.census()
    }
}

/// A set of masters of the whole layout, in the numbers of a copy that has them all.
pub(crate) fn renumber(set: &Bits, copy: &Context) -> Bits {
    let renumbered = Bits::new(copy.masters());
    let is_member = |master: usize| set.contains(copy.layout.numbering.whole_number(master));
    for_each_block(copy, &[&copy.vertices], Grain::Members, |block, _, _| {
        for (first, masters) in copy.vertices.words(block * BLOCK..copy.masters().min((block + 1) * BLOCK)) {
            let members = ones(0, masters).map(|bit| u64::from(is_member(first + bit)) << bit);
            renumbered.insert_word(first, members.sum());
        }
    });
    renumbered
}

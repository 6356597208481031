//! Making a stage's compact copy of the layout, within the memory that the pass was promised.
//!
//! No memory is reserved for a copy. It takes the place of the state that the vertices outside it would have had.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_format::pass::Copies;
use phantom_layout::{Census, Layout};
use phantom_transport::Broken;

use super::plan::Candidate;
use crate::bits::{BLOCK, Bits, ones};
use crate::engine::Engine;
use crate::footprint::{Demand, Footprint};
use crate::merge::Max;
use crate::sweep::{Grain, for_each_block};
use crate::vertex::Context;

/// The memory that a pass has for each of its stages in turn.
pub(crate) struct StageMemory<'a> {
    pub candidates: &'a [Candidate<'a>],
    pub copies: Copies,
    /// The most tasks that run at once.
    pub width: usize,
    /// The bytes that were promised, less those that the pass holds throughout.
    pub room: u64,
}

impl StageMemory<'_> {
    /// Whether there is room for a copy with this census and a stage on it, beside the outputs of earlier stages.
    pub fn fits(&self, members: &[usize], copy: &Census, output_bytes: u64) -> bool {
        let demands: Vec<Demand> = members.iter().map(|&member| self.candidates[member].demand).collect();
        let footprint = Footprint::of(&demands, copy, self.copies, self.width);
        // Each subgraph, and perhaps a set of sources, is held again in the copy's numbers.
        let subgraphs = copy.vertices * (2 * members.len() as u64 + 1) / 8;
        copy.bytes + subgraphs + footprint.total() - footprint.fixed <= self.room_beside(output_bytes)
    }

    /// Outputs are in every later checkpoint too.
    fn room_beside(&self, output_bytes: u64) -> u64 {
        self.room.saturating_sub(2 * output_bytes)
    }
}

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

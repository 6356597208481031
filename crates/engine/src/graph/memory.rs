//! Giving back memory that was granted to a pass, once its program knows that it will not need it.

use super::handle::Graph;
use crate::error::Result;
use crate::merge::Max;

/// A smaller part of what a pass has is not worth a word to its keeper. As much is kept beyond what was measured.
const MARGIN_ONE_IN: u64 = 16;

impl Graph {
    /// Says that no container will grow from now on, unless others of twice the size have been dropped. It takes a barrier, which
    /// no replay needs.
    pub(crate) async fn keep_present_size(&mut self) -> Result<()> {
        self.engine.context.pool.empty();
        let here = Max(self.engine.state_bytes());
        let Max(most) = self.engine.channel.reduce(&[here]).await?[0];
        if self.lower_state(most + most / MARGIN_ONE_IN) {
            self.spare_bytes = self.spare_bytes.min(most / 2);
        }
        Ok(())
    }

    /// Says that on every node the containers take at most so many bytes from now on, with what they have of the spare ones. Tells
    /// whether the pass now has less.
    pub(crate) fn lower_state(&mut self, bytes: u64) -> bool {
        let needed = (self.footprint.total() - self.footprint.state).saturating_add(bytes);
        // What lies beside the lists is no container.
        let is_known = self.jobs.iter().all(|job| job.edges.is_none());
        let is_less = is_known && needed < self.budget.bytes - self.budget.bytes / MARGIN_ONE_IN;
        if is_less {
            self.budget.bytes = needed;
            self.answers.keeper.iter().for_each(|keeper| keeper.needs(needed));
        }
        is_less
    }
}

//! Loops of any length whose checkpoints do not grow.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;

use super::handle::Graph;
use crate::error::Result;

/// What a loop carries from one round to the next, apart from containers.
///
/// A pass resumes by replaying what its barriers returned, so that record grows with every answer that differs from the
/// last. A loop that keeps its variables here is replayed from its latest round instead, and the record of all earlier
/// rounds is dropped. Nothing else that a round leaves behind survives that, except what it wrote to containers that
/// were made before the loop.
///
/// ```no_run
/// # use phantom_engine::*;
/// # async fn example(graph: &mut Graph) -> Result<()> {
/// let mut rounds = graph.start_loop(0u64)?;
/// while *rounds < 1_000_000 {
///     // One round's supersteps go here.
///     *rounds += 1;
///     graph.next_round(&rounds)?;
/// }
/// # Ok(())
/// # }
/// ```
pub struct Loop<S> {
    state: S,
    number: u64,
}

/// What the engine itself carries over the rounds: the count of supersteps, and the closed jobs.
type Progress = [u64; 2];

impl Graph {
    /// Starts a loop in its first round, or in the round that a checkpoint was made in.
    pub fn start_loop<S: Pod>(&mut self, first: S) -> Result<Loop<S>> {
        let mut entry = self.entry(&first);
        let number = self.engine.checkpoints.start_loop(&mut entry)?;
        let (progress, state) = entry.split_at(size_of::<Progress>());
        [self.engine.channel.report.supersteps, self.engine.closed_jobs] =
            bytemuck::pod_read_unaligned(progress);
        Ok(Loop { state: bytemuck::pod_read_unaligned(state), number })
    }

    /// Ends a round. The program must go straight on with what follows the loop's start.
    ///
    /// # Panics
    /// If a loop that started before this one has had another round since.
    pub fn next_round<S: Pod>(&mut self, rounds: &Loop<S>) -> Result<()> {
        let entry = self.entry(&rounds.state);
        Ok(self.engine.checkpoints.fold_loop(rounds.number, &entry)?)
    }

    fn entry<S: Pod>(&self, state: &S) -> Vec<u8> {
        let progress: Progress = [self.engine.channel.report.supersteps, self.engine.closed_jobs];
        [bytemuck::bytes_of(&progress), bytemuck::bytes_of(state)].concat()
    }
}

impl<S> Deref for Loop<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.state
    }
}

impl<S> DerefMut for Loop<S> {
    fn deref_mut(&mut self) -> &mut S {
        &mut self.state
    }
}

//! One superstep along the edges, in which each vertex's messages are merged.
//!
//! It has two halves:
//!
//! 1. [`remote`]: a value is sent down each message slot that has one. On arrival it is merged into its master's
//!    inbox, or stored in its read copy.
//! 2. [`local`]: after the barrier, the values of masters and read copies reach the masters next to them.
//!
//! For each half, each node chooses for itself whether to [`push`] from the vertices that send or to [`pull`] into
//! those that might receive, so no barrier is spent on agreeing. Beforehand, [`confine`] may have found message
//! slots that lead out of the subgraph.

mod along;
mod confine;
mod local;
mod pull;
mod push;
mod remote;
pub(crate) mod rows;
pub(crate) mod sieve;
mod step;

pub(crate) use self::along::Along;
use self::remote::RemoteHalf;
use self::step::Superstep;
use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::direction::Direction;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::{Merge, Or};

impl Engine {
    /// Carries what the masters send to the targets, in a superstep that has begun. Says whether any node had a sender.
    pub async fn edge_map<U: Merge>(
        &mut self,
        buffers: &Buffers<U>,
        direction: Direction,
        targets: &Bits,
    ) -> Result<Or<u8>> {
        let masters = self.context.masters();
        self.clear(&[&buffers.reached]);
        let tally = self.tally(Or(u8::from(buffers.sending.any(0..masters))));
        let (step, channel) = Superstep::new(self, buffers, targets, direction.flows());
        let total = channel.exchange(&RemoteHalf::prepare(&step), &[tally]).await?;
        buffers.reached.clear_from(masters);
        step.flows.iter().for_each(|&flow| step.deliver(flow));
        self.clear(&[&buffers.sending]);
        buffers.sending.clear_from(masters);
        Ok(self.end(total[0]))
    }
}

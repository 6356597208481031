//! Finding out which message slots are worth sending down.
//!
//! Every vertex of the subgraph signals along all its edges. A slot on which nothing comes has no such vertex at its
//! far end. This costs about as much as one superstep of signals, and is repeated only when the subgraph changes.

use std::sync::Arc;

use phantom_transport::Broken;

use super::remote::RemoteHalf;
use super::step::Superstep;
use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::confinement::{Confinement, Subgraph};
use crate::direction::EVERY_EDGE;
use crate::engine::Engine;
use crate::merge::Or;

impl Engine {
    /// Makes the confinement right for a superstep in a subgraph. Unless it `is_worth_finding`, only what is already
    /// known is used.
    pub async fn confine(&mut self, subgraph: &Subgraph, is_worth_finding: bool) -> Result<(), Broken> {
        if self.confinement.subgraph.as_ptr() == Arc::as_ptr(&subgraph.vertices) {
            return Ok(());
        }
        self.confinement = Confinement::default();
        if !is_worth_finding || subgraph.is_whole || self.context.layout.numbering.nodes() == 1 {
            return Ok(());
        }
        let heard = self.slots_into(&subgraph.vertices).await?;
        let marks = self.context.layout.marks();
        let slots = marks - self.context.masters();
        self.confinement = Confinement {
            subgraph: Arc::downgrade(&subgraph.vertices),
            slots: (heard.count(0..marks) < slots - slots / 8).then_some(heard),
        };
        Ok(())
    }

    /// Has a set's members signal down their message slots only, and returns the marks of those on which a signal came.
    async fn slots_into(&mut self, set: &Bits) -> Result<Bits, Broken> {
        let buffers = Buffers::<()>::new(&self.context);
        self.copy_members(set, &[&buffers.sending]);
        let heard = Bits::new(self.context.layout.marks());
        let no_targets = Bits::new(0);
        let (mut step, channel) = Superstep::new(self, &buffers, &no_targets, EVERY_EDGE);
        step.heard = Some(&heard);
        channel.exchange::<Or<u8>>(&RemoteHalf::prepare(&step), &[]).await?;
        Ok(heard)
    }
}

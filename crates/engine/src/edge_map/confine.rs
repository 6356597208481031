//! Finding out which message slots, and which lanes of them, are worth sending down.
//!
//! Every vertex of the tasks' subgraphs signals along all its edges. A slot on which nothing comes has no such vertex
//! at its far end. This costs about as much as one superstep of signals, and is repeated only when the subgraphs change.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use phantom_transport::Broken;

use super::lanes::gather;
use super::remote::RemoteHalf;
use super::step::{Listener, Superstep};
use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::cells::Words;
use crate::confinement::{Confinement, Subgraph};
use crate::direction::EVERY_EDGE;
use crate::engine::{Engine, Tally};
use crate::update::{Mask, Signal, Update};

/// How much a superstep is expected to gain from knowing where its subgraphs end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Confine {
    /// Too little to find out. What is already known is still used.
    Not,
    /// Enough to find the slots that lead into no subgraph.
    Slots,
    /// Enough to find that out for each lane.
    Lanes,
}

impl Engine {
    /// Makes the confinement right for a superstep of these lanes and subgraphs.
    pub async fn confine(&mut self, subgraphs: &[(usize, &Subgraph)], wish: Confine) -> Result<(), Broken> {
        let is_same =
            |(_, subgraph): &(usize, &Subgraph)| Arc::ptr_eq(&subgraph.vertices, &subgraphs[0].1.vertices);
        let by_lane = wish == Confine::Lanes
            && !subgraphs.iter().all(is_same)
            && subgraphs.iter().all(|&(lane, _)| lane < Mask::<u16>::LANES);
        let is_covered = subgraphs.iter().all(|(lane, subgraph)| self.confinement.covers(*lane, subgraph));
        if is_covered && (!by_lane || self.confinement.lanes.is_some()) {
            return Ok(());
        }

        self.confinement = Confinement::default();
        let is_whole = |(_, subgraph): &(usize, &Subgraph)| subgraph.is_whole;
        let can_save =
            if by_lane { !subgraphs.iter().all(is_whole) } else { !subgraphs.iter().any(is_whole) };
        if wish == Confine::Not || !can_save || self.context.layout.numbering.nodes() == 1 {
            return Ok(());
        }
        let sets: Vec<_> = subgraphs.iter().map(|(lane, subgraph)| (*lane, &*subgraph.vertices)).collect();
        let lanes = by_lane.then(|| Words::zeroed(self.plan.marks.div_ceil(4), &self.context.workers));
        let heard = match &lanes {
            Some(lanes) => {
                let note = |mark: usize, wanted: u16| {
                    lanes[mark / 4].fetch_or(u64::from(wanted) << (mark % 4 * 16), Relaxed);
                };
                self.listen::<Mask<u16>>(&sets, note).await?
            }
            None => self.listen::<Signal>(&sets, |_, Signal| ()).await?,
        };
        let slots = self.plan.marks - self.context.masters();
        self.confinement = Confinement {
            subgraphs: subgraphs.iter().map(|(lane, it)| (*lane, Arc::downgrade(&it.vertices))).collect(),
            slots: (heard.count(0..self.plan.marks) < slots - slots / 8).then_some(heard),
            lanes,
        };
        Ok(())
    }

    /// The marks of the message slots that have a member of a set at their far end.
    pub async fn slots_into(&mut self, set: &Bits) -> Result<Bits, Broken> {
        self.confinement = Confinement::default();
        if self.context.layout.numbering.nodes() == 1 {
            return Ok(Bits::new(self.plan.marks));
        }
        self.listen::<Signal>(&[(0, set)], |_, Signal| ()).await
    }

    /// Has the sets' members signal down their message slots only, and returns the slots on which a signal came.
    async fn listen<U: Update>(
        &mut self,
        sets: &[(usize, &Bits)],
        note: impl Fn(usize, U::Wire) + Sync,
    ) -> Result<Bits, Broken> {
        let buffers = Buffers::<U>::new(&self.context);
        let sources: Vec<_> = sets.iter().map(|&(lane, set)| (lane, set, set)).collect();
        let senders = gather(&buffers, self, &sources, false).senders;
        let heard = Bits::new(self.plan.marks);
        let listener: &Listener<U> = &|marks, values| {
            let mut heard = heard.appender();
            for (&mark, &value) in marks.iter().zip(values) {
                heard.insert(mark);
                note(mark, value);
            }
        };
        let no_targets = Bits::new(0);
        let (mut step, channel) = Superstep::new(self, &buffers, &no_targets, EVERY_EDGE, senders);
        step.listener = Some(listener);
        channel.exchange::<Tally>(&RemoteHalf::prepare(&step), &[]).await?;
        Ok(heard)
    }
}

//! What the halves of a superstep share.

use phantom_format::pass::Copies;
use phantom_layout::{Layout, Side};
use phantom_runtime::Workers;

use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::channel::Channel;
use crate::confinement::Confinement;
pub(super) use crate::direction::Flow;
use crate::engine::Engine;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::scatter::Stripes;

/// What both halves of a superstep work with. No vertex is lent while it lives.
pub(super) struct Superstep<'a, U: Merge> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub workers: &'a Workers,
    pub stripes: &'a Stripes,
    pub copies: Copies,
    pub buffers: &'a Buffers<U>,
    pub targets: &'a Bits,
    pub flows: &'static [Flow],
    pub confinement: &'a Confinement,
    /// Gets the marks of the message slots on which anything arrives. The vertices then get nothing.
    pub heard: Option<&'a Bits>,
    /// Changes the message that leaves by a side and a terminal, if that is a phantom's.
    pub along_phantom: Option<&'a AlongPhantom<'a, U>>,
}

type AlongPhantom<'a, U> = dyn Fn(usize, usize, U) -> U + Sync + 'a;

impl<'a, U: Merge> Superstep<'a, U> {
    /// Splits the engine into what the superstep's threads share, and the channel that drives them.
    pub fn new(
        engine: &'a mut Engine,
        buffers: &'a Buffers<U>,
        targets: &'a Bits,
        flows: &'static [Flow],
    ) -> (Self, &'a mut Channel) {
        let layout = &*engine.context.layout;
        let step = Self {
            layout,
            plan: &engine.plan,
            workers: &engine.context.workers,
            stripes: &engine.stripes,
            copies: engine.copies,
            buffers,
            targets,
            flows,
            confinement: &engine.confinement,
            heard: None,
            along_phantom: None,
        };
        (step, &mut engine.channel)
    }

    pub fn masters(&self) -> usize {
        self.layout.numbering.masters()
    }

    /// The sides by which a flow leaves and enters.
    pub fn sides(&self, flow: Flow) -> (&Side, &Side) {
        (&self.layout.sides[flow.side], &self.layout.sides[1 - flow.side])
    }
}

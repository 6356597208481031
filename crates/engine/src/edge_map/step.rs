//! What the halves of a superstep share.

use phantom_layout::{Layout, Side};
use phantom_runtime::Workers;

use crate::bits::Bits;
use crate::confinement::Confinement;
use crate::pass::Copies;
use crate::plan::Plan;
use crate::scatter::Stripes;
use crate::state::Boxes;
use crate::update::Update;

/// Updates moving one way along the edges.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    /// The side by which they leave a vertex. They enter by the other.
    pub side: usize,
    /// Whether to skip edges with a twin, because the opposite flow serves those.
    pub skip_mutual: bool,
}

/// Is given what to add to some lines to get their marks, those lines, and their values.
pub(super) type Listener<'a, U> = dyn Fn(usize, &[u32], &[<U as Update>::Wire]) + Sync + 'a;

/// What both halves of a superstep work with. The graph is borrowed exclusively while it lives.
pub(super) struct Superstep<'a, U: Update> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub workers: &'a Workers,
    pub stripes: &'a Stripes,
    pub copies: Copies,
    pub boxes: &'a Boxes<U>,
    pub targets: &'a Bits,
    pub flows: &'static [Flow],
    /// Whether every owner sends.
    pub everyone: bool,
    pub confinement: &'a Confinement,
    /// Who gets what arrives, in place of the vertices.
    pub listener: Option<&'a Listener<'a, U>>,
}

impl<U: Update> Superstep<'_, U> {
    pub fn owners(&self) -> usize {
        self.layout.numbering.masters()
    }

    /// The sides by which a flow leaves and enters.
    pub fn sides(&self, flow: Flow) -> (&Side, &Side) {
        (&self.layout.sides[flow.side], &self.layout.sides[1 - flow.side])
    }
}

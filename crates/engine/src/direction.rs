//! Which way messages travel along edges.

/// Which way messages travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// From an edge's source to its destination.
    #[default]
    Out,
    /// From an edge's destination to its source.
    In,
    /// To every neighbour, once, whichever way its edges point.
    Both,
}

/// Messages moving one way along the edges.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    /// The side of the layout by which they leave a vertex. They enter by the other.
    pub side: usize,
    /// Whether to skip edges that have a twin in the opposite direction, because the opposite flow serves those.
    pub skip_mutual: bool,
}

const FORWARDS: Flow = Flow { side: 0, skip_mutual: false };
const BACKWARDS: Flow = Flow { side: 1, skip_mutual: false };

/// Every edge both ways, so that a pair of twins carries two messages each way.
pub(crate) const EVERY_EDGE: &[Flow] = &[FORWARDS, BACKWARDS];

impl Direction {
    pub(crate) fn flows(self) -> &'static [Flow] {
        match self {
            Self::Out => &[FORWARDS],
            Self::In => &[BACKWARDS],
            Self::Both => &[FORWARDS, Flow { skip_mutual: true, ..BACKWARDS }],
        }
    }
}

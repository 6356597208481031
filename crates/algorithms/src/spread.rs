//! How far a job can get from its sources.

use phantom_engine::Direction;
use phantom_format::columns::Kind;

/// A search from a job's sources along its passing rows. It goes on from no vertex that is outside the job's graph, or at which the job stops.
///
/// An algorithm that [declares](crate::Algorithm::spreads) some promises the same output on any graph that has all the rows which they read.
/// It may then be run on just those.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    /// Which way it follows rows.
    pub direction: Direction,
    /// The most rows on one of its paths.
    pub hops: u64,
    /// Whether it also reads the rows that lead from the ends of its longest paths to any vertex that it has reached.
    pub closes: bool,
    /// Whether its paths go by the job's [times](phantom_format::jobs::Wanted::Times), which never fall along the edges.
    pub is_in_time_order: bool,
    /// The longest that such a path lasts, as a job writes it.
    pub window: Option<u64>,
}

impl Spread {
    /// One that takes no notice of time.
    pub fn new(direction: Direction, hops: Option<u64>) -> Self {
        Self {
            direction,
            hops: hops.unwrap_or(u64::MAX),
            closes: false,
            is_in_time_order: false,
            window: None,
        }
    }

    /// A job's `window` in the units of times of some kind. It is written in seconds for timestamps.
    pub fn span_of(window: u64, kind: Kind) -> u64 {
        window.saturating_mul(if kind == Kind::Timestamp { 1_000_000 } else { 1 })
    }
}

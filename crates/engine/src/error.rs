//! Why a program stops before it has an answer.

use phantom_transport::Broken;

/// Why a program stops early. Programs pass it up with `?`.
#[derive(Clone, Debug)]
pub enum Error {
    /// This attempt at the pass is over, and there will be another.
    Stopped(Stop),
    /// The jobs that are still open have no answer, for a reason that their users are shown.
    Failed(String),
}

/// Why an attempt at a pass ends through no fault of its jobs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The pass lost a node. It can be run again from its last checkpoint.
    Broken(Broken),
    /// The checkpoint is not one that this program, on these inputs, would have saved. The pass must start afresh.
    ForeignCheckpoint,
}

impl From<Broken> for Stop {
    fn from(broken: Broken) -> Self {
        Self::Broken(broken)
    }
}

impl From<Broken> for Error {
    fn from(broken: Broken) -> Self {
        Self::Stopped(broken.into())
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        Self::Stopped(stop)
    }
}

/// What a program, or a step of one, returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

//! Why a program stops before it has an answer.

use phantom_transport::Broken;

/// Why a program stops early. Programs pass it up with `?`.
#[derive(Clone, Debug)]
pub enum Error {
    /// The pass lost a node. It will be run again from its last checkpoint.
    Broken(Broken),
    /// This job has no answer, for a reason that its user is shown. The other jobs of the pass go on.
    Failed(String),
}

impl From<Broken> for Error {
    fn from(broken: Broken) -> Self {
        Self::Broken(broken)
    }
}

/// What a program, or a step of one, returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

//! What an algorithm provides, and what it is given.

use phantom_engine::{Address, Broken, Graph, Output, Update, VertexSet, Wave};
use phantom_format::jobs::Id;
use serde::de::DeserializeOwned;

/// An algorithm. The type holds one job's parameters, read from its line of the batch.
pub trait Algorithm: DeserializeOwned + Send + Sync + 'static {
    /// Whether a job names `sources`.
    const SOURCES: Sources = Sources::Never;

    /// Refuses parameters that are out of range, with a message for the job's user.
    fn check(_job: &Ask<Self>) -> Result<(), String> {
        Ok(())
    }

    /// The name of the output's column beside `id`, if it has one.
    fn column(&self) -> Option<&'static str>;

    /// Whether `job` can join the different jobs that already make up a pass.
    fn can_share(_pass: &[Ask<Self>], _job: &Ask<Self>) -> bool {
        false
    }

    /// The most state that [`run`](Self::run) holds for these jobs, or for any of them without the others.
    fn footprint(pass: &[Ask<Self>]) -> Footprint;

    /// Runs a pass on this node, and returns each job's output.
    fn run(
        graph: &mut Graph,
        jobs: &[Task<Self>],
    ) -> impl Future<Output = Result<Vec<Output>, Broken>> + Send;
}

/// Whether an algorithm's jobs name `sources`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    /// They may not.
    Never,
    /// They may.
    Optional,
    /// They must.
    Required,
}

/// A job before it runs.
pub struct Ask<'a, A> {
    /// Its parameters.
    pub params: A,
    /// Its `where`, as written.
    pub filter: Option<&'a str>,
    /// Its `sources`, as written.
    pub sources: Option<&'a [Id]>,
}

impl<A> Ask<'_, A> {
    /// Whether two jobs differ in their parameters at most.
    pub fn is_kin(&self, other: &Self) -> bool {
        (self.filter, self.sources) == (other.filter, other.sources)
    }
}

/// A job as it runs.
pub struct Task<A> {
    /// Its parameters.
    pub params: A,
    /// The vertices that pass its filter.
    pub subgraph: VertexSet,
    /// Whether it has a filter.
    pub filtered: bool,
    /// Its distinct sources, all in the subgraph. Empty if it names none.
    pub sources: Vec<Address>,
    /// The position in its pass of the first job that is [kin](Ask::is_kin) to it.
    pub kin: usize,
}

/// The bytes of state that a pass holds on a node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// For each owner.
    pub vertex: usize,
    /// For each mirror that holds values.
    pub mirror: usize,
    /// For each end of a line: a mirror, the owner that it stands for, or either end of a phantom.
    pub line: usize,
    /// For each line that a relay merges: the width of an update, if the pass [combines](Graph::combine).
    pub relayed: usize,
    /// For each edge.
    pub edge: usize,
    /// Not bytes, but how many tables it has with a counter for each neighbour.
    pub tables: usize,
    /// For each owner and each job, until its output is stored.
    pub output: usize,
}

impl Footprint {
    /// Fields of `fields` bytes a vertex, one wave of `U`, and outputs of up to `output` bytes a row.
    pub fn new<U: Update>(fields: usize, output: usize) -> Self {
        let wave = size_of::<U>() + size_of::<U::Wire>();
        Self { vertex: fields + wave + 1, mirror: Wave::<U>::MIRROR_BYTES + 1, output, ..Self::default() }
    }

    /// Adds what confining each job's lanes to its own subgraph holds.
    pub fn confining<A>(self, pass: &[Ask<A>]) -> Self {
        let confines = pass.len() > 1 && pass.iter().any(|job| job.filter.is_some());
        Self { line: if confines { size_of::<u16>() } else { 0 }, ..self }
    }

    /// Adds what a gather of `U` holds: a frozen copy of the values, and those that could not be merged.
    pub fn gathering<U: Update>(self) -> Self {
        let tagged = size_of::<(u32, U::Wire)>();
        Self { vertex: self.vertex + tagged, mirror: self.mirror + tagged, edge: 2 * tagged, ..self }
    }
}

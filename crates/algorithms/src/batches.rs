//! Takes a set of vertices in order of address, as many at a time as a relay has room for the messages of.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Address, Graph, Loop, Max, Min, Result, Sum, Vertex, VertexSet, Vertices};

/// The share of the relay's room that a batch aims to fill.
const LOAD: f64 = 0.35;

pub struct Batches {
    waiting: VertexSet,
    /// About how much work a vertex is, which is at least 1.
    work_of: fn(Vertex) -> u64,
    work: u64,
    last_place: u64,
    progress: Loop<Progress>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Progress {
    /// A batch has the waiting vertices among so many consecutive [places](Vertex::place).
    stride: u64,
    /// The work of those that wait.
    left: u64,
}

pub struct Batch {
    pub members: VertexSet,
    pub size: u64,
    work: u64,
    stride: u64,
}

impl Batches {
    /// The first batch has about `first_size` vertices. There is one even if the set is empty, so that a rehearsal sees it.
    pub async fn start(
        graph: &mut Graph,
        set: &Vertices,
        first_size: u64,
        work_of: fn(Vertex) -> u64,
    ) -> Result<Self> {
        let waiting = graph.copy(set);
        let [Sum(count), Sum(work)] = graph.reduce(&waiting, |v| [Sum(1), Sum(work_of(v))]).await?;
        let Max(last_place) = graph.reduce(&waiting, |v| Max(v.place())).await?;
        let stride = first_size * (last_place + 1) / count.max(1);
        let progress = graph.start_loop(Progress { stride, left: work })?;
        Ok(Self { waiting, work_of, work, last_place, progress })
    }

    pub async fn take(&self, graph: &mut Graph) -> Result<Batch> {
        let Min(first) = graph.reduce(&self.waiting, |v| Min(v.place())).await?;
        let stride = self.progress.stride.min(self.last_place.saturating_sub(first) + 1);
        let members = graph.filter(&self.waiting, |v| v.place() - first < stride);
        let [Sum(size), Sum(work)] = graph.reduce(&members, |v| [Sum(1), Sum((self.work_of)(v))]).await?;
        Ok(Batch { members, size, work, stride })
    }

    /// Ends a batch that has put a `load` on its relay. Unless it `is_done`, its vertices wait again. Says whether any do.
    pub fn end(&mut self, graph: &mut Graph, batch: Batch, load: f64, is_done: bool) -> Result<bool> {
        if is_done {
            graph.vertex_map(&batch.members, |v| self.waiting.remove(v));
            self.progress.left -= batch.work;
        }
        if self.progress.left == 0 {
            return Ok(false);
        }
        self.progress.stride = ((batch.stride as f64 * (LOAD / load).min(4.0)) as u64).max(1);
        drop(batch);
        graph.next_round(&self.progress).map(|()| true)
    }

    /// The load of a batch that uses no relay, and is so many times as large as is wanted.
    pub fn load_of(times: f64) -> f64 {
        LOAD * times
    }

    /// The share of the work that is done.
    pub fn done(&self) -> f64 {
        1.0 - self.progress.left as f64 / self.work.max(1) as f64
    }
}

/// The vertex of a batch that a message stems from, and the length of the cycles that are sought, or of the shortest that is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Tag(u64);

impl Tag {
    const LENGTH_BITS: u32 = u64::BITS - Address::BITS;

    #[inline]
    pub fn new(pivot: Address, length: u8) -> Self {
        Self(pivot.0 << Self::LENGTH_BITS | u64::from(length))
    }

    #[inline]
    pub fn pivot(self) -> Address {
        Address(self.0 >> Self::LENGTH_BITS)
    }

    #[inline]
    pub fn length(self) -> u8 {
        (self.0 % (1 << Self::LENGTH_BITS)) as u8
    }
}

//! A task's handle on its pass, and the making of containers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::Pod;
use phantom_layout::Address;

use crate::bits::Bits;
use crate::confinement::Subgraph;
use crate::edge_map::Confine;
use crate::error::{Error, Result};
use crate::mailbox::{Mailbox, Message};
use crate::merge::Merge;
use crate::meter::{Charge, Cost, Meter, Usage, WIDTHS};
use crate::numbers::Format;
use crate::state::{Aggregator, Field, Items, Levels, Stack, Table, Value, VertexSet, Vertices};
use crate::tasks::{Answer, Request, Session, TaskId};
use crate::vertex::Vertex;

/// How many tasks share a pass if they then go on one at a time. More would only make the first wait for the last.
const MOST_IN_TURN: usize = 16;

/// One job's graph: the vertices that pass its filter, and the edges between them.
///
/// The same program runs on every node, on that node's vertices, and makes the same calls in the same order.
pub struct Graph {
    pub(super) job: JobSetup,
    pub(super) task: TaskId,
    pub(super) meter: Meter,
    /// The keys of the sources that it sampled.
    pub(super) sampled: Vec<i64>,
    /// What its supersteps gain from knowing where its subgraph ends.
    pub(super) confine: Confine,
    /// How many sets were left in the last stack that it popped.
    pub(super) levels_left: u32,
    is_alone: bool,
    /// The set to which it has restricted its graph, kept so that the meter counts it.
    restriction: Option<VertexSet>,
}

/// What a task is started with.
#[derive(Clone)]
pub(crate) struct JobSetup {
    pub session: Arc<Session>,
    pub format: Format,
    pub subgraph: Subgraph,
    /// Absent if the job names none.
    pub sources: Option<Arc<[Address]>>,
    /// The sources that a filter has picked. It counts only while `sources` is absent.
    pub source_set: Option<Arc<Bits>>,
    pub allowance: Allowance,
    /// Whether this is the task for one source of a job.
    pub is_forked: bool,
}

/// How much a job's tasks may hold.
#[derive(Clone)]
pub(crate) enum Allowance {
    /// Anything, since this is the rehearsal that finds it out.
    Measured { job: Meter, source: Meter },
    /// What the rehearsal found.
    Limited { job: Arc<Usage>, source: Arc<Usage> },
}

impl Graph {
    pub(crate) fn new(job: JobSetup, task: TaskId) -> Self {
        let meter = match &job.allowance {
            Allowance::Measured { source, .. } if job.is_forked => source.clone(),
            Allowance::Measured { job, .. } => job.clone(),
            Allowance::Limited { .. } => Meter::default(),
        };
        Self {
            job,
            task,
            meter,
            sampled: Vec::new(),
            confine: Confine::Not,
            levels_left: 0,
            is_alone: false,
            restriction: None,
        }
    }

    /// All its vertices.
    pub fn vertices(&self) -> Vertices {
        Vertices {
            bits: self.job.subgraph.vertices.clone(),
            pass: self.job.session.context.pass,
            _charge: None,
        }
    }

    /// Shrinks the graph to the present members of a set, for the rest of the program. That saves sending to other
    /// vertices. Sets that were made earlier must not be used as targets if they hold any of those.
    pub fn restrict(&mut self, set: &Vertices) {
        let copy = self.copy(set);
        self.job.subgraph = Subgraph { vertices: copy.bits.clone(), is_whole: false };
        self.confine = self.confine.max(Confine::Slots);
        self.restriction = Some(copy);
    }

    /// A new set, empty.
    pub fn set(&mut self) -> VertexSet {
        let bits = self.job.session.lock().containers.track(self.job.session.context.new_set());
        let pass = self.job.session.context.pass;
        VertexSet(Vertices { bits, pass, _charge: Some(Arc::new(self.charge(Cost::bits(1)))) })
    }

    /// A new set, with the members of another.
    pub fn copy(&mut self, set: &Vertices) -> VertexSet {
        let copy = self.set();
        self.job.session.lock().copy_members(&set.bits, &[&copy.bits]);
        copy
    }

    /// A new field, all zero.
    pub fn field<T: Value>(&mut self) -> Field<T> {
        self.note_format(T::WIDEST_FORMAT);
        Field::new(
            &self.job.session.lock(),
            self.job.format,
            self.charge(Cost::bytes(T::size(self.job.format))),
        )
    }

    /// A new mailbox, in which nothing has been sent.
    pub fn mailbox<M: Message>(&mut self) -> Mailbox<M> {
        if !self.is_alone {
            self.meter.note(|reading| reading.limit_lanes(M::shape(self.job.format).best_width));
        }
        if M::WIDEST_FORMAT.is_some() && !self.job.subgraph.is_whole {
            // Real numbers are the widest messages, and fill most message slots.
            self.confine = Confine::Lanes;
            self.meter.note(|reading| reading.confines_lanes = true);
        }
        self.note_format(M::WIDEST_FORMAT);
        self.brief_mailbox()
    }

    /// A mailbox that is too short-lived to have a say in how many tasks share the pass.
    pub(super) fn brief_mailbox<M: Message>(&mut self) -> Mailbox<M> {
        let session = &self.job.session;
        let shape = M::shape(self.job.format);
        let sharers = |tasks: usize| if self.is_alone { 1 } else { tasks };
        // The lane has a set of senders and one of receivers.
        let mut usage = self.usage(Cost::bits(2));
        for (shared, tasks) in usage.shared.iter_mut().zip(WIDTHS) {
            *shared = shared.combine(shape.cost(sharers(tasks)), |lane, store| lane + store);
        }
        let tasks = sharers(session.tasks.active());
        session.stores.open(&mut session.lock(), self.job.format, tasks, self.meter.charge(usage))
    }

    /// A new aggregator, which holds `value` until the first [`aggregate`](Self::aggregate).
    pub fn aggregator<M: Merge>(&mut self, value: M) -> Aggregator<M> {
        let charge = self.charge(Cost { node_bytes: size_of::<M>() as u64, ..Cost::default() });
        Aggregator::new(&self.job.session.lock(), value, charge)
    }

    /// A new stack, empty.
    pub fn stack(&mut self) -> Stack {
        Stack::new(&self.job.session.lock(), self.charge(Cost::bytes(Stack::VERTEX_BYTES)))
    }

    /// New levels, of which there are none yet.
    pub fn levels(&mut self) -> Levels {
        Levels::new(&self.job.session.lock(), self.charge(Cost::bits(Levels::VERTEX_BITS)))
    }

    /// A new table, in which each vertex has as many items as `len` gives it, up to the limit of their kind.
    pub fn table<T: Pod + Send, I: Items>(&mut self, len: impl Fn(Vertex) -> u32 + Sync) -> Table<T, I> {
        let charge = self.charge(Table::<T, I>::cost());
        Table::new(&mut self.job.session.lock(), &self.job.subgraph.vertices, len, charge)
    }

    /// Has real numbers stored and sent in 64 bits or more, as a program that subtracts them needs. Call it first.
    pub fn keep_full_precision(&mut self) {
        self.meter.note(|reading| reading.narrowest_format = Some(Format::Double));
    }

    /// Waits until the pass's other jobs have ended, or wait here too, and then runs the rest of the program alone.
    ///
    /// Call it before a phase that holds much state and gains little from sharing supersteps. That state is then
    /// reserved once for the pass, and not once for each job.
    pub async fn alone(&mut self) -> Result<()> {
        if !self.is_alone {
            self.meter.note(|reading| reading.limit_lanes(MOST_IN_TURN));
        }
        self.go_on_alone().await
    }

    /// As [`alone`](Self::alone), for a phase that is too rare to have a say in how many tasks share the pass.
    pub(super) async fn go_on_alone(&mut self) -> Result<()> {
        if !self.is_alone {
            self.ask(Request::Alone).await?;
            self.is_alone = true;
        }
        Ok(())
    }

    /// Waits for the scheduler. A task that holds more than was reserved for it fails here, on every node alike.
    pub(super) async fn ask(&mut self, request: Request) -> Result<Answer> {
        if let Allowance::Limited { job, source } = &self.job.allowance
            && self.meter.has_passed(if self.job.is_forked { source } else { job })
        {
            return Err(Error::Failed(
                "the algorithm made containers that it does not make on the empty graph, so no memory was \
                 reserved for them; its author must make them whatever the graph holds"
                    .into(),
            ));
        }
        Ok(self.job.session.tasks.ask(self.task, request).await)
    }

    /// Waits for the network, for an operation that no other task can share and that holds so many bytes a vertex.
    pub(super) async fn take_turn(&mut self, scratch_bytes: usize) -> Result<Arc<Session>> {
        self.meter.note(|reading| {
            reading.scratch_bytes = reading.scratch_bytes.max(scratch_bytes);
            if !self.is_alone {
                reading.limit_lanes(1);
            }
        });
        self.ask(Request::Turn).await?;
        Ok(self.job.session.clone())
    }

    fn usage(&self, cost: Cost) -> Usage {
        match self.is_alone {
            true => Usage { own: Cost::default(), shared: [cost; WIDTHS.len()] },
            false => Usage { own: cost, ..Usage::default() },
        }
    }

    fn charge(&self, cost: Cost) -> Charge {
        self.meter.charge(self.usage(cost))
    }

    fn note_format(&self, widest: Option<Format>) {
        self.meter.note(|reading| reading.widest_format = reading.widest_format.max(widest));
        if widest == Some(Format::Wide) {
            self.job.session.watches_accuracy.store(true, Relaxed);
        }
    }
}

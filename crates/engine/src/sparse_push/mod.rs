//! A superstep in which a frontier sends messages that cannot be merged, and vertices act on each as it arrives.
//!
//! Messages travel as they are, and only equal ones on one message slot become one, with a count. Mirrors store
//! nothing. The frontier's [`senders`] are listed first. If they are few, their messages are delivered on this node
//! ([`local`]) at once, which may make more senders: a *local cascade*. Then [`traffic`] [`walk`]s the senders' rows, [`sort`]s
//! their messages by slot and sends them, and hands those that arrive to the [`receivers`].

mod local;
mod protocol;
mod receivers;
mod senders;
mod sort;
mod traffic;
mod walk;

use bytemuck::{Pod, Zeroable};

use self::local::deliver_locally;
pub use self::protocol::{Edges, Protocol, Pushed};
use self::receivers::Receivers;
use self::senders::{Sender, WEIGHT, least_urgency_to_send, tasks};
pub(crate) use self::sort::sort;
use self::traffic::PushTraffic;
use crate::bits::Bits;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Merge;
use crate::state::Table;

/// A local cascade runs on for this many edges: about the time of a barrier between machines.
const BETWEEN_BARRIERS: usize = 1 << 20;

/// What the barrier tells of the frontier.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Frontier {
    /// It saturates.
    members: u32,
    /// Of its most urgent message.
    urgency: u32,
}

impl Merge for Frontier {
    const NOTHING: Self = Self { members: 0, urgency: 0 };

    fn merge(self, other: Self) -> Self {
        Self { members: self.members.saturating_add(other.members), urgency: self.urgency.max(other.urgency) }
    }
}

/// The arguments of [`Graph::sparse_push`](crate::Graph::sparse_push).
pub(crate) struct SparsePush<'a, P: Protocol> {
    pub protocol: &'a P,
    pub table: &'a Table<P::State, P::Items>,
    pub frontier: &'a Bits,
    pub targets: &'a Bits,
    pub budget: u64,
}

impl<P: Protocol> SparsePush<'_, P> {
    /// What the list of senders takes for each vertex, with room to grow.
    pub const SCRATCH_BYTES: usize = size_of::<Sender<P::Message>>() * 4 / 3;

    pub async fn run(self, engine: &mut Engine, subgraph: &Subgraph, confines: bool) -> Result<Pushed> {
        let total = match engine.begin().await? {
            Some(total) => total,
            None => {
                engine.confine(subgraph, confines).await?;
                self.superstep(engine).await?
            }
        };
        Ok(Pushed { frontier: total.members.into(), urgency: total.urgency as u8 })
    }

    async fn superstep(&self, engine: &mut Engine) -> Result<Frontier> {
        let context = engine.context.clone();
        let receivers = Receivers {
            context: &context,
            rows: &self.table.0,
            frontier: self.frontier,
            protocol: self.protocol,
        };
        let budget = self.budget / context.layout.numbering.nodes() as u64;
        let mut tally = Frontier::NOTHING;
        let is_only_node = context.layout.numbering.nodes() == 1;
        let mut cascaded = Vec::new();
        let mut edges_left = BETWEEN_BARRIERS;
        let senders = loop {
            let senders = self.take_senders(engine, budget, &mut tally);
            let cost: usize = senders.iter().flatten().map(Sender::cost).sum();
            let is_last = cost == 0 || cost > edges_left || u64::from(tally.members) > budget;
            if is_last && !is_only_node {
                // One walk over their rows serves both this node and the others.
                break senders;
            }
            deliver_locally(&senders, cost, self.targets, &receivers, &engine.stripes);
            if is_last {
                break Vec::new();
            }
            edges_left -= cost;
            if !is_only_node {
                cascaded.extend(senders.into_iter().flatten());
            }
        };

        let tally = engine.tally(tally);
        let new_here = senders.iter().flat_map(|list| tasks(list, WEIGHT, true));
        let traffic = PushTraffic {
            layout: &context.layout,
            plan: &engine.plan,
            stripes: &engine.stripes,
            confinement: &engine.confinement,
            targets: self.targets,
            receivers: &receivers,
            tasks: new_here.chain(tasks(&cascaded, WEIGHT, false)).collect(),
        };
        let total = engine.channel.exchange(&traffic, &[tally]).await?;
        Ok(engine.end(total[0]))
    }

    /// Takes those who need not wait out of the frontier, and lists their messages. Adds to `tally`.
    fn take_senders(
        &self,
        engine: &mut Engine,
        budget: u64,
        tally: &mut Frontier,
    ) -> Vec<Vec<Sender<P::Message>>> {
        let Self { protocol, table, frontier, .. } = *self;
        let members = frontier.count(0..engine.context.masters());
        let mut least_urgency = 0;
        if members as u64 > budget {
            let urgencies = engine.fold(
                frontier,
                || [0; 256],
                |counts, v| {
                    let message = protocol.send(&mut table.get(v), table.row(v));
                    counts[usize::from(protocol.urgency(message))] += 1;
                },
            );
            least_urgency = least_urgency_to_send(&urgencies, budget);
        }
        let senders = engine.fold(frontier, Vec::new, |senders, v| {
            let mut state = table.get(v);
            let message = protocol.send(&mut state, table.row(v));
            if protocol.urgency(message) >= least_urgency {
                table.set(v, state);
                frontier.remove(v.master);
                senders.push(Sender::new(v, message));
            }
        });
        if least_urgency == 0 {
            // Removing leaves the set's summary as it was, and later scans would pay for that.
            engine.clear(&[frontier]);
        }
        let urgencies = senders.iter().flatten().map(|sender| u32::from(protocol.urgency(sender.message)));
        tally.urgency = urgencies.fold(tally.urgency, u32::max);
        tally.members = tally.members.saturating_add(members.try_into().unwrap_or(u32::MAX));
        senders
    }
}

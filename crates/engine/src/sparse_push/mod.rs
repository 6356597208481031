//! A superstep in which vertices send messages that cannot be merged, and act on each as it arrives.
//!
//! Messages travel as they are, and only equal ones on one message slot become one, with a count. Mirrors store
//! nothing. The [`senders`] are listed first. Then [`traffic`] reads their rows, [`sort`](mod@sort)s their messages by
//! slot and sends them, and hands those that arrive to the [`receivers`]. Within a node it may [`pull`] instead.

mod protocol;
mod pull;
mod receivers;
mod senders;
mod sort;
mod traffic;

pub use self::protocol::{Edges, Protocol};
use self::receivers::Receivers;
use self::senders::{Sender, tasks};
pub(crate) use self::sort::sort;
use self::traffic::PushTraffic;
use crate::bits::Bits;
use crate::cells::Cells;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Or;
use crate::state::Table;

/// The arguments of [`Graph::sparse_push`](crate::Graph::sparse_push).
pub(crate) struct SparsePush<'a, P: Protocol> {
    pub protocol: &'a P,
    pub table: &'a Table<P::State, P::Item>,
    pub senders: &'a Bits,
    pub targets: &'a Bits,
}

impl<P: Protocol> SparsePush<'_, P> {
    /// What the list of senders takes for each vertex, with room to grow, and the messages that are pulled.
    pub const SCRATCH_BYTES: usize = size_of::<Sender<P::Message>>() * 4 / 3 + size_of::<P::Message>();

    pub async fn run(self, engine: &mut Engine, subgraph: &Subgraph, confines: bool) -> Result<bool> {
        let total = match engine.begin().await? {
            Some(total) => total,
            None => {
                engine.confine(subgraph, confines).await?;
                self.superstep(engine).await?
            }
        };
        Ok(total != Or(0))
    }

    async fn superstep(&self, engine: &mut Engine) -> Result<Or<u8>> {
        let Self { protocol, table, targets, .. } = *self;
        let context = engine.context.clone();
        let receivers = Receivers { context: &context, rows: &table.0, protocol };
        let masters = context.masters();
        let sending = self.senders.count(0..masters);
        let pulled = (2 * sending > masters).then(|| Cells::new(masters, masters, &context.workers));
        let pushes = pulled.is_none() || context.layout.marks() > masters;
        let senders = engine.fold(self.senders, Vec::new, |lists, v| {
            let mut state = table.get(v);
            let message = protocol.send(&mut state, table.row(v));
            table.set(v, state);
            if let Some(pulled) = &pulled {
                // SAFETY: the vertex is lent to this thread.
                unsafe { pulled.share()[v.master].set(message) }
            }
            if pushes {
                senders::push(lists, Sender::new(v, message));
            }
        });
        let has_sent = sending > 0;
        if let Some(pulled) = &pulled {
            pull::pull(engine, &receivers, [self.senders, targets], pulled);
        }

        let tally = engine.tally(Or(has_sent.into()));
        let traffic = PushTraffic {
            layout: &context.layout,
            plan: &engine.plan,
            stripes: &engine.stripes,
            confinement: &engine.confinement,
            targets,
            has_pulled: pulled.is_some(),
            receivers: &receivers,
            tasks: senders.iter().flatten().flat_map(|list| tasks(list)).collect(),
        };
        let total = engine.channel.exchange(&traffic, &[tally]).await?;
        Ok(engine.end(total[0]))
    }
}

//! One superstep along the edges, for all the tasks that share it.
//!
//! [`lanes`] first gathers what the tasks send into one update for each vertex. The superstep then has two halves:
//!
//! 1. [`remote`]: a value is sent down each message slot that has one. On arrival it is merged into its master's
//!    inbox, or stored in its read copy.
//! 2. [`local`]: after the barrier, the values of masters and read copies reach the masters next to them.
//!
//! For each half, each node chooses for itself whether to [`push`] from the vertices that send or to [`pull`] into
//! those that might receive, so no barrier is spent on agreeing. Last, [`lanes`] tells each task which of its targets
//! were reached. Beforehand, [`confine`] may have found message slots that no task needs.

mod confine;
mod lanes;
mod local;
mod pull;
mod push;
mod remote;
mod rows;
pub(crate) mod sieve;
mod step;

use std::ptr::NonNull;

use futures::future::BoxFuture;
use phantom_transport::Broken;

pub(crate) use self::confine::Confine;
use self::lanes::Gathered;
pub(crate) use self::lanes::Participant;
use self::remote::RemoteHalf;
use self::step::Superstep;
use crate::buffers::Buffers;
use crate::direction::Direction;
use crate::engine::{Engine, Tally};
use crate::update::Update;

/// If fewer than one in this many masters send, uniting the lanes' targets would cost more than it could save.
const TOO_FEW_TO_AIM: usize = 512;

/// Buffers of any type of update, with the superstep that was compiled for that type.
pub(crate) trait Kernel: Send + Sync {
    /// Where the outboxes and the inboxes begin. Each holds a row of lanes for every master.
    fn rows(&self) -> [NonNull<u8>; 2];

    /// The memory that it has used.
    fn size(&self) -> usize;

    /// Carries what the participants send to their targets, and gives the barrier's tally. `is_repeat` promises that
    /// the last superstep had the same lanes and graphs, and that no other lane has been used since before it.
    fn superstep<'a>(
        &'a self,
        engine: &'a mut Engine,
        direction: Direction,
        participants: &'a [Participant<'a>],
        is_repeat: bool,
    ) -> BoxFuture<'a, Result<Tally, Broken>>;
}

impl<U: Update> Kernel for Buffers<U> {
    fn rows(&self) -> [NonNull<u8>; 2] {
        [self.outbox.start().cast(), self.inbox.start().cast()]
    }

    fn size(&self) -> usize {
        Buffers::size(self)
    }

    fn superstep<'a>(
        &'a self,
        engine: &'a mut Engine,
        direction: Direction,
        participants: &'a [Participant<'a>],
        is_repeat: bool,
    ) -> BoxFuture<'a, Result<Tally, Broken>> {
        Box::pin(async move {
            let context = engine.context.clone();
            let masters = context.masters();
            let sources: Vec<_> = participants.iter().map(|it| (it.lane, it.sending, it.subgraph)).collect();
            let Gathered { lanes, senders } = lanes::gather(self, engine, &sources, is_repeat);
            let tally = Tally { lanes, ..engine.tally() };
            engine.clear(&Vec::from_iter(participants.iter().map(|participant| participant.sending)));

            let targets = match participants {
                [only] => only.targets,
                _ if senders * TOO_FEW_TO_AIM < masters => &context.vertices,
                _ => lanes::unite_targets(self, engine, participants),
            };

            let (step, channel) = Superstep::new(engine, self, targets, direction.flows(), senders);
            let total = channel.exchange(&RemoteHalf::prepare(&step), &[tally]).await?;
            self.reached.clear_from(masters);
            step.flows.iter().for_each(|&flow| step.deliver(flow));
            engine.clear(&[&self.sending]);
            self.sending.clear_from(masters);

            lanes::distribute(self, engine, participants);
            Ok(total[0])
        })
    }
}

//! Handing messages to the vertices that they are for.

use bytemuck::{Pod, Zeroable};

use super::protocol::Protocol;
use crate::cells::AHEAD;
use crate::scatter::{Sink, Staging, Stripes};
use crate::state::table::Rows;
use crate::vertex::Context;

/// A message as it travels, with how many more senders sent the same one.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct Repeated<M> {
    pub message: M,
    pub repeats: u16,
}

/// The vertices of this node, as a sparse push's messages change them. The pass's lock is held while it lives.
pub(super) struct Receivers<'a, P: Protocol> {
    pub context: &'a Context,
    pub rows: &'a Rows<P::State, P::Item>,
    pub protocol: &'a P,
}

impl<P: Protocol> Receivers<'_, P> {
    /// A way to give masters any `message`, by its position. Without `stripes`, no other thread may be at work.
    pub fn staging<'a, F: Fn(u32) -> Repeated<P::Message> + Copy>(
        &'a self,
        message: F,
        stripes: Option<&'a Stripes>,
    ) -> Staging<'a, Delivery<'a, P, F>> {
        Staging::to(Delivery { receivers: self, message }, stripes)
    }
}

pub(super) struct Delivery<'a, P: Protocol, F> {
    receivers: &'a Receivers<'a, P>,
    message: F,
}

impl<P: Protocol, F: Fn(u32) -> Repeated<P::Message> + Copy> Sink for Delivery<'_, P, F> {
    #[inline]
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        let Receivers { context, rows, protocol } = *self.receivers;
        let message_at = self.message;
        // SAFETY: only these masters are read or changed, and with their stripe locked or no other thread at work.
        let rows = unsafe { rows.share(context) };
        // A row is found through its head, so heads are loaded twice as far ahead as rows.
        let load_head = |&(master, _): &(u32, u32)| rows.prefetch_head(master as usize);
        let load_item = |&(master, position): &(u32, u32)| {
            rows.prefetch_item(master as usize, |state| protocol.column(state, message_at(position).message));
        };
        updates.iter().take(AHEAD).for_each(load_head);
        let _lock = lock();
        updates.iter().take(AHEAD / 2).for_each(load_item);
        for (i, &(master, position)) in updates.iter().enumerate() {
            updates.get(i + AHEAD).into_iter().for_each(load_head);
            updates.get(i + AHEAD / 2).into_iter().for_each(load_item);
            let Repeated { message, repeats } = message_at(position);
            let copies = u32::from(repeats) + 1;
            rows.change(master as usize, |state, row| protocol.receive(state, row, message, copies));
        }
    }
}

//! If most of a node's vertices send, each reads the messages of its neighbours there, and only the others' are pushed.
//!
//! A push goes at random to a vertex's value and to its row, under a lock. A pull goes at random only to the message.

use phantom_format::groups::GROUP;
use phantom_layout::Entry;
use phantom_runtime::prefetch;

use super::protocol::Protocol;
use super::receivers::Receivers;
use crate::bits::Bits;
use crate::cells::{AHEAD, Cells};
use crate::engine::Engine;

/// About so many edges are listed before their messages are read, which lets those reads overlap.
const BATCH: usize = 2048;

/// Gives the `targets` the `messages`, which are by master, of those of their neighbours on this node that are `senders`.
pub(super) fn pull<P: Protocol>(
    engine: &mut Engine,
    receivers: &Receivers<P>,
    [senders, targets]: [&Bits; 2],
    messages: &Cells<P::Message>,
) {
    let Receivers { context, rows, protocol } = *receivers;
    let masters = context.masters();
    let do_all_send = senders.count(0..masters) == context.layout.numbering.vertices();
    engine.sweep(targets, &|run| {
        // SAFETY: nothing writes the messages, and this thread changes only the masters of its run.
        let (messages, rows) = unsafe { (messages.share(), rows.share(context)) };
        let is_sender = senders.test();
        let deliver = |listed: &mut Listed| {
            let Listed { from, len, ends } = listed;
            let mut start = 0;
            from[..AHEAD.min(*len)].iter().for_each(|&sender| prefetch(messages, sender as usize));
            for (master, end) in ends.drain(..) {
                rows.change(master, |state, row| {
                    for at in std::mem::replace(&mut start, end)..end {
                        prefetch(messages, from[at + AHEAD] as usize);
                        protocol.receive(state, row, messages[from[at] as usize].get(), 1);
                    }
                });
            }
            *len = 0;
        };
        let mut listed = Listed { from: vec![0; 2 * BATCH + GROUP + AHEAD], len: 0, ends: Vec::new() };
        let mut entries = vec![Entry::default(); BATCH + GROUP];
        run.for_each(targets, |v| {
            for flow in protocol.edges().flows() {
                let mut row = context.layout.sides[1 - flow.side].neighbours.row(v.master);
                while !row.is_empty() {
                    let count = row.unpack(&mut entries);
                    let mut len = listed.len;
                    for entry in &entries[..count] {
                        let counts = (entry.number() < masters) & !(flow.skip_mutual & entry.mutual());
                        listed.from[len] = entry.number() as u32;
                        len +=
                            usize::from(counts & (do_all_send || is_sender(entry.number().min(masters - 1))));
                    }
                    listed.len = len;
                    match listed.ends.last_mut() {
                        Some((master, end)) if *master == v.master => *end = listed.len,
                        _ => listed.ends.push((v.master, listed.len)),
                    }
                    if listed.len >= BATCH {
                        deliver(&mut listed);
                    }
                }
            }
        });
        deliver(&mut listed);
    });
}

/// Some edges whose messages are yet to be read.
struct Listed {
    /// The senders, of which the first `len` count.
    from: Vec<u32>,
    len: usize,
    /// Each receiver, and where its senders end.
    ends: Vec<(usize, usize)>,
}

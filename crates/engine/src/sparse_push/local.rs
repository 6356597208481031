//! Carrying messages from their senders' rows when there is no other node, so that they need no sorting.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::protocol::Protocol;
use super::receivers::{Receivers, Repeated};
use super::senders::{Sender, Task, WEIGHT, tasks};
use super::walk::{Block, Walk};
use crate::bits::Bits;
use crate::channel::WORTH_FORKING;
use crate::scatter::{Sink, Staging, Stripes};

/// Gives the senders' messages to the targets on this node. No other thread may be at work on the pass.
pub(super) fn deliver_locally<P: Protocol>(
    senders: &[Vec<Sender<P::Message>>],
    targets: &Bits,
    receivers: &Receivers<P>,
    stripes: &Stripes,
) {
    let workers = &receivers.context.workers;
    let cost: usize = senders.iter().flatten().map(Sender::cost).sum();
    let threads = (cost / WORTH_FORKING).clamp(1, workers.threads());
    let task_weight = (cost / threads / 8).clamp(WORTH_FORKING / 4, WEIGHT);
    let lists = senders.iter().filter(|list| !list.is_empty());
    let lists: Vec<_> = lists.map(|list| (list, tasks(list, task_weight), AtomicUsize::new(0))).collect();
    let next_thread = AtomicUsize::new(0);
    workers.fork(threads, || {
        // A thread must flush its staging whenever it goes on to another list, so each begins with a different one.
        let in_turn = lists.iter().cycle().skip(next_thread.fetch_add(1, Relaxed)).take(lists.len());
        for (list, tasks, next_task) in in_turn.filter(|(_, tasks, next)| next.load(Relaxed) < tasks.len()) {
            let list = &list[..];
            let message = |position: u32| Repeated { message: list[position as usize].message, repeats: 0 };
            let mut staging = receivers.staging(message, (threads > 1).then_some(stripes));
            while let Some(task) = tasks.get(next_task.fetch_add(1, Relaxed)) {
                stage_task(task, receivers, targets, &mut staging);
            }
        }
    });
}

/// Stages a task's messages, each by its sender's position in its list.
fn stage_task<P: Protocol>(
    task: &Task<P::Message>,
    receivers: &Receivers<P>,
    targets: &Bits,
    staging: &mut Staging<impl Sink>,
) {
    let layout = &*receivers.context.layout;
    let masters = layout.numbering.masters();
    let master = |sender: &Sender<P::Message>| sender.master as usize;
    for flow in receivers.protocol.edges().flows() {
        let neighbours = &layout.sides[flow.side].neighbours;
        let mut walk = Walk::new(|block| {
            stage(block, block.below(masters) & block.within(targets, flow.skip_mutual), staging)
        });
        neighbours.for_rows(
            task.senders,
            master,
            |row| task.part_of(row),
            |i, entries| walk.add(entries, (task.first + i) as u32),
        );
        walk.flush();
    }
}

/// Stages the message of each of a block's entries that `chosen` has a bit for.
#[inline]
pub(super) fn stage(block: Block, chosen: u64, staging: &mut Staging<impl Sink>) {
    block.pick(chosen).for_each(|(master, message)| staging.add(true, master.number(), message as usize));
}

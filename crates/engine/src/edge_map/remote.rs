//! The first half of a superstep: one value goes down each message slot that has any.
//!
//! If few vertices send, they push to their slots and mark them, and only marked slots are looked at. Otherwise every
//! slot pulls from the masters behind it.

use std::cell::Cell;
use std::convert::identity;
use std::sync::atomic::Ordering::Relaxed;

use phantom_format::pass::Copies;
use phantom_layout::Entry;
use phantom_runtime::prefetch;
use phantom_transport::Exchange;

use super::push::{PUSH_COST, Senders, weigh};
use super::rows::Rows;
use super::step::{Flow, Superstep};
use crate::bits::Bits;
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::merge::Merge;
use crate::plan::{Span, Stretch};
use crate::post::Letter;
use crate::scatter::Scatter;
use crate::wire::Batch;

/// A superstep's traffic.
pub(super) struct RemoteHalf<'a, U: Merge> {
    step: &'a Superstep<'a, U>,
    tasks: Vec<Task<'a>>,
    /// Whether the work is worth sharing among threads.
    heavy: bool,
}

/// The work of filling about one batch.
struct Task<'a> {
    flow: Flow,
    span: &'a Span,
    /// Whether a push has marked the slots that have a value. Otherwise every slot is looked at.
    marked: bool,
}

/// What a thread reuses from batch to batch.
pub(super) struct Scratch<U: Merge> {
    batch: Batch<U>,
    /// Terminals that have a value, with their masters.
    live: Vec<(u32, u32)>,
}

impl<U: Merge> Default for Scratch<U> {
    fn default() -> Self {
        Self { batch: Batch::default(), live: Vec::new() }
    }
}

impl<'a, U: Merge> RemoteHalf<'a, U> {
    /// Chooses between pushing and pulling for each flow, and does the pushing.
    pub fn prepare(step: &'a Superstep<'a, U>) -> Self {
        let mut tasks = Vec::new();
        let mut work = 0;
        let sending = &step.buffers.sending;
        for &flow in step.flows.iter().filter(|flow| !step.plan.spans[flow.side].is_empty()) {
            let (side, _) = step.sides(flow);
            let spans = step.plan.spans[flow.side].iter();
            let scanned = side.members.len() + side.terminal_count();
            // A push that only marks must be followed by a pull of each marked mirror, so it pays less often.
            let enough = scanned / PUSH_COST / if step.merges_in_place() { 1 } else { 8 };
            let sent = [&side.neighbours, &side.terminals_of].map(|lists| weigh(sending, lists, 0, enough));
            if sent[0] + sent[1] <= enough {
                step.mark(flow, sent);
                tasks.extend(Self::marked_tasks(step, flow));
                work += (sent[0] + sent[1]) * if step.merges_in_place() { 1 } else { 16 };
            } else {
                tasks.extend(spans.map(|span| Task { flow, span, marked: false }));
                work += scanned;
            }
        }
        Self { step, tasks, heavy: work >= WORTH_FORKING * 2 }
    }

    /// The traffic of a push that has marked its slots already, and was so much work.
    pub fn of_marked(step: &'a Superstep<'a, U>, work: usize) -> Self {
        let tasks = step.flows.iter().flat_map(|&flow| Self::marked_tasks(step, flow)).collect();
        Self { step, tasks, heavy: work >= WORTH_FORKING }
    }

    fn marked_tasks(step: &'a Superstep<'a, U>, flow: Flow) -> impl Iterator<Item = Task<'a>> {
        let reached = &step.buffers.reached;
        let proxies = step.sides(flow).0.mirror_proxies().start;
        let terminals = step.plan.first_terminal[flow.side];
        let marked =
            step.plan.spans[flow.side].iter().filter(move |Span { mirrors, terminals: span, .. }| {
                reached.any(proxies + mirrors.rows.start..proxies + mirrors.rows.end)
                    || reached.any(terminals + span.start..terminals + span.end)
            });
        marked.map(move |span| Task { flow, span, marked: true })
    }

    /// Calls `send` with each mirror of a task that has a value.
    #[inline]
    fn produce_mirrors(&self, Task { flow, span, marked }: &Task, mut send: impl FnMut(usize, U)) {
        let step = self.step;
        let piece = &span.mirrors;
        let reached = &step.buffers.reached;
        let (side, _) = step.sides(*flow);
        let first = side.mirror_proxies().start;
        if piece.rows.is_empty() {
            return;
        }
        if !marked || !step.merges_in_place() {
            let rows = if *marked { Some(reached) } else { step.confinement.slots.as_ref() }
                .map_or(Rows::Every, |marks| Rows::In(marks, first));
            step.pull(&side.members, piece, rows, *flow, send);
        } else if piece.entries.start == side.members.span(piece.rows.clone()).start {
            // A hub's row is several pieces but has one inbox, which goes with the first of them.
            // SAFETY: the push has ended, and arrivals write only masters' inboxes.
            let inbox = unsafe { step.buffers.inbox.share() };
            let proxies = first + piece.rows.start..first + piece.rows.end;
            reached.for_each(proxies, |proxy| send(proxy - first, inbox[proxy].get()));
        }
    }

    /// Calls `send` with each terminal of a task whose master sends.
    #[inline]
    fn produce_terminals(&self, task: &Task, live: &mut Vec<(u32, u32)>, mut send: impl FnMut(usize, U)) {
        let step = self.step;
        let flow = task.flow;
        let terminals = task.span.terminals.clone();
        let (side, _) = step.sides(flow);
        let first = step.plan.first_terminal[flow.side];
        if task.marked {
            live.clear();
            step.buffers.reached.for_each(first + terminals.start..first + terminals.end, |bit| {
                let master = side.terminals.get(bit - first).number();
                live.push(((bit - first) as u32, master as u32));
            });
        } else {
            let sending = step.buffers.sending.test();
            let is_live = step.confinement.is_live();
            let mut len = 0;
            live.resize(terminals.len(), (0, 0));
            side.terminals.for_each(terminals, |terminal, master| {
                live[len] = (terminal as u32, master.number() as u32);
                len += usize::from(
                    sending(master.number())
                        & is_live(first + terminal)
                        & !(flow.skip_mutual & master.mutual()),
                );
            });
            live.truncate(len);
        }
        // SAFETY: arrivals write only mirrors' outboxes, and these are masters'.
        let outbox = unsafe { step.buffers.outbox.share() };
        for (i, &(terminal, master)) in live.iter().enumerate() {
            live.get(i + AHEAD).into_iter().for_each(|&(_, later)| prefetch(outbox, later as usize));
            send(terminal as usize, outbox[master as usize].get());
        }
    }
}

impl<U: Merge> Traffic for RemoteHalf<'_, U> {
    type Scratch = Scratch<U>;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.heavy
    }

    fn produce(&self, task: usize, Scratch { batch, live }: &mut Scratch<U>, exchange: &Exchange) {
        let task = &self.tasks[task];
        let step = self.step;
        let peer = task.span.peer;
        let (side, _) = step.sides(task.flow);
        let peer_slots = &side.peers[peer];
        batch.clear(step.flows.iter().position(|flow| flow.side == task.flow.side).unwrap_or_default());

        // The slots to one peer are numbered from its first mirror, and its terminals follow.
        self.produce_mirrors(task, |mirror, value| {
            batch.add(mirror - peer_slots.mirrors.start, value, peer, exchange);
        });
        let terminal_to_slot = peer_slots.mirrors.len().wrapping_sub(peer_slots.mirrored.start);
        self.produce_terminals(task, live, |terminal, value| {
            let slot = terminal.wrapping_add(terminal_to_slot);
            let along = step.along_phantom.filter(|_| terminal >= peer_slots.phantoms.start);
            let value = along.map_or(value, |along| along(task.flow.side, terminal, value));
            if along.is_none() || value != U::NOTHING {
                batch.add(slot, value, peer, exchange);
            }
        });
        batch.send(peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], Scratch { batch, .. }: &mut Scratch<U>, alone: bool) {
        batch.decode(bytes);
        match self.step.heard {
            Some(heard) => self.note_slots(from, batch, heard),
            None => self.absorb(from, batch, alone),
        }
    }
}

impl<U: Merge> RemoteHalf<'_, U> {
    /// Adds the marks of a batch's slots to a set, and shows its values to no vertex.
    fn note_slots(&self, from: usize, batch: &Batch<U>, heard: &Bits) {
        let side = 1 - self.step.flows[batch.tag].side;
        let mut heard = heard.appender();
        for &slot in &batch.slots {
            heard.insert(Letter { peer: from as u32, slot, value: () }.mark(self.step.layout, side));
        }
    }

    /// Merges a batch's values into their masters' inboxes, or stores them in their read copies.
    fn absorb(&self, from: usize, batch: &mut Batch<U>, alone: bool) {
        let step = self.step;
        let flow = self.step.flows[batch.tag];
        let side = step.sides(flow).1;
        let stretches = Stretch::split(&batch.slots, &side.peers[from]);
        let values = Cell::from_mut(&mut batch.values[..]).as_slice_of_cells();
        let wanted = step.targets.test();
        let counts = |master: Entry| wanted(master.number()) & !(flow.skip_mutual & master.mutual());
        // SAFETY: only scatters like this one touch masters' inboxes before the barrier.
        let mut scatter = unsafe { Scatter::new(step.buffers, values, (!alone).then_some(step.stripes)) };
        for stretch in stretches {
            let slots = &batch.slots[stretch.positions.clone()];
            let ends = stretch.positions.clone().zip(slots.iter().map(|&slot| stretch.end(slot)));
            if !stretch.mirrors {
                for (position, terminal) in ends {
                    let master = side.terminals.get(terminal).number();
                    scatter.add(wanted(master), master, position);
                }
            } else if step.copies == Copies::Streamed {
                side.members.for_rows(
                    slots,
                    |&slot| stretch.end(slot),
                    identity,
                    |i, members| {
                        let position = stretch.positions.start + i;
                        members.for_each(|member| scatter.add(counts(member), member.number(), position));
                    },
                );
            } else {
                // SAFETY: a read copy gets at most one value a superstep, and is read only after the barrier.
                let outbox = unsafe { step.buffers.outbox.share() };
                let mut sending = step.buffers.sending.appender();
                let first = side.mirror_proxies().start;
                for (position, mirror) in ends {
                    outbox[first + mirror].set(values[position].get());
                    sending.insert(first + mirror);
                }
            }
        }
    }
}

impl<U: Merge> Superstep<'_, U> {
    /// Whether a push merges into the mirrors' inboxes. If not, it marks them, and each pulls from its members.
    fn merges_in_place(&self) -> bool {
        self.copies == Copies::Stored
    }

    /// Pushes from the senders to their merging mirrors, and marks every slot that has a value.
    fn mark(&self, flow: Flow, [to_proxies, to_terminals]: [usize; 2]) {
        let (side, _) = self.sides(flow);
        let masters = self.masters();
        let is_live = self.confinement.is_live();
        let counts = |proxy: Entry| is_live(proxy.number()) & !(flow.skip_mutual & proxy.mutual());
        let senders = Senders {
            lists: &side.neighbours,
            pieces: &self.plan.neighbours[flow.side],
            first: 0,
            weight: to_proxies,
        };
        self.push(senders, self.merges_in_place(), |scatter, sender, proxies| {
            proxies.for_each(|proxy| {
                scatter.add((proxy.number() >= masters) & counts(proxy), proxy.number(), sender)
            });
        });
        if self.merges_in_place() {
            self.buffers.mirrors_merging[flow.side].store(side.mirror_proxies().len(), Relaxed);
        }
        self.mark_terminals(flow, to_terminals);
    }

    /// Marks the terminals of the senders, which are about so many.
    pub(super) fn mark_terminals(&self, flow: Flow, to_terminals: usize) {
        let (side, _) = self.sides(flow);
        let first = self.plan.first_terminal[flow.side];
        let is_live = self.confinement.is_live();
        let counts = |it: Entry| is_live(first + it.number()) & !(flow.skip_mutual & it.mutual());
        let senders = Senders {
            lists: &side.terminals_of,
            pieces: &self.plan.terminals_of[flow.side],
            first: 0,
            weight: to_terminals,
        };
        self.push(senders, false, |scatter, _, terminals| {
            terminals.for_each(|terminal| scatter.add(counts(terminal), first + terminal.number(), 0));
        });
    }
}

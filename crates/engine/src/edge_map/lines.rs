//! The first half of a superstep: one value down each line that has any.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;

use phantom_layout::{Entry, Packed, PeerSlots};
use phantom_runtime::prefetch;
use phantom_transport::Exchange;

use super::pull::Rows;
use super::push::{Senders, push_cost, weigh};
use super::step::{Flow, Superstep};
use crate::plan::{Span, Stretch};

use crate::cells::AHEAD;
use crate::pass::Copies;
use crate::scatter::Scatter;
use crate::state::Wave;
use crate::superstep::{Traffic, WORTH_FORKING};
use crate::update::Update;
use crate::wire::Batch;

/// A superstep's traffic.
pub(super) struct Lines<'a, U: Update> {
    step: &'a Superstep<'a, U>,
    tasks: Vec<Task<'a>>,
    heavy: bool,
}

struct Task<'a> {
    flow: Flow,
    span: &'a Span,
    /// Whether a push has marked the lines that have a value. Otherwise every line is looked at.
    marked: bool,
}

/// What a thread reuses from batch to batch.
pub(super) struct Scratch<U: Update> {
    pub batch: Batch<U>,
    /// Terminals that have a value, with their owners.
    live: Vec<(u32, u32)>,
}

impl<U: Update> Default for Scratch<U> {
    fn default() -> Self {
        Self { batch: Batch::default(), live: Vec::new() }
    }
}

impl<'a, U: Update> Lines<'a, U> {
    pub fn prepare(step: &'a Superstep<'a, U>) -> Self {
        let (mut tasks, mut work) = (Vec::new(), 0);
        let (sending, reached) = (&step.boxes.sending, &step.boxes.reached.0);
        for &flow in step.flows.iter().filter(|flow| !step.plan.spans[flow.side].is_empty()) {
            let (side, _) = step.sides(flow);
            let spans = step.plan.spans[flow.side].iter();
            let scanned = side.members.len() + side.terminal_count();
            let enough = scanned / push_cost::<U>() / if step.merges_in_place() { 1 } else { 8 };
            let sent = [&side.neighbours, &side.terminals_of].map(|lists| weigh(sending, lists, 0, enough));
            if sent[0] + sent[1] <= enough {
                step.mark(flow, sent);
                let (slots, terminals) = (side.mirror_proxies().start, step.plan.first_terminal[flow.side]);
                let marked = spans.filter(|Span { mirrors, terminals: span, .. }| {
                    reached.any(slots + mirrors.rows.start..slots + mirrors.rows.end)
                        || reached.any(terminals + span.start..terminals + span.end)
                });
                tasks.extend(marked.map(|span| Task { flow, span, marked: true }));
                work += (sent[0] + sent[1]) * if step.merges_in_place() { 1 } else { 16 };
            } else {
                tasks.extend(spans.map(|span| Task { flow, span, marked: false }));
                work += scanned;
            }
        }
        Self { step, tasks, heavy: work >= WORTH_FORKING * 2 }
    }

    #[inline]
    fn produce_mirrors(&self, Task { flow, span, marked }: &Task, mut send: impl FnMut(usize, U::Wire)) {
        let (step, piece, reached) = (self.step, &span.mirrors, &*self.step.boxes.reached.0);
        let (side, _) = step.sides(*flow);
        let first = side.mirror_proxies().start;
        if piece.rows.is_empty() {
            return;
        }
        if !marked || !step.merges_in_place() {
            let rows = if *marked { Some(reached) } else { step.confinement.lines.as_ref() }
                .map_or(Rows::Every, |marks| Rows::In(marks, first));
            step.pull(&side.members, piece, rows, *flow, step.everyone, |mirror, total| {
                send(mirror, total.pack())
            });
        } else if piece.entries.start == side.members.span(piece.rows.clone()).start {
            // A hub's row is several pieces but has one inbox, which goes with the first of them.
            // SAFETY: the push has ended, and arrivals write only owners' inboxes.
            let inbox = unsafe { step.boxes.inbox.share() };
            let slots = first + piece.rows.start..first + piece.rows.end;
            reached.for_each(slots, |slot| send(slot - first, inbox[slot].get().pack()));
        }
    }

    #[inline]
    fn produce_terminals(
        &self,
        task: &Task,
        live: &mut Vec<(u32, u32)>,
        mut send: impl FnMut(usize, U::Wire),
    ) {
        let (step, flow, terminals) = (self.step, task.flow, task.span.terminals.clone());
        let (side, _) = step.sides(flow);
        let first = step.plan.first_terminal[flow.side];
        if task.marked {
            live.clear();
            step.boxes.reached.0.for_each(first + terminals.start..first + terminals.end, |bit| {
                let owner = if size_of::<U>() == 0 { 0 } else { side.terminals.get(bit - first).number() };
                live.push(((bit - first) as u32, owner as u32));
            });
        } else {
            let (sending, is_live, mut len) = (step.boxes.sending.test(), step.confinement.is_live(), 0);
            live.resize(terminals.len(), (0, 0));
            for (terminal, owner) in terminals.clone().zip(side.terminals.range(terminals)) {
                live[len] = (terminal as u32, owner.number() as u32);
                len += usize::from(
                    sending(owner.number())
                        & is_live(first + terminal)
                        & !(flow.skip_mutual & owner.mutual()),
                );
            }
            live.truncate(len);
        }
        // SAFETY: arrivals write only mirrors' outboxes, and these are owners'.
        let outbox = unsafe { step.boxes.outbox.share() };
        for (i, &(terminal, owner)) in live.iter().enumerate() {
            live.get(i + AHEAD).into_iter().for_each(|&(_, later)| prefetch(outbox, later as usize));
            send(terminal as usize, outbox[owner as usize].get());
        }
    }
}

impl<U: Update> Traffic for Lines<'_, U> {
    type Scratch = Scratch<U>;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.heavy
    }

    fn produce(&self, task: usize, scratch: &mut Scratch<U>, exchange: &Exchange) {
        let tag = self.step.flows.iter().position(|flow| flow.side == self.tasks[task].flow.side);
        self.produce_for(task, self.peer(task), tag.unwrap_or_default(), scratch, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], Scratch { batch, .. }: &mut Scratch<U>, alone: bool) {
        batch.decode(bytes);
        let (step, flow) = (self.step, self.step.flows[batch.tag]);
        let (_, side) = step.sides(flow);
        if let Some(listener) = step.listener {
            for stretch in Stretch::split(&batch.lines, &side.peers[from]) {
                let first = if stretch.mirrors {
                    side.mirror_proxies().start
                } else {
                    step.plan.first_terminal[1 - flow.side]
                };
                let positions = stretch.positions.clone();
                listener(
                    first.wrapping_add(stretch.end(0)),
                    &batch.lines[positions.clone()],
                    &batch.values[positions],
                );
            }
            return;
        }
        self.absorb(batch, &side.peers[from], &side.terminals, alone);
    }
}

impl<U: Update> Lines<'_, U> {
    pub fn peer(&self, task: usize) -> usize {
        self.tasks[task].span.peer
    }

    pub fn produce_for(
        &self,
        task: usize,
        peer: usize,
        tag: usize,
        Scratch { batch, live, .. }: &mut Scratch<U>,
        exchange: &Exchange,
    ) {
        let task = &self.tasks[task];
        let side = self.step.sides(task.flow).0;
        let link = &side.peers[task.span.peer];
        batch.clear(tag);
        let (mirrors, terminals) = (link.mirrors.start, link.mirrored.start.wrapping_sub(link.mirrors.len()));
        let (trim, first_mirror) = (self.step.confinement.trim::<U>(), side.mirror_proxies().start);
        self.produce_mirrors(task, |mirror, value| {
            batch.add(mirror - mirrors, trim(first_mirror + mirror, value), peer, exchange);
        });
        let first_terminal = self.step.plan.first_terminal[task.flow.side];
        self.produce_terminals(task, live, |terminal, value| {
            batch.add(
                terminal.wrapping_sub(terminals),
                trim(first_terminal + terminal, value),
                peer,
                exchange,
            );
        });
        batch.send(peer, exchange);
    }

    /// Takes in the values on some lines of a link.
    pub fn absorb(&self, batch: &mut Batch<U>, link: &PeerSlots, terminals: &Packed, alone: bool) {
        let (step, flow) = (self.step, self.step.flows[batch.tag]);
        let (side, stretches) = (step.sides(flow).1, Stretch::split(&batch.lines, link));
        let (values, wanted) =
            (Cell::from_mut(&mut batch.values[..]).as_slice_of_cells(), step.targets.test());
        let counts = |owner: Entry| wanted(owner.number()) & !(flow.skip_mutual & owner.mutual());
        // SAFETY: only scatters like this one touch owners' inboxes before the barrier.
        let mut scatter = unsafe { Scatter::new(step.boxes, values, (!alone).then_some(step.stripes)) };
        for stretch in stretches {
            let lines = &batch.lines[stretch.positions.clone()];
            let ends = stretch.positions.clone().zip(lines.iter().map(|&line| stretch.end(line)));
            if !stretch.mirrors {
                for (position, terminal) in ends {
                    let owner = terminals.get(terminal).number();
                    scatter.add(wanted(owner), owner, position);
                }
            } else if step.copies == Copies::Streamed {
                for (position, mirror) in ends {
                    side.members
                        .row(mirror)
                        .for_each(|member| scatter.add(counts(member), member.number(), position));
                }
            } else {
                // SAFETY: a read copy gets at most one value a superstep, and is read only after the barrier.
                let (outbox, mut sending) =
                    (unsafe { step.boxes.outbox.share() }, step.boxes.sending.appender());
                let first = side.mirror_proxies().start;
                for (position, mirror) in ends {
                    outbox[first + mirror].set(values[position].get());
                    sending.insert(first + mirror);
                }
            }
        }
    }
}

impl<U: Update> Superstep<'_, U> {
    /// Whether a push merges into the mirrors' inboxes. If not, it marks them, and each pulls from its members.
    fn merges_in_place(&self) -> bool {
        size_of::<U>() == 0 || (self.copies == Copies::Stored && Wave::<U>::MERGED_IN_PLACE)
    }

    /// Pushes from the senders to their merging mirrors, and marks every line that has a value.
    fn mark(&self, flow: Flow, [near, far]: [usize; 2]) {
        let (side, _) = self.sides(flow);
        let (owners, first) = (self.owners(), self.plan.first_terminal[flow.side]);
        let is_live = self.confinement.is_live();
        let counts = |first: usize, entry: Entry| {
            is_live(first + entry.number()) & !(flow.skip_mutual & entry.mutual())
        };
        let senders =
            Senders { lists: &side.neighbours, pieces: &self.plan.near[flow.side], first: 0, weight: near };
        self.push(senders, self.merges_in_place(), |scatter, sender, slots| {
            slots.for_each(|slot| {
                scatter.add((slot.number() >= owners) & counts(0, slot), slot.number(), sender)
            });
        });
        let senders =
            Senders { lists: &side.terminals_of, pieces: &self.plan.far[flow.side], first: 0, weight: far };
        self.push(senders, false, |scatter, _, terminals| {
            terminals.for_each(|terminal| scatter.add(counts(first, terminal), first + terminal.number(), 0));
        });
        if self.merges_in_place() {
            self.boxes.copied[flow.side][1].store(side.mirror_proxies().len() * size_of::<U>(), Relaxed);
        }
    }
}

//! The same superstep with a function of each edge. It always pushes, since a pull would read the value of every edge.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_format::pass::Copies;
use phantom_layout::{Beside, EdgeValues, Lists, Piece};

use super::push::weigh;
use super::remote::RemoteHalf;
use super::rows::Rows;
use super::step::{Flow, Superstep};
use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::cells::AHEAD;
use crate::channel::WORTH_FORKING;
use crate::edge::Edge;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::{Merge, Or};
use crate::scatter::Scatter;

/// So many edges are listed before their values are read, which lets those reads overlap.
const BATCH: usize = 8192;

/// The values of the edges, and what they do to a message.
pub(crate) struct Along<'a, F> {
    pub values: &'a EdgeValues,
    pub numbers: &'a Beside<u32>,
    pub change: F,
}

/// Lists with a row for each proxy from the `first` on, and the numbers beside them.
struct Numbered<'a> {
    lists: &'a Lists,
    pieces: &'a [Piece],
    first: usize,
    numbers: &'a [u32],
}

impl<F> Along<'_, F> {
    #[inline(always)]
    fn carry<U: Merge>(&self, message: U, number: u32) -> U
    where
        F: Fn(U, Edge) -> U,
    {
        let values = self.values;
        if values.has(number) { (self.change)(message, Edge { values, number }) } else { U::NOTHING }
    }
}

impl Engine {
    /// As [`edge_map`](Self::edge_map).
    pub async fn edge_map_along<U: Merge>(
        &mut self,
        buffers: &Buffers<U>,
        flows: &'static [Flow],
        targets: &Bits,
        edges: Along<'_, impl Fn(U, Edge) -> U + Sync>,
    ) -> Result<Or<u8>> {
        let masters = self.context.masters();
        self.clear(&[&buffers.reached]);
        let tally = self.tally(Or(u8::from(buffers.sending.any(0..masters))));
        let (step, channel) = Superstep::new(self, buffers, targets, flows);
        let along_phantom = |side: usize, terminal: usize, message| {
            edges.carry(message, edges.numbers.terminals[side][terminal])
        };
        let step = Superstep { copies: Copies::Stored, along_phantom: Some(&along_phantom), ..step };

        let mut work = 0;
        for &flow in flows {
            let side = step.sides(flow).0;
            let pieces = &step.plan.neighbours[flow.side];
            let numbers = &edges.numbers.neighbours[flow.side];
            work += step.push_along(Numbered { lists: &side.neighbours, pieces, first: 0, numbers }, &edges);
            buffers.mirrors_merging[flow.side].store(side.mirror_proxies().len(), Relaxed);
            let to_terminals = weigh(&buffers.sending, &side.terminals_of, 0, 2 * WORTH_FORKING);
            step.mark_terminals(flow, to_terminals);
            work += to_terminals;
        }
        let total = channel.exchange(&RemoteHalf::of_marked(&step, work), &[tally]).await?;
        buffers.reached.clear_from(masters);
        for &flow in flows {
            let side = step.sides(flow).1;
            let pieces = &step.plan.members[1 - flow.side];
            let numbers = &edges.numbers.members[1 - flow.side];
            let first = side.mirror_proxies().start;
            step.push_along(Numbered { lists: &side.members, pieces, first, numbers }, &edges);
            buffers.mirrors_copying[1 - flow.side].store(side.mirror_proxies().len(), Relaxed);
        }
        self.clear(&[&buffers.sending]);
        buffers.sending.clear_from(masters);
        Ok(self.end(total[0]))
    }
}

impl<U: Merge> Superstep<'_, U> {
    /// Pushes from the senders to the targets and the mirrors in their rows. Says about how much work that was.
    fn push_along(&self, rows: Numbered, edges: &Along<impl Fn(U, Edge) -> U + Sync>) -> usize {
        let Numbered { lists, pieces, first, numbers } = rows;
        let sending = &self.buffers.sending;
        if lists.len() == 0 || !sending.any(first..first + lists.rows()) {
            return 0;
        }
        let weight = weigh(sending, lists, first, WORTH_FORKING);
        let alone = weight < WORTH_FORKING || self.workers.threads() == 1;
        let whole = [lists.piece(0..lists.rows())];
        let pieces = if alone { &whole } else { pieces };
        let next = AtomicUsize::new(0);
        let masters = self.masters();
        self.workers.fork(pieces.len(), || {
            let is_target = self.targets.test();
            // SAFETY: nothing writes an outbox during a push.
            let outbox = unsafe { self.buffers.outbox.share() };
            // Each edge's number and the proxy that it leads to, and beside those its message.
            let flush = |listed: &mut Vec<(u32, u32)>, messages: &mut Vec<U>| {
                for (at, (&(number, _), message)) in listed.iter().zip(&mut *messages).enumerate() {
                    listed.get(at + AHEAD).into_iter().for_each(|&(later, _)| edges.values.prefetch(later));
                    *message = edges.carry(*message, number);
                }
                let changed = Cell::from_mut(&mut messages[..]).as_slice_of_cells();
                // SAFETY: only these scatters touch an inbox.
                let mut scatter =
                    unsafe { Scatter::new(self.buffers, changed, (!alone).then_some(self.stripes)) };
                for (at, (_, proxy)) in listed.drain(..).enumerate() {
                    let proxy = proxy as usize;
                    let is_wanted = (proxy >= masters) | is_target(proxy.min(masters - 1));
                    scatter.add(is_wanted & (changed[at].get() != U::NOTHING), proxy, at);
                }
                drop(scatter);
                messages.clear();
            };
            let mut listed = Vec::new();
            let mut messages = Vec::new();
            while let Some(piece) = pieces.get(next.fetch_add(1, Relaxed)) {
                Rows::In(sending, first).read(lists, piece, |row, entries| {
                    let numbers = numbers[entries.positions()].iter().copied();
                    listed.extend(numbers.zip(entries.map(|entry| entry.number() as u32)));
                    messages.resize(listed.len(), outbox[first + row].get());
                    if listed.len() >= BATCH {
                        flush(&mut listed, &mut messages);
                    }
                });
            }
            flush(&mut listed, &mut messages);
        });
        weight
    }
}

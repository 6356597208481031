//! The same superstep with a function of each edge. It always pushes, since a pull would read the value of every edge.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_format::groups::GROUP;
use phantom_format::pass::Copies;
use phantom_layout::{Beside, Cursor, EdgeValues, Entry, ListPiece, Lists};
use phantom_runtime::prefetch;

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
use crate::state::Field;
use crate::vertex::Context;

/// So many edges are listed before their values are read, which lets those reads overlap.
const BATCH: usize = 4096;

/// The values of the edges, and what they do to a message.
pub(crate) struct Along<'a, U, F> {
    pub values: &'a EdgeValues,
    pub numbers: &'a Beside<u32>,
    pub change: F,
    /// What each master has already, if no edge makes a message better. It is then sent only what improves on that.
    pub known: Option<&'a Field<U>>,
}

/// Lists with a row for each proxy from the `first` on, and the numbers beside them.
struct Numbered<'a> {
    lists: &'a Lists,
    pieces: &'a [ListPiece],
    first: usize,
    numbers: &'a [u32],
}

impl<U: Merge, F: Fn(U, Edge) -> U> Along<'_, U, F> {
    #[inline(always)]
    fn carry(&self, message: U, number: u32) -> U {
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
        edges: Along<'_, U, impl Fn(U, Edge) -> U + Sync>,
    ) -> Result<Or<u8>> {
        let context = self.context.clone();
        let masters = context.masters();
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
            work += step.push_along(
                Numbered { lists: &side.neighbours, pieces, first: 0, numbers },
                &edges,
                &context,
            );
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
            step.push_along(Numbered { lists: &side.members, pieces, first, numbers }, &edges, &context);
            buffers.mirrors_copying[1 - flow.side].store(side.mirror_proxies().len(), Relaxed);
        }
        self.clear(&[&buffers.sending]);
        buffers.sending.clear_from(masters);
        Ok(self.end(total[0]))
    }
}

impl<U: Merge> Superstep<'_, U> {
    /// Pushes from the senders to the targets and the mirrors in their rows. Says about how much work that was.
    fn push_along(
        &self,
        rows: Numbered,
        edges: &Along<U, impl Fn(U, Edge) -> U + Sync>,
        context: &Context,
    ) -> usize {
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
            // SAFETY: no vertex is lent, so nothing writes a field.
            let known = edges.known.map_or(&[][..], |known| unsafe { known.share(context) });
            let nothing = Cell::new(U::NOTHING);
            let improves = |proxy: u32, message: U| {
                let known = known.get(proxy as usize).unwrap_or(&nothing).get();
                known.merge(message) != known
            };
            let mut messages = Vec::new();
            let mut flush = |listed: &mut Listed| {
                let mut wanted =
                    listed.take(numbers, |proxy| (proxy >= masters) | is_target(proxy.min(masters - 1)));
                if !known.is_empty() {
                    let mut kept = 0;
                    for at in 0..wanted.len() {
                        wanted
                            .get(at + AHEAD)
                            .into_iter()
                            .for_each(|later| prefetch(known, later.to as usize));
                        let edge = wanted[at];
                        wanted[kept] = edge;
                        kept += usize::from(improves(edge.to, outbox[edge.from as usize].get()));
                    }
                    wanted = &mut wanted[..kept];
                }
                messages.clear();
                messages.extend(wanted.iter().enumerate().map(|(at, edge)| {
                    wanted.get(at + AHEAD).into_iter().for_each(|later| edges.values.prefetch(later.number));
                    edges.carry(outbox[edge.from as usize].get(), edge.number)
                }));
                let changed = Cell::from_mut(&mut messages[..]).as_slice_of_cells();
                // SAFETY: only these scatters touch an inbox.
                let mut scatter =
                    unsafe { Scatter::new(self.buffers, changed, (!alone).then_some(self.stripes)) };
                for (at, edge) in wanted.iter().enumerate() {
                    scatter.add(improves(edge.to, changed[at].get()), edge.to as usize, at);
                }
            };
            let mut listed = Listed::default();
            while let Some(piece) = pieces.get(next.fetch_add(1, Relaxed)) {
                Rows::In(sending, first).read(lists, piece, |row, mut entries| {
                    prefetch(outbox, first + row);
                    while !entries.is_empty() {
                        listed.add(first + row, &mut entries, numbers);
                        if listed.len == BATCH {
                            flush(&mut listed);
                        }
                    }
                });
            }
            flush(&mut listed);
        });
        weight
    }
}

/// An edge between two proxies.
#[derive(Clone, Copy, Default)]
struct Hop {
    from: u32,
    to: u32,
    number: u32,
}

/// Up to a [`BATCH`] of entries, whose numbers are being loaded.
#[derive(Default)]
struct Listed {
    entries: Vec<Entry>,
    len: usize,
    /// Each run's proxy and positions.
    runs: Vec<(u32, Range<usize>)>,
    hops: Vec<Hop>,
}

impl Listed {
    /// Takes as many of a proxy's entries as there is room for.
    #[inline(always)]
    fn add(&mut self, from: usize, entries: &mut Cursor, numbers: &[u32]) {
        let start = entries.positions().start;
        let end = BATCH.min(self.len + entries.positions().len()) + GROUP;
        if self.entries.len() < end {
            self.entries.resize(2 * end, Entry::default());
        }
        let count = entries.unpack(&mut self.entries[self.len..end]);
        prefetch(numbers, start);
        prefetch(numbers, start + count - 1);
        self.runs.push((from as u32, start..start + count));
        self.len += count;
    }

    /// Empties it, and gives the edges that lead to a proxy which `is_wanted`.
    #[inline]
    fn take(&mut self, numbers: &[u32], is_wanted: impl Fn(usize) -> bool) -> &mut [Hop] {
        self.hops.resize(self.hops.len().max(std::mem::take(&mut self.len)), Hop::default());
        let mut entries = self.entries.iter();
        let mut kept = 0;
        for (from, positions) in self.runs.drain(..) {
            for (&number, entry) in numbers[positions].iter().zip(&mut entries) {
                self.hops[kept] = Hop { from, to: entry.number() as u32, number };
                kept += usize::from(is_wanted(entry.number()));
            }
        }
        &mut self.hops[..kept]
    }
}

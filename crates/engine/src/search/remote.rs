//! A superstep's traffic: the offers of the lanes that run ahead, and a signal down each message slot that a level reaches.
//!
//! A mirror signals at most once in a lane, since any later signal would offer more.

use phantom_transport::Exchange;

use super::hop::{Hop, Push, Table};
use super::lane::Lane;
use super::level::Level;
use super::senders::Senders;
use super::signals::{Kind, Signals, absorb, first_tag};
use crate::bits::{clip, ones};
use crate::channel::{Traffic, WORTH_FORKING};
use crate::plan::Span;
use crate::post::Post;
use crate::wire::{Batch, tag_of};

/// The half of a superstep before its barrier.
pub(super) struct RemoteHalf<'a> {
    level: &'a Level<'a>,
    /// It has a list for each lane and side.
    offers: &'a Post<u32>,
    /// By side.
    hops: [Hop<'a>; 2],
    pushes: [Vec<Push<'a>>; 2],
    /// By side, a bit for each of the senders' lanes that pulls on it.
    pulling: [u64; 2],
    senders: Senders<'a>,
    tasks: Vec<(usize, Task<'a>)>,
}

enum Task<'a> {
    Push(usize),
    Pull(&'a Span),
}

/// What a thread reuses from batch to batch.
#[derive(Default)]
pub(super) struct Scratch {
    offers: Batch<u32>,
    signals: Batch<u64>,
}

impl<'a> RemoteHalf<'a> {
    pub fn prepare(level: &'a Level<'a>, offers: &'a Post<u32>) -> Self {
        let layout = &*level.context.layout;
        let hops = [0, 1].map(|side| {
            let terminals_of = Table {
                lists: &layout.sides[side].terminals_of,
                edges: level.room.edges.as_ref().map(|edges| edges.terminals(side)),
                pieces: &level.plan.terminals_of[side],
                first_row: 0,
                first_entry: level.plan.first_terminal[side],
            };
            let pull_overhead = layout.sides[side].terminal_count() + layout.numbering.masters() / 4;
            Hop {
                forwards: [level.neighbours(side), terminals_of],
                backwards: level.members(side),
                pull_overhead,
                half_done: 0,
            }
        });
        let mut pushes: [Vec<Push>; 2] = Default::default();
        let mut pulls: [Vec<&Lane>; 2] = Default::default();
        let mut tasks = Vec::new();
        for side in (0..2).filter(|&side| !level.plan.spans[side].is_empty()) {
            (pushes[side], pulls[side]) = hops[side].choose(&level.leaving_by(side), level.context);
            for (number, push) in pushes[side].iter().enumerate() {
                tasks.extend((0..push.threads).map(|_| (side, Task::Push(number))));
            }
            if !pulls[side].is_empty() {
                tasks.extend(level.plan.spans[side].iter().map(|span| (side, Task::Pull(span))));
            }
        }
        let pulls_on = |side: usize, lane: &Lane| pulls[side].iter().any(|other| other.number == lane.number);
        let lanes: Vec<_> =
            level.lanes.iter().filter(|lane| pulls_on(0, lane) || pulls_on(1, lane)).collect();
        let masters = 0..level.context.masters();
        let senders = Senders::gather(level.context, level.room, &lanes, &[masters]);
        let pulling = pulls.each_ref().map(|lanes| senders.bits_of(lanes));
        Self { level, offers, hops, pushes, pulling, senders, tasks }
    }

    /// By side, a bit for each lane that pushes. Its rows also hold masters, which it reaches on the way.
    pub fn pushing(&self) -> [u64; 2] {
        self.pushes.each_ref().map(|pushes| pushes.iter().map(|push| 1 << push.lane.number).sum())
    }

    fn push(&self, side: usize, push: &Push, batch: &mut Batch<u64>, exchange: &Exchange) {
        let layout = &*self.level.context.layout;
        self.hops[side].push(push, layout, self.level.room, |reached| {
            for (peer, kind) in
                (0..layout.numbering.nodes()).flat_map(|peer| Kind::ALL.map(|kind| (peer, kind)))
            {
                let marks = kind.marks(layout, side, peer);
                let mut signals = Signals::new(self.level, side, peer, kind, batch, exchange);
                for first in
                    (marks.start / 64 * 64..marks.end).step_by(64).filter(|first| reached[first / 64] != 0)
                {
                    let bits = reached[first / 64] & clip(first, &marks);
                    let new =
                        if kind == Kind::MirrorHere { push.lane.open.take_word(first, bits) } else { bits };
                    signals.add(push.lane.number, first, new);
                }
                signals.finish();
            }
        });
    }

    fn pull(&self, side: usize, span: &Span, batch: &mut Batch<u64>, exchange: &Exchange) {
        let layout = &*self.level.context.layout;
        let lanes = &self.senders.lanes;
        let active = self.pulling[side];
        if !span.mirrors.rows.is_empty() {
            let mut signals = Signals::new(self.level, side, span.peer, Kind::MirrorHere, batch, exchange);
            self.senders.pull(
                layout,
                &self.hops[side].backwards,
                &span.mirrors,
                active,
                |lane, first, bits| {
                    signals.add(lanes[lane].number, first, lanes[lane].open.take_word(first, bits));
                },
            );
            signals.finish();
        }

        let first_terminal = self.level.plan.first_terminal[side];
        for kind in [Kind::MirrorThere, Kind::Phantom] {
            let all = kind.marks(layout, side, span.peer);
            let marks = all.start.max(first_terminal + span.terminals.start)
                ..all.end.min(first_terminal + span.terminals.end);
            let mut signals = Signals::new(self.level, side, span.peer, kind, batch, exchange);
            for first in (marks.start / 64 * 64..marks.end).step_by(64).filter(|_| !marks.is_empty()) {
                let terminals =
                    first.max(marks.start) - first_terminal..(first + 64).min(marks.end) - first_terminal;
                let sending = self.senders.behind(layout, side, terminals);
                let skipped = marks.start.saturating_sub(first);
                ones(0, active)
                    .for_each(|lane| signals.add(lanes[lane].number, first, sending[lane] << skipped));
            }
            signals.finish();
        }
        self.level.room.count(span.terminals.len());
    }
}

impl Traffic for RemoteHalf<'_> {
    type Scratch = Scratch;

    // A signal takes a bit.
    const LARGE_BATCH: usize = 512;

    fn tasks(&self) -> usize {
        self.tasks.len() + self.offers.tasks()
    }

    fn heavy(&self) -> bool {
        let pushed: usize = self.pushes.iter().flatten().map(|push| push.weight).sum();
        self.offers.heavy() || self.pulling != [0; 2] || pushed >= 4 * WORTH_FORKING
    }

    fn produce(&self, task: usize, scratch: &mut Scratch, exchange: &Exchange) {
        match self.tasks.get(task) {
            Some(&(side, Task::Push(number))) => {
                self.push(side, &self.pushes[side][number], &mut scratch.signals, exchange)
            }
            Some(&(side, Task::Pull(span))) => self.pull(side, span, &mut scratch.signals, exchange),
            None => self.offers.produce(task - self.tasks.len(), &mut scratch.offers, exchange),
        }
    }

    fn consume(&self, from: usize, bytes: &[u8], scratch: &mut Scratch, alone: bool) {
        if tag_of(bytes) < first_tag(self.level) {
            return self.offers.consume(from, bytes, &mut scratch.offers, alone);
        }
        scratch.signals.decode(bytes);
        absorb(self.level, from, &scratch.signals);
    }
}

//! Carrying words from their speakers' rows to the owners here, and down the lines.

use std::cell::Cell;
use std::hint::select_unpredictable;

use phantom_layout::{Entry, Layout, Side};
use phantom_transport::Exchange;

use super::sort::{Note, sort};
use super::speakers::{Speaker, Task};
use super::walk::{Block, Walk};
use crate::bits::Bits;
use crate::cells::AHEAD;
use crate::confinement::Confinement;
use crate::edge_map::{Direction, Flow};
use crate::plan::{Plan, Stretch};
use crate::scatter::{Sink, Staging, Stripes};
use crate::superstep::{Traffic, WORTH_FORKING};
use crate::update::Sums;
use crate::wire::Batch;

/// Gives the speakers' words to the targets on this node only. No other thread may be at work.
pub(super) fn whisper(layout: &Layout, speakers: &[Speaker], targets: &Bits, hearers: impl Sink) {
    let (owners, mut staging) = (layout.numbering.masters(), Staging::to(hearers, None));
    for flow in Direction::Both.flows() {
        let near = &layout.sides[flow.side].neighbours;
        let mut walk = Walk::new(|block| {
            stage(block, block.below(owners) & block.within(targets, flow.skip_mutual), &mut staging)
        });
        let row = |speaker: &Speaker| speaker.owner as usize;
        near.for_rows(speakers, row, |i, row| walk.add(&near.entries, row, speakers[i].word.into()));
        walk.flush();
    }
}

#[inline]
fn stage(block: Block, owners: u64, staging: &mut Staging<impl Sink>) {
    block.pick(owners).for_each(|(owner, word)| staging.add(true, owner.number(), word as usize));
}

/// A superstep's traffic.
pub(super) struct Words<'a, S> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub stripes: &'a Stripes,
    pub confinement: &'a Confinement,
    pub targets: &'a Bits,
    pub hearers: S,
    pub tasks: Vec<Task<'a>>,
}

/// Each has a word in its low half, and in its high half how many more said it.
type Messages = Batch<Sums<u32, 1>>;

/// What a thread reuses from batch to batch.
#[derive(Default)]
pub(super) struct Scratch {
    batch: Messages,
    speakers: Vec<Speaker>,
}

thread_local! {
    /// Room for a task's notes, kept between supersteps because clearing it would cost more than a sparse one.
    static NOTES: Cell<Vec<Note>> = const { Cell::new(Vec::new()) };
}

impl<S: Sink + Copy> Words<'_, S> {
    /// Hands the owners here their notes, and returns those for mirrors and for terminals, sorted.
    fn carry<'n>(
        &self,
        task: &Task,
        flow: Flow,
        room: &'n mut [Note],
        staging: &mut Staging<S>,
    ) -> [&'n [Note]; 2] {
        let (side, owners) = (&self.layout.sides[flow.side], self.layout.numbering.masters());
        let ((notes, spare), is_live) = (room.split_at_mut(room.len() / 2), self.confinement.is_live());
        let mut len = 0;
        let mut note = |first_mark: usize, first: usize, entry: Entry, word: u32| {
            notes[len] = Note { to: (entry.number() - first) as u32, word };
            len += usize::from(is_live(first_mark + entry.number()) & !(flow.skip_mutual & entry.mutual()));
            len
        };

        let mut mirrors = 0;
        let mut walk = Walk::new(|block| {
            let local = block.below(owners);
            if task.local {
                stage(block, local & block.within(self.targets, flow.skip_mutual), staging);
            }
            block
                .pick(block.all & !local)
                .for_each(|(slot, word)| mirrors = note(0, side.mirror_proxies().start, slot, word));
        });
        task.for_rows(&side.neighbours, |row, word| walk.add(&side.neighbours.entries, row, word));
        walk.flush();

        let (mut all, first_terminal) = (mirrors, self.plan.first_terminal[flow.side]);
        task.for_rows(&side.terminals_of, |row, word| {
            side.terminals_of
                .entries
                .range(row)
                .for_each(|terminal| all = note(first_terminal, 0, terminal, word));
        });

        let ((mirrors, terminals), spare) = (notes[..all].split_at_mut(mirrors), spare.split_at_mut(mirrors));
        [sort(mirrors, spare.0, side.members.rows()), sort(terminals, spare.1, side.terminal_count())]
    }
}

/// Sends the sorted notes for a side's mirrors and terminals.
fn send(side: &Side, [mut mirrors, mut terminals]: [&[Note]; 2], batch: &mut Messages, exchange: &Exchange) {
    for (peer, link) in side.peers.iter().enumerate() {
        let terminal_zero = link.mirrored.start.wrapping_sub(link.mirrors.len());
        for (notes, end, zero) in [
            (&mut mirrors, link.mirrors.end, link.mirrors.start),
            (&mut terminals, link.phantoms.end, terminal_zero),
        ] {
            let theirs = notes.split_off(..notes.partition_point(|note| (note.to as usize) < end));
            for notes in theirs.unwrap_or_default().chunks(Messages::MOST) {
                if batch.lines.len() + notes.len() > Messages::MOST {
                    batch.send(peer, exchange);
                }
                append(batch, notes, zero);
            }
        }
        batch.send(peer, exchange);
    }
}

/// Adds fewer than 2^16 sorted notes to a batch. A run of equal ones is one message.
fn append(batch: &mut Messages, notes: &[Note], zero: usize) {
    let (mut len, mut last, mut repeats) = (batch.lines.len(), (u32::MAX, 0), 0);
    batch.lines.resize(len + notes.len(), 0);
    batch.values.resize(len + notes.len(), Sums([0]));
    for &Note { to, word } in notes {
        let same = (to == last.0) & (word == last.1);
        (len, last, repeats) =
            (len + usize::from(!same), (to, word), select_unpredictable(same, repeats + 1, 0));
        batch.lines[len - 1] = to.wrapping_sub(zero as u32);
        batch.values[len - 1] = Sums([repeats << 16 | word]);
    }
    batch.lines.truncate(len);
    batch.values.truncate(len);
}

impl<S: Sink + Copy + Sync> Traffic for Words<'_, S> {
    type Scratch = Scratch;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.tasks.len() > 1 && self.tasks.iter().map(|task| task.weight).sum::<usize>() >= WORTH_FORKING * 4
    }

    fn produce(&self, task: usize, Scratch { batch, speakers }: &mut Scratch, exchange: &Exchange) {
        // Equal words are to meet on their lines, and the sort by line keeps this order.
        speakers.clear();
        speakers.extend_from_slice(self.tasks[task].speakers);
        speakers.sort_by_key(|speaker| speaker.word);
        let task = Task { speakers, ..self.tasks[task] };

        let (mut notes, mut staging) = (NOTES.take(), Staging::to(self.hearers, Some(self.stripes)));
        // Each of a hub's rows may round its part up, and a note is written before it is known to count.
        notes.resize(notes.len().max(2 * (task.weight + 8)), Note::default());
        for &flow in Direction::Both.flows() {
            batch.clear(flow.side);
            send(
                &self.layout.sides[flow.side],
                self.carry(&task, flow, &mut notes, &mut staging),
                batch,
                exchange,
            );
        }
        NOTES.set(notes);
    }

    fn consume(&self, from: usize, bytes: &[u8], Scratch { batch, .. }: &mut Scratch, alone: bool) {
        batch.decode(bytes);
        let (side, flow) = (&self.layout.sides[1 - batch.tag], Direction::Both.flows()[batch.tag]);
        let (wanted, mut staging) =
            (self.targets.test(), Staging::to(self.hearers, (!alone).then_some(self.stripes)));
        for stretch in Stretch::split(&batch.lines, &side.peers[from]) {
            let (lines, values) =
                (&batch.lines[stretch.positions.clone()], &batch.values[stretch.positions.clone()]);
            if stretch.mirrors {
                let mut walk = Walk::new(|block| {
                    stage(block, block.within(self.targets, flow.skip_mutual), &mut staging)
                });
                let (members, mirror) = (&side.members, |&line: &u32| stretch.end(line));
                members.for_rows(lines, mirror, |i, row| walk.add(&members.entries, row, values[i].0[0]));
                walk.flush();
                continue;
            }
            for (i, (&line, &Sums([value]))) in lines.iter().zip(values).enumerate() {
                lines
                    .get(i + AHEAD)
                    .into_iter()
                    .for_each(|&later| side.terminals.prefetch(stretch.end(later)));
                let owner = side.terminals.get(stretch.end(line)).number();
                staging.add(wanted(owner), owner, value as usize);
            }
        }
    }
}

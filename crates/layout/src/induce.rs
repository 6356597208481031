//! A compact copy of a layout, which holds only some vertices and the edges between them.
//!
//! Nothing is sorted, and no edge changes its message slot. Masters, mirrors and terminals that are not needed are left
//! out, and the rest close up in their old order. A slot stays if both of its ends have a vertex that stays. The node
//! at the other end applies the same test, so the two still agree on the order of their slots.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_runtime::Workers;

use crate::degrees::{Degree, Degrees};
use crate::entry::Entry;
use crate::layout::Layout;
use crate::lists::{Lists, Part};
use crate::side::{PeerSlots, Side};
use crate::subset::{Ranks, Subset, ones};
use crate::terminals::Terminals;

/// About how many rows and entries one task reads.
const TASK: usize = 1 << 17;

impl Layout {
    /// The layout of the subgraph that some vertices induce, unless making it would take more than `most_bytes`.
    ///
    /// `kept` has a bit for each [mark](Self::marks). Those of masters say which stay. Those of message slots say
    /// whether any vertex stays at the far end. Vertices keep their addresses, keys and degrees in the snapshot.
    pub fn induce(&self, mut kept: Vec<u64>, most_bytes: usize, workers: &Workers) -> Option<Self> {
        assert_eq!(kept.len(), self.marks().div_ceil(64), "there is a bit for each mark");
        let masters = self.numbering.masters();
        let (kept_masters, kept_slots) = kept.split_at_mut(masters / 64);
        self.drop_slots_without_a_master(kept_masters, kept_slots, workers);
        let boundaries = self.numbering.run_boundaries();
        let subset = Subset::new(kept_masters, boundaries.iter().copied(), workers);
        let degrees = self.degrees_of(&subset, workers);

        let copier = Copier {
            marks: Ranks::new(&kept, boundaries),
            bytes: AtomicUsize::new(subset.size() + degrees.size()),
            most_bytes,
            workers,
        };
        let sides = [copier.copy_side(self, 0)?, copier.copy_side(self, 1)?];
        Some(Self { numbering: self.numbering.of_subset(subset), sides, degrees, keys: self.keys.clone() })
    }

    fn drop_slots_without_a_master(&self, kept_masters: &[u64], kept_slots: &mut [u64], workers: &Workers) {
        let is_kept = |master: Entry| kept_masters[master.number() / 64] >> (master.number() % 64) & 1 == 1;
        let first_terminals = self.first_terminal_marks();
        let has_master = |mark: usize| {
            if mark < first_terminals[0] {
                let side = &self.sides[usize::from(mark >= self.sides[1].first_mirror)];
                side.members.row(mark - side.first_mirror).any(is_kept)
            } else {
                let side = usize::from(mark >= first_terminals[1]);
                is_kept(self.sides[side].terminals.get(mark - first_terminals[side]))
            }
        };
        const WORDS: usize = TASK / 256;
        workers.map(kept_slots.chunks_mut(WORDS).enumerate(), |(task, words)| {
            for (word, bits) in (kept_masters.len() + task * WORDS..).zip(words) {
                *bits = ones(*bits).map(|bit| u64::from(has_master(word * 64 + bit)) << bit).sum();
            }
        });
    }

    fn degrees_of(&self, subset: &Subset, workers: &Workers) -> Degrees {
        let degree =
            |master| subset.original(master).map_or(Degree::default(), |original| self.degrees.get(original));
        Degrees::new(subset.originals.len(), degree, workers)
    }
}

struct Copier<'a> {
    /// The marks that stay.
    marks: Ranks,
    /// What the copy takes so far.
    bytes: AtomicUsize,
    most_bytes: usize,
    workers: &'a Workers,
}

impl Copier<'_> {
    fn copy_side(&self, layout: &Layout, side: usize) -> Option<Side> {
        let first_terminal = layout.first_terminal_marks()[side];
        let masters = 0..layout.numbering.masters();
        let side = &layout.sides[side];
        let mirrors = side.mirror_proxies();
        let terminals = first_terminal..first_terminal + side.terminal_count();
        let copy_slots = |slots: &PeerSlots| PeerSlots {
            mirrors: self.within(&mirrors, &slots.mirrors),
            mirrored: self.within(&terminals, &slots.mirrored),
            phantoms: self.within(&terminals, &slots.phantoms),
        };
        Some(Side {
            neighbours: self.copy_lists(&side.neighbours, &masters, &(0..mirrors.end))?,
            terminals_of: self.copy_lists(&side.terminals_of, &masters, &terminals)?,
            members: self.copy_lists(&side.members, &mirrors, &masters)?,
            terminals: self.copy_terminals(&side.terminals, first_terminal)?,
            peers: side.peers.iter().map(copy_slots).collect(),
            first_mirror: self.marks.range(mirrors).start,
        })
    }

    /// The new numbers of some things that are numbered from zero within a range of marks.
    fn within(&self, marks: &Range<usize>, numbers: &Range<usize>) -> Range<usize> {
        let first = self.marks.range(marks.clone()).start;
        let new = self.marks.range(marks.start + numbers.start..marks.start + numbers.end);
        new.start - first..new.end - first
    }

    /// Copies the rows and entries that stay. Each of the two is numbered within a range of marks.
    fn copy_lists(&self, lists: &Lists, rows: &Range<usize>, entries: &Range<usize>) -> Option<Lists> {
        let new_entries = self.marks.range(entries.clone());
        let copy_part = |old_rows: Range<usize>| {
            let new_rows = self.marks.range(rows.start + old_rows.start..rows.start + old_rows.end);
            let mut lengths = vec![0; new_rows.len()];
            let mut copied = vec![Entry::default(); lists.span(old_rows.clone()).len() + 1];
            let mut unpacked = [Entry::default(); 512];
            let mut len = 0;
            if copied.len() > 1 {
                for (row, new_row) in
                    self.marks.members(rows.start + old_rows.start..rows.start + old_rows.end)
                {
                    let start = len;
                    let mut unread = lists.row(row - rows.start);
                    while !unread.is_empty() {
                        let count = unread.unpack(&mut unpacked);
                        // Which entries stay is too random for a branch, so each is written and only those are counted.
                        for entry in &unpacked[..count] {
                            let (stays, mark) = self.marks.look_up(entries.start + entry.number());
                            copied[len] = Entry::new(mark - new_entries.start, entry.mutual());
                            len += usize::from(stays);
                        }
                    }
                    lengths[new_row - new_rows.start] = (len - start) as u32;
                }
            }
            let part = Part::new(&lengths, &copied[..len]);
            // The parts and the whole may exist together for a moment, so both count until then.
            self.reserve(2 * part.size()).map(|()| part)
        };
        let parts = self.workers.map(lists.cut(0..lists.rows(), TASK), copy_part);
        let parts: Vec<Part> = parts.into_iter().collect::<Option<_>>()?;
        let reserved = parts.iter().map(|part| 2 * part.size()).sum();
        let lists = Lists::join(parts, self.workers);
        self.settle(reserved, lists.size());
        Some(lists)
    }

    fn copy_terminals(&self, terminals: &Terminals, first_mark: usize) -> Option<Terminals> {
        let starts = (first_mark..first_mark + terminals.len()).step_by(TASK);
        let parts = self.workers.map(starts, |start| {
            let marks = start..(first_mark + terminals.len()).min(start + TASK);
            let masters = self.marks.members(marks).map(|(mark, _)| terminals.get(mark - first_mark));
            let renumber = |master: Entry| Entry::new(self.marks.look_up(master.number()).1, master.mutual());
            let part = Terminals::pack(&Vec::from_iter(masters.map(renumber)));
            self.reserve(2 * part.size()).map(|()| part)
        });
        let parts: Vec<_> = parts.into_iter().collect::<Option<_>>()?;
        let reserved = parts.iter().map(|part| 2 * part.size()).sum();
        let terminals = Terminals::join(parts, self.workers);
        self.settle(reserved, terminals.size());
        Some(terminals)
    }

    fn reserve(&self, bytes: usize) -> Option<()> {
        (self.bytes.fetch_add(bytes, Relaxed) + bytes <= self.most_bytes).then_some(())
    }

    /// Counts what was `used` in place of what was `reserved`. It is called while no task runs.
    fn settle(&self, reserved: usize, used: usize) {
        self.bytes.store(self.bytes.load(Relaxed) - reserved + used, Relaxed);
    }
}

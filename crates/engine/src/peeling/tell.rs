//! Telling the neighbours of removed vertices: lowering the degrees of masters, and making notes for message slots.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use phantom_format::groups::GROUP;
use phantom_layout::{Cursor, Entry, Layout, Lists};
use phantom_runtime::prefetch;

use super::lane::{Lane, Notes, ROW_WORK};
use crate::bits::Bits;
use crate::direction::Direction;
use crate::edge_map::sieve::Sieve;
use crate::edge_masks::{LaneEdges, Masks};
use crate::scatter::{Sink, Staging};
use crate::stream::CHUNK;

/// One thread's way of telling, in one lane. All that it was given has arrived by the time it is dropped.
pub(super) struct Teller<'a> {
    lane: &'a Lane,
    layout: &'a Layout,
    /// Absent if no other thread is at work on the lane.
    staging: Option<Staging<'a, Degrees<'a>>>,
    notes: Notes,
    reader: Reader,
    edges: Option<LaneEdges>,
}

impl<'a> Teller<'a> {
    pub fn new(lane: &'a Lane, layout: &'a Layout, is_shared: bool) -> Self {
        Self {
            lane,
            layout,
            staging: is_shared.then(|| Staging::to(Degrees(lane), Some(&lane.stripes))),
            notes: lane.notes.lock().pop().unwrap_or_default(),
            reader: Reader { entries: [Entry::default(); _], sieve: Sieve::new(), runs: Vec::new() },
            edges: lane.edges.lock().clone(),
        }
    }

    /// Tells all neighbours of some masters. Says how much work that was, and how many notes it has made.
    pub fn tell_neighbours(&mut self, masters: &[u32]) -> (usize, usize) {
        let Self { lane, layout, staging, notes, reader, edges } = self;
        let count = |notes: &Notes| notes.iter().map(Vec::len).sum::<usize>();
        let earlier_notes = count(notes);
        let first_mirror = layout.numbering.masters();
        let mut work = masters.len() * ROW_WORK;
        for flow in Direction::Both.flows() {
            let side = &layout.sides[flow.side];
            work += reader.sift(
                (&side.neighbours, edges.as_ref().map(|edges| edges.neighbours(flow.side))),
                (masters, 0),
                lane.remaining(),
                flow.skip_mutual,
                |mut kept| {
                    if side.members.rows() > 0 {
                        kept = set_mirrors_aside(kept, first_mirror, &mut notes[0]);
                    }
                    lower(lane, staging, kept, |master| (master.number(), 1));
                },
            );
            work += reader.sift(
                (&side.terminals_of, edges.as_ref().map(|edges| edges.terminals(flow.side))),
                (masters, 0),
                &lane.open[1 + flow.side],
                flow.skip_mutual,
                |kept| {
                    notes[1 + flow.side].extend(kept.iter().map(|terminal| terminal.number() as u32));
                },
            );
        }
        (work, count(notes) - earlier_notes)
    }

    /// Tells the members of some of a side's mirrors.
    pub fn tell_members(&mut self, side: usize, mirrors: &[u32], skip_mutual: bool) {
        let Self { lane, layout, staging, reader, edges, .. } = self;
        let masks = edges.as_ref().map(|edges| edges.members(side));
        let side = &layout.sides[side];
        let first = side.mirror_proxies().start;
        reader.sift((&side.members, masks), (mirrors, first), lane.remaining(), skip_mutual, |kept| {
            lower(lane, staging, kept, |master| (master.number(), 1));
        });
    }

    /// Tells each of some masters that it has lost a neighbour, and so many more.
    pub fn tell_masters(&mut self, masters: &[u32], more: &[u32]) {
        for (masters, more) in masters.chunks(CHUNK).zip(more.chunks(CHUNK)) {
            let losses = Vec::from_iter(masters.iter().zip(more).map(|(&master, &more)| (master, more + 1)));
            lower(self.lane, &mut self.staging, &losses, |&(master, lost)| (master as usize, lost));
        }
    }
}

impl Drop for Teller<'_> {
    fn drop(&mut self) {
        if self.notes.iter().any(|notes| !notes.is_empty()) {
            self.lane.notes.lock().push(std::mem::take(&mut self.notes));
        }
    }
}

/// Reads scattered rows, and picks out their entries that are in a set.
struct Reader {
    entries: [Entry; CHUNK + GROUP],
    sieve: Sieve,
    /// The rows among the entries whose masks are being loaded, each after its position.
    runs: Vec<(usize, Range<usize>)>,
}

impl Reader {
    /// Calls `visit` with the members of `set` in some rows, many at a time. Says how many entries it has read. The
    /// numbers of the rows exceed those in their lists by `first`.
    #[inline]
    fn sift(
        &mut self,
        (lists, masks): (&Lists, Option<Masks>),
        (rows, first): (&[u32], usize),
        set: &Bits,
        skip_mutual: bool,
        mut visit: impl FnMut(&mut [Entry]),
    ) -> usize {
        if lists.len() == 0 {
            return 0;
        }
        let Self { entries, sieve, runs } = self;
        let mut read = 0;
        let mut flush = |entries: &mut [Entry; CHUNK + GROUP], runs: &mut Vec<_>, mut len: usize| {
            read += len;
            if let Some(masks) = masks {
                len =
                    runs.drain(..).fold(0, |kept, (position, run)| masks.sift(position, entries, run, kept));
            }
            sieve.sift(&mut entries[..len.next_multiple_of(GROUP)], set, skip_mutual);
            visit(&mut entries[..sieve.among(len)]);
        };
        let mut len = 0;
        lists.for_whole_rows(rows, first, |_, mut row: Cursor| {
            while !row.is_empty() {
                let positions = row.positions();
                let run = len..len + row.unpack(&mut entries[len..]);
                len = run.end;
                if let Some(masks) = masks {
                    runs.push((positions.start, run));
                    masks.prefetch(positions);
                }
                if len == CHUNK {
                    flush(entries, runs, std::mem::take(&mut len));
                }
            }
        });
        flush(entries, runs, len);
        read
    }
}

/// Moves the mirrors among some entries to a list of notes, and gives the masters.
#[inline]
fn set_mirrors_aside<'a>(
    entries: &'a mut [Entry],
    first_mirror: usize,
    notes: &mut Vec<u32>,
) -> &'a mut [Entry] {
    let earlier = notes.len();
    notes.resize(earlier + entries.len(), 0);
    let room = &mut notes[earlier..];
    let mut masters = 0;
    for i in 0..entries.len() {
        // It is written to both lists and kept in one, which saves a branch that cannot be predicted.
        let entry = entries[i];
        entries[masters] = entry;
        room[i - masters] = entry.number() as u32;
        masters += usize::from(entry.number() < first_mirror);
    }
    notes.truncate(earlier + entries.len() - masters);
    &mut entries[..masters]
}

/// Lowers the degrees of at most a chunk of masters, at once if no other thread may be doing the same.
#[inline]
fn lower<T>(
    lane: &Lane,
    staging: &mut Option<Staging<Degrees>>,
    items: &[T],
    loss: impl Fn(&T) -> (usize, u32),
) {
    match staging {
        Some(staging) => {
            items.iter().map(loss).for_each(|(master, lost)| staging.add(true, master, lost as usize))
        }
        None => Degrees(lane).lower(items, loss, || ()),
    }
}

/// The degrees of a lane, as losses of neighbours change them.
struct Degrees<'a>(&'a Lane);

impl Degrees<'_> {
    #[inline(never)]
    fn lower<T, Guard>(&self, items: &[T], loss: impl Fn(&T) -> (usize, u32), lock: impl FnOnce() -> Guard) {
        const TOGETHER: usize = 256;
        let degrees = &*self.0.degrees;
        let low = degrees.low();
        let k = self.0.k() as u8;
        items.iter().for_each(|item| prefetch(low, loss(item).0));
        let _lock = lock();
        for items in items.chunks(TOGETHER) {
            let mut suspects = [0; TOGETHER];
            let mut count = 0;
            for (master, lost) in items.iter().map(&loss) {
                let old = low[master].load(Relaxed);
                match u32::from(old).checked_sub(lost) {
                    Some(new) => low[master].store(new as u8, Relaxed),
                    None => degrees.add(master, lost.wrapping_neg()),
                }
                // Only the lowest byte is compared, so a hub is suspected once in every 256 losses.
                suspects[count % TOGETHER] = master as u32;
                count += usize::from(u32::from(old.wrapping_sub(k)) < lost);
            }
            if count > 0 {
                self.0.suspect(&suspects[..count]);
            }
        }
    }
}

impl Sink for Degrees<'_> {
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        self.lower(updates, |&(master, lost)| (master as usize, lost), lock);
    }
}

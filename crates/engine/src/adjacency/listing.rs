//! Listing each vertex's neighbours by name, whichever way their edges point.
//!
//! Each message slot carries the names of the masters at its near end. Those that reach a terminal go straight into its master's
//! row. The rest is then read from the layout, with a name in place of each mirror.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use phantom_layout::{Entry, Layout};
use phantom_runtime::Workers;
use phantom_transport::Exchange;

use super::as_atomics;
use super::ghosts::Ghosts;
use super::names::{Name, Names};
use super::talk::Talk;
use crate::bits::Bits;
use crate::channel::Traffic;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Or;
use crate::plan::{Plan, Stretch};
use crate::wire::Batch;

/// About the rows and entries of one piece of work.
const PIECE: usize = 1 << 14;

/// The neighbours of each master.
pub(crate) struct Listing {
    pub names: Names,
    pub ghosts: Ghosts,
    /// The neighbours' [places](Ghosts). There may be gaps between the rows.
    pub entries: Vec<u32>,
    pub rows: Vec<RowPlace>,
    /// The masters, cut into pieces of about equal work.
    pub pieces: Vec<Range<usize>>,
}

/// Where a row's entries are.
#[derive(Clone, Copy, Zeroable)]
pub(crate) struct RowPlace {
    pub start: usize,
    pub len: u32,
    /// How many of them are set apart at its front. At first those are the neighbours with an edge each way.
    pub front: u32,
}

impl Listing {
    /// Changes each row in parallel, given its master and the entries from its start on.
    pub fn change_rows(
        &mut self,
        workers: &Workers,
        change: impl Fn(usize, &mut RowPlace, &mut [u32]) + Sync,
    ) {
        let mut rows = &mut self.rows[..];
        let mut entries = &mut self.entries[..];
        let cut = |piece: &Range<usize>| {
            let rows = rows.split_off_mut(piece.start..)?;
            Some((piece.clone(), entries.split_off_mut(rows[0].start..)?, rows))
        };
        let pieces = Vec::from_iter(self.pieces.iter().rev().flat_map(cut));
        workers.map(pieces.into_iter().rev(), |(masters, entries, rows)| {
            let first = rows[0].start;
            for (master, row) in masters.zip(rows) {
                change(master, row, &mut entries[row.start - first..]);
            }
        });
    }
}

impl Engine {
    /// Lists the subgraph of some `vertices`. It takes a few barriers, within a superstep.
    ///
    /// If the masters have `classes`, a row may lack the neighbours of a lower class that are on other nodes. A hub then needs
    /// no ghost for each of its leaves.
    pub(crate) async fn list_neighbours(&mut self, vertices: &Bits, classes: &[u8]) -> Result<Listing> {
        let layout = &*self.context.layout;
        let numbering = &layout.numbering;
        let masters = numbering.masters();
        let mut talk = Talk { channel: &mut self.channel, workers: &self.context.workers };
        let names = talk.name(masters, numbering.rank(), numbering.nodes()).await?;
        let mut listing = make_room(&talk, names.clone(), layout, vertices);

        let heard = Naming {
            layout,
            plan: &self.plan,
            vertices,
            classes,
            names: &names,
            rows: &listing.rows,
            entries: as_atomics(&mut listing.entries),
            filled: talk.map(if names.is_whole() { 0 } else { masters }, |_| AtomicU64::new(0)),
            mirrors: talk.map(layout.proxies() - masters, |_| AtomicU32::new(Name::NONE.0)),
        };
        talk.channel.exchange::<Or<u8>>(&heard, &[]).await?;
        let Naming { filled, mirrors, .. } = heard;

        let is_vertex = vertices.test();
        listing.change_rows(talk.workers, |master, row, entries| {
            let entries = &mut entries[..row.len as usize];
            if entries.is_empty() {
                return;
            }
            let [mut front, mut back] = ends(filled.get(master).map_or(0, |it| it.load(Relaxed)), row);
            let mut add = |entry: Entry| {
                let name = match entry.number().checked_sub(masters) {
                    Some(mirror) => Name(mirrors[mirror].load(Relaxed)),
                    None if is_vertex(entry.number()) => names.name(entry.number()),
                    None => Name::NONE,
                };
                if name != Name::NONE {
                    back -= usize::from(!entry.mutual());
                    entries[std::hint::select_unpredictable(entry.mutual(), front, back)] = name.0;
                    front += usize::from(entry.mutual());
                }
            };
            layout.sides[0].neighbours.row(master).filter(|entry| !entry.mutual()).for_each(&mut add);
            layout.sides[1].neighbours.row(master).for_each(add);
            row.front = front as u32;
            row.len -= (back - front) as u32;
            if front < back {
                entries.copy_within(back.., front);
                entries[row.len as usize..].fill(names.name(master).0);
            }
        });
        drop((filled, mirrors));
        listing.ghosts = Ghosts::take_from(&mut talk, &names, vec![&mut listing.entries]).await?;
        Ok(listing)
    }
}

/// Gives each vertex a row as long as its degree in the layout.
fn make_room(talk: &Talk, names: Names, layout: &Layout, vertices: &Bits) -> Listing {
    let mut rows = talk.map(names.len(), |master| {
        let len = if vertices.contains(master) { layout.degrees.undirected_of(master) } else { 0 };
        RowPlace { start: 0, len, front: 0 }
    });
    let mut pieces = Vec::new();
    let mut first = 0;
    let mut end = 0;
    for master in 0..rows.len() {
        rows[master].start = end;
        end += rows[master].len as usize;
        if end - rows[first].start + (master - first) >= PIECE || master + 1 == rows.len() {
            pieces.push(first..master + 1);
            first = master + 1;
        }
    }
    Listing { names, ghosts: Ghosts::default(), entries: talk.map(end, |_| Name::NONE.0), rows, pieces }
}

/// The free stretch of a row, given how many entries it has at its front, in the high half, and at its back.
#[inline]
fn ends(filled: u64, row: &RowPlace) -> [usize; 2] {
    [(filled >> 32) as usize, (row.len - filled as u32) as usize]
}

/// The traffic that carries names down the message slots. Of twins, only the edge that leaves the sender does.
struct Naming<'a> {
    layout: &'a Layout,
    plan: &'a Plan,
    vertices: &'a Bits,
    classes: &'a [u8],
    names: &'a Names,
    rows: &'a [RowPlace],
    entries: &'a [AtomicU32],
    /// By master, for [`ends`].
    filled: Vec<AtomicU64>,
    /// The name of each mirror whose vertex is in the subgraph.
    mirrors: Vec<AtomicU32>,
}

/// A master as it travels, with its class.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Neighbour(Entry, u8);

impl Naming<'_> {
    #[inline]
    fn class(&self, master: usize) -> u8 {
        self.classes.get(master).copied().unwrap_or(0)
    }
}

impl Traffic for Naming<'_> {
    type Scratch = Batch<Neighbour>;

    fn tasks(&self) -> usize {
        self.plan.spans.iter().map(Vec::len).sum()
    }

    fn heavy(&self) -> bool {
        self.entries.len() > PIECE
    }

    fn produce(&self, task: usize, batch: &mut Batch<Neighbour>, exchange: &Exchange) {
        let [leaving, arriving] = &self.plan.spans;
        let tag = usize::from(task >= leaving.len());
        let span = leaving.get(task).unwrap_or_else(|| &arriving[task - leaving.len()]);
        let side = &self.layout.sides[tag];
        let slots = &side.peers[span.peer];
        batch.clear(tag);
        let mut send = |slot: usize, master: Entry| {
            if self.vertices.contains(master.number()) && !(tag == 1 && master.mutual()) {
                batch.add(slot, Neighbour(master, self.class(master.number())), span.peer, exchange);
            }
        };
        crate::edge_map::rows::Rows::Every.read(&side.members, &span.mirrors, |mirror, members| {
            members.for_each(|member| send(mirror - slots.mirrors.start, member));
        });
        side.terminals.for_each(span.terminals.clone(), |terminal, master| {
            send(slots.mirrors.len() + terminal - slots.mirrored.start, master);
        });
        batch.send(span.peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Batch<Neighbour>, _: bool) {
        batch.decode(bytes);
        let side = &self.layout.sides[1 - batch.tag];
        let mirrors = &self.mirrors[side.mirror_proxies().start - self.rows.len()..];
        for stretch in Stretch::split(&batch.slots, &side.peers[from]) {
            for position in stretch.positions.clone() {
                let end = stretch.end(batch.slots[position]);
                let Neighbour(neighbour, class) = batch.values[position];
                let Name(name) = self.names.name_on(from, neighbour.number());
                if stretch.mirrors {
                    mirrors[end].store(name, Relaxed);
                    continue;
                }
                let master = side.terminals.get(end).number();
                if self.vertices.contains(master) && class >= self.class(master) {
                    let row = &self.rows[master];
                    let one = if neighbour.mutual() { 1 << 32 } else { 1 };
                    let [front, back] = ends(self.filled[master].fetch_add(one, Relaxed), row);
                    self.entries[row.start + if neighbour.mutual() { front } else { back - 1 }]
                        .store(name, Relaxed);
                }
            }
        }
    }
}

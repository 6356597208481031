//! A superstep that folds a function of both ends of each edge into one value for each vertex.
//!
//! An edge is evaluated on the node whose lists hold it, from a *record* of each end. For a vertex v:
//!
//! ```text
//!   the neighbour's mirror is at v's node    its record comes once, and serves every member
//!   v's mirror is at the neighbours' node    v's record goes there once, and one folded value comes back
//!   a phantom                                the neighbour's record comes
//! ```
//!
//! Records are used as they arrive, and edges are taken a chunk at a time, so no hub's neighbours are ever held together.
//! A value that belongs to the edge itself would be read beside each chunk, and would never travel.

mod chunk;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_format::groups::GROUP;
use phantom_format::jobs::{End, Measured};
use phantom_layout::{Entry, ListPiece, Sweep};
use phantom_transport::Exchange;

pub use self::chunk::EdgeRuns;
use self::chunk::{Chunk, Fold};
use crate::addressed::MergeInto;
use crate::bits::Bits;
use crate::cells::Cells;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::direction::Flow;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::{Merge, Or};
use crate::scatter::{Staging, Stripes};
use crate::state::Field;
use crate::vertex::Context;
use crate::wire::Batch;

/// The rows and entries of one task among this node's own edges.
const LOCAL_TASK: usize = 16 * Sweep::CHUNK;

/// See [`Graph::gather`](crate::Graph::gather). Each flow's side is the one that lists a vertex's own edges.
pub(crate) async fn gather<M: Merge>(
    engine: &mut Engine,
    graph: &Bits,
    flows: &[Flow],
    measured: &[Arc<Measured>],
    fold: &Fold<'_, M>,
    into: &Field<M>,
) -> Result<()> {
    if engine.begin::<()>().await?.is_some() {
        return Ok(());
    }
    let records = End::BOTH.map(|end| Records::by_master(engine, measured, end));
    let context = engine.context.clone();
    for (number, &flow) in flows.iter().enumerate() {
        let tally = engine.tally(());
        let into = Sink { into, context: &context, stripes: &engine.stripes };
        let tasks = tasks(&context, flow.side, &records);
        let gathering =
            Gathering { graph, flow, records: &records, fold, into, tasks, replies: Mutex::default() };
        engine.channel.exchange::<Or<u8>>(&gathering, &[]).await?;
        let replying = Replying { side: flow.side, into, replies: gathering.replies.into_inner() };
        let total = engine.channel.exchange(&replying, &[tally]).await?;
        if number + 1 == flows.len() {
            engine.end(total[0]);
        }
    }
    Ok(())
}

/// The records of all masters as one end.
struct Records {
    words: Cells<u64>,
    width: usize,
}

impl Records {
    fn by_master(engine: &mut Engine, measured: &[Arc<Measured>], end: End) -> Self {
        let width = measured.first().map_or(0, |shard| shard.widths[end as usize]);
        let len = engine.context.masters() * width;
        let words = Cells::new(len, len, &engine.context.workers);
        engine.for_each_shard(|shard| {
            for run in shard.runs() {
                // SAFETY: each shard's masters go to one thread.
                let to = unsafe { &words.share()[run.masters.start * width..run.masters.end * width] };
                let from = &measured[shard.position].words[end as usize][run.indices.start * width..];
                to.iter().zip(from).for_each(|(to, &word)| to.set(word));
            }
        });
        Self { words, width }
    }

    fn words(&self) -> &[Cell<u64>] {
        // SAFETY: they are written only while they are made.
        unsafe { self.words.share() }
    }

    /// The words that one takes in a batch. An empty one still says that its vertex is in the graph.
    fn stride(&self) -> usize {
        self.width.max(1)
    }
}

/// What the records in a batch are. It is the batch's tag.
#[derive(Clone, Copy, PartialEq)]
enum Cargo {
    /// Of neighbours, for their mirrors.
    ToNeighboursMirrors,
    /// Of neighbours, down phantoms.
    DownPhantoms,
    /// Of the vertices themselves, for their mirrors.
    ToOwnMirrors,
}

impl Cargo {
    const ALL: [Self; 3] = [Self::ToNeighboursMirrors, Self::DownPhantoms, Self::ToOwnMirrors];

    fn end(self) -> End {
        if self == Self::ToOwnMirrors { End::Own } else { End::Other }
    }

    /// The side that it leaves by, if this one lists a vertex's own edges.
    fn side(self, own: usize) -> usize {
        if self == Self::ToOwnMirrors { own } else { 1 - own }
    }
}

enum Task {
    /// The records at some terminals, whose slots are numbered from the terminal `first`.
    Send { peer: usize, cargo: Cargo, terminals: Range<usize>, first: usize },
    /// The edges between masters here.
    Local(ListPiece),
}

fn tasks(context: &Context, side: usize, records: &[Records; 2]) -> Vec<Task> {
    let layout = &context.layout;
    let rank = layout.numbering.rank();
    let mut tasks = Vec::new();
    for peer in (rank + 1..layout.numbering.nodes()).chain(0..rank) {
        for cargo in Cargo::ALL {
            let slots = &layout.sides[cargo.side(side)].peers[peer];
            let all = if cargo == Cargo::DownPhantoms { &slots.phantoms } else { &slots.mirrored };
            let most = Batch::<u64>::MOST / records[cargo.end() as usize].stride();
            let parts = all.clone().step_by(most).map(|start| start..all.end.min(start + most));
            tasks.extend(parts.map(|terminals| Task::Send { peer, cargo, terminals, first: all.start }));
        }
    }
    tasks.extend(
        layout.sides[side].neighbours.pieces(0..context.masters(), LOCAL_TASK).into_iter().map(Task::Local),
    );
    tasks
}

/// Where folded values are merged.
#[derive(Clone, Copy)]
struct Sink<'a, M> {
    into: &'a Field<M>,
    context: &'a Context,
    stripes: &'a Stripes,
}

impl<M: Merge> Sink<'_, M> {
    fn merge(self, masters: impl Iterator<Item = usize>, values: &[M]) {
        // SAFETY: no vertex is lent, and a cell is touched only with its stripe locked.
        let cells = unsafe { self.into.share(self.context) };
        let mut staging = Staging::to(MergeInto { cells, values }, Some(self.stripes));
        masters.enumerate().for_each(|(position, master)| staging.add(true, master, position));
    }
}

/// The first half of the superstep, in which every edge is evaluated.
struct Gathering<'a, M: Merge> {
    graph: &'a Bits,
    flow: Flow,
    records: &'a [Records; 2],
    fold: &'a Fold<'a, M>,
    into: Sink<'a, M>,
    tasks: Vec<Task>,
    /// What mirrors here have folded, for their masters on each peer.
    replies: Mutex<Vec<(usize, Batch<M>)>>,
}

impl<M: Merge> Gathering<'_, M> {
    /// Whether the edge to a master here counts.
    #[inline]
    fn counts(&self, entry: Entry) -> bool {
        self.graph.contains(entry.number()) & !(self.flow.skip_mutual & entry.mutual())
    }

    fn of_masters(&self, end: End) -> (&[Cell<u64>], usize) {
        let records = &self.records[end as usize];
        (records.words(), records.width)
    }

    /// Folds edges whose own ends are masters here.
    fn flush(&self, chunk: &mut Chunk<M>, neighbours: (&[Cell<u64>], usize)) {
        chunk.flush([self.of_masters(End::Own), neighbours], self.fold, |masters, values| {
            self.into.merge(masters.iter().map(|&master| master as usize), values);
        });
    }

    fn fold_local(&self, piece: &ListPiece, chunk: &mut Chunk<M>) {
        let masters = self.into.context.masters();
        let mut sweep = self.into.context.layout.sides[self.flow.side].neighbours.sweep(piece);
        let mut entries = [Entry::default(); Sweep::CHUNK + GROUP];
        let mut ends = [(0, 0); Sweep::CHUNK + 1];
        while let Some((_, rows)) = sweep.next_chunk(&mut entries, &mut ends) {
            let mut start = 0;
            for &(master, end) in &ends[..rows] {
                let row = &entries[std::mem::replace(&mut start, end as usize)..end as usize];
                if self.graph.contains(master as usize) {
                    let here = row.iter().take_while(|entry| entry.number() < masters);
                    let counted = here.filter(|&&entry| self.counts(entry));
                    chunk.places[End::Other as usize].extend(counted.map(|entry| entry.number() as u32));
                    chunk.end_run(master as usize);
                }
            }
            self.flush(chunk, self.of_masters(End::Other));
        }
    }
}

impl<M: Merge> Traffic for Gathering<'_, M> {
    type Scratch = (Batch<u64>, Chunk<M>);

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        let side = &self.into.context.layout.sides[self.flow.side];
        side.neighbours.len() + side.slots() >= WORTH_FORKING
    }

    fn produce(&self, task: usize, (batch, chunk): &mut Self::Scratch, exchange: &Exchange) {
        let (peer, cargo, terminals, first) = match &self.tasks[task] {
            Task::Local(piece) => return self.fold_local(piece, chunk),
            Task::Send { peer, cargo, terminals, first } => (*peer, *cargo, terminals.clone(), *first),
        };
        let records = &self.records[cargo.end() as usize];
        batch.clear(cargo as usize);
        let side = &self.into.context.layout.sides[cargo.side(self.flow.side)];
        side.terminals.for_each(terminals, |terminal, master| {
            // A mirror's terminal stands for many edges, so only its members know which are mutual.
            if self.counts(if cargo == Cargo::DownPhantoms {
                master
            } else {
                Entry::new(master.number(), false)
            }) {
                let record = &records.words()[master.number() * records.width..][..records.width];
                (0..records.stride())
                    .for_each(|word| batch.push(terminal - first, record.get(word).map_or(0, Cell::get)));
            }
        });
        batch.send(peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], (batch, chunk): &mut Self::Scratch, _: bool) {
        batch.decode(bytes);
        let cargo = Cargo::ALL[batch.tag];
        let records = &self.records[cargo.end() as usize];
        let arrived = (Cell::from_mut(&mut batch.values[..]).as_slice_of_cells(), records.width);
        let slot_at = |place: usize| batch.slots[place * records.stride()] as usize;
        let places = 0..batch.slots.len() / records.stride();
        let side = &self.into.context.layout.sides[1 - cargo.side(self.flow.side)];
        let slots = &side.peers[from];
        let members =
            |place| side.members.row(slots.mirrors.start + slot_at(place)).filter(|&it| self.counts(it));

        if cargo == Cargo::ToOwnMirrors {
            let mut reply = Batch::<M>::default();
            let mut flush = |chunk: &mut Chunk<M>| {
                chunk.flush([arrived, self.of_masters(End::Other)], self.fold, |places, values| {
                    for (&place, &value) in places.iter().zip(values) {
                        let slot = slot_at(place as usize);
                        match reply.values.last_mut() {
                            Some(last) if reply.slots.last() == Some(&(slot as u32)) => {
                                *last = last.merge(value)
                            }
                            _ => reply.push(slot, value),
                        }
                    }
                });
            };
            for place in places {
                members(place).for_each(|member| _ = chunk.add(place, member.number()).then(|| flush(chunk)));
            }
            flush(chunk);
            reply.slots.shrink_to_fit();
            reply.values.shrink_to_fit();
            return self.replies.lock().push((from, reply));
        }
        for place in places {
            let mut add =
                |master: Entry| _ = chunk.add(master.number(), place).then(|| self.flush(chunk, arrived));
            if cargo == Cargo::ToNeighboursMirrors {
                members(place).for_each(add);
            } else if let master = side.terminals.get(slots.phantoms.start + slot_at(place))
                && self.counts(master)
            {
                add(master);
            }
        }
        self.flush(chunk, arrived);
    }
}

/// The second half, in which mirrors give their masters what they have folded.
struct Replying<'a, M: Merge> {
    side: usize,
    into: Sink<'a, M>,
    replies: Vec<(usize, Batch<M>)>,
}

impl<M: Merge> Traffic for Replying<'_, M> {
    type Scratch = Batch<M>;

    fn tasks(&self) -> usize {
        self.replies.len()
    }

    fn heavy(&self) -> bool {
        self.replies.iter().map(|(_, reply)| reply.slots.len()).sum::<usize>() >= WORTH_FORKING
    }

    fn produce(&self, task: usize, batch: &mut Batch<M>, exchange: &Exchange) {
        let (peer, reply) = &self.replies[task];
        batch.clear(0);
        reply
            .slots
            .iter()
            .zip(&reply.values)
            .for_each(|(&slot, &value)| batch.add(slot as usize, value, *peer, exchange));
        batch.send(*peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Batch<M>, _: bool) {
        batch.decode(bytes);
        let side = &self.into.context.layout.sides[self.side];
        let master =
            |&slot: &u32| side.terminals.get(side.peers[from].mirrored.start + slot as usize).number();
        self.into.merge(batch.slots.iter().map(master), &batch.values);
    }
}

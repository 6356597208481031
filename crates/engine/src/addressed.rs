//! Supersteps whose messages go to any vertex, by its address.
//!
//! Each thread lists its messages and sorts them by destination, so that those for one vertex become one and a batch
//! holds ascending numbers. A message to an address that no vertex has is dropped.

use std::cell::Cell;

use bytemuck::Pod;
use parking_lot::Mutex;
use phantom_layout::{Address, Numbering};
use phantom_transport::Exchange;

use crate::bits::Bits;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::{Merge, Or};
use crate::scatter::{Sink, Staging, Stripes};
use crate::state::Field;
use crate::vertex::{Context, Vertex};
use crate::wire::Batch;

/// Where a vertex's master is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    rank: u32,
    master: u32,
}

fn location(numbering: &Numbering, address: Address) -> Option<Location> {
    let (rank, master) = numbering.is_valid(address).then(|| numbering.locate(address))?;
    Some(Location { rank: rank as u32, master: master as u32 })
}

/// Items for one node, sorted by master, and few enough for one batch.
type Group<'a, T> = &'a [(Location, T)];

/// Cuts sorted lists into groups of at most `most` items.
fn groups<T>(lists: &[Vec<(Location, T)>], most: usize) -> Vec<Group<'_, T>> {
    let by_node = lists.iter().flat_map(|list| list.chunk_by(|(a, _), (b, _)| a.rank == b.rank));
    by_node.flat_map(|items| items.chunks(most)).collect()
}

fn rank_of<T>(group: Group<T>) -> usize {
    group[0].0.rank as usize
}

/// See [`Graph::send_to`](crate::Graph::send_to).
pub(crate) async fn send_to<M: Merge>(
    engine: &mut Engine,
    set: &Bits,
    message: impl Fn(Vertex) -> (Address, M) + Sync,
    into: &Field<M>,
) -> Result<()> {
    if engine.begin::<()>().await?.is_some() {
        return Ok(());
    }
    let context = engine.context.clone();
    let mut lists = engine.fold(set, Vec::new, |list, v| {
        let (address, value) = message(v);
        list.extend(location(&context.layout.numbering, address).map(|location| (location, value)));
    });
    lists.retain(|list| !list.is_empty());
    context.workers.map(&mut lists, |list| {
        list.sort_unstable_by_key(|&(location, _)| location);
        list.dedup_by(|(location, value), (kept_location, kept)| {
            if location == kept_location {
                *kept = kept.merge(*value);
            }
            location == kept_location
        });
    });
    let tally = engine.tally(());
    let groups = groups(&lists, Batch::<M>::MOST);
    let sending = Sending { groups, into, context: &context, stripes: &engine.stripes };
    let total = engine.channel.exchange(&sending, &[tally]).await?;
    engine.end(total[0]);
    Ok(())
}

struct Sending<'a, M> {
    groups: Vec<Group<'a, M>>,
    into: &'a Field<M>,
    context: &'a Context,
    stripes: &'a Stripes,
}

/// Merges `values[value]` into a master's cell.
pub(crate) struct MergeInto<'a, M> {
    pub cells: &'a [Cell<M>],
    pub values: &'a [M],
}

impl<M: Merge> Sink for MergeInto<'_, M> {
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        let _lock = lock();
        for &(master, value) in updates {
            self.cells[master as usize].update(|old| old.merge(self.values[value as usize]));
        }
    }
}

impl<M: Merge> Sending<'_, M> {
    fn deliver(&self, batch: &Batch<M>) {
        // SAFETY: no vertex is lent, and a cell is touched only with its stripe locked.
        let cells = unsafe { self.into.share(self.context) };
        let mut staging = Staging::to(MergeInto { cells, values: &batch.values }, Some(self.stripes));
        for (position, &master) in batch.slots.iter().enumerate() {
            staging.add(true, master as usize, position);
        }
    }
}

impl<M: Merge> Traffic for Sending<'_, M> {
    type Scratch = Batch<M>;

    fn tasks(&self) -> usize {
        self.groups.len()
    }

    fn heavy(&self) -> bool {
        self.groups.iter().any(|group| group.len() * self.groups.len() >= WORTH_FORKING)
    }

    fn produce(&self, task: usize, batch: &mut Batch<M>, exchange: &Exchange) {
        let group = self.groups[task];
        batch.clear(0);
        group.iter().for_each(|&(location, value)| batch.push(location.master as usize, value));
        match rank_of(group) {
            rank if rank == exchange.rank() => self.deliver(batch),
            rank => batch.send(rank, exchange),
        }
    }

    fn consume(&self, _: usize, bytes: &[u8], batch: &mut Batch<M>, _: bool) {
        batch.decode(bytes);
        self.deliver(batch);
    }
}

/// See [`Graph::read`](crate::Graph::read). It takes two barriers: one for the questions, and one for the replies.
pub(crate) async fn read<T: Pod + Send + Sync>(
    engine: &mut Engine,
    set: &Bits,
    address: impl Fn(Vertex) -> Address + Sync,
    from: &Field<T>,
    into: &Field<T>,
) -> Result<()> {
    assert!(!from.is(into), "a field is not read while it is written");
    if engine.begin::<()>().await?.is_some() {
        return Ok(());
    }
    let context = engine.context.clone();
    let mut lists = engine.fold(set, Vec::new, |list, v| {
        list.extend(
            location(&context.layout.numbering, address(v)).map(|location| (location, v.master as u32)),
        );
    });
    lists.retain(|list| !list.is_empty());
    context.workers.map(&mut lists, |list| list.sort_unstable_by_key(|&(location, _)| location));
    let asking = Asking { groups: groups(&lists, Batch::<T>::MOST), questions: Mutex::default() };
    engine.channel.exchange::<Or<u8>>(&asking, &[]).await?;

    let tally = engine.tally(());
    let questions = asking.questions.into_inner();
    let replying = Replying { groups: asking.groups, questions, from, into, context: &context };
    let total = engine.channel.exchange(&replying, &[tally]).await?;
    engine.end(total[0]);
    Ok(())
}

/// Some masters here whose values another node wants.
struct Question {
    rank: usize,
    /// Which of that node's groups it is for.
    group: usize,
    masters: Vec<u32>,
}

struct Asking<'a> {
    /// Each item is a vertex that was named, and the master here that named it.
    groups: Vec<Group<'a, u32>>,
    questions: Mutex<Vec<Question>>,
}

impl Asking<'_> {
    fn note(&self, rank: usize, batch: &Batch<()>) {
        self.questions.lock().push(Question { rank, group: batch.tag, masters: batch.slots.clone() });
    }
}

/// Splits a group into the items that name the same vertex.
fn by_vertex(group: Group<'_, u32>) -> impl Iterator<Item = Group<'_, u32>> {
    group.chunk_by(|(a, _), (b, _)| a == b)
}

impl Traffic for Asking<'_> {
    type Scratch = Batch<()>;

    fn tasks(&self) -> usize {
        self.groups.len()
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, task: usize, batch: &mut Batch<()>, exchange: &Exchange) {
        let group = self.groups[task];
        batch.clear(task);
        by_vertex(group).for_each(|askers| batch.push(askers[0].0.master as usize, ()));
        match rank_of(group) {
            rank if rank == exchange.rank() => self.note(rank, batch),
            rank => batch.send(rank, exchange),
        }
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Batch<()>, _: bool) {
        batch.decode(bytes);
        self.note(from, batch);
    }
}

struct Replying<'a, T> {
    groups: Vec<Group<'a, u32>>,
    questions: Vec<Question>,
    from: &'a Field<T>,
    into: &'a Field<T>,
    context: &'a Context,
}

impl<T: Pod + Send + Sync> Replying<'_, T> {
    fn deliver(&self, batch: &Batch<T>) {
        // SAFETY: each master asked once, so only this reply writes its value, and nothing reads the field.
        let into = unsafe { self.into.share(self.context) };
        for (askers, &value) in by_vertex(self.groups[batch.tag]).zip(&batch.values) {
            askers.iter().for_each(|&(_, asker)| into[asker as usize].set(value));
        }
    }
}

impl<T: Pod + Send + Sync> Traffic for Replying<'_, T> {
    type Scratch = Batch<T>;

    fn tasks(&self) -> usize {
        self.questions.len()
    }

    fn heavy(&self) -> bool {
        self.questions.iter().any(|question| question.masters.len() * self.questions.len() >= WORTH_FORKING)
    }

    fn produce(&self, task: usize, batch: &mut Batch<T>, exchange: &Exchange) {
        let Question { rank, group, masters } = &self.questions[task];
        // SAFETY: nothing writes the field that is being read.
        let from = unsafe { self.from.share(self.context) };
        batch.clear(*group);
        for (position, &master) in masters.iter().enumerate() {
            batch.push(position, from[master as usize].get());
        }
        if *rank == exchange.rank() { self.deliver(batch) } else { batch.send(*rank, exchange) }
    }

    fn consume(&self, _: usize, bytes: &[u8], batch: &mut Batch<T>, _: bool) {
        batch.decode(bytes);
        self.deliver(batch);
    }
}

//! Reading the values of named vertices, and sending messages to them, on all of a node's threads.
//!
//! Whatever is on this node is read or changed where it is. If all names are here, nothing takes a barrier.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use phantom_runtime::Workers;

use super::names::{Name, Names};
use super::parcels::{Delivery, Packer, Parcel};
use crate::channel::{Channel, WORTH_FORKING};
use crate::error::{Error, Result};
use crate::merge::{Merge, Or, Sum};
use crate::wire::Batch;

/// The fewest and the most items of one task.
const SHORTEST_TASK: usize = 32;
const LONGEST_TASK: usize = 8192;

/// A node's threads, and its connection to the others. Every node must make the same `async` calls.
pub(crate) struct Talk<'a> {
    pub channel: &'a mut Channel,
    pub workers: &'a Workers,
}

/// One of `len` places for a key. Their number is a power of two.
#[inline(always)]
fn place_of(key: u32, len: usize) -> usize {
    (key.wrapping_mul(0x9e37_79b1) >> 16) as usize & (len - 1)
}

/// Merges values for the same key that come soon after one another. Threads then seldom meet at a busy vertex.
pub(crate) struct Combiner<M>(Vec<(u32, M)>);

impl<M: Merge> Combiner<M> {
    /// One for about so many values.
    pub fn new(values: usize) -> Self {
        Self(vec![(u32::MAX, M::NOTHING); values.min(1024).next_power_of_two()])
    }

    /// Gives the key and the value that had to make room.
    #[inline(always)]
    pub fn add(&mut self, key: u32, value: M) -> Option<(u32, M)> {
        let place = place_of(key, self.0.len());
        let held = &mut self.0[place];
        if held.0 == key {
            held.1 = held.1.merge(value);
            return None;
        }
        Some(std::mem::replace(held, (key, value))).filter(|&(key, _)| key != u32::MAX)
    }

    pub fn into_rest(self) -> impl Iterator<Item = (u32, M)> {
        self.0.into_iter().filter(|&(key, _)| key != u32::MAX)
    }
}

/// The names on other nodes whose values one task wants to [fetch](Talk::fetch).
pub(crate) struct Wanted {
    /// Some recent names, each with its ticket.
    recent: Vec<(Name, u32)>,
    tickets: u32,
    questions: Packer<u32>,
}

impl Wanted {
    /// `task` is its place among those that are fetched together.
    pub fn new(task: usize) -> Self {
        Self { recent: Vec::new(), tickets: 0, questions: Packer::new(task) }
    }

    /// Gives the place that the value will have among those fetched.
    #[inline]
    pub fn add(&mut self, names: &Names, name: Name) -> u32 {
        if self.recent.len() <= (4 * self.tickets as usize).min(1 << 14) {
            self.recent = vec![(Name::NONE, 0); (16 * self.recent.len()).max(256)];
        }
        let place = place_of(name.0, self.recent.len());
        if self.recent[place].0 != name {
            let (peer, index) = names.locate(name);
            self.questions.add(peer, self.tickets, index);
            self.recent[place] = (name, self.tickets);
            self.tickets += 1;
        }
        self.recent[place].1
    }

    pub fn close(self) -> Questions {
        Questions { tickets: self.tickets, parcels: self.questions.finish() }
    }
}

/// All that one task has wanted.
pub(crate) struct Questions {
    tickets: u32,
    parcels: Vec<Parcel>,
}

/// A message and the index that it is for.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Letter<M>(u32, M);

/// Takes the messages that one task sends.
pub struct Outbox<'a, M: Merge, F> {
    combiner: Combiner<M>,
    exit: Exit<'a, M, F>,
}

struct Exit<'a, M: Merge, F> {
    names: &'a Names,
    receive: &'a F,
    letters: Packer<Letter<M>>,
}

impl<M: Merge, F: Fn(usize, M)> Outbox<'_, M, F> {
    /// Sends a message, which may be merged with others for the same name.
    #[inline]
    pub fn send(&mut self, to: Name, message: M) {
        self.combiner.add(to.0, message).into_iter().for_each(|it| self.exit.pass_on(it));
    }
}

impl<M: Merge, F: Fn(usize, M)> Exit<'_, M, F> {
    #[inline]
    fn pass_on(&mut self, (name, message): (u32, M)) {
        if self.names.is_here(Name(name)) {
            return (self.receive)(self.names.index(Name(name)), message);
        }
        let (peer, index) = self.names.locate(Name(name));
        self.letters.append(peer, Letter(index, message));
    }
}

impl Talk<'_> {
    /// The tag of the parcels that hold messages.
    const LETTERS: usize = 1;

    /// Cuts so many items into ranges, and gives what `task` makes of each range and its number, in order. It runs in parallel.
    pub fn in_tasks<R: Send>(&self, items: usize, task: impl Fn(usize, Range<usize>) -> R + Sync) -> Vec<R> {
        if items <= SHORTEST_TASK {
            return vec![task(0, 0..items)];
        }
        let len = (items / (8 * self.workers.threads() - 7)).clamp(SHORTEST_TASK, LONGEST_TASK);
        self.workers.map(0..items.div_ceil(len), |it| task(it, it * len..items.min((it + 1) * len)))
    }

    /// Makes a value for each of so many items, in parallel.
    pub fn map<R: Send>(&self, items: usize, value: impl Fn(usize) -> R + Sync) -> Vec<R> {
        let mut values = Vec::with_capacity(items);
        self.change(&mut values.spare_capacity_mut()[..items], |item, place| _ = place.write(value(item)));
        // SAFETY: every item has been written, since work that is stopped does not return.
        unsafe { values.set_len(items) };
        values
    }

    /// Changes each of some values, in parallel.
    pub fn change<R: Send>(&self, values: &mut [R], change: impl Fn(usize, &mut R) + Sync) {
        let len = (values.len() / self.workers.threads() / 4).max(WORTH_FORKING);
        self.workers.map(values.chunks_mut(len).enumerate(), |(task, values)| {
            values.iter_mut().zip(task * len..).for_each(|(value, item)| change(item, value));
        });
    }

    /// Works on each of some parcels, in parallel if they are large.
    pub fn for_parcels<R: Send>(&self, parcels: Vec<Parcel>, work: impl Fn(Parcel) -> R + Sync) -> Vec<R> {
        match parcels.iter().map(|parcel| parcel.bytes.len()).sum::<usize>() < 4 * WORTH_FORKING {
            true => parcels.into_iter().map(work).collect(),
            false => self.workers.map(parcels, work),
        }
    }

    /// Names `len` things on this rank, and whatever the others of so many `nodes` have.
    pub async fn name(&mut self, len: usize, rank: usize, nodes: usize) -> Result<Names> {
        let mut lengths = Vec::from_iter((0..nodes).map(|it| Sum(len as u64).only_if(it == rank)));
        if nodes > 1 {
            lengths = self.channel.reduce(&lengths).await?;
        }
        Names::new(lengths.into_iter().map(|Sum(len)| len), rank).ok_or_else(|| {
            Error::Failed(
                "this algorithm takes a snapshot of at most about 4e9 vertices; load a smaller one".into(),
            )
        })
    }

    /// Merges a value of each node that has some of the names.
    pub async fn merge<M: Merge>(&mut self, names: &Names, value: M) -> Result<M> {
        if names.is_whole() {
            // A pass is stopped at an await.
            tokio::task::yield_now().await;
            return Ok(value);
        }
        Ok(self.channel.reduce(&[value]).await?[0])
    }

    /// Sends parcels, and gives those that come.
    pub async fn post(&mut self, names: &Names, parcels: Vec<Parcel>) -> Result<Vec<Parcel>> {
        if names.is_whole() {
            return Ok(parcels);
        }
        let delivery = Delivery::new(parcels, names.rank());
        self.channel.exchange::<Or<u8>>(&delivery, &[]).await?;
        Ok(delivery.into_arrived())
    }

    /// Gets the values that each task has wanted. `value` gives that of an index here.
    pub async fn fetch<T: Pod + Send + Sync>(
        &mut self,
        names: &Names,
        wanted: Vec<Questions>,
        value: impl Fn(usize) -> T + Sync,
    ) -> Result<Vec<Vec<T>>> {
        let fetched =
            Vec::from_iter(wanted.iter().map(|it| Mutex::new(bytemuck::zeroed_vec(it.tickets as usize))));
        let questions = self.post(names, wanted.into_iter().flat_map(|it| it.parcels).collect()).await?;
        let replies = self.for_parcels(questions, |parcel| {
            let Batch { tag, slots, values } = parcel.open::<u32>();
            let values = values.into_iter().map(|index| value(index as usize)).collect();
            Parcel::new(parcel.peer, &mut Batch { tag, slots, values })
        });
        let replies = self.post(names, replies).await?;
        self.for_parcels(replies, |parcel| {
            let Batch { tag, slots, values } = parcel.open::<T>();
            let mut fetched = fetched[tag].lock();
            slots.into_iter().zip(values).for_each(|(ticket, value)| fetched[ticket as usize] = value);
        });
        Ok(fetched.into_iter().map(Mutex::into_inner).collect())
    }

    /// Replaces each of some `items` with the value of the name that it `wants`, unless that is [none](Name::NONE).
    pub async fn read<T: Pod + Send + Sync>(
        &mut self,
        names: &Names,
        items: &mut [T],
        wants: impl Fn(T) -> Name + Sync,
        value: impl Fn(usize) -> T + Sync,
    ) -> Result<()> {
        let tasks = self.workers.map(items.chunks_mut(LONGEST_TASK).enumerate(), |(task, items)| {
            let mut wanted = Wanted::new(task);
            let mut tickets = Vec::new();
            for (item, position) in items.iter_mut().zip(0u32..) {
                match wants(*item) {
                    name if names.is_here(name) => *item = value(names.index(name)),
                    Name::NONE => {}
                    name => tickets.push((position, wanted.add(names, name))),
                }
            }
            (wanted.close(), tickets)
        });
        let (wanted, tickets): (_, Vec<_>) = tasks.into_iter().unzip();
        let fetched = self.fetch(names, wanted, &value).await?;
        self.workers.map(
            items.chunks_mut(LONGEST_TASK).zip(tickets).zip(fetched),
            |((items, tickets), values)| {
                tickets.into_iter().for_each(|(position, it)| items[position as usize] = values[it as usize]);
            },
        );
        Ok(())
    }

    /// Has each of so many items send any messages. `receive` is called with each and with the index that it is for, on any
    /// thread and in any order, and perhaps before all are sent.
    ///
    /// Parcels with the tag 0 can go `beside` them. It gives those that come.
    pub async fn send<M: Merge, F: Fn(usize, M) + Sync>(
        &mut self,
        names: &Names,
        items: usize,
        write: impl Fn(usize, &mut Outbox<M, F>) + Sync,
        receive: F,
        mut beside: Vec<Parcel>,
    ) -> Result<Vec<Parcel>> {
        let letters = self.in_tasks(items, |_, task| {
            let exit = Exit { names, receive: &receive, letters: Packer::new(Self::LETTERS) };
            let mut outbox = Outbox { combiner: Combiner::new(task.len()), exit };
            task.for_each(|item| write(item, &mut outbox));
            outbox.combiner.into_rest().for_each(|it| outbox.exit.pass_on(it));
            outbox.exit.letters.finish()
        });
        beside.extend(letters.into_iter().flatten());
        let arrived = self.post(names, beside).await?;
        let (letters, beside) = arrived.into_iter().partition(|parcel| parcel.tag() == Self::LETTERS);
        self.for_parcels(letters, |parcel| {
            parcel
                .open()
                .values
                .into_iter()
                .for_each(|Letter(index, message)| receive(index as usize, message));
        });
        Ok(beside)
    }
}

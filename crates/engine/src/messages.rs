//! Messages to any vertex, neighbour or not.

use std::cell::Cell;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_layout::{Address, Numbering};
use phantom_transport::{Broken, Exchange};

use crate::cells::Cells;
use crate::graph::{Graph, Tally};
use crate::scatter::{Scatter, Stripes};
use crate::state::{Boxes, Field, VertexSet, Wave};
use crate::superstep::{Traffic, WORTH_FORKING};
use crate::update::{Signal, Update};
use crate::vertex::Vertex;
use crate::wire::Batch;

/// A vertex's rank and its number there.
type Home = (u32, u32);

fn home(numbering: &Numbering, address: Address) -> Home {
    let (rank, owner) = numbering.locate(address);
    (rank as u32, owner as u32)
}

/// Cuts lists that are sorted by home into runs for one node each, of at most `most` items.
fn runs<T>(lists: &[Vec<(Home, T)>], most: usize) -> Vec<&[(Home, T)]> {
    lists
        .iter()
        .flat_map(|list| list.chunk_by(|a, b| a.0.0 == b.0.0))
        .flat_map(|run| run.chunks(most))
        .collect()
}

impl Graph {
    /// Runs a superstep in which each member of a set may send one update to any vertex, which then has it
    /// merged as [received](Wave::received).
    pub async fn send_to<U: Update>(
        &mut self,
        set: &VertexSet,
        wave: &Wave<U>,
        message: impl Fn(Vertex) -> Option<(Address, U)> + Sync,
    ) -> Result<(), Broken> {
        assert!(
            !Arc::ptr_eq(&set.0, &wave.reached().0),
            "the senders are not the set that is about to be replaced"
        );
        wave.reached().0.clear_from(0);
        if self.begin().await.is_some() {
            return Ok(());
        }
        let (layout, tally) = (self.layout.clone(), self.tally(0));
        let lists = self.fold(set, Vec::new, |list, v| {
            list.extend(message(v).map(|(to, update)| (home(&layout.numbering, to), update)));
        });
        let lists = self.workers.map(lists, |mut list| {
            list.sort_unstable_by_key(|&(home, _)| home);
            list.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 = kept.1.merge(next.1)).is_some());
            list
        });
        let letters =
            Letters { runs: runs(&lists, Batch::<U>::MOST), boxes: &wave.0, stripes: &self.stripes };
        let tally = self.channel.exchange(&letters, &tally).await?;
        self.end(tally[0]);
        Ok(())
    }

    /// Runs a superstep in which each member of a set names any vertex, and gets that vertex's value in `from`
    /// as its own in `into`.
    pub async fn read<U: Update>(
        &mut self,
        set: &VertexSet,
        address: impl Fn(Vertex) -> Address + Sync,
        from: &Field<U>,
        into: &Field<U>,
    ) -> Result<(), Broken> {
        assert!(!Arc::ptr_eq(&from.0, &into.0), "a field is not read while it is written");
        if self.begin().await.is_some() {
            return Ok(());
        }
        let (layout, tally) = (self.layout.clone(), self.tally(0));
        let mut lists = self
            .fold(set, Vec::new, |list, v| list.push((home(&layout.numbering, address(v)), v.owner as u32)));
        self.workers.map(&mut lists, |list| list.sort_unstable());
        let questions = Questions { runs: runs(&lists, Batch::<U>::MOST), asked: Mutex::default() };
        self.channel.exchange::<Tally>(&questions, &[]).await?;
        let replies = Replies {
            runs: questions.runs,
            asked: questions.asked.into_inner(),
            from: &from.0,
            into: &into.0,
        };
        let tally = self.channel.exchange(&replies, &tally).await?;
        self.end(tally[0]);
        Ok(())
    }
}

struct Letters<'a, U: Update> {
    runs: Vec<&'a [(Home, U)]>,
    boxes: &'a Boxes<U>,
    stripes: &'a Stripes,
}

impl<U: Update> Letters<'_, U> {
    fn deliver(&self, batch: &mut Batch<U>) {
        let values = Cell::from_mut(&mut batch.values[..]).as_slice_of_cells();
        // SAFETY: only scatters with these stripes touch the inboxes before the barrier.
        let mut scatter = unsafe { Scatter::new(self.boxes, values, Some(self.stripes)) };
        batch
            .lines
            .iter()
            .enumerate()
            .for_each(|(position, &owner)| scatter.add(true, owner as usize, position));
    }
}

impl<U: Update> Traffic for Letters<'_, U> {
    type Scratch = Batch<U>;

    fn tasks(&self) -> usize {
        self.runs.len()
    }

    fn heavy(&self) -> bool {
        self.runs.iter().any(|run| run.len() * self.runs.len() >= WORTH_FORKING)
    }

    fn produce(&self, task: usize, scratch: &mut Self::Scratch, exchange: &Exchange) {
        let (run, batch) = (self.runs[task], &mut *scratch);
        batch.clear(0);
        run.iter().for_each(|&((_, owner), update)| batch.push(owner as usize, update.pack()));
        match run[0].0.0 as usize {
            rank if rank == exchange.rank() => self.deliver(scratch),
            rank => batch.send(rank, exchange),
        }
    }

    fn consume(&self, _: usize, bytes: &[u8], scratch: &mut Self::Scratch, _: bool) {
        scratch.decode(bytes);
        self.deliver(scratch);
    }
}

/// Who asked, which of their runs it was, and the owners that they named.
type Question = (usize, usize, Vec<u32>);

struct Questions<'a> {
    /// The vertex named, and the owner here that named it.
    runs: Vec<&'a [(Home, u32)]>,
    asked: Mutex<Vec<Question>>,
}

impl Traffic for Questions<'_> {
    type Scratch = Batch<Signal>;

    fn tasks(&self) -> usize {
        self.runs.len()
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, task: usize, batch: &mut Batch<Signal>, exchange: &Exchange) {
        let run = self.runs[task];
        batch.clear(task);
        run.chunk_by(|a, b| a.0 == b.0).for_each(|same| batch.push(same[0].0.1 as usize, Signal));
        match run[0].0.0 as usize {
            rank if rank == exchange.rank() => self.asked.lock().push((rank, task, batch.lines.clone())),
            rank => batch.send(rank, exchange),
        }
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Batch<Signal>, _: bool) {
        batch.decode(bytes);
        self.asked.lock().push((from, batch.tag, batch.lines.clone()));
    }
}

struct Replies<'a, U> {
    runs: Vec<&'a [(Home, u32)]>,
    asked: Vec<Question>,
    from: &'a Cells<U>,
    into: &'a Cells<U>,
}

impl<U: Update> Replies<'_, U> {
    fn deliver(&self, batch: &Batch<U>) {
        // SAFETY: each owner asked once, so only this reply writes its value, and nothing reads the field.
        let into = unsafe { self.into.share() };
        for (same, &value) in self.runs[batch.tag].chunk_by(|a, b| a.0 == b.0).zip(&batch.values) {
            same.iter().for_each(|&(_, asker)| into[asker as usize].set(U::unpack(value)));
        }
    }
}

impl<U: Update> Traffic for Replies<'_, U> {
    type Scratch = Batch<U>;

    fn tasks(&self) -> usize {
        self.asked.len()
    }

    fn heavy(&self) -> bool {
        self.asked.iter().any(|(_, _, owners)| owners.len() * self.asked.len() >= WORTH_FORKING)
    }

    fn produce(&self, task: usize, batch: &mut Batch<U>, exchange: &Exchange) {
        let (rank, run, owners) = &self.asked[task];
        // SAFETY: nothing writes the field that is being read.
        let from = unsafe { self.from.share() };
        batch.clear(*run);
        owners
            .iter()
            .enumerate()
            .for_each(|(position, &owner)| batch.push(position, from[owner as usize].get().pack()));
        if *rank == exchange.rank() { self.deliver(batch) } else { batch.send(*rank, exchange) }
    }

    fn consume(&self, _: usize, bytes: &[u8], batch: &mut Batch<U>, _: bool) {
        batch.decode(bytes);
        self.deliver(batch);
    }
}

//! How the blocks of a level read each other's values and send each other messages.
//!
//! Nothing is kept between calls. A value of a block on this node is read where it is, so on one node, and on a replicated level,
//! neither takes a list or a barrier.

use std::ops::Range;
use std::sync::atomic::AtomicU64;

use bytemuck::Pod;

use super::level::{Block, ByBlock, Level};
use crate::channel::Channel;
use crate::error::Result;
use crate::merge::{Merge, Or, Sum};
use crate::post::{Letter, Post};
use crate::vertex::Context;

/// Letters are dealt to so many lists, which are sorted side by side.
const LISTS: usize = 8;

/// Work on fewer items than this stays on one thread.
const FEW_ITEMS: usize = 64;

/// The most items of one task.
const LONGEST_TASK: usize = 4096;

/// A [multilevel](crate::Graph::multilevel) program's threads, and its connection to the other nodes. The blocks that its methods
/// name are those of the latest level.
pub struct Coarsening<'a> {
    pub(super) channel: &'a mut Channel,
    pub(super) context: &'a Context,
    /// As in the latest level.
    pub(super) rank: usize,
    /// Whether all of that level is here.
    pub(super) is_whole: bool,
    /// By master: the block that it is in, until that has no link.
    pub(super) places: Vec<AtomicU64>,
    /// By master: the address of that block's leader.
    pub(super) leaders: Vec<AtomicU64>,
}

/// The blocks of other nodes whose values are to be [read](Coarsening::read).
pub struct Wanted {
    rank: usize,
    lists: [Vec<Block>; LISTS],
}

impl Wanted {
    /// Asks for a block's value, unless it is [no block](Block::NONE).
    #[inline]
    pub fn add(&mut self, block: Block) {
        if block.rank() != self.rank && block != Block::NONE {
            self.lists[block.index() % LISTS].push(block);
        }
    }
}

/// The values that were [read](Coarsening::read).
pub struct Fetched<T, F> {
    rank: usize,
    own: F,
    others: Vec<ByBlock<T>>,
}

impl<T: Copy, F: Fn(usize) -> T> Fetched<T, F> {
    /// The value of a block that was wanted, or of any on this node. The latter must not have changed since it was read.
    #[inline(always)]
    pub fn get(&self, block: Block) -> T {
        if block.rank() == self.rank { (self.own)(block.index()) } else { self.of_another_node(block) }
    }

    #[inline(never)]
    fn of_another_node(&self, block: Block) -> T {
        self.others[block.index() % LISTS][&block]
    }
}

/// Takes the messages that one task [sends](Coarsening::send).
pub struct Outbox<'a, M, F> {
    rank: usize,
    receive: &'a F,
    letters: Vec<Letter<M>>,
}

impl<M, F: Fn(usize, M)> Outbox<'_, M, F> {
    /// Sends a message to a block.
    #[inline]
    pub fn send(&mut self, to: Block, message: M) {
        match to.rank() == self.rank {
            true => (self.receive)(to.index(), message),
            false => self.letters.push(letter(to, message)),
        }
    }
}

fn letter<T>(to: Block, value: T) -> Letter<T> {
    Letter { peer: to.rank() as u32, slot: to.index() as u32, value }
}

impl<'a> Coarsening<'a> {
    pub(super) fn new(channel: &'a mut Channel, context: &'a Context, first: &Level) -> Self {
        let places = first.indices().map(|index| first.block(index).0.into()).collect();
        let leaders = first.heads.iter().map(|head| head.leader.0.into()).collect();
        let is_whole = context.layout.numbering.nodes() == 1;
        Self { channel, context, rank: first.rank, is_whole, places, leaders }
    }

    /// Cuts so many items into ranges, and gives what `task` makes of each, in order. It runs in parallel.
    pub fn in_tasks<R: Send>(&self, items: usize, task: impl Fn(Range<usize>) -> R + Sync) -> Vec<R> {
        if items < FEW_ITEMS {
            return vec![task(0..items)];
        }
        let workers = &self.context.workers;
        let len = (items / workers.threads() / 8).clamp(FEW_ITEMS / 4, LONGEST_TASK);
        workers.map((0..items).step_by(len), |first| task(first..items.min(first + len)))
    }

    /// Makes a value for each of so many items, in parallel.
    pub fn map<R: Send>(&self, items: usize, value: impl Fn(usize) -> R + Sync) -> Vec<R> {
        let mut values = Vec::with_capacity(items);
        self.in_tasks(items, |task| Vec::from_iter(task.map(&value)))
            .into_iter()
            .for_each(|it| values.extend(it));
        values
    }

    /// Merges a value of each node that has a part of the level.
    pub async fn merge<M: Merge>(&mut self, value: M) -> Result<M> {
        if self.is_whole {
            // A pass is stopped at an await.
            tokio::task::yield_now().await;
            return Ok(value);
        }
        Ok(self.channel.reduce(&[value]).await?[0])
    }

    /// Counts a new level's links.
    pub(super) async fn measure(&mut self, level: &mut Level) -> Result<()> {
        let count = |row: &[_]| [Sum(u64::from(!row.is_empty())), Sum(row.len() as u64)];
        let here = level.indices().map(|index| count(level.links(index))).fold(Merge::NOTHING, Merge::merge);
        [Sum(level.linked_blocks), Sum(level.links)] = self.merge(here).await?;
        Ok(())
    }

    /// Gets the values of the blocks that any of so many items wants. `value` gives that of a block here, by its index.
    pub async fn read<T: Pod + Send + Sync, F: Fn(usize) -> T + Sync>(
        &mut self,
        items: usize,
        want: impl Fn(usize, &mut Wanted) + Sync,
        value: F,
    ) -> Result<Fetched<T, F>> {
        let rank = self.rank;
        if self.is_whole {
            return Ok(Fetched { rank, own: value, others: Vec::new() });
        }
        let wanted = self.in_tasks(items, |task| {
            let mut wanted = Wanted { rank, lists: Default::default() };
            task.for_each(|item| want(item, &mut wanted));
            wanted.lists
        });
        let mut lists = vec![Vec::new(); LISTS];
        for of_task in wanted {
            lists.iter_mut().zip(of_task).for_each(|(list, blocks)| list.extend(blocks));
        }
        let questions = self.for_lists(lists, |mut blocks| {
            blocks.sort_unstable();
            blocks.dedup();
            blocks.into_iter().map(|block| letter(block, ())).collect()
        });
        let questions = self.post(questions).await?;
        let replies = self.for_lists(questions, |mut questions| {
            questions.sort_unstable();
            let reply = |Letter { peer, slot, .. }| Letter { peer, slot, value: value(slot as usize) };
            questions.into_iter().map(reply).collect()
        });
        let replies = self.post(replies).await?;
        let entry = |Letter { peer, slot, value }| (Block::new(peer as usize, slot as usize), value);
        let others = self.for_lists(replies, |replies| replies.into_iter().map(entry).collect());
        Ok(Fetched { rank, own: value, others })
    }

    /// Has each of so many items send any messages. `receive` is called with each and with its block's index, on any thread
    /// and in any order, and perhaps before all are sent.
    pub async fn send<M: Pod + Send + Sync, F: Fn(usize, M) + Sync>(
        &mut self,
        items: usize,
        write: impl Fn(usize, &mut Outbox<M, F>) + Sync,
        receive: F,
    ) -> Result<()> {
        let letters = self.in_tasks(items, |task| {
            let mut outbox = Outbox { rank: self.rank, receive: &receive, letters: Vec::new() };
            task.for_each(|item| write(item, &mut outbox));
            outbox.letters
        });
        if self.is_whole {
            return Ok(());
        }
        let mut lists = vec![Vec::new(); LISTS];
        letters.into_iter().enumerate().for_each(|(task, letters)| lists[task % LISTS].extend(letters));
        let lists = self.for_lists(lists, |mut letters| {
            letters.sort_unstable_by_key(|letter| (letter.peer, letter.slot));
            letters
        });
        let arrived = self.post(lists).await?;
        self.for_lists(arrived, |letters| {
            letters.into_iter().for_each(|it| receive(it.slot as usize, it.value))
        });
        Ok(())
    }

    fn for_lists<T: Send, R: Send>(&self, lists: Vec<Vec<T>>, work: impl Fn(Vec<T>) -> R + Sync) -> Vec<R> {
        match lists.iter().map(Vec::len).sum::<usize>() < LONGEST_TASK {
            true => lists.into_iter().map(work).collect(),
            false => self.context.workers.map(lists, work),
        }
    }

    async fn post<T: Pod + Send + Sync>(
        &mut self,
        lists: Vec<Vec<Letter<T>>>,
    ) -> Result<Vec<Vec<Letter<T>>>> {
        let post = Post::new(lists);
        self.channel.exchange::<Or<u8>>(&post, &[]).await?;
        Ok(post.into_arrived())
    }
}

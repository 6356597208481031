//! The part of a level's sums that stays within a node. It is done while the rest is on the network.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_layout::ListPiece;
use phantom_runtime::memory;
use tokio::time::Instant;

use super::arrays::{Link, among};
use super::carry::{Carry, Party};
use super::scan::{Chunk, Scan};
use super::sums::Pull;
use super::workspace::Scratch;
use crate::channel::WORTH_FORKING;

/// Pushing costs about so many times as much for an entry as pulling, since it writes rows where that reads them.
const PUSHING: usize = 2;

/// What is in flight keeps a link busy for longer than this.
const A_WHILE: Duration = Duration::from_millis(2);

/// The edges are found from the party for which that is cheaper (Beamer et al., SC 2012).
pub(super) struct Local<'a> {
    carry: &'a Carry<'a>,
    pushes: bool,
    /// The party whose rows are read, and the other.
    near: Party<'a>,
    far: Party<'a>,
    /// A task for each. They are absent if the level is a single task.
    pieces: Option<&'a [ListPiece]>,
    next_task: AtomicUsize,
    /// For the rows that several pieces share.
    lock: Mutex<()>,
}

impl<'a> Local<'a> {
    pub fn new(carry: &'a Carry) -> Self {
        let pushes = carry.senders.weight * PUSHING <= carry.targets.weight;
        let (near, far) =
            if pushes { (carry.senders, carry.targets) } else { (carry.targets, carry.senders) };
        let is_thin = near.members.is_some() && near.weight < 2 * WORTH_FORKING;
        let pieces = (!is_thin).then_some(&*carry.plan.neighbours[near.side]);
        Self { carry, pushes, near, far, pieces, next_task: AtomicUsize::new(0), lock: Mutex::new(()) }
    }

    /// Does some of the work, and says whether any was left. Nothing else may be adding to the targets.
    pub fn add_for_a_while(&self) -> bool {
        let end = Instant::now() + A_WHILE;
        self.add_until(|| Instant::now() >= end)
    }

    /// Does the rest.
    pub fn finish(&self) {
        self.add_until(|| false);
    }

    fn add_until(&self, is_time: impl Fn() -> bool + Sync) -> bool {
        let tasks = self.pieces.map_or(1, <[_]>::len);
        let left = tasks.saturating_sub(self.next_task.load(Relaxed));
        let threads =
            if self.near.members.is_some() { left.min(self.near.weight / WORTH_FORKING) } else { left };
        self.carry.workers.fork_in_turns(threads, |turn| {
            while !turn.should_end()
                && let task = self.next_task.fetch_add(1, Relaxed)
                && task < tasks
            {
                let piece = self.pieces.map(|pieces| &pieces[task]);
                self.carry.arrays.with_scratch(|scratch| self.add(piece, scratch, threads <= 1));
                memory::safe_point();
                if is_time() {
                    return;
                }
            }
        });
        left > 0
    }

    /// Adds along the edges of a piece, or along all. Says how much it looked at.
    fn add(
        &self,
        piece: Option<&ListPiece>,
        Scratch { chunk, held, .. }: &mut Scratch,
        is_alone: bool,
    ) -> usize {
        let Carry { arrays, is_forward, .. } = *self.carry;
        if self.pushes {
            let mut push = self.carry.push(&arrays.numbers, held, is_alone);
            let work = self.scan(piece, chunk, &mut |links| push.add(links));
            push.finish();
            return work;
        }
        let lock = piece.is_some_and(|piece| piece.partial).then_some(&self.lock);
        self.scan(piece, chunk, &mut |links| Pull { arrays, is_forward, lock }.add(links))
    }

    fn scan(&self, piece: Option<&ListPiece>, chunk: &mut Chunk, take: &mut dyn FnMut(&[Link])) -> usize {
        let Self { carry, near, far, .. } = *self;
        let lists = &carry.layout.sides[near.side].neighbours;
        let members = near.members.map(|all| piece.map_or(all, |piece| among(all, piece.rows.clone())));
        let mut scan = Scan::new(chunk, far.masks, carry.lanes, take);
        match (members, piece) {
            (_, Some(piece)) => scan.piece(lists, piece, near.masks, members),
            (Some(members), None) => scan.rows(lists, members, 0, |i| members[i].number),
            (None, None) => unreachable!("only a party that is listed is a single task"),
        }
        scan.finish()
    }
}

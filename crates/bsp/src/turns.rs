//! Ways for a thread to leave its work with another, instead of waiting for that one's lock.
//!
//! A virtual machine's core may be taken away for milliseconds. If its thread holds a lock that every task needs, all other threads stop
//! too, and a machine that loses half of its time gets a fifth of its work done (`journal/stalled-threads.md`).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};

use crate::error::Result;
use crate::frame::FrameReader;

/// With so many bytes left at one lock, threads wait for it after all.
const MOST_LEFT_BYTES: usize = 512 << 10;

/// Work that has been left, the oldest first.
struct Left<W> {
    work: Vec<W>,
    bytes: usize,
}

impl<W> Default for Left<W> {
    fn default() -> Self {
        Self { work: Vec::new(), bytes: 0 }
    }
}

impl<W> Left<W> {
    /// Returns false, and does not make the `work`, if there is no room for its `bytes`.
    fn add(&mut self, bytes: usize, work: impl FnOnce() -> W) -> bool {
        let has_room = self.bytes + bytes <= MOST_LEFT_BYTES;
        if has_room {
            self.bytes += bytes + size_of::<W>();
            self.work.push(work());
        }
        has_room
    }
}

/// A lock whose next holder must first do the work that others have left.
pub(crate) struct Handover<T, W> {
    value: Mutex<T>,
    left: Mutex<Left<W>>,
    /// It spares a look at `left`, under whose lock it changes.
    has_left: AtomicBool,
}

impl<T, W> Handover<T, W> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), left: Mutex::default(), has_left: AtomicBool::new(false) }
    }

    pub fn lock(&self) -> (MutexGuard<'_, T>, Vec<W>) {
        self.with_left(self.value.lock())
    }

    /// The same, unless the lock is held and some `work` of so many `bytes` can be left instead.
    #[inline]
    pub fn lock_or_leave(&self, bytes: usize, work: impl Fn() -> W) -> Option<(MutexGuard<'_, T>, Vec<W>)> {
        if let Some(value) = self.value.try_lock() {
            return Some(self.with_left(value));
        }
        if bytes <= MOST_LEFT_BYTES {
            let work = work();
            let mut left = self.left.lock();
            if left.add(bytes, || work) {
                self.has_left.store(true, Relaxed);
                return None;
            }
        }
        Some(self.lock())
    }

    #[inline]
    fn with_left<'a>(&self, value: MutexGuard<'a, T>) -> (MutexGuard<'a, T>, Vec<W>) {
        if !self.has_left.load(Relaxed) {
            return (value, Vec::new());
        }
        let mut left = self.left.lock();
        self.has_left.store(false, Relaxed);
        (value, std::mem::take(&mut *left).work)
    }
}

/// For a round whose messages open with a shard, and need that shard's lock. A thread leaves a message to the one that is
/// consuming another of the same shard's.
#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<usize, Left<Message>>>);

/// With its sender.
type Message = (usize, Vec<u8>);

impl Turns {
    /// The same as `receive`, but in turns.
    pub fn of(
        receive: impl Fn(usize, &mut FrameReader) -> Result<()> + Sync,
    ) -> impl Fn(usize, &mut FrameReader) -> Result<()> + Sync {
        let turns = Self::default();
        move |from, message| turns.consume(from, message, &receive)
    }

    /// Has this thread or another `receive` a message. Once all calls have returned, none is left.
    pub fn consume(
        &self,
        from: usize,
        message: &mut FrameReader,
        receive: impl Fn(usize, &mut FrameReader) -> Result<()>,
    ) -> Result<()> {
        let bytes = message.rest();
        let shard = FrameReader::new(bytes).value()?;
        let mut busy = self.0.lock();
        match busy.entry(shard) {
            Entry::Vacant(free) => _ = free.insert(Left::default()),
            Entry::Occupied(mut taken) => {
                let is_left = taken.get_mut().add(bytes.len(), || (from, bytes.to_vec()));
                drop(busy);
                return if is_left { Ok(()) } else { receive(from, message) };
            }
        }
        drop(busy);
        receive(from, message)?;
        while let Some(messages) = self.take_or_end_turn(shard) {
            messages.iter().try_for_each(|(from, message)| receive(*from, &mut FrameReader::new(message)))?;
        }
        Ok(())
    }

    fn take_or_end_turn(&self, shard: usize) -> Option<Vec<Message>> {
        let mut busy = self.0.lock();
        let left = busy.remove(&shard).filter(|left| !left.work.is_empty())?;
        busy.insert(shard, Left::default());
        Some(left.work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Frame;

    #[test]
    fn work_is_left_for_the_next_holder_in_order() {
        let lock = Handover::new(());
        let held = lock.lock();
        assert!([1, 2].iter().all(|&work| lock.lock_or_leave(8, || work).is_none()));
        drop(held);
        assert_eq!(lock.lock_or_leave(8, || 3).unwrap().1, [1, 2]);
        assert_eq!(lock.lock().1, []);
    }

    #[test]
    fn a_message_for_a_busy_shard_is_left_to_its_consumer_unless_it_is_too_large() {
        fn consume(turns: &Turns, seen: &Mutex<Vec<usize>>, number: usize, shard: usize, bytes: usize) {
            let receive = |number, _: &mut FrameReader| {
                if number == 0 {
                    consume(turns, seen, 1, 5, 1);
                    consume(turns, seen, 2, 6, 1);
                    consume(turns, seen, 3, 5, MOST_LEFT_BYTES);
                }
                seen.lock().push(number);
                Ok(())
            };
            let message = Frame::new(shard).bytes(&vec![0; bytes]);
            turns.consume(number, &mut FrameReader::new(&message), receive).unwrap();
        }
        let (turns, seen) = Default::default();
        consume(&turns, &seen, 0, 5, 1);
        consume(&turns, &seen, 4, 5, 1);
        assert_eq!(seen.into_inner(), [2, 3, 0, 1, 4]);
    }
}

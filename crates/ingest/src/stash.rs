//! Lists of frames that wait for a later round, in memory up to a limit and on disk beyond it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_storage::{Extent, Scratch, Spill};

use crate::error::Result;
use crate::wire::Fields;

/// Lists are spread over this many locks.
const STRIPES: u64 = 61;

/// The sizes of a list's segments, which grow with it so that many short lists waste little. They are few
/// and small, so that any hole which one stash leaves in the heap fits a segment of the next.
const SEGMENTS: [usize; 3] = [256, 1 << 10, 4 << 10];

/// The size at which a run ends. A run is read, or written to disk, in one go.
const RUN: usize = 256 << 10;

pub struct Stash {
    stripes: Vec<Mutex<BTreeMap<u64, List>>>,
    held: AtomicUsize,
    limit: usize,
    scratch: Scratch,
    spill: Mutex<Option<Arc<Spill>>>,
}

/// Its frames are those of `spilled`, then those of `held`.
#[derive(Default)]
struct List {
    spilled: Vec<Extent>,
    held: Vec<Run>,
    /// The capacity of all of `held`.
    memory: usize,
}

/// Whole frames, cut into segments anywhere.
#[derive(Default)]
struct Run {
    segments: Vec<Vec<u8>>,
    len: usize,
}

impl List {
    /// Returns how much more memory the list takes.
    fn push(&mut self, mut frame: &[u8]) -> usize {
        if self.held.last().is_none_or(|run| run.len >= RUN) {
            self.held.reserve_exact(usize::from(self.held.is_empty()));
            self.held.push(Run::default());
        }
        let (run, before) = (self.held.last_mut().expect("there is a run"), self.memory);
        run.len += frame.len();
        loop {
            if let Some(last) = run.segments.last_mut() {
                let fits;
                (fits, frame) = frame.split_at(frame.len().min(last.capacity() - last.len()));
                last.extend_from_slice(fits);
            }
            if frame.is_empty() {
                return self.memory - before;
            }
            let size = SEGMENTS.into_iter().rfind(|&size| size <= frame.len() + self.memory / 8);
            let size = size.unwrap_or(SEGMENTS[0]);
            run.segments.push(Vec::with_capacity(size));
            self.memory += size;
        }
    }
}

impl Stash {
    pub fn new(limit: usize, scratch: Scratch) -> Self {
        let stripes = (0..STRIPES).map(|_| Mutex::default()).collect();
        Self { stripes, held: AtomicUsize::new(0), limit, scratch, spill: Mutex::default() }
    }

    /// Appends a frame to the list called `name`.
    pub fn put(&self, name: u64, frame: &[u8]) -> Result<()> {
        let held = {
            let mut stripe = self.stripe(name).lock();
            let more = stripe.entry(name).or_default().push(frame);
            self.held.fetch_add(more, Relaxed) + more
        };
        if held > self.limit { self.overflow() } else { Ok(()) }
    }

    /// Calls `visit` at the start of each frame of a list, in order. It must read the whole frame.
    pub fn read(&self, name: u64, visit: impl FnMut(&mut Fields) -> Result<()>) -> Result<()> {
        // The list is taken out, so that no lock is held meanwhile.
        let Some(list) = self.stripe(name).lock().remove(&name) else { return Ok(()) };
        let outcome = self.visit(&list, visit);
        self.stripe(name).lock().insert(name, list);
        outcome
    }

    /// As [`read`](Self::read), and forgets the list.
    pub fn take(&self, name: u64, visit: impl FnMut(&mut Fields) -> Result<()>) -> Result<()> {
        let Some(list) = self.stripe(name).lock().remove(&name) else { return Ok(()) };
        let outcome = self.visit(&list, visit);
        self.held.fetch_sub(list.memory, Relaxed);
        outcome
    }

    pub fn forget(&self, name: u64) {
        let list = self.stripe(name).lock().remove(&name);
        self.held.fetch_sub(list.map_or(0, |list| list.memory), Relaxed);
    }

    fn visit(&self, list: &List, mut visit: impl FnMut(&mut Fields) -> Result<()>) -> Result<()> {
        let mut frames = |bytes: &[u8]| {
            let mut fields = Fields(bytes);
            while !fields.0.is_empty() {
                visit(&mut fields)?;
            }
            Ok(())
        };
        for &extent in &list.spilled {
            let spill = self.spill.lock().clone().expect("an extent is in the spill file");
            frames(&spill.read(extent)?)?;
        }
        list.held.iter().try_for_each(|run| frames(&run.segments.concat()))
    }

    /// Writes every list to disk. Other threads that find the stash full wait for it, which is what keeps
    /// the limit.
    fn overflow(&self) -> Result<()> {
        let mut spill = self.spill.lock();
        if self.held.load(Relaxed) <= self.limit {
            return Ok(());
        }
        let spill = match &mut *spill {
            Some(spill) => spill,
            none => none.insert(self.scratch.create()?.into()),
        };
        for stripe in &self.stripes {
            for list in stripe.lock().values_mut() {
                for run in std::mem::take(&mut list.held) {
                    list.spilled.push(spill.append(&run.segments.concat())?);
                }
                self.held.fetch_sub(std::mem::take(&mut list.memory), Relaxed);
            }
        }
        Ok(())
    }

    fn stripe(&self, name: u64) -> &Mutex<BTreeMap<u64, List>> {
        &self.stripes[(name % STRIPES) as usize]
    }
}

#[cfg(test)]
mod tests {
    use phantom_runtime::Workers;
    use phantom_storage::MemoryDisk;

    use super::*;
    use crate::wire::Frame;

    #[test]
    fn threads_that_overfill_a_stash_keep_its_limit_and_their_order() {
        const LIMIT: usize = 100_000;
        let stash = Stash::new(LIMIT, Scratch::new(Arc::new(MemoryDisk::default())));
        Workers::new(4).for_each(4, |thread| {
            for number in 0..3000usize {
                let frame = Frame::new((thread, number)).bytes(&vec![number as u8; number % 700]);
                stash.put(number as u64 % 3, &frame.0).unwrap();
                assert!(stash.held.load(Relaxed) < 2 * LIMIT);
            }
        });
        for list in 0..3 {
            let mut next = [list; 4];
            let check = |frame: &mut Fields| {
                let (thread, number): (usize, usize) = frame.value()?;
                assert_eq!((number, frame.bytes()?), (next[thread], &vec![number as u8; number % 700][..]));
                next[thread] += 3;
                Ok(())
            };
            stash.take(list as u64, check).unwrap();
            assert_eq!(next, [3000 + list; 4]);
        }
        assert_eq!(stash.held.load(Relaxed), 0);
    }
}

//! Lists of frames that wait for a later round, in memory up to a limit and on disk beyond it.
//!
//! A list is cut between frames into *runs*, which are written to disk and read back in one go. While a run is in
//! memory it is cut anywhere into small *segments*, so that it can grow without being copied.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use phantom_storage::{Extent, Scratch, Spill};

use crate::error::Result;
use crate::frame::FrameReader;
use crate::turns::Handover;

/// Lists are spread over this many locks.
const STRIPES: u64 = 61;

/// The sizes of a list's segments, which grow with it so that many short lists waste little. They are few and small,
/// so that any hole which one buffer leaves in the heap fits a segment of the next.
const SEGMENT_BYTES: [usize; 4] = [256, 1 << 10, 4 << 10, 32 << 10];

/// The size at which a run ends.
const RUN_BYTES: usize = 256 << 10;

/// Any number of lists of frames, each named by a number. Threads may use it at once, but must not add to a list
/// while it is being read.
pub struct SpillBuffer {
    stripes: Vec<Handover<Stripe, NamedFrame>>,
    /// The memory of all lists.
    memory: AtomicUsize,
    limit: usize,
    scratch: Scratch,
    /// Created when it is first needed.
    file: OnceLock<Spill>,
    /// Held by the one thread that is writing.
    next_stripe: Mutex<u64>,
    /// How many steps have begun and not ended, in which some frames are in no list.
    unfinished_steps: AtomicUsize,
}

type Stripe = BTreeMap<u64, List>;
type NamedFrame = (u64, Vec<u8>);

/// Its frames are those of `on_disk`, then those of `in_memory`.
#[derive(Default)]
struct List {
    on_disk: Vec<Extent>,
    in_memory: Vec<Run>,
    /// The capacity of all of its segments.
    memory: usize,
}

#[derive(Default)]
struct Run {
    segments: Vec<Vec<u8>>,
    len: usize,
}

impl List {
    /// Returns how much more memory the list takes.
    fn push(&mut self, mut frame: &[u8]) -> usize {
        if self.in_memory.is_empty() {
            // Most lists never get a second run, and a vector's first growth would make room for four.
            self.in_memory.reserve_exact(1);
        }
        if self.in_memory.last().is_none_or(|run| run.len >= RUN_BYTES) {
            self.in_memory.push(Run::default());
        }
        let memory_before = self.memory;
        let run = self.in_memory.last_mut().expect("there is a run");
        run.len += frame.len();
        loop {
            if let Some(segment) = run.segments.last_mut() {
                let room = segment.capacity() - segment.len();
                let (fits, rest) = frame.split_at(frame.len().min(room));
                segment.extend_from_slice(fits);
                frame = rest;
            }
            if frame.is_empty() {
                return self.memory - memory_before;
            }
            // The largest segment that would leave no more than an eighth of the list unused.
            let size = SEGMENT_BYTES.into_iter().rfind(|&size| size <= frame.len() + self.memory / 8);
            let size = size.unwrap_or(SEGMENT_BYTES[0]);
            run.segments.push(Vec::with_capacity(size));
            self.memory += size;
        }
    }
}

impl SpillBuffer {
    /// A buffer that moves enough of its lists to `scratch` to stay within `limit` bytes of memory.
    pub fn new(limit: usize, scratch: Scratch) -> Self {
        let stripes = (0..STRIPES).map(|_| Handover::new(Stripe::new())).collect();
        Self {
            stripes,
            memory: AtomicUsize::new(0),
            limit,
            scratch,
            file: OnceLock::new(),
            next_stripe: Mutex::new(0),
            unfinished_steps: AtomicUsize::new(0),
        }
    }

    /// Appends a frame to the list called `name`.
    pub fn put(&self, name: u64, frame: &[u8]) -> Result<()> {
        let stripe = &self.stripes[(name % STRIPES) as usize];
        let Some(locked) = stripe.lock_or_leave(frame.len(), || (name, frame.to_vec())) else {
            return Ok(());
        };
        self.push(&mut self.catch_up(locked), name, frame);
        let memory = self.memory();
        // One thread begins to write near the limit. The others wait for it only beyond, which is what keeps the limit.
        let nearly_full = self.limit - self.limit / 16;
        if memory <= nearly_full {
            return Ok(());
        }
        let turn =
            if memory > self.limit { Some(self.next_stripe.lock()) } else { self.next_stripe.try_lock() };
        turn.map_or(Ok(()), |turn| self.spill_beyond(nearly_full, turn))
    }

    /// Calls `visit` at the start of each frame of a list, in order. It must read the whole frame.
    pub fn read(&self, name: u64, visit: impl FnMut(&mut FrameReader) -> Result<()>) -> Result<()> {
        // The list is taken out, so that no lock is held meanwhile.
        let Some(list) = self.stripe(name).remove(&name) else { return Ok(()) };
        self.unfinished_steps.fetch_add(1, Relaxed);
        let outcome = self.visit(&list, visit);
        self.stripe(name).insert(name, list);
        // A disk that has failed to read a list is not trusted with it again.
        self.unfinished_steps.fetch_sub(outcome.is_ok().into(), Relaxed);
        outcome
    }

    /// As [`read`](Self::read), and removes the list.
    pub fn take(&self, name: u64, visit: impl FnMut(&mut FrameReader) -> Result<()>) -> Result<()> {
        let Some(list) = self.stripe(name).remove(&name) else { return Ok(()) };
        let outcome = self.visit(&list, visit);
        self.memory.fetch_sub(list.memory, Relaxed);
        outcome
    }

    /// One or the other, as the list is to be `kept` or not.
    pub fn read_or_take(
        &self,
        name: u64,
        is_kept: bool,
        visit: impl FnMut(&mut FrameReader) -> Result<()>,
    ) -> Result<()> {
        if is_kept { self.read(name, visit) } else { self.take(name, visit) }
    }

    /// Moves every list to disk now, to make room for something else.
    pub fn spill(&self) -> Result<()> {
        self.spill_beyond(0, self.next_stripe.lock())
    }

    /// The memory that the lists take.
    pub fn memory(&self) -> usize {
        self.memory.load(Relaxed)
    }

    /// The space that the buffer takes on disk. It is freed only when the buffer is dropped.
    pub fn disk_bytes(&self) -> u64 {
        self.file.get().map_or(0, Spill::size)
    }

    /// Removes a list without reading it.
    pub fn remove(&self, name: u64) {
        let list = self.stripe(name).remove(&name);
        self.memory.fetch_sub(list.map_or(0, |list| list.memory), Relaxed);
    }

    /// Removes all lists but those whose names are `wanted`.
    pub fn retain(&self, wanted: impl Fn(u64) -> bool) {
        for stripe in 0..STRIPES {
            for (_, list) in self.stripe(stripe).extract_if(.., |&name, _| !wanted(name)) {
                self.memory.fetch_sub(list.memory, Relaxed);
            }
        }
    }

    /// Whether it has every frame that was put and not taken, once no thread uses it. Work that has failed or been stopped may
    /// have lost some.
    pub fn is_whole(&self) -> bool {
        self.unfinished_steps.load(Relaxed) == 0
    }

    fn visit(&self, list: &List, mut visit: impl FnMut(&mut FrameReader) -> Result<()>) -> Result<()> {
        let mut visit_run = |bytes: &[u8]| {
            let mut frames = FrameReader::new(bytes);
            while !frames.is_empty() {
                visit(&mut frames)?;
            }
            Ok(())
        };
        for &extent in &list.on_disk {
            let file = self.file.get().expect("a run was written to it");
            visit_run(&file.read(extent)?)?;
        }
        let mut joined = Vec::new();
        list.in_memory.iter().try_for_each(|run| {
            joined.clear();
            joined.reserve_exact(run.len);
            run.segments.iter().for_each(|segment| joined.extend_from_slice(segment));
            visit_run(&joined)
        })
    }

    /// Writes lists to disk, a stripe at a time, until they take no more than `target`. Going round the stripes always finds
    /// those lists that have had the longest to grow.
    fn spill_beyond(&self, target: usize, mut next_stripe: MutexGuard<u64>) -> Result<()> {
        for _ in 0..STRIPES {
            if self.memory.load(Relaxed) <= target {
                break;
            }
            let file = match self.file.get() {
                Some(file) => file,
                None => self.scratch.create().map(|file| self.file.get_or_init(|| file))?,
            };
            *next_stripe += 1;
            let mut stripe = self.stripe(*next_stripe);
            let mut after = Unbounded;
            while let Some((&name, list)) =
                stripe.range_mut((after, Unbounded)).find(|(_, list)| list.memory > 0)
            {
                self.unfinished_steps.fetch_add(1, Relaxed);
                for run in std::mem::take(&mut list.in_memory) {
                    list.on_disk.push(file.append(&run.segments.concat())?);
                }
                self.unfinished_steps.fetch_sub(1, Relaxed);
                self.memory.fetch_sub(std::mem::take(&mut list.memory), Relaxed);
                after = Excluded(name);
                MutexGuard::bump(&mut stripe);
            }
        }
        Ok(())
    }

    /// Locks the stripe of a list.
    fn stripe(&self, name: u64) -> MutexGuard<'_, Stripe> {
        self.catch_up(self.stripes[(name % STRIPES) as usize].lock())
    }

    fn catch_up<'a>(
        &self,
        (mut stripe, left): (MutexGuard<'a, Stripe>, Vec<NamedFrame>),
    ) -> MutexGuard<'a, Stripe> {
        left.iter().for_each(|(name, frame)| self.push(&mut stripe, *name, frame));
        stripe
    }

    fn push(&self, stripe: &mut Stripe, name: u64, frame: &[u8]) {
        if let more @ 1.. = stripe.entry(name).or_default().push(frame) {
            self.memory.fetch_add(more, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use phantom_runtime::Workers;
    use phantom_storage::MemoryDisk;

    use super::*;
    use crate::frame::Frame;

    #[test]
    fn threads_that_overfill_a_spill_buffer_keep_its_limit_and_their_order() {
        const LIMIT: usize = 100_000;
        let buffer = SpillBuffer::new(LIMIT, Scratch::new(Arc::new(MemoryDisk::default())));
        Workers::new(4).for_each(4, |thread| {
            for number in 0..3000usize {
                let frame = Frame::new((thread, number)).bytes(&vec![number as u8; number % 700]);
                buffer.put(number as u64 % 3, &frame).unwrap();
                assert!(buffer.memory.load(Relaxed) < 2 * LIMIT);
            }
        });
        for list in 0..3 {
            let mut next = [list; 4];
            let check = |frame: &mut FrameReader| {
                let (thread, number): (usize, usize) = frame.value()?;
                assert_eq!(number, next[thread]);
                assert_eq!(frame.bytes()?, vec![number as u8; number % 700]);
                next[thread] += 3;
                Ok(())
            };
            buffer.take(list as u64, check).unwrap();
            assert_eq!(next, [3000 + list; 4]);
        }
        assert_eq!(buffer.memory.load(Relaxed), 0);
    }
}

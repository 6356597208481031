//! The message slots on which shortest paths came in the forward pass, so that the backward pass need not ask for them.
//!
//! They are kept only in the room that tails leave, and never in a checkpoint: they are named by one layout's numbers.

use std::ops::Range;

use parking_lot::Mutex;

use super::slots::Request;

pub(super) struct Record {
    /// The levels of which it has every slot. The next one is being recorded.
    levels: Range<usize>,
    /// The bytes that it may take.
    room: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// Each after its level.
    requests: Vec<(usize, Request)>,
    /// It is more than the room once a request has been left out.
    bytes: usize,
}

impl Record {
    pub fn new(room: usize) -> Self {
        Self { levels: 0..0, room, kept: Mutex::default() }
    }

    /// Empties it, to begin again at a level.
    pub fn restart(&mut self, level: usize) {
        self.kept = Mutex::default();
        self.levels = level..level;
    }

    /// The bytes of its room that it has not taken.
    pub fn room_left(&self) -> usize {
        self.room.saturating_sub(self.kept.lock().bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.kept.lock().bytes == 0
    }

    pub fn add(&self, request: Request) {
        let mut kept = self.kept.lock();
        kept.bytes += size_of::<(usize, Request)>() + size_of_val(&*request.slots);
        if kept.bytes <= self.room {
            kept.requests.push((self.levels.end, request));
        }
    }

    pub fn end_level(&mut self) {
        self.levels.end += usize::from(self.kept.get_mut().bytes <= self.room);
    }

    pub fn has(&self, level: usize) -> bool {
        self.levels.contains(&level)
    }

    /// Takes out the requests of a level if it has them all, and drops those of deeper ones.
    pub fn take(&self, level: usize) -> Option<Vec<Request>> {
        let requests = &mut self.kept.lock().requests;
        let first = requests.partition_point(|&(made_at, _)| made_at < level);
        let of_level = requests.drain(first..).filter(|&(made_at, _)| made_at == level);
        self.has(level).then(|| of_level.map(|(_, request)| request).collect())
    }
}

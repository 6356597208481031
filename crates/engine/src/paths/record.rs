//! The edges on shortest paths, as the forward pass found them, so that the backward pass need not look again.
//!
//! They are kept only as far as spare memory goes, and never in a checkpoint: they are named by one layout's numbers.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_runtime::Pages;

use super::arrays::Link;
use super::remote::Request;
use super::scan::LINKS;

/// The links that fill a huge page.
const LARGEST_BLOCK: usize = (2usize << 20).div_ceil(size_of::<Link>());

pub(super) struct Record {
    /// The levels of which it has every edge. The next one is being recorded.
    levels: Range<usize>,
    is_full: AtomicBool,
    /// The bytes that it may take, and those that it has taken.
    room: usize,
    taken: AtomicUsize,
    block_len: usize,
    /// A thread takes a block out of this list while it writes.
    open: Mutex<Vec<Block>>,
    filled: Mutex<Vec<Block>>,
    /// The message slots on which paths came, by level.
    requests: Mutex<Vec<(usize, Request)>>,
}

struct Block {
    links: Pages<Link>,
    /// The level of each run of links, and where the run ends.
    runs: Vec<(usize, usize)>,
}

impl Block {
    fn len(&self) -> usize {
        self.runs.last().map_or(0, |&(_, end)| end)
    }

    fn run_of(&self, level: usize) -> Option<&[Link]> {
        let run = self.runs.binary_search_by_key(&level, |&(level, _)| level).ok()?;
        let start = run.checked_sub(1).map_or(0, |earlier| self.runs[earlier].1);
        Some(&self.links[start..self.runs[run].1])
    }
}

impl Record {
    /// A record of at most `room` bytes, for a node with so many edges.
    pub fn new(room: usize, edges: usize) -> Self {
        Self {
            levels: 0..0,
            is_full: AtomicBool::new(false),
            room,
            taken: AtomicUsize::new(0),
            block_len: (edges / 4).clamp(4 * LINKS, LARGEST_BLOCK),
            open: Mutex::default(),
            filled: Mutex::default(),
            requests: Mutex::default(),
        }
    }

    /// Empties it, to begin again at a level. It keeps its blocks.
    pub fn restart(&mut self, level: usize) {
        let open = self.open.get_mut();
        open.append(self.filled.get_mut());
        open.iter_mut().for_each(|block| block.runs.clear());
        self.requests.get_mut().clear();
        *self.taken.get_mut() = open.len() * self.block_len * size_of::<Link>();
        *self.is_full.get_mut() = false;
        self.levels = level..level;
    }

    /// Itself, unless it has run out of room.
    pub fn if_open(&self) -> Option<&Self> {
        (!self.is_full.load(Relaxed)).then_some(self)
    }

    /// The bytes of its room that it has not taken.
    pub fn room_left(&self) -> usize {
        self.room.saturating_sub(self.taken.load(Relaxed))
    }

    pub fn end_level(&mut self) {
        self.levels.end += usize::from(!*self.is_full.get_mut());
    }

    pub fn has(&self, level: usize) -> bool {
        self.levels.contains(&level)
    }

    /// Adds at most [`LINKS`] links.
    pub fn add_links(&self, links: &[Link]) {
        let open = self.open.lock().pop();
        let Some(mut block) = open.or_else(|| self.new_block()) else { return };
        let start = block.len();
        block.links[start..][..links.len()].copy_from_slice(links);
        block.runs.pop_if(|(level, _)| *level == self.levels.end);
        block.runs.push((self.levels.end, start + links.len()));
        let list = if block.len() + LINKS > self.block_len { &self.filled } else { &self.open };
        list.lock().push(block);
    }

    pub fn add_request(&self, request: Request) {
        if self.take_room(size_of::<(usize, Request)>() + size_of_val(&*request.slots)) {
            self.requests.lock().push((self.levels.end, request));
        }
    }

    /// Calls `visit` with the links of a level, in runs that are worth a thread each.
    pub fn with_links(&self, level: usize, visit: impl FnOnce(&[&[Link]])) {
        let lists = [self.open.lock(), self.filled.lock()];
        let runs = lists.iter().flat_map(|blocks| blocks.iter()).filter_map(|block| block.run_of(level));
        visit(&Vec::from_iter(runs.flat_map(|run| run.chunks(LINKS))));
    }

    /// Takes out the requests of a level, and drops those of deeper ones.
    pub fn take_requests(&self, level: usize) -> Vec<Request> {
        let mut requests = self.requests.lock();
        let first = requests.partition_point(|&(made_at, _)| made_at < level);
        requests.drain(first..).filter(|&(made_at, _)| made_at == level).map(|(_, request)| request).collect()
    }

    fn new_block(&self) -> Option<Block> {
        let block = || Block { links: Pages::zeroed(self.block_len), runs: Vec::new() };
        self.take_room(self.block_len * size_of::<Link>()).then(block)
    }

    fn take_room(&self, bytes: usize) -> bool {
        let fits = self.taken.fetch_add(bytes, Relaxed) + bytes <= self.room;
        if !fits {
            self.is_full.store(true, Relaxed);
        }
        fits
    }
}

//! An array of differences, which are read as running sums from any position on.
//!
//! Differences are packed in [groups](phantom_format::groups) of eight, each at the width of its largest. Sixteen groups
//! are a *frame*, whose header has their widths and where the first starts. A group's width is also its length in bytes,
//! so finding any position takes one header and a few instructions.
//!
//! Groups take no notice of rows. A short row therefore costs no padding, and a sweep over many rows no branch.

use phantom_format::groups::{self, GROUP, Group, WINDOW};
use phantom_runtime::{Pages, Workers, prefetch};

use super::numbers::{Numbers, Share};

const GROUPS: usize = 16;
const FRAME: usize = GROUPS * GROUP;

/// One frame in this many has an anchor.
const ANCHOR_FRAMES: usize = 32;

/// In how many steps the lists are freed while an array is built from them, and the fewest bytes in a step.
const STEPS: usize = 8;
const LEAST_STEP: usize = 2 << 20;

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Header {
    /// Four bits for each group: how much wider it is than the least width.
    extra_widths: u64,
    /// The byte at which the frame starts, and then the least width in the lowest byte.
    place: u64,
}

impl Header {
    /// The header of a frame that starts at byte `start`.
    fn new(frame: &[u32; FRAME], start: usize) -> Self {
        let widths: [usize; GROUPS] = std::array::from_fn(|group| groups::width(&frame.as_chunks().0[group]));
        let widest = widths.iter().fold(0, |widest, &width| width.max(widest));
        let least = widest.saturating_sub(15);
        let extra_widths = widths.iter().rfold(0, |all, width| all << 4 | width.saturating_sub(least) as u64);
        Self { extra_widths, place: (start * 256 + least) as u64 }
    }

    #[inline(always)]
    fn width(self, group: usize) -> usize {
        (self.place & 0xff) as usize + (self.extra_widths >> (group % GROUPS * 4) & 15) as usize
    }

    /// The byte at which one of its groups starts.
    #[inline(always)]
    fn start(self, group: usize) -> usize {
        const LOW_HALVES: u64 = 0x0f0f_0f0f_0f0f_0f0f;
        let earlier = self.extra_widths & ((1 << (group % GROUPS * 4)) - 1);
        let extra =
            ((earlier & LOW_HALVES) + (earlier >> 4 & LOW_HALVES)).wrapping_mul(0x0101_0101_0101_0101) >> 56;
        ((self.place >> 8) + extra) as usize + group % GROUPS * (self.place & 0xff) as usize
    }

    fn end(self) -> usize {
        self.start(GROUPS - 1) + self.width(GROUPS - 1)
    }
}

/// An array of 32-bit differences. There may be more than 2^32 of them.
pub(crate) struct Deltas {
    /// There is one more than there are frames, so that the end is a position too.
    headers: Pages<Header>,
    /// Followed by a window of padding.
    bytes: Pages<u8>,
    /// The wrapping sum of all differences before each frame that has an anchor. They let a reader start in the middle
    /// of a hub's row without adding up all of it.
    anchors: Vec<u32>,
    len: usize,
}

impl Deltas {
    /// The differences of some lists, end to end.
    ///
    /// The array's pages become resident only as they are written, and the lists are freed on the way, so the two never
    /// take much more memory than one of them.
    pub fn concatenate(lists: Vec<Numbers>, workers: &Workers) -> Self {
        let len = lists.iter().map(Numbers::len).sum::<usize>();
        let shares = Share::<FRAME>::deal(&lists);
        let frames = len.div_ceil(FRAME) + 1;
        let mut headers = Pages::resident(frames, frames, workers);

        // A first reading finds each frame's widths, and with them how many bytes each share needs.
        let tasks = shares.iter().zip(divide(&mut headers, shares.iter().map(Share::frames)));
        let measures =
            workers.map(tasks, |(share, headers)| measure(share, &lists[share.first_list..], headers));
        let mut anchors = Vec::new();
        let mut earlier = 0u32;
        for measure in &measures {
            anchors.extend(measure.anchors.iter().map(|anchor| earlier.wrapping_add(*anchor)));
            earlier = earlier.wrapping_add(measure.sum);
        }
        anchors.push(earlier);

        let sizes = Vec::from_iter(measures.iter().map(|measure| measure.size));
        let bytes = write_in_steps(&shares, &sizes, lists, &mut headers, workers);
        Self { headers, bytes, anchors, len }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&*self.headers) + self.bytes.len() + size_of_val(&*self.anchors)
    }

    /// The sums of the differences at some positions, which are added to `sum`.
    #[inline(always)]
    pub fn sums(&self, position: usize, end: usize, sum: u32) -> Sums<'_> {
        let header = self.headers[position / FRAME];
        let bit = header.start(position / GROUP) * 8 + position % GROUP * header.width(position / GROUP);
        Sums { deltas: self, position, end, bit, sum }
    }

    /// Starts loading what [`sums`](Self::sums) needs.
    #[inline(always)]
    pub fn prefetch_header(&self, position: usize) {
        prefetch(&self.headers, position / FRAME);
    }

    /// The wrapping sum of all differences before a position.
    #[inline(never)]
    pub fn sum_before(&self, position: usize) -> u32 {
        let anchor = position / (ANCHOR_FRAMES * FRAME);
        let mut sums = self.sums(anchor * ANCHOR_FRAMES * FRAME, position, self.anchors[anchor]);
        let mut buffer = [0; FRAME + GROUP];
        while sums.unpack(&mut buffer, FRAME, |_| 0) > 0 {}
        sums.sum
    }
}

/// What the first reading learns of a share.
struct Measure {
    size: usize,
    sum: u32,
    /// Counted from the share's start.
    anchors: Vec<u32>,
}

/// Writes a share's headers as if it started at byte zero.
fn measure(share: &Share<FRAME>, lists: &[Numbers], headers: &mut [Header]) -> Measure {
    let mut measure = Measure { size: 0, sum: 0, anchors: Vec::new() };
    let mut frames = (share.positions.start / FRAME..).zip(headers);
    share.read(lists, |frame| {
        let (number, header) = frames.next().expect("there is a header for each frame");
        if number.is_multiple_of(ANCHOR_FRAMES) {
            measure.anchors.push(measure.sum);
        }
        *header = Header::new(frame, measure.size);
        measure.size = header.end();
        measure.sum = frame.iter().fold(measure.sum, |sum, &delta| sum.wrapping_add(delta));
    });
    measure
}

/// A share, and its place in the array.
struct Writing<'a> {
    share: &'a Share<FRAME>,
    start: usize,
    headers: &'a mut [Header],
    bytes: &'a mut [u8],
}

impl Writing<'_> {
    fn write(self, lists: &[Numbers]) {
        // Packing a group overwrites what follows it, which may be another thread's.
        let mut packed = [0; GROUPS * WINDOW];
        let mut headers = self.headers.iter_mut();
        self.share.read(lists, |frame| {
            let header = headers.next().expect("there is a header for each frame");
            let mut size = 0;
            for (number, group) in frame.as_chunks().0.iter().enumerate() {
                let window = packed[size..].first_chunk_mut().expect("no group is wider than a window");
                groups::pack(group, header.width(number), window);
                size += header.width(number);
            }
            self.bytes[header.start(0)..][..size].copy_from_slice(&packed[..size]);
            header.place += self.start as u64 * 256;
        });
    }
}

/// Writes shares of the given sizes, a step at a time. Beside each step, one thread gives back the lists that the last one
/// finished.
fn write_in_steps(
    shares: &[Share<FRAME>],
    sizes: &[usize],
    mut lists: Vec<Numbers>,
    headers: &mut [Header],
    workers: &Workers,
) -> Pages<u8> {
    enum Task<'a> {
        Free(Vec<Numbers>),
        Write(Writing<'a>),
    }
    let size = sizes.iter().sum::<usize>();
    let mut bytes = Pages::unreached(size + WINDOW);
    let shares_a_step = shares.len().div_ceil((size / LEAST_STEP).clamp(1, STEPS)).max(1);
    let mut headers = divide(headers, shares.iter().map(Share::frames));
    let mut start = 0;
    let mut freed = 0;
    for (shares, sizes) in shares.chunks(shares_a_step).zip(sizes.chunks(shares_a_step)) {
        // Many shares lie in one huge page, and each thread that found it absent would clear one of its own.
        bytes.reach(start + sizes.iter().sum::<usize>(), workers);
        let finished = Vec::from_iter(lists.drain(..shares[0].first_list - freed));
        freed += finished.len();
        let freeing = (!finished.is_empty()).then_some(Task::Free(finished));
        let places = divide(&mut bytes[start..], sizes.iter().copied()).zip(&mut headers);
        let writing = shares.iter().zip(places).map(|(share, (bytes, headers))| {
            start += bytes.len();
            Task::Write(Writing { share, start: start - bytes.len(), headers, bytes })
        });
        workers.map(freeing.into_iter().chain(writing), |task| match task {
            Task::Free(finished) => {
                drop(finished);
                workers.release_memory_if_much();
            }
            Task::Write(writing) => {
                let first_list = writing.share.first_list - freed;
                writing.write(&lists[first_list..]);
            }
        });
    }
    bytes
}

/// Cuts `items` into consecutive parts of the given sizes.
fn divide<T>(mut items: &mut [T], sizes: impl Iterator<Item = usize>) -> impl Iterator<Item = &mut [T]> {
    sizes.map(move |size| items.split_off_mut(..size).expect("the parts lie within the whole"))
}

/// Reads the running sums of some consecutive differences, one or many at a time.
#[derive(Clone, Copy)]
pub(crate) struct Sums<'a> {
    deltas: &'a Deltas,
    pub position: usize,
    pub end: usize,
    /// Where the difference at `position` starts.
    bit: usize,
    /// Of the differences so far.
    sum: u32,
}

impl Sums<'_> {
    #[inline(always)]
    fn width(&self, position: usize) -> usize {
        self.deltas.headers[position / FRAME].width(position / GROUP)
    }

    /// Starts loading the first few.
    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(&self.deltas.bytes, self.bit / 8);
        // Even a short row may reach into the next cache line.
        prefetch(&self.deltas.bytes, self.bit / 8 + WINDOW);
    }

    /// Starts loading them all, or as many as [`unpack`](Self::unpack) does not prefetch by itself.
    #[inline(always)]
    pub fn prefetch_all(&self) {
        let width = self.width(self.position);
        let first = (self.bit - self.position % GROUP * width) / 8;
        // Later groups are taken to be as wide as the first.
        let last = (self.bit + (self.end - self.position) * width) / 8 + WINDOW / 2;
        for line in 0..5 {
            prefetch(&self.deltas.bytes, last.min(first + 64 * line));
        }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Option<u32> {
        if self.position == self.end {
            return None;
        }
        let width = self.width(self.position);
        let bytes =
            self.deltas.bytes[self.bit / 8..self.bit / 8 + 8].try_into().expect("that is eight bytes");
        let delta = u64::from_le_bytes(bytes) >> (self.bit % 8) & ((1 << width) - 1);
        self.sum = self.sum.wrapping_add(delta as u32);
        self.position += 1;
        self.bit += width;
        Some(self.sum)
    }

    /// The sums that are left in the present group, and then the last of them again.
    #[inline(always)]
    pub fn next_group(&mut self) -> Group {
        let skipped = self.position % GROUP;
        let count = (GROUP - skipped).min(self.end - self.position);
        let width = self.width(self.position);
        let byte = (self.bit - skipped * width) / 8;
        let window = self.deltas.bytes[byte..byte + WINDOW].try_into().expect("that is a window");
        let deltas = groups::take(groups::skip(groups::unpack(window, width), skipped), count);
        let sums = groups::running_sums(deltas, 0, [self.sum; GROUP]);
        self.sum = sums[GROUP - 1];
        self.position += count;
        self.bit += count * width;
        sums
    }

    /// Writes as many sums as fit in `out` before its last group, which it may overwrite, and says how many.
    ///
    /// `restarts(i)` has a bit for each of the eight sums from the `i`-th on that starts again from zero. The
    /// bytes that lie `ahead` of those that are read are prefetched.
    #[inline(always)]
    pub fn unpack(&mut self, out: &mut [u32], ahead: usize, restarts: impl Fn(usize) -> u8) -> usize {
        let count = (self.end - self.position).min(out.len() - GROUP);
        if count == 0 {
            return 0;
        }
        let window =
            |byte: usize| self.deltas.bytes[byte..byte + WINDOW].try_into().expect("that is a window");
        let mut store = |at: usize, sums: Group| out[at..at + GROUP].copy_from_slice(&sums);

        // The first group may start before the position.
        let skipped = self.position % GROUP;
        let width = self.width(self.position);
        let mut byte = (self.bit - skipped * width) / 8;
        let deltas = groups::skip(groups::unpack(window(byte), width), skipped);
        let mut sums = groups::running_sums(deltas, restarts(0) & u8::MAX >> skipped, [self.sum; GROUP]);
        store(0, sums);
        byte += width;

        let mut done = GROUP - skipped;
        while done < count {
            let width = self.width(self.position + done);
            prefetch(&self.deltas.bytes, byte + ahead);
            sums = groups::running_sums(groups::unpack(window(byte), width), restarts(done), sums);
            store(done, sums);
            byte += width;
            done += GROUP;
        }

        self.sum = out[count - 1];
        self.position += count;
        self.bit = byte * 8 - (done - count) * self.width(self.position - 1);
        count
    }
}

//! A number for each vertex that is no larger than its degree, in little more than a byte.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};

use phantom_layout::Census;

use crate::bits::{BLOCK, Bits, ones};
use crate::cells::Cells;
use crate::checkpoint::Persist;
use crate::shard::{Shard, take};
use crate::vertex::Context;

/// The masters whose degree does not fit in a byte.
pub(super) struct Hubs {
    set: Bits,
    /// How many come before each word of the set, and then how many there are.
    before: Vec<u32>,
}

impl Hubs {
    pub fn new(context: &Context) -> Self {
        let masters = context.masters();
        let set = context.new_set();
        context.workers.for_each(masters.div_ceil(BLOCK), |block| {
            let first = block * BLOCK;
            let degrees = context.layout.degrees.undirected_in(first..masters.min(first + BLOCK));
            for (master, _) in (first..).zip(degrees).filter(|&(_, degree)| Census::is_hub(degree)) {
                set.insert(master);
            }
        });
        let mut before = vec![0; masters / 64 + 1];
        for word in 0..masters / 64 {
            before[word + 1] = before[word] + set.word(word * 64).count_ones();
        }
        Self { set, before }
    }

    #[inline]
    pub fn contains(&self, master: usize) -> bool {
        self.set.contains(master)
    }

    /// A master's place among the hubs, if it is one.
    #[inline]
    fn place(&self, master: usize) -> Option<usize> {
        let earlier = self.set.word(master) & ((1 << (master % 64)) - 1);
        self.contains(master).then(|| (self.before[master / 64] + earlier.count_ones()) as usize)
    }
}

/// Each master has the lowest byte of its number, and a hub has the rest elsewhere. Counting down touches the rest
/// only once in 256 times, so all vertices take the same path, and the numbers of millions fit in a cache.
///
/// A change is a load and a store. One would be lost if two threads changed the same master's number at once.
pub(super) struct Counts {
    low: Cells<u8>,
    high: Vec<AtomicU32>,
    hubs: Arc<Hubs>,
}

impl Counts {
    /// Zeros, which take no memory until they are changed.
    pub fn new(context: &Context, hubs: &Arc<Hubs>) -> Self {
        let count = hubs.before[hubs.before.len() - 1];
        Self {
            low: Cells::new(context.masters(), 0, &context.workers),
            high: (0..count).map(|_| AtomicU32::new(0)).collect(),
            hubs: hubs.clone(),
        }
    }

    /// The lowest byte of each number.
    #[inline]
    pub fn low(&self) -> &[AtomicU8] {
        // SAFETY: an atomic byte is laid out as a cell of one, and allows what the promise of `share` forbids.
        unsafe { &*(std::ptr::from_ref(self.low.share()) as *const [AtomicU8]) }
    }

    #[inline]
    pub fn get(&self, master: usize) -> u32 {
        let high = self.hubs.place(master).map_or(0, |place| self.high[place].load(Relaxed));
        high << 8 | u32::from(self.low()[master].load(Relaxed))
    }

    #[inline]
    pub fn set(&self, master: usize, count: u32) {
        self.low()[master].store(count as u8, Relaxed);
        if let Some(place) = self.hubs.place(master) {
            self.high[place].store(count >> 8, Relaxed);
        }
    }

    /// Adds to a number. It wraps around, so it can also subtract.
    #[inline(never)]
    pub fn add(&self, master: usize, amount: u32) {
        self.set(master, self.get(master).wrapping_add(amount));
    }

    /// Those of some masters whose number is below `k`. They are the `members` of the word that starts at `first`.
    #[inline(always)]
    pub fn below(&self, k: u32, first: usize, members: u64) -> u64 {
        let most = u8::try_from(k - 1).unwrap_or(u8::MAX);
        let mut below = members & at_most(self.low_word(first), most);
        for bit in ones(0, below & self.hubs.set.word(first)) {
            below ^= u64::from(self.get(first + bit) >= k) << bit;
        }
        below
    }

    /// The least number among the `members` of the word that starts at `first`.
    #[inline]
    pub fn least(&self, first: usize, members: u64) -> u32 {
        ones(first, members).map(|master| self.get(master)).min().unwrap_or(u32::MAX)
    }

    /// Sets the numbers of the `members` of the word that starts at `first`, which have been zero or the same.
    #[inline]
    pub fn set_word(&self, first: usize, members: u64, count: u32) {
        let low = self.low();
        ones(first, members).for_each(|master| low[master].store(count as u8, Relaxed));
        if count > u8::MAX.into() {
            ones(first, members).for_each(|master| self.set(master, count));
        }
    }

    /// Takes over the numbers of the 64 masters from `first` on.
    #[inline]
    pub fn copy_word(&self, from: &Self, first: usize) {
        // SAFETY: no other thread reads or changes these numbers while a lane is copied.
        let word = unsafe { &self.low.share()[first..first + 64] };
        word.iter().zip(from.low_word(first)).for_each(|(to, byte)| to.set(byte));
        let hubs = self.hubs.before[first / 64] as usize..self.hubs.before[first / 64 + 1] as usize;
        hubs.for_each(|place| self.high[place].store(from.high[place].load(Relaxed), Relaxed));
    }

    #[inline]
    fn low_word(&self, first: usize) -> [u8; 64] {
        // SAFETY: whole words are read only while no thread changes any number.
        unsafe { self.low.share()[first..first + 64].as_ptr().cast::<[u8; 64]>().read() }
    }
}

/// Gives each of eight bits a byte of its own.
#[inline(always)]
pub(super) fn spread(bits: u8) -> u64 {
    static SPREAD: [u64; 256] = {
        let mut table = [0; 256];
        let mut bits = 1;
        while bits < 256 {
            table[bits] = table[bits / 2] << 8 | bits as u64 & 1;
            bits += 1;
        }
        table
    };
    SPREAD[usize::from(bits)]
}

/// The inverse of [`spread`], for 64 bytes that are each 0 or 1.
#[inline(always)]
pub(super) fn flags_to_bits(flags: [u8; 64]) -> u64 {
    // The product has the lowest bit of each byte in its highest byte.
    let gather = |eight: u64| (eight.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    u64::from_le_bytes(bytemuck::cast::<_, [u64; 8]>(flags).map(gather))
}

/// A bit for each byte that is at most `most`.
#[cfg(not(target_feature = "avx2"))]
fn at_most(bytes: [u8; 64], most: u8) -> u64 {
    flags_to_bits(bytes.map(|byte| u8::from(byte <= most)))
}

/// A bit for each byte that is at most `most`.
#[cfg(target_feature = "avx2")]
#[inline(always)]
fn at_most(bytes: [u8; 64], most: u8) -> u64 {
    use std::arch::x86_64::*;

    // SAFETY: this is compiled only for processors with these instructions, and none touches memory.
    let of_half = |half: __m256i| unsafe {
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_min_epu8(half, _mm256_set1_epi8(most as i8)), half))
    };
    bytemuck::cast(bytemuck::cast::<_, [__m256i; 2]>(bytes).map(of_half))
}

impl Persist for Counts {
    fn size(&self) -> usize {
        self.low.len() + size_of_val(&*self.high)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        // SAFETY: a pass saves only its own containers.
        unsafe { shard.save(&self.low, out) };
        shard.members(&self.hubs.set).for_each(|hub| out.extend(self.get(hub.master).to_ne_bytes()));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        // SAFETY: as in `save`.
        unsafe { shard.restore(&self.low, saved)? };
        shard.members(&self.hubs.set).try_for_each(|hub| take(saved).map(|count| self.set(hub.master, count)))
    }
}

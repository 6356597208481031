//! The limit, and the decision whether more memory fits under it.
//!
//! Asking the kernel costs a system call, so a safe point asks only when the count has grown by a fair part of the
//! room that was last seen. Far from the limit that is almost never, and a safe point is then two loads.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{code, count, freed, heap};

const MIB: u64 = 1 << 20;
/// The least growth after which the kernel is asked again.
const LEAST_STRIDE: u64 = 128 << 10;
/// While touching memory that is already allocated could pass the limit, the kernel is asked at least this often.
const LONGEST_WATCH_INTERVAL: Duration = Duration::from_millis(1);
/// No process makes more bytes resident in a nanosecond than this. So the room that was last seen lasts for a known
/// time, and the kernel is asked sooner as that room shrinks.
const FASTEST_TOUCHING: u64 = 256;
/// Code that was shed comes back when it is used, with no allocation to warn of it, and stopping work runs a great
/// deal of it. So this much is kept for code even while less is resident.
const ROOM_FOR_CODE: u64 = 20 * MIB;
/// A node that runs nothing, and only stores and serves, needs no more than this for code.
const ROOM_FOR_IDLE_CODE: u64 = 8 * MIB;
/// Nothing refuses the slices of blobs that such a node sends and receives, so tables must leave this much for them.
const ROOM_FOR_SLICES: u64 = 4 * MIB;
/// This close to the limit, code is shed ahead of need: the first use of a function can map megabytes of it.
const CODE_GUARD: u64 = 8 * MIB;
/// It is shed no more often than this, because what is in use must be mapped again each time.
const CODE_GUARD_INTERVAL: Duration = Duration::from_millis(50);
/// So much may be left free on the heap for the next piece of work, or one part in so many of what is allocated.
const WORTH_TRIMMING: i64 = 4 << 20;
const WORTH_TRIMMING_ONE_IN: i64 = 16;
/// Nothing is held merely to save time within this distance of the limit, and a sixteenth of that.
const LEAST_HEADROOM: u64 = 128 * MIB;
/// Two absurd sizes must not add up to a small one.
const LARGEST_RESERVATION: u64 = 1 << 52;

static BUDGET: OnceLock<Budget> = OnceLock::new();

struct Budget {
    limit: u64,
    /// `/proc/self/statm`, kept open so that it can be read when descriptors run short.
    statm: Option<File>,
    /// What may be resident without being counted: the program's code, its libraries and its stacks.
    overhead: u64,
    room_for_code: u64,
    /// Bytes that were granted and are not yet resident.
    reserved: AtomicU64,
    /// The value of [`count::growth`] at which the kernel is next asked.
    next_look: AtomicU64,
    /// Whether more is allocated than would fit if all of it were touched.
    is_overcommitted: AtomicBool,
    /// If so, the nanoseconds after `began` at which the kernel is next asked.
    next_watch: AtomicU64,
    began: Instant,
    looking: Mutex<()>,
    code_shed_at: Mutex<Instant>,
    shedders: Mutex<Vec<Box<dyn Fn() + Send>>>,
}

/// More memory was wanted than the limit leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfMemory {
    /// What the process would have held, in bytes.
    pub needed: u64,
    /// The limit, in bytes.
    pub limit: u64,
}

impl fmt::Display for OutOfMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let needed = self.needed.saturating_add(margin(self.limit)).div_ceil(MIB);
        write!(f, "it needs at least {needed} MiB of memory, and the limit is {} MiB", self.limit / MIB)
    }
}

impl std::error::Error for OutOfMemory {}

/// The memory of the process, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// What the process has allocated, by its own count.
    pub allocated: u64,
    /// What is resident, by the kernel's count. It is 0 where the kernel does not say.
    pub resident: u64,
    /// The most that has been resident.
    pub peak_resident: u64,
}

/// Measures the memory of the process.
pub fn usage() -> Usage {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    Usage {
        allocated: count::allocated(),
        resident: bytes("VmRSS:").unwrap_or(0),
        peak_resident: bytes("VmHWM:").unwrap_or(0),
    }
}

/// Limits the resident memory of the process to `limit` bytes. Without this call nothing is ever refused.
///
/// # Panics
/// If a limit has been set before.
pub fn set_limit(limit: u64) {
    let statm = File::open("/proc/self/statm").ok();
    let resident = statm.as_ref().and_then(Resident::read).map_or(0, |resident| resident.total);
    let budget = Budget {
        limit,
        statm,
        overhead: resident.saturating_sub(count::allocated()) + code::size(),
        room_for_code: code::size().min(ROOM_FOR_CODE),
        reserved: AtomicU64::new(0),
        next_look: AtomicU64::new(0),
        is_overcommitted: AtomicBool::new(false),
        next_watch: AtomicU64::new(0),
        began: Instant::now(),
        looking: Mutex::new(()),
        code_shed_at: Mutex::new(Instant::now()),
        shedders: Mutex::default(),
    };
    if budget.roomy() > 0 {
        freed::begin();
    }
    assert!(BUDGET.set(budget).is_ok(), "a process has one memory limit");
    // Starting runs much code once, and passes no safe point.
    code::shed();
}

/// Registers a cache. Before anything is refused, `shed` is called to drop whatever can be computed or read again.
/// It runs on the thread that wants memory, so it must not take a lock that is held across a safe point.
pub fn on_pressure(shed: impl Fn() + Send + 'static) {
    if let Some(budget) = BUDGET.get() {
        budget.shedders.lock().push(Box::new(shed));
    }
}

/// Whether `bytes` more would leave an eighth of the limit free, even if all that is allocated were touched. Nothing is shed.
pub fn has_to_spare(bytes: usize) -> bool {
    BUDGET
        .get()
        .is_none_or(|budget| count::allocated() + budget.overhead + bytes as u64 <= budget.limit / 8 * 7)
}

/// As [`has_to_spare`], for work that may be stopped at the limit. It does not allow for all of the program's code, most of which is
/// never resident, and so does not depend on how large the program is.
pub fn is_likely_to_spare(bytes: usize) -> bool {
    const CODE_IN_USE: u64 = 64 << 20;
    let unused_code = code::size().saturating_sub(CODE_IN_USE);
    BUDGET.get().is_none_or(|budget| {
        count::allocated() + budget.overhead - unused_code + bytes as u64 <= budget.limit / 8 * 7
    })
}

/// Says whether `bytes` more fit under the limit, after shedding the caches if that is what it takes.
pub fn check(bytes: usize) -> Result<(), OutOfMemory> {
    reserve(bytes).map(drop)
}

/// Keeps room for what a thread that cannot be stopped is about to allocate. Its caller can only fail, and the smallest nodes
/// would fail every [`check`], so this may take some of the room that is kept for the code of passes.
pub fn room_or_refusal(bytes: usize) -> Result<Reservation, OutOfMemory> {
    let Some(budget) = BUDGET.get() else { return Ok(Reservation(0)) };
    // Only the second try empties the caches, which may hold what the caller needs next.
    let as_if_idle = || budget.reserve_as_if_idle(bytes);
    as_if_idle().or_else(|_| reserve(bytes)).or_else(|_| as_if_idle())
}

/// Empties the caches if storing and serving need their room. Work that runs does so itself, at its safe points. The smallest
/// nodes never have room for such work, and would otherwise read a pack's whole table again for each of its blobs.
pub(crate) fn shed_if_short() {
    let Some(budget) = BUDGET.get().filter(|budget| budget.is_time_to_look(0)) else { return };
    relieve(0);
    // Slices that are on their way count already, and must not push out a table that was only just let in.
    if budget.needed() <= budget.ceiling() || budget.needed_if_idle() + ROOM_FOR_SLICES / 2 > budget.ceiling()
    {
        let _ = check(0);
    }
}

/// Gives the heap's free pages back, unless it has gathered few since that was last done here. Trimming visits every free
/// chunk and interrupts every thread for each, which can take longer than a small pass.
pub(crate) fn trim_if_worthwhile() {
    static AFTER_LAST_TRIM: AtomicI64 = AtomicI64::new(0);
    let uncounted = || {
        let resident = Resident::read(BUDGET.get()?.statm.as_ref()?)?;
        Some((resident.total - resident.files) as i64 - (count::allocated() + freed::bytes()) as i64)
    };
    let much = WORTH_TRIMMING.max(count::allocated() as i64 / WORTH_TRIMMING_ONE_IN);
    if uncounted().is_none_or(|bytes| (bytes - AFTER_LAST_TRIM.load(Relaxed)).abs() >= much) {
        heap::trim();
        AFTER_LAST_TRIM.store(uncounted().unwrap_or(0), Relaxed);
    }
}

/// Frees a large array, whose pages are [held](freed) if the process is far enough from its limit.
pub(super) fn retire(memory: freed::Memory) {
    if BUDGET.get().is_some_and(|budget| budget.roomy() > 0 && budget.needed() <= budget.roomy()) {
        freed::hold(memory);
    }
}

/// Whether the process would be far from its limit even if it touched all that it has allocated.
pub(super) fn is_roomy() -> bool {
    BUDGET.get().is_some_and(|budget| count::allocated() + budget.overhead <= budget.roomy())
}

/// Makes what room it can for an allocation that cannot be refused. The allocator calls it with any lock held, so it
/// leaves the registered caches to the next safe point.
pub(super) fn relieve(bytes: usize) {
    let Some(budget) = BUDGET.get() else { return };
    if budget.is_time_to_look(bytes as u64) && budget.needed_beside(bytes as u64) > budget.ceiling() {
        heap::trim();
        budget.shed_code_if_much();
        budget.next_look.store(0, Relaxed);
    }
}

/// As [`check`], and keeps the room from others for as long as the reservation lives.
#[inline]
pub(super) fn reserve(bytes: usize) -> Result<Reservation, OutOfMemory> {
    let Some(budget) = BUDGET.get() else { return Ok(Reservation(0)) };
    let reservation = Reservation((bytes as u64).min(LARGEST_RESERVATION));
    // What others have reserved counts too. Each may be too little to be worth a look, and none is allocated yet.
    let wanted = match reservation.0 {
        0 => 0,
        own => own + budget.reserved.fetch_add(own, Relaxed),
    };
    if budget.is_time_to_look(wanted) {
        budget.make_room(wanted)?;
    }
    Ok(reservation)
}

pub(super) fn has_reservations() -> bool {
    BUDGET.get().is_some_and(|budget| budget.reserved.load(Relaxed) > 0)
}

/// Room that has been granted to memory that is about to become resident.
pub struct Reservation(u64);

impl Reservation {
    /// Gives up the part that has become resident, where the kernel's figure counts it.
    pub fn shrink_by(&mut self, bytes: usize) {
        let part = Reservation(self.0.min(bytes as u64));
        self.0 -= part.0;
    }
}

impl Drop for Reservation {
    #[inline]
    fn drop(&mut self) {
        if self.0 > 0
            && let Some(budget) = BUDGET.get()
        {
            budget.reserved.fetch_sub(self.0, Relaxed);
        }
    }
}

impl Budget {
    #[inline]
    fn is_time_to_look(&self, wanted: u64) -> bool {
        count::growth() + wanted >= self.next_look.load(Relaxed)
            || (self.is_overcommitted.load(Relaxed) && self.now() >= self.next_watch.load(Relaxed))
    }

    fn now(&self) -> u64 {
        self.began.elapsed().as_nanos() as u64
    }

    /// One thread looks at a time, so that the caches are shed once. The others wait for it, because they would
    /// otherwise go on touching memory for as long as it is off its processor.
    #[cold]
    fn make_room(&self, wanted: u64) -> Result<(), OutOfMemory> {
        let _looking = self.looking.lock();
        if !self.is_time_to_look(wanted) {
            return Ok(());
        }
        // Both are read before the kernel's figure, so that a delay in between only brings the next look nearer.
        let looked_at = self.now();
        let growth = count::growth();
        let ceiling = self.ceiling();
        let mut needed = self.needed_beside(0);
        if needed > ceiling {
            heap::trim();
            needed = self.needed();
        }
        if needed > ceiling {
            self.shedders.lock().iter().for_each(|shed| shed());
            freed::release(usize::MAX);
            heap::trim();
            self.shed_code_if_much();
            needed = self.needed();
        }
        if needed > ceiling {
            self.next_look.store(0, Relaxed);
            return Err(OutOfMemory { needed, limit: self.limit });
        }
        if needed + CODE_GUARD > ceiling {
            self.shed_code_if_due();
        }
        let if_all_touched = needed.max(count::allocated() + freed::bytes() + self.overhead);
        let room = ceiling.saturating_sub(if_all_touched);
        let watch_interval =
            ((ceiling - needed) / FASTEST_TOUCHING).min(LONGEST_WATCH_INTERVAL.as_nanos() as u64);
        self.next_watch.store(looked_at + watch_interval, Relaxed);
        self.is_overcommitted.store(room == 0, Relaxed);
        self.next_look.store(growth + (room / 4).max(LEAST_STRIDE), Relaxed);
        Ok(())
    }

    fn reserve_as_if_idle(&self, bytes: usize) -> Result<Reservation, OutOfMemory> {
        let reservation = Reservation((bytes as u64).min(LARGEST_RESERVATION));
        self.reserved.fetch_add(reservation.0, Relaxed);
        let needed = self.needed_if_idle() + ROOM_FOR_SLICES;
        if needed > self.ceiling() { Err(OutOfMemory { needed, limit: self.limit }) } else { Ok(reservation) }
    }

    fn shed_code_if_due(&self) {
        let mut shed_at = self.code_shed_at.lock();
        if shed_at.elapsed() >= CODE_GUARD_INTERVAL {
            self.shed_code_if_much();
            *shed_at = Instant::now();
        }
    }

    /// The smallest nodes are always short of room, and would otherwise map their code anew for each read of the disk.
    fn shed_code_if_much(&self) {
        if self
            .statm
            .as_ref()
            .and_then(Resident::read)
            .is_none_or(|resident| resident.files > ROOM_FOR_IDLE_CODE)
        {
            code::shed();
        }
    }

    fn ceiling(&self) -> u64 {
        self.limit.saturating_sub(margin(self.limit))
    }

    /// Up to here, memory may be resident merely to save time.
    fn roomy(&self) -> u64 {
        self.limit.saturating_sub(LEAST_HEADROOM + self.limit / 16)
    }

    /// What is needed with so many bytes more, once freed arrays have made way for them.
    fn needed_beside(&self, bytes: u64) -> u64 {
        let needed = self.needed() + bytes;
        if needed <= self.roomy() || freed::bytes() == 0 {
            return needed;
        }
        freed::release((needed - self.roomy()) as usize);
        self.needed() + bytes
    }

    fn needed(&self) -> u64 {
        self.needed_with(self.room_for_code)
    }

    fn needed_if_idle(&self) -> u64 {
        self.needed_with(self.room_for_code.min(ROOM_FOR_IDLE_CODE))
    }

    /// What is resident or reserved. Where the kernel does not say, the count stands in for it.
    fn needed_with(&self, room_for_code: u64) -> u64 {
        let held = match self.statm.as_ref().and_then(Resident::read) {
            Some(Resident { total, files }) => total + room_for_code.saturating_sub(files),
            None => count::allocated(),
        };
        held + self.reserved.load(Relaxed)
    }
}

/// Work is stopped this far below the limit, because it allocates a little between one safe point and the next.
fn margin(limit: u64) -> u64 {
    MIB + limit / 64
}

/// The kernel's figures, in bytes.
struct Resident {
    total: u64,
    /// The part of the total that is mapped from files, which is the code.
    files: u64,
}

impl Resident {
    /// It does not allocate, because the allocator calls it.
    fn read(statm: &File) -> Option<Self> {
        let mut text = [0; 128];
        let length = statm.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        let mut next = || Some(fields.next()?.parse::<u64>().ok()? * code::page_size() as u64);
        Some(Self { total: next()?, files: next()? })
    }
}

//! The catalogue's latest writes, in a form that others can keep for when the store forgets them.
//!
//! A state of the catalogue is named by a *digest* of its contents, and a write is a *step* from one digest to another, or
//! several if it is large. Steps therefore fit together whichever leader made them, however the log was compacted, and in whatever order and however
//! often they were handed out. A leader also remembers how to undo its latest steps, since it may have taken some of its own
//! before it learns what the store has forgotten.
//!
//! A *base* is the whole catalogue, as steps from an empty one. Any catalogue can be emptied, so a base and the steps since then
//! make up for a store that has gone back by any length.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_runtime::version::CATALOGUE;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::change::{Change, Contents, apply, decode_frame, frames};

/// How many bytes of steps, and of what undoes them, a leader remembers at the least.
const TAIL_BYTES: usize = 16 << 20;
/// How many it remembers at the most, while its keepers lack them. A batch of 32 MiB counts five times by its jobs' end.
const HELD_BYTES: usize = 384 << 20;
/// A write goes on in another step once it has this many.
const STEP_BYTES: usize = 1 << 20;
/// How many of the latest ends of a kept tail are tried. It gains one with each gap, and whenever a leader goes on from a store that
/// has gone back.
const ENDS: usize = 8;
/// An encoded stretch begins with this, and then has the catalogue's format. Up to format 6 it began with its number of steps, and
/// ended there if that was none.
const VERSIONED: u8 = 0;
/// What a change takes in memory besides its name and its value.
const CHANGE_OVERHEAD: usize = 64;
/// About what a write takes besides the record that it is for, since the root and a receipt change with it.
const WRITE_BYTES: u64 = 1 << 10;

/// The sum of the hashes of all names with their values, which a change can update in constant time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Digest(u128);

fn hash(name: &str, value: &[u8]) -> u128 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(name.len() as u64).to_le_bytes()).update(name.as_bytes()).update(value);
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Some or all of one write.
struct Step {
    before: Digest,
    after: Digest,
    /// Whether it is known to end a write. Otherwise the catalogue may never have been as it is after this step.
    is_last: bool,
    changes: Vec<Change>,
    /// One for each change, to be made in reverse order.
    undoing: Vec<Change>,
    bytes: usize,
}

impl Step {
    fn from(digest: Digest) -> Self {
        let (changes, undoing) = Default::default();
        Self { before: digest, after: digest, is_last: false, changes, undoing, bytes: 0 }
    }

    fn add(&mut self, change: Change, old: Option<Bytes>) {
        let name = change.name();
        if let Some(old) = &old {
            self.after.0 = self.after.0.wrapping_sub(hash(name, old));
        }
        if let Change::Put(_, value) = &change {
            self.after.0 = self.after.0.wrapping_add(hash(name, value));
        }
        let undoing = old.map_or_else(|| Change::Delete(name.into()), |old| Change::Put(name.into(), old));
        self.bytes += change.bytes() + undoing.bytes() + 2 * CHANGE_OVERHEAD;
        self.changes.push(change);
        self.undoing.push(undoing);
    }
}

/// The steps of changes that have yet to be committed.
pub(crate) struct Draft {
    full: Vec<Step>,
    open: Step,
}

impl Draft {
    /// Adds a change to a name that had the value `old`.
    pub fn add(&mut self, change: Change, old: Option<Bytes>) {
        if self.open.bytes >= STEP_BYTES {
            let next = Step::from(self.open.after);
            self.full.push(std::mem::replace(&mut self.open, next));
        }
        self.open.add(change, old);
    }
}

/// A step as it is handed out, with its changes in the frames of the log.
#[derive(Serialize, Deserialize)]
struct Packed {
    before: Digest,
    after: Digest,
    is_last: bool,
    frames: Bytes,
}

/// The latest committed steps of one leader. Clones share them.
#[derive(Clone, Default)]
pub struct Tail(Arc<Mutex<Steps>>);

#[derive(Default)]
struct Steps {
    recent: VecDeque<Arc<Step>>,
    /// How many came before those.
    forgotten: u64,
    /// How many may be forgotten, since keepers have them.
    released: u64,
    bytes: usize,
    digest: Digest,
    /// What has that digest. Its values are shared with the log, and the rest is copied only if a base is being handed out.
    contents: Arc<Contents>,
    /// How many bytes its values have.
    values: u64,
}

impl Steps {
    fn forget_oldest(&mut self) {
        while let Some(oldest) = self.recent.front().map(|step| step.bytes)
            && self.bytes - oldest >= if self.forgotten < self.released { TAIL_BYTES } else { HELD_BYTES }
        {
            self.recent.pop_front();
            self.bytes -= oldest;
            self.forgotten += 1;
        }
    }
}

/// Consecutive steps.
pub struct Stretch(Vec<Arc<Step>>);

impl Stretch {
    /// How many it has.
    pub fn steps(&self) -> u64 {
        self.0.len() as u64
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|step| step.bytes).sum()
    }

    /// The bytes to keep, for [`Tail::changes_towards`]. This takes time in proportion to the steps' size.
    pub fn encode(&self) -> Bytes {
        let pack = |step: &Arc<Step>| Packed {
            before: step.before,
            after: step.after,
            is_last: step.is_last,
            frames: Vec::from_iter(frames(step.changes.iter().cloned())).concat().into(),
        };
        let steps = Vec::from_iter(self.0.iter().map(pack));
        postcard::to_stdvec(&(VERSIONED, CATALOGUE.current, steps)).expect("steps can be encoded").into()
    }
}

/// The steps of an encoded stretch. One that this build cannot read has none, and so leads nowhere.
fn decode(stretch: &[u8]) -> Vec<Packed> {
    let steps = match postcard::take_from_bytes::<(u8, u32)>(stretch) {
        Ok(((VERSIONED, format), steps)) => match CATALOGUE.check(format) {
            Ok(()) => steps,
            Err(error) => {
                warn!(%error, "a part of a node's tail is passed over");
                return Vec::new();
            }
        },
        _ => stretch,
    };
    postcard::from_bytes(steps).unwrap_or_default()
}

/// One state of the catalogue, which is handed out a part at a time.
pub struct Base {
    contents: Arc<Contents>,
    digest: Digest,
    /// The last name that has been handed out, and what stands for the digest of all up to it.
    reached: Option<(String, Digest)>,
}

/// Some of a [`Base`].
pub struct BasePart {
    /// Its one step.
    pub stretch: Stretch,
    /// Whether it begins the base.
    pub is_first: bool,
    /// Whether it completes the base.
    pub is_last: bool,
}

impl Base {
    /// The part after those that it has given, of which none was the last.
    pub fn next_part(&mut self) -> BasePart {
        let reached = self.reached.take();
        let is_first = reached.is_none();
        let (start, before) =
            reached.map_or((Unbounded, Digest::default()), |(name, at)| (Excluded(name), at));
        let mut rest = self.contents.range((start, Unbounded));
        let mut step = Step::from(before);
        while step.bytes < STEP_BYTES
            && let Some((name, value)) = rest.next()
        {
            step.bytes += name.len() + value.len() + CHANGE_OVERHEAD;
            step.changes.push(Change::Put(name.clone(), value.clone()));
        }
        step.is_last = rest.next().is_none();
        step.after = self.digest;
        if let Some(change) = step.changes.last().filter(|_| !step.is_last) {
            // It need only differ from every other state, so the values are not hashed again.
            step.after = Digest(hash(change.name(), &self.digest.0.to_le_bytes()));
            self.reached = Some((change.name().into(), step.after));
        }
        BasePart { is_first, is_last: step.is_last, stretch: Stretch(vec![step.into()]) }
    }
}

impl Tail {
    /// The last committed state.
    pub fn base(&self) -> Base {
        let steps = self.0.lock();
        Base { contents: steps.contents.clone(), digest: steps.digest, reached: None }
    }

    /// No changes yet to the last committed state.
    pub(crate) fn draft(&self) -> Draft {
        Draft { full: Vec::new(), open: Step::from(self.0.lock().digest) }
    }

    /// Takes changes that have been committed. `is_last` says that they are known to end a write.
    pub(crate) fn push(&self, Draft { full, open }: Draft, is_last: bool) {
        let mut steps = self.0.lock();
        steps.digest = open.after;
        for step in full.into_iter().chain([Step { is_last, ..open }]) {
            let contents = Arc::make_mut(&mut steps.contents);
            let removed: usize = step
                .changes
                .iter()
                .filter_map(|change| apply(contents, change.clone()))
                .map(|old| old.len())
                .sum();
            let added = |change: &Change| if let Change::Put(_, value) = change { value.len() } else { 0 };
            steps.values =
                steps.values + step.changes.iter().map(added).sum::<usize>() as u64 - removed as u64;
            steps.bytes += step.bytes;
            steps.recent.push_back(step.into());
        }
        steps.forget_oldest();
    }

    /// How many steps there have been.
    pub fn steps(&self) -> u64 {
        let steps = self.0.lock();
        steps.forgotten + steps.recent.len() as u64
    }

    /// About how much memory the remembered steps hold.
    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    /// About how many bytes of steps it would take to write each record once more, as when its job ends, and then to delete it.
    pub fn bytes_to_clear(&self) -> u64 {
        let steps = self.0.lock();
        steps.values + 2 * WRITE_BYTES * steps.contents.len() as u64
    }

    /// How many steps are known to be from before some moment. Some changes tell whether they `are_earlier`.
    pub fn steps_before(&self, are_earlier: impl Fn(&Change) -> Option<bool>) -> u64 {
        let steps = self.0.lock();
        let is_early = |step: &Arc<Step>| step.changes.iter().rev().find_map(&are_earlier) == Some(true);
        steps.recent.iter().rposition(is_early).map_or(0, |last| steps.forgotten + last as u64 + 1)
    }

    /// Lets the steps before this one be forgotten, and holds on to the rest.
    pub fn hold_from(&self, step: u64) {
        let mut steps = self.0.lock();
        steps.released = step;
        steps.forget_oldest();
    }

    /// The remembered steps after the first `handed_out`, which is raised to count them. They end once they have so many `bytes`.
    pub fn since(&self, handed_out: &mut u64, mut bytes: usize) -> Stretch {
        let steps = self.0.lock();
        let first = handed_out.saturating_sub(steps.forgotten);
        let fits = |step: &&Arc<Step>| {
            let has_room = bytes > 0;
            bytes = bytes.saturating_sub(step.bytes);
            has_room
        };
        let stretch = Vec::from_iter(steps.recent.range(first as usize..).take_while(fits).cloned());
        *handed_out = steps.forgotten + first + stretch.len() as u64;
        Stretch(stretch)
    }

    /// For each state at which these [stretches](Stretch::encode) end, the latest first, the changes that turn the committed
    /// contents into exactly that. A state is left out unless the stretches lead there from one that is remembered, or hold a base.
    /// The changes undo all that was committed since then, so the caller must know that no client was told of it.
    pub fn changes_towards(&self, stretches: &[Bytes]) -> Vec<Vec<Change>> {
        let offered = Vec::from_iter(stretches.iter().flat_map(|stretch| decode(stretch)));
        let mut passed = BTreeSet::new();
        let mut ends = Vec::new();
        for step in offered.iter().rev() {
            if step.is_last && passed.insert(step.after) {
                ends.push(step.after);
            }
            if passed.contains(&step.after) {
                passed.insert(step.before);
            }
        }
        // A base comes first, though it may be of a later state than all the writes.
        let first = ends.pop();
        ends.into_iter().take(ENDS).chain(first).filter_map(|end| self.changes_to(end, &offered)).collect()
    }

    fn changes_to(&self, end: Digest, offered: &[Packed]) -> Option<Vec<Change>> {
        let onward = ways_to(end, offered);
        let (mut digest, mut own, contents) = {
            let steps = self.0.lock();
            (steps.digest, steps.recent.clone(), steps.contents.clone())
        };
        let mut changes = BTreeMap::new();
        let mut make = |change: Change| drop(changes.insert(change.name().to_owned(), change));
        if !onward.contains_key(&digest) && own.iter().all(|step| !onward.contains_key(&step.before)) {
            digest = Some(Digest::default()).filter(|empty| onward.contains_key(empty))?;
            contents.keys().cloned().map(Change::Delete).for_each(&mut make);
        }
        while !onward.contains_key(&digest) {
            let step = own.pop_back()?;
            step.undoing.iter().rev().cloned().for_each(&mut make);
            digest = step.before;
        }
        while let Some(step) = onward[&digest] {
            let mut rest = &step.frames[..];
            while !rest.is_empty() {
                decode_frame(&mut rest)?.into_iter().for_each(&mut make);
            }
            digest = step.after;
        }
        let is_news = |change: &Change| match change {
            Change::Put(name, value) => contents.get(name) != Some(value),
            Change::Delete(name) => contents.contains_key(name),
        };
        Some(changes.into_values().filter(is_news).collect())
    }
}

/// Every state from which these steps lead to `goal`, with the first step to take.
fn ways_to(goal: Digest, steps: &[Packed]) -> BTreeMap<Digest, Option<&Packed>> {
    let mut arriving = BTreeMap::<_, Vec<_>>::new();
    steps.iter().for_each(|step| arriving.entry(step.after).or_default().push(step));
    let mut ways = BTreeMap::from([(goal, None)]);
    let mut frontier = vec![goal];
    while let Some(digest) = frontier.pop() {
        for step in arriving.remove(&digest).into_iter().flatten() {
            ways.entry(step.before).or_insert(Some(step));
            frontier.push(step.before);
        }
    }
    ways
}

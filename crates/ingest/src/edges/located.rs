//! Sections are *located* once a node has fetched the final numbers of their ghosts. A later attempt with the same numbering
//! sends their edges without registering the ghosts again, and so needs no ids of them.

use std::sync::Arc;

use phantom_bsp::{Error, Frame, Result};
use phantom_runtime::{Pages, prefetch};

use super::{Edges, Ends};
use crate::loader::Loader;

/// What is added to twice the number of a section to name the lists of its values' low bits and high bits.
const LOCATIONS: u64 = 1 << 50;
const VALUES_A_FRAME: usize = 1 << 16;

/// How many ends ahead of the one in hand have their values fetched from memory.
pub const LOOKAHEAD: usize = 96;

pub(super) enum Located {
    InMemory(Arc<SectionValues>),
    Spilled { is_wide: bool },
}

impl Edges {
    /// They are the first ones.
    pub fn located_sections(&self) -> usize {
        self.located.lock().len()
    }

    /// Keeps the `values` of the first section that is not located.
    pub fn keep_locations(&self, values: Arc<SectionValues>) {
        self.located.lock().push(Located::InMemory(values));
    }

    pub fn forget_locations(&mut self) {
        for list in 0..2 * std::mem::take(self.located.get_mut()).len() {
            self.lists.remove(LOCATIONS + list as u64);
        }
    }

    /// The same, unless the ids of the ghosts are gone.
    pub fn forget_spare_locations(&mut self) {
        if self.first_listed == 0 {
            self.forget_locations();
        }
    }

    /// Those of a section, if it is located.
    pub fn locations(&self, loader: &Loader, section: usize) -> Result<Option<Arc<SectionValues>>> {
        let is_wide = match self.located.lock().get(section) {
            None => return Ok(None),
            Some(Located::InMemory(values)) => return Ok(Some(values.clone())),
            Some(&Located::Spilled { is_wide }) => is_wide,
        };
        let counts = &self.sections[section].ghosts;
        let ghosts = counts.iter().sum();
        let read = |half: usize| -> Result<Pages<u32>> {
            let mut values = Pages::resident(ghosts, ghosts, &loader.workers);
            let mut frames = values.chunks_mut(VALUES_A_FRAME);
            self.lists.take(LOCATIONS + (2 * section + half) as u64, |frame| {
                frame.numbers_into(frames.next().ok_or_else(Error::malformed)?)
            })?;
            Ok(values)
        };
        let values =
            self.step(|| Ok(SectionValues::new(counts, read(0)?, is_wide.then(|| read(1)).transpose()?)))?;
        let values = Arc::new(values);
        self.located.lock()[section] = Located::InMemory(values.clone());
        Ok(Some(values))
    }

    pub(super) fn memory_of_locations(&self) -> usize {
        let memory = |located: &Located| match located {
            Located::InMemory(values) => values.halves().map(size_of_val).sum(),
            Located::Spilled { .. } => 0,
        };
        self.located.lock().iter().map(memory).sum()
    }

    pub(super) fn spill_locations(&self) -> Result<()> {
        for (section, located) in self.located.lock().iter_mut().enumerate() {
            let Located::InMemory(values) = located else { continue };
            for (list, half) in (LOCATIONS + 2 * section as u64..).zip(values.halves()) {
                for some in half.chunks(VALUES_A_FRAME) {
                    self.lists.put(list, &Frame::default().numbers(some.iter().copied()))?;
                }
            }
            *located = Located::Spilled { is_wide: values.halves().count() > 1 };
        }
        Ok(())
    }
}

/// The values of one section's ghosts.
pub struct SectionValues {
    /// By hash shard, where its ghosts begin in `values`.
    starts: Vec<u32>,
    values: Pages<u32>,
    highs: Option<Pages<u32>>,
}

impl SectionValues {
    /// For so many ghosts in each hash shard.
    pub fn new(counts: &[usize], values: Pages<u32>, highs: Option<Pages<u32>>) -> Self {
        let starts =
            counts.iter().scan(0, |start, &count| Some(std::mem::replace(start, *start + count as u32)));
        Self { starts: starts.collect(), values, highs }
    }

    /// The low bits of all, and the high bits if they are wide.
    pub fn halves(&self) -> impl Iterator<Item = &[u32]> {
        std::iter::once(&self.values).chain(&self.highs).map(|half| &half[..])
    }

    /// Puts each ghost's value in the place of its number. The high bits of a wide one take the place of its shard.
    pub fn look_up(&self, Ends { shards, numbers }: &mut Ends) {
        let values = &self.values[..];
        for (number, &shard) in numbers.iter_mut().zip(&*shards) {
            *number += self.starts[shard as usize];
        }
        if let Some(highs) = &self.highs {
            shards.iter_mut().zip(&*numbers).for_each(|(shard, &place)| *shard = highs[place as usize]);
        }
        for i in 0..numbers.len() {
            prefetch(values, numbers.get(i + LOOKAHEAD).map_or(0, |&place| place as usize));
            numbers[i] = values[numbers[i] as usize];
        }
    }
}

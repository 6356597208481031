//! Sections whose ghosts are registered in [`KeyOrder`], which takes fewer bytes. Strings go in order of hash.
//!
//! Edges name a ghost by its order of arrival, so the values that come back must be put in that order.

use std::sync::atomic::Ordering::Relaxed;

use phantom_bsp::{Frame, Result};

use super::Edges;
use super::read::GHOSTS_A_FRAME;
use super::read::ghosts_a_frame;
use crate::ids::{IdList, KeyEntry, KeyOrder};
use crate::loader::Loader;
use crate::source::Table;

/// What is added to the name of a list of ghosts to name the list of their numbers.
const NUMBERS: u64 = 1 << 49;

impl Edges {
    pub fn is_sorted(&self, section: usize) -> bool {
        self.sorted_sections.contains(&section)
    }

    /// Lists the open section's ghosts in one shard, and returns how many there are.
    pub(super) fn put_sorted(
        &self,
        loader: &Loader,
        shard: usize,
        entries: &mut [KeyEntry],
    ) -> Result<usize> {
        let listed = loader.source.rows_of(Table::Vertices);
        let order = KeyOrder::of(entries.iter().map(|entry| entry.key), self.shards, listed);
        if let KeyOrder::ByHash = order {
            self.in_order_of_hash.fetch_add(entries.len() as u64, Relaxed);
        }
        entries.iter_mut().for_each(|entry| entry.key = order.word(entry.key) as i64);
        entries.sort_unstable_by_key(|entry| entry.key as u64);
        let list = self.ghost_list(self.sections.len(), shard);
        for (first, some) in (0usize..).step_by(GHOSTS_A_FRAME).zip(entries.chunks(GHOSTS_A_FRAME)) {
            let (words, counts): (Vec<_>, Vec<_>) =
                some.iter().map(|entry| (entry.key as u64, entry.count)).unzip();
            let lists = order.write(Frame::default(), &words).skewed(&counts);
            self.ghosts.put(list, &Frame::new(first).bytes(&lists))?;
            self.lists.put(NUMBERS + list, &Frame::default().numbers(some.iter().map(KeyEntry::ordinal)))?;
        }
        Ok(entries.len())
    }

    /// The same for strings, which are by ordinal as their `counts` are.
    pub(super) fn put_sorted_strings(&self, shard: usize, ids: &IdList, counts: &[u32]) -> Result<usize> {
        self.in_order_of_hash.fetch_add(ids.len() as u64, Relaxed);
        let mut sorted =
            Vec::from_iter(ids.hash_keys.iter().map(|&key| KeyOrder::ByHash.word(key)).zip(0u32..));
        sorted.sort_unstable();
        let list = self.ghost_list(self.sections.len(), shard);
        let at_once = ghosts_a_frame(ids.string_bytes(), ids.len());
        for (first, some) in (0usize..).step_by(at_once).zip(sorted.chunks(at_once)) {
            let ordinals = some.iter().map(|&(_, ordinal)| ordinal);
            let counts = Vec::from_iter(ordinals.clone().map(|ordinal| counts[ordinal as usize]));
            let lists = ids.write(Frame::default(), ordinals.clone().map(|ordinal| ordinal as usize));
            self.ghosts.put(list, &Frame::new(first).bytes(&lists.skewed(&counts)))?;
            self.lists.put(NUMBERS + list, &Frame::default().numbers(ordinals))?;
        }
        Ok(ids.len())
    }

    /// Takes a value for each of a section's ghosts in the order of their registration, and puts them in order of number.
    pub fn unsort(&self, loader: &Loader, section: usize, mut values: &mut [u32]) -> Result<()> {
        if !self.is_sorted(section) {
            return Ok(());
        }
        let counts = self.sections[section].ghosts.iter();
        let by_shard = counts.map(|&count| values.split_off_mut(..count).expect("each ghost has a value"));
        let unsort = |(shard, values): (usize, &mut [u32])| {
            let mut sorted = Vec::from(&*values).into_iter();
            let mut numbers = Vec::new();
            self.lists.read(NUMBERS + self.ghost_list(section, shard), |frame| {
                frame.numbers_onto(&mut numbers)?;
                numbers
                    .drain(..)
                    .zip(&mut sorted)
                    .for_each(|(number, value)| values[number as usize] = value);
                Ok(())
            })
        };
        self.step(|| loader.workers.map(by_shard.enumerate(), unsort).into_iter().collect())
    }
}

//! A job's words for the edges, as their differences from those that it has in [common](super::CommonWeights) with others.

use std::sync::Arc;

use phantom_runtime::{Pages, Workers, prefetch};

/// One thread takes so many edges at a time, and keeps their own words together.
const STRETCH: usize = 1 << 16;

/// One job's words.
pub(super) struct Shared {
    pub common: Arc<Pages<u64>>,
    pub differences: Differences,
}

pub(super) struct Differences {
    groups: Vec<Group>,
    /// By stretch, in order of edge.
    own: Vec<Vec<u64>>,
}

/// What a job has of 64 consecutive edges.
#[derive(Clone, Copy, Default)]
struct Group {
    has_common: u64,
    has_own: u64,
    /// How many own words its stretch has before these.
    before: usize,
}

impl Differences {
    /// What it takes beside its own words.
    pub const BITS_AN_EDGE: u64 = (8 * size_of::<Group>() / 64) as u64;

    /// Those of some `words`, which become the `common` ones wherever there is none yet.
    pub fn of(words: &[u64], common: &mut [u64], workers: &Workers) -> Self {
        assert_eq!(words.len(), common.len(), "a job has a weight for each edge");
        let mut groups = vec![Group::default(); words.len().div_ceil(64)];
        let stretches =
            words.chunks(STRETCH).zip(common.chunks_mut(STRETCH)).zip(groups.chunks_mut(STRETCH / 64));
        let own = workers.map(stretches, |((words, common), groups)| {
            let mut own = Vec::new();
            for ((words, common), group) in words.chunks(64).zip(common.chunks_mut(64)).zip(groups) {
                group.before = own.len();
                for (bit, (&word, common)) in words.iter().zip(common).enumerate() {
                    *common = if *common == 0 { word } else { *common };
                    group.has_common |= u64::from(word == *common) << bit;
                    group.has_own |= u64::from((word != 0) & (word != *common)) << bit;
                }
                // A later job may give a common word to an edge that has none yet.
                group.has_common &= words.iter().rfold(0, |has, &word| has << 1 | u64::from(word != 0));
                own.extend(ones(group.has_own).map(|bit| words[bit]));
            }
            own.shrink_to_fit();
            own
        });
        Self { groups, own }
    }
}

impl Shared {
    /// The bytes that are the job's alone.
    pub fn size(&self) -> usize {
        let Differences { groups, own } = &self.differences;
        size_of_val(&groups[..]) + own.iter().map(|words| size_of_val(&words[..])).sum::<usize>()
    }

    #[inline]
    pub fn word(&self, edge: usize) -> u64 {
        let Group { has_common, has_own, before } = self.differences.groups[edge / 64];
        let bit = 1 << (edge % 64);
        match has_own & bit {
            0 => self.common[edge] * u64::from(has_common & bit != 0),
            _ => self.differences.own[edge / STRETCH][before + (has_own & (bit - 1)).count_ones() as usize],
        }
    }

    /// Reads consecutive words from a multiple of 64 on.
    pub fn read(&self, first: usize, words: &mut [u64]) {
        assert!(first.is_multiple_of(64), "words are read in whole groups");
        for (words, first) in words.chunks_mut(64).zip((first..).step_by(64)) {
            let Group { has_common, has_own, before } = self.differences.groups[first / 64];
            let mut all = [0; 64];
            for (bit, (word, &common)) in all.iter_mut().zip(&self.common[first..]).enumerate() {
                *word = common & (has_common >> bit & 1).wrapping_neg();
            }
            let own = &self.differences.own[first / STRETCH][before..];
            ones(has_own).zip(own).for_each(|(bit, &word)| all[bit] = word);
            words.copy_from_slice(&all[..words.len()]);
        }
    }

    #[inline]
    pub fn prefetch(&self, edge: usize) {
        prefetch(&self.differences.groups, edge / 64);
        prefetch(&self.common, edge);
    }
}

fn ones(bits: u64) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(bits), |&left| Some(left & left.wrapping_sub(1)))
        .take_while(|&left| left != 0)
        .map(|left| left.trailing_zeros() as usize)
}

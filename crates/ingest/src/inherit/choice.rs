//! Chooses the segments that a load inherits. The files of the others are read again, which is the only way in which
//! segments are ever merged or rid of their dead rows. `journal/segments.md` has what each rule costs.

use phantom_tables::Origin;

use crate::origins::OriginRecord;
use crate::records::origins::InheritedSegment;
use crate::source::Source;

/// So many segments of about one size are merged, with the new one among them.
const FAN_IN: usize = 8;
/// Segments are of about one size if none is more than so many times the new one.
const ALIKE: u64 = 4;
/// Whatever their sizes, no snapshot inherits more. Every reading of a block goes through all of them.
const MOST_SEGMENTS: usize = 24;

/// One segment of an earlier snapshot.
pub struct OfferedSegment<'a> {
    /// How many rows its files gave when it was written.
    pub rows: u64,
    /// By shard, how many pieces its origins are stored as. It is empty if any of the segment is not at hand.
    pub origin_pieces: &'a [u32],
}

impl Source {
    /// Those of the `offered` segments that a load with these `origins` should inherit, given the `earlier` snapshot's origins.
    /// Unless it `merges`, it inherits as many small ones as it can.
    pub fn choose_segments(
        &self,
        origins: &[Origin],
        earlier: &[OriginRecord],
        offered: &[OfferedSegment],
        merges: bool,
    ) -> Vec<InheritedSegment> {
        let blank = |(place, offered): (usize, &OfferedSegment)| Candidate {
            segment: InheritedSegment {
                place,
                origins: Vec::new(),
                origin_pieces: offered.origin_pieces.into(),
            },
            bytes: 0,
            rows: 0,
        };
        let mut candidates = Vec::from_iter(offered.iter().enumerate().map(blank));
        for ((number, record), own) in (0..).zip(earlier).zip(self.match_origins(origins, earlier)) {
            let (place, stored) = record.inherited.unwrap_or((offered.len() as u32 - 1, number));
            let Candidate { segment, bytes, rows } = &mut candidates[place as usize];
            if let Some(own) = own {
                *rows += record.tally.rows;
                *bytes += origins[own as usize].bytes;
                segment.origins.resize(segment.origins.len().max(stored as usize + 1), None);
                segment.origins[stored as usize] = Some((own, record.tally.clone()));
            }
        }
        // Dead rows take room on the disks, in quotas and in the memory of whoever reads the segment.
        let is_mostly_alive = |it: &Candidate| 2 * it.rows >= offered[it.segment.place].rows;
        candidates.retain(|it| {
            !it.segment.origins.is_empty() && !it.segment.origin_pieces.is_empty() && is_mostly_alive(it)
        });

        candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.bytes));
        let sizes = Vec::from_iter(candidates.iter().map(|candidate| candidate.bytes));
        let all = origins.iter().map(|origin| origin.bytes).sum();
        candidates.truncate(if merges { how_many_stay(&sizes, all) } else { MOST_SEGMENTS });
        candidates.sort_by_key(|candidate| candidate.segment.place);
        candidates.into_iter().map(|candidate| candidate.segment).collect()
    }
}

struct Candidate {
    segment: InheritedSegment,
    /// Of the files whose rows it has alive.
    bytes: u64,
    /// How many of its rows are alive.
    rows: u64,
}

/// How many segments of these falling `sizes` are not merged into the new one, which has the rest of `all` the input.
fn how_many_stay(sizes: &[u64], all: u64) -> usize {
    let mut staying = &sizes[..sizes.len().min(MOST_SEGMENTS)];
    loop {
        let new = all - staying.iter().sum::<u64>();
        let larger = staying.partition_point(|&size| size > ALIKE * new);
        if staying.len() - larger < FAN_IN - 1 {
            return staying.len();
        }
        staying = &staying[..staying.len() + 1 - FAN_IN];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most segments that a table has while it gains these amounts, and how often it writes each byte.
    fn grow(gains: impl Iterator<Item = u64>) -> (usize, f64) {
        let mut sizes = vec![100_000];
        let [mut most, mut gained, mut written] = [0; 3];
        for gain in gains {
            let all = sizes.iter().sum::<u64>() + gain;
            sizes.truncate(how_many_stay(&sizes, all));
            let new = all - sizes.iter().sum::<u64>();
            sizes.push(new);
            sizes.sort_by_key(|&size| std::cmp::Reverse(size));
            most = most.max(sizes.len() as u64);
            gained += gain;
            written += new;
        }
        (most as usize, written as f64 / gained as f64)
    }

    #[test]
    fn segments_stay_few_and_are_seldom_written_again() {
        let (most, writes) = grow((0..365).map(|day| if day % 7 < 5 { 300 } else { 120 }));
        assert!(most <= 20 && writes < 3.5, "{most} segments, {writes} writes");
        let (most, _) = grow((0..40).map(|night| 1 << (40 - night)));
        assert!(most <= MOST_SEGMENTS + 1);
    }
}

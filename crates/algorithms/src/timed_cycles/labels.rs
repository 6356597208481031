//! What a vertex knows of the paths between a pivot and itself.
//!
//! A search backwards has the complement of every time, so both searches see times rise, and share all of this.

use std::cmp::Reverse;

use bytemuck::{Pod, Zeroable};
use phantom_engine::Address;

pub use crate::batches::Tag;

/// Which times may be on one path.
#[derive(Clone, Copy)]
pub struct Order {
    pub ties: bool,
    pub window: u64,
}

impl Order {
    /// Whether a row at `later` may come after one at `earlier`.
    #[inline]
    pub fn follows(self, earlier: i64, later: i64) -> bool {
        (earlier < later) | (self.ties & (earlier == later))
    }

    /// The latest that a path may end which starts at some time.
    #[inline]
    pub fn deadline(self, start: i64) -> i64 {
        start.saturating_add_unsigned(self.window)
    }

    /// Whether a vertex has a cycle that goes to a pivot as `back` did, and returns along one of its labels from `forth`.
    #[inline]
    pub fn closes_at_vertex(self, back: &Label, forth: &[Label]) -> bool {
        self.leaving_after(back, forth).is_some_and(|it| it.time <= self.deadline(!back.time))
    }

    /// Whether a vertex is on a cycle that comes to it along one of its labels from `forth`, and goes on as `back` did. One of the
    /// two must have turned at the cycle's source.
    #[inline]
    pub fn meets(self, back: &Label, forth: &[Label]) -> bool {
        self.leaving_after(back, forth).is_some_and(|it| self.follows(it.time, !back.time))
    }

    /// Of the paths that leave a pivot after `back` has come to it, the one that ends first.
    #[inline]
    fn leaving_after<'a>(self, back: &Label, forth: &'a [Label]) -> Option<&'a Label> {
        forth.get(forth.partition_point(|it| !self.follows(!back.origin, it.origin)))
    }

    /// Whether a pivot has a cycle that goes to a vertex along one of its labels from `forth`, and returns as `back` did.
    #[inline]
    pub fn closes_at_pivot(self, forth: &[Label], back: &Label) -> bool {
        let in_time = &forth[..forth.partition_point(|it| self.follows(it.time, !back.time))];
        in_time.last().is_some_and(|it| !back.origin <= self.deadline(it.origin))
    }
}

/// A path between a pivot and the vertex that holds the label.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Label {
    pub tag: Tag,
    /// The time of its row at the pivot.
    pub origin: i64,
    /// The time of its row at the vertex.
    pub time: i64,
}

/// Moves the labels that are worth keeping to the front, and says how many they are. A path is not, if another has left the pivot no
/// earlier and come no later. So those of one tag form *stairs*, on which origins and times both rise.
pub fn keep_best(labels: &mut [Label], is_wanted: impl Fn(&Label) -> bool) -> usize {
    let mut wanted = 0;
    for at in 0..labels.len() {
        labels[wanted] = labels[at];
        wanted += usize::from(is_wanted(&labels[at]));
    }
    labels[..wanted].sort_unstable_by_key(|label| (label.tag, label.time, Reverse(label.origin)));
    let mut kept = 0;
    for at in 0..wanted {
        let label = labels[at];
        let is_new =
            labels[..kept].last().is_none_or(|last| last.tag != label.tag || last.origin < label.origin);
        if is_new {
            labels[kept] = label;
            kept += 1;
        }
    }
    kept
}

/// The stairs of each tag.
pub fn all_stairs(labels: &[Label]) -> impl Iterator<Item = &[Label]> {
    labels.chunk_by(|a, b| a.tag == b.tag)
}

/// Those of a pivot, among labels that have one tag for each.
#[inline]
pub fn stairs_of(labels: &[Label], pivot: Address) -> &[Label] {
    let from_first = &labels[labels.partition_point(|label| label.tag.pivot() < pivot)..];
    match from_first.first() {
        Some(first) if first.tag.pivot() == pivot => {
            &from_first[..from_first.partition_point(|it| it.tag == first.tag)]
        }
        _ => &[],
    }
}

/// The stairs from both lists, for each pivot that is in both.
pub fn common_stairs<'a>(forth: &'a [Label], back: &'a [Label]) -> impl Iterator<Item = [&'a [Label]; 2]> {
    let is_swapped = back.len() < forth.len();
    let [few, many] = if is_swapped { [back, forth] } else { [forth, back] };
    let pair = move |stairs: &'a [Label]| {
        let others = stairs_of(many, stairs[0].tag.pivot());
        (!others.is_empty()).then_some(if is_swapped { [others, stairs] } else { [stairs, others] })
    };
    all_stairs(few).filter_map(pair)
}

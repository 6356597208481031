//! How several values become one, in a mailbox or in a reduction.

use bytemuck::{Pod, Zeroable};
use phantom_format::jobs::{Packed, Totals};
use phantom_layout::Address;

/// A value of which several are merged into one, anywhere on their way and in any order.
pub trait Merge: Pod + PartialEq + Send + Sync {
    /// The value that changes nothing when it is merged.
    const NOTHING: Self;

    /// Merges two values. It must be commutative and associative.
    fn merge(self, other: Self) -> Self;

    /// This value if the condition holds, and else [`NOTHING`](Self::NOTHING). Unlike an `if`, it takes no branch.
    #[inline(always)]
    fn only_if(self, condition: bool) -> Self {
        std::hint::select_unpredictable(condition, self, Self::NOTHING)
    }
}

/// Merged by adding.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Sum<T>(pub T);

/// The smallest wins. Arrays compare by their first item, then by their second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Min<T>(pub T);

/// The largest wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Max<T>(pub T);

/// Merged bit by bit, so that a lane is set if it is set in any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Or<T>(pub T);

/// Carries nothing.
impl Merge for () {
    const NOTHING: Self = ();

    fn merge(self, (): Self) {}
}

/// Merged item by item.
impl<M: Merge, const N: usize> Merge for [M; N] {
    const NOTHING: Self = [M::NOTHING; N];

    #[inline]
    fn merge(self, other: Self) -> Self {
        std::array::from_fn(|i| self[i].merge(other[i]))
    }
}

impl<const WORDS: usize> Merge for Packed<WORDS> {
    const NOTHING: Self = Self::NOTHING;

    #[inline]
    fn merge(self, other: Self) -> Self {
        Totals::from(self).plus(other.into()).into()
    }
}

macro_rules! merge {
    ($type:ty, $nothing:expr, $merge:expr) => {
        impl Merge for $type {
            const NOTHING: Self = Self($nothing);

            #[inline]
            fn merge(self, other: Self) -> Self {
                Self($merge(self.0, other.0))
            }
        }
    };
}

merge!(Sum<u32>, 0, std::ops::Add::add);
merge!(Sum<u64>, 0, std::ops::Add::add);
merge!(Sum<i64>, 0, std::ops::Add::add);
merge!(Sum<f64>, 0.0, std::ops::Add::add);
merge!(Min<u8>, u8::MAX, Ord::min);
merge!(Min<u32>, u32::MAX, Ord::min);
merge!(Min<u64>, u64::MAX, Ord::min);
merge!(Min<i64>, i64::MAX, Ord::min);
merge!(Min<Address>, Address(u64::MAX), Ord::min);
merge!(Min<[u64; 2]>, [u64::MAX; 2], Ord::min);
merge!(Max<u32>, 0, Ord::max);
merge!(Max<u64>, 0, Ord::max);
merge!(Max<i64>, i64::MIN, Ord::max);
merge!(Or<u8>, 0, std::ops::BitOr::bitor);
merge!(Or<u16>, 0, std::ops::BitOr::bitor);
merge!(Or<u32>, 0, std::ops::BitOr::bitor);
merge!(Or<u64>, 0, std::ops::BitOr::bitor);

/// Merges two lists of values item by item, in the form in which a barrier carries them.
#[expect(clippy::ptr_arg, reason = "the transport lets a merge change the length")]
pub(crate) fn merge_bytes<M: Merge>(total: &mut Vec<u8>, other: &[u8]) {
    const { assert!(size_of::<M>() > 0, "a reduction carries a value") };
    for (total, other) in total.chunks_exact_mut(size_of::<M>()).zip(other.chunks_exact(size_of::<M>())) {
        let merged = M::merge(bytemuck::pod_read_unaligned(total), bytemuck::pod_read_unaligned(other));
        total.copy_from_slice(bytemuck::bytes_of(&merged));
    }
}

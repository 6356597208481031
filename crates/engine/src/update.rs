//! What a superstep carries for one vertex: the messages of all the tasks that share it, one in each lane.
//!
//! Programs never see these types. The superstep's kernels are compiled once for each of them.

use std::array::from_fn;
use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};

use crate::merge::Merge;

/// A value that the kernels carry along edges and merge.
pub(crate) trait Update: Pod + Send + Sync {
    /// The form in which it waits to be sent, is copied to mirrors and travels. It may be narrower.
    /// Zeros in it cost almost nothing to send.
    type Wire: Pod + Send + Sync;

    /// The update that changes nothing when it is merged.
    const NOTHING: Self;

    /// How many tasks' messages it holds.
    const LANES: usize = 1;

    /// Whether a lane is one bit, which says only that a message came.
    const IS_MASK: bool = false;

    fn merge(self, other: Self) -> Self;

    /// Turns it into its wire form.
    fn pack(self) -> Self::Wire;

    /// The inverse of [`pack`](Self::pack), but for rounding.
    fn unpack(wire: Self::Wire) -> Self;

    /// Empties the lanes whose bit is clear in `lanes`.
    #[inline]
    fn keep(wire: Self::Wire, _lanes: u64) -> Self::Wire {
        wire
    }

    /// What a vertex sends, given what its tasks wrote into its outbox and which of them sent.
    #[inline]
    fn outgoing(written: Self::Wire, lanes: u64) -> Self::Wire {
        Self::keep(written, lanes)
    }

    /// The lanes in which a message may have come.
    #[inline]
    fn lanes(self) -> u64 {
        u64::MAX
    }
}

/// Says only that it came. It costs one bit, and a pull leaves a vertex's row at the first sender.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Signal;

impl Update for Signal {
    type Wire = Self;
    const NOTHING: Self = Self;

    #[inline]
    fn merge(self, _: Self) -> Self {
        self
    }

    #[inline]
    fn pack(self) -> Self {
        self
    }

    #[inline]
    fn unpack(wire: Self) -> Self {
        wire
    }
}

/// A signal in each of many lanes, merged by OR (Then et al., "The More the Merrier", VLDB 2014).
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Mask<T>(pub T);

macro_rules! mask {
    ($bits:ty) => {
        impl Update for Mask<$bits> {
            type Wire = $bits;
            const NOTHING: Self = Self(0);
            const LANES: usize = <$bits>::BITS as usize;
            const IS_MASK: bool = true;

            #[inline]
            fn merge(self, other: Self) -> Self {
                Self(self.0 | other.0)
            }

            #[inline]
            fn pack(self) -> $bits {
                self.0
            }

            #[inline]
            fn unpack(wire: $bits) -> Self {
                Self(wire)
            }

            #[inline]
            fn outgoing(_: $bits, lanes: u64) -> $bits {
                lanes as $bits
            }

            #[inline]
            fn lanes(self) -> u64 {
                self.0.into()
            }
        }
    };
}

mask!(u16);
mask!(u64);

/// One message that travels as it is.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Exact<M>(pub M);

impl<M: Merge> Update for Exact<M> {
    type Wire = M;
    const NOTHING: Self = Self(M::NOTHING);

    #[inline]
    fn merge(self, other: Self) -> Self {
        Self(self.0.merge(other.0))
    }

    #[inline]
    fn pack(self) -> M {
        self.0
    }

    #[inline]
    fn unpack(wire: M) -> Self {
        Self(wire)
    }
}

/// One message in each of `L` lanes. They lie side by side, so that one read of a vertex serves them all.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Lanes<U, const L: usize>([U; L]);

impl<U: Update, const L: usize> Update for Lanes<U, L> {
    type Wire = [U::Wire; L];
    const NOTHING: Self = Self([U::NOTHING; L]);
    const LANES: usize = L;

    #[inline]
    fn merge(self, other: Self) -> Self {
        Self(from_fn(|lane| self.0[lane].merge(other.0[lane])))
    }

    #[inline]
    fn pack(self) -> Self::Wire {
        from_fn(|lane| self.0[lane].pack())
    }

    #[inline]
    fn unpack(wire: Self::Wire) -> Self {
        Self(from_fn(|lane| U::unpack(wire[lane])))
    }

    #[inline]
    fn keep(wire: Self::Wire, lanes: u64) -> Self::Wire {
        let is_kept = |lane: usize| lanes as u32 & 1 << lane != 0;
        from_fn(|lane| select_unpredictable(is_kept(lane), wire[lane], U::NOTHING.pack()))
    }
}

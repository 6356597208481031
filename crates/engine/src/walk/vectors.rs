//! Choosing the widest vector instructions at run time.

/// How many words the widest vector has.
pub(super) const WIDEST: usize = 16;

/// Whether the processor has the usual extensions of AVX-512, each of which implies the foundation.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
}

/// Does some work with AVX-512 if the processor has it. Only what is inlined into the work is compiled for that.
#[inline(always)]
pub(super) fn with_widest_vectors<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
        fn with_avx512<R>(work: impl FnOnce() -> R) -> R {
            work()
        }

        if has_avx512() {
            // SAFETY: the processor has those extensions.
            return unsafe { with_avx512(work) };
        }
    }
    work()
}

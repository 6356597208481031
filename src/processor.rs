//! Refuses a processor that lacks the instructions which this build uses, before any of them can end the process.

/// Exits with a message if the build needs AVX2 and the processor has none. It must be the first call of the program.
#[inline(always)]
pub fn check() {
    #[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
    if !has_avx2() {
        const MESSAGE: &str = "error: this build of Phantom needs a processor with AVX2, BMI2 and FMA. Give the virtual \
            machine its host's processor, or build with RUSTFLAGS='-C target-cpu=x86-64-v2'\n";
        // The usual ways to print are compiled for AVX2 too.
        // SAFETY: the pointer and the length are those of a constant.
        unsafe {
            libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
            libc::_exit(1);
        }
    }
}

/// The standard library's test would be answered by the compiler, which was told that the feature is there.
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
#[inline(always)]
fn has_avx2() -> bool {
    use std::arch::x86_64::{__cpuid, __cpuid_count};

    const FEATURES_LEAF: u32 = 7;
    const AVX2_IN_EBX: u32 = 1 << 5;
    const AVX_IN_ECX: u32 = 1 << 28;
    // Some hypervisors hide these, which the build uses too: FMA, MOVBE and the saving of wide registers; BMI1 and BMI2.
    const OTHERS_IN_ECX: u32 = 1 << 12 | 1 << 22 | 1 << 27;
    const OTHERS_IN_EBX: u32 = 1 << 3 | 1 << 8;
    __cpuid(0).eax >= FEATURES_LEAF
        && __cpuid(1).ecx & AVX_IN_ECX != 0
        && __cpuid_count(FEATURES_LEAF, 0).ebx & AVX2_IN_EBX != 0
        && __cpuid(1).ecx & OTHERS_IN_ECX == OTHERS_IN_ECX
        && __cpuid_count(FEATURES_LEAF, 0).ebx & OTHERS_IN_EBX == OTHERS_IN_EBX
}

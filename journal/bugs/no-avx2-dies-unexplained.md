# Without AVX2 every command died and said nothing

**State:** mended.

**How it showed.** On an emulated Westmere, `generate` ended with an illegal instruction.

**Cause.** The binary is compiled for x86-64-v3, and nothing checked the processor.

**Fix.** The program's first call asks the processor, and otherwise exits with a message that says what to do
(`src/processor.rs`).

**Test.** `tests/sandboxed/test_no_avx2_dies_unexplained.py`, which failed before the fix and is no longer expected to. The
reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** An emulated Westmere, Sandy Bridge, Opteron and `qemu64` got the message from a debug build. A Haswell
whose BMI2, MOVBE or XSAVE was hidden still died unexplained. Those are now checked too, and are in the test.

# Without AVX2 every command dies unexplained

**State:** open.

**How it showed.** At 9fc7536: on an emulated Westmere, `generate` died of an illegal instruction with no message.

**Cause.** Suspected, from reading the code. The whole binary is compiled for x86-64-v3, and nothing checks the processor.

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_no_avx2_dies_unexplained.py`, which is marked as expected to fail.

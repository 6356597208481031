# Resumed betweenness passed the memory limit

**State:** mended.

**How it showed.** A pass that ran in two thirds of the limit passed the limit when it resumed after a restart of the leader.

**Cause.** Resuming listed every member with its level, at twice its size, sorted that list, and held it while the levels were filled. The footprint has room for the members once.

**Fix.** Members are restored into a list for each level, at their own size. Each list is freed as soon as it is in its level, and the heap's free pages are given back along the way.

**Test.** `crates/algorithms/tests/footprints.rs`, `betweenness_resumes_in_the_memory_that_was_reserved_for_it`, by the kernel's count. Of 227 MB that were reserved it took 260 without
the fix, and 156 with it. The reproduction says `held`: the peak is 2,162 MiB both before and after.

**Cost.** None known.

**Attempt to break it.** Its answers were attacked together with [those of tails](deep-search-checkpoints-hold-nothing.md), and none was wrong. Its
memory was not measured again.

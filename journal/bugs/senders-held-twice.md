# A list of senders was held twice while it grew

**State:** mended.

**How it showed.** `every_algorithm_fits_on_a_star` failed once, after other tests had run in its process: `triangles` took 159 MB of the 151 that were reserved. Alone it takes 95.

**Cause.** Inferred from the sizes, and not observed. The senders of a sparse push were one list of 43 MB, which grew by doubling. A fresh heap grows such a list in place, and one that has
large free chunks copies it and keeps the earlier copies resident. Those come to as much as 75 MB.

**Fix.** Senders are kept in lists of at most 128 KiB (`crates/engine/src/sparse_push/senders.rs`).

**Test.** That test, in `crates/algorithms/tests/footprints.rs`. It is unchanged, and its failure could not be repeated at will.

**Cost.** Not timed. A task no longer spans two lists, so there are a few more.

**Attempt to break it.** `triangles` and `communities` ran on real nodes in exactly their estimated limits, on a fan of 600,000 vertices, a power law and 1.2 million pairs.
None was stopped, and each table equalled that of the build before. The first failure was not seen again.

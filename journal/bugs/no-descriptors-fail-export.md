# A leader that had no file descriptors for a moment failed exports

**State:** mended.

**How it showed.** In the check of the promises (P46). While the leader could open no file for a few seconds, two exports to a folder failed as `invalid`, with `Too many open files`.

**Cause.** Only faults of S3 were waited out. Every error of a folder was taken for the user's.

**Fix.** A publisher treats a want of descriptors as an outage, and tries again in a new turn (`crates/io/src/tables/publish/mod.rs`).

**Test.** `a_want_of_descriptors_is_waited_out_and_a_refusal_is_not` in `publish/tests.rs`. On real processes the leader lost its descriptors for 4 s while it published 150 tables. Three such exports failed
before, with 16 tables each. All three now end with 150, and leave no staged file.

**Cost.** An export or a download whose process never has enough descriptors can take five minutes to fail.

**Attempt to break it.** Six exports of 40 tables ran while the leader or a node had no descriptors, or a few, for up to 4 s. All ended with the right tables and no staged file. Downloads were only read. The survey of a load's input has [its own record](no-descriptors-fail-survey.md).

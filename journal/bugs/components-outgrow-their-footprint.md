# Components outgrow their footprint

**State:** open.

**How it showed.** At 9fc7536: on a random graph beside a star, `cc` was admitted and then failed at the limit. A node held 96 MiB of 85.

**Cause.** Suspected, from reading the code. Four lists are held where one is reserved (`crates/engine/src/forest/mod.rs`). One node may
also be sent a share of all the cluster's links (`links.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_components_outgrow_their_footprint.py`, which is marked as expected to fail.

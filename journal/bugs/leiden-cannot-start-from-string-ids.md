# `leiden` cannot start from communities that are named by string ids

**State:** open. **Found by** an independent test of upgrades.

**How it shows.** A result of an earlier release has no `label`, so the changelog says to give its `community` as `start`. With string ids that fails: "it must be an integer, and is text". Nothing else can be given.

**Cause.** `Purpose::Label` in `crates/filter/src/quantity.rs` takes only integers.

**The fix to try.** Accept a column of ids, and number its values. Until then, run `leiden` once without a `start`.

**Test.** `test_leiden_starts_from_communities_that_are_named_by_strings` in `python/tests/test_known_jobs.py` is expected to fail.

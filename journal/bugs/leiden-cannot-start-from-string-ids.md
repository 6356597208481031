# `leiden` cannot start from communities that are named by string ids

**State:** mended. **Found by** an independent test of upgrades.

**How it shows.** A result of an earlier release has no `label`, so the changelog says to give its `community` as `start`. With string ids that fails: "it must be an integer, and is text". Nothing else can be given.

**Cause.** `Purpose::Label` in `crates/filter/src/quantity.rs` takes only integers.

**Fix.** `start` takes text. Its values name the groups from which the search begins, and the labels are numbered afresh, so the next night can start from those.

**Test.** `test_leiden_starts_from_communities_that_are_named_by_strings` in `python/tests/test_known_jobs.py`.

**Cost.** None.

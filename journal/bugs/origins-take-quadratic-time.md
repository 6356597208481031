# `cycles` with `members` takes quadratic time if it has no `time` or sources

**State:** open. **Found by** a comparison with `32410fc1`.

**How it shows.** At 4e6 payments it takes six times as long as before it had the column `origin`.

**Cause.** Every vertex near a hub is a landmark, 128 at a time, and each such search passes through the hub.

**The fix to try.** [One length at a time](../origins-by-length.md), which has its figures there.

**Test.** `test_more_rings_through_one_hub_take_no_more_searches` in `python/tests/test_growth.py` is expected to fail. Four times the rings take 1,391 supersteps against 559. Without `members` they take 189 against 192.

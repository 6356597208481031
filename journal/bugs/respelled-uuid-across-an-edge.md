# One UUID in two cases counted as two in an aggregate

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** `sum(other.device = self.device)` was 0 where the same comparison fails a filter. So it was for one date in two spellings.

**Cause.** Only a hash of the text travelled.

**Fix.** A second word has a hash of the UUID or the date that it means. If only that is equal, and the outcome is needed, the job fails.

**Test.** `test_one_uuid_or_date_in_two_spellings_fails_an_aggregate` in `python/tests/test_extremes.py`.

**Cost.** Eight more bytes a vertex for each text that is compared across an edge.

**Attempt to break it.** None yet.

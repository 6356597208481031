# A long decimal was rounded where an aggregate combined it with the other end

**State:** mended.

**Found by** the work on [long decimals in results](long-decimals-come-out-rounded.md).

**How it showed.** With balances of 900719925474099.31 and 900719925474099.29, `sum(other.x = self.x)` was 1. The same went for an edge column in place of one end.

**Cause.** Each end's part of an expression travelled as one word, which held the decimal's nearest float.

**Fix.** It travels as two, which hold 36 digits exactly (`crates/filter/src/terms.rs`). One that they cannot hold fails the job as an overflow.

**Test.** `test_long_decimals_at_the_two_ends_of_an_edge_are_told_apart` in `python/tests/test_extremes.py`.

**Cost.** Eight more bytes a vertex for each such part. Memory is estimated without the columns' types, so that is reserved for every part of an expression that reads both ends.

**Attempt to break it.** None yet.

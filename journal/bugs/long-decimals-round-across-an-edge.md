# A long decimal is rounded where an aggregate combines it with the other end

**State:** open. **Found by** the work on [long decimals in results](long-decimals-come-out-rounded.md).

**How it shows.** With balances of 900719925474099.31 and 900719925474099.29, `sum(other.x = self.x)` is 1. The same goes for any expression that combines a decimal of over 15 digits at one end
with the other end or with an edge column. `min` and `max` fail instead.

**Cause.** Each end's part of an expression travels as one word, which holds the decimal's nearest float (`Recorder` in `crates/filter/src/quantity.rs`).

**The fix to try.** Give a decimal's part two more words, as text has. Failing instead would refuse products with floats, where rounding is right.

**Test.** `test_long_decimals_at_the_two_ends_of_an_edge_are_told_apart` in `python/tests/test_extremes.py` is expected to fail.

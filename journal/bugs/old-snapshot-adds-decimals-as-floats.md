# An old snapshot's decimals were added as floats

**State:** mended.

**Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade from 9fc7536, `paid_in - paid_out <> balance` kept 527 of 1,000 accounts that all balance.

**Cause.** That release loaded decimals as plain floats, and arithmetic came later.

**Fix.** The float columns of such a snapshot are marked when the catalogue is read, and arithmetic on them fails and says to load
it again.

**Test.** `crates/filter/tests/filter/main.rs`, `arithmetic_on_a_column_that_may_have_been_decimal_is_refused`.

**Cost.** Arithmetic on true floats of such a snapshot fails too.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

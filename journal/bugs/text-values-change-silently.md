# Some values in text changed in silence

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** 90071992547409.93 became .94. Beside a decimal, `007` became 7. A matrix that was cut short loaded, and a
skew-symmetric one had the wrong sign on the way back.

**Cause.** Numbers of 16 and 17 digits were not checked, decimals counted as chosen, and a matrix's count and kind of symmetry
were ignored.

**Fix.** Numbers of up to eight places are checked from 16 digits on. Beside a decimal only rounding is allowed, since the digits
are kept. A matrix of up to 1 GiB is counted, and its signs are heeded.

**Test.** `numbers.rs`, `arrangements.rs` and `crates/tables/tests/tables/disagreements.rs`.

**Cost.** Planning reads all of such a matrix.

**Attempt to break it.** None yet.

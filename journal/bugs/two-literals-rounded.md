# Two literals were compared as floats

**State:** mended.

**How it showed.** In the attempt to break [exact decimals](long-decimals-are-rounded.md), `1000000000000000.02 IN (999999999999999.99)`
kept every row. A filter that is filled in from a template may have such a term. `verify` agreed with it.

**Cause.** A literal with a point kept its digits only beside a column or an integer.

**Fix.** Two literals compare by their digits unless one has an exponent, in the engine and in the reference.

**Test.** `a_literal_is_not_rounded_beside_another_unless_one_has_an_exponent`, in `crates/io/tests/filter.rs`, where it failed
before, and in `testing/reference/src/value.rs`.

**Cost.** None known.

**Attempt to break it.** 676 pairs of literals were held against exact arithmetic on a running cluster: signed zeros, bare points, the ends of int64, and 400 digits on either side of the point.
Two that were both too large for a float compared as equal, though not in the reference. That is mended, with one more case in the engine's test, which failed before.

# A total of amounts in text is rounded to 7 digits beside a 32-bit float

**State:** mended. It came with [the mend that made such amounts decimals](totals-depend-on-order.md), so d6836233 does not have it.

**Found by** an independent test of that mend.

**How it shows.** Amounts are in CSV, and limits and scores in Parquet as 32-bit floats. `sum(amount) * max(other.risk)` with a risk of 1 gives 20000000.0 for 20000001.00, and `g.total > cap` over a used total misses that account.
Totals over a frame of `rows` do the same. Multiply the total by `1e0`, or load with `--type amount=float`.

**Cause.** As in DuckDB, a decimal beside a 32-bit float becomes one. A stored column that came from text gives way to doubles instead, but a total or a used result is a declared `DECIMAL` and has no such mark.

**Fix.** A total of such amounts has a type of its own, `Numbers::Amounts`, which gives way as they do. A stored result keeps that under a new tag, and joins between snapshots carry it.
A download or export records it in its Parquet metadata, since `verify` reads a used result from its file. Letting every total give way needed no format, but departs from DuckDB for declared decimals.

**Test.** `test_a_total_of_text_keeps_its_cents_beside_a_short_float` failed before.

**Cost.** Version 6 of outputs and of node folders. A result of an earlier build is used as a declared decimal.

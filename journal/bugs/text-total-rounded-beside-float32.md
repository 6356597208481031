# A total of amounts in text is rounded to 7 digits beside a 32-bit float

**State:** open. It came with [the mend that made such amounts decimals](totals-depend-on-order.md), so d6836233 does not have it.

**Found by** an independent test of that mend.

**How it shows.** Amounts are in CSV, and limits and scores in Parquet as 32-bit floats. `sum(amount) * max(other.risk)` with a risk of 1 gives 20000000.0 for 20000001.00, and `g.total > cap` over a used total misses that account.
Totals over a frame of `rows` do the same. Multiply the total by `1e0`, or load with `--type amount=float`.

**Cause.** As in DuckDB, a decimal beside a 32-bit float becomes one. A stored column that came from text gives way to doubles instead, but a total or a used result is a declared `DECIMAL` and has no such mark.

**What a fix needs.** That mark on a total and in a stored result, as [the overflows](text-decimals-overflow.md) need it too. Or every total gives way beside such a float, which departs from DuckDB for declared decimals.
The earlier mend was not undone, since its bug struck every threshold on a sum of text, and differently on each run.

**Test.** `test_a_total_of_text_keeps_its_cents_beside_a_short_float` is expected to fail.

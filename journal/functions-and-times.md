# Functions, CASE and times in expressions

## The problem

Recency needed rewritten input, since no expression could subtract one time from another. A backtest put that at up to 0.014 of average precision.
`CASE`, `%`, `ln` and their like were refused too.

## Choices

**An interval is no type.** An expression over an edge is cut into the largest parts that read one end, and each travels as a word whose type is one of a column's. An interval
as a type would have needed a column, a packing and comparisons of its own. It is instead a sign in a chain of arithmetic, which carries its unit, and its count is an ordinary
integer. So `ts + INTERVAL (self.hours) HOUR` is cut like any sum. The price is that `a - b < INTERVAL 1 DAY` is refused, with the advice to compare seconds.

**`CASE` computes every branch** for all rows of a chunk, and picks. Overflow was already a mark on a row and no error, so a branch that is not taken cannot fail a job.
Computing each branch only on its own rows would save time where branches are dear, and would need a copy of every column that they read.

**`case` and `interval` are still names.** A fraud team may well have a column `case`, and filters on it worked. Each is a keyword only where a name could not stand.

**`CASE column WHEN` takes only a column.** It is rewritten as comparisons, and copies of anything that nests would double at each level.

**`DATE '…'` has become a date.** It was a timestamp at midnight, which nothing could tell until `day - DATE '…'` had to give days.

**Infinite times** stay infinite when they are moved, as in DuckDB. It refuses to subtract infinite timestamps, so that gives NULL here. It subtracts infinite dates as plain numbers, and so do we.

## How it was checked

`python/tests/test_functions.py` draws 400 filters a seed, three levels deep, and compares the engine and the reference with DuckDB. Twelve more seeds than the two that are kept agreed too.
No difference was found at the first run, so the test was seen to fail only on the build before, which refuses every filter.

# A column with no value was taken for zeros, or for integers

**State:** mended.

**Found by** independent tests of the connectors and of the clients.

**How it showed.** The times in a gzipped CSV file began after its samples ended. `cycles` found no ring, and `temporal_reach` gave the time 0.
On a night when a column of times was wholly empty, `min(disputed_at) - min(ts)` failed, and so did a job that compared a used `min(disputed_at)` with a date.

**Cause.** Such a column is held as text. Filters checked that it had no value before they took it for NULL, and the readers of times did not. An aggregate of it, or a term at an edge's end, had the type of integers from then on.

**Fix.** Every reader of a `time` fails on a value in such a column, and names `--type`. NULL is a type of its own in aggregates and terms, and a used column of integers that has no value may stand as NULL too.

| rejected | why |
|---|---|
| Refuse the load at the first such value | A sparse column of notes that no job reads would fail it |
| Plan the load again with what the readers found | Jobs are admitted against the plan while the load runs, and a new leader must find the same plan |

**Test.** The last two in `python/tests/test_amounts.py`.

**Cost.** A question with such a `time` reads the whole graph.

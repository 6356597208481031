# Small misreadings of text files, folders and Python's objects

**State:** mended. **Found by** an independent test of values.

| how it showed | cause | fix |
|---|---|---|
| Postgres' `\t` and `\n` stayed two characters, and the text `\\N` became NULL | An escape was undone only before a special byte | Both are read as Postgres means them between tabs or with `--quote ''`. Elsewhere the file may be Spark's, whose bare backslash is text, or Snowflake's, whose `\\N` is NULL |
| An ordered category that pandas made a partition was ordered by its letters | Arrow's schema lacks such a column | pandas' own note is read for it |
| A Ctrl-Z at the end of a file, or a no-break space, made another id | Only ASCII spaces were dropped | Both are dropped |
| pandas' header `0,1` was an edge | It starts with numbers | It is refused above a column that has no number. Above numbers nothing tells it from a row |
| `dst <> 'device:x'` in a spec kept every row | A `where` sees ids without their prefix | A literal that starts with the prefix is refused, and the manual says what it sees |
| A NetworkX graph lost its isolated nodes beside `vertices` | Its own table of nodes was dropped | A table in memory gets a row for each. Files that lack one fail the load |
| `datetime64[10s]` loaded as 1975 | Arrow ignores the step | It is converted to its unit first |
| A node `True` or a decimal of negative scale raised Arrow's errors | They were not expected | Both are `InvalidInput` |
| Python garbled the advice `--type 'x=decimal(38,2)'` | Its pattern knew no quotes or sizes | It does |
| `verify` rejected a mean of subnormal floats that differed in its last bit | A share of such a mean is 0 | It allows that bit |

**Test.** The last seven tests of `python/tests/test_known_input.py`, and a case in `test_notebook.py`. The subnormal mean has none.

**Cost.** Two comparisons for each field of text without quotes, not measured.

**Attempt to break it.** An independent test found that the mend of Postgres' escapes made control characters of the bare backslashes in Spark's files with tabs. A file whose samples have a quoted field is no longer taken for Postgres'.

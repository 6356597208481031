# A load never guesses

## The problem

The text reader detected a file's delimiter, header, comments and NULLs, and warned of each guess that could change the answers. There were
sixteen kinds of warning, and machinery to gather them from every node and across attempts. A nightly script reads only the exit status, so
each was a way to load another graph and succeed. Some guesses had no warning at all: pandas' `2.0` beside `2`, Hive's byte 1, Redshift's `\\N`,
a vertex table that matches no edge, and a filter that drops a table which lacks its column.

## Options

| option | why not |
|---|---|
| Turn every warning into an error | The detection stays, with its holes, and files that can mean one thing are refused: `1;2;0,5`, `\N`, a header repeated among integers |
| Detect nothing, and always ask for flags | Safe and short, but SNAP's `1<tab>2` would need three flags, and every existing script would break |
| **Read what has one reading, and refuse the rest with a flag** | Chosen. The test for each choice is whether the other reading would also give a well-formed table |

## What became of each warning

| it warned of | now |
|---|---|
| a first line of words taken for a row | refused: `--header`, `--no-header` |
| a comment that looks like a row | a comment if integer ids rule the row out, else refused: `--comment` |
| a comment that names the ids elsewhere | the header if it names them exactly, else refused: `--no-header` |
| a repeated header | passed over among integer ids or under `--header`, else refused |
| a string id that spells NULL, `NULL` among text | `\N` is NULL. Other words are refused: `--null` |
| `""` taken for NULL | NULL, as DuckDB and pandas read it, if the writer shows no other NULL. `--null` overrides |
| a fraction of over 17 digits | read if it is a float's own digits, else refused: `--type` |
| a few words among numbers, a column of only `NA` | refused: `--null`, `--type` |
| an id that holds another delimiter | the delimiter that names the ids, or gives integers, or alone leaves the ids whole. Else refused: `--delimiter` |
| a quoted line that looks like a row | read if other rows need their quotes, else refused: `--quote` |
| a byte order mark in an id | dropped at the start of any line |
| a column in other capitals, a UUID spelled otherwise | refused: `--type`, `--string-ids` |
| a list column, a second `id` column, `_b.csv` | still only said. The first two change no edge, and a filter that names a list fails. Spark, Hive and pyarrow pass over the third too |

## Choices that could have gone the other way

- **`--quote` was not planned.** A tab-separated file with a stray `"` had a refusal and no way in.
- **`--header` on `payer,payee,amount`.** Taking the first two columns is a guess, since `row,payer,payee` is as common. They are taken only if no
  other column has the same kind of value.
- **`--no-header` holds for both tables,** and edges without a header usually come with a vertex table that has one. So a first line that
  names the ids stays a header, unless the flag could be meant for no other file.
- **`\N` is NULL whatever `--null` says.** Otherwise `--escape '\' --null '\\N'` would compare the word with a field that has been unescaped.
- **An empty field stays NULL under `--null`.** DuckDB makes it the empty string. But one flag covers two tables, often from two writers.
- **KONECT's `% sym` is mirrored,** as Matrix Market's `symmetric` is. `% bip` is refused, because both sides count from 1.
- **A column without values** could have been a new kind, but then a sparse column of text in a large file would be refused at its first
  value. It is text with a mark instead, and a filter that treats it as a number fails only if it meets a value.
- **Excel's `1.23457E+11` is whole, and is refused,** while Java's `1.2345678E7` and R's `1e+05` are read. Only Excel rounds, and only it writes `E+`.

## Wrong guesses

- I first took sampled numbers in any column as proof that a `#` line is no row. An order number such as `#8` in a first column that is not
  read shows that only integer ids prove it. Nor do they if no row was sampled: in `src,dst` above `#rust,ann` the ids were integers by default.
- I meant to detect Spark's quotes by their look. `"C:\"` is valid RFC 4180, so the backslash is an escape only once RFC 4180 has failed.
- `--header` at first dropped the first row of a file of integers when it was meant for the vertex table, or for the first piece of a file that had been cut up.
- Saving samples as spreadsheets do showed that the rule for `2.0` read `4.000` as 4, where a German sheet means 4000.
- A title was any narrow line above one that names the ids, so in a list of one column `user id` became the header.

## Tests that changed

Those that asserted a warning now assert the refusal, and that its flag gives the right rows. `tests/peers/test_readers.py` saves two
tables in sixteen ways with pandas, pyarrow and DuckDB, and checks filtered degrees against DuckDB's on the tables as they were.

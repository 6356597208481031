# Lines inside a very long field can decide a column's type

**State:** mended. **Found by** reading the code.

**How it shows.** A CSV file of 38 MB has quoted notes of 5 MB, whose lines look like rows and begin with `020`. Its integer ids become strings, so `"10"` is less than `"9"`. Notes of 1 MB did not do it.

**Cause.** A large file is sampled in 16 places. A sample [forgets what it has seen at the end of a quoted field](sample-inside-quotes-changes-ids.md), but one that lies wholly inside a field never meets that end.

**Fix.** Once a sample meets a record of several lines that is a quarter of a sample long, only what is read from the start of the file counts. Any line break in quotes would have cost ordinary files with notes their later samples.

**Test.** `test_lines_inside_a_long_field_do_not_decide_a_type` in `python/tests/test_known_input.py` failed before.

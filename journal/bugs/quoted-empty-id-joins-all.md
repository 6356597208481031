# Every missing end that was written `""` was one vertex

**State:** mended.

**How it showed.** In a file that quotes every field, edges that lacked an end all met in one vertex, and `dst IS NOT NULL` kept
them.

**Cause.** An empty field in quotes was the empty string, in an id column too.

**Fix.** An empty id is a missing one, in quotes or not. In a property `""` is NULL if the first line has every field in quotes
and no sampled field is empty without them, since such a writer has no other way to write NULL. Elsewhere it is still the empty
string, as PostgreSQL, pyarrow and Spark write it.

**Test.** `crates/io/tests/tables/guesses.rs`, `an_empty_id_in_quotes_is_a_missing_one` and
`an_empty_property_in_quotes_is_null_where_the_writer_shows_no_other_null`. What is in `crates/io/tests` was seen to fail with the
readers of 9fc7536. The reproduction now says `held`.

**Cost.** A text file can no longer name a vertex whose id is the empty string. Parquet still can. In a file of pyarrow's that has
no NULL in its samples, an empty string is read as NULL, as DuckDB and pandas read it.

**Attempt to break it.** Empty ids were refused in edge and vertex files, with commas and with spaces. Two faults were found in
properties. Each file decided for itself, so in a folder of one writer `""` was NULL in one file and the empty string in the next.
And a string that 9fc7536 read as empty became NULL without a word. Now the files of a table decide together, and the guess is
warned of (`an_empty_property_in_quotes_means_one_thing_in_all_files_of_a_writer` and the test after it, which failed before).

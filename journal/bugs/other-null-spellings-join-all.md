# Other words for NULL were read as ids or as text, with no warning

**State:** mended.

**How it showed.** `None` and `nan`, as Python writes them, joined unrelated accounts. `\N` in a column of text was not NULL (P61).

**Cause.** Both readings are documented. But ids were warned of only for the five words that are NULL among numbers, and text only if it had nothing else.

**Fix.** Ids are warned of for a longer list, in any capitals. An unquoted `\N`, `NULL` or `null` is warned of in a column that was only guessed to be text.

**Test.** `other_programs_words_for_null_are_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** A few comparisons for each string id and each field of text. `--type COLUMN=text` ends the second warning.

**Attempt to break it.** Ids are warned of on a cluster, but `\N` in a property seldom was: [such warnings were lost](property-warnings-lost.md). It now is each
time.

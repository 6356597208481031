# Codes lost a leading zero or a plus

**State:** mended.

**How it showed.** `02134` outside the samples became 2134, and `+15550100` was one vertex with `15550100`, even under `--type
src=text`.

**Cause.** Only the samples were checked for codes, a plus was never noticed, and `--type` was ignored for id columns.

**Fix.** Every value is checked as it is read. One that would lose something in a column whose kind was inferred fails the load,
which names the line and both choices of `--type`. In the samples a plus makes text, as a leading zero did, and so does the zero
of `042.1`. A column whose samples only spell NULL is still text, but is warned of. `--type` on an id column sets the kind of the
ids. A table of up to 32 MB is now sampled whole even if its files are uneven.

**Test.** `crates/io/tests/tables/guesses.rs`, `a_code_in_the_samples_makes_text`,
`a_value_beyond_the_samples_loses_nothing_unless_its_kind_was_chosen` and `a_type_given_for_an_id_column_is_that_of_the_ids`. What
is in `crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.
`every_dialect_gives_the_same_edges` expected the id `+4` to be 4, and no longer has it.

**Cost.** Whole numbers that are written with a plus need `--type COLUMN=integer` to be numbers.

**Attempt to break it.** Ids and properties such as `+1`, `00`, `1e3`, `0x10`, `1.0`, `00.5` and the limits of an int64 were
loaded beside 9fc7536. No two ids were merged. A column of `+1` and `-1` is now text, as the cost says. `12E3` among numbers is
still a float.

# A UUID column equalled no literal

**State:** mended.

**How it showed.** `bank = '550e8400-…'` kept no vertex, and `NOT IN` kept all.

**Cause.** The column's logical type was ignored, so its sixteen bytes were compared with the literal's letters.

**Fix.** A UUID is read as its usual text, in small letters, and so can be an id too. Other types that are encoded as bytes (BSON,
geometries, and types that the decoder does not know) are left out with the usual warning.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `a_uuid_is_text_and_other_encoded_values_are_left_out`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A UUID takes 36 bytes instead of 16. It compares as text, so a filter that meets a UUID which its literal spells in
capitals, or without hyphens, fails and gives the spelling (`filter/uuids.rs`).

**Attempt to break it.** Random UUIDs from pyarrow, in three encodings, and from DuckDB came back right, and pyarrow's matched
their literals. But `u < 'F0000000-…'` silently kept 1,606 rows of the right 2,411, since only the very UUID of the literal
stopped the filter. Now any UUID between the two spellings does
(`a_uuid_is_not_put_on_the_wrong_side_of_one_that_is_spelled_in_another_way` in `crates/io/tests/filter.rs`, which failed before).

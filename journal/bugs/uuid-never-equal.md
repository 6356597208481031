# A UUID column equalled no literal

**State.** mended.

**How it showed.** `bank = '550e8400-…'` kept no vertex, and `NOT IN` kept all.

**Cause.** The column's logical type was ignored, so its sixteen bytes were compared with the literal's letters.

**Fix.** A UUID is read as its usual text, in small letters, and so can be an id too. Other types that are encoded as bytes (BSON,
geometries, and types that the decoder does not know) are left out with the usual warning.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `a_uuid_is_text_and_other_encoded_values_are_left_out`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A UUID takes 36 bytes instead of 16. It compares as text, so a filter that meets a UUID which its literal spells in
capitals, or without hyphens, fails and gives the spelling (`filter/uuids.rs`).

**Attempt to break it.** Not yet made.

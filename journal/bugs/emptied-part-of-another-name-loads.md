# A part that has lost all its bytes is passed over if its extension is an unusual one

**State:** open.

**How it showed.** In the attempt to break [the refusal of such parts](empty-gzip-part-loads.md). A `b.pq` of no bytes beside a sound `a.pq` loaded with only `a`'s rows, and no warning. So it is with `.parq`, `.snappy`,
`.deflate`, `.zstd` and `.bgz`.

**Cause.** A file of no bytes has only its name to show its format, and those names are not on the list.

**What was tried.** Nothing: it was found after the last change to the product. The list could be longer, and any empty file beside Parquet ones could be refused.

**Test.** `an_emptied_part_is_refused_whatever_its_format_is_called` in `crates/io/tests/tables/folders.rs`, which is expected to fail.

**Cost.** None.

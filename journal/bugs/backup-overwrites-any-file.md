# `catalogue backup` and `generate` replaced files of the user's

**State:** mended.

**How it showed.** `catalogue backup jobs.jsonl` replaced that file and succeeded. `generate` replaced a part that had been rewritten with PyArrow (P62). `credentials
--out gs://x/y` made a local folder called `gs:`.

**Cause.** Whatever could not be decoded was taken for a damaged backup, and a part was known by its name alone.

**Fix.** A backup replaces only an empty file, or one that begins as a backup does. A part whose footer names another writer is not replaced; one rewritten with the same
library as Phantom's still is. `credentials` and `up` refuse URLs.

**Test.** `a_backup_takes_the_place_of_an_empty_file_but_not_of_a_users_own_or_a_socket` in `tests/cluster/backups.rs`,
`a_part_that_another_program_has_rewritten_is_not_replaced` in `crates/io/tests/generate.rs`, and a line in the test of URLs in `tests/cluster/downloads.rs`. All failed
before.

**Cost.** A backup whose first bytes are damaged must be removed by hand.

**Attempt to break it.** With the fix undone, the three tests fail. `generate` still replaced a part that had been overwritten with text, which has no
footer either. Such a part must now begin as Parquet does, or with zeros: `a_part_that_was_cut_short_is_replaced_but_not_one_that_is_no_parquet`, which
failed before. Parts that 9fc7536 wrote, a backup that was cut short and folders with a colon in their name are taken as before.

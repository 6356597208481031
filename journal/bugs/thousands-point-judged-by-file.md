# Points between thousands were judged file by file

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** `35.000` loaded as 35 if the decimal comma was in another part, or if another table had a 0.5.

**Cause.** Each file dropped its evidence, and any file could cancel another's.

**Fix.** A doubt counts if it holds for one file, for one table or for all.

**Test.** `crates/tables/tests/tables/numbers.rs`.

**Cost.** A small part with semicolons and only three places needs `--type`.

**Attempt to break it.** None yet.

# Spark's CSV parts made two ids of one

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** A quoted id with a backslash was two vertices, if only one part had an escaped quote.

**Cause.** Escapes were decided for each file alone.

**Fix.** Once any file of a load shows them, a quoted double backslash in another is refused until `--escape` is given.

**Test.** `crates/tables/tests/tables/disagreements.rs`.

**Cost.** Such loads need that flag.

**Attempt to break it.** None yet.

# A new leader mixed two versions of a vertex file

**State:** mended.

**Found by** an independent test of loads.

**How it showed.** A vertex file was replaced with the same size and time while the coordinator restarted. Every vertex then had
another's value.

**Cause.** The splits that the last leader had stored were adopted by path, size and time.

**Fix.** A split is known by [its file's proof](like-gives-vertices-others-properties.md).

**Test.** `crates/tables/tests/tables/proofs.rs`.

**Cost.** A leader that has its own copy of the file stores its splits again.

**Attempt to break it.** None yet.

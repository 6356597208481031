# Deleting an old partition failed a user's load that did not read it

**State:** mended. **Found by** an independent test of loads.

**How it showed.** The command exited with 1 while its load went on (P41).

**Cause.** Each poll walks a user's folders to see that they lie within the roots, and an entry that vanished during the walk counted as outside them.

**Fix.** An entry that has vanished is passed over (`crates/delegate/src/roots.rs`).

**Test.** It has none of its own. The reproduction holds.

**Cost.** None.

**Attempt to break it.** None yet.

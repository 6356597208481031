# A table behind a glob or a user's link was not pinned to its version

**State:** mended.

**Found by** reading the code.

**How it showed.** After a change of leader, its load began again at the table's latest version.

**Cause.** Versions were put after the paths that the user gave, and were recorded under the paths that those led to.

**Fix.** The listing is given the recorded versions, and looks each table up where it finds it.

**Test.** `tests/sandboxed/test_growing_table_fails_waiting_batch.py`, with a glob.

**Cost.** One more field in the message that asks a node for a survey. A link that has moved meanwhile still gives a fresh load of its new target.

**Attempt to break it.** None yet.

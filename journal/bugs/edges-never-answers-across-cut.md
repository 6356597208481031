# `edges` does not answer across a cut that no job has met

**State:** open. **Found by** an independent check of clients' records.

**How it shows.** A machine is cut off from the other nodes while no job runs. `edges` fails after two minutes, and `status` shows every node up. Once any job has met the cut, it answers.

**Cause.** Only runs and repair probe a peer. A lookup waits a second for the silent holder of each shard in turn and tells nobody, so every try outlasts the client's 12 s.

**The fix to try.** Have a lookup that meets a silent holder probe it, so that one end sits out.

**Test.** `tests/sandboxed/test_edges_never_answers_across_cut.py`, which is expected to fail.

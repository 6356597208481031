# `edges` does not answer across a cut that no job has met

**State:** mended. **Found by** an independent check of clients' records.

**How it showed.** A machine is cut off from the other nodes while no job runs. `edges` fails after two minutes, and `status` shows every node up. Once any job has met the cut, it answers.

**Cause.** Only runs and repair probe a peer. A lookup waits a second for the silent holder of each shard in turn and tells nobody, so every try outlasts the client's 12 s.

**Fix.** A node asks last, for 10 s, a holder that another has overtaken (`crates/storage/src/replicas.rs`). So a cut costs a second now and then instead of one for each blob. The client also [waits while the nodes work](slow-lookup-never-answers.md).

**Test.** `tests/sandboxed/test_edges_never_answers_across_cut.py`, which failed before, and `a_silent_holder_delays_one_blob_and_not_each`.

**Cost.** None known. `status` still shows nothing of a cut until a run meets it.

**Attempt to break it.** None yet.

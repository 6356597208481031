# `up` killed what it had started if one node was not up in a minute

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.**

- One node's disk hangs, or it has another cluster's folder. The others served for a minute, and `up` then killed them all. On a hung disk it did not return either, and `down` failed after a minute with "is it another user's?".
- In a rolling restart during a load, the leader [holds a returning node back](../rolling-restarts.md) for 60 s. In two of six clusters `up` gave up first, and killed that sound node.

**Cause.** `launch` in `src/local/start.rs` killed all its children on any failure, and waited for them without a limit. Only a node that had exited could be done without. One that was held back counted as not started.

**Fix.** Once a coordinator has answered, running out of time only names the processes that are missing. A standby that exits is done without, as a node is. Nodes that the leader shows as joining get 150 s.
`up` and `down` kill in one way (`src/local/kill.rs`). It stops waiting after 20 s for a process that has `SIGKILL` pending and a thread in uninterruptible sleep, since that will never run again.

**Test.** `tests/sandboxed/test_up_kills_what_serves.py`. It idles for the minute, which no setting shortens. The node that is held back has no test of its own, since that is a race between two such minutes.

**Cost.** `down` can return while a process still holds its folder's lock, and says so.

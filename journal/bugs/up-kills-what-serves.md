# `up` kills what it has started if one node is not up in a minute

**State:** open. **Found by** an independent test of the operator's tools.

**How it shows.**

- One node's disk hangs, or it has another cluster's folder. The others serve for a minute, and `up` then kills them all. On a hung disk it does not return either.
- In a rolling restart during a load, the leader [holds a returning node back](../rolling-restarts.md) for 60 s. In two of six clusters `up` gave up first, and killed that sound node.

**Cause.** `wait_until_ready` in `src/local/start.rs` fails after `START_TIMEOUT`, and `launch` then kills all its children. Only a node that has exited can be done without. One that is held back counts as not started.

**The fix to try.** Leave an existing cluster running once it serves, and name the nodes that are missing. Go on waiting for one that is held back.

**Test.** `tests/sandboxed/test_up_kills_what_serves.py` is expected to fail. It idles for the minute, which no setting shortens. The node that is held back has no test of its own, since that is a race between two such minutes.

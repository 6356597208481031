# A node with a longer failure timeout than its leader's was evicted again and again

**State:** mended. **Found by** an independent test of memory and progress.

**How it showed.** Nodes with `--failure-timeout 120s` under a coordinator with the default were evicted every 8 s, and nothing said why.

**Cause.** A node sent eight heartbeats in its own timeout, and the leader judged them by its own.

**Fix.** The leader's welcome has its timeout, and the node's heartbeats go by the shorter of the two.

**Test.** `a_node_speaks_often_enough_for_a_leader_with_a_shorter_failure_timeout` in `crates/node/src/session.rs`.

**Cost.** One more field in a message.

**Attempt to break it.** None yet.

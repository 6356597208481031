# A node in a crash loop restarted a load for ever

**State:** mended.

**How it showed.** A node was killed after each small job and started again. A load never ended.

**Cause.** Any commit forgave the node its failures, and the failure of any node at work stopped every load, even one that did not use it.

**Fix.** Failures are also counted for each piece of work, and only that work's progress forgives them. A failure or a silence stops only
the loads that compute or store on the node.

**Test.** `crates/coordinator/src/cluster/tests/setbacks.rs`,
`a_load_gets_past_a_node_that_fails_again_and_again_although_it_commits_other_work`. Without the fix each of eight failures cost an attempt,
and now the first three do.
The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** On a starved host, a load of 76 s ended after 82 s while its node was killed 75 times. No other case was run.

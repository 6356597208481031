# A link that lost large packets restarted a pass for ever

**State:** mended.

**How it showed.** With a wrong MTU between two of five machines no job ended, and `status` showed every node up.

**Cause.** The probe was a bare ping on a connection that might be old, and a fault of the network was never counted.

**Fix.** A probe opens a new connection and sends 16 KiB each way. Whatever probes say, faults of the network are also counted for each
piece of work until it makes progress (`runs/setbacks.rs`), and a node that is involved in three is quarantined. That includes a node that
cannot open a file for lack of descriptors. Faults that a node's death explains are dropped, and none counts while the cluster is strained.
`status` gives the reason in `left_out`.

**Test.** `testing/simulation/tests/links.rs`, `jobs_end_while_a_link_loses_every_large_packet`, whose batch did not end without the fix.
`crates/coordinator/src/cluster/tests/setbacks.rs`, `a_node_whose_connections_stop_a_pass_again_and_again_is_left_out_for_a_while`, in which
nobody was left out without it. `jobs_end_while_a_node_can_open_no_connection` also passes with the old probe and no count, because
its old connections have expired. `jobs_end_while_a_node_answers_calls_on_old_connections_and_can_open_none_for_work` keeps those fresh, and fails with the old probe and no count.
The reproduction says `held`.
A real node whose limit was lowered to leave 0, 1 or 3 descriptors sat out, and a job ended within 2 s.
The audit's `--kinds half_links` has the fault, and a run with three of them kept every promise.

**Cost.** A probe is a new request, and costs a handshake and 32 KiB each second for each cut. Three resets on one node under one pass, with
no checkpoint between, cost that node 15 s of work.

**Attempt to break it.** Large packets were dropped both ways between the leader and one node of five, under a batch of 24 jobs. The node
was left out after its third failure, `status` said why, and the batch ended in 85 s. Two faults of `half_links` kept every promise in 40 s,
and `scripts/test` now runs them.

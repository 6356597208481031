# Long sampled ids evicted nodes without end

**State:** mended.

**How it showed.** Betweenness sampled 10,000 ids of 30,000 bytes. Nodes were taken for failed although none was killed, and the job started again for ever.

**Cause.** The answer lists the sampled ids in one message, which was too large to send and ended the node's session.

**Fix.** A job whose sampled ids have more than 32 MiB of text fails, with that reason and what to do instead. A node checks as it reads the ids, and the leader as it
merges those of nodes and of pieces. A report takes no further answer once it has that much, so several such jobs cannot add up to too long a message either.

**Test.** `tests/cluster/commands.rs`, `a_job_whose_sampled_ids_are_too_long_to_report_fails_alone`, which fails against 9fc7536, and `crates/coordinator/src/cluster/tests/quotas.rs`,
`a_job_fails_if_the_ids_that_its_nodes_have_sampled_are_too_long_together`. The reproduction says `held`.

**Cost.** A new limit, four times what a job may list as its `sources`. The job fails only after it has been computed.

**Attempt to break it.** Nothing was found. The reproduction was run again. The code was read for answers that a report leaves for the next one, and a
node does not say that it has finished while it has any.

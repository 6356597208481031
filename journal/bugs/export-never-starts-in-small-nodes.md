# An export waited for ever on nodes that have no memory for work

**State:** mended.

**How it showed.** In the check of the promises (P39, P46, P62). Nodes came back with `--memory 24MiB`. A result could be downloaded, but its export
waited "for memory that running work holds" while nothing ran. One such node was enough.

**Cause.** A limit under 38 MiB leaves nothing to promise to work, and an export asked for at least one byte.

**Fix.** It asks for no more than idle nodes have, and if that is nothing it is refused at once with the figure (`scheduler/exports.rs`).

No other work has such a floor. A load asks for at most the budget, a layout or a pass that exceeds it fails with the figure, and sums and queries of rows
are promised nothing. In 24 and 36 MiB a load and a job failed at once, and a query of rows was answered.

**Test.** `an_export_does_not_wait_for_memory_that_an_idle_node_lacks` in `cluster/tests/exports.rs`, which failed before, and
`an_export_is_not_started_on_a_node_that_has_no_memory_to_promise`, which failed with the first fix.

**Cost.** While a node has under 38 MiB, even an export that would fit is refused. The result can still be downloaded.

**Attempt to break it.** The first fix let the export run with nothing promised, and nodes then passed their limit. One small export to S3 took a node
to 27.2 of 26 MiB, and another to 29.0 of 28. Since any number could now start at once, 24 wide ones took nodes to 32.6 of 32 MiB and 37.3 of 37. Hence the
refusal. Before it nothing looped: what did not fit failed after 23 s, and queries of rows beside it were answered. Nodes of unequal limits were tried only in the tests.

# An export waited for ever on nodes that have no memory for work

**State:** mended.

**How it showed.** In the check of the promises (P39, P46, P62). Nodes came back with `--memory 24MiB`. A result could be downloaded, but its export
waited "for memory that running work holds" while nothing ran. One such node was enough.

**Cause.** A limit under 38 MiB leaves nothing to promise to work, and an export asked for at least one byte.

**Fix.** It asks for no more than idle nodes have, even if that is nothing (`scheduler/exports.rs`). It then runs, or a node stops it at the limit and
it fails with the figure. A table of three rows is exported in 36 MiB, and is refused in 24 MiB after 23 s of tries.

No other work has such a floor. A load asks for at most the budget, a layout or a pass that exceeds it fails with the figure, and sums and queries of rows
are promised nothing. In 24 and 36 MiB a load and a job failed at once, and a query of rows was answered.

**Test.** `an_export_starts_on_a_node_that_has_no_memory_to_promise_and_fails_if_it_does_not_fit` in `cluster/tests/exports.rs`, which failed before.

**Cost.** None.

**Attempt to break it.** None yet.

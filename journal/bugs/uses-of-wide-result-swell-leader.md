# Uses of a wide result swelled the leader

**State:** mended.

**Found by:** an independent test of access and quotas.

**How it showed:** One legal batch of 1.7 MB took the leader to 5 GB and filled etcd.

**Cause:** Every use kept its own copy of the names of the result's columns, in memory and in the catalogue.

**Fix:** A job's record keeps no names. Queued jobs share one list, and the names count in the bound on a pass's order.

**Test:** `the_names_of_a_used_results_columns_are_not_kept_or_sent_for_each_job` in
`crates/coordinator/src/cluster/tests/admission.rs`. It was seen to fail before the fix.

**Cost:** Jobs that use many very wide results share passes less. A new leader parses the jobs whose results are in use.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

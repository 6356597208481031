# Rows and exports waited for a link, although one side of the cut had all that they read

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Two racks were cut apart, and a load and a job were confirmed on the side that worked. After a restart of the leader the other side worked.
A download succeeded, `result --top` and `edges` failed after 120 s, and `export` did not end.

**Cause.** The routes for rows left out every holder that sat out for a cut. The sides changed places only for jobs, and an export runs on the side that works.

**Fix.** Rows and edges are asked of the nodes that sit out, if only they have all of what is read. Exports count when the sides are chosen, after jobs.

**Test.** `rows_are_read_on_the_side_of_a_cut_that_has_them` and `the_side_of_a_cut_works_that_has_what_an_export_needs` in
`crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** An export can make the sides change places, which interrupts running work once. It still waits while more jobs need the other side.

**Attempt to break it.** Exports first counted like jobs, and one whose folder hung then kept a job on the other side waiting (P98). That is mended, and `an_export_that_does_not_end_keeps_no_job_waiting_on_the_other_side_of_a_cut` shows it.

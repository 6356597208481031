# A path can be longer than its job's `max_depth`

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** `temporal_reach` with a `max_depth` of 2 reaches 9 by 0, 5, 9. `--path-to 9` gives 0, 1, 5, 9. On a sample of AMLSim's, 326 of 2,237 paths were longer than their job allowed. The vertices and times of the result are right.

**Cause.** `Parents` in `crates/algorithms/src/temporal_reach.rs` keeps one parent for each vertex, that of its earliest arrival at any depth. Its child may have been reached from a later arrival of fewer steps.

**Fix.** No tree of parents can hold every vertex's path, so the result stays as it is. If a chain is too long, the trace runs the job once for each depth with `last_step`, which takes only parents that were reached a round earlier, and walks back through those results.
`--path-to` and the dashboard use that. The route `rows` of the HTTP API still gives the chain of parents, and says so.

**Test.** `test_a_path_keeps_to_its_jobs_depth` in `python/tests/test_known_jobs.py`.

**Cost.** `max_depth` small jobs, and only for a path that was too long. They need the snapshot. One job could do it with a field for each round, but has no way to name its target beside `sources_where`.

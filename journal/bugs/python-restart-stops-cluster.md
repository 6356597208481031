# Dropping a Python object stopped or deleted its cluster

**State:** mended.

**How it showed.** Running `cluster = phantom.local(dir=…)` twice stopped the cluster that it returned. `cluster =
phantom.connect(cluster.dir)` deleted a temporary cluster with its results.

**Cause.** The finalizer that stops a cluster was tied to an object, and ran when that was collected.

**Fix.** It runs only at `close()` or when Python exits, as the documents said, for local clusters and on Ray.

**Test.** `test_a_cluster_goes_on_when_the_object_that_started_it_is_dropped` and
`test_a_temporary_cluster_keeps_its_results_for_a_connection` in `python/tests/test_client.py`, which fail without the fix. The
reproduction says `held`.

**Cost.** A cluster that nobody closes keeps its memory and disk until Python exits.

**Attempt to break it.** The code was read for any other finalizer, and the client's tests were run. Nothing was found. Ray was
not run.

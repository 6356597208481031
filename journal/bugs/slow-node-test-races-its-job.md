# The test of a node that is stopped most of the time failed on an idle host

**State:** mended.

**How it showed.** `a_node_that_is_stopped_most_of_the_time_is_named_and_its_job_goes_on_without_it` failed in 19 runs of 40, all within a minute in which the host had cores to spare. Its job had never been moved.

**Cause.** The test was wrong. Finding a slow processor on one host takes six measurements, and 4.7 s both at `9fc7536` and now. With idle cores the job's 1,000 supersteps take about as long, even on such a node.

**Fix.** The job has 10,000 supersteps. It must still be moved before superstep 1,000, unless the node was named within 10 s.

**Test.** That one, in `tests/cluster/slow.rs`.

**Cost.** The test takes a few seconds longer.

**Attempt to break it.** Not yet made.

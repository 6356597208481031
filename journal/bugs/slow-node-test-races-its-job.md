# The test of a node that is stopped most of the time failed on an idle host

**State:** mended.

**How it showed.** `a_node_that_is_stopped_most_of_the_time_is_named_and_its_job_goes_on_without_it` failed in 19 runs of 40, 17 of them within half a minute in which the host had cores to spare. Its job had never been moved.

**Cause.** The test was wrong. Finding a slow processor on one host takes six measurements, and 4.7 s both at `9fc7536` and now. With idle cores the job's 1,000 supersteps take about as long, even on such a node.

**Fix.** The job has 10,000 supersteps. It must still be moved before superstep 1,000, or else within 12 s of the first stop and 5 s of the node being named. See [the later mend](one-good-measurement-buys-respite.md) for that limit.

**Test.** That one, in `tests/cluster/slow.rs`.

**Cost.** The test takes a few seconds longer.

**Attempt to break it.** The old test was wrong: the 17 runs had named the node and checked the answer within 6.5 s, so the node was found no later than in the runs that passed.
The first replacement, which asked only for a name within 10 s, had two flaws.

- It let a job stay on a named node until its last superstep, and took a restart from superstep 0, however late, for an early move. Both are now bounded.
- It would still have failed about one run in fifty. On a busy host the node was named after 3.9 to 5.8 s in 129 trials of 132, and after 11 to 13 s, past superstep 1,400, in the other three:
  two of 92 now, and one of 40 at `9fc7536`. In the one whose log was kept, the first measurement gave the node 0.52 cores, and a node that is found well is not suspected for 5 s.
  The old test's other two failures took 12 s, which fits. That was a fault of the system, which a limit of 25 s hid for a while. It is [mended](one-good-measurement-buys-respite.md).

The old limit came to between 5 and 15 s, depending on the host. The test is still less strict in one respect: it passes a job that is moved after superstep 1,000 but within 12 s.
With free cores that superstep comes at the very moment at which the sixth measurement is due, so the old limit cannot be kept there.
The delay of detection is held to 5 s between hosts, and to 6 s on one, by tests without a real clock in `crates/coordinator/src/membership/health/tests.rs`.

A second reader checked the limit of 12 s. It had lost the bound on the time from the naming to the move, which is back. A run fails only if it is both late and far on, and the starved runs, which were late, had made about 100 supersteps.
In 49 runs on a busy host the job was moved after 3.9 to 6.2 s, at superstep 194 to 1,055. By [the timings without a clock](one-good-measurement-buys-respite.md), a sound build would take three false measurements in a row to fail it. That was never seen, but is not impossible.

# On a busy host one good measurement cleared a node that was stopped most of the time

**State:** mended.

**How it showed.** At a load above 100, `a_node_that_is_stopped_most_of_the_time_is_named_and_its_job_goes_on_without_it` failed about one time in fifteen, because the job ended
on the slow node. In 2 of 40 runs by hand, a node that ran for a twentieth of the time was once measured at half a core.

**Cause.** One stop was not counted, seemingly because the kernel took it for time in a run queue. That measurement wiped out all earlier strikes, and the node was then not suspected for 5 s.

**Fix.** A good measurement of a processor cancels one strike, and the node is measured on while any is left.

**Test.** `crates/coordinator/src/membership/health/tests.rs`, `one_good_measurement_clears_a_disk_but_not_a_processor`, whose disk shows the earlier rule. The test on real processes is unchanged.
In 40 more runs by hand five had such a measurement, and the node was found within 6 s in all.

**Cost.** A processor that has had a hiccup is measured a few more times.

**Attempt to break it.** In the state machine, one processor of eight was measured low at random for ten minutes, 200 times under each rule. If up to a fifth of its
measurements were low, it was called slow about as often as before: never on one host, and 49 times against 46 between hosts. At three in ten on one host it was 19 times against 6. It was measured at most 3% more often.
No fault was found.

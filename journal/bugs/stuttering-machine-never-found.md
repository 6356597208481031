# A machine that paused for seconds at a time was never found

**State:** mended.

**How it showed.** One machine of five ran for 30 ms in every 2 s. It stayed up and sound in `status`, and the cluster fell from 399
supersteps a second to 5.

**Cause.** A round of measurements waited 1.5 s, and left a node that had not answered to the failure detector, which waits 8 s.

**Fix.** A round for processors waits up to 20 s, and its overtime does not count as time between two low measurements. The verdict still
rests on the node's own measurement, which leaves out time in a run queue, so lateness alone blames nobody.

**Test.** `crates/coordinator/src/membership/health/tests.rs`,
`a_machine_that_is_stopped_for_seconds_at_a_time_is_found_but_not_one_that_only_answers_late`. Without the fix no node was slow.
The reproduction says `held`.

**Cost.** A silent node in a round delays the next measurement of processors until it is evicted.

**Attempt to break it.** A machine that ran for 0.5 s between pauses of 3 s was not found in 90 s, and the job fell from 453 supersteps a
second to 85: each measurement began just after a pause and ended before the next. A measurement now lasts as long as the longest stall of
the last 15 s, up to 3 s, and that machine was named after 53 s. `a_measurement_does_not_fit_between_two_long_pauses`, in
`crates/node/src/health/processor.rs`, shows it.

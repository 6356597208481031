# After a step of the clock, `--keep-results` deleted each new result

**State:** mended.

**How it showed.** `clock_step_deletes_results`: the clock was set an hour forward after the coordinator had started, and a
result that should have lived for 120 s went at the first sweep.

**Cause.** A job's end was the time at the coordinator's start plus its monotonic clock, and the sweep compared that with the
time of day. Two coordinators whose clocks differed had the same effect.

**Fix.** Age is counted in the cluster's uptime. Each leader adds its monotonic clock to the last figure that was committed,
which is in the root and in each job that has ended. That can lag behind real time and never gain on it. The sweep is now
part of the state machine, 500 jobs an event. The scheduler's patience for groups no longer grows with a clock that is
behind.

**Test.** `testing/simulation/tests/simulation.rs`, `no_wrong_clock_shortens_the_life_of_a_result`, which restarts the
coordinators again and again with clocks up to two days apart. It fails when age is counted by the time of day. The
reproduction says `held`.

**Cost.** Time without a leader does not count, and each change of leader can lose the time since the last sweep or commit,
so results may live longer. Results of earlier builds live for a whole period from the upgrade. There are two new fields in
the catalogue, and a write for each sweep. The times that `jobs` shows still follow the leader's clock at its start.

**Attempt to break it.** With `--keep-results 20s`, a cluster's coordinator was killed and the cluster restarted every 3 s.
A new result, and one from a restored backup of 9fc7536, each went after 35 s. The reproduction still says `held`. A
coordinator that never lives for a tenth of the period, or ten minutes, never sweeps, as in earlier builds.

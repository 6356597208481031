# A restless leader split a job whose load had been stopped

**State:** mended. **Found by** seed 163 of the simulation with `--faltering`.

**How it showed.** The leader panicked with "the snapshot exists". Only a restless leader did, which is a setting for fault tests.

**Cause.** It notes a queued job to split later. Meanwhile the attempt at the job's load was stopped, so the job had left the queue and had no snapshot.

**Fix.** It passes over such a job.

**Test.** `a_restless_leader_splits_no_job_whose_load_has_been_stopped` in `testing/simulation/tests/simulation/racks.rs`.

**Cost.** None.

**Attempt to break it.** Fresh seeds of the simulation.

# `status` kept the pid and URL of a coordinator's clone

**State:** mended.

**How it showed.** A clone of the leader, with the same `--name` on another host, joined as a standby. From then on `status` gave the
clone's pid and URL for the leader, also after the clone had gone.

**Cause.** Coordinators are recorded by name, and the last to say hello replaced the record for good.

**Fix.** The leader's name stands for the leader. Any other stands for the latest standby of that name that is still heard.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `status_describes_no_clone_of_a_coordinator_that_has_gone`. It failed before.

**Cost.** None. `status` does not list a clone of the leader.

**Attempt to break it.** The change was only read. A session that is no standby's writes nothing when it ends, nor does a standby's unless a clone
with another record is left. Nothing was found.

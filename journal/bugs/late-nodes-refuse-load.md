# Nodes that booted late cost the night its load

**State:** mended.

**How it showed.** In the audit's `late_nodes`, all machines lost power and the coordinators were back twelve failure timeouts before the nodes. A load that was under way,
and 62 more, were refused with "too few machines are up: 0 of the 2".

**Cause.** [Jobs wait](late-nodes-fail-dependent-jobs.md) while the leader has yet to hear from most machines. A load waited for only eight failure timeouts.

**Fix.** A load that has too few machines waits by the same rule. It is still refused if the leader has heard the machines, and they have failed since.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `a_load_waits_however_late_most_machines_boot_and_is_refused_once_they_are_known_to_have_failed`.
Without the fix the first load is gone when the nodes come. `python3 -m audit run --kinds late_nodes --faults 1` now keeps every promise.

**Cost.** If a coordinator is started and its nodes never are, `load` waits, with the reason, until it is cancelled.

**Not covered.** A load starts as soon as two machines are up, and may not fit on those alone.

**Attempt to break it.** In the state machine, on two, three, four and six machines: a second change of leader during the wait, one machine early, one that came and went again, and a user's load.
All waited, except on two machines: [one that had been heard was enough for a refusal](second-of-two-machines-boots-late.md).

# Slowness that moved between machines restarted a load again and again

**State:** mended. **Found by** the runs at the real size, and reproduced by an independent test of size and slowness.

**How it showed.** Of twelve machines, another one every 5 s had four fifths of its time taken. A load had started 15 times and not ended after 81 s, though it took 54 s with all twelve that slow (P32, P38, P60).

**Cause.** Shunning a slow node throws away the load's work. Patience counted only the present attempt, and at most a minute, so each restart set it back to nothing.

**Fix.** A node is shunned only once it has cost what shunning it would, which includes the work thrown away before. See [the rule and its alternatives](../price-of-shunning.md).
The same case then ended in 69 and 86 s on a busy host, where all twelve slow took 94 and 85 s. It still started six and five times, since work of under 20 s is given up at once.

**Test.** In `crates/coordinator/src/cluster/tests/slow.rs`: `work_ends_on_128_shared_machines_of_which_other_ones_are_slow_every_minute` and `work_ends_although_a_machine_all_but_stops_whenever_it_is_nearly_done`.

**Cost.** A machine that stays slow is borne for longer: up to 2.3 times what shunning it at once would have cost.

**Attempt to break it.** None yet.

# One falsely good measurement kept a node that was stopped most of the time from suspicion for 5 s

**State:** mended.

**How it showed.** [The test of such a node](slow-node-test-races-its-job.md) saw it named after 11 to 13 s in about one run of fifty, and otherwise after 5 s. In the logs of such runs the first measurement gives
the node 0.4 to 0.6 cores, although it runs for a twentieth of the time, and the next comes 6 s later.

**Cause.** On a busy host a stop sometimes goes uncounted, seemingly because the kernel takes it for time in a run queue. [A good measurement cancels only one strike](one-good-measurement-clears-stutter.md),
but with no strike left it also began a respite.

**Fix.** A processor gets its respite only after three good measurements in a row, each within 5 s of the last (`coordinator/src/membership/health/watch.rs`). Until then its next late timer has it measured again.
The node's measurement is unchanged: it cannot tell such a stop from a real wait for a core, for which nobody must be blamed. It takes as many low measurements as before to make a node slow.

**Test.** `a_stopped_node_gains_no_respite_from_one_or_two_measurements_that_find_it_well` in `crates/coordinator/src/membership/health/tests.rs`, which failed before.
`sound_nodes_on_a_starved_host_are_not_blamed_and_still_get_their_respites` guards the other side, and passed before too. `stuttering_machine_never_found` says `held`.

The case of `tests/cluster/slow.rs` was run on eight cores of a host whose load was about 200. No idle host was to be had, so cores were made free by real-time priority, and contended by a higher weight.
Times are from the first stop until `status` names the node. The job was moved within 0.7 s of that in every run, and no other node was named with it.

| cores | build | runs | median | nine in ten | longest | superstep from which the job resumed |
|---|---|---|---|---|---|---|
| free | before | 32 | 4.7 s | 4.7 s | 4.8 s | 379 to 1,232 |
| free | after | 64 | 4.7 s | 4.8 s | 4.8 s | 374 to 1,265 |
| contended | before | 64 | 4.5 s | 4.8 s | 11.2 s | 194 to 2,156 |
| contended | after | 64 | 4.5 s | 5.2 s | 6.3 s | 186 to 809 |
| starved | before | 64 | 6.6 s | 14.4 s | 25.0 s | 0 to 107 |
| starved | after | 64 | 6.7 s | 13.5 s | 20.1 s | 0 to 106 |

On starved cores the mend hardly shows, since there each round of measurements takes up to 3 s.

That test now asks for a move before superstep 1,000 or within 12 s, which all these runs meet, going by the superstep from which they resumed. A lower limit could fail on a sound build: a node that has earned a respite just before its stops begin
is named after up to 5 s of that, a heartbeat and seven rounds, which is over 10 s. So it is the test without a clock, and not this one, that would notice if the mend were undone.

**Cost.** A sound node whose timers are always late is measured three times in 8 s, and not once in 6 s. Rounds are made one at a time, so on a starved host a real suspect may wait for one of those.

**Attempt to break it.** A second reader began the stops at every tenth of a second of 30 s, without a clock, on one host whose timers are always late. The node was named after at most
8.5 s with no false measurement, 9.7 s with one and 10.5 s with two in a row, against 8.5, 14.5 and 20.5 s before. Three in a row still buy a respite, and then it takes up to 16.5 s.

A sound node whose timers are always late is measured 2.25 times as often on one host, and 1.8 times between hosts. A measurement sleeps on a timer of 2 ms and takes no compute thread.
But each is a chance to be blamed. This is how often that happened in ten hours, if measurements were falsely low at random. The node was always taken back.

| falsely low | one host, before | after | between hosts, before | after |
|---|---|---|---|---|
| 5% | 0 | 0 | 0 | 0 |
| 10% | 0 | 0 | 0 | 1 |
| 20% | 0 | 0 | 19 | 22 |
| 30% | 1 | 4 | 27 | 30 |

A wait for a core does not lower a measurement, so a starved host alone does not come near that.

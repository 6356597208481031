# A tail that took over one failure timeout to fetch was never given back

**State:** mended.

**How it showed.** In the simulation. The store forgot 30 MB as the leader lost power, and each call to a keeper's disk took 2 s. The successor exited with
`the catalogue has gone back`, though three keepers had everything. A large catalogue or a busy host can take as long.

**Cause.** A node gave its tail within its greeting, which has one failure timeout in all. It then hung up, and the next attempt began again at the first part.

**Fix.** The tail is given by a task of its own, which outlasts the search for a leader and has a timeout for each part (`node/src/leader.rs`). The leader sends
heartbeats while it works on the parts, or waits for a turn to fetch more (`coordinator/src/leader/recall.rs`).

**Test.** `a_tail_that_takes_longer_to_fetch_than_any_timeout_is_given_back` in `testing/simulation/tests/simulation.rs`, which failed before.

**Cost.** A node whose leader fell silent may give its tail twice at once. A leader whose catalogue no tail can mend takes longer to exit.

**Attempt to break it.** Nothing was found in the recall itself, by reading or in the simulation. A heartbeat follows only a part of the tail, so it reaches `give_tail`, which skips it, and never a greeting. Sessions and standbys
ignore it. But a recall also wrote the stretches that were in line and dropped the outcome, and it can now run beside a new session, which would then have heard that a failed write was kept. It now only waits for
them ([more](healed-keepers-are-not-asked.md)).

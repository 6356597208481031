# A link that carried data was called silent

**State:** mended. **Found by** an independent test under stress.

**How it showed.** With one machine's link at 5 Mbit/s, a job that needed 30 s restarted 40 times in 400 s, each time because a peer "was silent for 8s". Loads did the same (B4, P39).

**Cause.** A probe and its answer queue behind up to 16 MiB of bundles, of any exchange, and only the answer counted as a sign of life. The check for a frame that was lost
in the last superstep had the same mistake: it counted only whole frames of its own exchange.

**Fix.** Both count only time in which the link makes no *progress* (`crates/transport/src/mesh/progress.rs`). The end at which a queue arrives sees it move, and tells the other end, at most ten times in a timeout.

| other ways | why not |
|---|---|
| Count every frame as an answer | A link that is dead one way would be hidden by a quick exchange that uses only the other way. And a sender hears nothing while one long frame is on its way |
| Let probes overtake bundles | The kernel's buffers hold megabytes, and nothing overtakes there |
| Probe on a second connection | It would not notice that the first one is stuck |

**Test.** `crates/transport/tests/transport/slow_links.rs`: a long superstep in either direction or both, one long frame, an exchange behind another's queue, and a link that dies one way while the other is busy.
All four failed before.

**Cost.** A frame of 37 bytes every 0.8 s on a busy link, and a reading of the clock for each read. A dead link is found as soon as before. But a frame that was lost in an exchange's very last superstep
is missed only once no link between its members is carrying a long superstep, or another exchange has found the dead link.

**Attempt to break it.** Seed 235 of the simulation's `--structure` hung with the first form of this fix: the answers of members that had left counted as progress, and hid a lost frame.
`a_lost_last_batch_is_missed_although_those_who_have_left_answer_every_probe` failed until that was mended. An independent test then ran links of 1 to 2 Mbit/s, none of which was called silent.
A cut in one direction and the loss of large packets were each noticed in 8.3 s. At 128 to 300 kbit/s two runs of four restarted once, which may have been TCP's own pauses.

# Downloads and `--top` waited on a frozen holder while the other could answer

**State:** mended. **Found by** an independent test of waits that never end.

**How it showed** (P19, P28, P93, P147). One disk took no writes, and somebody had asked its node for a property since.

| then | what came |
|---|---|
| the other holder restarted, for 2 s | A plain download, or `result --top`, waited until the thaw. A fresh one succeeded at once |
| nothing | `result --with` took 272 s. A fresh one took 2 |

**Cause.** The earlier requests [never ended](frozen-disk-strands-jobs.md), and kept the turns for which later ones queued, "at work". But the client, the leader, a node's questions and its fetches of blobs
each had their own loop for asking holders, and none asked one again that had failed. Two of them also dropped a holder's final refusal while the other was stuck.
And the client took a stuck holder and a slow one for two slow ones, and then asked only the first for eight times as long.

**Fix.** All four use `phantom_runtime::holders::first_answer`. It withdraws no question. It asks a holder that has failed again after 1, 2, 4 and then every 8 s, for as long as one that has not failed keeps it waiting.
A refusal that every holder would give ends it at once. After two slow holders the client gives the first a head start of twice that time, instead of one without end.

| rejected | why |
|---|---|
| Ask again while any question is open | Two silent holders would keep each other going for ever |
| End the client's patience at the first quick answer | Plain parts are always quick, so [a cold column](slow-first-column-fails-download.md) would again be gathered twice |
| Separate turns for requests that reshape | The store now frees them after 32 s, and the other holder is asked meanwhile |

**Test.** Those in `crates/runtime/src/holders.rs`, and `a_stuck_holder_that_has_passed_for_a_slow_one_is_overtaken_and_then_asked_last`.

**Cost.** A holder that lacks a blob is asked a few more times while the other sends it slowly. If both holders are silent, the failure can come one timeout later.

**Still so.** A holder that returns on another port, as those of `phantom up` do, is not in the manifest that the client has. The download then waits until the frozen node has failed, which took 31 s.

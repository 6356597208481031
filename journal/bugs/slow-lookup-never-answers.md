# A lookup that takes the nodes over 12 s gets no answer

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** `edges --at` for 41 rows among 2e6 accounts, over links of 10 Mbit/s, fails after two minutes with "no leader answered". The leader is well throughout (P62, P66).

**Cause.** `ANSWER_TIMEOUT` in `crates/client/src/leader.rs` bounds all of the nodes' work, which each try begins again. That work grows with the graph: `Scan::ids_of` in `crates/node/src/edges/scan.rs` fetches the whole id column of each shard that has a neighbour.

**Fix.** A client names each try, and asks after it on another connection (`send_patiently` in `crates/client/src/http.rs`). The server says whether that try is in a step that ends by itself once it makes no progress
(`crates/server/src/at_work.rs`), and the client's limit then begins again. Rows, edges, traces, downloads and blobs are such steps, and so is receiving a body.

| other ways | why not |
|---|---|
| Wait while the leader is ready, as a backup does | A request or an answer that was lost would be waited for without end |
| Interim answers (102) | Neither of our HTTP libraries passes them on, and proxies drop them |
| Send the head early | The status and a blob's checksum are not known yet |

The lookup still fetches whole columns of ids, so it ends but is no quicker.

**Test.** `tests/sandboxed/test_slow_lookup_never_answers.py`, which failed before, and `a_try_counts_as_at_work_only_while_its_route_is`.

**Cost.** Two optional headers in the API, and a small request every 6 s during a long one. A dead link is found as soon as before.

**Attempt to break it.** None yet.

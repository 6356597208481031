# A leader that was cut off from etcd called its successor's token wrong

**State:** mended. **Found by** an independent check of the promises.

**How it showed.** The leader was cut off from etcd and the nodes, but not from clients. Its successor issued a token. Until the old one gave up on etcd, after 15 s, it answered that token with 401, which ends a command.

**Cause.** Every other answer waits for a write that proves the lead. A token is checked without one, since anyone can send a wrong token. [The embedded catalogue](replaced-coordinator-still-answers.md) had its own guard, and etcd had none.

| option | outcome |
|---|---|
| prove the lead with a write | A stranger could make work for etcd |
| wait for the next heartbeat | Exact, but each refusal takes up to half a second, and holds its connection meanwhile |
| **call a token wrong only while the last heartbeat is younger than a standby's patience** | Chosen. It costs nothing. It relies on the rates of clocks, and if those are wrong a command fails as before |

**Test.** `a_leader_that_is_cut_off_allows_for_a_successor_before_there_is_one` in the catalogue, and `tests/sandboxed/test_cut_off_leader_calls_token_wrong.py`. That failed in two runs of four before the fix: in the others
the token came only after the 15 s.

**Cost.** While etcd's writes take more than about a quarter of the failure timeout, a token that is really wrong gets 503 some of the time, and its command tries again.

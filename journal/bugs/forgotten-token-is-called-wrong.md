# A token that etcd had forgotten was called wrong, and a waiting command failed

**State:** mended.

**How it showed.** In the check of the promises (P41). A token was issued, and its user ran `submit --wait`. After a power cut etcd came back with disks from before the token, and the nodes 14 s
later. The command failed at once as `unauthenticated`. The token worked again once the nodes had given the writes back.

**Cause.** A request with a known token waited for the nodes, but an unknown token was refused before that.

**Fix.** With etcd, an unknown token is answered with `unavailable` until the nodes are back and [the catalogue is beyond doubt](load-forks-old-catalogue.md). Clients ride that out.

**Test.** `no_token_is_called_wrong_while_the_nodes_may_show_that_etcd_has_forgotten_it` in `crates/coordinator/src/cluster/tests/history.rs`. The check's case on real processes failed before, and now holds.

**Cost.** While a new leader on etcd takes no write, a token that really is wrong gets 503 instead of 401.

**Attempt to break it.** A new leader holds every request for up to 16 s while several machines may still follow the last one, but the check of tokens did not wait for that. With two machines
up that had missed the token, it was called wrong after 2 s. The check now waits as long as requests do, which
`no_token_is_called_wrong_while_the_machines_that_have_it_may_still_follow_the_last_leader` holds. After that the token shares the fate of [any write that only absent machines have](only-witness-is-away.md).

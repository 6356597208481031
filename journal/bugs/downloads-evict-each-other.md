# Many downloads at once from small nodes fail each other

**State:** open. **Found by** an independent test of overload.

**How it shows.** Forty users download their batches from eight nodes of 256 MiB, with no fault. Fourteen failed with "no holder of a part answered", and each dialled 2,179 times, against 41 alone. With 2 GiB none failed, in an earlier build.

**Cause.** A node's HTTP port holds one user's connection for each 4 MiB of `--memory`. At that limit `serve` in `crates/server/src/listen.rs` closes another at once, even in the middle of an answer. That client dials again, which closes a third.

**The fix to try.** Close only idle connections, and have the newcomer wait for one. A user who holds more than her share must still lose hers.

**Test.** `a_user_who_finds_the_port_full_costs_no_other_an_answer` in that file is expected to fail.

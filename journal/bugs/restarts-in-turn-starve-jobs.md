# Some jobs get nowhere while nodes are restarted in turn

**State:** open. **Found by** three independent tests of restarts.

Each of these breaks P68, and ends when the restarts do. No answer was wrong.

| how it shows | cause | the fix to try |
|---|---|---|
| A large job stood still for 42 s, through 14 restarts, while another user's searches ended | `note_announced_stop` and `consider_holding_back` in `crates/coordinator/src/cluster/restarts.rs` take any commit for progress, so no node is held back | Judge the stall for each snapshot |
| A job of `rows` of 13 s had not ended after 81 s and 11 restarts | Its pass saves nothing, and a stall counts as over once it has run for 3 s | Let turns grow while a pass cannot save, or cut it into parts that end one by one |
| On 20 machines, two restart out of step with `SIGTERM`. A job of a second stayed queued for 90 s, though both were left out | `keep_seats_for` in `cluster/seats.rs` renews the wait at each stop, and nothing bounds the sum. No layout is built meanwhile | Bound the sum, and keep no seat for a node that is left out |

By reading, the last also holds for a rolling restart that stops each node before the last is back.

**Test.** The last three tests in `crates/coordinator/src/cluster/tests/restarts.rs` are expected to fail, one for each row. The second has a pass that does not save. If `rows` is taught to save instead, it needs a test on real nodes.

# Some jobs get nowhere while nodes are restarted in turn

**State:** mended. **Found by** three independent tests of restarts.

Each of these broke P68, and ended when the restarts did. No answer was wrong.

| how it showed | cause | fix |
|---|---|---|
| A large job stood still for 42 s, through 14 restarts, while another user's searches ended | `note_announced_stop` and `consider_holding_back` in `crates/coordinator/src/cluster/restarts.rs` take any commit for progress, so no node is held back | A stall remembers the work that the stops have interrupted, and lasts until all of that has saved or ended |
| A job of `rows` of 13 s had not ended after 81 s and 11 restarts | Its pass saves nothing, and a stall counts as over once it has run for 3 s | Having run ends no stall. So the next node is held back until the pass ends, for a minute at most |
| On 20 machines, two restart out of step with `SIGTERM`. A job of a second stayed queued for 90 s, though both were left out | `keep_seats_for` in `cluster/seats.rs` renews the wait at each stop, and nothing bounds the sum. No layout is built meanwhile | Stops that overlap share twice the wait of one, and no seat is kept for a node in quarantine |

**Test.** The last three tests in `crates/coordinator/src/cluster/tests/restarts.rs`, one for each row.

**Cost.** A rolling restart takes up to a minute a node longer while a job of `rows` runs. One that needs more than that minute still ends only when the restarts do.

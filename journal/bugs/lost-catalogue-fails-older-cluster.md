# A lost catalogue failed the commands under way, on any cluster older than 20 minutes

**State:** mended. **Found by** an independent check of the promises, on a cluster whose clock had been put forward.

**How it showed.** The nodes gave the catalogue back, but `load`, `export`, `rm`, `cancel` and `token issue` said that an earlier try might have taken effect. The night's batch then failed (P37, P41).

**Cause.** A client tells the leader the least uptime that any of its tries has quoted, since no receipt of the command can be older. A coordinator on a blank catalogue quotes nearly 0, and one on an
old copy that copy's age. The command then seemed to have been in doubt for longer than receipts leave a trace. Every fault test had run on a new cluster, and the simulation's client quoted no clock.

**Fix.** Uptime never gains on real time. So a receipt is also no older than the present uptime less the real time for which the command has been in doubt, and `Doubt` gives the later of the two bounds.
It counts that time twice over, by whichever of the client's monotonic and wall clocks has moved further.

| not chosen | why |
|---|---|
| A leader quotes no uptime until the nodes have vouched for its catalogue | A blank catalogue is also a new cluster's, and must take commands. `accept-loss` needs its receipt before any vouching |
| A new cluster's uptime begins at the time of day | It mends the blank catalogue but not the old copy, and it needs a right clock |
| Leaders quote only committed uptime | On an idle cluster that is hours behind, so the next change of leader would cause the same refusal |

**Cost.** A client that speaks HTTP by itself must follow the new rule in `docs/api.md`, or it is still refused. If both of a client's clocks stand still for 20 minutes with a command in doubt, and its receipt is pushed out
and the leader changes meanwhile, its next try counts as new. A try that is merely late is safe, as before.

**Test.** `a_leader_on_a_blank_catalogue_does_not_make_a_command_as_old_as_the_cluster` in the client's tests, `a_try_on_a_blank_catalogue_neither_fails_a_command_nor_lets_it_take_effect_twice` in `late_tries.rs`,
and the simulation's `aged.rs`.

**Attempt to break it.** None yet by anyone else.

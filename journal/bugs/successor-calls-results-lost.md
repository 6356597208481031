# A new leader called every result lost before its nodes had found it

**State:** mended.

**How it showed.** With the leader cut from etcd, `result`, `export` and `submit --out` failed with "both copies are lost", although no node
had failed.

**Cause.** The old leader keeps its nodes for 15 s. The new one answered after 8 s, and took a node that it had never heard for one that had
failed.

**Fix.** `membership/absences.rs` tells the two apart. While any node is unheard, a leader calls nothing lost for eight failure timeouts and
at least 25 s, nor ever before it has heard one node. Clients are told `Unavailable`, and try again.
So that `jobs` does not show done jobs on too few machines meanwhile, a leader with other coordinators on record also answers nobody for up to
16 s while several machines are unheard (`a_successor_answers_nobody_for_as_long_as_a_leader_without_its_catalogue_keeps_the_nodes`).

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `a_new_leader_calls_nothing_lost_while_nodes_may_still_follow_the_last`.
Without the fix the manifest was refused as `Lost`. The reproduction says `held`.

**Cost.** With standbys and several machines down, a new leader answers clients after 16 s instead of 8 s.
After a change of leader with a machine down, a true loss is told after 64 s instead of 8 s, and a lost snapshot cannot be loaded
again under its name until then.

**Attempt to break it.** With the leader cut from etcd, its standbys were asked for `jobs` without a break for 40 s. All 382 answers had the
job on four machines and no error, and the first came after 15.5 s. The old leader had the same fault, though: with its port for members
closed, it told 8 of 23 downloads that their results were lost before it gave way. A leader that hears no standby, or whose missing nodes
call one, now calls nothing lost for 32 s after it has lost a node
(`a_leader_that_hears_no_standby_calls_nothing_lost_until_one_could_have_taken_over`). A true loss is told that much later while every
standby is down.

# Fault tests that changed with the designs

**Problem.** Four designs withdrew behaviour that fault tests had encoded: [voters](voters.md), [racks](racks.md), [one rule for turns](one-rule-for-turns.md) and
[one store](one-store.md). A test that is changed by the author of the change can hide a fault. So each was checked apart from that work, from the whole diff since 4da87425
and from a list of the tests' names that had gone. The questions were whether the change is forced, and whether the replacement is as strict.

No seed or number of seeds was changed. Seven replacements were weaker than they need be, and one of those hid a fault.

## Weaker than need be

| test | what had been lost | now |
|---|---|---|
| `yielding`: a load that keeps nothing | It used to yield to visitors. Its replacement asserts that they wait for its end, with a load of 500 s | **A fault.** With a load that has no end, another user's job that needs over half of the memory had not started after an hour. A user's load now yields with doubling turns, as an export does, and `a_users_load_that_has_no_end_starves_nobody…` holds it to that |
| `yielding`: a suspended pass beside the operator's load | It was removed, although the wait that it guards against is still ruled out | Restored with the new times. It holds |
| `holdups`: newcomers never stop coming | They came every 3 to 22 s, and then only every 20 to 100 s | A second test has them every 3, 6 and 22 s, and bounds the wait by the deadlines ahead. It holds |
| the 5% in `crowd` and `nights` | It came to count only the checkpoints of passes that the scheduler itself said it was suspending | Until a test's first fault every checkpoint counts. It holds |
| the audit's `replace_snapshot` | Three machines of five went one at a time, and no longer together | Both, in turn. When they go together the load may be left undecided, but not accepted. It holds |
| the simulation's `store_keeps_forgetting` and `store_wanders` | The operator ran `accept-loss` with four voters of five back, which would have hidden a needless wait | The operator is off duty there. It holds |
| the simulation's `keepers_on_bad_disks` | The operator was on duty when a living leader lost exactly half, and acted after 10 s, before the leases had ended | The operator is off duty there. It holds |

## Forced, and as strict as the new promise allows

| tests | why |
|---|---|
| `PROMISED`, from 62 to 64 s | The minute is withdrawn. Work now shows itself to be long in a minute, and the rig adds two seconds. Beside work that is declared endless the manual says 30 s, which no test held it to. One does now |
| lines and streams of users within a minute, and a batch's last user | Withdrawn. Twenty users still get their turns in order and one turn apart, and a user with ten suspended passes costs a visitor one turn |
| `crowd`: a turn for each user ahead | The bound is loose, since it counts a waiting visitor twice. The exact one is held by the tests above |
| two more minutes for work that never saves; slow savers; loads under changing leaders | These are the manual's times, and the 5% win over a turn |
| `backfill`, `narrowing`, `contest`, `dealing` | New times, or a pass that is no longer started thin. The nights that were removed from `waits` have tighter bounds in `nights` |
| `doubt` and `history`: longer waits | Each now asserts a wait where it asserted going on, and then that the wait ends. Two expected failures pass. The tests of two witnesses went with that rule |
| `commands`: no refusal forks a catalogue | It had lost its premise, which is stated again: writes wait |
| `only_witness_is_away`, `cluster_goes_on_without_a_restore`, `every_keeper_hangs` | Stricter: they first check that the leader lists nothing, takes nothing and says why |
| the audit's `lose_power_under_checkpoints` | Three of four voters return after a power cut. The fourth and one old disk could alone have a confirmed write, so the wait is needed. The audit accepts the loss only with under five voters, and its checks of checkpoints are the same |
| `absences`, `copies`, `identity`, `outages`, `LeaderCutFromPartners`, `kill_and_cut` | Only the victims changed. For three to five machines each new pair was worked out from the circle, and is a pair of partners |
| `outages`: a failure that became a wait | The job still fails, after six hours or once the machines are given up |
| the leader that is cut from its input | Stricter: the first load must succeed, and the leader must stay |
| removals in S3, and a link planted in an export root | The same faults, on the calls that are now made |
| doubts that a load warned of | Each is a refusal now, on every attempt |
| the API's fuzzer | Two fields got plausible values, without which no request reached a result. They are still hostile one time in twelve, and the seed, the rounds and the assertions are the same |
| a mount that nothing announced | An expected failure, which is now a stated limit. The message that names blank folders has a test |
| `scripts/stages.py` | It has all twelve audits with their flags, and one more. A sandboxed test that is inconclusive now fails |

## Tests that did not change, and lost their aim

A test that strikes the first two machines no longer strikes partners, and may pass without reaching its case. A search of the project's tests found none.
Three reproductions of older defects did: a cut that strands a last copy, a leader that is cut from two machines, and a load over a snapshot that is down.
Each was run again on a real pair of partners, and held.

The audit's planted bugs all still fit the source. They were not built and run.

## Since 8f6c7d99: stored splits, link threads and waiting for absent holders

The same check was made of every test, audit rule and simulation that changed or went after 8f6c7d99. No seed or number of seeds was changed.

### Weaker than need be

| test | what had been lost | now |
|---|---|---|
| `audit/test_excuses.py` | Absent holders no longer excuse a failed job, which is stricter. But the cases that must not excuse one all had absent holders, so they passed for that reason alone. With the checker's demand for the word `lost` taken out, all 128 unit tests still passed | Those cases have wiped disks too, and that change fails one |
| the simulation's `crash_during_load` | It runs each seed twice, but still asked for only 10 runs of each rare kind | It asks for 20. It holds |
| `tests/cluster/threads.rs` | The limit rose from 3T + 8 to 3¼T + 8, and was tested only with one thread, where there is no thread for links | It is also tested with two. It holds |

### Loosened, in one case each

Both were changed after they had failed, and each change was read apart from its making. The second is strict again.

**The audit's `done_means_on_two_machines` has a new waiver.** On a host with ten times as much work as cores, a listing named one holder for 259 results, 6 to 8 s after a rack had been killed.
A machine that is down leaves `stored_on` after a failure timeout, which is 3 s in the audit. So the rule demanded that repair reach every result in 3 s, which nothing promises.
Repair was under way: the missing copies fell from 29,558 to 9,712 in 7 s. Nor had it become much slower. In alternate runs on a busy host, 12,800 copies took 3.5, 3.3 and 2.8 s at 8f6c7d99, and 4.3, 3.1 and 3.4 s now.

One name now passes, but only if all of this holds:

- The job was seen done with two holders before.
- The disks show each part on the named machine, and on one in another rack that the audit took away between a failure timeout and 30 s before.
- No holder that has been in reach for that long is left unnamed.
- The count of missing copies falls while the same machines are down.

All 259 had that evidence. Fifteen unit cases that lack some of it are still breaches.

The old rule was then restored, and the leader made to name a dead holder until its copies had been rebuilt (`7738a96a`). That lost and was taken back. It made no
copy come sooner, and told users of two copies where there was one. The old rule can hold only by such a report, or by a repair that takes no time.

**In the simulation's `store_keeps_forgetting`, the operator was for a while allowed to act on five machines.** With seed 14 the power failed while the voters were changing from four to five, and one of the four stayed away.
Three of four cannot rule out an old disk, so the wait followed from [the rule for voters](voters.md). But the change was needless: a machine had lost its vote by missing one write while it restarted.
Such a voter now stays for a failure timeout, as long as the others would be a majority without one more rack or machine. The operator's cue is gone, and the test passes as it was first written.
A cluster that has really gone on with four voters still needs all four after a power cut.

### Forced, and as strict

| tests | why |
|---|---|
| `yielding`: a load that hangs a second time | An expected failure with a limit of 44 s now passes with one of 63 s. The leader is no faster. The limit is the promise less the nodes' wait, which fell from 20 s to 1 s after a hang, and a new case in `running.rs` holds them to that. No test has both halves together |
| `quotas`: scratch near the quota | An expected failure that now passes, and also checks the sum on either side of the quota |
| `crash_during_load`: a rate for each connection | The old runs are all kept. On their links the topology now waits behind the vertex table, so no crash falls between a job's start and its load's end. Only the new runs reach that case |
| four tests of first and later columns | That design is gone. A job with a filter still waits until every node has stored the table, and the columns still line up in chunks |
| `rows_far_wider_than_the_first…` | The refusal went with that design. It now bounds each chunk |
| `early_jobs`: a pass leaves its memory to the next | The rig now reports `Computed`, as nodes already did |
| the harness of `ingest` | Origins are compared apart, since they depend on who read what. The scratch folder outlives an attempt, as a node's does |
| `votes`: weights from 5, where they began at 4 | The byte for 4 now means no arc. It bears only on the placement |
| two tests of checkpoints, and the checksums of formats | The first two moved. The checksums changed together with their versions |
| refusals of Delta tables, of `edge_where` and of weights | Those now work, and their answers are tested. A broken log and an unknown column are still refused |
| the Python example's ten rings | It now tells planted rings from other cycles by their times. It must find every ring, with a precision above 0.9 |
| Ray and the pods | They have a spot host more, and the copies must be on the same two hosts as before |

One reproduction of an older defect lost its aim: that of [a lost snapshot that blocks repair](bugs/lost-snapshot-blocks-repair.md) no longer recognised the packs that it meant to damage.
Aimed at the body, and then at the stored splits, it held.

## Since ed4ce26a: new kernels, the planned night and second readers

The same check was made, by reading each change. Only the audit's tests of its rules were also run. No seed or number of seeds was changed, and no test was newly skipped.

| test | change | verdict |
|---|---|---|
| the audit's `done_means_on_two_machines` | Its waiver now also needs an earlier sighting with two holders, and ends after 30 s | Stricter than at ed4ce26a. It is still looser than at 8f6c7d99, as is told above |
| `store_keeps_forgetting` | The operator no longer acts on five machines | Stricter. The scenario and the operator are exactly those of 8f6c7d99 |
| the simulation's `seeds.rs` | Shared helpers | As strict: every range of seeds, scenario and threshold is the same. The oracle also demands one answer for each job of `leiden` |
| `leiden_finds_the_same_communities…`, which is new | It ceased to demand that one of its ten storms resume a `leiden` from a checkpoint. A new test cuts the power at each step, and demands that. Its two jobs share nothing, so the one that is struck must equal one that is not | As strict about resuming, and no longer by chance. Neither is sure to resume in another group |
| `triangles_of_a_dense_graph…` | Three checkpoints, where there were over three | Stricter. The algorithm now has four supersteps, and each checkpoint is resumed on all seven layouts, not on one |
| `contest` | The pretended nodes now answer orders to add up pieces | As strict. Real nodes do, and a sum does not count as progress |
| `nights`: `a_night_leaves_no_room_unused…` | Its room is that of 4½ small jobs, and no longer that of a betweenness, which has shrunk | As strict. The bound is the same, and needs four jobs at once |
| `early_jobs`: `the_survivors_keep_their_splits…` | A split whose second reader survives need not be taken over | As strict. Every split must have one reader, or two that know of it, and only the lost machine's may move |
| `helping`: `a_pass_is_moved_to_a_larger_group…` | A sum that waits at no barrier is measured first | The same assertion. It no longer covers a cluster that has measured no sum. It has no fault |
| `dividing`: `more_groups_are_not_formed…` | Forming takes 150 s, and no longer 100 | **Weaker:** nothing now says what happens at 100 s. It tests a forecast, and has no fault |
| `upgrades`: the fields of the catalogue | Further fixtures of the same versions count too | As strict only while each is made by the release that first had those versions. No test enforces that |
| the dashboard without a coordinator; `quotas`; `aggregates`, `money` and `windows` | New markup, or shared helpers | As strict |
| the refusal of equality deletes | They are applied now | Forced. Their rows are tested |

## Since 2c3c7b0a

The same check was made up to 5738c867, by reading each change. Nothing was run. No seed or number of seeds was changed, and no existing test was newly skipped.
The last four rows are reproductions that no longer reach their case. Each is compared with the tests that stand for it.

| test | what changed | verdict |
|---|---|---|
| `slow`: `a_long_load_and_a_long_pass…` | A machine that stays slow is left out after 565 to 590 s, and no longer within 62 s | **Looser.** The old cap kept work from ending. A pass could save first and keep the 62 s; for a load it is a cost of the fix |
| `slow`: `nodes_that_are_late_with_a_stamp…`, which is new | It allowed no stamp to be sent again, and now expects 120. It no longer counts the voters after each answer, and draws one more stamp before it checks the acknowledgement | **Looser** than as first written. Voters now change by steps. Deliver only the stamps that the leader sends, and check the voters at each step |
| `minority_boots_first`, `half_is_lost`, `cluster_goes_on_without_a_restore` | Two lost machines of four are first labelled as a rack | **Looser.** They were right for the old rule, and unlabelled halves of four now wait. Run those seeds unlabelled too: writes wait, go on with a third machine, and nothing is lost |
| `keepers_on_bad_disks` | The operator may act when two of four machines are able. Seed 100 had waited for good | **Looser,** for the same reason. Check that the write waits and reads go on before the operator acts |
| `doubt`: `the_last_machine_of_many…` | Three machines go 30 s apart, and no longer together | **Looser,** though the wait is intended. Also lose them together, check the wait, give them up and export |
| `doubt`: `a_stray_node_stops_no…` | One stranger calls, where three outnumbered the cluster. Two of an older cluster must now stop it | **Looser.** `lost_catalogue.rs` has only a minority of younger strangers. Add a majority |
| `set_aside`: `whichever_record…` | The sound root is no longer put back | **Looser.** Put it back too, and check that the leader finds that it has gone back and deletes no copy |
| `test_most_disks_hang_and_count.py` | The batch is submitted in the background, since it cannot be confirmed. Its end may precede the thaw by 1 s | **Looser.** No job need run while the disks hang. Confirm one before the freeze that would end during it |
| the audit's `replace_snapshot` | Its first phase also goes on if the leader waits and gives no listing | **Looser.** Any failed listing counts. Demand a pending change to a snapshot in the record |
| `exports`: `a_later_night_replaces…` | A download and an export of the same job replace each other, since an earlier job may not | **Looser.** The last export could do nothing and pass. Check that `result.parquet` has gone |
| the reference's aggregates | `min` and `max` of integers must be exact. A column that is all NULL may have any type | Stricter in values, **looser** in that type. Take it from the function and its argument |
| Iceberg folders, on a disk and in S3 | A folder that nothing confirms is refused, so the tests have a catalogue or name the metadata | Stricter on a disk, but **looser** twice. Check the refusal of a bare folder in S3, and the message "created more than once" |
| `early_jobs`: `a_short_pause…`; `losses`; `identity` | They demanded that a load fail, or replace a snapshot, while machines were only away. The load now fails 66 s later, and the holders are given up first | As strict. The old tests were wrong |
| `voters`: one machine of two; `a_blank_catalogue…`; abandoned terms; cleared leases; `outages`; `disks`; `backups` | The embedded catalogue has voters and tails, so the set-ups do more to reach the same state. The first two demanded an unsafe answer | As strict |
| the client's drains; `versions`; `test_edges.py`; `downloads`; `traces` | They demanded or relied on a bug: a drain that ends on absence, a damaged pack that stays, a rounded decimal, an earlier job over a later table | As strict. The cases of failure are kept |
| `publish`; `PHANTOM_REPLACE` in the harnesses; `bounds`; the simulation's drained nodes | New flags and calls. A drained node returns under another name | As strict. `replacing.rs` has the variable off |
| the audit's drains and copies; the simulation's oracle; the model; `dividing` | `not_found` ends no drain, ids are looked for, two more stores are modelled, and forming for 100 s is back | Stricter |
| `early_job_done_in_one_rack` | It asks for its job before that is submitted | As strict in `a_load_and_its_early_job…`, which finds snapshot, ids and output in two racks, on pretended nodes |
| `frozen_leader_guts_table` | Its set-up puts an earlier table over a later one, which is refused | As strict in `a_leader_that_wakes_at_any_step…`, which has both histories and freezes at every call, in one process |
| `rerun_reply_lost` | Its set-up submits while every node is paused | **Looser.** `a_repeated_rerun_succeeds…` covers only the leader. Lose a reply to `rerun --batch`, and check exit 0 and that both jobs are done |
| `lost_machine_fills_disks_in_turn`, `restarts_pile_vertex_table_on_one_disk` | Their set-ups wait for a new cluster of one node to be whole | **Looser.** The tests of placement have tighter bounds, but both bugs were in its caller, and no disk there has a size. Measure each node's bytes in a cluster after a loss at 72% full, a rolling restart and growth |

Three of these have been tightened since: `test_rerun_reply_lost.py` loses a reply to `rerun --batch`, `test_most_disks_hang_and_count.py` demands that its job starts while the disks hang, and `a_later_night_replaces…` that the download is gone.

## Since 6d508b1b

The same check was made up to f61fc7e0, by reading each change. Nothing was run. No seed or number of seeds was changed, and no existing test was newly skipped.
The simulation's client makes more calls, so a seed no longer takes its old course.

### Looser, worst first

| test | what was lost | mend |
|---|---|---|
| `lost_catalogue`: `a_node_that_was_lost_with_the_catalogue…` | A blank catalogue with one blank node refused reads after 10 s, and after a restart. It must now take writes by then, and the refusal is checked only at the first instant. So neither replacement shows [a restart during a recovery](bugs/restart-makes-blank-catalogue-sound.md), whose record names the test that has gone | Done: the refusal is checked at each second of the wait, with a restart within it, and the record has the cost |
| `test_rotten_tail_is_never_mended.py`, now the simulation's `tail_rots` | The scrub has 60 s, where it had 30. The later job need only be listed, where its result was read | It waits 30 s again. The result is still not read |
| the simulation's `rack_storm`, and `rack_lost_for_good` with four racks | A rack that boots late replaces the old start, in which all had joined before the load. In `rack_storm` a fault can also be spent on the rack that is still off | Done: the same seeds run with both starts |
| `test_slow_etcd_link_leaves_no_leader.py`, now `slow_link.rs` | It shows the slow read, on a slower link. But no coordinator takes over, and a write that fails is tried again until the deadline | Have a standby replace a dead leader over that link, and bound the failed writes |
| `test_neighbours_overrun_shuts_everyone_out.py`, now in `budget.rs` and `waits` | One test sets its own promises, and the other has pretended nodes. Both would pass if no node called `hold_to_grant` | Done: it is back, without its mark |
| the simulation's `garbage` | Any tail or base of 256 KiB passes for a used reserve. A torn tail excuses two files, one for the restart and one as rot | Count the reserves and the rot that the faults caused, and each file once |
| `test_new_hosts_take_absent_names.py`, now in `racks` | The old test took a waiting job's `error` for a failure. The new one checks only the choice of a name, and has no job | Let both new nodes join, and check that the job waits and then ends when the old ones return |
| `test_short_search_waits_for_layout.py`, now in `waits` | The limit is tighter, but the search names its source, where it had `sources_where` | Done: it tries both |
| the audit's `results_in` | It passes over anything under `.awaited-`, whatever that holds. A `submit` that succeeds must still leave none | Pass over only empty files |
| `tests/browser/test_reruns.py` | It also checks the batch. But its limit of 20 s is now 10 s plus the time that the calls took, which on a slow host can admit the pause | Done: the bound is the time before the pause and after it, and a second for rounding |
| `a_rank_takes_few_bits_on_the_wire` | 19 bits, where it allowed 18. It has no fault | None: it is [the cost of a certain bound](bugs/random-rounding-misses-tolerance.md) |

### No looser, but able to pass without showing the fix

These were written as expected failures, and have lost their marks.

| test | how it can pass | mend |
|---|---|---|
| `test_growing_table_fails_waiting_batch.py` | It asserts nothing if the load fails or takes over 70 s | Done: the load must succeed and the job be done |
| the five tests of slow links that use `trouble` | A command that has not ended 140 s after the test's start passes, so a silent hang does | Done: it must exit with 0, or bytes must still move |
| `test_replaced_coordinator_still_answers.py` | It is stricter, since the revocation must succeed and the first try be refused. But 5 s without an answer count as a refusal | Allow longer, and demand a positive exit code |

### As strict, or stricter

| tests | why |
|---|---|
| `exports`: a tiny node; `identity` and `away`: a snapshot that returns; `departures`; `durability`; `damage`; `guesses` | Each demanded a bug, or was its expected failure. The old refusal, drain, write-off, load or warning is still checked where it is right |
| `waits`: a job that does not fit; `identity`: another user's snapshot | Only the set-ups changed |
| `test_slow_link_never_takes_batch.py` | The client's link is slowed in place of the leader's, which also carries the keepers' copies. The rate, the batch and the bound are the same, and the bug was in the client's deadline |
| the deleted tests of a moved folder, other groups' jobs, a plain retry, a question for a night and a small machine | Their replacements reach the same cause. `local.rs` now demands the refusal, and a copy's note must be removed before it starts |
| the simulation's workload and oracle; the model of the history | Stricter: two excuses of `NotFound` are gone, and every scenario checks new results without the nodes known to be down. The model's old runs draw the same numbers |
| the tests of grids and of random rounding | They went with that design. The bound that replaces them holds in the worst case |
| the log on a disk that hangs; the silence of a peer | They follow the new interfaces. The log now really blocks |
| the reference's `pagerank` | With no sources it converges at once, even at a tolerance of zero. No rank changes |
| the audit's `back_up` | It waits until paused processes stand still. No rule changed |
| the other expected failures that lost their marks | They keep every assertion |

## Since d96e0161

The same check was made up to 5114ee47, by reading each change. Nothing was run. No seed or number of seeds was changed, and no existing test was newly skipped.

### Looser, worst first

| test | what was lost | mend |
|---|---|---|
| the simulation's storms, and its racks that boot late | A new cluster now waits 9 s before it takes work, but faults are still timed from the start. In three seeds of four, a `Storm`'s first fault strikes an empty cluster, and later ones may too. Nine late racks of ten boot before the load can begin. So fewer faults meet a load or a pass | Time both from the end of the wait. Strike during the wait in further runs |
| the audit's `was_being_rebuilt_from`: repair | One holder was allowed for 30 s, and only while the count of missing copies fell. Now only a `status` that has the machine down is judged, and with none the excuse holds. So once a machine is back with an empty disk, repair may stand still until the audit gives up after 300 s. A count that goes up and down also passes for progress | Judge every `status` from the loss until the cluster is whole. Count only a new lowest figure since the last fault |
| the same: who is named | A copy in reach had to be named after 3 s. One that came after the loss, or within 3 s before it, now need not be. The case "a holder in reach is not named" has a later outage to match. A leader that forgets a repaired copy passes, unless a rack was struck | Demand its name after `REPAIR_SECONDS`, and excuse no copy from before the loss |
| the audit's `no_more_groups_than_were_asked_for` | Each absence of a node excuses the passes that span it or begin within 1 s of its end. A crash loop kills every 0.3 to 1.5 s, so the timeline is hardly judged during one. The old rule was never seen to fail, and no waiver is counted | Count the waivers, and bound the groups that begin between two absences |
| the simulation's `keepers_on_bad_disks` | Its batch may be refused whenever no node counts as well, even if one has a sound disk and only may lack a base. The batch is tiny and would fit a reserve, so a needless refusal passes, and may last 120 s after healing. Demanding a confirmation that no keeper could hold was wrong | Allow the refusal only if no node that is up has a base and room, or room for a base |
| the audit's `done_means_on_two_machines` | A job that was never seen with two holders passes if it ended up to 1 s after the loss. The lost machine must have had each part on its disk. A commit that did not wait for that machine's word passes in that second | Allow no slack for `ended_at` beyond what a sound commit is measured to need |
| the simulation's `faltering_rack`, which is new | As first written, it demanded both racks 6 s after the rack was sound. It now waits for repair, with only the run's limit. Seed 7 no longer meets [a rest that begins after the disk is sound](bugs/sound-rack-left-out-of-commit.md), which was not mended. One batch of 36 in a quarantine suffices | Submit after 6 s, and demand two racks of the new results only. Keep seed 7 as an expected failure until it passes |
| the simulation's `Workload::end` | It empties the disk of a node that has exited on the damaged machine, if a drain of it was ever asked for, even a refused one. A node that wrongly takes itself for drained passes, and its garbage is not counted | Record only drains that took effect, and demand that an old disk was put back since |

### No looser, but able to pass without showing the fix

| test | how it can pass | mend |
|---|---|---|
| `test_full_disks_write_has_no_tail.py` | It is stricter, and has lost its mark. But any error, or 10 s without an answer, counts as the refusal | Look for "too full to keep a copy" |
| `test_replaced_coordinator_still_answers.py`: its new case | It passes at the first try that fails or takes 5 s | Demand a positive exit code |
| the tests of slow links that use `trouble` | A silent hang now fails, unless any links together carry 1 MB in 40 s | Count only the slow link |

### As strict, or stricter

| tests | why |
|---|---|
| the audit's faults of racks | Stricter: a rack stays out until every result has two other holders, and each `status` that has it down must admit the lack |
| the audit's `rot`, `old_catalogue`, siege and planted bugs | They bear with files that change, stop when told to, or follow the code. The faults are the same |
| the simulation's oracle, `tail_rots` and both starts of the racks; `waits`; `copies`; `test_reruns.py` | Stricter. Two copies must also be among the files that are present, besides the old check |
| the simulation's `follow_export` | It briefly excused an export that was given up. That was undone, and the bug mended |
| `sitting_out`: a full disk | It now says that it has no room. The assertions are the same, and `quarantine.rs` has the disk that recovers |
| `test_growing_table_fails_waiting_batch.py`, `test_new_leader_fails_all_hung_disks.py`, `test_export_folder_can_be_taken.py` | Stricter: the first two can no longer end without asserting, and the third demands the refusal's words |
| `test_load_root_opens_closed_columns.py` | Its old case passes in `tests/api/grants.rs`, by seven paths. Two other cases are expected to fail |
| `test_real_s3.py`; the reference's `char(n)`; the other rigs; the two Python tests that lost their marks | They keep every assertion |

The simulation has since gone back to founding a cluster without a wait, so its faults are timed as before.

## Since f427a203: the looser tests are mended

Each row above that says "looser" and not "done" was taken up. No seed or number of seeds was changed. A stricter test found one bug.

### Strict again

| test | now |
|---|---|
| the simulation's `faltering_rack` | It submits 6 s after the rack is sound, as it first did, and each new result must be in both racks with its ids. **That found a fault:** 9 seeds of 100 failed, among them 7, and [it is mended](bugs/sound-rack-left-out-of-commit.md). The earlier results must follow when repair ends. The scenario as first written, which demands those within the 6 s too, is an expected failure |
| the audit's `was_being_rebuilt_from`: repair | Besides the old check, every `status` since the last fault is judged, whoever is down. The count must reach a new low every 30 s |
| the same: who is named | A copy that repair has made must be named within 30 s |
| the audit's `results_in` | It passes over only empty files under `.awaited-` |
| the simulation's `keepers_on_bad_disks`: refusals | A batch must be taken if any node has a sound disk. On full disks it must be taken too, unless a keeper may be new since the last power cut, or the catalogue is large. A refusal must end within 8 s of the healing, where it had 120 |
| the same, with two machines of four; `minority_boots_first`; `half_is_lost`; `cluster_goes_on_without_a_restore` | `two_of_four_are_lost` has no labels and no operator. The batch waits, a living leader shows the first job, a third machine ends the wait, and the batch survives the store's going back |
| the simulation's `Workload::end` | It empties a folder only if its node's drain was accepted, and an old disk was put back since |
| the simulation's `garbage`: rot | A rotten tail excuses a file only on the machine that the faults have damaged |
| `doubt`: `the_last_machine_of_many…` | A second test loses the three together. Writes wait until the operator accepts the loss, and then the export begins |
| `doubt`: `a_stray_node_stops_no…` | In `lost_catalogue.rs`, three machines of a younger cluster do not stop two that have data |
| `set_aside`: `whichever_record…` | A second test puts the old root back. The leader finds that the catalogue has gone back, and every copy stays |
| `slow`: `nodes_that_are_late_with_a_stamp…` | After each answer it counts the voters, and checks that under half have not acknowledged the stamp. The 120 stamps are the two steps of the change of voters |

### Still looser, and why

| test | why |
|---|---|
| the audit's `done_means_on_two_machines`: 1 s for `ended_at` | A machine may give its word and die before the commit, which also waits for the other nodes and for the catalogue. The leader cannot know of that death, so a sound cluster can end a job after the loss, and the slack cannot be 0. The audit does not see the word, only the disk. A commit that does not wait for a copy is the planted `early-acknowledgement`, which the search for copies looks for without this slack |
| the same: a copy from the 3 s before the loss need not be named for 30 s | A copy is named when its node's whole task ends, and a task that meets the lost machine first waits for it |
| the same: one holder for more than 30 s, while the count falls | No time is promised for repair, and on a shared host the old limit measures the host |
| the audit's `no_more_groups_than_were_asked_for` | A pass rightly ends in its old group beside the new ones, and a restart may be too brief for any `status`. Passes that begin between the same two absences are held to the number, and the verdict now counts the nights that were excused. In a crash loop no two begin so, and the timeline does not say on which ring a pass began |
| the audit's `replace_snapshot` | The record has a request only once it has ended, and cannot show that a write is pending. That a write hides only its own records is held in the simulation, by `most_are_lost_during_a_write` |
| `slow`: `a_long_load_and_a_long_pass…` | The 62 s were the bug: they kept work from ending |
| the simulation's `garbage`: reserves | A tail of 256 KiB still passes for a used reserve. Many scenarios fill disks, and none records it |

### Not taken up

These stay as their rows describe them: `tail_rots`, which lists its job and does not read it; the reference's type for a column that is all NULL; the refusals of Iceberg folders;
the bytes on each disk after a loss and a rolling restart; a standby over a slow link to etcd; the job that waits while new hosts join; and the three sandboxed tests that can pass without showing their fix.

## Since f427a203

An independent check read every change to a test, checker, reference or simulation up to `0fbfb409`. It ran nothing, so each verdict is by reading.
No existing seed or number of seeds was changed, and no limit was raised.

### Looser, or changed so that it passes

| test | what changed | mend |
|---|---|---|
| the reference's `is_padded` | It has taken over the engine's shortcut: ids count as a `char(n)` if *any* column of the graph is one. With the plain ids `'a'` and `'a '` and an unrelated `char(n)`, `id = 'a'` then keeps both, and `verify` agrees. [The record](bugs/char-ids-keep-their-padding.md) admits this only beside a `char(n)`, and says "mended" | Record whether the ids were a `char(n)`. Until then, add an expected failure |
| `test_an_id_equals_a_char_that_has_its_padding`, which is new | `0cf25447` replaced its `degree` with a `bfs`. `degree` evaluates `edge_where` as an aggregate does, which cannot compare an end's text with an edge column. The manual gives that limit only for aggregates, and says that every algorithm takes `edge_where` | Mend `degree`, or keep its case as an expected failure |
| `the_default_quota_counts_no_room_that_only_one_rack_has` | It passed, and is now expected to fail, with the same figures. Its fix was undone for [a worse bug](bugs/full-rack-fails-queued-jobs.md), which has a test | List it among the known issues |

### As strict, or stricter

| tests | why |
|---|---|
| the simulation's `faltering_rack` | Stricter: it submits after 6 s and demands two racks of each new result. Earlier results are still checked when repair ends |
| the simulation's `keepers_on_bad_disks`, `garbage` and `Workload::end`; the audit's `evidence` and `results_in`; `slow`'s late stamps | They only add demands or narrow excuses. The audit's `groups` gives the same verdict |
| `narrowing`: `jobs_that_must_start_again_apart…` | Its memory grew by a short search's room, which such passes now leave. It keeps every assertion, and a new one shows that the jobs still cease to fit together |
| `waits`: `endless_jobs_leave_room…` | It has lost its mark, and is otherwise the same |
| `downloads`: `a_job_that_is_rerun_while…` | It waits for the new job's id, which removes a race of its own, and keeps its assertions. That this race caused its one failure is not proved |
| the engine's `a_sum_that_has_stopped…` | It follows the mended rule, and still demands the failure where the job's graph has the sum |
| the reference's `IN` and `BETWEEN` | They changed with the engine, but `test_decimals.py` holds both to DuckDB |
| `test_load_root_opens_closed_columns.py` | Its case from outside the root now passes in `tests/api/grants.rs`, by three paths, and demands the refusal's words |
| the client's drain; `test_real_s3.py`; the tests of filters, decimals and lakes | They add cases or share a set-up, and keep every assertion |

### New tests

Each asserts something. No expected failure would be satisfied by a broken set-up, and none of the tests has a tight limit in real time.

| test | weakness | mend |
|---|---|---|
| `nor_is_a_repeated_rerun_confirmed…` | Any error counts as the refusal | Look for "too full to keep a copy", and demand success once there is room |
| `a_restless_leader_splits_no_job…` | Nothing shows that seed 163 still reaches the case | Count that case in the tally |
| `a_first_value_keeps_a_byte_order_mark_without_quotes`, an expected failure | `the_start_of_a_file_that_was_joined…` demands the opposite of nearly the same bytes, so no fix can pass both | Give it an option that settles the doubt |
| `test_another_jobs_heavy_edge…`: its expected failure | It is not strict, so it will not tell when the bug is mended | Add `strict=True` |
| `test_restore_as_root_locks_out_owner.py` | Without root its `chown` fails, and the test is not skipped | Mark it `needs("root")` |
| the audit's two new limits of 30 s, for a new low and for naming a copy | They are in real time, so a starved host could break them | Nothing, unless it happens |

Since that check, the reference and the engine keep the spaces of plain ids, with a test against stated answers. The repeated rerun looks for its refusal's words, the restore by root needs root,
and the default quota is among the known issues. `degree`'s refusal is among [the untested faults](untested-faults.md#input). The rest stands.

## Since 32410fc1

An independent reader compared the changed tests at 30ad99e2.

### Looser

| test | how | what became of it |
|---|---|---|
| `slow::a_machine_that_stays_slow…` | Its limits were raised from 415, 540 and 866 s to 433, 550 and 876 s, once only because it had failed | They are now 428, 545 and 871 s, for times of 427, 544 and 869 s. The old ones held the old rule, which shunned young work at once and put no price on a layout. Nobody else has checked the new ones |
| `slow::a_long_load_and_a_long_pass…` | The node is shunned between 590 and 615 s, not between 565 and 590 s | It follows the same price, in a window as wide |
| `real_nights::…a_slow_machine_and_a_lost_one…` | It looks at second 184, not 160 | A silent machine is waited for 32 s, not 8. Its limit on idle time is unchanged |
| The simulation's storms | Once a disk is blank or old, an operator gives `accept-loss` whenever the leader names blank disks, at any size of cluster | **Open.** It should answer only where that machine has half of the votes, as in `embedded.rs`. The check for losses is as before |
| `faulty_night`'s rolling restart | It ended in silence if the night ended first | It restarts every machine, and the answers are checked afterwards. That form has not been run |
| `rule.rs`, an older job in an emptied folder | The expected failure was removed | The manual now says that the command means this. Nothing was mended |
| The planted mark | It was replaced for S3 only | On a disk, a mark by Phantom's own account is the documented way to share |

### As strict, or stricter

The plan's size, the port race, the growing table, the two tests of quarantine, and the repeated download.

### Not checked by anyone else

- `a_command_that_is_killed_leaves_the_earlier_table…` waits for its job.
- The readers' tests of `_` folders, own columns, wide decimals and byte order marks expect the new rules.
- Two tests in `tests/api/grants.rs` gave way to refusals in `test_load_root_opens_closed_columns.py`.
- `setbacks::false_alarms_between_several_pairs…` gave way to `patience::each_false_alarm_at_least_doubles_the_patience`.

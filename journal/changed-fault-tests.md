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
| `slow::a_machine_that_stays_slow…` | Its limits were raised from 415, 540 and 866 s to 433, 550 and 876 s, once only because it had failed | They are now 428, 545 and 871 s, for times of 427, 544 and 869 s. The old ones held the old rule, which shunned young work at once and put no price on a layout. |
| `slow::a_long_load_and_a_long_pass…` | The node is shunned between 590 and 615 s, not between 565 and 590 s | It follows the same price, in a window as wide |
| `real_nights::…a_slow_machine_and_a_lost_one…` | It looks at second 184, not 160 | A silent machine is waited for 32 s, not 8. Its limit on idle time is unchanged |
| The simulation's storms | Once a disk is blank or old, an operator gives `accept-loss` whenever the leader names blank disks, at any size of cluster | It now counts the voters' machines itself, and answers only where one has half of the votes. A leader that asks for any other waits for ever, and fails the seed |
| `faulty_night`'s rolling restart | It ended in silence if the night ended first | It restarts every machine, and the answers are checked afterwards. That form has not been run |
| `rule.rs`, an older job in an emptied folder | The expected failure was removed | The manual now says that the command means this. Nothing was mended |
| The planted mark | It was replaced for S3 only | On a disk, a mark by Phantom's own account is the documented way to share |

### As strict, or stricter

The plan's size, the port race, the growing table, the two tests of quarantine, and the repeated download.

### A second reading

A reader who had written none of these compared the looser tests, and those that nobody had checked, with 32410fc1.

| test | verdict |
|---|---|
| `slow::a_machine_that_stays_slow…` | Looser by 13, 5 and 5 s, and sound. The limit is now one formula for all four cases, which is the rule's own bound of 7/3 of the unsaved time, and 5 s to notice. The old one had an exception for young work, which went with its rule. The rig's clock is simulated, so the margin of a second or two cannot fail by chance |
| `slow::a_long_load_and_a_long_pass…` | As strict. 4/3 of 450 s is 600 s, which the new window holds and the old one did not |
| `real_nights::…a_slow_machine_and_a_lost_one…` | As strict. The 24 s are exactly the longer wait, and `patience::…stays_unheard_in_32_s` bounds that from both sides |
| `rule.rs`, an older job in an emptied folder | A promise was withdrawn, and the manual says so. The same test for exports stays |
| The planted mark | A promise was withdrawn for disks, and the manual says so. An account that can make that mark can also change the table itself. The mark of any other account is still refused |
| `a_command_that_is_killed_leaves_the_earlier_table…` | Stricter. It used to wait until the folder was empty, and now demands that once the job is known |
| The tests of `_` folders and byte order marks | As strict. Each states the new rule's exact rows or its refusal, and a quoted mark is still kept |
| The test of own columns | **Weaker.** It had lost the file that takes its folder's value beside one that has its own. That case is back, with files that agree |
| The test of wide decimals | Weaker by itself, since it sees only the nearest float. `test_whole_amounts_beyond_an_int64_stay_exact` holds the last digit, so nothing is lost |
| The two that left `tests/api/grants.rs` | As strict. Their successors refuse the grant or the load by seven paths, in S3 and behind a lake's log, and still demand that a file with no closed column loads |
| `patience::each_false_alarm_at_least_doubles_the_patience` | **Weaker.** Its predecessor also showed that the patience ends, and this one never looked at the second alarm. It now demands both |

## With seats

These changed with [seats](seats.md). Their author lists them here, and [another has checked them](#since-d6836233).

| test | change | why it is forced |
|---|---|---|
| placement: `the_busiest_node_has_little_more…` | Where a spare is left, the lost seat's shards may be fetched. In return no other shard may move, and each node must have one run | A spare does not hold the seat that it takes. Without a spare the bound is as it was |
| placement: `a_node_that_holds_nothing_computes…` | On 8 nodes and a ninth, and no longer on 16 and a seventeenth | A seventeenth is now a spare |
| the simulation's `layouts_outlive_a_leader` | Its set-up expects 31 parts on 32 nodes | One is a spare. Still none may be built afterwards |
| `restarts`: `nodes_that_were_stopped_together…` | It asks that all are `up`, and no longer that all are seated | A node that is held back is now seated too, so the old check would always hold |

The hedge's tests are now in `bypass.rs`. The hedge [has gone](slow-or-dead.md#the-hedge-gives-way-to-a-stop), and with it the promise that a first attempt goes on when its machine speaks. Five tests are unchanged.

| test | now |
|---|---|
| `when_the_machine_speaks_the_first_attempt_goes_on_with_nothing_lost` | **Withdrawn for pauses of over a quarter of the price.** A shorter one restarts nothing, where it used to start a second attempt. After a longer one the second attempt goes on, in the same epoch, and the first commits nothing |
| `what_is_set_aside_keeps_its_memory` | With the memory for one attempt, the second starts at once, and the eviction does not disturb it. It used to wait for the eviction |
| `after_one_false_alarm…` | It asks for the same attempt, since there is now always just one |
| `a_pass_that_would_not_fit_on_the_others_keeps_its_attempt_and_its_checkpoint` | It keeps its checkpoint, and goes on from that on all nodes |
| the two on the width of a checkpoint | One test. The checkpoint of the narrower attempt resumes at its width, under the same leader or a new one, although all members of the first attempt then report an earlier or a later one |
| `an_attempt_that_refuses_its_checkpoint…` | The refusal comes from the attempt that was stopped, and a kill then shows which checkpoint is left |

One test had become weaker without failing. `with_faults`, of the modelled nights, slowed the last machine, which is now a spare. It slows machine 100.
With that, `at_the_real_size_a_slow_machine_and_a_lost_one…` stood still for 64 s where it allows 50, since its pretended nodes built every part anew and ignored the order to prepare one. They now keep and prepare
parts as real ones do. A check by another found that a spare then fetched for nothing. With that charged, the night stood still for 52 s, and
the system was mended: a slow node now works on until its spare has had the time to build. The test's limits are unchanged. Two other modelled nights expect 126 members in place of 128.

## With wide rounds

These changed with [rounds of up to 64 sources](wide-rounds.md), and [another has checked them](#since-d6836233).

| test | change | why |
|---|---|---|
| `jobs_with_few_sources…` | 128, 16 and 1,200 sources in place of 32, 16 and 400. The withdrawal comes at superstep 180 in place of 70, and the pass must still end within four more | A round holds four times the sources |
| `checkpoints_do_not_grow…`, `a_narrowed_job…`, `betweenness_takes_most…` | 30,000, 720 and 32 sources in place of 10,000, 160 and 16. The second now samples them | The same |
| `the_backward_pass_asks…` | Its dense graph has 1,500 vertices in place of 2,500 | The record is smaller, and the test needs one that does not fit |
| the unit tests of the rows and of the old sieve | Gone with their code | The store, the sums and the letters have new ones |
| the modelled night `at_a_tenth_pagerank_runs_beside_betweenness…` | **Its check that betweenness's turns are 85% full was removed when it failed at 83.5%, with nothing in its place.** The scheduler's change for wide rounds puts that check back unchanged, and also asks for 40 sources a pass on average | A round is no longer a multiple of the width. But the removal hid that the scheduler made narrow passes, which real machines then showed |

`betweenness_resumes_in_the_memory…` failed once on a busy host, before this work. Its message was lost and its cause is unknown. It is unchanged, and has passed three times since.

## With wide rounds in the scheduler

`groups::a_pass_whose_checkpoint_is_too_wide_for_one_group…` expected one restart for each pass of the lost group, since each pass had one piece. A turn of betweenness now has three times the sources, so a pass may have three pieces,
and it failed with three restarts from the checkpoint where it expected one. It now expects one for each piece: from the checkpoint for those of the pass that saved, and from the start for the others. Its workload, its fault and its limits are unchanged.

## Since d6836233

An independent reader, who wrote none of these changes, compared each changed test with the one before. The tests were read, not run.

### Looser

| test | how | verdict |
|---|---|---|
| `bypass`: `when_the_machine_speaks…` | A pause of 2 s in young work now costs what was unsaved. Before, the first attempt went on | The behaviour was withdrawn, and the manual says so. Only time is lost. Its two successors pin both sides of the new limit, and that the stopped attempt commits nothing |
| `bypass`: `a_pass_that_would_not_fit_on_the_others…` | The pass is stopped although the others cannot run it, and resumes from superstep 5 | The same withdrawal. The job still must not fail, nor lose its checkpoint |
| placement: `the_busiest_node_has_little_more…` | With a spare, `fetched <= moved` always holds, so it bounds nothing | Forced. The line before it allows only the lost nodes' shards to move, which is the real bound. The limit on imbalance is unchanged |
| `real_nights::at_the_real_size_a_slow_machine_and_a_lost_one…` | It failed, and its model was then taught that survivors keep their parts and spares prepare theirs | The simulation shows both on real nodes. But the model let a spare fetch its seat for nothing, which takes as long again as its build. With that charged the test failed, and the system was mended. It is now as strict |
| `inheriting::inherited_rows_take_part_in_judging…`, and the sliding window's night with 21 shards | They checked the whole snapshot after a decay, and on other shards. The first now expects an error, and the second has gone | Forced, since the coordinator now makes those loads from the files. Two new tests of `tests/cluster/like.rs` have it do so and verify the answers, so nothing is lost |
| `stolen_nights::the_forecast_allows_for_stolen_time` | All four forecasts of one seed had to be within 34%. Now six of eight must be within a third, and all within a factor of two, on other seeds and after a longer warm-up | **Looser, in its limit and its seeds.** It bounds only the expected finish, and no answer or recovery |

### As strict, or stricter

| test | why |
|---|---|
| `bypass`: the two on a checkpoint's width | A checkpoint's attempt can now differ in width from the latest only if its report comes late. The one test covers that, from both sides and under a new leader |
| `bypass`: `…memory_for_only_one_attempt`, `after_one_false_alarm…`, `an_attempt_that_refuses…` | The first demands an earlier start, and the second the very same attempt. The third keeps its expected superstep |
| `restarts::nodes_that_were_stopped_together…` | A node that is held back shows as `joining`, so `up` tells them apart |
| placement: `a_node_that_holds_nothing…`; `layouts_outlive_a_leader` | The same assertions, on a ring with no spare and with one part fewer in the set-up |
| the simulation's `seats` and `cramped` | The first counts a node that builds twice. The second has only new names |
| the other `real_nights` | No limit or seed changed. Without stolen time the new formulas for computing and building give the old figures. The slow machine is one that computes again |
| betweenness: `footprints`, `narrowing`, the withdrawn job, the size of checkpoints, the backward pass | Wider rounds take more sources, or a denser graph, to reach the same cases. The bounds are the same, and the withdrawal still has four supersteps |
| `inheriting`, otherwise | It also compares both copies of each block, and the counts of links and rows. Two pieces are no longer taken away from a load, since it does not read them |
| the simulation's `nights` and storms | The same seeds, limits and order of random draws |
| `dividing::more_groups_are_not_formed…` | It follows a break-even point of the costs, and is no fault test. Its three cases now leave 30 s open, not 10 |
| `identity`, `grants`, `repeated_loads`, `away`, `doubt` | Each refusal is still demanded, of a user who may see the snapshot. `names.rs` has the two tests of a renamed snapshot, less one check: that a user's grant does not open the operator's namesake. `a_user_grants_and_revokes_only…` has that for different names |
| `test_snapshot_names_leak_and_squat.py` | No longer an expected failure, and the load must succeed |
| `groups::a_pass_whose_checkpoint_is_too_wide…` | Each piece of the pass that saved must still resume from superstep 5, and no other restart is allowed |
| `large_groups_leave_the…spares…` | It no longer names the groups' sizes, but demands the same ones after the loss, and says who the spares must be |
| `at_a_tenth_pagerank_runs_beside…` | It lost its check of full turns for a while, and has it back with another |
| `load_records::no_leader_asks_for_a_users_load…` | The load is now asked for, and must be in its user's name. A test of real processes has other roots refuse it |
| `dealing`: `passes_are_not_cut…`, `memory_that_only_buys_speed…`; `leiden`'s bytes an iteration | They follow wider rounds and two more supersteps, with the same bounds. None has a fault |

### One more with wide rounds

`passes::the_footprint_is_within_a_fifth_of_what_a_pass_holds` is no fault test, but its workload changed after it had failed. Its two betweenness jobs had 8 samples each, which filled a round of 16 lanes.
A round now has up to 64, so they have 32 each, and the bound of four fifths is the same. With 8 they use 46% of their reservation, and with 16 they use 75%. So a small betweenness pass now reserves about twice what it uses.
An independent reader calls this **looser**, since no test now bounds what a small pass reserves. For 8 samples on 2e9 edges and 8 nodes, `estimate` rose from 14,566 to 17,409 MiB.

## A check of the simulation, and a test of full disks

| test | change | why |
|---|---|---|
| `check_snapshots` | It leaves out files that a disk has deleted, also where a power loss would bring them back | [It called deleted garbage a piece with one copy](bugs/stopped-load-leaves-a-piece.md). A needed copy that has been deleted now counts for nothing, which is stricter |
| `a_job_waits_while_another_program_has_filled_every_disk` | It is no longer expected to fail. Its nodes now report that they have no room, and the job must end once they have some | [Without that report](bugs/full-disks-fail-a-sound-job.md) its events are those of a job that itself fills the disks, which must fail |

## Since 54162d8d

An independent reader, who wrote none of these changes, compared each changed or deleted test with the one before, as far as `5b27e9ff`. The tests were read, not run. Only the replaced test of pulls has another limit.

| test | verdict |
|---|---|
| `check_snapshots`, with `kept_stock_of` | **As strict.** A copy must still be durable, and must now also be undeleted. A piece that is gone from every disk is no longer seen. Before, it was seen only if just one deletion was durable, and the answers show such a loss |
| `a_job_waits_while_another_program_has_filled_every_disk` | **Stricter.** It used to be expected to fail. It keeps its 600 s, runs on 2, 3 and 12 nodes, and demands the reason and the job's end. Nodes that say they have room are no longer its case, and there the job fails. On three real nodes, four jobs waited for 100 s and ended 2 s after there was room |
| `the_shards_of_a_large_cluster_do_not_queue_at_the_same_holders` | **It was deleted with nothing in its place.** The test beside it had one asker, and would have passed with every node beginning at the same holder. `the_nodes_of_a_large_cluster_do_not_queue…` now has 256 askers and checks the order of answers. A question may wait twice as many turns as are asked at once, where it was three times. That is now 64 and was 8, so the longest wait allowed is 128 answers and was 24. It is as strict for the new design |
| `rows_go_on_being_asked_for_twice…` | Moved, with the same figures |
| publish's tests of frozen and killed publishers | **Stricter.** They run in two more stores, with the same calls, bound and assertions |
| `cramped_storm` | Its limits were raised on a branch, and put back before the merge. The file is unchanged, and the four seeds that failed are now a test |
| the simulation's `check_result` | The same checks, now also of a result's pieces |
| the modelled nights | The limits and faults are the same. The model now charges once for PageRanks that share a lane, as the engine does, so its nights have less work |
| `a_sum_that_has_stopped_at_the_largest_float…` | No fault test. Its code has gone, and two tests in `test_extremes.py` have the refusal and the job that must be spared. None has two pairs whose weights only together come to the largest float. A real cluster answered that rightly |
| `footprints::every_kind_of_job` | It passes over `rows`, which has no program for the engine. Every earlier algorithm is still demanded |
| `test_rows.py`, which is new | It leaves wide decimals out of `avg` and `stddev`, since its comparison goes by the result's size and the promise by the terms'. That is fair, but its random jobs do not cover those. 1,451 frames of 34 digits that cancel were within the bounds of exact fractions |
| `the_path_to_a_source_of_cycles…`, `no_url_is_taken_for_a_local_folder` | They follow `origin` and `gs://`, and keep each refusal that still holds |

## Since 3bf79c57

An independent reader, who wrote none of these changes, read every line that was changed or removed in a test, as far as `3b11cac8`. No test was deleted, and no limit or seed changed.

| test | verdict |
|---|---|
| the audit's `lose_all_power_after_load` | **As strict.** It could not end, since it asked nodes with no leader for columns that they make on demand. It now demands every stored piece on two machines, where it took a sample of 100. A piece that was on no disk before the cut escapes that search, but not the later batch on the snapshot |
| the audit's `try_leader` | **As strict.** It passes over a coordinator that gives only the two open gauges. Any other answer to a wrong token is still a trespass, and a leader must still decide |
| `footprints`, and two tests in `tests/api/limits.rs` | **As strict.** A peak below the reading before it counts as no growth, where the subtraction overflowed. The bounds are the same |
| the end of the simulation's `question_storm`, which is new | **As strict as its first version,** which took unread rot and a lost machine for one loss. The second took away only the rotten machine, which was looser. The third waits for the scrub, and takes away any machine |
| the simulation's shapes, and the patterns of three planted bugs | The same values, written once, and the same bugs in the code as it now stands |

## Since 73052adc

An independent reader, who wrote none of these changes, read those of `970ce915` and `514f5539`. Nothing was run. No limit or seed changed.

| test | verdict |
|---|---|
| the audit leaves the first fault of a round until the users' jobs have ended | **Stricter, with less variety.** No fault is shorter or rarer, and no rule changed. In at least 40% of the rounds of several faults, all used to be mended in one instant. There the first is now mended alone and after the recovery, so two machines return together, or one in mid-recovery, only in the other rounds |
| the simulation cuts the frames of a slow connection into chunks of one second | **As strict.** It removes a silence that TCP does not have. In `--loading` it changes only frames of over 2 MB, whose seeds would replay differently |
| `--loading` compares each commit with the disks | **Stricter.** As read, it took the fullest copy for whole, so two equally short ones passed. It has since been given the catalogue's count of pieces |
| the planted `early-acknowledgement` and `reroute-stores-nothing` | The same audits must find the same breaches. Each now also has the leader trust its plan, since it would otherwise stop the bug |
| the coordinator's rig, and the storage's test of uploads | **Stricter.** The rig reports what it puts on the disks, and nothing else is credited |
| `a_load_outlasts_both_its_leader_and_its_client` | **It had become looser,** since a shared helper swallowed a refusal that may pass. Any refusal fails it again |

## The fixture of 0.2.0, once amounts in text were decimals

Its snapshot `ledger` has floats, since that release read them so. `verify` now reads the same file as decimals, and rejected the stored sums for their type. The test gives it `--type amount=float` for that fixture alone,
which is the changelog's step. Every stored and fresh row is still compared.

## Keepers that lack the stamp

`keepers_that_were_let_in_before_the_loss_was_noticed_still_give_the_write_back` lost its batch on seed 4, after other mends had moved the timing. The scenario takes the batch's stamp from the three keepers of five nodes, on the premise that another node has it.
On that seed the keepers alone had confirmed it, so the scenario erased every witness, which is [beyond the assumption about disks](bugs/voters-beyond-assumptions.md).
It now lets the world run until another node has the stamp. That takes no step where the premise held, and the seeds, the fault and the assertion are the same.

## With the shared connection and the mends beside it

Someone who wrote none of these changes read each.

| test | verdict |
|---|---|
| The simulation's `links.rs` breaks the connections of calls, where it waited for idle ones to expire | As strict |
| Simulated connections with their own bandwidth have a send buffer of 32 KiB | The same assertions, but **a kinder model** for `silences.rs` and `loading.rs`. Real sockets can queue far more ahead of a ping |
| The coordinator's rig answers the probes that the leader orders | Acceptable, since `busy.rs` has unanswered ones. `a_late_probe…` now has a probe that succeeds and later fails, and lacks the case of a missing one |
| A job that gets nodes killed is blamed at the third kill, and not the first | Weaker than the expected failure that it replaces, and exact for the new rule |
| The tests of racks at a cluster's founding | Stricter |
| Scratch files count against nobody's quota, where an expected failure charged their user | **Another promise.** Nothing shows that a real node reports them |
| The harness of loads compares links where a shard has self-loops; a refused `rerun` fails | As strict, but loops are only counted |
| The set-up of `keepers_lack_the_stamp`, and `--type amount=float` for the fixture of 0.2.0 | As strict |

Three were changed afterwards, and nobody else has read them. Two tests in `inheriting.rs` expected a segment that is mostly dead to be inherited, which was the bug. For the same reason the sliding window in `tests/cluster/like.rs` has six days and not three, and still expects all that was read before to be skipped.
The rig of passes gives the reference the distinct edges that its layouts have.

# The audit, without its excuses

**Problem.** The audit kept every rule at `9fc7536`, while a review wrote 85 reproductions of bugs. Its checker excused what nothing promises to excuse,
and it lacked the faults and the graphs behind those bugs.

## The exemptions

| it was | it is |
|---|---|
| Any two overlapping faults, or one full restart, excused failed jobs, lost checkpoints and lost results | The audit reads the tables of the packs on every disk four times a second, and records when each process was dead or stopped. An excuse needs two machines' copies of one shard of that very object to be gone at one moment. Nodes that return all together were never gone. A job's failure is excused only if it names a loss |
| The client repeated `unavailable` for 300 s, and no try was judged | It still repeats, so that the run goes on, but each try is judged like a `lost`. "Cannot reach the cluster" needs every coordinator to have been out of reach. A repeat no longer excuses a `conflict` |
| A job that was rerun was exempt from the rule on checkpoints | What came before the rerun and what came after it are judged apart |
| A silent machine, and any that had been wiped, counted as a copy | It counts only if that shard was on its disk during the search, or until the audit destroyed it |
| No progress was demanded under lost packets, resets or a full disk | Unless it strikes upon another fault, each stays until a new load and two new jobs have ended |
| The count of groups was the report's, which the leader's plan caps | The groups that ran at once are counted in the timeline too. Passes that began before the nodes changed are left out, as [groups.md](../docs/groups.md) allows |

`audit/test_excuses.py` has a record for each.

**Two exemptions stay.** `lose_replies` cuts every answer of the leader to every client short, so no client could see any progress. And while all nodes are away
`stored_on` is empty. It names the machines that are known to have the output, and the result is not called lost meanwhile.

**Where the evidence is loose.** Clients are not told a checkpoint's name, so it is known by its superstep, and another pass's at the same superstep could stand in for it. For a split
job any later one could. A copy that a node has dropped stays in its pack's table until the pack is rewritten. It is taken for a copy until then, and for that reason
a third copy on a sound machine does not undo an excuse. A machine under a fault of its network counts as out of reach for the whole fault.

## New faults

[The audit's page](../audit/README.md#running-it) lists the families `failing_disks`, `half_leaders`, `half_machines`, `pairs`, `clocks`, `late_nodes` and `widths`. They are new families so that
the seeds of the old ones deal the same faults as before. All but the last two stay until a new load and two new jobs have ended.

The families `mistakes`, `waits` and `costs` are three ways in which a user harms others by legal requests: an error that spreads beyond its job, work that never
leaves, and a request that costs far more than its size. The rules on failed jobs, memory and deposed leaders judge the first and the last. `everybody_gets_a_turn` judges the second.

## The planted bugs

- **`stale-labels`** puts back the bug of `fd78bde`. A band in which every vertex has two edges did not show it. One of 100,000 edges from random vertices, with 400,000
  random edges that the filter removes, showed it in four jobs of four in groups of two nodes, and in none of four on all four nodes. With `--habits components` the audit found three
  wrong answers in 39 s.
- **`swapped-width`** has each attempt overwrite the pass's width, and takes the width out of the label. `pause_then_kill` gets a pass of width 64 a second attempt of width 16, and the audit
  finds that 19 jobs lose their checkpoint. For a while it missed, because the fault left two things to chance. The paused machine's two roomy partners could form a group and take the pass at its
  full width. And a pass of 32 lanes or fewer may fit the small group too. Now no two machines have room for 64 lanes, and the fault drafts its searches again until the timeline shows a pass of 64 and
  a second attempt in a smaller group. It then found the bug in four strikes of four, and nothing in two against the sound build. Those were debug builds on a busy host. A wrong answer needs a checkpoint at one exact superstep. We tried to aim at that with a rehearsal, and
  missed in four runs, so the fault aims at the loss, which any checkpoint shows.

## What it found

[A leader whose own link reset connections kept the lead](bugs/leader-with-resets-keeps-lead.md), and no work got done. [A load was refused when nodes booted late](bugs/late-nodes-refuse-load.md).

Against `9fc7536`, `mistakes` and `swollen_footer` showed 122 failed jobs of an honest user, a replaced export and a coordinator of 2.9 GiB.

The new checker was itself wrong once. It can excuse a result only if it knows the name of its output, which a thread asked for in the background. On a starved host that
thread fell behind, batches were removed first, and 505 sightings during the loss of three machines went unexcused. Every result is now named before it is removed.

It was wrong again about `mount_late`. Two jobs were done on two disks, the audit unmounted one of those, and the checker blamed the nodes that it had started on the empty mount
point for having no copy. The audit now records which copies its own change of mounts has hidden. They count as those do that it has destroyed: only if it saw them, and only
until `status` says that no copy is missing.

And once a machine lost power 90 ms after a job was done, before the audit had looked at its disk. The copy was there when the disk could be read again, while its node was still dead. Such a copy
now counts from the moment that the node stopped, and the audit looks at a disk as soon as its power is back.

A reading then found three more ways in which `done_means_on_two_machines` could blame a sound cluster. Each is closed by evidence, and has a record in `audit/test_excuses.py`.

| the false alarm | the evidence now |
|---|---|
| A copy is stored after the last look, `hide_disk` or `rename_folders` hides it, and its node is slow to answer | The audit keeps the folder open, as the node does, and goes on reading it. One more look before the fault would still have left a gap |
| A shard leaves a disk, returns, and the power fails before the next look. Only a node's first copy counted from when it stopped | That rule is gone. Every copy counts from its pack's `ctime`, but never from before a look that did not find it. Nobody looks while a disk is remounted or an old one is copied back, when half a pack could be taken for an empty one |
| A copy moves from a node that is yet to be asked to one that has been, or that has only just joined | A search that finds too few asks again wherever a disk has the shard. A late answer counts only if a node that was asked afterwards, on a machine that counts for nothing else, had the shard on its disk from the search's start until the new one did. A node that was never asked may have had it from the start itself. So a second copy that is written late is still a breach |

The last rests on packs' tables, which list a dropped copy until they are rewritten. A repair that lands during the search, beside such a table, would pass for a move.

**One fault was wrong, too.** `stutter` gave a node 10 ms in each 760, by the clock. On a host with over 200 runnable threads that node sent nothing for 3 s and was evicted, in two strikes of three,
which `a_slow_machine_stays_up` forbids. We read the kernel's account of the thread that sends heartbeats. It spent most of such gaps in a run queue, and in the four of 81 in which it sent nothing it had run for
0, 0.1, 2.4 and 4.8 ms. After three of those in a row a node has been silent for the failure timeout, and evicting it is what is promised. So a gap now lasts until that thread has run for 10 ms or has nothing to do. On a quiet
host that is the same fault, and the rule is unchanged. In six strikes, with up to 248 runnable threads, no node was evicted. Nine gaps of 106 still seemed to pass in silence, but never two in a row. Heartbeats share their thread with the node's other sockets.

## Hoarders and other programs

- `race_quotas` sends batches, reruns and loads that each fit a small quota, eight at once, and `nobody_passes_their_quota` counts what the user then holds.
- `fill_etcd` has two users keep megabytes until they are refused, and rerun them six times. With `--etcd-mib 128` they kept 29 MiB and wrote 174 more. Each member of etcd took up to 1.6 GiB of memory. Against `9fc7536` etcd fills, and nobody leads again.
- `kill_leader_over_kept_results` kills the leader's machine while 4,000 results are kept. That shows progress, but is far too few to bring [the old bug](bugs/kept-results-depose-leaders.md) back. The next section has a fault that does.
- `restart_beside_memory_kills` restarts five nodes in turn under a job with no checkpoint, and raises the count of out-of-memory kills each time. It lays a copy over the kernel's counters, since a real kill would show on the whole host. Against `9fc7536` the job fails.

Each was run once, and every promise was kept. None is in `scripts/test`.

## The faults that it lacked

Three needed another testbed or a starved leader. Three more bugs had a fault of their kind that could not show them: the load under `fill_disk` and `crash_loop` is too small to spill or to
outlast a node's life, and no drain was awaited while its node stayed dead. [The audit's page](../audit/README.md#running-it) has the flags. None is in `scripts/test` or among the default kinds.

Each fault was run against release builds of both commits, on a host with 200 to 400 runnable threads. At `bd6c504` every promise was kept.

| fault | at `9fc7536` |
|---|---|
| `fill_catalogue_disk`, `fill_catalogue_disk_and_restart` | Nobody leads again, and `rm` and `status` get no answer |
| `restart_ray`, `kill_ray`, with that commit's Python package | The work goes on, but the node has not returned after five minutes |
| `kill_ray_under_coordinator` | The coordinator never returns |
| `kill_nodes_under_starved_leader` | One event makes 2.1 million allocations, and the leader falls 4 s later. With one result instead of 10,000 it stood in two strikes of two |
| `fill_disk_under_spilling_load` | The load is refused: "a scratch file failed" |
| `crash_loop_under_long_load` | The load loses ground 53 times and has not ended after five minutes. In another run it ended by luck at its 35th attempt, so a new rule counts the setbacks |
| `die_while_drained` | `drain --wait` has not returned after five minutes |

- **The full catalogue** has the only new excuse. A new batch, load or rerun may be refused for want of room, as [backup.md](../docs/backup.md) says, from when the disk is filled until a batch is accepted again.
  Whatever is freed is filled at once for over 10 s. Then the filler stays, and only the removal of three snapshots makes room.
- **Under Ray** the audit starts only Ray, in each machine's namespace, and finds Phantom's processes by their arguments. It cannot learn their exit statuses, so it allows no exit.
- **The leader is starved** by stopping it for about 98 ms in each 100, which needs no busy core. Time in a run queue does not count as running. No test on real processes keeps 120,000 results.
- **Wrong guesses.** A load of 3e7 edges on 3e5 vertices met the full disk with a shard, not a scratch file. And `9fc7536` got its load past a crash loop if kills did not wait for a job to be done, or if the load left the jobs no memory.

## A second reading

Four changes to tests were read by someone who had not made them.

- **Naming results before `rm`** changes no rule. A name excuses nothing by itself, and a done job that has no manifest now counts as stuck.
- **`hang_disk`** demands a load and two jobs besides all that it did.
- **Load and export roots** admit one folder, and a load from outside it must still be refused. But that load named the cluster's secret, which is no table, and so would have failed even if it had been read. It now names a sound table.
- **`a_leader_offers_the_lead_if_the_sessions_of_most_machines_keep_breaking`** had come to ask only `keeps_losing_sessions`, so its three negative cases no longer ruled out an offer for another reason. It asks both again.

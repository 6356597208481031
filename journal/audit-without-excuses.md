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

[promises.md](../docs/promises.md#running-it) lists the families `failing_disks`, `half_leaders`, `half_machines`, `pairs`, `clocks`, `late_nodes` and `widths`. They are new families so that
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

**One fault was wrong, too.** `stutter` gave a node 10 ms in each 760, by the clock. On a host with over 200 runnable threads that node sent nothing for 3 s and was evicted, in two strikes of three,
which `a_slow_machine_stays_up` forbids. We read the kernel's account of the thread that sends heartbeats. It spent most of such gaps in a run queue, and in the four of 81 in which it sent nothing it had run for
0, 0.1, 2.4 and 4.8 ms. After three of those in a row a node has been silent for the failure timeout, and evicting it is what is promised. So a gap now lasts until that thread has run for 10 ms or has nothing to do. On a quiet
host that is the same fault, and the rule is unchanged. In six strikes, with up to 248 runnable threads, no node was evicted. Nine gaps of 106 still seemed to pass in silence, but never two in a row. Heartbeats share their thread with the node's other sockets.

## Hoarders and other programs

- `race_quotas` sends batches, reruns and loads that each fit a small quota, eight at once, and `nobody_passes_their_quota` counts what the user then holds.
- `fill_etcd` has two users keep megabytes until they are refused, and rerun them six times. With `--etcd-mib 128` they kept 29 MiB and wrote 174 more. Each member of etcd took up to 1.6 GiB of memory. Against `9fc7536` etcd fills, and nobody leads again.
- `kill_leader_over_kept_results` kills the leader's machine while 4,000 results are kept. That shows progress, but is far too few to bring [the old bug](bugs/kept-results-depose-leaders.md) back.
- `restart_beside_memory_kills` restarts five nodes in turn under a job with no checkpoint, and raises the count of out-of-memory kills each time. It lays a copy over the kernel's counters, since a real kill would show on the whole host. Against `9fc7536` the job fails.

Each was run once, and every promise was kept. None is in `scripts/test`.

## What the audit cannot do

| fault | why not | where it is tested |
|---|---|---|
| a full disk under the embedded catalogue | The audit's three coordinators share etcd, and its faults and rules count on that. An embedded catalogue has one coordinator | on real processes, `a_cluster_whose_disk_is_full_starts_and_removes_its_results` in `tests/cluster/disks.rs` |
| Ray restarts on a host | The audit starts and watches every process itself, and under Ray the actors do | on real processes, `tests/known_issues/test_ray_host_never_returns.py` |
| 120,000 kept results | They take over 20 minutes to make, and the audit lists all jobs several times a second | only in the state machine, by `no_event_looks_at_every_shard_of_every_kept_result`. No test on real processes keeps so many |

## A second reading

Four changes to tests were read by someone who had not made them.

- **Naming results before `rm`** changes no rule. A name excuses nothing by itself, and a done job that has no manifest now counts as stuck.
- **`hang_disk`** demands a load and two jobs besides all that it did.
- **Load and export roots** admit one folder, and a load from outside it must still be refused. But that load named the cluster's secret, which is no table, and so would have failed even if it had been read. It now names a sound table.
- **`a_leader_offers_the_lead_if_the_sessions_of_most_machines_keep_breaking`** had come to ask only `keeps_losing_sessions`, so its three negative cases no longer ruled out an offer for another reason. It asks both again.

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
- **`swapped-width`** has each attempt overwrite the pass's width, and takes the width out of the label. When it was written, `pause_then_kill` got a pass of width 64 a second attempt of width 16,
  and the audit found that 19 jobs lost their checkpoint. **It misses the bug now.** In two strikes of two the second attempt also had width 64, and a third, with 48 MiB on the small
  machines, missed too. With 40 MiB the graph does not load. The fault needs a new aim, and until then `scripts/plant-bugs` reports this bug as not found. A wrong answer needs a checkpoint at one exact superstep. We tried to aim at that with a rehearsal, and
  missed in four runs, so the fault aims at the loss, which any checkpoint shows.

## What it found

[A leader whose own link reset connections kept the lead](bugs/leader-with-resets-keeps-lead.md), and no work got done. [A load was refused when nodes booted late](bugs/late-nodes-refuse-load.md).

Against `9fc7536`, `mistakes` and `swollen_footer` showed 122 failed jobs of an honest user, a replaced export and a coordinator of 2.9 GiB.

The new checker was itself wrong once. It can excuse a result only if it knows the name of its output, which a thread asked for in the background. On a starved host that
thread fell behind, batches were removed first, and 505 sightings during the loss of three machines went unexcused. Every result is now named before it is removed.

**One objection is not settled.** `stutter` gives a node 10 ms in each 760. On a host with over 200 runnable threads, that node sent no heartbeat for 3 s and was evicted before it
was named as slow, which `a_slow_machine_stays_up` forbids. Work went on, and no answer was wrong. Making sure that the node's threads had a processor in each gap did not
end that, so the fault is as it was. It has not been run on a quiet host since, and `half_machines` is not in `scripts/test`.

**What the audit still lacks:** a hundred thousand kept results, a full disk under the embedded catalogue, another program's out-of-memory kills, Ray, and users who fill etcd or pass their quotas.

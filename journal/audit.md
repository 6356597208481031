# The audit

The engine's own tests share its authors' assumptions. The audit was written from the requirements, the documents
and the program's behaviour; engine sources were first opened after the checker was finished, to plant bugs.
[docs/promises.md](../docs/promises.md) has the promises, and [audit/README.md](../audit/README.md) the method. Its one shared part is `phantom verify`.

Unless said otherwise, runs on one host used a 32-core virtual machine that was busy with other work (load average 80 to 180), a graph of
40,000 edges, and disks in memory.

## Decisions

- **Recording and judging are apart.** Clients only write down what happened, so a failed run can be checked again,
  and each rule is tested on a made-up record (`audit/test_promises.py`).
- **Ask the nodes, not the coordinator.** An output that is acknowledged 200 ms early is lost only if a disk dies in
  those 200 ms. Asking the holders for a part the moment a job is done found that bug within five faults, and
  no output was lost in that run: checking for losses alone would have passed it.
- **Leave some faults in place.** A nemesis that mends every fault after a few seconds passes a system that merely
  waits. A fault that strikes alone stays until a new job has ended, except packet loss, resets, a full disk and
  the death of everything.
- **Python's standard library only,** so that it runs on a machine with nothing installed, and shares no client
  code with what it audits.

## Planted bugs

Commit 9c2b293 with each patch of `audit/planted`, and `python3 -m audit run --seed 1`.

| patch | faults | verdict |
|---|---|---|
| `resent-messages`, the control | 5 | every promise kept |
| `no-deduplication` | 5 | 108 wrong answers |
| `early-acknowledgement` | 5 | 5 of 38 searches found a done job's part on one machine |
| `no-fencing` | 17 | 7 of 12 rules broken: accepted jobs vanished, ids were used twice, outputs were lost |

`no-deduplication` also keeps repeats out of the barrier's count of batches, which is a second defence. `no-fencing`
removes two fences at once, so it does not show that the audit would notice the loss of the nodes' fence alone.
No missing fsync was planted.

## First runs, and what they found

| seeds | faults | jobs done | downloads | verdict |
|---|---|---|---|---|
| 1 | 8 | 1,318 | 2,635 | kept, but repair was slow |
| 2, 3, 4 | 210 | 21,361 | 42,464 | no wrong answer, nothing lost; alarms in 2 and 4 |
| 5 | 70 | 5,153 | 10,293 | the same alarm as 4 |
| 2, 4, after the audit was mended | 100 | 7,690 | 15,344 | every promise kept |

Seeds 1 to 4 first ran on a working build from shortly after 2b0790c, and the last two rows on 58835f5.

**In Phantom: removing jobs starved repair.** Refilling one emptied node with a few megabytes took 54 s, all of it
with one copy. Whenever a client removed an output that was on a node's list, that node's whole repair failed and
paused. Mended in c169dce.

**In the audit, twice.** Both were replaced in a823c6e, which was reviewed by someone who did not write it. The
checker did not change.

1. A paused node died of SIGHUP when the shell that had started the audit ended. Processes now have sessions of
   their own.
2. Jobs showed `both copies … are lost or down` for a moment, with one machine under a fault. The fault was random
   resets on the leader's machine, which end *every* node's session; the audit had counted one machine. It is now
   two faults: the same one, counted against all machines, and one that spares others' sessions and is held to the
   bound of one. The outputs were intact. Still, a client can see that message while no disk is down, because a
   node's copies stop counting the moment its session ends.

## On real machines

Eight virtual machines of 4 cores (AMD EPYC), each with a node; three also had a coordinator and a member of etcd.
A ninth ran `python3 -m audit clients --seed 101 --edges 2000000 --seconds 570`. TLS and routed messages were on,
and the failure timeout was the default. The build was a working one from about ec6b3d5, **before the last fixes**.

| faults | |
|---|---|
| power loss that drops unsynced writes | 4 of one machine, 3 of all eight at once |
| destroyed, and later replaced by an empty one | the leader with its member of etcd; then, once no copy was missing, its neighbour |
| partitions | one machine; one machine one way; one link one way; three machines from five |
| slow disk | 100 operations and 5 MiB a second, ending in one of the power losses |
| pauses of 12 s | 2, one of the leader |

All 16 struck during a batch, and one during a load. 4,030 jobs were done, 29 of them resumed from a checkpoint, and
8,060 downloads were right and unchanged. No rule was broken. The loss of both copies was not tried there.

## On the first complete version

Each seed is one cluster: `python3 -m audit run --out DIR --seed S --faults N`, six to eighteen at once on the one
host. The first two rows were built without LTO at `opt-level = 2`.

| commit | seeds | faults | at the leader | in a batch | in a load | jobs done | resumed | downloads | verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1e71561 | 11–18 | 8 × 65 = 520 | 279 | 517 | 53 | 32,552 | 706 | 64,951 | every promise kept |
| 8ef459a | 21–30 | 10 × 51 = 510 | 271 | 503 | 55 | 33,797 | 820 | 67,222 | every promise kept |
| a11acab | 31–36 | 6 × 21 = 126 | 62 | 125 | 15 | 9,334 | 150 | 18,596 | **one false `stored_on`**, seed 33 |

No run had a wrong or partial answer, a lost or changed output, or a stuck job. Each row met all 21 kinds of fault.
In the second, 414 jobs failed: 404 had been given an unknown source, and 10 ran on the snapshot that each run
destroys at its end. The 500 faults were not repeated on a11acab, which adds a fix to `drain`; the audit did not yet drain.

**In Phantom: `stored_on` left out machines that were reconnecting.** In seed 33 the leader's machine was paused for
5.5 s while both other coordinators were out, so it woke still leading. Every other node's session had ended, and one
reply to `jobs` showed 574 done jobs as stored on that machine alone. The next reply, 0.2 s later, had them on five
machines again, and every output was intact. But only one machine with nodes had been struck, and a script that
checks `stored_on` would have been misled. 1e71561 gave such nodes time to return before anything is called lost;
`stored_on` needed the same, and got it in c3efe3c. The unchanged audit then passed seed 33, at aa2cb7c. A seed does not
fix how processes interleave, so that overlap is now also a fault of its own, `pause_lone_leader`.

`scripts/plant-bugs` at 8ef459a passed the control, and found 82 wrong answers without deduplication and 13 parts on
one machine with early acknowledgement. Its last step, `no-fencing`, was stopped for lack of time, so that result
is the earlier one.

## What the audit could not have seen

The promises were listed again, from the documents alone, and each was held against the checker. No rule was loosened,
except that a coordinator may exit while its catalogue has been put back, as it must, and the drain of a dead node may be
refused for a time. Someone who did not write the changes reviewed them, and left two soft spots: any exit of a coordinator is
excused in that time, a panic too, and a reused key that meets only 503s passes untested.

| gap | now |
|---|---|
| It never added or drained a node | It drains live and dead nodes and adds a machine, while others fail. The disk is deleted as `drain --wait` returns, and both copies of every part of an output are then looked for |
| The loader never moved a vertex: on 7 nodes it did not at 1e6 edges, and not always at 3e6 | A graph of 5e6 edges takes a tenth of the batches and loads, and every third night. The small ones stay, because they give more jobs for each fault |
| Jobs in a batch seldom resembled each other | About one drawn batch in four is twins that differ only in `damping`, `iterations` or `k`, with all core numbers among them |
| Every node had one thread | Three of seven have two |
| A job could start again unseen, by leaving `resumed_from` alone | `checkpointed_superstep` may not fall |
| Nothing aborted, and etcd never went back | `crash_node` and `old_catalogue`. A job that is blamed for crashes is never excused |

| commit | seeds | faults | jobs done | verdict |
|---|---|---|---|---|
| aa2cb7c, then 112eb73 | 41, then 42 and 43 | 92 | 8,865 | every promise kept, but repair was slow |
| aa2cb7c | a trial of the clients, with 16 nodes on loopback | 2 | 545 | every promise kept |
| 112eb73 | 44, only `crash_node` | 10 | 853 | **two jobs lost a committed checkpoint** |
| a456d14 | 44, the same | 10 | 658 | every promise kept |
| a456d14 | 45; 46, only pauses, cuts, silent crashes and drains | 49 | 4,742 | every promise kept |
| f5acfbf | 47, 48 | 50 | 4,947 | every promise kept |

Seeds 41 to 44 had a large graph of 3e6 edges. Seed 43 ran with `--routing auto`, and 45 with `combining`.

**In Phantom: isolating suspects threw their checkpoint away.** One node aborted again and again, so the jobs of a shared pass
were each run alone, from superstep 0, though both copies of their checkpoint at 72 were sound. Since dd2fd51 such a pass
stays whole until the crashes have followed it to a second machine. After that the checkpoint is still given up, as
[recovery.md](../docs/recovery.md#work-that-crashes-its-nodes) says.

**In Phantom: repair stalled again.** In seed 43 `under_replicated` stood near 3,200 for 35 s after a wipe, so some outputs
had one copy for a minute. That breaks no rule, and was seen only as a gap between faults. The guess, from warnings in
the log, was that a removed output had paused repair once more. The cause was thousands of deletions of spare copies
queued ahead of the fetches. Mended in a456d14.

`scripts/plant-bugs` ran to its end at 9d1715d. The control passed. Without deduplication there were 92 wrong answers, and with
early acknowledgement 32 breaches of the rule of two machines. Without fencing, 8 of the 12 rules broke within two faults.

## After the last fixes

The release build of 57d4b43, with new seeds, and TLS and routed messages on. Drains and new machines are not counted as faults.

| | faults | at the leader | in a batch | in a load | nights | loads (placed) | jobs done | resumed | downloads | verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| one host, seeds 101–120 | 519 | 280 | 500 | 88 | 142 | 929 (107) | 43,915 | 829 | 87,542 | every promise kept |
| eight machines, seed 201 | 20 | 10 | 19 | 1 | 11 | 69 (8) | 3,343 | 59 | 6,686 | every promise kept |

Each ran once. There was no wrong or partial answer, no output lost or changed, and no job stuck.

**One host:** `python3 -m audit run --out DIR --seed S --faults 28`, two at a time on each of ten virtual machines of 8 AMD EPYC
cores. Seeds 117 to 119 had `--routing combining`, and 120 `auto`. Each of the 25 kinds of fault struck at least 20 times, and 61
nodes were drained. A night's 200 jobs shared 18 to 44 passes.

**Eight machines** of 4 cores had two nodes each, with `--routing grid` and the default failure timeout. Three also had a coordinator
and a member of etcd. A ninth ran `python3 -m audit clients --seed 201 --edges 200000 --large-edges 8000000 --seconds 570`. The 45
jobs that failed had all been given an unknown source.

| faults | |
|---|---|
| power loss that drops unsynced writes | 6 of one machine, one of them silent; 3 of all eight, the last during the final downloads |
| destroyed, and later replaced by an empty one | two neighbours in turn, each with its coordinator and its member of etcd |
| the leader's machine | paused for 12 s; killed; wiped |
| partitions | one machine; the leader; one machine one way; one link one way; three machines from five |
| slow disk | 100 operations and 5 MiB a second, through one of the power losses |

**Not audited:** faults while memory is short, more than 16 nodes, string ids under faults, and on real machines a drain or the
loss of both copies. Only one fault there met a load. No missing fsync was planted, so it is not shown that nine power
losses would find one.

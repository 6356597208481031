# Auditing groups, slow machines and chained jobs

Since [the last audit](audit-attacks.md) the engine was rewritten, and a pass can now outlive a machine that it stores on. That
is a new way to call a job done with one copy. This entry is how the audit was extended to it, by someone who wrote none of the
code. All runs shared a 32-core virtual machine with other work, at a load average of 120 to 400 unless another is given.

## Decisions

**Freeze the machine first, and lose it afterwards.** A reroute must catch a pass between its start and its commit, and the audit's passes
take milliseconds. Longer jobs would have to be sized for each build and host, and the reference would have to repeat them. So
the machine's nodes are stopped before the batch is submitted, on groups that an earlier batch has left. Every pass stores on that
machine, so none can end. And no part can be on it, which makes the rule exact: two copies *without* it. The general rule
must let a lost machine count as one holder.

**Groups are judged from outside.** No reply says which group ran a job. But a job that passes a barrier while a machine is frozen
is not in that machine's group, and must not be interrupted. The first rule counted instead: of five jobs on five groups, one may resume. A log then showed three
of them in one group, because other users kept the rest busy, so that rule could have blamed a sound build. It never did.

**Chains are verified link by link.** `verify` solves a job from the downloaded results that it uses, and each of those is verified
too. Solving the whole chain from the graph would let a rank within its tolerance fall on the other side of a filter.

**New habits must be asked for.** `--habits` leaves the workload of every earlier seed as it was.

**Slow disks are left out.** Throttling one takes a control group, which would outlive the audit's namespaces.

## What it found

Debug build of 04e4bc4, with `--large-edges 100000`. Each run was made once.

| run | verdict |
|---|---|
| each of the three losses under groups, 128 MiB, all habits | kept |
| `campaign` of seeds 1 and 2: `machines,power,kill_under_groups,slow`, 29 faults in all, 128 MiB, string ids, all habits | kept |
| `endless_jobs_in_groups` | **stuck** |
| `slow`, 2 faults | **a slow machine was shown as down** |

**One user could shut another out.** A batch that asked for another number of groups waited until all older jobs on its snapshot had
started. With 120 endless jobs in the queue, a job with `--groups 2` had not started after five minutes. Since 2e0eaea it waits for one.

**A stuttering machine was down for 0.4 s.** Its node ran for a tenth of the time, on a host with 600 runnable threads, and calls to
it did pass the 3 s timeout. A probe then failed, which counts as a cut link. It was named slow 2 s later. So the host had a part in
this, but it also showed that a handshake which the listener breaks off was reported as a wrong cluster secret. That
message has been mended. The check was left as it is, and did not object to any of the nine slow machines of the final audit.

**A lost machine interrupted every group.** This came up by chance, in a run with an unrelated planted bug. A pass of another snapshot
spanned all nodes, and one of its members reported the loss 2 ms before the leader saw it. The leader then stopped everything that
shared a node with that pass. It came up once more, and was mended by 091df8c.

## The planted bugs passed at first

Both new bugs went unnoticed in their first runs. The audit had taken it that groups stay after a batch, but only two idle snapshots
keep their layouts, and other users had pushed them out. The new groups could not be formed beside a frozen machine, so no pass was running when it
was lost, and the log had no reroute at all. The first row of the table above proves little for that reason. Now the machine is lost only once three of
the five jobs are running. Otherwise it is thawed, and the audit tries again.

| bug, in a debug build | before | after |
|---|---|---|
| `reroute-stores-nothing`, 2 faults | not found | 192 parts on fewer than two machines |
| `every-group-interrupted`, 3 faults | not found | 5 jobs of 5 resumed, each time |

Both were found again under the rule as it now stands. Of the older bugs, `no-deduplication` had gone stale though its pattern still
fitted: loads now take enough supersteps to meet it, and refuse the repeated message, so no job ever ran. It now spares loads, and gave 117
wrong answers. The other three were found as before, and the control passed.

Counting a report of outdated routes was not planted. Such a report is true: the parts were fsynced on two machines, of which one has been lost
since. A client cannot tell that from a machine that is lost a moment after the commit. A test of the coordinator covers it.

## The final audit

[The last section](#the-audit-of-7d6f0c8) has the commands and the counts: 194 faults on the release build of 7d6f0c8, with no wrong answer and no loss. The
leaders' logs show 200 reroutes. Two small breaches stand, and neither run was repeated.

- Seed 103 asked for five groups and got six. A plan that is repaired keeps the groups that stand and adds some for nodes that have returned, without
  looking at the number that was asked for.
- Seed 105 had 64 MiB, because `phantom estimate` asked for 54. That was a wrong guess: without `--jobs` its figure does not cover `communities`, which needed 74.

Not audited: slow disks, `export --join` and S3, the queries of `result`, more than 18 nodes, and graphs of more than 5e6 edges.

## The audit of `7d6f0c8`

Seven clusters of the release build, with TLS and etcd, each run once. They shared a 32-core virtual machine with each other and with
other work, at up to 1,316 runnable threads. They met 194 faults, 100 of them on the leader's machine, and 11 additions or drains
of nodes: all 51 kinds that the audit has.

**No answer was wrong, nothing acknowledged was lost, nothing was stuck, no process panicked, and no node passed its `--memory`.**
Five runs kept all 27 rules. Two broke one each, as told below.

```sh
python3 -m audit run --out DIR --habits groups,chains,exports --string-ids --seed SEED FLAGS
```

| seed | `FLAGS`, with `--large-edges 1000000` but for 105 | faults | jobs done | a node's peak, MiB | verdict |
|---|---|---|---|---|---|
| 101 | `--faults 40 --memory-mib 128` | 38 | 4,037 | 102 | kept |
| 102 | `--faults 45 --memory-mib 96 --kinds machines,power,groups_and_power` | 42 | 3,083 | 83 | kept |
| 103 | `--faults 22 --memory-mib 128 --kinds hostile,stranger,groups,slow` | 22 | 3,215 | 123 | **one group too many** |
| 104 | `--faults 34 --memory-mib 128 --nodes 3,3,3,3,3,3 --kinds machines,power,kill_under_groups,groups_and_power,slow` | 32 | 2,397 | 73 | kept |
| 105 | `--faults 20 --memory-mib 64 --kinds memory,kill_under_groups,groups_and_power,kill_machine,crash_silently,wipe,kill_coordinator,drain_node` | 18 | 2,445 | 61 | **two jobs refused** |
| 106 | `--faults 28 --memory-mib 96 --routing direct --kinds machines,power,kill_under_groups` | 26 | 3,481 | 80 | kept |
| 107 | `--faults 16 --memory-mib 128 --nodes 3,3,3,3,3,3 --kinds stranger,kill_under_groups,groups_and_power,slow,poison_catalogue,touch_what_is_anothers,endless_jobs,cut_off,kill_coordinator` | 16 | 2,685 | 85 | kept |

| what was checked | in all |
|---|---|
| jobs done | 21,343, of which 1,122 used others' results |
| jobs that resumed from a checkpoint | 183 |
| downloads, and exports, equal to the reference | 41,491, and 387 |
| loads | 381 |
| searches of the nodes for two copies of a part | 9,869 |
| parts found twice after a power loss, before any repair | 3,096 |
| jobs that kept their checkpoint through a power loss and two machines' outages | 18 |
| jobs in other groups than a lost machine's, none of them interrupted | 44, at 15 losses |
| slow machines named, and taken back | 9, in 2.1 to 10.6 s |

Both have been mended since.

- **A batch with `--groups 5` ran in six.** It was planned while three machines were down, and an earlier group counted again when its node
  returned. The scheduler now keeps no more standing groups than were asked for, and a test of the coordinator fails without that.
  Seed 103 was run once more with the mend, and kept all 27 rules through 22 faults and 5,006 finished jobs.
- **Two `communities` jobs were refused, since they needed 74 MiB.** The refusal is as documented. But the 64 MiB had been chosen because
  `phantom estimate` asked for 54, and its help said that this covered one job of each algorithm, where it covers the standard night's five. Given these jobs with `--jobs`, it asks for 73.
  Only the help was changed, so an estimate from counts can still be 1 MiB short.

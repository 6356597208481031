# Auditing loads that go on without a silent machine

After 481b9b3 the load, the choice of groups, betweenness and the probes were changed. An independent audit listed the promises afresh, read the changes, checked each
test that had been changed, and ran real processes under faults. [The last section](#the-audit-of-7e28879) has the commands and the counts.
The host was overloaded throughout.

## What the audit lacked

| new promise | what now checks it |
|---|---|
| Short pauses cannot restart a load for ever | `young_loads` pauses one machine, or each in turn, until a job is done. The leader works around a silent machine only if no heartbeat has been overdue for eight timeouts, so the fault first waits that long. A test of the coordinator allows one restart in forty pauses |
| A load in tight memory gives way to its jobs | The family `loads`, now also with 96 MiB. It had needed 8 GiB for any job to start early |
| A pass whose jobs take turns, and core numbers late in their peeling, resume | `kernels`. The audit's only narrow pass used to be cancelled, so its answers were never checked |

It still does not show [the stale labels of components](forests.md). We tried six sparse graphs of 4e4 to 1e6 edges, with 30 filters each, on the build that had that defect, and every answer
was right. So none was added. Only the engine's own test and the random nights guard against it.

## What it found

None of these gave a wrong answer. Each mend has a test that was seen to fail without it, except the threefold count of a filter's text.

| seen | cause | mend |
|---|---|---|
| A pause of 2.5 s failed a load, and would have failed its night | The load went on without the silent machine, did not fit on the rest, and was refused. Four nodes with `--memory 160MiB` and `--model chung-lu --edges 50000000 --vertex-count 400000` show it | A load that does not fit is tried again while a machine is only silent, or if the ring has grown. That wastes an attempt, but nothing tells the need beforehand |
| A node reached 130.3 MiB of 128, under filters of 1 MB | Fifteen passes of one user started within 0.3 s. A pass on the ring was let in by a free slot in *another* snapshot's group, of which it takes only a part. So there could be three for each node, and a test on eight nodes started 24 | Beside groups, the passes on the ring are also counted by themselves |
| The same | Preparing a filter takes several times its text, with no safe point. A pass also declared that text once, and holds it three times | The room is reserved meanwhile, and the text counts three times. The node's peak under that seed is now 103 MiB |
| A sound link "carried 0.0 MB/s" | A measurement that is cut short closes its connections. On a starved host the next one spent all its 0.2 s on handshakes, and so did the one after. The three strikes were therefore not independent. We found this by reading, and did not trace it | The 0.2 s begin when a call's worth of bytes has passed, or after 0.4 s. A link that is really slow passes that much almost at once, so it should be found as soon as before. Under seed 204 a capped link was named after 3.9 s without this, and 3.7 s with it. It was not timed alone on real machines |
| A lone job failed after a fault, although it fitted at a smaller width | A pass is now resumed if it misses the room by little. If it then overran, it was split, but a single job cannot be. It was tried again at the same width, and a second overrun fails a job | That leeway is given once |

For the link we also thought of giving no verdict when no handshake ends in time. But a link with a long delay looks the same, and must be found.

**Not mended.**

- **Sound disks were called slow twice,** for 14 s each, on 18 nodes. The audit's disks are loop devices in memory, which are as slow as the kernel's threads are starved. So the verdicts may have been right. One way for them to be wrong has been [mended](bugs/starved-host-slows-disks.md) since.
- **In the same run an export took over five minutes,** which the audit counts as stuck. One user held about 72 endless passes on 18 nodes, which shared 16 cores with two other audits and Miri.
  The job took its turns and was done after 280 s. We stopped the run there. With the mends above, and a quieter host, the same seed kept every rule, but honest jobs still waited for two minutes or more.
  A user who is first takes every ordinary slot, and the others then get one pass at a time.

No node sat out as `down` under seeds 204 and 205, so [that mend](false-cuts.md) holds.

## The tests that were changed

| test | verdict |
|---|---|
| PageRank's passes that narrow | **Weaker, and restored.** A walk now narrows only by four, and no case did so twice. The long pass had also grown from three jobs to six, which took it out of the hub's test. A print showed that the new case goes from 16 lanes to 4 and then to 1 |
| `bands_that_a_checkpoint_leaves_out…` | Sound while cores were gathered, and now as it was |
| Components' checkpoints | Stricter: one at every superstep before the joining |
| The simulation's crashes at every step | Sound. The steps and the end are the same, eight at a time |
| The backward pass asks for numbers only if that pays | Sound. The old assertions hold on a denser graph, and the old graph now demands equal work |
| The audits that `scripts/test` runs side by side | Sound. The flags are the same, and any failure fails the script |
| Limits on detecting failures | No test's limit was changed. A cut link is found after 16 s and not 12, as the documents now say |
| The scheduler's tests of dividing and helping | Their sizes follow the new costs. None concerns a fault |
| Excerpts of topologies, and squeezing | Sound. They test what is left of that code, as before |

Three new tests had never been seen to fail, so each got a planted bug, and each failed: a `watch` in place of the routes' `Notify`, a hub's gaps that ran on across batches
(that code has since been removed), and rows of betweenness that were left behind in their small pages.

`scripts/miri` passed, with the new kernel of betweenness. It does not run that kernel's three blocks of vector code, which were read instead. The gather reads two bytes beyond a mask, and the array has them.

## The audit of `7e28879`

An independent audit ran fourteen clusters of the release build, with TLS and etcd, the last five at `7e28879`, after the last mend. They shared 16 cores
of a virtual machine with each other and with other work, at up to about 1,200 runnable threads. They met 165 faults, of 59 or more of the audit's 62 kinds.

**No answer was wrong, nothing acknowledged was lost, and no process panicked.** Every run after `d867db2` kept all 29 rules. At `d867db2` a node passed its `--memory`,
sound machines were called slow, and an export took over five minutes. The runs and a reading of the code found [five defects](#what-it-found), which are mended.

```sh
python3 -m audit run --out DIR --string-ids --large-edges 1000000 --habits groups,chains,exports,sums,companions,early --seed SEED FLAGS
```

| commit | seed | `FLAGS` | faults | jobs done | a node's peak, MiB | verdict |
|---|---|---|---|---|---|---|
| `d867db2` | 204 | `--faults 16 --kinds stranger,hostile,slow --restless --memory-mib 128 --routing direct` | 16 | 2,370 | 130 | **a node passed its limit** |
| | 205 | `--faults 24 --kinds machines,power,groups,groups_and_power --restless --memory-mib 128 --nodes 3,3,3,3,3,3` | 9 | 1,111 | 88 | **three sound machines were called slow, and an export was stuck.** Then stopped |
| | 301 | `--faults 18 --kinds loads,loads_and_power --habits early,sums,chains --restless --memory-mib 128` | 4 | 1,119 | 71 | stopped to relieve the host, with no breach until then |
| about `ee1bb3e` | 302 | `--faults 10 --kinds young_loads,kernels,loads --habits early,sums,chains --restless --memory-mib 96` | 10 | 2,686 | 80 | kept |
| `643ace1` | 303 | `--faults 6 --kinds long_in_lists,slow_link --restless --memory-mib 128 --routing direct` | 6 | 1,705 | 90 | kept |
| `b83ae13` | 205 | as above | 22 | 5,358 | 100 | kept |
| `23bbe14` | 204 | as above | 16 | 2,805 | 103 | kept |
| | 203 | `--faults 22 --kinds memory,kill_under_groups,groups_and_power,kill_machine,crash_silently,wipe,drain_node,kill_during_load,wipe_during_load --memory-mib 80` | 20 | 7,872 | 79 | kept |
| | 207 | `--faults 22 --kinds machines,power,kill_under_groups --restless --memory-mib 96` | 21 | 4,008 | 82 | kept |
| `7e28879` | 302 | as above | 10 | 2,597 | 79 | kept |
| | 208 | `--faults 8 --kinds loads,loads_and_power --habits early,sums,chains --restless --memory-mib 8192` | 8 | 2,414 | 101 | kept |
| | 209 | `--faults 12 --kinds machines,power,kill_under_groups,groups_and_power --restless --memory-mib 96` | 11 | 2,041 | 79 | kept |
| | 210 | `--faults 8 --kinds stranger,hostile --restless --memory-mib 128` | 8 | 1,349 | 101 | kept |
| | 211 | `--faults 4 --kinds memory,kill_under_groups,kill_under_turns --memory-mib 80` | 4 | 1,652 | 77 | kept |

| what was checked | in the twelve whole runs | at `7e28879` |
|---|---|---|
| faults, and those on the leader's machine | 152, and 75 | 41, and 25 |
| jobs done | 36,857 | 10,053 |
| of those, added up from pieces | 2,085 | 640 |
| moved or taken back | 10,568 | 3,571 |
| ended in a shared pass beside an endless job | 324 | 50 |
| jobs that resumed from a checkpoint | 3,987 | 1,052 |
| downloads, and exports, equal to the reference | 71,040, and 420 | 19,299, and 69 |
| loads, and batches that were submitted during theirs | 873, and 314 | 268, and 107 |
| faults that were aimed at such a load and struck it, and those after a job had started | 17, and 5 | 9, and 2 |
| searches of the nodes for two copies | 12,383 | 2,887 |
| parts found twice after a power loss, before any repair | 1,196 | 436 |

**Two breaches were not mended,** and did not recur: the verdicts on two disks, and the export that waited behind endless jobs on 18 nodes. Both cost only time.
No node sat out as `down`, as some had in [the audit before](audit-shared-passes.md#the-audit-of-4f8aab0).

The simulation passed 2,660 seeds, with 61,797 answers checked. Of those, 420 were at `7e28879`: 60 from seed 80000 with no flag, and with each of `--loading`, `--restless`, `--groups`,
`--structure`, `--uses` and `--sparse`. The rest were at earlier commits, from seeds 50000, 60000 and 70000.

**Not tried:** real machines, a quiet host, graphs of over 1e6 edges, and the planted bugs. The last five runs met 33 kinds of fault, and had no slow machine and no more than seven nodes.
Its graphs did not show [the stale labels](forests.md) that a random night found in components. It has [since been made stricter](audit-without-excuses.md).

# Auditing shared passes, pieces, and batches that do not wait for their load

The engine, the scheduler, the barrier and the load were largely rewritten after 37d3a4b. An independent audit listed the promises
afresh, read the new ways to a commit, checked every change to an existing fault test, and ran real processes under faults.
[The last section](#the-audit-of-4f8aab0) has the commands and the counts. The host was overloaded throughout.

## What the audit lacked

It covered pieces, moves and endless companions, but no batch that is submitted during its load. It now has a user who does that
(`--habits early`), seven faults that are aimed at such a load, and the rule `no_job_is_done_before_its_snapshot_is_loaded`.

The first version passed and proved little: in 20 such batches, no job was seen to run before its load ended. So the verdict now counts that.

| what was tried | faults that struck after a job had started |
|---|---|
| rows of 4 KB, and one machine's link capped at 100 Mbit/s | 1 of 13 |
| a user with nothing else running, a filter on a narrow column, and 60 Mbit/s | 0 of 8 |
| the same, with `--memory` of 8 GiB instead of 1 | 4 of 8 |

Our wrong guess was that the window was too short. It was over 2 s long, but a load is promised 1 GiB and more, so under that limit no job had any memory.

## What it found

None of these gave a wrong answer. Each mend has a test that was seen to fail without it.

| seen | cause | mend |
|---|---|---|
| Honest jobs waited for over five minutes, beside a user with 42 endless passes in groups of one node | A user with one endless job of her own counted as busy, and so never had another slot. Also, passes on different nodes were summed against the limit of twelve | The limit is per node. A user whose passes are all over a minute old is not busy beside one who has more than twice as many |
| Nights that asked for 2, 3 and 5 groups reported 3 to 6 | A pass could be moved into another batch's groups, and the report counted groups that were formed later | A move keeps to the batch's own division. The report counts no more groups than were planned when a pass began |
| A coordinator took 1,051 MiB, where the audit allows 1,024 | 31 jobs with filters of 1 MB shared one pass, whose order is encoded once for each node | A pass takes jobs only up to 16 MiB in all its orders. The same seed then peaked at 593 MiB |
| `stored_on` named one machine, 1 s after the other was evicted | The time to reconnect ran from when the others began to work around it | It runs from the end of the session |
| Simulation seed 30064 with `--restless` never had two durable copies again | A pack was numbered when its draft was opened. A dead copy that had rotted lay in a higher pack than the live one, and would have hidden it after a restart. No scrub reads dead copies | A draft that has been overtaken is numbered again when it is published |

Two breaches were the audit's own. It submitted an early batch again after removing its snapshot, and it asked for `full-records` of 4 KB rows
in 64 MiB. Both were refused as documented.

**Not mended then;** [the cause](false-cuts.md) was found later. In one run at 9e86024 a node of one thread did not answer its peers in time, twice, and sat out as `down` for 3.1 and 0.9 s.
Once it was running for a tenth of the time, on a host with 1,157 runnable threads. Once a stranger held idle connections to its machine while it
evaluated filters of 1 MB. We suspected that members' new connections then queue behind the stranger's. But it happened a third time with no
stranger, under endless jobs on 18 nodes, where sound machines were also called slow eight times. The overloaded host may be the whole cause, and we have not
shown that either. The audit's probes time out after 1.5 s, and the default's after 4.

## The tests that were changed

| test | verdict |
|---|---|
| A flipped bit in a pack's version | Sound, with twice the cases. Such a pack is now deleted only if its table passes this format's checksum, and no version will have even parity |
| The exchange's fault tests wait until every host listens | Sound. A real node listens before it joins, and the seed, the faults and the assertions are the same |
| The reservation of a pass | **Weaker, and restored.** One of the seven layouts was given a terabyte to spare, which made the check empty there. A pass now gets only what it declares that it can use |
| `sharing.rs` in place of `stages.rs` | **Weaker, and restored.** It had lost the tiny and the empty subgraphs, resumed from every seventh superstep instead of every third, and no longer checked that nothing runs twice |
| A sweep over damping has 30 iterations, not 31 | Sound. It still lies at the most steps of the narrow format, which is now 30 |
| Every checkpoint resumes | **Weaker for components, and left so.** They may now go 20 supersteps without a checkpoint, whatever `--checkpoint-every` says |
| The scheduler's tests | Its policy was replaced. Batches must be larger to form as many groups, and the tests of wide passes went with that rule. No assertion about a fault is weaker |
| The simulation | Old seeds draw the same faults. A rerun may no longer be refused. A job may fail because one that it uses met a bad disk, as documented |
| A lost machine interrupts only its own group | It allows one restart for each of a job's `moves`, which it must |

With only the memory that a coordinator grants, 40 jobs of components took 104 supersteps where one took 50. The test that
holds this below twice as many still grants more, and now says so.

## The audit of `4f8aab0`

An independent audit ran ten clusters of the release build, with TLS and etcd: five at `9e86024`, two at `79d1a24`, and three at `4f8aab0`,
after the last mend. They shared a 32-core virtual machine with each other and with other work, at up to 1,245 runnable threads. They met
227 faults, 121 of them on the leader's machine, of all the kinds that the audit has.

**No answer was wrong, nothing acknowledged was lost, nothing was stuck, no process panicked, and no node passed its `--memory`.**
Eight runs kept all 29 rules, the three at `4f8aab0` among them. Two broke two each, as told below. Earlier runs and the simulation had found
[five defects](#what-it-found), which are mended.

```sh
python3 -m audit run --out DIR --string-ids --large-edges 1000000 --habits groups,chains,exports,sums,companions,early --seed SEED FLAGS
```

| commit | seed | `FLAGS` | faults | jobs done | a node's peak, MiB | verdict |
|---|---|---|---|---|---|---|
| `9e86024` | 5 | `--faults 16 --kinds hostile,groups,slow,loads --memory-mib 128` | 16 | 4,099 | 115 | kept |
| | 201 | `--faults 40 --kinds machines,power,groups_and_power --restless --memory-mib 96` | 37 | 5,603 | 85 | kept |
| | 202 | `--faults 35 --kinds loads,loads_and_power --habits early,chains,sums,groups --restless --memory-mib 8192` | 35 | 8,811 | 111 | kept |
| | 203 | `--faults 22 --kinds memory,kill_under_groups,groups_and_power,kill_machine,crash_silently,wipe,drain_node,kill_during_load,wipe_during_load --memory-mib 80` | 20 | 5,653 | 77 | kept |
| | 204 | `--faults 16 --kinds stranger,hostile,slow --restless --memory-mib 128 --routing direct` | 16 | 2,779 | 97 | **a node sat out, twice** |
| `79d1a24` | 205 | `--faults 24 --kinds machines,power,groups,groups_and_power --restless --memory-mib 128 --nodes 3,3,3,3,3,3` | 22 | 3,663 | 84 | **a node sat out, and sound machines were called slow** |
| | 206 | `--faults 30 --kinds machines,power,loads --memory-mib 8192 --routing direct` | 28 | 5,026 | 103 | kept |
| `4f8aab0` | 204 | as above | 16 | 2,474 | 98 | kept |
| | 207 | `--faults 22 --kinds machines,power,kill_under_groups --restless --memory-mib 96` | 21 | 3,139 | 77 | kept |
| | 208 | `--faults 16 --kinds loads,loads_and_power --habits early,sums,chains --restless --memory-mib 8192` | 16 | 3,844 | 88 | kept |

| what was checked | in all | at `4f8aab0` |
|---|---|---|
| jobs done | 45,091 | 9,457 |
| of those, added up from pieces | 2,240 | 650 |
| moved or taken back | 11,098 | 3,876 |
| ended in a shared pass beside an endless job | 436 | 54 |
| jobs that resumed from a checkpoint | 5,100 | 1,604 |
| downloads, and exports, equal to the reference | 87,203, and 472 | 18,336, and 76 |
| loads, and batches that were submitted during theirs | 1,036, and 373 | 225, and 86 |
| faults that were aimed at such a load and struck it, and those after a job had started | 41, and 17 | 12, and 5 |
| searches of the nodes for two copies | 15,198 | 2,740 |
| parts found twice after a power loss, before any repair | 1,852 | 256 |

**Neither breach was mended in these runs.** They cost only time.

- **A node sat out as `down`, three times,** because its peers' calls and probes had timed out: once while it was slowed to a tenth, and twice
  under attacks, which must evict nobody. A probe gave up sooner than any other call, which [has since been reproduced and mended](false-cuts.md).
- **Sound machines were called slow eight times,** for their disks or links, in the one run with 18 nodes. On that host they may well have been.
  One cause has been mended since: a disk's measurement waited behind the node's other calls.

The simulation ran 2,500 seeds at `9e86024`, with `--restless`, `--loading` or `--groups`, and **one failed**: seed 30064, which `4f8aab0` mends and `cargo test` runs.
At `4f8aab0` it passed 1,300 more from seed 40000: 250 each with no flag and with those three, and 100 each with `--sparse`, `--structure` and `--uses`. In all they had 19,960 faults, and 92,946 answers were checked.
Another 500 with `--uses`, from seed 20000, passed there too.

**Not tried:** real machines, a quiet host, graphs of over 1e6 edges, and the planted bugs. The last three runs left out the families `memory` and `groups_and_power`,
and met 44 of the 58 kinds. Under a tight `--memory` hardly any job starts before its load ends, so that was tested mostly with 8 GiB.

# Fault tests of earlier builds

These runs were once part of [the manual's page](../docs/fault-tolerance.md). Each names the build that it tested.

## The audit of `7e28879`

An independent audit ran fourteen clusters of the release build, with TLS and etcd, the last five at `7e28879`, after the last mend. They shared 16 cores
of a virtual machine with each other and with other work, at up to about 1,200 runnable threads. They met 165 faults, of 59 or more of the audit's 62 kinds.

**No answer was wrong, nothing acknowledged was lost, and no process panicked.** Every run after `d867db2` kept all 29 rules. At `d867db2` a node passed its `--memory`,
sound machines were called slow, and an export took over five minutes. The runs and a reading of the code found [five defects](audit-young-loads.md#what-it-found), which are mended.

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

## What it costs

The standard night (payments, 1e8 edges, 256 bytes of padding, 200 jobs) on 16 nodes of 2 threads, load included, at
`2294993` on an otherwise idle virtual machine of 32 AMD EPYC cores. Five rounds, each running every variant. These runs were
timed and not verified; a night a tenth the size was verified through a silent loss.

**Losing one of 16 machines near the middle of the batch.** The goals were to be running again within 15 s, and to take at
most 1.25 times as long. How much work is lost depends on which passes are running, so each round strikes at another moment.

```sh
phantom bench --nodes 16 --threads 2 [--kill-after SECONDS [--silently]]
```

| lost at, of the batch | no loss, s | killed, s | fallen silent, s |
|---|---|---|---|
| 40% | 15.7 | 20.3 (**1.29**) | 21.6 (**1.38**) |
| 45% | 15.2 | 17.5 (1.15) | 18.4 (1.21) |
| 50% | 18.1 | 19.4 (1.07) | 21.4 (1.18) |
| 55% | 15.8 | 17.1 (1.08) | 18.2 (1.15) |
| 60% | 15.8 | 17.6 (1.12) | 18.6 (1.18) |
| median | 15.8 | 17.6 (1.12) | 18.6 (1.18) |
| running again after, s | | 0.9–1.2 | 2.1–2.3 |
| wait of the slowest 1% of jobs, s | 9.6–11.3 | 11.6–14.6 | 12.5–15.9 |
| peak memory, GiB | 4.1–4.3 | 4.0 | 6.4–8.6 |

Both meet the goal in four rounds of five. The round at 50% ran first and its night with no loss was slow, which flatters its
ratios: against the median they are 1.23 and 1.36. A silent machine is evicted only after 8 s. The others do not
wait for that, and pay in memory.

**Checkpoints.** The goal was at most 5% of the night. A pass first saves after 2 s, or 1 s for each 2 MiB of a node's state if that
is longer, so few of this night's passes save at all. After that it waits at least 2 s, 50 times the stall and 20 times the write, unless faults are frequent. One
PageRank of 400 iterations on the same graph shows what they cost when they are taken: it saved six times.

| seconds, round by round | the interval adapts | `--checkpoint-every 1000000` | median cost |
|---|---|---|---|
| the night | 18.1, 15.7, 15.8, 15.2, 15.8 | 16.8, 15.5, 16.0, 15.8, 15.2 | 1.5%, within the noise |
| the long job | 15.9, 15.6, 15.5, 16.1, 15.4 | 15.6, 15.1, 15.3, 15.8, 15.7 | 1.5% |

## Long runs of the simulation

At `57d4b43`, seeds 0 to 9,999 passed, with 65,082 faults and 203,736 answers checked.
At `7d6f0c8`, 5,000 seeds with `--groups` passed, and of 10,000 without it **one failed**. In seed 8399 a flipped bit turned a pack's magic into that of another
version of the format, so the file stayed for ever. Versions now differ in two bits, and `cargo test` runs that seed.
[The journal](simulation.md) has the long runs, what they found, and the
bugs that were planted to see it fail. It does not simulate threads, memory limits, TLS, HTTP, input files or etcd's
own consensus.

## Pieces and moves

Since jobs are split and moved, 6,600 runs of the simulation have passed, with 42,908 faults and 181,041 answers checked:
3,000 just after `4a5a1af`, 3,000 at `6a47cf2` and 600 at `556116b`. In 2,850 of them the leaders were restless.

| under restless leaders | the simulation | the audit of `6a47cf2` |
|---|---|---|
| faults | 18,559 | 32 |
| answers that were added up from pieces | 11,273 | 301 |
| of those, with a piece that resumed from a checkpoint | 4,503 | 109 |
| answers of jobs that were moved or taken back | 24,754 | 1,443 |
| ended beside an endless job | 2,522 batches | 48 jobs |

That audit kept all 28 rules. Its flags were these:

```sh
python3 -m audit run --out DIR --seed 2 --faults 34 --kinds machines,power,groups_and_power,kill_under_groups --restless \
    --habits groups,chains,exports,sums,companions --string-ids --large-edges 300000 --memory-mib 128
```

With the [planted bug](../audit/README.md#would-it-notice) that adds a source twice, 17 of 20 seeds of the simulation fail, and a short audit finds 15 wrong answers.

# Benchmarks of earlier builds

Phantom against itself: its mirroring modes, its shared passes, and its [first version](baseline.md).
[The manual](../docs/benchmarks.md#beside-other-engines) sets it beside other engines, and [scaling.md](earlier-scaling.md) on more nodes and real machines.

Every run here is on one virtual machine with 32 AMD EPYC cores and 128 GiB, so the network is loopback.

## The last full set

The standard night of 200 jobs at `b4a0f16`, in one group, on a quiet virtual machine with 32 cores. It took turns with `37d3a4b`, which has the
earlier engine, on the same files and a fresh seed. Graphs have 1e8 edges unless stated, cnr-2000 keeps its own size, and a shape is nodes × threads.
**On the generated graphs, the batch takes 0.37 to 0.59 of the earlier engine's processor time, and about half its bytes on 16 nodes. Several aims are still missed.**

```sh
phantom generate --model MODEL --edges 1e8 --pad-bytes 0 --seed 71203 --out DATA
benchmarks/batch.py --side new=BINARY --side old=BUILD_OF_37d3a4b --shapes 4x8 --verify 3 DATA
benchmarks/batch.py --side new=BINARY --shapes 1x32 --verify 0 DATA
```

Each cell is the median and range of three alternating runs, and each ratio is of the medians. No run was dropped. Inputs and the nodes' folders were in `/dev/shm`.
Square brackets give the figure at `7785c26`, which had another seed and machine. *The limit* is the processor time,
on 8 threads, of plain single-process prototypes that are not in this repository. They compress no rows, store nothing, and have their filters worked out beforehand.

|  | payments | chung-lu | geometric | rough | hyperbolic | cnr-2000 |
|---|---|---|---|---|---|---|
| core-seconds, 1 × 8, 5e7 edges | 41.4 (38.8–45.2) | 38.6 (34.6–42.0) | 38.4 (35.8–40.0) | 54.4 (51.5–59.4) | 42.9 (39.5–43.6) | 4.4 (4.4–4.5) |
| the limit | 22.4 (21.5–22.6) | 21.2 (20.5–23.5) | 23.5 (22.9–25.5) | 29.9 (29.4–31.8) | 24.4 (24.3–24.8) | 1.9 (1.9–1.9) |
| **aim: ≤ 1.8×** (cnr-2000: 3×) | 1.85×, **missed** [1.83] | 1.82×, **missed** [1.72] | 1.63×, met [1.61] | 1.82×, **missed** [1.68] | 1.76×, met [1.61] | 2.32×, met [2.94] |
| core-seconds, 4 × 8 | 205 (205–207) | 275 (272–276) | 136 (136–141) | 264 (259–267) | 124 (122–126) | 5.6 (5.3–6.4) |
| `37d3a4b` | 359 (354–382) | 464 (453–485) | 276 (270–279) | 705 (694–733) | 235 (234–243) | 16.6 (16.3–17.3) |
| **aim: ≤ 0.55×** | 0.57×, **missed** [0.63] | 0.59×, **missed** [0.64] | 0.49×, met [0.51] | 0.37×, met [0.38] | 0.53×, met [0.51] | 0.34×, met [0.45] |
| summed peak RSS, 4 × 8, MiB | 2,866 (2,858–2,874) | 3,235 (3,223–3,273) | 2,594 (2,593–2,660) | 3,499 (3,390–3,588) | 2,608 (2,554–2,623) | 350 (334–353) |
| `37d3a4b` | 3,239 (3,189–3,359) | 3,130 (3,122–3,151) | 2,452 (2,327–2,473) | 3,957 (3,946–3,965) | 2,465 (2,415–2,520) | 370 (369–375) |
| **aim: ≤ 1×** | 0.88×, met [0.98] | 1.03×, **missed** [1.03] | 1.06×, **missed** [0.95] | 0.88×, met [0.89] | 1.06×, **missed** [0.93] | 0.95×, met [0.75] |
| % busy, 1 × 32 | 83 (81–84) | 84 (78–84) | 71 (71–72) | 81 (79–82) | 78 (72–79) | 22 (22–23) |
| **aim: ≥ 80%** | met [77] | met [66] | **missed** [64] | met [76] | **missed** [60] | **missed** |
| peak RSS, 1 × 32, MiB | 3,280 (3,229–3,293) | 3,127 (2,448–3,284) | 2,218 (2,212–2,225) | 4,259 (4,186–4,323) | 2,906 (2,311–2,911) | 258 (252–263) |
| batch seconds, 4 × 8 | 8.9 (8.9–8.9) | 11.8 (11.8–12.2) | 6.8 (6.5–7.1) | 11.7 (11.3–11.8) | 5.6 (5.5–5.9) | 0.95 (0.91–1.07) |
| `37d3a4b` | 14.9 (14.6–18.4) | 19.6 (19.0–21.5) | 12.1 (11.9–12.9) | 56.0 (54.6–61.7) | 9.8 (9.7–10.3) | 2.8 (1.9–2.8) |

- The first three rows, and cnr-2000's lone jobs on 1 × 8, are of `d867db2`, whose program is the same. Each graph had a quiet Intel machine of 8 cores to itself, and five answers of each night were verified.
  The three misses are smaller than the ranges, and the figures in brackets are from an AMD machine on which the limit was noisy.
- cnr-2000's other figures are of `7e28879`, on a **busy** host with a load average of 63. Its whole batch takes about a second.
- On 1 × 32, chung-lu and rough each had one run under 80%. The host was busier during the first run of `37d3a4b`, which is the top of its ranges of time.
- Two later commits bear on these figures, which were not taken again: `1e706c7` frees answers once they are stored, and `33ff473` no longer gathers the highest cores on one node.

### Bytes and mirroring on 16 × 2

These runs add `--shapes 16x2` and `--side full=BINARY:mirroring=full`. Bytes are the report's count of work messages.

| | payments | chung-lu | rough |
|---|---|---|---|
| GB sent | 8.62 (8.61–8.62) | 17.22 (17.22–17.22) | 8.49 (8.48–8.49) |
| `37d3a4b` | 15.73 (15.73–15.73) | 38.52 (38.52–38.52) | 20.83 (20.83–20.83) |
| **aim: ≤ 0.6×** | 0.55×, met [0.53] | 0.45×, met [0.46] | 0.41×, met [0.40] |
| `full` |  | 28.57 (28.57–28.58) | 12.28 (12.28–12.29) |
| **aim: `partial` sends ≤ 0.65× `full`'s bytes** |  | 0.60×, met [0.64] | 0.69×, **missed** [0.70] |
| summed peak RSS, MiB | 3,290 (3,288–3,291) | 4,384 (4,360–4,388) | 3,600 (3,585–3,647) |
| `37d3a4b` | 3,245 (3,149–3,273) | 3,442 (3,433–3,468) | 4,754 (4,735–4,770) |
| `full` |  | 6,891 (6,870–6,895) | 4,422 (4,398–4,426) |
| **aim: `partial` takes ≤ 0.8× `full`'s memory** |  | 0.64×, met [0.63] | 0.81×, **missed** [0.83] |

### One job alone

Milliseconds from submission to done, against release 0.1 (`32c87b2`), in three alternating runs of `batch.py --lone`, to the nearest 10.
The aim is to be no slower, and it is met wherever a cell does not say otherwise. **Betweenness misses it** in four of the ten rows of generated graphs,
by 10 to 26%. At `7785c26` it missed in eight.

| graph, shape | BFS | components | k-core | PageRank | betweenness |
|---|---|---|---|---|---|
| payments, 1 × 8 | 60 (50–60) against 80 (80–80) | 40 (40–50) against 120 (120–120) | 20 (20–20) against 140 (140–150) | 780 (760–800) against 930 (900–940) | 520 (510–540) against 460 (450–460), **missed** |
| payments, 4 × 8 | 60 (60–70) against 80 (70–80) | 60 (60–60) against 100 (90–110) | 20 (20–30) against 110 (110–110) | 470 (450–480) against 600 (590–610) | 370 (370–400) against 390 (380–390) |
| chung-lu, 1 × 8 | 60 (50–60) against 60 (60–70) | 50 (40–50) against 90 (80–90) | 30 (30–30) against 150 (150–150) | 830 (790–850) against 960 (920–980) | 570 (550–600) against 660 (640–690) |
| chung-lu, 4 × 8 | 60 (60–60) against 70 (70–70) | 80 (70–80) against 100 (100–110) | 30 (30–30) against 110 (110–120) | 560 (560–570) against 700 (700–740) | 680 (670–690) against 610 (600–620), **missed** |
| geometric, 1 × 8 | 60 (50–60) against 90 (80–90) | 50 (50–50) against 110 (100–110) | 30 (20–30) against 130 (110–130) | 590 (570–600) against 790 (780–800) | 370 (350–390) against 470 (440–520) |
| geometric, 4 × 8 | 60 (40–70) against 60 (60–70) | 50 (40–50) against 80 (80–80) | 20 (20–20) against 80 (70–80) | 310 (310–320) against 410 (390–430) | 220 (220–230) against 260 (250–260) |
| rough, 1 × 8 | 110 (100–110) against 160 (150–160) | 110 (110–130) against 310 (290–320) | 70 (70–70) against 190 (190–200) | 980 (940–1000) against 1130 (1110–1160) | 320 (280–330) against 640 (620–640) |
| rough, 4 × 8 | 90 (70–90) against 140 (130–140) | 110 (100–110) against 240 (230–250) | 50 (50–60) against 110 (100–120) | 470 (460–480) against 640 (620–650) | 240 (210–250) against 460 (450–490) |
| hyperbolic, 1 × 8 | 50 (50–50) against 90 (90–100) | 50 (50–60) against 110 (100–110) | 30 (30–30) against 140 (130–160) | 640 (620–670) against 900 (860–910) | 540 (520–570) against 490 (470–560), **missed** |
| hyperbolic, 4 × 8 | 50 (40–70) against 50 (50–60) | 50 (40–50) against 80 (80–90) | 20 (20–30) against 80 (80–90) | 330 (320–330) against 410 (410–420) | 290 (280–310) against 230 (220–230), **missed** |
| cnr-2000, 1 × 8 | 30 (20–30) against 40 (40–50) | 20 (20–30) against 60 (40–70) | 20 (20–30) against 30 (30–30) | 50 (50–50) against 80 (70–90) | 110 (100–110) against 300 (300–310) |
| cnr-2000, 4 × 8 | 30 (30–30) against 50 (40–50) | 30 (30–40) against 50 (50–60) | 20 (20–30) against 40 (30–40) | 50 (50–50) against 100 (90–100) | 180 (170–180) against 280 (250–290) |

### Tight memory

The aim is that 20 bytes an edge in all refuse no job and at most double the time. These are three alternating runs at `23bbe14`, on payments at **1e9** edges
on 4 × 8, with `--side tight=BINARY:memory=4768MiB`. It is **met**: all 200 jobs were done in every run, in 1.67× the batch's time, or 1.52× with the load [2.29× and 2.00×, at 5e8 edges].

| | load, s | batch, s | core-seconds | the batch's peak RSS, MiB | GB sent |
|---|---|---|---|---|---|
| 20 bytes an edge | 55.9 (54.4–56.5) | 175 (173–180) | 4,609 (4,556–4,769) | 15,460 (15,382–15,566) | 53.3 (53.3–53.3) |
| no limit | 46.8 (45.6–48.3) | 105 (105–112) | 2,894 (2,880–3,043) | 35,519 (29,930–35,956) | 41.2 (41.0–42.1) |

The nodes' folders were in `/dev/shm`, so a real disk would make whatever they spill or save dearer.

### Random nights

The aim is that none of 200 takes over 1.15 times as long as the quickest of `32c87b2`, `37d3a4b` and its own `--no-sharing`. It is **missed**: of 208 nights at `d867db2`, three took 1.97, 1.86 and 1.17 times
as long. The median took at most 0.67. [The journal](cliffs.md#two-hundred-fresh-nights) has their seeds and causes. **One of those nights gave a wrong answer** for components, which
[is mended](forests.md#a-wrong-answer) in `fd78bde`.

### What was verified

No answer of the standard nights that was checked was wrong. `phantom verify` checked the downloaded answers while nothing was being timed.

- Three random answers of each of this build's 15 nights on 4 × 8 at 1e8 edges: 21 BFS, 13 PageRank, 6 betweenness, 4 components and 1 k-core. The other 197 of each night were not checked.
- Two random answers, both PageRank, of the first night in tight memory at 1e9 edges.
- **Not verified:** the runs on 1 × 32 and 16 × 2, the lone jobs, the older builds, and the other five runs at 1e9 edges.
- `b4a0f16` has a bug that a random night found and this sample did not: on several nodes, components could leave a vertex with a stale label. `fd78bde` mends it.

The sections below were measured for release 0.1, and have not been repeated.

## The night

*Measured at release 0.1.*

200 jobs from 40 users on the payments graph: 1e8 edges, 256 bytes of padding, 8 nodes × 4 threads. The seed is one
that no tuning had used. Each cell is the median and range of three runs on an idle machine. Each side's first run
was verified.

```sh
benchmarks/compare.py run FILE night distinct-night --seed 23 --verify first --baseline BUILD_OF_ba8faa5
benchmarks/night.py FILE docs/images/night.png
```

![Seconds of load and of batch on both nights: shared, one by one, and at the baseline](../docs/images/night.png)

| standard night, `57d4b43` | jobs an hour | load, s | batch, s | core-s a job | peak RSS, GB | sent, GB | wait, s: median, slowest 1% |
|---|---|---|---|---|---|---|---|
| shared passes | **42,100** (40,700–42,800) | 4.8 (4.7–5.6) | 12.1 (12.0–12.3) | 2.17 | 4.2 | 10.7 | 3.8, 10.9 |
| `--no-sharing` | 16,100 (15,100–16,300) | 4.8 (4.4–4.8) | 40.0 (39.3–43.3) | 4.03 | 2.0 | 12.5 | 18.3, 39.5 |
| baseline | 17,500 (16,600–17,600) | 4.2 (3.7–4.5) | 37.3 (36.9–38.7) | 5.88 | 14.6 | 48.6 | 2.5, 36.6 |

Sharing gives **2.6×**, and so **misses** the aim of 3×. The batch alone is 3.3× as fast, but both sides pay the same load, which is
now over a quarter of the night. Sharing folds 200 jobs into about 22 passes, and takes twice the memory.

Against the baseline, which already shared passes, the night is 2.4× as fast, in 0.29 of the memory and 0.22 of the bytes. But the load is
slower than the baseline's, and the median job waits longer to start. Part of the gain comes from [placing communities together](placement-of-vertices.md),
which was worth 1.2–1.4× on this graph and is worth nothing on one that has none.

| every job its own filter and sources | jobs an hour | load, s | batch, s | core-s a job | peak RSS, GB | sent, GB | wait, s: median, slowest 1% |
|---|---|---|---|---|---|---|---|
| shared passes | **35,200** (34,000–35,400) | 4.4 (4.3–4.5) | 16.2 (16.0–16.7) | 2.68 | 4.2 | 13.8 | 3.6, 15.3 |
| `--no-sharing` | 14,400 (13,700–14,400) | 4.5 (4.4–4.6) | 45.6 (45.4–48.0) | 4.40 | 2.4 | 13.1 | 22.9, 44.9 |
| baseline | 15,600 (15,500–15,800) | 3.8 (3.7–4.2) | 42.2 (41.9–42.4) | 6.63 | 13.6 | 58.0 | 4.1, 41.9 |

Here sharing gives **2.4×**, where the aim was 1.5×, and the night is 2.3× as fast as the baseline's. Shared passes send 6% more
bytes than the same jobs one by one.

**TLS** between all processes (`bench --tls`, `a11acab`, three alternating unverified runs on an idle machine) takes the standard
night's batch from 21.5–22.4 s to 23.0–23.9 s, and adds 7% of processor time.

## Partial against full mirroring

*Measured at release 0.1.*

32 nodes × 1 thread, one verified run of each, at `f5acfbf` and for the last graph `41adba8`. The machine was busy with
other work, so these runs say little of time, and processor time is only a rough guide. On an idle machine at `a11acab`, the
first row's batch took 2.9–3.4 s with `partial` and 3.8–4.1 s with `full`, in three alternating unverified runs.

```sh
benchmarks/compare.py run FILE pagerank night-32 records --runs 1
```

| work | mode | mirrors, millions | layout, GB | peak RSS, GB | sent, GB | core-s in all |
|---|---|---|---|---|---|---|
| PageRank, Chung-Lu 2.2, 2.7e8 edges | `partial` | 26.5 | 2.57 | 3.99 | 5.95 | 228 |
| | `full` | 112.2 | 3.14 | 4.75 | 9.17 | 245 |
| | `none` | 0 | 3.58 | 5.05 | 20.8 | 305 |
| the standard night | `partial` | 4.4 | 0.83 | 5.19 | 17.9 | 383 |
| | `full` | 14.5 | 0.88 | 5.88 | 21.4 | 417 |
| | `none` | 0 | 0.98 | 5.17 | 53.7 | 557 |
| PageRank, payments, 5e7 edges, 1 KB a vertex | `partial` | 2.3 | 0.41 | 2.85 | 0.50 | 76 |
| | `full` | 7.4 | 0.44 | 2.76 | 0.60 | 77 |
| | `full-records` | 7.4 | 8.35 | 12.4 | 0.60 | 121 |

| `partial` as a fraction | memory | aim | bytes | aim |
|---|---|---|---|---|
| of `full`, PageRank | 0.84 | 0.85, just met | 0.65 | 0.75, met |
| of `full`, the night | 0.88 | 0.85, **missed** | 0.83 | 0.85, met |
| of `full-records` | 0.23 | 0.15, **missed** | 0.83 | |
| of `full`, on that same graph | 1.03 | | 0.83 | |

- Every mode has its vertices [placed by community](../docs/architecture.md#where-a-vertex-goes) on the payments graph. That more
  than halves the copies that `full` makes, and so leaves `partial` less to save.
- In the PageRank rows the peak comes during the load and the building of the layout, before any job starts. The first
  figure is within the noise of its aim: other runs gave 0.87 and 0.88.
- Against `full-records` the figure was 0.086 when vertices were placed by hash. Since then `full-records` has fallen from
  23.3 GB, and the load's peak has risen from 2.0 GB, because it now holds edges and rows at once. The layout that remains
  is 0.05 of `full-records`'. That saving is the easy one: no algorithm reads the properties.
- Buffers peak at 89 MB in all in the first row, 2% of the memory.
- `none` has the largest layout, not the smallest. A phantom costs its edge two addresses, where edges that share a mirror
  share one.

## The threshold

*Measured at release 0.1.*

![Memory, bytes and copies against the mirror threshold, at 8, 32 and 256 nodes](../docs/images/thresholds.png)

These are counts on real layouts, not runs. [The journal](mirror-rule.md) has the rules that were tried, and
[how near `estimate` comes](estimate.md) to the measured peak.

## A lost machine, and checkpoints

The standard night (payments, 1e8 edges, 256 bytes of padding, 200 jobs) on 16 nodes of 2 threads, load included, at
`2294993` on an otherwise idle virtual machine of 32 AMD EPYC cores. Five rounds, each running every variant. These runs were
timed and not verified; a night a tenth the size was verified through a silent loss.

**Losing one of 16 machines near the middle of the batch.** The cluster should be running again within 15 s, and the night should take at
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
wait for that. The silent column was measured when they also kept the stalled passes, hence its memory. Without that, [three rounds](slow-or-dead.md#measured-without-the-hedge) took 1.13, 1.16 and **1.39** times as long.

**Checkpoints.** They should take at most 5% of the night. A pass first saves after 2 s, or 1 s for each 2 MiB of a node's state if that
is longer, so few of this night's passes save at all. After that it waits at least 2 s, 50 times the stall and 20 times the write, unless faults are frequent. One
PageRank of 400 iterations on the same graph shows what they cost when they are taken: it saved six times.

| seconds, round by round | the interval adapts | `--checkpoint-every 1000000` | median cost |
|---|---|---|---|
| the night | 18.1, 15.7, 15.8, 15.2, 15.8 | 16.8, 15.5, 16.0, 15.8, 15.2 | 1.5%, within the noise |
| the long job | 15.9, 15.6, 15.5, 16.1, 15.4 | 15.6, 15.1, 15.3, 15.8, 15.7 | 1.5% |

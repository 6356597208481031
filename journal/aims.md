# Every aim of release 0.2

Most aims for speed were missed. Each figure is of the commit beside it, which is seldom the release itself.

Four large changes were ready too late to be tested together with the release, and are not in it. Their commits are in the history, and can be cherry-picked.

| change | last commit | gain |
|---|---|---|
| `--like` merges carried rows instead of shuffling them | bd0745c4 | 64 core-seconds in place of 121, for one day of a year |
| string ids in 16 bytes during a load | 6ae6e19c | UUIDs cost 1.5 times integers, in place of 1.85 |
| `summary` by hashing, and kept weights and times | 95934bc0 | `summary` over three times as fast, and `temporal_reach` twice |
| imports without circles | bd16ae98 | 2 circles in place of 62 |

| aim | target | figure | commit | outcome | answers | command | entry |
|---|---|---|---|---|---|---|---|
| **The batch** | | | | | | | |
| the long night against 4da87425: time; core-seconds; bytes | ≤ 0.5×; ≤ 0.5×; ≤ 0.6× | 171 s (160 to 227), 4,886 and 90 GB, where 4da87425 took 176 s, 4,900 and 127 GB on another machine. An earlier build took 0.84× the time in turn with it. Not measured on 0.2 | 141a13fc | missed | verified | `python3 -m benchmarks.long_night` | [long-night](long-night.md), [batch-profile](batch-profile.md) |
| its slow variant | ≤ 0.4× | not measured on 0.2 | | not measured | | `python3 -m benchmarks.long_night --slow` | [long-night](long-night.md) |
| Forty users' batches against one user's one | ≤ 1.1× | 0.96× (109 s against 114; 1.03× the core-seconds, 1.64× the memory). 2.5e8 edges on 4 × 1, not the long night; one run each, busy host. Batches that trickle in take up to 1.14× in the model | 9c7fb906 | met at a quarter of the size | only the one batch | `python3 -m benchmarks.long_night --edges 2.5e8 --nodes 4 --threads 1 --pad-bytes 0 --by-user` | [batch-profile](batch-profile.md), [planning-a-real-night](planning-a-real-night.md) |
| A 2-hop search in the middle of the night, the slowest of 100 | ≤ 2 s | 1.02 s, the slowest of 129; median 0.11. 2.5e8 edges on 4 × 1; one run, busy host | 9c7fb906 | met at a quarter of the size | no | `python3 -m benchmarks.long_night --edges 2.5e8 --nodes 4 --threads 1 --pad-bytes 0 --searches` | [batch-profile](batch-profile.md) |
| The batch's core-seconds on 16 and 64 nodes against one | ≤ 1.35×, ≤ 2.3× | Not measured at this commit. An earlier build: 1.8× and 4.2× at 1e8 edges, single runs, busy host | before 2c3c7b0a | missed | no | `phantom bench --model lifted --edges 1e8 --in-cluster --groups 1 --nodes 64 --threads 1` | [paths-on-machines](paths-on-machines.md) |
| 64 nodes in 50 bytes an edge, against ample memory | ≤ 1.3× | Not measured at this commit. An earlier build: 1.6× at 1e8 edges, single runs, busy host | before 2c3c7b0a | missed | no | `python3 -m benchmarks.long_night --edges 1e8 --nodes 64 --threads 1 --memory 75MiB` | [memory-buys-lanes](memory-buys-lanes.md) |
| One node against plain single-process programs | ≤ 1.3× | 1.50× and 1.57× (23 and 24 core-seconds against 15.1). Payments, 5e7 edges, 4 threads, busy host | 9c7fb906 | missed | no | `phantom bench --edges 5e7 --pad-bytes 0 --nodes 1 --threads 4`; the plain programs are not in the repository | [batch-profile](batch-profile.md) |
| The busiest socket thread with TLS, seconds a GB | ≤ 0.35 | 0.59 for the busier link thread; the main threads, which serve calls, at most 2.4. 1e8 edges on 4 × 8 held to four cores; one run, busy host | 9c7fb906 | missed | no | `perf record -- python3 -m benchmarks.long_night --edges 1e8 --nodes 4 --threads 8 --pad-bytes 0`, by thread | [link-threads](link-threads.md), [batch-profile](batch-profile.md) |
| Slots of `partial` against `full` on rough at 64 nodes | ≤ 0.65 | 0.77 (7,374,817 against 9,518,309) at 5e7 edges | 9c7fb906 | missed | yes, one job | `phantom bench --model rough --edges 5e7 --in-cluster --nodes 64 --threads 1 --groups 1 --mirroring full --json` | [third-node](third-node.md) |
| `rough`, `chung-lu` and a graph not tuned on (hyperbolic), against 4da87425 | none slower | Core-seconds 27 → 23, 31 → 25, 23 → 18; peak memory 8 to 18% higher. Only 1e7 edges on 4 × 1; one run each, very busy host | 9c7fb906 | met in these small runs; not measured on a quiet machine | the new build | `phantom bench --model rough --edges 1e7 --seed 7 --pad-bytes 0 --in-cluster --nodes 4 --threads 1 --tls` | [batch-profile](batch-profile.md) |
| the tenth on 16 machines | ≤ 240 s | 352 s, one run, from 619 | 8b9936b1 | missed | verified | `benchmarks/machines.py large --edges 6e9 --vertex-count 3e8 --pad-bytes 128 --memory 25GiB --slices 7` | [the-tenth](the-tenth.md) |
| **The load** | | | | | | | |
| wide properties against 4da87425: core-seconds; bytes | ≤ 0.5×; ≤ 0.5× | 1e8 rows, medians of three: 0.46×; 0.47× at 705569b9. At 6ae6e19c (not in 0.2, but nearly 0.2's path for integer ids): 0.503× (98.6, 96.0, 94.0 against 222, 191, 187); 0.45×. 6× the floor of 16, which is for 4 nodes of 2 threads. 0.2 itself and 1e9 rows not measured | 705569b9, 6ae6e19c | bytes met; core-seconds at the line, just missed in the later series | verified at 6ae6e19c only (6 jobs, another run) | `benchmarks/load.py DATA --binary B --nodes 8 --threads 4 --verify JOBS`, DATA from `phantom generate --model payments --edges 1e8 --wide` | [leaner-load](leaner-load.md), [string-ids](string-ids.md) |
| UUIDs against integers, which may not get slower: core-seconds | ≤ 1.4× | 1e8 rows: 1.85× (141 and 76) at 705569b9, whose design 0.2 has; 4.7 to 6.4× the floor. 1.50× (129, 122, 126 against 85, 84, 84) at 6ae6e19c, not in 0.2. Integers 0.87× and 0.93× of 4da87425. 0.2 itself and 1e9 rows not measured | 705569b9, 6ae6e19c | missed | verified at 6ae6e19c only (6 jobs, another run) | `benchmarks/load.py DATA --binary B --nodes 8 --threads 4 --verify JOBS`, DATA from `phantom generate --model payments --edges 1e8 --string-ids` | [string-ids](string-ids.md) |
| an amount and a time on every row | ≤ 7 bytes a row on disk; no memory until named | 1e8 rows, busy host: 4.75 bytes; idle nodes hold 853 MiB, against 865 without (one run). The load itself peaks at 4.2 GiB against 2.6. 1e9 rows not measured | 6ae6e19c (not in 0.2; same stored format) | met | verified (7 jobs, one naming amount) | `benchmarks/load.py DATA --binary B --nodes 8 --threads 4 --verify JOBS`, DATA from `phantom generate --model payments --edges 1e8 --amounts`, with `--flag=--edge-columns=amount,ts` | [stored-rows](stored-rows.md), [string-ids](string-ids.md) |
| the tenth's load on 16 machines | ≤ 90 s | 146 s, 6e9 edges, one run; not measured since | 8b9936b1 | missed | verified | `benchmarks/machines.py large --edges 6e9 --vertex-count 3e8 --pad-bytes 128 --memory 25GiB --slices 7` | [the-tenth](the-tenth.md), [all-links-at-once](all-links-at-once.md) |
| `--like`, every file new: core-seconds against 4da87425 | ≤ 0.45× | 0.59, 0.63, 0.70× (1e8 rows, 8 nodes, busy host; 1e9 not measured) | bd0745c4, not in 0.2 | missed | verified (one step of PageRank after each load) | `benchmarks/nights.py --binary target/release/phantom --edges 1e8 --nodes 8 --nights 4 --all-new --baseline OLD_BINARY`, in a network namespace | [carried-rows](carried-rows.md) |
| `--like`, every file new: bytes against 4da87425 | ≤ 0.6× | 0.52, 0.53, 0.53× (1e8 rows, 8 nodes) | bd0745c4, not in 0.2 | met | verified | the same | [carried-rows](carried-rows.md) |
| `--like`, one day of thirty replaced, against a fresh load | ≤ 0.35× of core-seconds and of bytes | 0.46, 0.46, 0.61× the core-seconds; 0.47, 0.48, 0.48× the bytes (1e8 rows, 8 nodes, busy host; 1e9 not measured) | bd0745c4, not in 0.2 | missed | verified (one step of PageRank after each load) | `benchmarks/nights.py --binary target/release/phantom --edges 1e8 --nodes 8 --nights 4 --lose-at 0.8`, in a network namespace | [carried-rows](carried-rows.md) |
| bytes sent when a node is lost at 80% of a load | ≤ 1.3× | 1.32, 1.44, 1.54× (1e8 rows, 8 nodes; busy host, so the moment varied) | bd0745c4, not in 0.2 | missed | verified | the same | [carried-rows](carried-rows.md) |
| message slots on the 33rd night, against a fresh placement | ≤ 1.05× | 1.015×; the worst of 20 nights compared was 1.046× (3e6 rows, 4 nodes, one run; not measured at 1e8) | bd0745c4, not in 0.2 | met at that size | verified every night | `benchmarks/nights.py --binary target/release/phantom --edges 3e6 --nights 61 --compare-every 3` | [carried-rows](carried-rows.md) |
| sixty nights leave disk, memory and slots level | level | nights 3, 30, 60: disk 31.2, 31.6, 31.6 MB; resident 210, 225, 228 MB (at most 239); slots 1.000, 1.007, 1.030× (3e6 rows, 4 nodes) | bd0745c4, not in 0.2 | met | verified every night | the same | [carried-rows](carried-rows.md) |
| three nights of a year at a thousandth, with `--like`, the analysts' night and an export | runs, with answers checked | loads 143, 64, 72 core-s; jobs 2,063, 1,997, 2,108 core-s in at most 17.3 GiB; exports 44, 39, 42 core-s (2.3e8 rows, one run, busy host) | ecdfacab, not in 0.2 (without its merging, the second load took 121 core-s at db2525db) | met | 60 of 600 verified (each of the 20 kinds every night), and a count and sum of all rows each night | `python3 -m benchmarks.money year --nodes 4 --memory 14GiB --verify 4` | [a-year-of-payments](a-year-of-payments.md) |
| `--like`, one day of thirty replaced, with the carrying of 0.2 | ≤ 0.35× of both | 0.52, 0.56, 0.58, 0.62× the core-seconds; 0.50× the bytes (3e7 rows, 4 nodes, busy host) | 2c3c7b0a | missed | not verified | timed by a one-off script; the nearest is `benchmarks/nights.py --binary target/release/phantom --edges 3e7` | [carried-rows](carried-rows.md) |
| `--like` with one day of thirty replaced, and a node lost, on the code of 0.2 | ≤ 0.35×; ≤ 1.3× | 0.48× the bytes (1e8 rows, 8 nodes; stopped after one night, at a load average of 300). Its 0.38× of core-seconds and 1.12× of bytes after a loss mean little: the fresh load took 79 s instead of 12 to 20, which also moved the kill | 557b5167 | missed; the loss inconclusive | verified | `benchmarks/nights.py --binary target/release/phantom --edges 1e8 --nodes 8 --nights 4 --lose-at 0.8` | [carried-rows](carried-rows.md) |
| **The analysts' jobs** | | | | | | | |
| nights that name no edge column | within noise | not measured again; earlier 17.9, 14.9, 17.0 core-s against 16.9, 14.9, 15.9, at 3e7 rows, busy host; memory and bytes not given there | against 8f6c7d99 | not measured | not verified | `python benchmarks/edge_filters.py DATA BINARY CLUSTER` | [edge-filters](edge-filters.md) |
| weighted PageRank over a window of half the rows | ≤ 1.5× plain | 1e8 rows: 1.7× on one node (3.4× with a cold cache), 2.0× on 8 × 4 (2.7×). 1e6: 1.2-2.1× and 1.1-1.2×. 705569b9, whose path 0.2 keeps: 2.4× on 8 × 4 | 95934bc0, not in 0.2 | missed | not verified | `python benchmarks/edge_filters.py DATA BINARY CLUSTER` | [edge-filters](edge-filters.md) |
| 16 PageRanks with 16 windows | ≤ 4× one | 1e8 rows: 4.4×, 4.5× on one node; 5.1× on 8 × 4. 1e6: 1.5-1.6× and 2.0× | 95934bc0, not in 0.2 (same kernel) | missed | not verified | `python benchmarks/edge_filters.py DATA BINARY CLUSTER` | [edge-filters](edge-filters.md) |
| the standard night with a window on every job | ≤ 2× | 1e8 rows: 2.3×, 2.4× on one node; 2.0× on 8 × 4 (one run, 16.7 s against 8.2-8.4). 1e6: 2.0-3.9× and 1.4-2.3× | 95934bc0, not in 0.2 (same kernels) | missed | not verified | `python benchmarks/edge_filters.py DATA BINARY CLUSTER` | [edge-filters](edge-filters.md) |
| `aggregate` | ≥ 2× DuckDB | over rows, 1e8: 1.3-1.6× on one node (0.7-0.9× with no cache), 1.4-1.7× on 8 × 4; weighted `degree` 3.3-3.8×. 1e6: 0.6-0.8× and 0.4-0.6× | 95934bc0, not in 0.2 (same kernel) | missed | verified by DuckDB | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB` | [aggregates](aggregates.md) |
| `summary` | ≥ 2× DuckDB | 1e8 rows, one node: 0.51-0.69 s against 0.07-0.12. 95934bc0, not in 0.2: 0.15-0.17 s, 0.28-0.29 on 8 × 4, and 0.03 against 0.009 at 1e6 | 2c3c7b0a | missed | verified by DuckDB | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --only summary` | [aggregates](aggregates.md) |
| `temporal_reach` | ≥ 2× DuckDB | 1e8 rows, one node: 4× (1.38-1.50 s against 5.7-6.2; 2.6× with no cache). 95934bc0, not in 0.2, with new times: 7-8×, 6× on 8 × 4, 6× at 1e6; but at depth 3 only 0.4-0.8× | 2c3c7b0a | met; missed at depth 3 | verified by DuckDB | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --only reach` | [edge-values](edge-values.md) |
| `temporal_reach` | ≥ 10× Raphtory | 1e6 rows, 4 cores, busy host: 0.04-0.08 s, Raphtory stopped after 5 s. 1e8 not measured | af17b978, not in 0.2 | met at 1e6 | verified by DuckDB | `python -m benchmarks.money jobs --rows 1e6 --peers --only reach` | [edge-values](edge-values.md) |
| `cycles` up to 5 within a day | ≥ 2× snapml and IBM | 4 cores, busy host. All of 1e6 rows: 1.3-1.7 s, both peers stopped after 6.7. Rows above 500: IBM is 5× faster at 1e6 and 2.5× at 1e7. Not quite the same question. 1e8 on 32 cores: 20.8 s, peers not measured | 046a031e and later, not in 0.2 (same kernel) | met on all rows at 1e6; missed with a filter | verified at 1e6, and with the filter at 1e7 | `python -m benchmarks.money jobs --rows 1e6 --peers --ibm PROGRAM --only rings --verify 1` | [edge-values](edge-values.md) |
| `leiden` | ≥ 2× NetworKit | 1e8 rows, 4 cores, busy host: 14.2-15.0 s against 113 (one run), both at modularity 0.5860. 1e6: 0.5-0.8 against 3.3. 7.8-8.5 s on 32 cores. 8 × 4 at 1e8, and GVE-Leiden there, not measured | af17b978, not in 0.2 (same kernel) | met on payments | modularity by NetworKit; reference at 1e6 | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --peers --only leiden` | [edge-values](edge-values.md), [leiden](leiden.md) |
| `sssp` | no slower than GBBS | 0.2's code: 3.5-6× slower at 1e7 rows (earlier, busy host); at 1e8 0.60-0.82 s on 32 cores, GBBS not measured there. af17b978, not in 0.2, 4 cores, busy host: 0.90-1.15 s (2.3 with no cache) against 1.58-1.79 at 1e8, and 0.045 against 0.021 at 1e6 | 2c3c7b0a | missed | verified at 1e6 only | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --gbbs DIR --only sssp` | [triangles-and-distances](triangles-and-distances.md) |
| `scc` | no slower than GBBS | 4 cores, busy host: 0.18-0.19 s against 0.23-0.31 at 1e8 rows; 0.04 against 0.004-0.012 at 1e6. On 32 cores 2c3c7b0a is no slower than that build (0.08-0.11 s); 8 × 4 0.12-0.13 | af17b978, not in 0.2 | a tie at 1e8; missed at 1e6 | verified at 1e6 only | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --gbbs DIR --only scc` | [triangles-and-distances](triangles-and-distances.md) |
| `triangles` | no slower than GBBS | 4 cores, busy host: 3.2-3.8 s against 23-26 at 1e8 rows; at 1e6 0.11-0.13 against 0.13-0.19, and on a busier host 0.24-0.48 against 0.20-0.66. 32 cores: 0.82 s; 8 × 4 1.8 | af17b978, not in 0.2 (same kernel) | met | verified at 1e6 only | `python -m benchmarks.money jobs --rows 1e8 --memory 96GiB --gbbs DIR --only triangles` | [triangles-and-distances](triangles-and-distances.md) |
| the analysts' night | report | 8 × 4, one run each. 1e8 rows, `partial`: 7,300 jobs an hour, 11.0 GiB, 40 GB sent; `full` not measured. 1e6: 109,000, 605 MiB, 860 MB against 106,000, 662 MiB, 879 MB | 95934bc0, not in 0.2 | reported in part | 4 jobs by DuckDB | `python -m benchmarks.money night --rows 1e8 --nodes 8 --memory 12GiB --runs 1` | [edge-values](edge-values.md) |
| **Faults** | | | | | | | |
| one machine lost at the busiest moment | ≤ 1.15× | 1.66× (88 s / 53 s); one run, quiet machine, 3e8 edges (not 1e9); times from the leader's log. 1.11× at 8e7, busy host, 2c3c7b0a | e563d77f | missed | verified (inferred: the benchmark went on; its output was lost) | `python3 -m benchmarks.faulty_night machine --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| one rack of four lost, halfway | ≤ 1.5×, no job failed, no result unreadable | 1.57× (83 s / 53 s); one run, quiet machine, 3e8 edges (not 1e9); times from the leader's log. No job failed, no read failed | e563d77f | missed | verified (inferred: the benchmark went on; its output was lost) | `python3 -m benchmarks.faulty_night rack --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| a machine restarted every 30 s | ≤ 2× | 1.25× (66 s / 53 s), only two restarts; one run, quiet machine, 3e8 edges (not 1e9); times from the leader's log. 1.33× at 8e7 with one every 8 s, busy host, 2c3c7b0a | e563d77f | met | verified (inferred: the benchmark went on; its output was lost) | `python3 -m benchmarks.faulty_night restarts --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| 8 nodes joined by 8 spot nodes | ≤ 0.75× the batch | 0.98× (22.3 s / 22.8 s); one run, quiet machine, 1.5e8 edges. 0.93× at 4e7, busy host, 2c3c7b0a | e563d77f | missed | verified | `python3 -m benchmarks.faulty_night spot --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| the spot nodes taken away halfway | ≤ 1.1× | 1.35× (30.8 s / 22.8 s); one run, quiet machine, 1.5e8 edges. 1.39× at 4e7, busy host, 2c3c7b0a | e563d77f | missed | verified | `python3 -m benchmarks.faulty_night spot-lost --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| a rolling restart of every process | ≤ 1.5×, no job failed | 1.38× (73 s / 53 s); one run, quiet machine, 3e8 edges (not 1e9); times from the leader's log. Spread over half the night: not measured now, 1.98× earlier | e563d77f | met | verified (inferred: the benchmark went on; its output was lost) | `python3 -m benchmarks.faulty_night rolling --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| what checkpoints cost a healthy night | ≤ 3% | not measured (time limit). The healthy night at 1.5e8 wrote under 5 MB of them | e563d77f | not measured | not verified | `python3 -m benchmarks.faulty_night checkpoints --edges 3e8 --memory 1280MiB` | [faulty-night](faulty-night.md) |
| **The product** | | | | | | | |
| all tests in a fresh clone | ≤ 15 minutes | 1,059 s on 32 cores | 2c3c7b0a | missed | | `scripts/test` | [quicker-tests](quicker-tests.md) |
| the manual | under 40,000 words | about 34,000. No reader who is new to the code has gone through it | 02876c7e | met in length | | `wc -w README.md CHANGELOG.md docs/*.md` | |
| a manylinux wheel that needs no Rust | installs, and runs the demo | it does | 34854f92 | met | verified | `scripts/wheel` | |
| circles of imports | 0 | 62 at 2c3c7b0a, and about as many in 0.2. bd16ae98, which is not in 0.2, leaves 2 | 2c3c7b0a | missed | | `scripts/circles.py` of bd16ae98 | [circles-and-names](circles-and-names.md) |
| one meaning for each word | all | `Turn` and `Piece` name one type each. `Address`, `Store`, `File` and others still name several | ac5d4fee | missed | | `git grep -w "struct Turn"` | [circles-and-names](circles-and-names.md) |
| nothing kept only for old programs | 0 | two defaults on the wire, the client's optional moment, and the crash record's first line | 44f16543 | missed | | | |
| the coordinator without its test files | under 20,000 lines | about 27,000 | 44f16543 | missed | | `wc -l` | [circles-and-names](circles-and-names.md) |
| against distributed peers; against GAP or GBBS | twice as fast; within 1.5× | not measured since 0.1. Nor has every feature been timed through every interface | | not measured | | `benchmarks/peers.py run` | [peer-baselines](peer-baselines.md) |
| **The real size** | | | | | | | |
| Ten jobs on 1,000 nodes against 32 | at most 4 times as long | 67 times (141 s against 2.1) at 1e8 edges, with 190 false evictions; one run, busy host. A run of 2c3c7b0a did not end in 8 minutes. Not measured after the mend of the voters | 89b16733 | missed | verified | `python3 -m benchmarks.many_nodes 32 1000` | [many-nodes-on-one-host](many-nodes-on-one-host.md) |
| A rack of 20 lost from 300 nodes under load | report the time until two copies are back | 29.6 s, at 1e7 edges and 20 jobs on 4 cores; one run, busy host | 89b16733 | met | verified | `python3 -m benchmarks.lose_rack --nodes 300 --racks 15 --jobs 20` | [many-nodes-on-one-host](many-nodes-on-one-host.md) |
| 1,000 nodes with racks and injected faults | run | not measured | | missed | not verified | `python3 -m benchmarks.lose_rack --nodes 1000 --racks 50` | [many-nodes-on-one-host](many-nodes-on-one-host.md) |
| Tests with over 2^31 vertices | whatever numbers them | placement and shuffle (32 bits), layout addresses (5e9), the engine's names (3e9) | 62335433 | met | tests only | `cargo test --workspace --lib -- 32_bits 31_bits billion` | [many-nodes-on-one-host](many-nodes-on-one-host.md) |
| the night at the real size, with a machine destroyed and one slowed | ends, in 120 core-hours | stopped after 433 core-hours, with 39 of 200 jobs done. No machine was destroyed | 89b16733 | missed | those 39 | `benchmarks/machines.py large --edges 6e10 --vertex-count 3e9 --pad-bytes 64 --memory 24GiB --racks 8 --slow-after 5 --lose-after 150` | [real-size](real-size.md) |
| busy there | ≥ 60% | 21% | 89b16733 | missed | the same | the same | [real-size](real-size.md) |
| core-seconds an edge there, against a lone machine | ≤ 2× | 2.6× before a fifth of the jobs had ended | 89b16733 | missed | the same | the same | [real-size](real-size.md) |

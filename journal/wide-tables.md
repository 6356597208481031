# Columns that no job names

## The problem

An account table has about a hundred columns, and a night names a few. The load decoded every one, sent it to its vertex's shard, and sent
it again for the second copy. On 2e7 edges with 1 kB a vertex that was 14 of 23 core-seconds and 1,160 of 1,629 MB, for files of 305 MB.
At 6e9 edges the properties filled the links for the last 41 s of the load, and PageRank could not start before they ended.

## What is stored

Each split stays with its reader and one partner. A Parquet column keeps its pages, cut into small Parquet files, so the stored form is a standard one
and the ordinary reader decodes it. Text, generated rows and columns that might be refused are decoded and stored in the same order,
so there is one path after that. A shard stores only the *shard* of each row, since the destination's order lists its rows as they will come.

A column is also decoded at once if a row may take over 256 bytes and 16 times its stored size, or if a page is too large for a thread's share of memory.
Otherwise a small file could pass a quota and swell later, or load and then never be readable. The page headers give each row's width, so
chunks stay bounded where a few rows are far wider than the rest. The old load had to start again in that case.

## Who reshapes a column

| | for | against |
|---|---|---|
| a run that the leader starts, whose chunks are committed | counted in quotas, and kept through a restart | Jobs, exports, picked rows and downloads would each need a way to wait for it. The column crosses twice more, and is a new thing to repair |
| the load, for columns that a waiting batch names or that are narrow | a first filter costs nothing | Two paths, of which tests would seldom take the one that matters |
| **whichever node first needs it, by pulling** | One function below every reader. Nothing to commit, fence or repair | A first use needs a leader, to say where the holders are, and every holder or its partner. A restart forgets it |

Only the last was built. The others were weighed on paper.

Three things were needed to make pulling work. A holder says *not yet* every half second, or one that is decoding would look frozen and its partner would
do the same work. The work belongs to no request, or a client that gives up after 20 s would never see a large column. And all holders are told at once
to begin, since every asker starts with the first of them.

That order would not have lasted on 128 machines. Each runs up to 32 gathers, and all would have asked the same eight holders at once, each on a connection of its own: 4,000 TLS handshakes on one
thread, at about 3 ms each, and eight links for the whole cluster. This is worked out, and was not seen. Each gather now begins at another holder, and keeps the first answers until their turns come.
A large shard takes a larger window, so that those answers are all its rows, and fewer gathers then run at once.

On one host that changes nothing, since handshakes are nearly all of the cost there. The first filter on 32 nodes of 8 threads with TLS dialled 5,657 times before and 5,331 after, and took 36 core-seconds
both times. Dialling each peer one connection at a time should halve that, but a call would then wait behind another's silent handshake. It was not built.

## Relays

On 1,000 nodes the pulls did not end, even on shared connections. [The design](one-connection.md#6-all-to-all-work-is-a-run) answered with a run on the mesh. We built the option that it had rejected.

| | for | against |
|---|---|---|
| a round on the mesh, owned by a run | One router. The leader can size and cancel it | A barrier among all holders, which any epoch ends. Downloads and picked rows would depend on the scheduler. A new kind of work in the leader, with its own faults |
| **relays under the same pulls** | A relay is only a source whose rows are pulled, so second holders, resuming and the shelf all serve unchanged. Names need the same thing, so it is one router for every use | Nobody owns the work. It is given up a minute after the last question for it |

The round was not built, so the two were not timed against each other. A first filter on seven columns, on 80 nodes of one host with three busy cores and a debug build, one run each:

| | new connections for each node | core-seconds |
|---|---|---|
| `--routing direct` | 74 | 63 |
| through relays | 24 | 29 |

Small files had a cost of their own: each column fetched each split's index and its one bundle again. A source with small splits now scatters 32 columns from one fetch.
An export of 400 columns in 360 files of 110 rows went from 173 to 77 core-seconds. A second export takes 6, and the profile of the rest is mostly threads waking each other.

## Figures

`generate --model payments --edges 2e7 --wide`, and `benchmarks/load.py` with 8 nodes of one thread on four busy cores. One run each.
The new build also has a cheaper placement, which is worth about 1.5 core-seconds of this.

| | core-seconds | sent | stored, one copy | summed peak |
|---|---|---|---|---|
| 4da87425 | 23.3 | 1,629 MB | 665 MB | 949 MiB |
| this | 9.7 | 773 MB | 399 MB | 657 MiB |

The table itself now takes about 1 core-second and sends its own size. Tying the rows to their vertices takes 0.3 core-seconds and 9 MB.

**The first job to name a column pays for it.** These are medians, with ranges, of seven alternating runs on the usual seven columns, at 2e7 edges on 4 nodes of
one thread. The host was very busy, so the seconds say little.

| | 8f6c7d99 | this |
|---|---|---|
| load, core-seconds | 9.2 (8.4 to 9.8) | 7.6 (7.0 to 8.4) |
| load, seconds | 4.8 (3.8 to 6.3) | 4.0 (3.5 to 4.7) |
| a first short search with a filter, ms | 62 (36 to 625) | **125** (106 to 165) |
| the same again, ms | 45 (22 to 487) | 42 (34 to 55) |
| the standard night, core-seconds | 17.5 (15.4 to 18.3) | 17.8 (16.4 to 19.3) |
| the standard night, seconds | 8.2 (6.3 to 10.2) | 9.1 (7.7 to 10.8) |

## Wrong guesses

- We first began the copy after the ids were read, since one load had only ever read one table at a time. The links are idle before that, so it now runs beside the edges.
- The simulation of a crash between a job's start and its load's end then never reached that moment. Its links were one queue, so the topology could not overtake the table.

## What is left

- A table that is one split, such as one gzip file, lies on two nodes, and one thread reshapes it.
- A table that is larger than [the scratch room](bugs/wide-columns-outgrow-scratch.md) is decoded several times.
- Picking ten rows `--with` a column decodes all of that column once.
- Decoded columns are stored uncompressed, so a text table halves its bytes and no more.
- The message for a damaged column does not name the file.

# A reference that can be believed

Every promise about answers is "equal to the reference", so the reference has to be right for reasons that
have nothing to do with the engine.

## What it shares

It has its own numbering of vertices, its own reading of parameters, its own parser and evaluator of `where`
(hand-written, where the engine's uses `sqlparser`), and its own wide numbers for path counts. It does share
the readers of input files and the generators. Two sets of tests close that gap: `tests/cluster` gives the
cluster CSV and builds the reference's graph in memory, and `tests/peers` writes Parquet with PyArrow.

`tests/peers` hands `phantom verify` answers from igraph and NetworkX, on subgraphs chosen by DuckDB. It must
accept all 165, and reject each once one row is slightly wrong. Neither library can count paths beyond `f64`,
so that case is checked against a closed form, on a chain of 2,000 diamonds with 2^2000 paths.

## Plain, at a price

Each algorithm is the textbook's, on one pair of CSR arrays at 8 bytes an edge. A filter is a mask that is
tested at every edge. Copying out the induced subgraph would avoid that test, but 32 jobs at once would then
hold up to 32 graphs, so we did not build it.

We guessed that one job to a core would check a night in a minute. Measured at `ba8faa5` on 32 idle cores, as
the difference between a verified run and an unverified one:

| work | seconds | core-seconds |
|---|---|---|
| the standard night: 200 jobs on 1e8 edges | about 195 | about 3,200 |
| five algorithms on 1e9 edges | about 400 | about 3,100 |

A profile of a night on 2e7 edges (`perf record phantom bench --edges 2e7`) is flat. The largest item, 11% of
the whole run, was finding each result row's id in a hash table; the rest is the algorithms' own loops. The
look-ups are now made in batches. Anything more would have made the algorithms less obviously right.

What hurt was comparisons, which ask the same questions of every side. So `bench --answers DIR` keeps the
reference's answers, each under a hash of the graph's edges, the selected vertices and the job's parameters.
A run still downloads and checks every row.

## What `bench` counts

Bytes were the awkward figure: loopback's counters are shared by every program on the host. Per-socket counters
lose the sockets that close. `bench` therefore restarts itself in a network namespace of its own, and says so
when it may not. At the baseline the kernel counted 49.2 GB for a night whose report counts 46.4 GB of work
messages; the rest is the second copies of outputs and checkpoints, and headers.

Peak memory is the sum of each process's `VmHWM`. That overstates twice: the peaks need not coincide, and the
program's text, 13 MiB that all processes share, is counted once for each. It is what the peers are charged too.

## A billion edges in 32 GiB

On `rough` at 1e9 edges it ran out of a machine's 32 GiB. By their sizes, the causes were these:

| | before | now |
|---|---|---|
| seven properties of 6.25e7 vertices | a 24-byte value each and a box for each string: 14 GB | four bytes each, and every distinct value once: 1.8 GB |
| finding an id | a map of 32-byte entries: 4.3 GB | a table of integers: 1.5 GB |
| the in-edges | sorted at 8 bytes an edge beside both lists | sorted an eighth at a time |
| jobs | one on each core, up to 2.8 GB each | as many as fit in 6 GiB. Searches and betweenness take a level at a time, on all cores |

Our first table held only the vertices' numbers, and compared ids through them. It was the smallest, but its three dependent cache misses made reading the edges
about six times as slow as the table that replaced it. The edges are now also read only once, unless they name ids that the vertex table lacks.

Twenty jobs of that night take 17.6 GiB and 3,700 core-seconds, of which 540 read the graph (`phantom verify --model rough --edges 1e9`, with 8 shared cores, and no
results to compare). Huge pages for the whole heap gained under a tenth at 1e8 edges, and were left out.

## Beyond its reach

For generated graphs, [a lifted graph](lifted-graph.md) supersedes what follows.

At 5e9 edges the reference would need over 100 GB. `phantom verify --conditions` (72d3c15) holds only arrays by vertex, and sweeps
the edges once. That *proves* a search (levels rise by at most one along an edge, and every vertex has a parent) and components
(union-find). For cores it tests, on a sample of vertices, that each has the neighbours that its core needs and not those of the
next. That is necessary but not sufficient: all zeros would pass. PageRank after exactly 20 iterations is not a fixed point, and
betweenness has no local condition that we know of, so those are checked only where a filter keeps a subgraph that the reference can hold.

It is bound by cache misses: five jobs at 5e9 edges took about 15 minutes and 11 GB on four cores.

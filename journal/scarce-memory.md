# Passes in scarce memory

## The problem

With 20 bytes an edge in all, a night took 2.3 times as long as with no limit. We had blamed betweenness, which runs only two to four
sources at a time there. Timing each algorithm alone showed that **PageRank lost more.**

The figures here are core-seconds on payments at 1e8 edges, on 4 nodes × 2 threads with `--memory 477MiB`. Each is one unverified run on a busy
host. To repeat one, submit those lines of the generated night with `--groups 1`.

| | PageRank | BFS | components | k-cores | core numbers |
|---|---|---|---|---|---|
| no limit | 64 | 8.6 | 4.1 | 6.3 | 13 |
| 20 bytes an edge | 154 | 10.4 | 5.5 | 8.9 | 15 |

Four lanes fitted, so the night's 30 lanes needed eight walks. They took fifteen.

## Turns, and not short passes

The scheduler chose a pass's width for its first job, which fits at any width, and then added jobs until memory was full. So each pass had four
lanes, of whichever jobs came next. Jobs that could have shared a lane fell in different passes, and a large filter ran beside small ones,
which then gained nothing from their plain rows.

A pass already knows how to run its jobs in turns, the largest filters together. So if the jobs that fit need no less memory at a smaller width,
the pass now takes that width and as many more jobs as it can. That asks nothing new of an algorithm. PageRank became one pass of nine walks, and **93 core-seconds.**

A walk also set aside half of its rows in case it was narrowed. It now narrows to a quarter or not at all, since half a row takes about as long to read as a whole one.

## Thin passes

That showed a second fault. After a pass had run for three seconds, the next job was started in whatever memory was left, however few lanes
that held. When the wide pass ended, the thin one was in the way, so the next was thin as well. One night ran its components two at a time in 13
passes, and then betweenness at half its width.

| a thin pass starts beside its own batch | |
|---|---|
| always | as above |
| only on idle cores | The same on this host, whose cores looked idle, as those of real machines always do |
| only on idle cores, and if it should end before the passes that are running | Components ran in one pass, and betweenness at its full width |

We took the last, which is the rule of conservative backfilling. Searches still run one at a time beside a long PageRank, which costs little: on these graphs a
search takes about as much processor time alone as in a pass of 64. Another batch's job is not held back by this rule.

## Two faults that the fuzzer showed

In one round with `--memory 48MiB`, a machine was wiped, and six betweenness jobs then started again from nothing although they had a checkpoint. Their pass had filled its layout. We take it that
the rebuilt layout's fullest node had a little more of the graph, so that the pass no longer fitted and was split. The round depends on timing, and we did not reproduce it. Footprints are upper bounds, so a pass
with a checkpoint and no better place is now tried with all the room if it lacks at most a fifth. If it really does not fit, the node stops it, and it is split as before.

The same log had four jobs taking turns at a width of one. The first had a single source, so every width was the same to it, and we had taken the narrowest. It is now the widest at which more jobs fit.

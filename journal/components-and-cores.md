# Components and core numbers in few supersteps

*Superseded.* What a search leaves of the components is now joined by [a forest](forests.md).

Times are the nodes' core-seconds on a busy 32-core host, 8 nodes × 4 threads, and are good to about 15%. Supersteps and
bytes do not depend on the host.

## Components

**Problem.** Label propagation takes as many supersteps as the graph is wide, and sends 8-byte labels along every edge in
most of them. Hooking and shortcutting takes about log n rounds, but each is three supersteps with messages to arbitrary
vertices.

Neither suits the usual case, where one component holds nearly every edge. So a search from the largest hub goes first, at
one bit a line, and hooking gets only what it leaves. The hub has the smallest address, so the part that was reached is
already a finished tree. Graph500 scale 24 takes 15 supersteps and 7 MB, where Gluon's label propagation sends 185 MB on as
many nodes. The search stops after 24 levels, and a path of 100,000 vertices takes under 100 supersteps in all. We did not
build plain label propagation.

The search was most of a job's cost, so 16 jobs with different filters now share it: the night's 28 went from 34 to 17.

Each of those jobs then made nine arrays of its own for the few vertices that the search had left, and clearing them was
a fifth of a lone job's time. A pass now makes five, once (3b05a07).

## Core numbers, the first time

*Superseded* by [peeling many filters at once](peeling.md).

**Problem.** Peeling one k at a time does the least work, but takes a barrier for every step of every cascade.

The h-index iteration is the usual cure. We rejected it on paper: a vertex needs each neighbour's value, so merging mirrors
cannot merge, and every change crosses about half of the cut edges singly. That is an estimate of some gigabytes on Graph500,
against a third of one for peeling, and it was not measured.

Peeling eight consecutive k at once, one lane each, keeps every update a sum. A window then takes the barriers of its longest
cascade.

| | Graph500 scale 24: supersteps | MB | core-s | the night's 8 decompositions: supersteps | MB | core-s |
|---|---|---|---|---|---|---|
| windows throughout (82b75ab) | 345 | 1,386 | 63 | 1,427 | 3,126 | 162 |
| windows from k = 32 (4b06bd1) | 474 | 883 | 49 | 2,827 | 923 | 90 |
| no windows (4b06bd1, `FIRST_WINDOW` raised) | 1,401 | 328 | 43 | not run | | |

The first row also lacks the [faster kernels](superstep-kernels.md), so compare its bytes and not its time.

**The wrong guess** was that windows would be nearly free, because a vertex sends only in the window that holds its core
number. But it can send once for each lane, 32 bytes wide, and low k is where nearly all the vertices are. So single peeling
does the crowd and windows do the hubs. On loopback no windows at all is a little cheaper still. We keep them because a
superstep between machines costs milliseconds, and at 1,000 nodes far more.

**That solved it only partly.** A payments graph has small core numbers and long cascades, so it still took a barrier for
each step of the peel. When we came to count the h-index iteration, [a form of it replaced the windows](core-numbers.md).

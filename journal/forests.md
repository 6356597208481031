# Components by a search and a forest

**Problem.** At `37d3a4b` a search took the giant component, and rounds of hooking and shortcutting took the rest, one job after another.
A night's 28 jobs took 234 supersteps on the payments graph. On the rough graph, whose filters may leave most vertices outside the search's
component, they took 701 supersteps, 706 MB and 72 core-seconds. The figures are taken [as for searches](shared-searches.md), where the results are too.

## The design

1. Each job [searches](shared-searches.md) from its largest hub, for at most 16 supersteps. Distances do not count, so a vertex that a pull has found sends in the same sweep.
2. Only the vertices that are left become elements of a union-find, which all threads of a node work on at once. A job thus takes
   memory for what its search left, and as many jobs are joined together as their memory allows.
3. One superstep names each piece to its neighbours on other nodes.
4. Those links are joined by a union-find whose pointers cross nodes, in a scrambled order that keeps its trees about log n deep.
   All jobs share its barriers.

Steps 2 to 4 depend on the layout, so no checkpoint falls between them. A failure there costs those 10 to 25 supersteps again.

## What we tried

One of four nodes, on rough at 1e8 edges, in milliseconds of processor time from one run each:

| | first (`d949537`) | then (`1c8233b`) | what changed |
|---|---|---|---|
| joining within the node | 1,050 to 1,250 | 560 | Rows are read as one stream, and sifted without a branch for pairs of elements |
| finding links | 580 to 820 | 510 | One superstep in place of two, and no lists of questions |

The host was busier in the second run, and yet the phases that had not changed took a third less too. So joining gained about a quarter, and
finding links gained a barrier and no time.

- **Links first took a question and an answer,** so that most slots carried only a bit. But the end that asked was often the one with many vertices. Now the end with a
  single vertex speaks, and only if that is an element. The receiver joins pieces while others are being named, so a name may no longer be a root when it is used.
  Those joins therefore follow the same scrambled order as the pointers between nodes. In the order of indices they could close a cycle.
- **Scanning the terminals for each job** was 8% of the components' time on chung-lu. They are now scanned once for all jobs.
- **A better start than the largest hub** looked like the cure for rough, where the searches of four filters end at once. Counting each
  candidate's neighbours within the filter (`1c8233b`, removed in `16a2255`) made it five. A local search of 4,096 vertices from nine candidates
  took 9.4 and 8.4 core-seconds against 9.0 and 8.3. Neither was kept.
- **Stopping the search sooner** saves sweeps that find little, and leaves more to the forest. On payments, 4, 5, 6, 8 and 16 supersteps gave 4.4, 4.5, 3.9, 4.1 and 3.7
  core-seconds. Rough was alike, and took more memory and bytes with fewer. The bound stays at 16.

## A wrong answer

A [random night](cliffs.md) (seed 31500) found one to three wrong labels among 47,000, in seven runs of eight. It had been there since this design was built, through
every test, two audits and about 30,000 fuzzed jobs.

A piece is named to other nodes by its root, and may be joined to another just afterwards. We knew that, and looked up the root of any name that arrived. But pointer jumping can hand
such a name back to its own node as a piece's *parent*, and a walk along the parents did not look it up. It took the stale name for the top of a tree, and kept that piece's old key.

It takes a component that the search does not reach, that crosses between nodes many times, and whose vertices share mirrors. Our graphs had a giant component, chains and tiny islands,
and nothing in between. A sparse band of 100,000 vertices shows it at once, and is now a test. The comparison that caught it covered only three jobs a night, so that was luck.

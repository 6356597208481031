# Memory buys lanes

## The problem

On 16 machines and 6e9 edges, betweenness reserved 11.5 GB a node and held 5 on average. PageRank then ran as four thin passes one after another, and that chain was the batch.
The kernel's clearing of fresh pages was 5 to 8% of the profile. On 64 nodes in 50 bytes an edge, betweenness ran two lanes at a time in six passes.

Unless it says otherwise, a timing here is a single run of `lifted` on four cores of a host whose load average was 30 to 110. Core-seconds are good to about a tenth, and wall time says nothing. Counts and bytes are exact.

## Reserved against used

One algorithm's jobs at a time, at 1e8 edges on 2 × 2 with `--memory 3400MiB`, at 8f6c7d99. *Used* is the rise of the fullest node's peak, with its caches. *Reserved* includes optional memory.

| MB | betweenness | PageRank | searches | components | cores |
|---|---|---|---|---|---|
| reserved | 1,464 | 1,029 | 684 | 971 | 446 |
| used | 1,241 | 1,046 | 293 | 248 | 232 |

**We had guessed that footprints were loose, and designed lending:** a pass would start in memory that others had been promised and did not use, and be the first to be stopped.
But the two passes that matter use what they reserve, on the fullest node. It was not built. Nor was giving memory back as lanes end: those two hold their rows to the end.

## The fullest node

Every node is promised what the fullest needs. The placement balances vertices plus edges, and its search for the least cut put all small components and chains on one or two nodes.
Coarse vertices with few edges for their weight are now dealt evenly at each bisection, unless they are over a quarter of it.

| the node with most vertices | vertices, against the mean | its edges | its message slots |
|---|---|---|---|
| 64 nodes, 1e8 edges: before | 1.75 | 0.13 of the mean | 56 |
| after | 1.09 | 0.95 | 270,000 |
| 16 nodes, 5e7 edges: before | 1.22 | 0.48 | 120,000 |
| after | 1.12 | 0.99 | 166,000 |

Calling a vertex loose at a third of the mean, in place of an eighth, left the reservation at 16 nodes as it was.

**The machine with half the work** has a second cause, which is not mended. A part has an upper bound, 1.02 to 1.04 times its share, and no lower one. Refinement fills the others from the least attractive part,
which on 16 nodes can end at 0.4 to 0.7. It looks bad, but it costs the others those 2 to 4%.

## Slow cores

Two of the 16 machines took 1.25 to 1.3 times the median's processor time throughout the batch, and all others waited for them. While the load clustered and contracted its finest level, where all nodes have the same work, they had
taken 1.15 and 1.16, and no other more than 1.05. So the load now measures that, and gives such a node a smaller part.

Dealing whole shards by speed lost on paper. A node has eight, so one that takes a ninth is 12% slower and sets every reservation, and a new layout took 27 s.
The price of our way is that a large graph's placement depends on a measurement, and that the smaller part stays where it is if the slowness moves. The other nodes get at most 3% more. **Its gain has not been measured:** by those figures the slowest machine should go from 1.28 to about 1.13.

## Betweenness's footprint

| bytes a vertex, for 16 lanes | before | after | |
|---|---|---|---|
| numbers, levels and masks | 234 | 234 | Levels held 0.2 to 4 members a vertex of the 16 that they may, but the counts that are set aside take much of the rest |
| jobs' sums | 64 | 32 | A round of more than four jobs has fewer lanes: nine jobs of one source, where it had eight |
| a tail | 41 | 0 | It shares the room of the levels and of a checkpoint. The thin tails of 12 lanes allocated up to 50 |
| a checkpoint | 112 | 97 | |

That is no longer a strict bound. So a job that has reached the limit now starts again in as many lanes as fit in four fifths of the room. It used to be tried at the same width, and then failed.

## Fresh pages

Seconds of processor time for each GB, in a throwaway program on a virtual machine that reports its free pages to its host:

| faulting in huge pages that have been free for seconds | small ones | huge ones that were only just freed | `memset` | streaming stores |
|---|---|---|---|---|
| 1.0, 2.0 | 0.6 | 0.034 | 0.031 | 0.015 |

So **the clearing is not the cost,** and a pool that cleared arrays itself would gain only by keeping pages from the host. We had sketched two: one arena with a bitmap, and moving pages with `mremap`. Either makes an array resident
where it is never touched. Instead a freed array stays mapped, and as many of its pages go back to the kernel as a new array is about to touch. No array has to match another, and the peak stays.

On a night of 1e8 edges on 4 × 2, faults of huge pages took 6.7 core-seconds against 10.5, but that night's peak was also lower, 3.2 GB against 4.4, since its passes overlapped less. The first touch of the peak cannot be avoided.
Allocations under 2 MiB are not held, and still cost about 3% in faults.

## The sieve

In betweenness alone at 1e8 edges, `sift` took 26 of 54 core-seconds on 2 × 2. With prefetching and AVX-512 it took 14 of 53 on 4 × 1. The two were not timed apart. The first build gained nothing, because
a closure in a function with `target_feature` is not inlined into `array::map`. What is left waits for masks.

A trace of each superstep showed three more things.

- Choosing the lanes that move sorted and copied all waiting senders, partly on one thread: 25 ms a level at 350,000 of them, where the level took 1 to 4. Lists that go on waiting are now left alone.
- A piece listed its rows only to find that it would sweep them all. A sample now says so. Neither this nor the last was timed by itself.
- Tails are an eighth of the time, at 700 ns a visit in each of three stages. They were left as they are.

## All together, in ample memory

Nights of 4e7 edges on 2 × 2 with 1,400 MiB, in turn. These answers were not checked.

| core-seconds | 8f6c7d99 | 28c24e86 |
|---|---|---|
| the night | 71, 74, 64 | 71, 62, 66 |
| in `paths` | 12.9, 14.3, 11.2 | 11.4, 9.7, 10.0 |
| in faults of huge pages | 2.2, 2.9, 1.4 | 2.0, 1.9, 1.3 |

So the night's gain is within the noise here, and holding freed pages gains little in a night this short. It has not been measured on a large one.

## Tight memory

64 nodes of one thread and 75 MiB, at 1e8 edges with TLS. These answers were not checked.

| | 8f6c7d99 | with all of the above |
|---|---|---|
| PageRank | six passes, half of the jobs two at a time | one pass, four at a time |
| betweenness | 2 lanes, 3,457 supersteps | mostly 8 lanes, 1,287 supersteps |
| the batch's core-seconds, and GB sent | 818, 17.0 | 720, 13.8 |

With 170 MiB, in which every pass has its full width, the new build's batch took 397 core-seconds, and its night 564 against 911. **That is 1.6 times, and the aim of 1.3 is missed.**
Of 75 MiB, 44 go to the program, buffers, cache and slack, and 9 to the layout. What is left is 215 bytes a vertex, with 2.6 message slots for each.
Eight lanes of betweenness just fit for one job, so each job is a pass of its own.

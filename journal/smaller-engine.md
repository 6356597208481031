# What the engine could do without

**Problem.** The engine [had grown](one-program-a-pass.md#the-engine-grew) to 1.47 times the lines of 37d3a4b, where the aim was no more. We read all of it but
the four kernels `paths`, `search`, `forest` and `walk` a second time, and found no wrong answer. **The aim is still missed.**

| lines of `engine` and `algorithms`, counted as before | 481b9b3 | 450548c |
|---|---|---|
| the one-job API, the common code and the algorithms | 9,420 | 9,211 |
| `peeling`, with [gathering](gathering-cores.md), which has since been removed | 1,671 | 2,191 |
| the other four kernels | 7,492 | 8,117 |
| in all, against 12,618 at 37d3a4b | 18,583 | 19,519 |

Two ways were tried: taking fast paths out of the one-job API, and replacing a kernel's machinery with a simpler design. The first saved 310 lines, as
below. The second was peeling without leaps, which took 942 supersteps for 213. What remains is five kernels and a general API, where 37d3a4b had only the API.

Times are core-seconds at 5e7 edges, before and after, in turn on a shared host. Differences of a tenth are noise.

## Removed

These served the five main algorithms before they had kernels (6c4acb4 and 1cc909e).

| | measured |
|---|---|
| A sparse push's own way on a lone node, and its testing of 64 entries at once | On payments, 1 × 4: `communities` 22.2, 23.4; `triangles` 2.3, 2.0. On 3 × 2: 22.2, 23.2; 2.3, 2.1 |
| Squeezing zero words before zero bytes | On rough, 4 × 2: betweenness sent 368, 369 MB and `triangles` 36, 37. BFS, components, `scc` and `cycles` sent the same |
| A pull's shortcut for when every vertex sends | There: `degree` 0.4, 0.4; `scc` 2.3, 2.1; `cycles` 3.0, 3.2 |
| Sending a word of vertices at once, a disguise that kept floats from branching, and a rule for messages of 64 bytes or more | Not measured apart. Of the standard algorithms, only the counting of degrees reached any of them |
| Peeling's own copy of the sieve, and its own sizes of chunk | On Chung-Lu, 1 × 8: all `kcore` jobs 3.1, 3.3; on rough 5.1, 4.9 |

## Kept

| | why |
|---|---|
| Confinement, which finds the slots that leave a filter | Without it, filtered `triangles` sent 153 MB for 36, and `cycles` 30 for 6 |
| Merging into mirrors during a push | Our jobs took the same time without it. But every superstep that touched a hub's mirror would read all its members |
| Three ways from a slot to its end | `plan` splits a sorted batch, `post` maps one letter, and `paths` numbers a slot alike in both directions. Each is about 30 lines in an inner loop |
| Kernels' own chunks | They differ in what they keep beside the entries: nothing, the ends of rows, or a value |

## The constants

Five sizes of batch are now one, `wire::BATCH_BYTES`. Three sizes of chunk, a second weight of a task and a second size of a scan are gone too. Gathering has added four.
We did not write one constant as a multiple of another only to lower the count. These are the tuning constants that are left outside the four kernels:

| they set | constants | why they stay |
|---|---|---|
| how much a thread takes at a time | `WORTH_FORKING`, `plan::WEIGHT` and `ROWS`, `ZEROED_TOGETHER`, `RECORDS_A_TASK`; in peeling `ROWS`, `TOLD_TOGETHER` and two `TOGETHER` | Their units of work differ in cost by orders of magnitude |
| what fits in a cache, or hides a miss | `BATCH_BYTES`, `stream::CHUNK`, two `AHEAD`, `RUN`, `STAGED`, `DIGIT_BITS`, the sort's `FEW` | They follow the processor, not the graph |
| which of two ways is quicker | `PUSH_COST`, `SMALLEST_MAPPING`, `WORTH_NARROWING`; in peeling `ROW_WORK`, `LISTED`, `FEW`, `STRIDE` | Either way gives the same answer. They were not measured again |
| what a barrier is worth | `WORK_A_MILLISECOND`, `BYTES_A_MILLISECOND`, `STEPS_BETWEEN_TRIES`, `CORES_BEFORE_A_BAND`, `NARROWEST_BAND`, `SURE_COPIES`, `AT_ONCE`, `SEARCH_SUPERSTEPS`, `CHOSEN` | See [peeling](peeling.md) and [gathering](gathering-cores.md) |
| how long one lane may hold up the others | `SHARE_OF_A_SUPERSTEP`, `LEAST_WORK`, `OWN_NOTES`, `BARRIERS_BETWEEN_YIELDS` | They are promises, and not speeds |
| how often to save | `SHORTEST_INTERVAL`, `FIRST_INTERVAL_RATE`, `INTERVAL_PER_STALL`, `INTERVAL_PER_WRITE` | They are the policy for checkpoints |
| what memory is reserved | `HISTORY_BYTES`, `WAVES`, `WAITING_OUTPUTS`, `WIDEST_ROW`, `REHEARSED_BARRIERS`, `MOST_WORDING`, `PICKED`, `ENTRY_BYTES`, `VERTEX_BYTES`, `GATHERING` | Each bounds something that would otherwise grow |

## Where it ends

At 7e28879, without gathering, `engine` and `algorithms` have 19,760 lines and 177 numeric constants, counting their unit tests. By the same count 481b9b3 had 19,287 and 181, and 37d3a4b had 13,255 and 114.
So the engine has 1.49 times the lines and 1.55 times the constants, where the aims were 1 and 0.5.

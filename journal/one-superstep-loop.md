# One superstep loop for the engine and the loader

The engine and the loader each had a loop of produce, consume and barrier, with the same rules against deadlock written
twice. Placement and graph contraction need both: the engine's speed, and the loader's shuffles and spill buffers.

## What differed

| | engine | loader |
|---|---|---|
| tasks | counted beforehand | unknown: a thread may find none while another reads the last file |
| messages | batches, filled in place | any size, cut into fragments |
| failure | only a lost node | bad input, memory or disk on any node, agreed on by all |
| between bursts of work | nothing | finished pieces go to disk |
| waking threads | only for evidence of work | always |

## The choice

The engine's loop became the only one (`bsp::Driver`), with two additions: a way to interrupt it, and a threshold for
waking threads that each traffic sets. Everything else that the loader needs is an adapter over it (`bsp::Rounds`).
The other way round, one fallible trait for both, was considered and not built: every kernel would have returned a
`Result` that cannot be an error.

Three things changed on the way:

- **Fragments say where they belong.** They used to be kept in order by a lock for each recipient and one around
  receiving, which the shared loop cannot hold. Twelve more bytes in each 32 KiB replace both.
- **A barrier's value has a type.** It was one struct with a field for every phase.
- **A round ends after a burst in which no thread found a task.** Ending when any thread finds none loses the rest of
  a file. A test holds that, and fails when the rule is weakened.

## What it cost

Four nodes of two threads with `--memory 4GiB`, on a host that was heavily shared (load average over 100), so wall times
mean nothing and are left out. Ranges of three alternating runs. CPU is the nodes' user time, bytes are all that crossed
the loopback of a private network namespace, and RSS is the sum of the nodes' peaks. `33f1aa4` has the shared loop and the
rewritten loader, and `e2af04d` the rewritten layout too. Both also have unrelated changes, among them a counting
allocator.

| `phantom load g --model M --edges 5e7` | build | CPU, s | sent, MiB | RSS, MiB |
|---|---|---|---|---|
| payments | 32c87b2 | 25.2–26.7 | 1,589–1,592 | 812–828 |
| | 33f1aa4 | 26.1–26.8 | 1,589–1,590 | 834–841 |
| | e2af04d | 24.7–27.1 | 1,590–1,591 | 830–845 |
| chung-lu | 32c87b2 | 17.0–18.6 | 712 | 635–687 |
| | 33f1aa4 | 17.9–18.9 | 712–713 | 660–686 |
| | e2af04d | 15.7–17.4 | 712–713 | 652–702 |

| `phantom submit --wait` of the generated night, payments, 5e6 edges | CPU, s | sent, MiB | RSS, MiB |
|---|---|---|---|
| 32c87b2 | 6.4–7.4 | 364 | 285–295 |
| 33f1aa4 | 6.3–7.6 | 363–368 | 300–304 |
| e2af04d | 6.4–6.5 | 363–366 | 288–307 |

CPU and bytes are within the noise. RSS is 2 to 5 MiB a node higher on payments, at both sizes; its cause was not
isolated. These runs' answers were not verified: the tests compare shards byte for byte with a single machine's.

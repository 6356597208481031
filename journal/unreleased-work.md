# The work towards 0.2 that was not released

After 2c3c7b0a, a body of work failed CI on [one seed of the simulation](bugs/twice-damaged-pack-stays.md). Its single commits were not kept, so the hashes that its records name cannot be looked up.
Its final tree is 36d760e2, which is in this history but is not applied. `git diff 2c3c7b0a 36d760e2` shows it.

## Taken over

- [Results were called lost after a power cut](bugs/power-cut-calls-results-lost.md).
- [A command could crash as it exited](bugs/client-crashes-at-exit.md).
- [Slow nodes restarted work for ever](price-of-shunning.md).
- [Layouts were dropped unused, and one slow machine divided the ring](planning-a-real-night.md#what-the-real-sizes-batch-showed).
- Each change of voters had the stamp sent to every node again. On 1,000 nodes that was up to 361,000 orders in 20 s, and 190 sound nodes were evicted.
- [A load that sends on all links at once](all-links-at-once.md), and keeps its edges until they are placed.
- [The third attempt at the real size](real-size.md#the-third-attempt).
- [Quicker betweenness, smaller state of passes, and hints to prefetch](batch-profile.md).

## Left there

| what | its record in 36d760e2 |
|---|---|
| New names for types that shared one | `journal/circles-and-names.md` |
| Benchmarks of a year of payments, of many nodes and of narrow links | `journal/a-year-of-payments.md`, `journal/many-nodes-on-one-host.md` |
| A shorter manual with a tutorial, and the number 0.2.0 | `docs/`, `CHANGELOG.md` |

Four further changes were only in the commits that are gone: a cheaper `--like`, cheaper UUIDs, quicker `summary` and `temporal_reach`, and the end of the circles of imports.

## Faults that it recorded and did not mend

None of these has been reproduced on today's code.

- On 1,000 nodes of one host, 197 evicted nodes had not joined again after three and a half minutes, although their processes lived. That was at 2c3c7b0a.
- After a machine fell silent, a pass of 1 s took 33 s. The reshaping of a column seems to give the silent holder a second for every piece.
- In a rolling restart no pass resumed from a checkpoint.
- A slow node is shunned at no price while its work is stalled for a silent one, or just after a load has ended.
- One audit hung for 608 s after a power cut, perhaps in the audit itself.

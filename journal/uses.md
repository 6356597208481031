# Jobs that use other jobs' results

"PageRank inside the 5-core" used to mean downloading one result, and sending it back as an `IN` list of at most 8 MiB.
An output already lies on its shard's replicas, row for row beside the shard's ids, so reading it in a filter is a local
read. What needed deciding was everything around that. None of these choices was settled by timing.

## Keeping equal text apart

`c.core >= 5` means different things under different `uses`. Five places took equal text to mean equal verdicts: shared
lanes, families, shared selections in a pass, the batching of questions to a replica, and the nodes' caches.

| option | why, or why not |
|---|---|
| Compare `uses` in each of those places | A sixth place, added later, would give a wrong answer without a sound. `uses` is not even enough: a name means another job in the next batch, and a rerun gives an id another output |
| Rewrite each `c.core` to name the output | It needs a printer for filters, and messages would quote names that the user never wrote |
| **End the filter with a comment that names the outputs** | Text decides verdicts again, so all five places stay as they are |

The comment only tells filters apart. A node reads the outputs that the job's `used` field lists, which the parser of
submitted jobs refuses. So a user who writes such a comment gains nothing. An alias that would hide a column of the
snapshot is refused, or the same text could mean a property for one job and a result for another.

## Waiting outside the scheduler

A job that uses others joins the queue only when all of them are done, so no policy of the scheduler knows of `uses`,
and a batch without it pays for one look at an empty set. The price is that groups are planned for the jobs that are
ready, and not for those that will follow.

A failure runs down a chain by a work list, because a chain may be 10,000 jobs long. If a used output is lost while a
pass needs it, the pass is split before its next attempt. Otherwise its other jobs would fail after eight tries with it.

## Types are checked late

An algorithm declares its columns' names, and only the stored part says their types. Names are therefore checked on
submission, and types on the node. A wrong comparison costs the job's run before it is reported.

## Sources as a set

`sources` is a list that every node holds. A filter may pick a billion vertices, so `sources_where` stays a bitmap on
each node. Only an algorithm that runs once for each source lists them, at one barrier each. When no node has a source,
the job runs on the empty graph, which gives an empty result of the right columns for any algorithm.

## The reference follows the stored result

A rank is right to 1e-6, so the reference's own rank and the stored one may lie on either side of a threshold. `verify`
therefore reads what a job uses from the downloaded files, each of which it checks in its own right.

## What checks it

`cargo run -p phantom-simulation -- --uses` runs batches whose jobs have the same text and different `uses` under random
faults. The suite runs 100 seeds of it. With the comment made the same for all outputs, three of the tests on real
processes and one of the coordinator's failed, as they should.

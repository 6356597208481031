# Where the documents contradicted the promises

Each was held against the code of f427a203, and run on real processes where the table says so. The promise wins: either the document was mended, or the product has a bug.

| the promise | what a document said | what the product does | outcome |
|---|---|---|---|
| A job is done only on two machines (P11) | A cluster of one machine keeps one copy | Run: `up --nodes 1` passes `--single-copy` and warns, and a job is done on one machine. A second machine gets its copies. A coordinator without that flag keeps two | One machine cannot hold two copies, and whoever asks for one is warned. The manual now names the flag |
| A job resumes from its checkpoint (P26) | Some start again | Only if both copies are gone (P27), after an upgrade (P85), if an outside algorithm's shared pass cannot be narrowed, or if a job that barely fits is stopped at the memory limit | The first two are promised. The last two are exceptions, which [the manual](../docs/recovery.md#limits) states. They were not run |
| It runs 3e9 vertices and 6e10 edges (P60) | The largest night had 7.5e9 edges | No night has ended at that size | Open, and among the known issues |
| A copy exists only where it merges updates | There are read copies too, and edges are stored at both ends | A copy of either kind serves two edges or more, and a read copy is a merging mirror that is run backwards. Jobs that pull, or follow in-edges, need both | No breach. The architecture now says so |
| A batch survives the loss of the leader in its load (P37) | It fails if nobody repeats the load in five minutes | Run: with `load` stopped and the coordinator restarted, the batch failed after five minutes | [An open bug](bugs/batch-fails-when-load-client-is-gone.md) |
| A load goes on without its leader (P9, P37) | It keeps nothing that it stored | It keeps the edges that were read, the placement and the vertex table | `recovery.md` is mended |
| No sound job fails (P8) | Full disks fail jobs | Run: with both disks filled by another program, a job failed after about 70 s | [An open bug](bugs/full-disks-fail-a-sound-job.md) |
| The same | A narrower grant fails jobs beyond 4 MiB | Run: four of twelve long jobs failed, and none named the closed column | [An open bug](bugs/narrowed-grant-fails-sound-jobs.md) |
| No id is used twice (P20) | Ids start from 1 once the catalogue is gone | Run: after the coordinator's folder was emptied, the nodes gave the catalogue back and ids went on. Only a new cluster starts from 1 | `recovery.md` is mended |
| The kind of id changes no answer (P3) | `samples` and the smallest id depend on it | Run: with `--string-ids` the same components had the label `"10"` in place of 2, and another source was sampled. Both follow the published order and hash (P79) | No fix keeps both promises. `cli.md` now gives the order |
| A node is evicted within 30 s, and a shorter pause only delays (P32) | It is evicted after 8 s | Run: a node that paused for 16 s was evicted after 8 and joined again, and its job ended | No breach. The promise now gives both times |
| No sound machine is blamed (P38) | An audit's two breaches were not mended | That was the record of an old build. [Machines that were called slow](bugs/sound-machines-called-slow.md) and [an export that waited](bugs/export-waits-behind-endless-jobs.md) have had fixes since, but that audit was not repeated | The record is now [in the journal](audit-young-loads.md#the-audit-of-7e28879) |
| No operator at night | Three machines, of which one dies in a power cut, need `accept-loss` | So they do | [No safe fix is possible](bugs/voters-wait-for-dead-machine.md). It is among the known issues |
| A short search starts at once (P51) | A job that does not fit beside the operator's load waits | Run: on two nodes of 256 MiB, a search of two hops waited for the load's end | **[A known bug](bugs/operators-load-blocks-jobs.md)** |
| Damage fails only what names its column (P114) | All damage without a checksum fails jobs | Run: a changed value that left a valid file loaded as it stood, as it does in pyarrow | No reader can notice it. `input.md` now says so, and how to add checksums |

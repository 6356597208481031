# A job was done while its snapshot's ids had one copy

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** One of six machines lost power. A job that was submitted afterwards was `done` on the other five. One of those was then lost, and the result with it, though every part of its output was on a disk.

**Cause.** A result is its output and its snapshot's ids. The commit waited only for the output, and repair did not run while the others worked without a silent machine.

**Fix.** Every commit passes `Cluster::commit_when_durable`, which holds it until the objects that it needs are durable. Repair copies those before all else, in tasks of their own, and also while a machine is silent.

**Test.** `a_job_is_not_done_while_the_ids_of_its_snapshot_have_one_copy` and the two after it in `crates/coordinator/src/cluster/tests/durability.rs`. The simulation no longer counts a machine that was down when a batch was submitted, in `--operator` and `--rack-lost`. The audit looks for a result's ids as well as its output.

**Cost.** A healthy night pays one look at the shards' replicas for each commit. After a loss, the first answers wait for the ids to be copied, and for a repair task that was under way. Their pass keeps its memory meanwhile.

On a small night, all the changes to copies together cost nothing that could be measured. Six nodes on four cores of a busy host loaded a `payments` graph of 3e6 edges, and ran
`cc`, `kcore` and ten `pagerank`s. These are seconds, as the median and range of five alternating runs of development builds:

| | 2c3c7b0a | with the fixes |
|---|---|---|
| the load | 1.04 (0.94 to 1.22) | 0.99 (0.94 to 1.07) |
| the batch | 0.51 (0.46 to 0.58) | 0.50 (0.48 to 0.56) |
| the batch, submitted as one machine falls silent | 2.26 (2.13 to 2.29) | 2.21 (2.08 to 2.31) |

The ids of so small a graph are copied at once. The wait was not measured on a large one.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

# Known faults that have no test

Each is known from reading the code, or was seen once. Reproduce one before you fix it. [The unreleased work](unreleased-work.md#faults-that-it-recorded-and-did-not-mend) recorded five more.

## The catalogue

- A restore into an empty store [forgets the drain of a node that has been down ever since](bugs/restore-brings-drained-nodes-back.md).
- A restore into etcd within a second of one into the embedded store did not list the backup's newest snapshots. It was seen twice. Both may have taken the same term from the clock.
- [A replaced coordinator](bugs/replaced-coordinator-still-answers.md) answers if its nodes have restarted on other ports, and it reaches their machines while its successor cannot reach it.
- A lost catalogue that only new machines have called answers as a new cluster, until old machines call.

## Copies

- [Disks that are mounted over two stopped nodes](bugs/unannounced-mount-hides-data.md) hide their data.
- While the cluster waits for machines, a blank node under a new name is ready at once.
- A load deals its shards evenly, so a disk that is much smaller than the others fills and is left out. [Repair](bugs/copies-ignore-room.md) counts a disk's room once for each node that shares it.

## Access and quotas

- A flood of connections, or a filter that is just within its bound, can slow other users.
- Scratch files of reshaped columns count in no quota, and may take half of a disk's free room.

## Input

- Dates that are not in ISO form, and a column of only formatted numbers, stay text without a word. `--edge-columns` refuses a header in other capitals.
- Nested columns, and a column `id` that is not the id, are left out with only a warning. A repeated load prints the first load's warnings.
- A table behind a glob or a user's link is not pinned to its version when the leader changes during its load.

## Results

- After a lost snapshot is loaded again, the dashboard's rings call it removed.
- Python refuses an `edge_where` of 600 KB. A multipart upload stays open if its process ends first, or if the answer with its id is lost.
- A failed download leaves no lasting note, so an older job that is asked for afterwards fills its folder.
- Where S3 cannot abort an upload, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- The bound of `leiden` is likely and not certain.
- A weighted `pagerank` fails if one pair's weight reaches the largest float, even outside its `where`. `--path-to` of timed `cycles` fails for a time outside the years 0 to 9999.
- A layout that does not fit is refused with its own figure, and a job may then ask for more.

## Progress and memory

- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s.
- [A job that gets nodes killed](bugs/oom-after-sigkill-blames-job.md) under a limit that they cannot see is never failed. Admission counts neither the tables of packs nor the ids that a job looks up, so such work may be stopped at the limit. Searches and filters on ids of 600 bytes were not, in half of the estimated memory.
- A layout that overruns while it is built, or a job that overruns in allocations of under 32 KiB, can have a neighbour stopped.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).
- On very narrow links the scheduler forms groups that [flood them](narrow-night.md#what-is-left), and no night has been seen to end at 2 Mbit/s or less. The dashboard gives up a lookup or a download after 120 s, however well it goes.

## The tests

- [The audit of attacks once failed after 8 s](bugs/audit-fails-as-it-starts.md), and its output was lost.

# Known faults that have no test

Each is known from reading the code, or was seen once. Reproduce one before you fix it. [The unreleased work](unreleased-work.md#faults-that-it-recorded-and-did-not-mend) recorded five more.

## The catalogue

- After a restore into an empty store, a revoked token works for as long as only voters from before its revocation are up.
- A restore into an empty store [forgets the drains since its backup](bugs/restore-brings-drained-nodes-back.md).
- [A replaced coordinator](bugs/replaced-coordinator-still-answers.md) that stays in reach answers if its nodes restart on other ports. A clone of its folder with the same machine name and path passes for a restart.
- A lost catalogue that only new machines have called answers as a new cluster, until old machines call.
- After a power cut that kills one machine of two or of three, the leader may wait for `accept-loss`. [Going on would not be safe](bugs/voters-wait-for-dead-machine.md).

## Copies

- [Disks that are mounted over two stopped nodes](bugs/unannounced-mount-hides-data.md) hide their data.
- A load deals its shards evenly, so a disk that is much smaller than the others fills and is left out. [Repair](bugs/copies-ignore-room.md) counts a disk's room once for each node that shares it.

## Access and quotas

- A request whose body is still arriving at `token revoke` is carried out, and a blob that is being sent is sent to its end.
- A grantee's repeat of the operator's `load` through a link is refused as from other files.
- A flood of connections, or a filter that is just within its bound, can slow other users.
- Scratch files of reshaped columns count in no quota, and may take half of a disk's free room. The default quota counts room that only one rack has.

## Input

- Dates that are not in ISO form, and a column of only formatted numbers, stay text without a word. `--edge-columns` refuses a header in other capitals.
- Nested columns, and a column `id` that is not the id, are left out with only a warning. A repeated load prints the first load's warnings.
- A table behind a glob or a user's link is not pinned to its version when the leader changes during its load.

## Results

- `submit --out` that gets `SIGKILL` just after its batch was accepted leaves the earlier tables under their names.
- After a lost snapshot is loaded again, the dashboard's rings call it removed, and `rerun --batch` passes over results that lack only their columns.
- Python refuses an `edge_where` of 600 KB. Faults of S3 can leave multipart uploads open.
- Where S3 cannot abort an upload, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- The bound of `leiden` is likely and not certain.
- A weighted `pagerank` fails if one pair's weight reaches the largest float, even outside its `where`. `--path-to` of timed `cycles` fails for a time outside the years 0 to 9999.
- A layout that does not fit is refused with its own figure, and a job may then ask for more.
- A withheld snapshot is `lost` in the API.

## Progress and memory

- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s.
- [A job that gets nodes killed](bugs/oom-after-sigkill-blames-job.md) under a limit that they cannot see is never failed. Admission counts neither the tables of packs nor the ids that a job looks up, so such work may be stopped at the limit. Searches and filters on ids of 600 bytes were not, in half of the estimated memory.
- A layout that overruns while it is built, or a job that overruns in allocations of under 32 KiB, can have a neighbour stopped.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).
- On very narrow links the scheduler forms groups that [flood them](narrow-night.md#what-is-left), and no night has been seen to end at 2 Mbit/s or less. The dashboard gives up a lookup or a download after 120 s, however well it goes.

## The tests

- [The audit of attacks once failed after 8 s](bugs/audit-fails-as-it-starts.md), and its output was lost.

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
- A load deals its shards evenly, so a disk that is much smaller than the others fills and is left out.

## Access and quotas

- A flood of connections, or a filter that is just within its bound, can slow other users.
- Scratch files of reshaped columns count in no quota, and may take half of a disk's free room.

## Input

- Text such as `31-08-22` is ordered by its letters, since it may be a sort code. A row's first value loses a leading U+FEFF.
- Nested columns, and a column `id` that is not the id, are left out with only a warning.
- An id in a `char(n)` column is read as it is stored, and in such a partition it is padded. `id = 'ab'` does not find a padded one.
- Files of `DECIMAL(38,2)` and `DECIMAL(38,4)` give a column of 40 digits, which Polars refuses and DuckDB rounds. Some `BETWEEN`s of mixed types differed from DuckDB's.

## Results

- A multipart upload stays open if its process ends first, or if the answer with its id is lost.
- A failed download leaves no lasting note, so an older job that is asked for afterwards fills its folder.
- Where S3 cannot abort an upload, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- The bound of `leiden` is likely and not certain.
- A weighted `pagerank` fails if one pair's weight reaches the largest float, even outside its `where`.
- A layout that does not fit is refused with its own figure, and a job may then ask for more.

## Progress and memory

- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s.
- Admission counts neither the tables of packs nor the ids that a job looks up, so such work may be stopped at the limit. Searches and filters on ids of 600 bytes were not, in half of the estimated memory.
- A layout that overruns while it is built, or a job that overruns in allocations of under 32 KiB, can have a neighbour stopped.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).
- On very narrow links the scheduler forms groups that [flood them](narrow-night.md#what-is-left), and no night has been seen to end at 2 Mbit/s or less. There [a large batch](bugs/slow-link-never-takes-batch.md) and [a first download of a column](bugs/slow-first-column-fails-download.md) may take far longer than their bytes need.

## The tests

- [The audit of attacks once failed after 8 s](bugs/audit-fails-as-it-starts.md), and its output was lost.

# Known faults that have no test

Each is known from reading the code, or was seen once. Reproduce one before you fix it. [The unreleased work](unreleased-work.md#faults-that-it-recorded-and-did-not-mend) recorded five more.

## The catalogue

- A restore by root into a missing folder below another user's leaves journals that this user cannot open.
- [A replaced coordinator](bugs/replaced-coordinator-still-answers.md) answers if its nodes have restarted on other ports, and it reaches their machines while its successor cannot reach it.

## Copies

- A node that starts with an old disk may be ready before its repair if the leader changes. Readiness does not ask whether a node has its copy of the catalogue.
- [Disks that are mounted over two stopped nodes](bugs/unannounced-mount-hides-data.md) hide their data.
- A load deals its shards evenly, so a disk that is much smaller than the others fills and is left out.

## Access and quotas

- A flood of connections, or a filter that is just within its bound, can slow other users.

## Input

- Nested columns, and a column `id` that is not the id, are left out with only a warning.

## Results

- A multipart upload stays open if its process ends first, or if the answer with its id is lost.
- Where S3 cannot abort an upload, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- The bound of `leiden` is likely and not certain.
- A layout that does not fit is refused with its own figure, and a job may then ask for more.

## Progress and memory

- With 16 endless jobs, no turn was given for seven minutes. Resuming a betweenness of 100,000 samples took 58 s, which the budget for turns may charge to the whole cluster.
- Searches waited 20 to 123 s in scarce memory, before [long passes left them room](bugs/short-search-waits-for-memory.md). One still waits beside a job that alone leaves none.
- A node with little memory that was the whole second rack once failed a load.
- A job that is stopped at the memory limit as it resumes, and a divided pass of an outside algorithm that cannot be narrowed, [start from superstep 0](../docs/recovery.md#limits).
- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s.
- Admission counts neither the tables of packs nor the ids that a job looks up, so such work may be stopped at the limit. Searches and filters on ids of 600 bytes were not, in half of the estimated memory.
- A layout that overruns while it is built, or a job that overruns in allocations of under 32 KiB, can have a neighbour stopped.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).
- On very narrow links the scheduler forms groups that [flood them](narrow-night.md#what-is-left), and no night has been seen to end at 2 Mbit/s or less. There [a large batch](bugs/slow-link-never-takes-batch.md) and [a first download of a column](bugs/slow-first-column-fails-download.md) may take far longer than their bytes need.

## The tests

- [The audit of attacks once failed after 8 s](bugs/audit-fails-as-it-starts.md), and its output was lost.

## Seen since 32410fc1

- With a machine of six restarted every 12 s, on a host with several times as much work as cores, a batch of 207 s had not ended after 1,038 s. It saved nothing in its first ten attempts, and then gained ground slowly, to superstep 223 of 400. A quiet host has not been tried since.
- On that host [a large batch over one link of 4 Mbit/s](bugs/slow-link-never-takes-batch.md) again had not been taken after 170 s.
- `resumed_from` once forgot a restart, after the nodes had given the catalogue back.
- `estimate` was [30% too low](real-size.md) for a load at the real size.

## Found while drains were mended

With etcd, a leader that has been deposed still answers `/readyz` with 200 for some seconds. By reading, `give-up` retires a node without asking whether an attempt names it, in a window of about 200 ms; tries at that showed no crash.

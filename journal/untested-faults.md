# Known faults that have no test

Each is known from reading the code, or was seen once. Reproduce one before you fix it. [The unreleased work](unreleased-work.md#faults-that-it-recorded-and-did-not-mend) recorded five more.

## The catalogue

- If the store forgets a write and two machines have old disks, [the voters](voters.md) do not notice.
- If no node has room for a tail, a write that the store forgets [is noticed but not given back](bugs/keepers-without-room.md).
- If etcd forgets a write that was never acknowledged while its keepers are away, the coordinators exit when one returns.
- With etcd's members put back to different moments, a cluster [was never whole again](promise-checks.md).
- A lost catalogue that two new machines have called answers as a new cluster, until two old machines call.
- After a power cut that kills one machine of two or of three, the leader may wait for `accept-loss`. [Going on would not be safe](bugs/voters-wait-for-dead-machine.md).
- [A leader that is starved of processor time](bugs/kept-results-depose-leaders.md) is deposed.

## Copies

- [Disks that are mounted over two stopped nodes](bugs/unannounced-mount-hides-data.md) hide their data.
- Copies are placed without regard to a disk's size, so disks that are over about 85% full can fill after a loss.

## Access and quotas

- Any user can load a closed column from a `--load-root`.
- A refused load shows that another user's snapshot has that name. Whoever can write in an export root can take another's folder.
- A flood of connections, or a filter that is just within its bound, can slow other users.
- Scratch files of reshaped columns count in no quota. The default quota counts room that only one rack has.

## Input

- A Delta partition of a time without a zone is read as UTC, `char(n)` is not padded, and Spark's old calendar is wrong from 1582 to 1900 outside UTC.
- A file whose own column differs from its folder's value can be pruned by the folder. A data file whose name starts with `_` is passed over with a warning. A spec's `type` replaces a table's own column of that name.
- Files of deletes are known by path, size and time alone.
- A Matrix Market file of over 1 GiB is not checked for being whole. A number of 16 or 17 digits with over eight places is rounded.
- Some valid tables are refused: a Delta partition widened from a date to a time, Iceberg's binary defaults, `unknown` and `geometry` columns, equality deletes by a wide decimal, bzip2 manifests, and DuckDB's delta-encoded int32.

## Results

- Where S3 cannot abort an upload, or a download is over 5 GB, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- A download to S3 fails above 105 GB.
- `submit --out` that is killed just after its batch was accepted leaves the earlier tables under their names. One that is still running can fill a folder that a later batch's failed job has left empty.
- One UUID in two cases counts as two where an aggregate compares an edge's ends. A column with a comma in its name cannot be given to `--with`.
- The bound of `leiden` is likely and not certain.
- Some messages mislead: `--path-to` after a `revoke`, and a withheld snapshot that is called lost.

## Progress and memory

- A job that does not fit beside the operator's load waits for its end.
- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s, and a line that is logged to a frozen disk can silence a node.
- [A job that gets nodes killed](bugs/oom-after-sigkill-blames-job.md) under a limit that they cannot see is never failed. Work that was admitted can be stopped at the limit.
- Three machines that slowly lose S3 in turn fail a load or an export.
- Machines that are cut from their peers are called slow.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).

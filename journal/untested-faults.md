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

- A flood of connections, or a filter that is just within its bound, can slow other users.
- Scratch files of reshaped columns count in no quota, and may take half of a disk's room. The default quota counts room that only one rack has.

## Results

- Where S3 cannot abort an upload, or a download is over 5 GB, a late write can spoil another table. Where it ignores `If-Match`, a removal that is over 60 s late takes `_SUCCESS`.
- The bound of `leiden` is likely and not certain.
- A withheld snapshot is `lost` in the API.

## Progress and memory

- A job that does not fit beside the operator's load waits for its end.
- [A hung mount](bugs/hung-mount-costs-minutes.md) holds work up for 10 to 60 s.
- [A job that gets nodes killed](bugs/oom-after-sigkill-blames-job.md) under a limit that they cannot see is never failed. Work that was admitted can be stopped at the limit.
- A load's peak rose by a fifth for [an unknown reason](estimate.md), and a node grew by 8 MiB [over 365 nights](soak.md).
- A batch [lost a minute](the-tenth.md) in which one machine worked, and an export [once took five minutes](audit-young-loads.md).

# With every disk full, a confirmed write had no tail

**State:** mended. **Found by** a review of the known limits, and shown in the simulation.

**How it showed.** A batch was taken while no node had room. The store forgot it, and the coordinators exited, since no keeper could give it back (P14).

**Cause.** A tail had to grow for every write, and a write that every keeper had failed was confirmed all the same.

**Fix.** A keeper holds a file of 256 KiB, which it writes over when its tail cannot grow. Nodes say how much their tails can take, leaving half of that file out. A batch, rerun, token, grant or quota
is taken only if some node has room for it, and confirmed only if a keeper then has it together with a base (`leader/additions.rs`). A bare stamp goes before a large write, so that the keepers measure
their room afresh. Commits of jobs and loads are held by the same measure. A keeper with little room is sent only the writes that it lacks, so a new leader's removals fit the reserve too.

The first attempt went by heartbeats alone. It let a large batch in on the stale word of a node that was no keeper, and that write then stood in the way of every later one.

**Removals.** The reserve at first had a fixed size, which took about a hundred. These were weighed:

| option | outcome |
|---|---|
| Send no stamp that no keeper has | Removes a rule. But nothing is deleted without a stamp, so once failing jobs have spent the reserve, `rm` can never free the disks |
| Delete on the stamp, but answer `rm` only once a keeper has the write | The next try finds no job, and counts as a success. To stop that, every read must wait too, and then nobody can list what to remove |
| Preallocate the whole tail, and write each base over the last | Takes any number of writes. But it needs twice the catalogue on every keeper at all times, and a second layout of the files |
| A reserve of a fixed share of the disk | Every small cluster would write megabytes of zeros that it never needs |
| **A reserve that grows with the catalogue** | Chosen. The leader asks for each record's size and 2 KiB more, which is enough to end it and remove it. The limit is one file of the tail, 4 MiB |

**Beyond the reserve.** A removal, cancellation or revocation was still confirmed without a tail if some thousands of writes had freed nothing, if every keeper that had a reserve was down, or behind a write that was larger than the
reserve. A larger reserve ends only the first. So the second option above was taken as well: such a request is carried out and deletes on its stamp, but is answered only once a keeper has it (`leader/changes.rs`).
It was a wrong guess that every read must then wait. Only one answer passes for a success, which is `not_found` to a later try of a command on a job, and only that waits. The room that a removal frees lets the next try's stamp
be kept, so `rm` of anything large still succeeds. Every request that writes is now confirmed by a keeper's word.

A removal does not ask for a base, as an addition does. A new leader on full disks cannot send one, and no node can say that its old one is whole, so `rm` would never succeed there.

**What is left.** Listings show such a removal, or a job's failure, before it is kept. If the store is lost before there is room, the coordinators stop, and nothing is deleted (P18). `--abandon-term` then gives up only writes that
no command had confirmed, and the failed job runs again.

**Test.** In `testing/simulation/tests/simulation/forgetting.rs`: `full_disks_take_only_the_batches_that_they_can_give_back`, `a_batch_that_no_keeper_has_taken_is_not_confirmed` and
`a_new_leaders_removal_on_full_disks_is_given_back`. `tests/sandboxed/test_full_disks_write_has_no_tail.py` has real disks, and fails on the build before. `so_are_any_number_of_removals` makes a thousand, and failed with the fixed reserve.
`a_removal_that_no_keeper_has_is_carried_out_but_not_confirmed` covers what lies beyond any reserve.

**Cost.** Up to 4 MiB on each keeper's disk, and a second write for a batch of over 32 KiB. No work is taken or ends while no disk has four times the catalogue's size free for a base that is due.
Unless two keepers have 64 MiB free, every machine becomes one. The simulation's `keepers_on_bad_disks` required a batch to be confirmed on full disks, which was this bug. It now allows a refusal while no node is well.

**Attempt to break it.** An independent test found that a new leader on full disks refused to replace a token, narrow a grant or repeat a batch by its key. The first two now count as revocations. A repeat waits only for the last addition.
Another found that [the next leader](new-leader-confirms-unkept-batch.md) and [`rerun`](repeated-rerun-is-confirmed-unkept.md) confirmed repeats that no keeper had. Both are mended.

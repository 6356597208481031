# One result can take many times its user's quota

**State:** mended. **Found by** an independent test of 0.2.0.

**How it shows.** A user with a `stored_bytes` of 1 MiB ran a job of `rows` that copies a long property to each payment, and stored 149 MiB. Only her later jobs are refused.

**Cause.** [A result is charged](wide-results-fill-the-disks.md) once it is stored. That was a small excess while a result had a few numbers for each vertex, but `rows` can write any text for each edge.

**Fix.** A pass of `rows` is told what is left of its user's `stored_bytes`, or 1 MiB if that is more. A node stops once its own rows pass that, and all add up their bytes before any is stored.
Jobs of several users that share one result get the greatest of their allowances.

**Test.** `test_one_result_does_not_take_many_times_the_quota` in `python/tests/test_known_access.py`.

**Cost.** A field on the wire.

**What is left.** Jobs that run at once each get all that is left. The default limit gives no allowance, since it falls whenever a disk is briefly full, and [that must fail no job](full-rack-fails-queued-jobs.md).

# One result can take many times its user's quota

**State:** open. **Found by** an independent test of 0.2.0.

**How it shows.** A user with a `stored_bytes` of 1 MiB ran a job of `rows` that copies a long property to each payment, and stored 149 MiB. Only her later jobs are refused.

**Cause.** [A result is charged](wide-results-fill-the-disks.md) once it is stored. That was a small excess while a result had a few numbers for each vertex, but `rows` can write any text for each edge.

**The fix to try.** Give the job an allowance, as a load has, and fail it when its nodes have stored more.

**Test.** `test_one_result_does_not_take_many_times_the_quota` in `python/tests/test_known_access.py` is expected to fail.

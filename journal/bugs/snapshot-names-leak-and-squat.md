# A refused load shows that another's snapshot has its name

**State:** open. **Found by** the check of the promises (P57, P70).

**How it shows.** A user who has no grant of a snapshot loads under its name, and is told that it exists. One user can also take a name before another. Nobody is answered from the wrong snapshot for that, and the operator takes any name back.

**Cause.** All users share the names. A load of one that is taken must fail, which shows it, or displace its holder.

**The fix to try.** Give each user names of their own. That changes what a name means in every command, grant and metric.

**Test.** `tests/sandboxed/test_snapshot_names_leak_and_squat.py` is expected to fail.

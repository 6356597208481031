# A refused load shows that another's snapshot has its name

**State:** open. **Found by** the check of the promises (P57, P70).

**How it shows.** A user who has no grant of a snapshot loads under its name, and is told that it exists. One user can also take a name before another. Nobody is answered from the wrong snapshot for that, and the operator takes any name back.

**Cause.** All users share the names. A load of one that is taken must fail, which shows it, or displace its holder.

**The fix to try.** Give each user names of their own: a name means the caller's own snapshot or load, or else the operator's, and `--loaded-by` picks another's. Every program that loads under a free name keeps working,
and `NAME-moved-1` can go. The coordinator looks snapshots and loads up by name in about fifty places, each of which then needs the loader. `rm` needs `--loaded-by`, and the metrics a label for the user. It has not been tried.

**What was rejected.** Requiring a user's snapshots to begin with that user's name is a small change, but it refuses every load that users run today. It also needs a separator that no user's name has, or `ann` shares names with `ann.b`.
Allowing as well the names that the operator's grants match leaks nothing, since she sees those snapshots anyway, but it still refuses a user who has no grant and loads `mine`.

**Test.** `tests/sandboxed/test_snapshot_names_leak_and_squat.py` is expected to fail.

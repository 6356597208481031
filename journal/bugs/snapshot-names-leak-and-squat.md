# A refused load shows that another's snapshot has its name

**State:** mended. **Found by** the check of the promises (P57, P70).

**How it shows.** A user who has no grant of a snapshot loads under its name, and is told that it exists. One user can also take a name before another. Nobody is answered from the wrong snapshot for that, and the operator takes any name back.

**Cause.** All users share the names. A load of one that is taken must fail, which shows it, or displace its holder.

**The fix.** Each user has names of their own. `crates/coordinator/src/names.rs` resolves a request's name once, among only those snapshots and loads that the caller may use:
their own, then the operator's, then another user's if only one has it. Everything after that looks up a loader and a name together, and the compiler found each place that did not.
The operator's load no longer fails a user's load or renames a snapshot. No stored record had to change, since each had its loader already.

Three things were not foreseen:

- *The operator's `rm --graph night`, run twice, would remove a user's `night` the second time.* Requiring `--loaded-by` always would break the programs that remove a user's snapshot by its name.
  So a user's snapshot records that the operator has had its name, and only then is the flag needed. That field is why the catalogue's version rose.
- *A user with a grant of the operator's `night` who loads another `night` would hide the operator's from herself,* and every later batch of hers would run on her old copy. That load is refused, as it was before. It shows her nothing that `graphs` does not.
  Another user's snapshot is never in the way, or anyone could keep a name from her by granting it.
- *One who has her own `night` needs a word for the operator's,* and so do traces and the dashboard. Any plain word can be a user's name, so it is `.operator`.

`NAME-moved-1` stays for a lost snapshot that returns while another takes its name. One that an earlier release renamed keeps its new name, and its loader's batches for the old one are still refused.

**Attempt to break it.** 400 random commands by four users agreed with a model of the manual, but for one case. At first a load still repeated another user's snapshot of the same files, as it did before, so that no program would change.
That user could then remove what the load had confirmed, and a later snapshot of the operator's came before it. Now no user's load repeats another user's. It makes her own.

**What was rejected.** Requiring a user's snapshots to begin with that user's name is a small change, but it refuses every load that users run today. It also needs a separator that no user's name has, or `ann` shares names with `ann.b`.
Allowing as well the names that the operator's grants match leaks nothing, since she sees those snapshots anyway, but it still refuses a user who has no grant and loads `mine`.

**Test.** `tests/sandboxed/test_snapshot_names_leak_and_squat.py`, and `crates/coordinator/src/cluster/tests/names.rs`, which compares all of a user's answers with and without others' snapshots.

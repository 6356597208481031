# The names of one user's columns filled the catalogue

**State:** mended.

**How it showed.** A snapshot's record may hold 1 MiB of names, twice. After 40 loads of one vertex another user's job was refused, and after 73 an etcd of 128 MiB was
full (P50, P56). A removed snapshot that has a result keeps its record, and counted as 32 bytes.

**Cause.** A load was refused only when the store was exhausted, and records counted against no quota.

**Fix.** A user's load is refused unless its names, with those of the user's other records, fit in `job_bytes` and leave as much of the store free as they take.

**Test.** `the_names_of_a_users_columns_do_not_fill_the_catalogue_though_their_snapshots_are_removed` in `crates/coordinator/src/cluster/tests/quotas.rs`, which failed
before.

**Cost.** A user whose `job_bytes` is used up cannot load either, once their snapshots' names take over 64 KiB. That goes for a load that is asked for again after a
change of leader too.

**Attempt to break it.** With the fix undone, the test fails. On an etcd of 128 MiB the twelfth load is refused, whether or not the others were removed, and
the other user's job runs. With the embedded store and the default `job_bytes`, it is the 149th, when the leader holds 1.2 GiB.

The fix refused ordinary loads: one of two columns failed at a change of leader, because its own batch had taken the last of `job_bytes`. The first 64 KiB of a
user's names are now free: `an_ordinary_load_outlives_its_leader_though_its_batch_has_taken_all_of_job_bytes`, which failed before.

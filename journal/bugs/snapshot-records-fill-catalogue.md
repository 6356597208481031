# The names of one user's columns filled the catalogue

**State:** mended.

**How it showed.** A snapshot's record may hold 1 MiB of names, twice. After 40 loads of one vertex another user's job was refused, and after 73 an etcd of 128 MiB was
full (P50, P56). A removed snapshot that has a result keeps its record, and counted as 32 bytes.

**Cause.** A load was refused only when the store was exhausted, and records counted against no quota.

**Fix.** A user's load is refused unless its names, with those of the user's other records, fit in `job_bytes` and leave as much of the store free as they take.

**Test.** `the_names_of_a_users_columns_do_not_fill_the_catalogue_though_their_snapshots_are_removed` in `crates/coordinator/src/cluster/tests/quotas.rs`, which failed
before.

**Cost.** A user whose `job_bytes` is used up cannot load either.

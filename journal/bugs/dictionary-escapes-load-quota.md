# Dictionary-encoded properties escaped the quotas

**State:** mended.

**How it showed.** A file of 120 kB passed a `load_bytes` of 1 MiB and a `stored_bytes` of 100 MiB, and stored 400 MB.

**Cause.** Properties were counted at their size in the file, and nothing checked the quotas again.

**Fix.** Each attempt at a user's load is told what the two quotas leave it. A node stops once it alone has stored more, and all
check the total at the end. The load then fails as `over_quota`. This counts what is stored, so it holds for gzip and any other
packing.

**Test.** `tests/api/limits.rs`, `a_load_is_held_to_its_quotas_by_what_it_stores_and_not_by_the_size_of_its_files`. It failed with
the check taken out. The reproduction now says `held`.

**Cost.** Such a load fails late, and at first each node could store up to the whole allowance, which is [mended too](packed-load-fills-disks-past-quota.md).
A load's order has a new field,
and there is a new fault.

**Attempt to break it.** Gzipped text and 600 constant columns were refused for the quota, and delta-encoded long ids for memory.
Nothing stayed charged to the user, whose next small load worked.

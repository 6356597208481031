# New hosts take the names of absent nodes, and jobs that await those fail

**State:** open.

**How it showed.** An independent test of copies found it. Nodes ran in virtual machines, with the physical host as `--machine` and no `--name`. Two partners were
stopped, and a new virtual machine started on each one's host. A waiting job failed at once, saying that the two had come back with blank folders. They returned later
with all their data.

**Cause.** `Membership::name_for` in `crates/coordinator/src/membership/mod.rs` counts a name as taken only while its node has a session.

**The fix to try.** Record in the catalogue which folder has each name, and give a new folder no name of an absent node.

**Test.** `tests/sandboxed/test_new_hosts_take_absent_names.py` is expected to fail.

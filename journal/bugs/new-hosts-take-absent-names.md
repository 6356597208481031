# New hosts take the names of absent nodes, and jobs that await those fail

**State:** mended.

**How it showed.** An independent test of copies found it. Nodes ran in virtual machines, with the physical host as `--machine` and no `--name`. Two partners were
stopped, and a new virtual machine started on each one's host. A waiting job failed at once, saying that the two had come back with blank folders. They returned later
with all their data.

**Cause.** `Membership::name_for` in `crates/coordinator/src/membership/mod.rs` counts a name as taken only while its node has a session.

**Fix.** A node's record has the name that depends on its host and path. A blank folder of another host or path joins under its own such name.

**Test.** `an_absent_nodes_name_goes_to_its_folder_on_another_host_but_not_to_a_new_one` in `crates/coordinator/src/cluster/tests/racks.rs`.

**Cost.** One more field in a node's record. A blank replacement with another host name is a new node, and the old one is awaited until it is given up. `--name` says that it is the same.

**Attempt to break it.** None yet.

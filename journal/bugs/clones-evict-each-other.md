# Two nodes with one name and one address evicted each other without end

**State:** mended.

**How it showed.** A second node was started with the name and the advertised address of one that was up, as a cloned or replaced machine would be. They evicted each
other 14,677 times in half a minute, and a load did not end.

**Cause.** An address stood for its node's name, which these shared. Each was taken for the other's restart, and either would have answered calls that were meant for the other.

**Fix.** An address also stands for its host's boot, and for the device and inode of the folder that the node has locked. The second node is turned away as any namesake is, and refuses calls that are meant for the first.

**Test.** `tests/cluster/addresses.rs`, `of_two_nodes_with_one_name_and_one_address_the_second_is_turned_away_and_jobs_go_on`. Without the fix neither was ever refused.
`tests/sandboxed/test_clones_evict_each_other.py` has two containers of one host, and fails while only the folder's path counts.

**Cost.** A machine that reboots within the failure timeout is turned away until its old session has ended.

**Attempt to break it.** Two containers on one host, with the same flags and each with a volume of its own, still evicted each other, because the first fix went by the
folder's path. That is mended. A node that returned while its old session was half open was let in after 8 s, and all three of a cluster after 26 s, and a waiting job was done.
A running machine that is cloned with its memory cannot be told from its clone.
A node that was killed and started again on a copy of its folder, or on a mount over it, was up within a second, and the next job was done.

# Two nodes with one name and one address evicted each other without end

**State:** mended.

**How it showed.** A second node was started with the name and the advertised address of one that was up, as a cloned or replaced machine would be. They evicted each
other 14,677 times in half a minute, and a load did not end.

**Cause.** An address stood for its node's name, which these shared. Each was taken for the other's restart, and either would have answered calls that were meant for the other.

**Fix.** An address also stands for the node's machine, its folder and its host's boot. The second node is turned away as any namesake is, and refuses calls that are meant for the first.

**Test.** `tests/cluster/addresses.rs`, `of_two_nodes_with_one_name_and_one_address_the_second_is_turned_away_and_jobs_go_on`. Without the fix neither was ever refused.

**Cost.** A machine that reboots within the failure timeout is turned away until its old session has ended.

**Attempt to break it.** Not yet made.

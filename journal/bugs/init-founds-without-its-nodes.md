# `catalogue init --nodes N` founded a cluster with fewer nodes

**State:** mended. **Found by** an independent attempt to break the mends.

**How it showed.** It waited at 2 of 5. An old node called for a second and went down, and 30 s later it founded the cluster, which then turned the old nodes away.

**Cause.** It stopped waiting as soon as the leader waited for anything else, such as that old node, and then repeated its request until the leader had forgotten that.

**Fix.** With `--nodes` it waits until so many have joined, unless the leader waits for nothing.

**Test.** None in the repository. The tester's script on real processes showed the bug five times of five, and holds now.

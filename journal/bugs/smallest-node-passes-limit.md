# A node with the least memory that is accepted can just pass it

**State:** open.

**How it showed.** In the check of the promises (P54). Nodes of 24 MiB served ids of 8 MiB to two clients at once, and copied them to emptied machines. One reached 24.1 MiB. In the run before, the
highest peak was 97% of the limit. [It used to be 58 MiB](one-blob-outgrows-idle-node.md).

**Cause.** Not established. Most of such a node is the program's code, and how much of that is resident depends on how the kernel has cached the file.

**What was tried.** Blobs go in slices, and a node sheds its code as it starts. Nothing has been tried since the check. Accepting no limit under 32 MiB would end it, and weaken the promise.

**Test.** `tests/known_issues/test_smallest_node_passes_limit.py` is expected to fail. It depends on timing, and mostly passes.

**Cost.** None.

# A larger program left a small node without timelines

**State:** mended for timelines.

**Found by** `timelines_keep_to_the_memory_limit_at_a_hub_and_when_a_node_dies`, in `tests/cluster/questions.rs`.

**How it showed.** In 256 MiB the node with a hub built no timelines, in six runs of six. Nine earlier builds all did. Answers were right.

**Cause.** Spare memory is reckoned as if all of the program's code were resident. The failing build had 130 MB of it and the others 125 or less, so the hub's timelines no longer seemed to fit.

**Fix.** A build can be stopped at the limit, so it allows for 64 MiB of code at most. With 125 MB of code, the hub's node used to refuse in 248 MiB, and now builds them in 230.

**Left.** Other uses of spare memory still allow for all of the code. So a node of under about 150 MB takes none of those quicker ways.

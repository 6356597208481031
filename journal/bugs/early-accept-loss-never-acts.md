# An early `accept-loss` did nothing, and exited with 0

**State:** mended. **Found by** an independent check of the promises under faults.

**How it showed.** Three machines of five fell silent, and the operator gave the command at once. It said that the cluster went on, and writes then waited. With a write under way it hung (P62).

**Cause.** The leader had no doubt yet, and kept a receipt of success, from which every later try was answered.

**Fix.** The command makes a write, and succeeds only once that is acknowledged. The write is what shows which voters are silent, so if it raises a doubt, the command acts on that and writes again.
On a cluster that waits for nobody it still succeeds, since the machines may have returned just before it.

**Test.** `tests/sandboxed/test_early_accept_loss.py`.

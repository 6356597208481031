# Repair waited for a dead machine once for each shard

**State:** mended. **Found by** the audit of loads, in one of many repeats.

**How it showed.** A machine crashed silently while a node that had been wiped was taking its share of the copies. `under_replicated` then stayed at 88 for minutes, and two jobs waited 300 s for their snapshot's ids.

**Cause.** A task of repair ends at the first holder that does not answer, since each further shard would cost a timeout. But the crash also ended the epoch, so the node's store refused what the task fetched from the other holder.
That refusal was returned in place of the silence. The task went on through all its shards, four to a timeout, and the node got no other task meanwhile. With the default timeout, that can take 34 minutes. A full disk would hide the silence in the same way.

**Fix.** No other failure hides a holder's silence: `silence_first` in `crates/storage/src/replicas.rs`.

**Test.** `a_repair_ends_at_a_holder_that_does_not_answer_whatever_else_has_failed` in `crates/storage/tests/storage/replicas.rs`. Without the fix, the dead holder is called 600 times.
On real processes, a holder was stopped while a new node took its share. The earlier build still lacked 1,364 copies after 100 s, and this one lacked none after 8 to 10 s, in three runs.

**Cost.** A fault of the node's own disk that comes together with a silent holder is reported by the next task.

**Attempt to break it.** None yet.

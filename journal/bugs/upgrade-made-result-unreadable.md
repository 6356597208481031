# An upgrade made a result unreadable

**State:** mended.

**Found by** an independent test of the operator's tools.

**How it showed.** Build 32410fc1 ran a `summary` with the value `sum(amount -- in cents)`. After an upgrade the job was still `done`, while `result` and `export` failed.

**Cause.** A result's parts have its columns' values and types, but not their names. The leader found those by checking the job again, by its own rules, and a later build refuses that comment.
Any stricter check would have cost stored results in the same way, and so would a build that lacks a user's algorithm.

**Fix.** The write that makes a job `done` has the names. Downloads, exports, `vertex` and jobs that use the result all take them from there.

For a result that an earlier build stored, `tables/upgrade.rs` has the names that those builds gave. It reads the few fields that decide them, checks nothing, and does not follow the algorithms as they change.
It is applied in memory when a leader reads the catalogue, so years of results are not written again. An earlier result of a user's own algorithm still gets its names from the build that has that algorithm.

| rejected | why |
|---|---|
| ask the algorithm for the names, and skip its checks | The refusal came from reading the parameters, which parses each value. The names would also still follow later builds |
| put the names in the parts | That changes the format of outputs and repeats them for each shard, and the leader needs them without reading a part |
| store them when the job is submitted | A job that is queued across an upgrade is computed by the new build, which may give it more columns |

**Test.** The last two in the coordinator's `cluster/tests/upgrades.rs`.

**Cost.** A new field in a job's record. Names that the job chose are stored twice. The leader checks each job once more as it ends, and reads each earlier result's line once more when it starts.

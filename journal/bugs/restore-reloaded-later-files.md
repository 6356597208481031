# A restored catalogue loaded a past night's snapshot from later files

**State:** mended.

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was taken while `monday` was loading and a batch awaited it. The load and the job ended, and the folder got Tuesday's files. A minute after that backup was restored, `monday` appeared with Tuesday's rows,
and the same job id was `done` with another answer.

**Cause.** The leader took the load's record for one that a change of leader had just interrupted. It asked for the load itself, and moved the batch to whatever the files held, since no job of an open load can have an answer.
That does not hold of a catalogue which has gone back. The first half was also wrong without a restore: a cluster that was switched off during Monday's load would load `monday` from Friday's files, unasked.

**Fix.** The root notes each time that the operator has the cluster go on without some writes: a restore, `--abandon-term` or `accept-loss`.

| | after a change of leader | after the catalogue has gone back |
|---|---|---|
| nobody asks | The leader goes on if the files' names, sizes and versions are those that were accepted. Otherwise the load fails, with its batches | Nothing is loaded. The batches fail after five minutes |
| its client asks again | The batches go with the load, as before | They run only on input that is proved to have the same bytes, as a rerun does. Otherwise they fail |

At first that also held after `accept-loss`. An independent test found that a power cut which kills one machine of three then cost the night's load, though the catalogue was whole (P90, P145).
So after `accept-loss` the leader does go on with the same files. The batches still need the same bytes. If a cancellation was among the lost writes, the snapshot is made all the same.

| rejected | why |
|---|---|
| go on after a restore if the files are the same | The load may have been cancelled or its snapshot removed since, and a load's record has no proof of its bytes |
| fail every waiting batch at a restore | Loading the same files again is the documented remedy, and can serve it |
| never let a batch follow its load to other files | [That failed batches](growing-table-fails-waiting-batch.md) whose load had succeeded |

**Test.** `cluster/tests/load_records.rs` in the coordinator.

**Cost.** A new field in the catalogue's root. A load of a growing folder that loses both its leader and its client now fails, where it took the later files.
So does one of a spec or a Delta or Iceberg table that an upgrade interrupts, if the readers have changed, since their version is part of such a fingerprint. An independent test found that its message blamed the files. It now names the other release.

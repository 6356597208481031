# After an upgrade the same files counted as another input

**State:** mended.

**How it showed.** A batch was submitted to its load under 9fc7536, and the load ended after an upgrade. The jobs went on saying "its
snapshot is being loaded", until they failed five minutes later with a wrong reason. `rerun` on a snapshot that was loaded again from
untouched files was refused: "whose input or loader was different".

**Cause.** The fingerprint was the hash of the whole plan, so a new field or a reworded warning changed it. Yet a reader that found
other rows under the same plan did not, and could have mixed two readings in one batch.

**Fix.** The fingerprint has two parts: a hash of the files, columns and settings alone, and the readers' version. A new load adopts
the batches of the same files that have no answer yet, whichever readers they began with. It knows those of earlier releases by the
hash of the whole plan. Jobs whose name goes to any other input fail at once. That message and `rerun`'s say if another release may be
the reason. [formats.md](../../docs/formats.md#loads-across-an-upgrade) has the rules.

**Test.** The three tests in `crates/coordinator/src/cluster/tests/upgrades.rs` failed before.
`the_fingerprint_of_files_is_of_what_is_read_and_keeps_its_form` in `source.rs` pins what is hashed.

**Cost.** A batch on files that 9fc7536 surveyed [must still be submitted again](upgrade-strands-waiting-batch.md), if it needs a load after the upgrade. Its record has
only the hash of a plan that this release cannot make, and to go by the snapshot's name would be to guess. So must a partly answered
batch of any earlier release, since the readers have changed. A plan is hashed twice. No record gains a field.

**Attempt to break it.** A job was rerun on a snapshot of the same files, loaded by another user or with swapped `--src` and `--dst`, another `--dst` or
`--id`, `--string-ids`, `--type`, `--edge-where`, `--missing-header` or a vertex table. Each was refused. A file that is named twice has the same fingerprint,
and is read once. A batch that awaited its load was done after a restart, and after an upgrade from e2cd9a19, though another user had
loaded other files under that name meanwhile.

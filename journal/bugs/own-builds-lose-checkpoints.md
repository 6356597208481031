# Machines with builds of their own lost checkpoints

**State:** mended.

**How it showed.** Three nodes ran binaries that differed in their build id alone. When one was killed, a job with a checkpoint started from superstep 0.

**Cause.** A part of a checkpoint was restored only under the linker's id of its writer, which changes with the folder that a build ran in.

**Fix.** The `phantom` command is known by a hash of its source, `Cargo.lock`, the compiler's version, the target and its processor features, which `build.rs` makes. A change to
any of those still refuses the checkpoint. A binary with algorithms from another crate has code that the hash does not cover, and keeps the linker's id.

**Test.** `tests/sandboxed/test_own_builds_lose_checkpoints.py`, which was expected to fail and now passes. The reproduction says `held`. Both change the id in copies of one binary, and
the test fails against 9fc7536. `every_stored_fixture_is_opened_or_refused_untouched` still demands that another source's checkpoint is refused.

**Cost.** Any change under `crates/*/src` compiles the top crate again. Machines with different compilers still lose each other's checkpoints.

**Attempt to break it.** Nothing was found in the fix. Two real builds were made in different folders, and had different ids from the linker. On a cluster with two
nodes of each, a job resumed from its checkpoint after a kill. The test of fixtures takes the hash's word for what the same build is, so it would have passed
with a hash that never changed. `tests/cluster/upgrades.rs`, `a_build_is_known_by_all_of_its_source_and_not_by_its_folder`, now tests the hash itself.
The Docker image was not built.

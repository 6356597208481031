# Machines with builds of their own lost checkpoints

**State:** mended.

**How it showed.** Three nodes ran binaries that differed in their build id alone. When one was killed, a job with a checkpoint started from superstep 0.

**Cause.** A part of a checkpoint was restored only under the linker's id of its writer, which changes with the folder that a build ran in.

**Fix.** The `phantom` command is known by a hash of its source, `Cargo.lock`, the compiler's version, the target and its processor features, which `build.rs` makes. A change to
any of those still refuses the checkpoint. A binary with algorithms from another crate has code that the hash does not cover, and keeps the linker's id.

**Test.** `tests/known_issues/test_own_builds_lose_checkpoints.py`, which was expected to fail and now passes. The reproduction says `held`. Both change the id in copies of one binary;
two real builds were not compared. `every_stored_fixture_is_opened_or_refused_untouched` still demands that another source's checkpoint is refused.

**Cost.** Any change under `crates/*/src` compiles the top crate again. Machines with different compilers still lose each other's checkpoints.

**Attempt to break it.** Not yet made.

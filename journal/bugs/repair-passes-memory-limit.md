# Repair takes nodes past their memory limit

**State:** open.

**How it showed.** At 9fc7536: thirteen nodes were added to three whose memory was in use, and the three passed their limit.

**Cause.** Suspected, from reading the code. A node reads each blob that another asks for whole, any number at once and outside its budget
(`crates/storage/src/service.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_repair_passes_memory_limit.py`, which is marked as expected to fail.

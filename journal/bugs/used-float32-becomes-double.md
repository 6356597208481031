# A job that uses the `max` of 32-bit floats compares it as a double

**State:** open.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it shows.** `a.worst >= 0.7` misses the accounts whose `max(other.risk)` is a 32-bit 0.7, which as a double is 0.699999988. The same test inside the first job finds them, so put it there.

**Cause.** A stored result has no tag for such floats: `PartColumn::of_cells` keeps them as doubles.

**What a fix needs.** A new tag, and so a new version of outputs. Joins between snapshots must carry it, and downloads must write 32-bit floats, since `verify` reads a used result from its file.
The tag of ranks would not do, because jobs compare those as doubles.

**Test.** `test_a_used_maximum_of_32_bit_floats_meets_its_threshold` in `python/tests/test_amounts.py` is expected to fail.

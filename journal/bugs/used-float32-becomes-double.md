# A job that uses the `max` of 32-bit floats compares it as a double

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it shows.** `a.worst >= 0.7` misses the accounts whose `max(other.risk)` is a 32-bit 0.7, which as a double is 0.699999988. The same test inside the first job finds them, so put it there.

**Cause.** A stored result has no tag for such floats: `PartColumn::of_cells` keeps them as doubles.

**Fix.** [The same new version of outputs](text-total-rounded-beside-float32.md) has a tag for them. Downloads still hold doubles, and say in their metadata which columns are widened.
Storing the shortest decimal's double, 0.7, would have needed no tag, but `risk = a.worst` would then be false.

**Test.** `test_a_used_maximum_of_32_bit_floats_meets_its_threshold` in `python/tests/test_amounts.py` failed before.

**Cost.** A result of an earlier build is still compared as doubles.

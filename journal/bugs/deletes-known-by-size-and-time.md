# A changed file of deletes passed for unchanged

**State:** mended.

**Found by** the work on [proofs of input](same-size-and-time-is-unchanged.md).

**How it showed.** A file of deleted positions was rewritten with its size and time kept. A repeated load succeeded, with the earlier rows.

**Cause.** Such files had no stamp, so they were in no proof, and machines did not compare their copies.

**Fix.** A split's files include its deletes (`Split::files`). Proofs, hashes and the check of each read go by that list.

**Test.** `test_a_file_of_deletes_is_not_known_by_its_size_and_time` in `python/tests/test_lake_types.py`.

**Cost.** A plan sends a stamp for each pair of a data file and a file of deletes.

**Attempt to break it.** None yet.

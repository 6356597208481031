# A Delta `char(n)` is not padded

**State:** open. **Found by** an independent test of the connectors.

**How it shows.** A value that is stored as `ab` does not equal one that is stored with its spaces. Spark pads both, and the literals that they are compared with.

**Cause.** The width is only in the field's metadata, which is not read.

**The fix to try.** Padding only the values was tried and undone, since `kind = 'ACH'` then missed rows that it had found. Keep the width in the snapshot's field, and pad literals too.

**Test.** `test_a_char_is_padded` in `python/tests/test_lake_types.py` is expected to fail.

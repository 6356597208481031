# `--src a,b` means two columns though one has that name

**State:** mended. **Found by** an independent test of 0.2.0.

**How it shows.** A table has the columns `a`, `b` and `a,b`. `--src a,b` makes compound ids of the first two, in silence. If the table lacks `a` and `b`, it means the third.

**Cause.** `taken_apart` in `crates/tables/src/compound.rs` parts the name at its commas, and a table that fits both readings is not noticed.

**Fix.** A table that fits both readings is refused. Double quotes mean the one column, and spaces around the comma the others.

**Test.** `test_an_id_column_that_could_be_one_or_two_is_not_guessed` in `python/tests/test_known_input.py` failed before.

**Cost.** A load with compound ids surveys its files twice.

# A 32-bit float in one part of a filter made doubles of the amounts in the others

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** For 0.70 and 0.10, `amount + fee >= 0.8` was true and so was `amount * other.risk > 0`, but their `AND` was false. And one amount of over 15 digits in a file had all others rounded to 7 beside such a float.

**Cause.** Whether amounts in text give way was decided once for a whole expression, since the ends of an edge compute their parts apart. Long ones never did.

**Fix.** It is decided in each operation, from the types of its operands. A term of one end tells the other what it is made of, in four bits beside its type.

**Test.** `test_amounts_give_way_only_in_the_operation_that_needs_it` in `python/tests/test_amounts.py`.

# `""` was NULL or text, by whether another column had a NULL

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** In a file with quoted text and bare numbers, as Arrow and R write them, an empty memo was NULL, so `memo <> 'rent'` dropped its payment.

**Cause.** Such a file was taken for pandas', which writes NULL so, unless a sample showed a bare NULL.

**Fix.** It is NULL if a sample shows `""` among numbers, and text if one shows a bare NULL. With neither, a kept column that has one is refused, and `--null` settles it.

**Test.** `test_a_quoted_empty_text_that_may_be_null_is_refused` in `python/tests/test_known_input.py`.

**Cost.** Some files of pandas' need `--null ''`.

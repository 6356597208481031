# Ids that had been rounded to six digits loaded, and merged accounts

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** `4,11111E+15`, `4.11111E+15` beside IBANs and `4.11111e+15` each stood for several cards, and became one vertex.

**Cause.** Only a capital `E+` among integer ids was refused.

**Fix.** One rule, `may_be_rounded`, judges integer and string ids.

**Test.** `test_ids_that_were_rounded_are_refused` in `python/tests/test_known_input.py`.

**Cost.** R's `1.2345e+10`, which is exact, needs `--type`. `%g` that happens to end in zeros, as `4.1e+15`, is still taken as exact.

**Attempt to break it.** An independent test found that `--string-ids` turns the check off, as `--type COLUMN=text` is meant to.

**Still open.** That, since the reader is not told which of the two was given. `test_rounded_ids_are_refused_among_string_ids` is expected to fail.

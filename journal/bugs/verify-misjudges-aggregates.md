# `verify` accepted any value at a threshold, and rejected right ones

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** For `CASE WHEN avg(amount) >= 5000 THEN sum(amount) ELSE 0 END` it accepted 123456789 in place of 10000. It rejected a true `stddev(amount) = 0`, a sum over a used decimal that was all NULL, and any job with `x NOT NULL`.

**Cause.** If a float's allowed error could change a value, the reference accepted anything. Its own mean and deviation were rounded at each step. It took a used column's type from its values, and its parser lacked that form.

**Fix.** The reference adds without rounding, so a mean of integers or decimals has one right value. Where an error can change a value, it accepts only the outcomes that it saw. A used column has its file's type.

**Test.** `testing/reference/tests/reference/totals.rs`.

**Cost.** The reference takes longer over floats. It rejects a mean of decimals that an earlier release rounded twice.

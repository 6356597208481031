# Two exports at once put one table inside another

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** `export --join --to DIR` beside a plain export or a `submit --out DIR` both succeeded, and readers of `DIR` got
every vertex several times.

**Cause.** The folder around a table was looked at only when the command began, and only one level up. The leader queued exports
behind each other only if their paths were equal.

**Fix.** A publisher looks at all folders above it in its turn, and ends the turns there. A turn below refuses the outer table.
Each makes its turn before it looks, so one sees the other. The leader compares paths by prefix.

**Test.** `crates/publish/src/tests/rule.rs`,
`of_two_tables_that_would_lie_in_one_another_only_one_appears_wherever_the_first_is_frozen`.

**Cost.** Three calls for each folder above a table, before it is written and again in its turn. A folder anywhere below a table
is now refused, unless a name on the way is hidden.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

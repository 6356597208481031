# Values in the names of folders changed

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** `004501` loaded as 4501 and `+44` as 44. The empty string and the word NULL were NULL, even in text.

**Cause.** Folders had rules of their own, which never asked what a value would lose.

**Fix.** A folder's value is read as a text file's is. Only parts of a time, as in `month=03`, may be padded integers. In text the
word NULL is refused, unless `--null` or Hive's own folder for NULL settles it.

**Test.** `crates/tables/tests/tables/partitions.rs`, `a_folders_value_loses_nothing`.

**Cost.** Padded numbers under other keys need `--type KEY=integer`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

# `hr=09` became text

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** `hr >= 9` was refused. No release had this.

**Cause.** The [keys that may be padded](folder-values-change.md) lacked the usual short forms.

**Fix.** They are included.

**Test.** `crates/tables/tests/tables/partitions.rs`.

**Cost.** Other keys still need `--type KEY=integer`.

**Attempt to break it.** None yet.

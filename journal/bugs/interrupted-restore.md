# An interrupted restore left a catalogue that was neither the old nor the new

**State:** mended.

**How it showed.** By reading, and then in a test. After a restore into an empty store was interrupted, the store no longer
counted as blank, so the same command was refused. Over a damaged head, it left an empty catalogue on which a coordinator
would lead.

**Cause.** A restore first writes a head, to fence any leader, and only then its records.

**Fix.** A store in which nothing was ever committed counts as blank. A head that replaces a damaged one says so until the
restore commits, and nobody leads on it.

**Test.** `crates/catalogue/tests/leadership.rs`, `a_restore_is_all_or_nothing_wherever_it_stops`, in which the damaged
store passed for an empty one without the fix.

**Cost.** One more field in the head.

**Attempt to break it.** By reading and by its test only. A new test restores over a leader that is cut off, and that leader
writes nothing back. For a restore into an emptied etcd, see [etcd-forgets-last-write](etcd-forgets-last-write.md).

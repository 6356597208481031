# Many destinations that hang hold up exports to all others

**State:** open.

**How it showed.** While a file system that two exports wrote to was frozen, an export to a sound one did not end. Jobs and loads
go on.

**Cause.** A call that hangs keeps its thread. One destination could have all but one of the turns that exports get, so two could have
them all.

**What was tried.** The folders of one mount count as one destination. Exports have T + 1 turns, and over half of those are kept for destinations that have no
call under way. So two mounts that hang hold up nothing else on a node of two threads or more, three on one of four, and nine on one of sixteen.

No mend is possible for any number of them. A node learns that a mount hangs only by calling it, and a call on a frozen file system can be neither
cancelled nor killed. So each hung mount keeps a thread, and a node promises to have at most 3T + 8. Making the calls in other processes would only
hide those threads from the count.

**Test.** `crates/node/src/outlet.rs`: `several_mounts_that_hang_hold_up_no_export_elsewhere` failed under the earlier rule.
`more_hung_mounts_than_threads_hold_up_no_export_elsewhere` is expected to fail.

**Cost.** The exports to one destination have about T / 2 calls under way on a node instead of T − 1.

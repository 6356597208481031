# Machines' own copies of an input file may differ unnoticed

**State:** open.

**How it showed.** With a pretended stamp, a machine accepted its own copy of a file, which had the planned length and the same
first and last 16 KiB, and another row in between. Its splits would come from that copy, and the snapshot would mix the two.

**Cause.** No machine reads more than its own splits, and files on different machines have no identity in common. The same holds
on a shared file system if a folder is swapped for an older one whose files have the same lengths and times, before a machine's
first read.

**What was tried.** Lengths, times of change and both ends of each copy are [now compared](input-replaced-mixes-rows.md), which
catches a copy that is stale in the usual ways. To be certain, every machine would have to read and hash all of every file.

**Test.** `crates/io/src/tables/notes.rs`, `another_machine_refuses_a_copy_of_the_same_length_that_differs_in_the_middle`, which
is expected to fail.

# Mounts that hang take a node past its limit of threads

**State:** open.

**How it showed.** A node of one thread promises to have at most 11. While exports hung on three frozen file systems it had 12, and with eight it had 17. It had 10 after the thaw.

**Cause.** It is the price of [letting other exports and loads go on](two-hung-mounts-stall-exports.md). Once calls that hang hold every turn, each further mount that hangs keeps one more thread,
or two if both exports and loads hang on it. An export's holds the piece that it was writing, and a load's the memory that it had taken, which counts against `--memory`.
It takes two mounts on a node of one thread, three on one of two, and ten on one of sixteen. Mounts whose single calls take over 10 s cannot be told from those that hang.

**What was tried.** No mend within a node's process is possible for any number of mounts. A node learns that a mount hangs only by calling it, and a call on a frozen file system can be neither
cancelled nor killed. So each hung mount keeps a thread. Keeping to the limit made sound exports and loads wait for good, which is worse. Lending exports the turns of loads only moved the number.

A child process for each destination would keep both promises to the letter, with a stuck process for each hung mount. One that is started when it is needed, to write or only to
probe, fails just then. It inherits the files that are open on the mounts that hang, and must close them before its program starts. In a trial with FUSE, such a child hung in that
close although it named only a sound folder. A probe also proves nothing of the next call. A child that is started with the node would double the processes, must take over the staging of
files and the checks on export roots, and could go on writing for a node that is paused or dead. That has not been tried.

**Test.** `mounts_that_hang_keep_a_node_within_its_threads` in `crates/runtime/tests/mounts.rs` is expected to fail.

**Attempt to break it.** One hung mount cannot earn a node an extra turn, since it holds at most half of the turns. Nodes of one thread were paused four times for 12 s amid 48 loads and exports on six sound mounts,
which makes every call look hung. They had at most 10 threads, and all of that work ended. A user who named a hung mount in five ways for 70 s added none to a node.

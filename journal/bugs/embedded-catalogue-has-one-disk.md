# Without etcd, the catalogue is lost with the coordinator's disk

**State:** open.

**How it shows.** The coordinator starts on an empty folder. It says that the catalogue is blank, and turns the nodes away. They keep their data, but nothing says what it is.
A backup brings back all that it lists. What was loaded or submitted since must be done again.

**Cause.** Both copies of the embedded catalogue are in one folder. [Nodes keep a copy](../voters.md) only of a catalogue that is in etcd.

**To avoid it,** use etcd, or back up the catalogue after each night.

**Test.** `test_a_snapshot_outlives_the_disk_of_the_coordinator` in `python/tests/test_embedded_catalogue.py` is expected to fail.

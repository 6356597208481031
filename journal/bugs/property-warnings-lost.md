# Warnings about the values of vertex properties were nearly always lost

**State:** mended.

**How it showed.** In the attempt to break [the warning of `\N` among text](other-null-spellings-join-all.md). On a cluster of two nodes, 4 of 30 loads gave the warning
that their vertex table called for (P61). The older warnings of a rounded fraction and of `""` read as NULL were lost in the same way.

**Cause.** The nodes' warnings were gathered when the topology was stored. The properties are read beside the topology or after it. The tests of these warnings read
files without a load.

**Fix.** They are gathered again at the barrier that ends the properties (`crates/ingest/src/properties/load.rs`). All 30 loads now warn.

**Test.** `a_doubt_about_a_property_is_warned_of_though_the_topology_was_stored_before_it_was_read` in `crates/ingest/tests/load/columns.rs`, which failed before.

**Cost.** One message of a load also carries the warnings, which is part of version 9 of the protocol.

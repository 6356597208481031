# A node that had joined a blank catalogue kept the real one out

**State:** mended. **Found by** an independent test of earlier leads.

**How it showed.** A coordinator and a node lost one disk. The cluster's own backup was refused as another's, and the empty node was then turned away for good (P17, P25, P40).

**Cause.** A catalogue counted as used once a node had joined, and a node as bound once it had.

**Fix.** Both begin with the first write for a client. Until then a catalogue may be replaced, and a node that stores nothing joins any cluster.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_catalogue_that_has_confirmed_nothing_may_be_replaced_and_its_nodes_join_another`.

**Cost.** One more number on each node. Catalogues and nodes of earlier builds count as used.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.

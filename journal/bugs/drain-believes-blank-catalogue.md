# `drain --wait` ended when the catalogue merely did not list the node

**State:** mended.

**How it showed.** In the check of the promises (P22). The coordinator came back with a blank disk during the wait. The command said that the node could be switched off, though none of its
copies had been rebuilt.

**Cause.** Absence from `status` was taken for the end of the drain.

**Fix.** Once the node is absent, the command repeats its request under the same key, and looks again. Only a catalogue that takes writes answers that, and only one that has the
receipt, or lists the node, answers with success.

**Test.** `a_drain_has_not_ended_just_because_the_catalogue_has_forgotten_the_node` in `crates/client/tests/failures.rs`.

**Cost.** Two more requests. A drain that outlasts its receipt, which takes a day or 256 other commands of administration, fails though the node has left if the leader
also changes just as it ends.

**Attempt to break it.** At first every drain that outlasted its receipt failed. `status` now names the leader's term with a `term_id` that no other has. Within a term only the end of a
drain takes a node off the list, so it is enough that one term has listed the node and then has not. The test is `a_drain_that_outlasts_its_receipt_ends_well_if_one_term_has_seen_the_node_leave`.

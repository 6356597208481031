# Components outgrew their footprint

**State:** mended.

**How it showed.** A `cc` job was admitted under 85 MiB, failed at the limit, and took a node to 96 MiB. Its search had started at a hub outside the giant component.

**Cause.** All links between pieces were sent in one round, so each was held in several lists at once, and the nodes of the largest pieces were sent a share of everybody's.

**Fix.** A node starts new links only while fewer than a sixteenth of its own, or 32,768, are on their way through it. The rest wait in the one list that is reserved.
This makes the excess about sixteen times smaller, and is not a strict bound: one node can still be sent a share of all that are on their way, so a very large group may outgrow it.

**Test.** `crates/algorithms/tests/footprints.rs`, `components_are_joined_in_their_footprint_when_the_search_misses_the_giant`. Twelve nodes have 204 MB with their buffers, and took 225
without the fix and 154 to 168 with it. The reproduction says `held`, with a peak of 73 MiB.

**Cost.** More supersteps, where a node has more than 32,768 links. The time was not measured.

**Attempt to break it.** Not yet made.

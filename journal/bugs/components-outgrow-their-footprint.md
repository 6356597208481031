# Components outgrew their footprint

**State:** mended.

**How it showed.** A `cc` job was admitted under 85 MiB, failed at the limit, and took a node to 96 MiB. Its search had started at a hub outside the giant component.

**Cause.** All links between pieces were sent in one round, so each was held in several lists at once, and the nodes of the largest pieces were sent a share of everybody's.

**Fix.** A node starts new links only while fewer than a sixteenth of its own, or 32,768, are on their way through it. The rest wait in the one list that is reserved.
This makes the excess about sixteen times smaller, and is not a strict bound: one node can still be sent a share of all that are on their way, so a very large group may outgrow it.

**Test.** `crates/algorithms/tests/footprints.rs`, `components_are_joined_in_their_footprint_when_the_search_misses_the_giant`. Twelve nodes have 204 MB with their buffers, and took 225
without the fix and 154 to 168 with it. The reproduction says `held`, with a peak of 73 MiB.

**Cost.** More supersteps, where a node has more than 32,768 links. The time was not measured.

**Attempt to break it.** Nothing was found. With portions as small as one link, 95,000 answers on 268 random graphs equalled the reference. Most of
those graphs had sparse bands, many with random edges beside them, and many ran on two nodes. The reproduction was varied to 24 and 32 nodes and to
four sizes of graph, and the fullest node stayed at least 10 MiB below the limit.

The bound is still not strict, but no case is known that passes it. With portions of a sixteenth, the most that any node was sent in one round was
0.37 of its own links on 12 nodes, 0.48 on 32, 0.53 on 64 and 0.50 on 128. Joining took 190 to 280 supersteps in those runs.

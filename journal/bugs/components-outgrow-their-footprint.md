# Components outgrew their footprint

**State:** mended.

**How it showed.** A `cc` job was admitted under 85 MiB, failed at the limit, and took a node to 96 MiB. Its search had started at a hub outside the giant component.

**Cause.** All links between pieces were sent in one round, so each was held in several lists at once, and the nodes of the largest pieces were sent a share of everybody's.

**Fix.** A link stays on the node that found it, which asks other nodes about its ends (`crates/engine/src/forest/links.rs`). A node has only as many questions open as its footprint has room for, and takes in no more
than that. It drops the rest, which are asked again. What it holds thus depends neither on the graph nor on the number of nodes. While the whole cluster has so few links that one node could hold them, they are handed over instead.
An earlier fix only sent links in portions. That was no strict bound, although no case was known that passed it.

**Test.** `crates/algorithms/tests/footprints.rs`, `components_are_joined_in_their_footprint_when_the_search_misses_the_giant`. Twelve nodes have 204 MB with their buffers, and took 225
without either fix and 154 to 168 with the earlier. The reproduction says `held`.

**Cost.** More supersteps where the cluster has many links, since a hop takes two and a question may be repeated. The time was not measured.

**Attempt to break it.** On an empty graph the number of questions was found by a division by zero, which `tests/cluster/answers.rs` showed and which is mended. Nothing else was found.
With room for as little as one question, on up to nine nodes, the components of about 150 random graphs equalled the reference, alone, in shared passes and after resumes.

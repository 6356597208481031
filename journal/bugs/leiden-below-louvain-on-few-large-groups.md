# `leiden` fell below Louvain on graphs of a few large groups

**State:** mended. No search can make the bound certain, but no miss is known.

**Found by** an independent test of the clients.

**How it showed.** `verify` rejected some of four jobs on 20 of 200 graphs, each with 70,000 edges in 6 to 13 planted groups. One was 0.11 below.

**Cause.** The first level's moves spread one community over several groups. Refinement then made parts that mix them, so no later move parted them. Such a graph was searched once.

**Fix.** A graph is searched up to eight times if its communities are few. Most of the later searches begin at a higher resolution, which falls to the job's over up to three iterations.
`verify` is unchanged. It now rejects jobs on one of those 200 graphs, which are 0.011 below, and on none of 60 further ones.

Searching only the coarsest levels again, 16 times, helped on none of the 20. One search that begins at a higher resolution left two of them.
Beginning one of the eight at two thirds of the resolution changed none of 184 jobs on 43 graphs by over 0.005, and was dropped. On the graph that is left, 5 of 16 seeds miss either way.
No number of searches makes the bound certain, since the reference's one search may be luckier than all.

**The graph that was left.** Its best partition joins two large communities, which gains only once some of their vertices have moved. So a graph that is searched more than
once now ends with two searches that start from its best communities, at 0.8 and 0.6 of the resolution for one iteration. All of 32 seeds then reach 0.4034, where 8 had stayed at 0.3921.
On 100 graphs, six jobs each, about a dozen jobs rose by 0.005 to 0.02. Taking the best of several shuffled searches of each small level left those 8 seeds where they were, and was dropped.

**Test.** `test_a_few_large_groups_are_not_left_merged` in `python/tests/test_heavy_vertices.py`.

**Cost.** A graph with fewer than about 24 communities of equal volume takes 2 to 8 times as many searches, each with up to three more iterations. Two more searches follow, which start from the best and are short. Small graphs get those iterations too.

**Attempt to break it.** None yet.

# A table of many small files cost more than its bytes

**State:** mended. **Found by** an independent test of sizes.

Each split of a vertex table was stored as an object and a pack of its own, and much else walked all of those.

| how it showed | cause | fix |
|---|---|---|
| A first filter took 6 core-seconds on 6,000 files, and 137 on 24,000 | `Index::packs_of` passed every later pack | The index has each pack under its objects, or under its pass for outputs. It took 2.7 and 11.4 in a debug build |
| With 60,000 files and 240 queued jobs, `status` took up to 4.4 s. With 100,000 an earlier build evicted a sound node | `presence_of` looked up every split, for each candidate in each round, under the leader's lock | The inventory keeps what is missing, each node's splits, and a count of the unsettled objects of each arrangement |
| After a lost machine, 5,048 splits took 81 s to copy. With 100,000 files an earlier build copied 17 a second, which would take 49 minutes | A task of repair took four splits of any size, or 1,024 parts of results, and ends with a listing of the whole disk | A task takes 256 MiB. Of 10,000 files, all had two copies 3 s after the kill |
| Every node's order named all files of the vertex table | Any node may find an id repeated, and must name the file | It names the split, and the leader puts in the file |

Small splits now also share objects, so the 10,000 files above made about a hundred. [The design](../one-connection.md#as-built-parts-7-and-8) has the rules and what they cost.

**Tests.** `test_small_vertex_files_are_stored_together` in `python/tests/test_growth.py`, those in the coordinator's `cluster/tests/sizes.rs`, which count steps, and
`a_search_looks_only_at_the_packs_of_its_object_or_pass` in `storage`.

**On the way.** Two more came to light.

- With 240 passes running on 1,000 nodes, the policy that helps stragglers compared every pass's group with every other's, node by node, in every round. The counted test did not end in eight minutes. Groups are now sets of bits.
- A load that keeps losing nodes puts off its copies, but repair did not know that between two attempts. Its test had passed only because the split was the fifth body of a task that took four.

## Planning

A load of 87,600 files of edges took 287 MiB of the coordinator, where 128 are documented. On three nodes of 128 MiB it failed, and blamed one file's footer.

| where | cause | fix |
|---|---|---|
| nodes | Each file's one row was decoded into a batch with room for a whole chunk, and the loader held thousands of those | A batch has room only for its row group. That load now succeeds |
| the coordinator | Each share and each encoding of the plan copied every file's description | Splits share it. The growth fell to 169 MiB |
| the coordinator | Its heap kept the large arrays of the listing and the surveys | It is tuned as a node's is. The growth fell to 134 MiB |

`the_chunks_of_small_files_take_the_memory_of_their_rows` in `tables` tests the first. [What is left](small-things-cost-a-call-each.md) is open.

## Segments, the directory of ids and the index of rows

They do not have this mistake. These are the core-seconds of three nodes and their leader, in a debug build on a busy host, with string ids and 40 days of edges. After six nights `--like` each other a snapshot has seven segments.

| | 4e5 edges | 4e6 edges | 4e5, seven segments | 4e6, seven segments |
|---|---|---|---|---|
| the load | 0.97 | 8.0 | 1.1 | 3.7 |
| the first `vertex`, and the second | 0.03, 0.00 | 0.04, 0.03 | 0.01, 0.02 | 0.08, 0.02 |
| the first `edges --at`, and the second | 0.26, 0.02 | 0.76, 0.01 | 0.88, 0.01 | 2.2, 0.01 |
| the first search of two hops with `edge_where`, and the second | 0.48, 0.05 | 4.0, 0.06 | 0.38, 0.02 | 3.7, 0.07 |
| a job of `rows` | 0.29 | 1.7 | 0.30 | 2.2 |

## A night on 1,000 nodes

A real leader's thread was saturated while many clients polled `jobs`. In a model of that night, with 25 groups and 200 jobs, the scheduler took under 5% of the samples. One listing took about 20 ms, since it copied
the names of 1,000 machines for each job. Jobs whose outputs lie alike now share one list. The answer still has all those names, unless it is asked to be brief.

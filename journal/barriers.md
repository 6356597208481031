# Barriers: count up, expect down

*The counts are as described here. Between machines, [a flatter shape](thin-supersteps.md) has replaced the single tree.*

**Problem.** A node may leave a superstep only when everyone has finished sending *and* it has everything
that was sent to it. The simple way is an end marker from every node to every other. Among 1,024 bare
processes on one 32-core host, measured before any engine existed, that costs 494 ms a superstep; markers
along a two-hop grid cost 22 ms; a tree all-reduce costs 1.3 ms. A deep BFS has thousands of supersteps. But
a tree alone says nothing about batches that are still on their way.

**Options.**

| way to know that the mail is in | cost | built |
|---|---|---|
| end markers | n² or n√n messages, most of them empty | no: see above |
| acknowledge each batch, then enter a tree barrier (NBX) | a round trip *before* the barrier can start, and a message for each batch | no |
| reduce totals sent and received until they match | a second all-reduce whenever a batch is late | no |
| reduce the counts sent *to each rank*, and tell each rank its own | one all-reduce, which runs while the batches travel | yes |

The counts are sparse, so a superstep in which three nodes speak carries three numbers. A subtree is a range
of ranks, so on the way down each child gets only its own range. The engine's reductions ride in the same
frames. Inner nodes forward from the thread that serves their sockets, without waking the one that computes.

**Measured.** `cargo run --release -p phantom-transport --example supersteps -- NODES auto SUPERSTEPS` at
b83a2a1, one process a node on an otherwise idle 8-core AMD EPYC virtual machine. The bare all-reduce is eight
bytes up and down a tree of the same fan-out on blocking sockets, among the same processes, alternating with
ours. Median of three rounds, none more than 10% from it:

| nodes | empty superstep, ms | bare all-reduce, ms | ratio |
|---|---|---|---|
| 8 | 0.18 | 0.13 | 1.4 |
| 32 | 0.34 | 0.26 | 1.3 |
| 256 | 1.75 | 0.83 | 2.1 |
| 1,000 | 11.7 | 3.4 | 3.5 |

The goal at 1,000 nodes was 10. The likely reason that the ratio grows is that a node wakes two threads where
the bare tree wakes one, which shows once the cores are all busy; this was not profiled. Fan-outs other than 8
were not measured.

**Two things that were easy to get wrong.**

- Merging tallies as they arrive makes a floating-point sum depend on timing. They are held until the subtree
  is complete, and merged in rank order.
- Because nobody waits for acknowledgements, a node can pass the last barrier and close its exchange while its
  last batches still wait for a slow reader's credit. A closed exchange therefore stays until it owes nothing,
  and "that member has left" is an error only for a member that goes on further than the leaver did
  (`a_slow_reader_gets_its_last_batches_after_everyone_else_has_left`).

# Combining on the way

**Problem.** In a grid every byte takes two hops, and a relay only re-bundled them. The nodes of a row often have
values for the same vertex, which could cross the network as one.

**Counted first.** `cargo run --release -p phantom-layout --example census -- payments 1e8 256` at 2f23b90, on real
layouts with rows of 16. Millions of lines in a dense superstep:

| placement | first hop | second hop, if relays merge |
|---|---|---|
| hash | 58.2 | 28.3 |
| the generator's own regions | 20.3 | 10.9 |

So combining halves the second hop, which is the one on the network, and saves a quarter of all bytes.

**The difficulty.** Lines are named by position, so a relay cannot see that two end at one vertex.

| way | verdict |
|---|---|
| Send vertex numbers, and merge whatever batches meet in a relay's buffer | Not built. Numbers add about a quarter to one-lane batches, and a wide batch is larger than the buffer, so two would never meet |
| Keep a total at the relay for every vertex of its column | Not built. That is √n times a node's own state |
| Destinations tell their relays, once a pass, which lines merge; a superstep then takes rounds of a few destinations each | Built (6c6b7c1). Four bytes for each relayed line, and about 4 MiB of totals a round |

The transport still knows nothing of what a batch means. The engine does its own relaying, over single hops that
are numbered and deduplicated as ever, so nothing is merged twice.

**Measured** with that change on 4a2b57d, which places vertices by hash, on `--model payments --edges 3e8`, alternating in
one running cluster. The machines are virtual, with AMD EPYC cores of which up to 38% were stolen. The 512 nodes' combined ranks were verified.

| | bundling: s | GB | combining: s | GB |
|---|---|---|---|---|
| PageRank, 512 nodes on one machine of 8 cores | 20.5–22.0 | 30.5 | 24.8–25.8 | 23.0 |
| PageRank, 96 nodes on 6 machines of 4 cores | 9.0–10.8 | 19.1 | 9.0–11.1 | 14.5 |
| the same, 16 lanes and 6 iterations | 18.7–27.7 | 58.1 | 22.9–26.1 | 45.3 |
| PageRank there, each machine capped at 500 Mbit/s | 26.9, 26.9 | 19.1 | **16.4, 17.9** | 14.5 |

With 16 lanes, the largest node's peak memory rose from 166 to 201 MB.

**The wrong guess** was that it would pay on any real network, since a byte through these machines' tunnels costs far more
than an addition. But each round is a barrier, and a barrier waits for the most starved machine. It pays only where the
wire is the limit. A node cannot know that, so it is the operator's choice: `--routing combining`.

Only PageRank asks for it, since telling the relays costs about one dense superstep. A relay rounds a share once more, so the
[proof for 32-bit shares](narrow-numbers.md) then covers 20 iterations. Jobs of 21 to 31 go uncombined.

One node on each machine gets more than this saving for nothing, and remains the advice.

**Removed.** It paid in one corner: PageRank, many nodes on each machine, and a wire capped at 500 Mbit/s. There, one node on
each machine saves more. It was off by default, the simulation never ran it, and it reached into the transport, the layout's
census, the engine and PageRank's error bound. 32c87b2 still has all of it.

# The night on 300 and on 1,000 nodes

## The questions

One host cannot answer these, since its nodes share one kernel and its scheduler uses only 32 of them.

1. Does [the shared connection](one-connection.md) by itself end the collapse of a first filtered batch on 300 nodes across machines? What stops next on 1,000?
2. With the other parts of that design, how long is the longest time without a superstep through a rack's loss, a lost leader and a cut rack?
3. Do 1,000 nodes give 200 right answers with one machine lost, at 1e9 edges and at 5e9?

The smallest cluster that compares with the earlier runs is 152 machines of 2 cores.

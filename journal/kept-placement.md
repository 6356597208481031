# Keeping last night's placement

## The problem

The search for a placement is a third of a load, and finds each night nearly what it found the night before.

## What is kept

Nothing new is stored in a shard. Its ids, in order, are its placement, so `--like` reads the old snapshot's ids and sends them to
their hash shards. The catalogue has a few numbers for each shard beside them: how many vertices had an edge, and how good the last
search was. The load holds nothing of the old snapshot afterwards, and waits for nothing of it, so removal and loss need no rule.

A kept placement keeps its order within a shard exactly. A search sorts runs of 1,024 by degree. Doing that again each night
would move the front of every run into the run before, as soon as one vertex is added ahead of it.

## New vertices, and decay

One pass over the edges, with each end's old shard, does three things. It sends each *candidate* the places of its neighbours, of
which it keeps the sixteen with the least degrees. It counts the edges that lie within a shard. And its outcome gives each node's
weight. The last two are compared with the last search, and not with last night, so that slow decay adds up.

The first design had only new vertices as candidates. An account that is one day old has one or two payments, so it is placed by
next to nothing and then stays. Letting one old vertex in sixteen vote again each night mends that, and costs the same pass.

33 nights of `generate --model payments --edges 6e6 --night N` on four nodes. Message slots (mirrors and phantoms) against a
fresh placement of the same night:

| candidates | night 11 | night 22 | night 33 | edges within a shard, from 0.330 |
|---|---|---|---|---|
| new vertices | 1.028 | 1.044 | 1.063 | 0.299 |
| and one old vertex in sixteen | 1.007 | 1.002 | 0.994 | 0.405 |

The first row also sets the trigger: slots were 6% up when the edges within a shard were 9% down and those between shards 4.6% up.

Voting knows nothing of balance. In the second row the heaviest node had gained 4.5% by night 33, close to the 5% at which the load
searches again. So no old vertex may now move to a shard that has gained 2%.

A new vertex first went beside its quietest neighbour in the winning shard. On a graph of towns, five nights of that left 0.74
of the edges near each other in memory, against 0.79 afresh. It now goes to the median of its neighbours there.

## What it saves

3e7 rows on four nodes of one thread, three runs in turn on a busy host, every file new.

| | core-seconds | sent |
|---|---|---|
| 4da87425 | 13.7, 15.7, 15.5 | 638 MB |
| this, afresh | 14.9, 14.0, 14.3 | 638 MB |
| `--like` | 9.7, 11.4, 9.2 | 439 MB |

That is 0.63 of the time and 0.69 of the bytes, and the aims were 0.45 and 0.6. What is left is the rest of a load, and is flat: the readers'
dictionaries 17%, looking up the ends' values 5% for two passes, sorting the blocks 4%, the kernel 21%, and nothing else over 3%. Most
of it goes only with not reading unchanged files, which [came later](carried-rows.md).

The old shard count is used if the fullest node then has at most a tenth more than with new shards. Asking for the same count would
have made `--like` useless on a large ring, whose count changes with every node that comes or goes.

# A load gives a slow machine less to do

## The problem

The tenth's load took 198 s on 16 machines of which one lost 55% of its time to its host. Half of the nodes needed only 105 s. That machine was too quick to be shunned, and there was no spare.
Each node's trace of its supersteps showed where the others waited for it:

| seconds of work | the median node | that one | because it |
|---|---|---|---|
| the end of the reading | 2 | 11 | had to read the quarter of its splits that nobody shared |
| the vertex table's ids | 3.6 | 10.6 | hosted as many hash shards as any other |
| registering | 6.4 | 18.3 | the same |
| sampling | 9.0 | 18.7 | the same |

It had read a quarter of the usual edges, so its part as a reader was already small. Storing took 19 s, and wrote 84 GB where the topology's two copies are 54.

## What was built

- **Hash shards follow the pace of the reading.** Nothing of a hash shard is stored, so its host need not build the shard of that number. No node takes more than an eighth more, or more than it has the memory to search.
- Seven eighths of the splits have a second reader, in place of three quarters.
- The 3% by which slow machines' shards may shrink in all go to the slowest first. They were shared in proportion, so that a few slightly slow machines left the two worst at 0.84 of a share where 0.7 was wanted.
- An awaited load moved its saved edges to disk to make room for jobs, which was the other 30 GB. It now does so only if it is still storing the vertex table, since it otherwise ends at once.

## How well the reading foretells

The slow machine read at 0.17 of the median's pace and later computed at 0.4 of its speed. Three others read at 0.5 and were later ordinary. So only the root of a pace counts, and a node keeps
what would take it a quarter longer than usual. On that record the slow machine hosts four shards of eight, those three seven, and seven others nine.

A machine that turns slow later is not helped. In that run another one did, and held up the shuffle for 15 s. Its edges are on it alone, and sending them away raw costs its link more than sorting them does.

## Not built

| option | why not |
|---|---|
| Idle nodes pack a slow node's blocks | Packing's tail was 3 s |
| Hosts are chosen again for the search | The time that registering took foretold it no better than the reading did |
| The ids are read, or the ends registered, while the edges are | That would hide 4 to 7 s, but the hosts must then be chosen before anything is known |

# A layout's seats outlive their machines

**Problem.** When one node of 128 was lost, restarted or shunned, the other 127 threw their layouts away and built new ones, with a fifth of the shards moved and half as many runs again. When it
came back they did so a second time. Yet a node's part follows only from which shards each rank has. It never depended on who has the other ranks.

**Decision.** A *seat* is a rank with its shards. When a layout loses a member, the others keep their parts and the leader remembers who sat where. To *mend* the layout it orders an ordinary build with
the same seats. A survivor answers at once, and only a node that is new to its seat works. So mending is no new kind of attempt, and a second fault in the middle of it is handled like the first.

`shard_count` already gave 128 machines the shards of 126, and dealt them out as 7 or 8 each. Now 126 have 8 each, and two are *spares*. The fullest node has what it had, so no superstep is slower.

## Who builds

In the simulation, on 32 nodes with one spare, amid a batch (`cargo test -p phantom-simulation --test simulation seats`). Every answer is checked.

| | nodes that built, before | now |
|---|---|---|
| a node is restarted | 31, and 32 once it is back | that node |
| the same in one of two groups | 15, and then 16 | that node |
| a node is killed, or loses power | 31 | the spare |
| a new leader, after a spare has taken a seat | | none |
| a second loss, with no spare left | 30 | 30 |

The first column follows from the old rules, and was not run again.

**By themselves seats save work, and little waiting.** On machines of their own, one node builds its part in the time that all took for theirs. What is saved is the second build when a node returns, the
extra message slots of broken runs for the rest of the night, and on shared cores nearly all of the time.

**So a spare prepares.** Long work waits up to 32 s for a silent node, and longer for a slow one. A spare builds that node's part meanwhile, and keeps it as a survivor would. That hides up to 24 s of the
build after a loss of power. It is no attempt, since nothing waits for it and it must outlast the epoch that the loss ends. A slow node must first have cost 5 s: among 128 machines one is always slow,
and the spare's fetching slows the holders. It is not shunned before the spare has had the time of a build, since slow passes are better than none.

## What each change gains

Seconds of three modelled nights on 128 machines that lose stolen time, with one machine slowed to a core at second 60 and another silent from second 120
(`cargo test -p phantom-coordinator seconds_with_faults -- --ignored --nocapture`, and the same with mending or preparing switched off in the source).

| | no fault | no seats | seats | and spares that prepare |
|---|---|---|---|---|
| the eighth, in one group | 249, 258, 252 | 323, 387, 374 | 316, 380, 368 | 302, 326, 296 |
| the eighth, in four | 184, 187, 147 | 244, 243, 248 | 249, 227, 229 | 224, 222, 200 |
| the real size, in one | 913, 1033, 873 | 1083, 1188, 1044 | 1075, 1179, 1035 | 1088, 1178, 1029 |
| the real size, in two | 1015, 1109, 943 | 1165, 1508, 1353 | 1152, 1413, 1313 | 1147, 1276, 1076 |

The rows for one group flatter seats, since the model then let a spare fetch for nothing. That is 13 s a seat at the real size, and 2 s at the eighth. The model has been mended, and the table not made again.
In one group at the real size nothing is gained. The work that is done again probably outweighs the builds there. On 32 real processes, a prepared seat was taken 16 ms after it was ordered.

## Options

| option | why not |
|---|---|
| Split `Peers` into seats and addresses, and name the members in each pass's order | It changes every user of a layout. Ordering the build again hands over the new addresses too, and costs one round trip |
| Keep a broken layout in the leader's account of memory | Every policy that frees memory would have to know of layouts that cannot be used. A kept part is a cache instead, which the node drops under pressure. A wrong guess costs only a build |
| A new leader works the seats out from where the shards are | That was the rule, and it fails once a spare has a seat. Nodes now name their seats when they join |
| Give a restarting node's seat to a spare at once | A rolling restart would move every node to its neighbour's seat, away from the shards on its disk. So a node that announced its stop is waited for, for two builds' time. One that is killed is not |
| Leave spares out of groups too | Groups take work from one queue, so two idle nodes of 128 cost as much as the loss that they insure against. A node that a division leaves over does serve |
| Take a node from an idle group | The interrupted passes can simply resume in that group, with no build at all |
| Use the fewest nodes after a rebuild too, which would leave 13 spares of 125 | The survivors would then have to fetch shards. Five tests of placement showed that |

Seats do not replace the rule that keeps a layout which lacks a few nodes (`nearly_whole`). Sixteen machines have no spare, so one that is killed and returns would still cost two layouts in a row.

## What it costs

- A spare reads its seat's shards from their holders, and stores both copies of its outputs on other machines.
- A spare's rank is not beside the other nodes of its machine. Among over 64 nodes with several on each machine, batches may then take a slower route.
- Spares take no part in a load, which 126 machines of 128 now read.

## What failed

- The first version mended a group whenever a node was free. When the scheduler dropped a group in order to merge it with another's survivors, those took its nodes for spares, and three nodes stayed idle.
  A seating is now forgotten when the scheduler drops a layout of its snapshot.
- Nodes first named only the parts that they had kept from an ended session. But a node greets a new leader while its session with a silent one is still open.
- With `--rack` labels there was no spare. A spare began with under half its share of copies, so levelling gave it first copies, and a load builds each shard at its first. The tests of placement had no racks,
  and it showed only in a modelled night that still had 128 members.
- The price of a layout came from the member with the fewest threads, so a node that was slowed to one core made itself dearer to give up.
- Once a bypass outlasted other faults, those left news that nobody judged until the next event. The invariants caught that in three storms.
